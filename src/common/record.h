// The units of data that servers exchange. The structs are part of the wire format only: the store
// converts them to structs of its own. The values of ExtentKind are also stored.
#pragma once

#include <vector>

#include "common/checksum.h"
#include "common/payload_chunks.h"
#include "common/range_list.h"
#include "common/types.h"

namespace ldfs {

enum class ExtentKind : uint8_t {
  kData,       // The payload holds the bytes of the range.
  kTombstone,  // A truncate to `range.begin`. `range.end` is kMaxFileSize; there is no payload.
  kDamaged,    // Data of which this server has no valid copy. There is no payload.
  kEncoded,    // Data that the shadow in FileRegister::kShadow has. There is no payload.
};

// The position of a scan over a group's extents, which runs in (inode, offset) order.
struct ScanCursor {
  InodeId inode = 0;
  uint64_t offset = 0;

  auto operator<=>(const ScanCursor&) const = default;
};

// A byte range of one file in one group, at one version. For each byte the highest version wins.
struct Extent {
  InodeId inode = 0;
  ByteRange range;
  Version version;
  ExtentKind kind = ExtentKind::kData;
  Payload payload;
  // If not empty, the extent is a list with the bounds `range`. Only that of a Record can be one.
  RangeTable range_table;
  // Those of a Record's payload, or empty. They save the store a second pass over its bytes.
  std::vector<PayloadChunk> chunks;

  bool is_valid() const {
    return range_table.empty() || (kind == ExtentKind::kData && get_ranges().has_valid_table());
  }
  ScanCursor get_first_key() const { return {inode, range.begin}; }
  RangeList get_ranges() const { return {range, range_table}; }
  uint64_t get_data_size() const {
    return kind == ExtentKind::kData ? get_ranges().count_bytes() : 0;
  }
  bool has_valid_payload() const {
    return payload.data.size() == get_data_size() &&
           (kind != ExtentKind::kData || payload.has_valid_checksum());
  }
  // As has_valid_payload(), and sets `chunks`.
  bool verify_payload();
};

// Returns an extent for each range of `extent`, which has its payload.
std::vector<Extent> split_list(const Extent& extent);
// Returns the part of `extent`, which is not a list, that overlaps `range`.
Extent clip_extent(Extent extent, ByteRange range);

// One entry of a group's log: a piece or a tombstone. Its position is `extent.version`.
struct Record {
  GroupId group = 0;
  // The highest index of the same epoch that was committed when this record was ordered.
  uint64_t commit_index = 0;
  WriteId write_id;  // Empty if no resend depends on the record.
  // The session has finished all requests with a lower number.
  uint64_t low_water_mark = 0;
  Extent extent;
};

struct AppliedWrite {
  WriteId write_id;
  Version version;
};

// What one group knows about a file's size.
struct FileSize {
  // The end of the last data extent or the size set by the newest tombstone, whichever is higher.
  uint64_t size = 0;
  Version newest_tombstone;
  uint64_t truncated_size = 0;  // Set by that tombstone.
};

}  // namespace ldfs
