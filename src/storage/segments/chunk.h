// Addresses of stored bytes.
#pragma once

#include <cstdint>

#include "common/buffer.h"
#include "common/payload_chunks.h"
#include "common/types.h"

namespace ldfs::storage {

enum class SegmentKind : uint8_t {
  kLog,    // Records with headers, which recovery replays.
  kData,   // Bare payload from compaction and install().
  kIndex,  // Metadata blobs.
  kSpare,  // A preallocated file that has never been used.
};
inline constexpr uint64_t kSegmentKindCount = 4;

// A segment number times kSegmentKindCount, plus the kind. Numbers start at 1 and are never reused.
using SegmentId = uint64_t;

constexpr SegmentId make_segment_id(uint64_t number, SegmentKind kind) {
  return (number * kSegmentKindCount) + static_cast<uint64_t>(kind);
}
constexpr uint64_t get_segment_number(SegmentId id) { return id / kSegmentKindCount; }
constexpr SegmentKind get_segment_kind(SegmentId id) {
  return static_cast<SegmentKind>(id % kSegmentKindCount);
}

inline constexpr uint64_t kMaxSegmentNumber = uint64_t{1} << 60U;
inline constexpr uint64_t kMaxSegmentSize = kGiB;
inline constexpr uint64_t kMaxChunkSize = kMaxPayloadChunkSize;

// Contiguous bytes of one segment: the unit that is read and verified. The checksum is stored with
// the reference, so stale or misplaced bytes fail verification as corrupt ones do.
struct Chunk {
  SegmentId segment = 0;  // 0 if there are no stored bytes.
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;

  bool operator==(const Chunk&) const = default;
  bool is_valid() const { return size <= kMaxChunkSize && offset <= kMaxSegmentSize; }
  uint64_t get_end() const { return uint64_t{offset} + size; }

  template <typename State>
  // NOLINTNEXTLINE(readability-identifier-naming): Abseil's extension point.
  friend State AbslHashValue(State state, const Chunk& chunk) {
    return State::combine(std::move(state), chunk.segment, chunk.offset);
  }
};

struct SegmentPosition {
  SegmentId segment = 0;
  uint64_t offset = 0;

  auto operator<=>(const SegmentPosition&) const = default;
};

constexpr uint64_t round_down_to_block(uint64_t offset) { return offset / kBlockSize * kBlockSize; }
constexpr uint64_t round_up_to_block(uint64_t offset) {
  return round_down_to_block(offset + kBlockSize - 1);
}

}  // namespace ldfs::storage
