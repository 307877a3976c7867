// The division of a record's payload into chunks, which a store reads and verifies separately.
#pragma once

#include <optional>
#include <vector>

#include "common/range_list.h"

namespace ldfs {

inline constexpr uint64_t kMaxPayloadChunkSize = 128 * kKiB;
// A range of this size shares no chunk with another, so a read of it transfers no other bytes.
inline constexpr uint64_t kMinSeparateRangeSize = 4 * kKiB;

struct PayloadChunk {
  static constexpr bool kHasFixedLayout = true;

  uint32_t end = 0;  // A position in the payload. The chunk starts at the end of the previous one.
  uint32_t checksum = 0;

  bool operator==(const PayloadChunk&) const = default;
};

// Returns the chunks of `bytes`, which are those of `ranges`, or none if they are a single chunk.
std::vector<PayloadChunk> split_payload(const RangeList& ranges, std::string_view bytes);
// The same, but returns nothing unless `payload` has the size of `ranges` and matches its checksum.
// It reads each byte once.
std::optional<std::vector<PayloadChunk>> verify_chunks(const RangeList& ranges,
                                                       const Payload& payload);

}  // namespace ldfs
