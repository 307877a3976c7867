#include "client/metadata/modification_marker.h"

#include "client/routing/routed_request.h"

namespace ldfs {
namespace {

constexpr Duration kAttemptTimeout = 60s;
// Without a manager, the groups of a dead server do not fail over.
constexpr int kServerAttemptCount = 4;

}  // namespace

Task<StatusOr<Attributes>> ModificationMarker::mark_modified(Capability capability,
                                                             Duration timeout, bool clears_set_id) {
  const auto attributes = co_await names_.mark_modified(capability, timeout, clears_set_id);
  if (get_errno(attributes.status()) != ETIMEDOUT) co_return attributes;
  Update& update = pending_updates_[capability.layout.inode];
  update = {capability, update.clears_set_id || clears_set_id, update.request_count + 1,
            clock_.now()};
  if (tasks_.empty()) tasks_.spawn(send_pending_updates());
  co_return attributes;
}

Task<Status> ModificationMarker::wait_for_updates(Duration timeout, std::optional<InodeId> inode) {
  const TimePoint deadline = clock_.now() + timeout;
  while (inode ? pending_updates_.contains(*inode) : has_pending_updates()) {
    if (clock_.now() >= deadline) {
      co_return make_error(ETIMEDOUT, "no manager has updated the modification times of {} files",
                           pending_updates_.size());
    }
    co_await update_finished_.wait_for(deadline - clock_.now());
  }
  co_return OkStatus();
}

Task<Status> ModificationMarker::finish_updates(Duration timeout) {
  if ((co_await wait_for_updates(timeout)).ok()) co_return OkStatus();
  tasks_.cancel_all();
  std::vector<Task<Status>> calls;
  calls.reserve(pending_updates_.size());
  for (const auto& [inode, update] : pending_updates_) {
    calls.push_back(send_to_server(update));
  }
  for (const Status& status : co_await wait_for_all(clock_, std::move(calls))) {
    LDFS_CO_RETURN_IF_ERROR(status);
  }
  co_return OkStatus();
}

Task<Status> ModificationMarker::send_to_server(Update update) {
  MarkModifiedRequest request{update.capability.get_signed_part(), update.clears_set_id};
  const FileLayout& layout = request.capability.layout;
  Status status;
  for (int attempt = 0; attempt < kServerAttemptCount; ++attempt) {
    const std::array groups{static_cast<GroupId>((layout.inode + attempt) % layout.group_count)};
    const TimePoint deadline = clock_.now() + kForwardingTimeout / kServerAttemptCount;
    RoutedRequest route(router_, groups, deadline);
    status = co_await route.wait_for_primary();
    if (!status.ok()) continue;
    request.delay = clock_.now() - update.close_time;
    const auto reply = co_await route.get_connection()->call(request, deadline - clock_.now(),
                                                             Destination::make(route.get_server()));
    status = reply.status();
    if (status.ok()) break;
  }
  if (status.ok()) pending_updates_.erase(layout.inode);
  co_return status;
}

Task<> ModificationMarker::send_pending_updates() {
  while (has_pending_updates()) {
    const auto [inode, update] = *pending_updates_.begin();
    const auto attributes = co_await names_.mark_modified(
        update.capability, kAttemptTimeout, update.clears_set_id, clock_.now() - update.close_time);
    if (get_errno(attributes.status()) != ETIMEDOUT &&
        pending_updates_.at(inode).request_count == update.request_count) {
      pending_updates_.erase(inode);
      update_finished_.notify_all();
    }
  }
}

}  // namespace ldfs
