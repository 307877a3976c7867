#include "server/session.h"

#include "protocol/layout.h"

namespace ldfs {
namespace {

// The client's timeout is at most 2^32 ms.
constexpr Duration kMaxClientDuration = 50 * 24h;

}  // namespace

Status check_access(const ClusterKey& cluster_key, Session& session, const Capability& capability,
                    Access access) {
  const InodeId inode = capability.layout.inode;
  const Identity& holder = session.connection->get_peer_identity();
  if (!session.capabilities.verify_capability(cluster_key, holder, capability)) {
    return make_error(EACCES, "the capability for inode {} was not issued to this credential",
                      inode);
  }
  if (access == Access::kRead && !capability.can_read) {
    return make_error(EACCES, "inode {} was not opened for reading", inode);
  }
  if (access == Access::kWrite && !capability.can_write) {
    return make_error(EACCES, "inode {} was not opened for writing", inode);
  }
  return OkStatus();
}

Status check_piece_ranges(const FileLayout& layout, const RangeList& ranges) {
  const ByteRange range = ranges.get_bounds();
  if (!ranges.has_valid_table()) {
    return make_error(EINVAL,
                      "range_table is not 2 to {} separate ascending ranges that span [{}, {})",
                      kMaxListRanges, range.begin, range.end);
  }
  if (range.empty() || range.end > kMaxFileSize)
    return make_error(EINVAL, "range [{}, {}) is empty or ends past {}", range.begin, range.end,
                      kMaxFileSize);
  const ByteRange first_stripe = get_stripe(layout, range.begin);
  if (first_stripe.contains(range)) return OkStatus();
  const GroupId group = locate_group(layout, range.begin);
  ByteRange stripe = first_stripe;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const ByteRange part = ranges[index];
    if (stripe.contains(part)) continue;
    stripe = get_stripe(layout, part.begin);
    if (!stripe.contains(part)) {
      return make_error(EINVAL, "range [{}, {}) is not inside one stripe of {} bytes", part.begin,
                        part.end, layout.stripe_size);
    }
    if (locate_group(layout, part.begin) != group)
      return make_error(EINVAL, "offset {} is not in group {}", part.begin, group);
  }
  return OkStatus();
}

Duration clamp_duration(Duration duration) {
  return std::clamp(duration, Duration::zero(), kMaxClientDuration);
}

}  // namespace ldfs
