#pragma once

#include <absl/functional/any_invocable.h>

#include <coroutine>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "agent/early_reply.h"
#include "client/file_handle.h"
#include "common/status.h"

namespace ldfs {

// Runs the reads that join it in one iteration as one list. That starts after all of their calls,
// so its result is valid for each. It needs a std::shared_ptr.
class MergedRead : public std::enable_shared_from_this<MergedRead> {
 public:
  // As Client::read_list(). The EarlyReply may be null.
  using ReadFunction =
      absl::AnyInvocable<Task<StatusOr<uint64_t>>(std::span<const IoRange>, EarlyReply*)>;

  explicit MergedRead(Clock& clock) : clock_(clock), starting_(clock, [this] { start_read(); }) {}

  // Calls the `read_list` of any one member, and returns what it would have returned for `ranges`.
  // Returns nothing if the list fails, or if another member's task is destroyed, which cancels the
  // list. It consumes `early_reply`, which may be null.
  Task<std::optional<uint64_t>> read_ranges(std::span<const IoRange> ranges,
                                            EarlyReply* early_reply, ReadFunction read_list);

 private:
  struct Member {
    std::span<const IoRange> ranges;
    EarlyReply* early_reply = nullptr;
    ReadFunction read_list;
    std::coroutine_handle<> waiter;
  };

  void start_read() { task_.spawn(run_read()); }
  Task<> run_read();
  void resume_members();

  Clock& clock_;
  std::list<Member*> members_;  // Those that are suspended.
  std::optional<uint64_t> end_offset_;
  std::optional<TimePoint> reply_time_;
  bool is_running_ = false;
  DeferredCall starting_;
  TaskGroup task_;
};

}  // namespace ldfs
