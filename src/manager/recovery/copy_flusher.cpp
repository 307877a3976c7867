#include "manager/recovery/copy_flusher.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr Duration kRetryDelay = 50ms;

Status make_timeout_error() {
  return make_outcome_error(RequestOutcome::kUnknown,
                            "the change has taken effect, but too few servers have stored it");
}

Task<Status> flush_copier(NamespaceCopier& copier, FlushLevel level) {
  co_await copier.flush_changes(level);
  co_return OkStatus();
}

Task<> forward_until_cancelled(Task<Status> flush, Future<Status> result) {
  const absl::Cleanup report_cancellation = [&] {
    result.set_value(make_outcome_status(RequestOutcome::kUnknown, "the manager no longer leads"));
  };
  result.set_value(co_await flush);
}

}  // namespace

void CopyFlusher::set_leader(const std::string& leader_address, NamespaceCopier* copier) {
  if (std::exchange(copier_, copier) != copier) local_flushes_.cancel_all();
  leader_.set_address(leader_address);
}

Task<StatusOr<FlushNamespaceCopyReply>> CopyFlusher::flush_changes(
    FlushNamespaceCopyRequest request) {
  return run_with_timeout(runtime_.clock, flush_with_retries(request), options_.request_timeout,
                          make_timeout_error());
}

Task<StatusOr<FlushNamespaceCopyReply>> CopyFlusher::flush_with_retries(
    FlushNamespaceCopyRequest request) {
  while (true) {
    const std::shared_ptr<Channel> leader = leader_.find_channel();
    const StatusOr<FlushNamespaceCopyReply> reply = co_await (
        leader ? leader->call(request, options_.request_timeout / 2) : handle_request(request));
    if (reply.ok()) co_return reply;
    co_await sleep_for(runtime_.clock, kRetryDelay);
  }
}

Task<StatusOr<FlushNamespaceCopyReply>> CopyFlusher::handle_request(
    FlushNamespaceCopyRequest request) {
  if (copier_ == nullptr)
    co_return make_outcome_error(RequestOutcome::kUnknown, "manager {:?} does not lead",
                                 options_.name);
  if (request.damaged_copy) copier_->report_damage(*request.damaged_copy);
  const Future<Status> result(runtime_.clock);
  local_flushes_.spawn(forward_until_cancelled(
      run_with_timeout(runtime_.clock, flush_copier(*copier_, request.level),
                       options_.request_timeout, make_timeout_error()),
      result));
  LDFS_CO_RETURN_IF_ERROR(co_await result);
  if (copier_ == nullptr)
    co_return make_outcome_error(RequestOutcome::kUnknown, "the manager no longer leads");
  co_return FlushNamespaceCopyReply{copier_->list_needed_servers()};
}

}  // namespace ldfs
