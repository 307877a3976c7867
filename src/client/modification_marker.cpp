#include "client/modification_marker.h"

namespace ldfs {
namespace {

constexpr Duration kAttemptTimeout = 60s;

}  // namespace

Task<StatusOr<Attributes>> ModificationMarker::mark_modified(Capability capability,
                                                             Duration timeout, bool clears_set_id) {
  const auto attributes = co_await names_.mark_modified(capability, timeout, clears_set_id);
  if (get_errno(attributes.status()) != ETIMEDOUT) co_return attributes;
  Update& update = pending_updates_[capability.layout.inode];
  update = {capability, update.clears_set_id || clears_set_id, update.request_count + 1};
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

Task<> ModificationMarker::send_pending_updates() {
  while (has_pending_updates()) {
    const auto [inode, update] = *pending_updates_.begin();
    const auto attributes =
        co_await names_.mark_modified(update.capability, kAttemptTimeout, update.clears_set_id);
    if (get_errno(attributes.status()) != ETIMEDOUT &&
        pending_updates_.at(inode).request_count == update.request_count) {
      pending_updates_.erase(inode);
      update_finished_.notify_all();
    }
  }
}

}  // namespace ldfs
