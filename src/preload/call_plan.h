// Cuts a call into the transfers of a queue. Nothing here allocates memory or makes a system call.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "preload/kernel_io.h"
#include "preload/memory_cursor.h"
#include "preload/protocol.h"

namespace ldfs::preload {

// As a stripe size, it cuts no range.
inline constexpr uint64_t kNoStripeSize = UINT64_MAX;

// A position in the ranges of a call, and in its memory. It skips empty ranges.
class CallCursor {
 public:
  CallCursor(std::span<const ListRange> ranges, MemoryCursor memory)
      : ranges_(ranges), memory_(memory) {
    skip_bytes(0);
  }

  bool is_at_end() const { return ranges_.empty(); }
  const MemoryCursor& get_memory() const { return memory_; }
  // Returns the next *part*: the rest of the current range, up to the end of its stripe.
  ListRange get_part(uint64_t stripe_size) const {
    const uint64_t offset = ranges_.front().offset + consumed_length_;
    return {offset, std::min(ranges_.front().length - consumed_length_,
                             stripe_size - (offset % stripe_size))};
  }
  // `length` is at most that of the next part.
  void skip_bytes(uint64_t length) {
    memory_.skip_bytes(length);
    consumed_length_ += length;
    for (; !ranges_.empty() && consumed_length_ == ranges_.front().length; consumed_length_ = 0)
      ranges_ = ranges_.subspan(1);
  }

 private:
  std::span<const ListRange> ranges_;
  uint64_t consumed_length_ = 0;  // Of the first range.
  MemoryCursor memory_;
};

// Consecutive parts of a call. A transfer is a chain of them.
struct Segment {
  CallCursor start;
  uint32_t range_count = 0;
  uint32_t byte_count = 0;
  uint32_t next_distance = 0;  // To the next segment of the chain in its array, or 0.
  bool starts_chain = true;

  const Segment* get_next() const { return next_distance == 0 ? nullptr : this + next_distance; }
};

// Returns the parts from `cursor` on that fit into an empty queue, and advances it.
Segment take_queue_segment(CallCursor& cursor, uint64_t stripe_size);

// Whether `ranges` may run in any order: they are ascending, and so disjoint.
bool is_ascending(std::span<const ListRange> ranges);

// Chains the parts of an ascending call by their group, so that those of a transfer share one
// request. The transfers are in the order of their first offsets, which alternates the servers.
//
// It has no constructor, so that it touches only the pages that a call needs.
class GroupPlan {
 public:
  // Replaces the plan with one of the next kMaxSegmentCount stripes from `cursor`, and advances it.
  void plan_transfers(CallCursor& cursor, const QueueLayout& layout);
  // Returns the first segment of the next transfer, or null.
  const Segment* get_transfer() const;
  void remove_transfer();
  void clear() { next_index_ = segment_count_ = 0; }

 private:
  static constexpr size_t kMaxSegmentCount = 32'768;

  // The last chain of the groups with one hash.
  struct OpenChain {
    uint32_t group;
    uint32_t last_index;
    uint32_t range_count;  // 0 if there is none.
    uint32_t byte_count;
  };

  uint32_t segment_count_;
  uint32_t next_index_;
  std::array<OpenChain, 4096> chains_;
  union {
    std::array<Segment, kMaxSegmentCount> segments_;  // NOLINT(readability-identifier-naming)
  };
};
static_assert(sizeof(GroupPlan) <= kScratchSize);

}  // namespace ldfs::preload
