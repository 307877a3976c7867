#include "fuse/batch.h"

#include <algorithm>

namespace ldfs {
namespace {

// These two bound the time that one batch takes on the main loop.
constexpr size_t kMaxMemberCount = 64;
constexpr size_t kMaxRangeCount = 4096;
// A call whose requests have more bytes on average gains little.
constexpr uint64_t kMaxMeanRequestBytes = 120 * kKiB;

}  // namespace

uint64_t count_batchable_bytes(const FileLayout& layout, bool is_write,
                               std::span<const IoRange> ranges) {
  if (ranges.size() > kMaxRangeCount) return 0;
  uint64_t byte_count = 0;
  uint64_t stripe_count = 0;  // Of those in which a range starts.
  uint64_t end_offset = 0;
  uint64_t stripe_end = 0;
  for (const auto& [offset, bytes, checksum] : ranges) {
    if (bytes.empty() || offset < end_offset || offset >= kMaxFileSize - bytes.size()) return 0;
    if (offset >= stripe_end) {
      stripe_end = get_stripe(layout, offset).end;
      ++stripe_count;
    } else if (is_write && offset > end_offset) {
      return 0;  // Pieces whose ranges interleave are not combined.
    }
    end_offset = offset + bytes.size();
    byte_count += bytes.size();
  }
  const uint64_t request_count = std::min<uint64_t>(stripe_count, layout.group_count);
  return byte_count <= request_count * kMaxMeanRequestBytes ? byte_count : 0;
}

bool OriginSet::can_add_origin(const Capability& capability, bool is_write, ByteRange origin,
                               uint64_t max_width) const {
  return origins_.size() < kMaxMemberCount && is_write == is_write_ &&
         extend_bounds(origin).size() <= std::min(max_width, kMaxGroupRequestBytes) &&
         capability.signature == signature_ && capability.job_name == job_name_ &&
         std::ranges::all_of(
             origins_, [&](ByteRange other) { return other.intersect(origin).empty(); });
}

void OriginSet::add_origin(ByteRange origin) {
  bounds_ = extend_bounds(origin);
  origins_.push_back(origin);
}

ByteRange OriginSet::extend_bounds(ByteRange origin) const {
  if (bounds_.empty()) return origin;
  return {std::min(bounds_.begin, origin.begin), std::max(bounds_.end, origin.end)};
}

}  // namespace ldfs
