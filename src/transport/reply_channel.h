#pragma once

#include <memory>
#include <utility>

#include "protocol/message_rules.h"
#include "runtime/loop_group.h"
#include "transport/connection.h"

namespace ldfs {

// The main loop's end of one request, whose connection may belong to another loop. The methods are
// those of Connection. That loop encodes the messages.
class ReplyChannel {
 public:
  // For a connection of the main loop.
  explicit ReplyChannel(std::shared_ptr<Connection> connection)
      : connection_(std::move(connection)) {}
  // Returns the request's `reservation` to loop `loop_index`, at the latest on destruction.
  ReplyChannel(std::shared_ptr<Connection> connection, LoopGroup& loops, size_t loop_index,
               std::shared_ptr<void> reservation)
      : connection_(std::move(connection)),
        loops_(&loops),
        loop_index_(loop_index),
        reservation_(std::move(reservation)) {}
  ReplyChannel(const ReplyChannel&) = delete;
  ReplyChannel& operator=(const ReplyChannel&) = delete;
  ~ReplyChannel() {
    if (reservation_) loops_->send(0, loop_index_, [reservation = std::move(reservation_)] {});
  }

  bool is_closed() const { return connection_->is_closed(); }
  const Identity& get_peer_identity() const { return connection_->get_peer_identity(); }
  const SessionId& get_session() const { return connection_->get_session(); }

  template <typename Message>
  void send(Message message) {
    run_on_owner([message = std::move(message)](Connection& peer) { peer.send(message); });
  }
  template <typename Reply>
  void send_reply(uint64_t request_id, Reply reply) {
    run_on_owner([request_id, reply = std::move(reply), reservation = std::move(reservation_)](
                     Connection& peer) { peer.send_reply(request_id, reply); });
  }
  void send_error(uint64_t request_id, const Status& error) {
    // The other loop gets its own copy: ThreadSanitizer cannot see Abseil's reference counts.
    run_on_owner([request_id, reply = ErrorReply::make(error),
                  reservation = std::move(reservation_)](Connection& peer) {
      peer.send_error(request_id, reply.get_status());
    });
  }
  void reject_message(const Frame& frame) {
    send_error(frame.request_id, make_unknown_message_error(frame.type));
  }

 private:
  template <typename Function>
  void run_on_owner(Function function) {
    if (loops_ == nullptr) return function(*connection_);
    loops_->send(0, loop_index_, [connection = connection_, function = std::move(function)] {
      function(*connection);
    });
  }

  std::shared_ptr<Connection> connection_;
  LoopGroup* loops_ = nullptr;
  size_t loop_index_ = 0;
  std::shared_ptr<void> reservation_;
};

}  // namespace ldfs
