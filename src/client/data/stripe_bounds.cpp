#include "client/data/stripe_bounds.h"

#include "client/routing/routed_request.h"

namespace ldfs {
namespace {

constexpr size_t kMaxFileCount = 65536;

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
  if (bounds_.size() >= kMaxFileCount) bounds_.clear();
  bounds_[layout.inode] = bound;
}

Task<Status> StripeBounds::raise_bound(const Capability& capability, uint64_t end_offset,
                                       TimePoint deadline) {
  const RaiseStripeBoundRequest request{capability,
                                        compute_stripe_bound(capability.layout, end_offset)};
  co_return (co_await raises_.run_call({capability.layout.inode, request.bound}, deadline,
                                       std::bind_front(&StripeBounds::send_raise, this, request)))
      .status();
}

Task<StatusOr<EmptyReply>> StripeBounds::send_raise(RaiseStripeBoundRequest request,
                                                    TimePoint deadline) {
  const FileLayout& layout = request.capability.layout;
  if (request.bound <= get_bound(layout)) co_return EmptyReply{};
  const auto reply = co_await call_primary(router_, locate_home_group(layout), request, deadline);
  if (reply.ok()) record_bound(layout, request.bound);
  co_return reply;
}

}  // namespace ldfs
