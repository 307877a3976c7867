#include "storage/compaction/compaction_policy.h"

namespace ldfs::storage {
namespace {

bool has_enough_garbage(SegmentKind kind, const Segment& segment, CompactionLevel level) {
  if (level == CompactionLevel::kNone) return false;
  if (kind == SegmentKind::kIndex) {
    if (!segment.is_sealed) return false;
    if (level == CompactionLevel::kCritical) return segment.live_bytes <= segment.size * 2 / 3;
    level = std::min(level, CompactionLevel::kLowSpace);
  }
  // A restart seals partly written segments. Their unwritten space matters only if space is short.
  const bool counts_unwritten = segment.is_sealed && level != CompactionLevel::kIdle;
  const uint64_t total_bytes = counts_unwritten ? segment.size : segment.written_bytes;
  const uint64_t garbage_bytes = subtract_saturating(total_bytes, segment.live_bytes);
  if (garbage_bytes <= kBlockSize) return false;
  // A copy of tiny extents has up to this much padding again, so copying it would never end.
  if (kind == SegmentKind::kData && !segment.has_released_bytes &&
      garbage_bytes <= (segment.size / 24) + (2 * kBlockSize)) {
    return false;
  }
  if (level == CompactionLevel::kCritical) return garbage_bytes >= segment.size / 32;
  if (level == CompactionLevel::kAfterDrop && garbage_bytes >= segment.get_min_reclaimable_bytes())
    return true;
  return garbage_bytes >= std::max(total_bytes * 2 / 5, segment.size / 64);
}

}  // namespace

SegmentSet select_victims(const SegmentTable& segments, uint64_t max_live_bytes,
                          CompactionLevel level, bool includes_index, uint64_t max_payload_bytes) {
  std::vector<std::pair<uint64_t, SegmentId>> candidates;
  for (const auto& [id, segment] : segments.get_segments()) {
    const SegmentKind kind = get_segment_kind(id);
    if (segment.write_pin_count > 0 || (segment.is_sealed && segment.live_bytes == 0)) continue;
    if (segment.is_damaged || ((includes_index || kind != SegmentKind::kIndex) &&
                               has_enough_garbage(kind, segment, level))) {
      candidates.emplace_back(segment.live_bytes, id);
    }
  }
  std::ranges::sort(candidates);
  SegmentSet victims;
  uint64_t copied_bytes = 0;
  for (const auto& [live_bytes, id] : candidates) {
    if (get_segment_kind(id) != SegmentKind::kIndex) {
      if (live_bytes > max_payload_bytes) continue;
      max_payload_bytes -= live_bytes;
    }
    copied_bytes += live_bytes;
    if (!victims.empty() && copied_bytes > max_live_bytes) break;
    victims.insert(id);
  }
  return victims;
}

}  // namespace ldfs::storage
