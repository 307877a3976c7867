#include "preload/call_plan.h"

#include <algorithm>

#include "protocol/layout.h"

namespace ldfs::preload {
namespace {

// As the client's limit of a request. The parts of one stripe stay together even beyond it.
constexpr uint32_t kMaxChainBytes = 512 * kKiB;
constexpr uint32_t kMaxChainRanges = kMaxQueuedRanges / 4;

static_assert(kMaxStripeSize + (kMaxChainRanges * sizeof(Segment)) <= kSlotSize);

// Takes the next parts while `accepts(segment, part)`.
Segment take_segment(CallCursor& cursor, uint64_t stripe_size, auto accepts) {
  Segment segment{cursor};
  while (!cursor.is_at_end()) {
    const ListRange part = cursor.get_part(stripe_size);
    if (!accepts(segment, part)) break;
    ++segment.range_count;
    segment.byte_count += part.length;
    cursor.skip_bytes(part.length);
  }
  return segment;
}

}  // namespace

Segment take_queue_segment(CallCursor& cursor, uint64_t stripe_size) {
  return take_segment(cursor, stripe_size, [](const Segment& segment, ListRange part) {
    const size_t table_size = (segment.range_count + 1) * sizeof(QueuedRange);
    // The last page is for the library's own record of the segment.
    return segment.range_count < kMaxQueuedRanges &&
           segment.byte_count + part.length <= kSlotSize &&
           table_size + segment.byte_count + part.length <= kQueueCapacity - kPageSize;
  });
}

bool is_ascending(std::span<const ListRange> ranges) {
  uint64_t end = 0;
  for (const auto& [offset, length] : ranges) {
    if (length == 0) continue;
    if (offset < end || offset >= kMaxFileSize) return false;
    end = offset + length;
  }
  return end < kMaxFileSize;
}

void GroupPlan::plan_transfers(CallCursor& cursor, const QueueLayout& layout) {
  const FileLayout file_layout{layout.inode, layout.stripe_size, layout.group_count};
  clear();
  std::fill_n(chains_.begin(), std::min<size_t>(layout.group_count, chains_.size()), OpenChain{});
  for (; segment_count_ < kMaxSegmentCount && !cursor.is_at_end(); ++segment_count_) {
    const uint64_t offset = cursor.get_part(layout.stripe_size).offset;
    const uint64_t stripe_end = offset - (offset % layout.stripe_size) + layout.stripe_size;
    Segment& segment = segments_[segment_count_] =
        take_segment(cursor, layout.stripe_size, [&](const Segment& taken, ListRange part) {
          return part.offset < stripe_end && taken.range_count < kMaxChainRanges;
        });
    const GroupId group = locate_group(file_layout, offset);
    OpenChain& chain = chains_[group % chains_.size()];
    segment.starts_chain = chain.range_count == 0 || chain.group != group ||
                           chain.range_count + segment.range_count > kMaxChainRanges ||
                           chain.byte_count + segment.byte_count > kMaxChainBytes;
    if (segment.starts_chain) {
      chain = {.group = group};
    } else {
      segments_[chain.last_index].next_distance = segment_count_ - chain.last_index;
    }
    chain.last_index = segment_count_;
    chain.range_count += segment.range_count;
    chain.byte_count += segment.byte_count;
  }
}

const Segment* GroupPlan::get_transfer() const {
  return next_index_ < segment_count_ ? &segments_[next_index_] : nullptr;
}

void GroupPlan::remove_transfer() {
  do {
    ++next_index_;
  } while (next_index_ < segment_count_ && !segments_[next_index_].starts_chain);
}

}  // namespace ldfs::preload
