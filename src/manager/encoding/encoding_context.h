#pragma once

#include <functional>

#include "manager/manager_context.h"
#include "namespace/file_encodings.h"
#include "protocol/refusal.h"
#include "protocol/request_outcome.h"

namespace ldfs {

// Of one step, if the requests move no file data.
inline constexpr size_t kMaxSmallRequests = 512;

// Runs `run(index)` for each index below `count`, up to `max_concurrency` at once. The first error
// cancels the others, and is the result.
Task<Status> run_for_each(Clock& clock, size_t count, size_t max_concurrency,
                          absl::FunctionRef<Task<Status>(size_t)> run);

// How the leader's encodings and deletions of shadows reach the namespace and the primaries.
class EncodingContext {
 public:
  // It waits until the servers have all committed changes of the namespace.
  using FlushFunction = std::function<Task<Status>()>;

  EncodingContext(ManagerContext& manager, NamespaceStore& names, FlushFunction flush)
      : manager_(manager), names_(names), flush_(std::move(flush)) {}

  ManagerContext& get_manager() { return manager_; }
  Clock& get_clock() { return manager_.runtime.clock; }

  // Repeats `operation` until its outcome is final. After a minute it fails with EAGAIN.
  template <typename Operation, typename Result = std::invoke_result_t<Operation, NamespaceView&>>
  Task<Result> execute(Operation operation) {
    for (const TimePoint deadline = get_clock().now() + kStepTimeout;;) {
      Result result = co_await names_.execute(operation);
      const Status status = get_status(result);
      if (get_outcome(status) == RequestOutcome::kFinal) co_return result;
      if (get_clock().now() >= deadline) co_return make_status(EAGAIN, get_message(status));
      co_await sleep_for(get_clock(), kRetryDelay);
    }
  }
  // Fails with EAGAIN.
  Task<Status> flush_changes();

  // Repeats `request` until the primary of its group gives it a result. It fails with EAGAIN after
  // `timeout`, and with EBUSY if the file has changed.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_primary(Request request,
                                                       Duration timeout = kStepTimeout) {
    request.target.timeout = std::min(timeout, manager_.options.request_timeout) * 3 / 4;
    for (const TimePoint deadline = get_clock().now() + timeout;;) {
      const StatusOr<ServerId> primary = find_primary(request.target);
      StatusOr<typename Request::Reply> reply;
      if (primary.ok()) {
        reply = co_await manager_.monitor.call(*primary, request);
      } else {
        reply = primary.status();
      }
      if (reply.ok()) co_return reply;
      const Status error = convert_error(reply.status(), request.target.group);
      if (get_errno(error) != EAGAIN || get_clock().now() >= deadline) co_return error;
      co_await sleep_for(get_clock(), kRetryDelay);
    }
  }
  // As run_for_each(), for small requests to all groups of a file.
  Task<Status> run_for_groups(const FileLayout& layout,
                              absl::FunctionRef<Task<Status>(size_t group)> run);

 private:
  static constexpr Duration kStepTimeout = 60s;
  static constexpr Duration kRetryDelay = 100ms;

  static Status get_status(const Status& status) { return status; }
  template <typename T>
  static Status get_status(const StatusOr<T>& result) {
    return result.status();
  }
  StatusOr<ServerId> find_primary(const GroupTarget& target) const;
  static Status convert_error(const Status& error, GroupId group);

  ManagerContext& manager_;
  NamespaceStore& names_;
  FlushFunction flush_;
};

// As EncodingHooks::check_groups.
Status check_file_groups(const ManagerContext& manager, const FileLayout& layout);

}  // namespace ldfs
