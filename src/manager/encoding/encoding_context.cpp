#include "manager/encoding/encoding_context.h"

#include "common/probe.h"

namespace ldfs {
namespace {

bool has_lost_file(const GroupEntry& group, InodeId inode) {
  return group.is_lost || inode < group.first_inode;
}

struct Iteration {
  size_t count = 0;
  absl::FunctionRef<Task<Status>(size_t)> run;
  Future<Status> result;
  size_t next_index = 0;
  size_t finished_count = 0;
};

Task<> run_worker(Iteration& iteration) {
  while (iteration.next_index < iteration.count && !iteration.result.is_ready()) {
    const Status status = co_await iteration.run(iteration.next_index++);
    if (!status.ok() || ++iteration.finished_count == iteration.count)
      iteration.result.set_value(status);
  }
}

}  // namespace

Task<Status> run_for_each(Clock& clock, size_t count, size_t max_concurrency,
                          absl::FunctionRef<Task<Status>(size_t)> run) {
  if (count == 0) co_return OkStatus();
  Iteration iteration{count, run, Future<Status>(clock)};
  TaskGroup workers;
  for (size_t index = 0; index < std::min(count, max_concurrency); ++index)
    workers.spawn(run_worker(iteration));
  co_return co_await iteration.result;
}

Task<Status> EncodingContext::flush_changes() {
  for (const TimePoint deadline = get_clock().now() + kStepTimeout;;) {
    const Status status =
        co_await run_with_timeout(get_clock(), flush_(), deadline - get_clock().now(),
                                  make_error(EAGAIN, "the servers have not stored the namespace"));
    if (status.ok()) co_return status;
    co_await sleep_for(get_clock(), kRetryDelay);
    if (get_clock().now() >= deadline) co_return make_status(EAGAIN, get_message(status));
  }
}

Task<Status> EncodingContext::run_for_groups(const FileLayout& layout,
                                             absl::FunctionRef<Task<Status>(size_t)> run) {
  return run_for_each(get_clock(), layout.group_count, kMaxSmallRequests, run);
}

StatusOr<ServerId> EncodingContext::find_primary(const GroupTarget& target) const {
  const std::vector<GroupEntry>& groups = manager_.get_state().map.get_groups();
  if (target.group >= groups.size()) return make_error(EAGAIN, "it is not in the map");
  const GroupEntry& group = groups[target.group];
  if (has_lost_file(group, target.layout.inode)) return make_error(EIO, "all copies are lost");
  const ClusterView& view = manager_.monitor.get_view();
  if (group.members.empty() || group.members.front().server >= view.size() ||
      !view[group.members.front().server].is_answering()) {
    return make_error(EAGAIN, "it has no running primary");
  }
  return group.members.front().server;
}

Status EncodingContext::convert_error(const Status& error, GroupId group) {
  const std::optional<Refusal> refusal = find_refusal(error);
  if (refusal == Refusal::kConditionFailed)
    return make_error(EBUSY, "the file was changed during its encoding");
  const int number = get_errno(error);
  const bool is_final = !refusal && (number == EIO || number == ENOENT || number == EINVAL ||
                                     number == ENOSPC || number == ENODATA);
  return make_error(is_final ? number : EAGAIN, "group {}: {}", group, get_message(error));
}

Status check_file_groups(const ManagerContext& manager, const FileLayout& layout) {
  const ClusterView& view = manager.monitor.get_view();
  const std::span groups(manager.get_state().map.get_groups());
  Status status;
  for (const GroupEntry& group :
       groups.first(std::min<size_t>(groups.size(), layout.group_count))) {
    if (has_lost_file(group, layout.inode)) {
      hit_probe<"namespace.writer_of_lost_group_refused">();
      return make_error(
          EIO, "group {} is lost, so the encoded file can only be read; copy the file", group.id);
    }
    // A member that has restarted takes an old disk for complete until the next epoch.
    const auto has_copy = [&](const Member& member) {
      return member.server < view.size() && view[member.server].is_running(member) &&
             view[member.server].is_complete(group);
    };
    if (std::ranges::none_of(group.members, has_copy)) {
      status =
          make_outcome_error(RequestOutcome::kDeferred,
                             "the encoded file can only be read while group {} is down", group.id);
    }
  }
  return status;
}

}  // namespace ldfs
