#pragma once

#include <absl/container/btree_set.h>

#include "runtime/loop_group.h"
#include "transport/connection.h"

namespace ldfs {

// Request ids from this one on name a shard's part of a request. No frame on the wire has one.
inline constexpr uint64_t kFirstPartId = uint64_t{1} << 32;

// An accepted connection. The shards use only the thread-safe methods of `connection`.
struct SharedConnection {
  // The owner of the connection. Its methods run on loop `loop_index`.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void finish_part(uint64_t connection_id, uint64_t part_id,
                             StatusOr<MessageBody> reply) = 0;
    virtual void close_connection(uint64_t connection_id) = 0;
  };

  const uint64_t id;  // Unique in the process.
  const size_t loop_index;
  Owner& owner;
  const std::shared_ptr<Connection> connection;
  // The size of the frames that are on their way from other loops.
  std::atomic<size_t> queued_bytes = 0;
  std::atomic<bool> has_written = false;  // The peer has sent a WriteRequest, to any shard.
};

// A shard's end of an accepted connection, which may belong to another loop. The methods are those
// of Connection.
class SessionConnection {
 public:
  SessionConnection(LoopGroup& loops, size_t loop_index, std::shared_ptr<SharedConnection> shared)
      : loops_(loops), loop_index_(loop_index), shared_(std::move(shared)) {}

  template <typename Message>
  void send(const Message& message) {
    send_frame(Message::kType, 0, message);
  }
  template <typename Reply>
  void send_reply(uint64_t request_id, const Reply& reply) {
    unanswered_request_ids_.erase(request_id);
    if (request_id >= kFirstPartId) {
      send_part(request_id, encode_message(reply));
    } else if (request_id != 0) {
      send_frame(MessageType::kReply, request_id, reply);
    }
  }
  template <typename Reply>
  void send_reply(uint64_t request_id, const ReplyWithData<Reply>& reply) {
    unanswered_request_ids_.erase(request_id);
    if (request_id == 0) return;
    FrameWriter frames;
    if (!reply.data.empty()) frames.append_reply_data(request_id, reply.data);
    frames.append_frame(MessageType::kReply, request_id, reply.reply);
    send_frames(std::move(frames));
  }
  void send_error(uint64_t request_id, const Status& error);

  void close();
  bool is_closed() const { return is_closing_ || shared_->connection->is_closed(); }
  // Includes the frames of other shards.
  size_t get_unsent_bytes() const {
    return shared_->queued_bytes + shared_->connection->get_unsent_bytes();
  }
  bool has_written() const { return shared_->has_written.load(std::memory_order_relaxed); }
  const Identity& get_peer_identity() const { return shared_->connection->get_peer_identity(); }
  const SessionId& get_session() const { return shared_->connection->get_session(); }
  std::string_view get_peer_name() const { return shared_->connection->get_peer_name(); }

  void add_request(uint64_t request_id) { unanswered_request_ids_.insert(request_id); }
  // Answers each request of add_request() that has no answer yet.
  void fail_requests(const Status& error);

 private:
  template <typename Body>
  void send_frame(MessageType type, uint64_t request_id, const Body& body) {
    FrameWriter frames;
    frames.append_frame(type, request_id, body);
    send_frames(std::move(frames));
  }
  void send_frames(FrameWriter frames);
  void send_part(uint64_t part_id, StatusOr<MessageBody> reply);

  LoopGroup& loops_;
  size_t loop_index_;
  std::shared_ptr<SharedConnection> shared_;
  absl::btree_set<uint64_t> unanswered_request_ids_;
  bool is_closing_ = false;
};

}  // namespace ldfs
