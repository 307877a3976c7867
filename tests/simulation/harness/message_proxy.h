// Observes, holds and rewrites the messages on the simulated network.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "common/codec.h"
#include "protocol/message_type.h"
#include "simulation/harness/node.h"

namespace ldfs {

struct ObservedMessage {
  NetworkFlow flow;
  MessageType type{};  // Of a reply: the type of its request.
  bool is_reply = false;
  // Changes reach the receiver, provided that the network has no short writes.
  MessageBody body;
  uint64_t request_id = 0;

  template <typename Message>
  Message decode_body() const {
    return decode<Message>(body).value();
  }
};

// Returns whether `message` is a write of a manager to a system file, or the reply to one.
bool is_journal_write(const ObservedMessage& message);

struct MessageFilter {
  MessageType type{};
  bool is_reply = false;
  // Null matches everything.
  const Node* source = nullptr;
  const Node* destination = nullptr;
  std::function<bool(const ObservedMessage&)> predicate;
  bool includes_journal_writes = false;

  bool matches(const ObservedMessage& message) const;
};

// Messages that are held, each with everything that follows it on its connection.
struct HeldMessages {
  size_t max_count = 0;
  std::vector<ObservedMessage> messages;

  // Delivers the messages, but not the resets of senders that have abandoned their connections.
  void release_without_reset();
  void release();
  // The senders see a reset. The receivers do not, and the messages stay held.
  void reset_senders() const;
};

// It must exist before the first byte is sent.
class MessageProxy {
 public:
  // Runs inside the sender's write() of the message's last byte.
  using Observer = std::function<void(ObservedMessage&)>;
  // Runs inside a write() of `byte_count` bytes, which hold parts of `frame_count` messages.
  using WriteObserver =
      std::function<void(const NetworkFlow&, size_t byte_count, size_t frame_count)>;

  explicit MessageProxy(SimulatedNetwork& network);
  MessageProxy(const MessageProxy&) = delete;
  MessageProxy& operator=(const MessageProxy&) = delete;
  ~MessageProxy();

  void add_observer(MessageFilter filter, Observer observer);
  void set_write_observer(WriteObserver observer) { write_observer_ = std::move(observer); }
  // Holds the next `max_count` matching messages, or fewer if they are released earlier.
  HeldMessages& hold_messages(MessageFilter filter, size_t max_count = 1);

 private:
  void handle_bytes(const NetworkFlow& flow, std::span<char> bytes);
  void handle_frame(const NetworkFlow& flow, std::span<char> frame);

  SimulatedNetwork& network_;
  std::list<std::pair<MessageFilter, Observer>> observers_;
  WriteObserver write_observer_;
  std::list<HeldMessages> holds_;
  absl::flat_hash_map<uint64_t, std::string> partial_frames_;  // By flow id.
  // By the id of the reply's flow and the request id.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, MessageType> request_types_;
};

}  // namespace ldfs
