#include "transport/reply_destination.h"

namespace ldfs {
namespace {

// The bytes of one read are still in the processor's cache when their checksum is computed.
constexpr size_t kMaxReadSize = 256 * kKiB;

}  // namespace

std::optional<size_t> ReplyDestination::find_verified_size() const {
  if (!header_ || received_size_ != header_->body_size || checksum_ != header_->body_checksum)
    return std::nullopt;
  return received_size_;
}

void ReplyDestination::revoke_memory() { is_revoked_ = true; }

bool ReplyDestination::start_frame(const FrameHeader& header) {
  if (header_) return false;
  size_t capacity = 0;
  for (const std::span<char> span : spans_) capacity += span.size();
  if (header.body_size > capacity) return false;
  header_ = header;
  return true;
}

void ReplyDestination::copy_bytes(std::string_view bytes) {
  while (!bytes.empty() && !is_revoked_) {
    const size_t size = bytes.copy(spans_[span_index_].data(), spans_[span_index_].size());
    consume_bytes(size);
    bytes.remove_prefix(size);
  }
}

std::optional<StatusOr<ReplyDestination::ReadResult>> ReplyDestination::read_bytes(
    Stream& stream, std::span<char> lookahead) {
  if (is_revoked_ || !header_) return std::nullopt;
  const size_t remaining_size = header_->body_size - received_size_;
  const size_t max_size = std::min(remaining_size, kMaxReadSize);
  absl::InlinedVector<std::span<char>, 16> targets;
  size_t data_capacity = 0;
  for (size_t index = span_index_;
       data_capacity < max_size && targets.size() + 1 < kMaxTargetsPerRead; ++index) {
    targets.push_back(
        spans_[index].first(std::min(spans_[index].size(), max_size - data_capacity)));
    data_capacity += targets.back().size();
  }
  size_t capacity = data_capacity;
  if (data_capacity == remaining_size) capacity += targets.emplace_back(lookahead).size();
  const StatusOr<size_t> size = stream.read_scattered({targets.data(), targets.size()});
  if (!size.ok()) return size.status();
  const size_t data_size = std::min(*size, data_capacity);
  consume_bytes(data_size);
  return ReadResult{data_size, *size - data_size, *size < capacity};
}

void ReplyDestination::consume_bytes(size_t size) {
  received_size_ += size;
  while (size > 0) {
    std::span<char>& span = spans_[span_index_];
    const size_t count = std::min(size, span.size());
    checksum_ = compute_crc32c({span.data(), count}, checksum_);
    span = span.subspan(count);
    size -= count;
    if (span.empty()) ++span_index_;
  }
}

void ReplyDestinationTable::add_destination(uint32_t request_id,
                                            std::shared_ptr<ReplyDestination> destination) {
  destinations_[request_id] = std::move(destination);
}

void ReplyDestinationTable::remove_destination(uint32_t request_id) {
  destinations_.erase(request_id);
}

std::shared_ptr<ReplyDestination> ReplyDestinationTable::find_destination(
    uint32_t request_id) const {
  const auto found = destinations_.find(request_id);
  return found == destinations_.end() ? nullptr : found->second;
}

bool ReplyDestinationTable::empty() const { return destinations_.empty(); }

}  // namespace ldfs
