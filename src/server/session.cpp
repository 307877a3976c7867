#include "server/session.h"

#include "protocol/layout.h"

namespace ldfs {
namespace {

constexpr size_t kMaxVerifiedCapabilities = 256;
// The client's timeout is at most 2^32 ms.
constexpr Duration kMaxClientDuration = 50 * 24h;

}  // namespace

Status check_access(const ClusterKey& cluster_key, Session& session, const Capability& capability,
                    Access access) {
  const InodeId inode = capability.layout.inode;
  auto& verified = session.verified_capabilities;
  if (const auto found = verified.find(inode);
      found == verified.end() || found->second != capability.get_signed_part()) {
    if (!verify_capability(cluster_key, session.connection->get_peer_identity(), capability)) {
      return make_error(EACCES, "the capability for inode {} was not issued to this credential",
                        inode);
    }
    if (verified.size() >= kMaxVerifiedCapabilities) verified.clear();
    verified[inode] = capability.get_signed_part();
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
  if (range.empty() || range.end > kMaxFileSize || get_first_piece(layout, range) != range) {
    return make_error(EINVAL, "range [{}, {}) is empty or not inside one stripe of {} bytes",
                      range.begin, range.end, layout.stripe_size);
  }
  return OkStatus();
}

Duration clamp_duration(Duration duration) {
  return std::clamp(duration, Duration::zero(), kMaxClientDuration);
}

}  // namespace ldfs
