#pragma once

#include <map>

#include "common/codec.h"
#include "common/status.h"
#include "runtime/future.h"

namespace ldfs {

// The unanswered calls of one connection.
class CallTable {
 public:
  using ReplyHandler = absl::AnyInvocable<void(const StatusOr<MessageBody>&)>;

  // Returns a request id that is neither 0 nor in use.
  uint32_t allocate_request_id();
  void add_call(uint32_t request_id, ReplyHandler on_reply) {
    calls_[request_id] = std::move(on_reply);
  }
  // Adds a call for the duration of the task. Fails with ETIMEDOUT after `timeout`, and with
  // ECONNRESET on drop_calls().
  Task<StatusOr<MessageBody>> wait_for_reply(Clock& clock, uint32_t request_id, Duration timeout);

  // Does nothing for an unknown `request_id`.
  void finish_call(uint32_t request_id, const StatusOr<MessageBody>& body);
  // Returns false if no call is left.
  bool fail_next_call(const Status& error);
  // Destroys the handlers without calling them. They may hold the last reference to this table.
  void drop_calls() { const auto calls = std::exchange(calls_, {}); }

 private:
  std::map<uint32_t, ReplyHandler> calls_;
  uint32_t last_request_id_ = 0;
};

}  // namespace ldfs
