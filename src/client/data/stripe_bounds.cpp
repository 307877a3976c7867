#include "client/data/stripe_bounds.h"

#include "client/routing/routed_request.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr size_t kMaxFileCount = 65536;
// Longer than most commits, and much shorter than a failover.
constexpr Duration kBackupDelay = 25ms;
constexpr Duration kMaxBackupPollInterval = 1s;
// A query outlasts the opens that wait for it, so that a busy server has only one from each client.
constexpr Duration kQueryTimeout = 1s;

}  // namespace

uint32_t StripeBounds::get_bound(const FileLayout& layout) const {
  const auto found = bounds_.find(layout.inode);
  return std::max(compute_stripe_bound(layout, 0), found == bounds_.end() ? 0 : found->second);
}

bool StripeBounds::covers(const FileLayout& layout, uint64_t end_offset) const {
  return compute_stripe_bound(layout, end_offset) <= get_bound(layout);
}

void StripeBounds::record_bound(const FileLayout& layout, uint32_t bound) {
  if (bound <= get_bound(layout)) return;
  if (bounds_.size() >= kMaxFileCount) {
    bounds_.clear();
    queries_ = {};
  }
  bounds_[layout.inode] = bound;
}

Task<Status> StripeBounds::raise_bound(const Capability& capability, uint64_t end_offset,
                                       TimePoint deadline) {
  const RaiseStripeBoundRequest request{capability,
                                        compute_stripe_bound(capability.layout, end_offset)};
  co_return (co_await share_request(request, deadline)).status();
}

Task<StatusOr<uint32_t>> StripeBounds::query_bound(const Capability& capability,
                                                   TimePoint start_time, TimePoint deadline) {
  const FileLayout& layout = capability.layout;
  if (get_bound(layout) == layout.group_count) co_return layout.group_count;
  if (queries_.inode != layout.inode) queries_ = {layout.inode, router_.get_clock().now()};
  if (queries_.answered_time >= start_time) co_return get_bound(layout);
  queries_.required_time = std::max(queries_.required_time, start_time);
  Clock& clock = router_.get_clock();
  const RaiseStripeBoundRequest request{capability};
  const Result reply = co_await run_with_timeout(
      clock, share_request(request, clock.now() + kQueryTimeout), deadline - clock.now(),
      make_error(ETIMEDOUT, "the home group has not answered"));
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  co_return std::min(reply->bound, layout.group_count);
}

Task<StripeBounds::Result> StripeBounds::share_request(const RaiseStripeBoundRequest& request,
                                                       TimePoint deadline) {
  return raises_.run_call({request.capability.layout.inode, request.bound}, deadline,
                          std::bind_front(&StripeBounds::send_request, this, request));
}

Task<StripeBounds::Result> StripeBounds::send_request(RaiseStripeBoundRequest request,
                                                      TimePoint deadline) {
  const FileLayout& layout = request.capability.layout;
  const bool is_raise = request.bound != 0;
  const bool is_known =
      is_raise ? request.bound <= get_bound(layout)
               : queries_.inode == layout.inode && queries_.answered_time >= queries_.required_time;
  if (is_known) co_return RaiseStripeBoundReply{get_bound(layout)};
  const TimePoint send_time = router_.get_clock().now();
  const Future<Result> result(router_.get_clock());
  TaskGroup calls;
  if (is_raise) {
    calls.spawn(forward_result(call_primary(router_, locate_home_group(layout), request, deadline),
                               result));
    calls.spawn(poll_backups(request, result));
  } else {
    calls.spawn(forward_result(send_query(request, deadline), result));
  }
  const Result reply = co_await result;
  if (reply.ok()) record_bound(layout, std::min(reply->bound, layout.group_count));
  if (reply.ok() && !is_raise && queries_.inode == layout.inode) queries_.answered_time = send_time;
  co_return reply;
}

// An open can do without the answer, so a delay starts no polling of routes.
Task<StripeBounds::Result> StripeBounds::send_query(RaiseStripeBoundRequest request,
                                                    TimePoint deadline) {
  ServerPool& pool = router_.get_pool();
  const std::optional<ServerId> primary =
      router_.get_routes().find_primary(locate_home_group(request.capability.layout));
  if (primary && !pool.get_connection(*primary)) pool.poll_fences(*primary);
  if (!primary || !pool.get_connection(*primary))
    co_return make_error(ENOTCONN, "the home group has no connected primary");
  request.timeout = deadline - router_.get_clock().now();
  co_return co_await pool.get_connection(*primary)->call(request, request.timeout,
                                                         Destination::make(*primary));
}

// Only the first of a job's clients has to wait for a writable home group.
Task<> StripeBounds::poll_backups(RaiseStripeBoundRequest request, Future<Result> result) {
  const GroupId group = locate_home_group(request.capability.layout);
  ServerPool& pool = router_.get_pool();
  for (Duration delay = kBackupDelay;; delay = std::min(2 * delay, kMaxBackupPollInterval)) {
    co_await sleep_for(router_.get_clock(), delay);
    for (const ServerId backup : router_.get_routes().get_backups(group)) {
      if (!pool.get_connection(backup)) pool.poll_fences(backup);
      if (!pool.get_connection(backup) || pool.is_silent(backup)) continue;
      const auto handle_reply = [result](const Result& reply) {
        if (!reply.ok()) return;
        hit_probe<"client.stripe_bound_from_backup">();
        result.set_value(reply);
      };
      pool.get_connection(backup)->start_call(request, handle_reply, Destination::make(backup));
    }
  }
}

}  // namespace ldfs
