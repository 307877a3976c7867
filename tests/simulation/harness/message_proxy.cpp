#include "simulation/harness/message_proxy.h"

#include "simulator/next_release_network.h"
#include "transport/frame.h"

namespace ldfs {
namespace {

FrameHeader read_header(std::span<const char> frame) {
  FrameHeader header;
  std::memcpy(&header, frame.data(), sizeof(header));
  return header;
}

void replace_body(std::span<char> frame, std::string body) {
  FrameHeader header = read_header(frame);
  // Decoding and encoding the message has dropped these.
  const std::string_view old_body(frame.data() + sizeof(header), header.body_size);
  while (body.size() < old_body.size() && old_body.substr(body.size()).starts_with(kUnknownField)) {
    body += kUnknownField;
  }
  LDFS_CHECK(header.body_size == body.size(), "old_size={} new_size={}", header.body_size,
             body.size());
  // In a frame with unchecked ranges, only changes within these go unnoticed.
  if (frame.size() == sizeof(header) + body.size()) header.body_checksum = compute_crc32c(body);
  header.header_checksum = header.compute_header_checksum();
  std::memcpy(frame.data(), &header, sizeof(header));
  std::ranges::copy(body, frame.begin() + sizeof(header));
}

}  // namespace

bool is_journal_write(const ObservedMessage& message) {
  const SimulatedHost& sender =
      message.is_reply ? message.flow.get_destination() : message.flow.get_source();
  return message.type == MessageType::kWrite && sender.get_name().starts_with("manager-");
}

bool MessageFilter::matches(const ObservedMessage& message) const {
  return message.type == type && message.is_reply == is_reply &&
         (includes_journal_writes || !is_journal_write(message)) &&
         (source == nullptr || &source->get_host() == &message.flow.get_source()) &&
         (destination == nullptr || &destination->get_host() == &message.flow.get_destination()) &&
         (!predicate || predicate(message));
}

void HeldMessages::release_without_reset() {
  max_count = 0;
  for (const ObservedMessage& message : messages) message.flow.release_bytes();
}

void HeldMessages::release() {
  max_count = 0;
  for (const ObservedMessage& message : messages) message.flow.release();
}

void HeldMessages::reset_senders() const {
  for (const ObservedMessage& message : messages) message.flow.get_reverse().reset();
}

MessageProxy::MessageProxy(SimulatedNetwork& network) : network_(network) {
  network.set_interceptor(std::bind_front(&MessageProxy::handle_bytes, this));
}

MessageProxy::~MessageProxy() { network_.set_interceptor(nullptr); }

void MessageProxy::add_observer(MessageFilter filter, Observer observer) {
  observers_.emplace_back(std::move(filter), std::move(observer));
}

HeldMessages& MessageProxy::hold_messages(MessageFilter filter, size_t max_count) {
  HeldMessages& held = holds_.emplace_back(max_count);
  add_observer(std::move(filter), [&held](const ObservedMessage& message) {
    if (held.messages.size() >= held.max_count) return;
    message.flow.hold();
    held.messages.push_back(message);
  });
  return held;
}

void MessageProxy::handle_bytes(const NetworkFlow& flow, std::span<char> bytes) {
  const size_t byte_count = bytes.size();
  size_t frame_count = 0;
  auto partial_frame = partial_frames_.extract(flow.get_id());
  if (partial_frame) bytes = partial_frame.mapped().append(bytes.data(), bytes.size());
  while (bytes.size() >= sizeof(FrameHeader)) {
    const size_t frame_size = read_header(bytes).get_frame_size();
    if (frame_size > bytes.size()) break;
    handle_frame(flow, bytes.first(frame_size));
    bytes = bytes.subspan(frame_size);
    ++frame_count;
  }
  if (!bytes.empty()) partial_frames_[flow.get_id()].assign(bytes.data(), bytes.size());
  if (write_observer_) write_observer_(flow, byte_count, frame_count + (bytes.empty() ? 0 : 1));
}

void MessageProxy::handle_frame(const NetworkFlow& flow, std::span<char> frame) {
  const FrameHeader header = read_header(frame);
  const std::string_view body(frame.data() + sizeof(header), header.body_size);
  ObservedMessage message{flow, header.type, header.type == MessageType::kReply,
                          MessageBody(Buffer::copy_from(body)), header.request_id};
  if (message.is_reply || header.type == MessageType::kError) {
    const auto request = request_types_.extract(std::pair(flow.get_id(), header.request_id));
    if (message.is_reply) message.type = request.mapped();
  } else if (header.request_id != 0 && header.type != MessageType::kReplyData) {
    request_types_[{flow.get_reverse().get_id(), header.request_id}] = header.type;
  }
  for (const auto& [filter, observer] : observers_) {
    if (!filter.matches(message)) continue;
    observer(message);
    if (message.body.view() != body) replace_body(frame, std::string(message.body.view()));
  }
}

}  // namespace ldfs
