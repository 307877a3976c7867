#pragma once

#include <deque>
#include <memory>
#include <string_view>

#include "agent/call_liveness.h"
#include "common/buffer.h"
#include "runtime/future.h"

namespace ldfs {

// Writes the consecutive parts of one call in parallel, while the kernel sends the call's requests
// one at a time. All parts count from the first, so that none replaces a newer write. Destroying
// the stream cancels them.
class WriteStream {
 public:
  // `file` must outlive this object. `is_call_running` may be null. Otherwise it shows between two
  // requests that the caller is alive, and still in the call.
  WriteStream(Clock& clock, AgentFile& file, uint64_t offset, LivenessCheck is_call_running);

  uint64_t get_submitted_end() const { return submitted_end_; }
  // All bytes of the call below this offset are durable.
  uint64_t get_durable_end() const;
  // Whether parts may keep running after the reply to a request.
  bool can_run_between_requests() const { return is_call_running_ != nullptr; }
  bool is_call_known_to_run() const { return is_call_running_ && is_call_running_(); }
  // Whether the submitted bytes from `offset` on agree with `data`, as far as both reach.
  bool matches_submitted_bytes(uint64_t offset, std::string_view data) const;

  // Call it with the test of a request before its parts are submitted, and with null before its
  // reply.
  void set_waiting_caller(LivenessCheck is_alive) {
    liveness_.set_waiting_caller(std::move(is_alive));
  }
  // Starts to write `bytes` at get_submitted_end().
  void submit_part(Buffer bytes, bool is_bulk);
  // Waits until get_durable_end() reaches `offset`, or all parts if none can run between requests.
  // After the failure of any part, it waits for the others, and returns that error.
  Task<Status> wait_until_durable(uint64_t offset);
  // Frees the durable parts below `offset`.
  void release_parts(uint64_t offset);

 private:
  struct Part {
    uint64_t offset = 0;
    Buffer bytes;
    bool is_durable = false;
  };

  Task<> write_part(Part& part, bool is_bulk);

  AgentFile& file_;
  std::shared_ptr<SplitCall> call_;
  LivenessCheck is_call_running_;
  CallLiveness liveness_;
  std::deque<Part> parts_;
  uint64_t submitted_end_;
  size_t running_count_ = 0;
  Status first_error_;
  Condition progress_;
  TaskGroup writes_;
};

}  // namespace ldfs
