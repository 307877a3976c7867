// The log is a sequence of entries. Each has a self-contained header and one chunk of one record's
// body, so damage to one entry affects no other. A header directly precedes its chunk, except in a
// run: the headers of all chunks of a payload, followed by that payload. See
// docs/internals/disk-format.md.
#pragma once

#include <optional>
#include <vector>

#include "common/record.h"
#include "common/record_times.h"
#include "storage/segments/chunk.h"

namespace ldfs::storage {

// Whether a store can hold an extent with these fields.
bool is_valid_extent(InodeId inode, ByteRange range, ExtentKind kind);

enum class RecordKind : uint8_t { kData, kTombstone, kList };

// A Record without its body. The body is the payload, and for a list also its packed ranges.
struct RecordHeader {
  uint64_t sequence = 0;
  GroupId group = 0;
  uint64_t commit_index = 0;
  WriteId write_id;
  uint64_t low_water_mark = 0;
  InodeId inode = 0;
  // The range of the file. For a list, where in the body the packed ranges are.
  ByteRange range;
  Version version;
  RecordKind kind = RecordKind::kData;
  uint32_t payload_checksum = 0;

  bool operator==(const RecordHeader&) const = default;
  bool is_valid() const;
  uint64_t get_payload_size() const;
  uint64_t get_body_size() const {
    return kind == RecordKind::kList ? range.end : get_payload_size();
  }
};

// Returns the stored form of `ranges`, which is empty for a single range.
Buffer pack_ranges(const RangeList& ranges);
// Returns nothing unless `bytes` is a valid list of `byte_count` bytes.
std::optional<RangeList> unpack_ranges(std::string_view bytes, uint64_t byte_count);

// Leaves `sequence` to the log writer.
RecordHeader make_record_header(const Record& record, const Buffer& packed_ranges);
// The result has no payload bytes, and that of a list no ranges.
Record make_record(const RecordHeader& header);

// A stored part of a record's body: of its payload or of its packed ranges.
struct RecordChunk {
  uint32_t body_offset = 0;
  Chunk chunk;

  ByteRange get_body_range() const { return {body_offset, uint64_t{body_offset} + chunk.size}; }
};

inline constexpr size_t kLogHeaderSize = 141;
// Before format version 5, a header lacks the record's times.
inline constexpr size_t kMinLogHeaderSize = 117;

struct LogEntry {
  RecordHeader record;
  RecordChunk part;  // Its size is 0 if there is no payload.
  // In a run, the number of headers from this one to the payload. Otherwise 0.
  uint32_t run_header_count = 0;
  MeasuredTimes times;
  size_t header_size = kLogHeaderSize;

  // The distance from the start of the header to that of the chunk.
  uint64_t get_chunk_distance() const {
    return run_header_count == 0 ? header_size
                                 : (run_header_count * header_size) + part.body_offset;
  }
};

// Returns the first 8 bytes of each header in `segment`. `log_secret` is random and never leaves
// the disk, so a client cannot forge a header, and those of a file's earlier uses do not match.
constexpr uint64_t get_log_marker(uint64_t log_secret, SegmentId segment) {
  return log_secret ^ (segment * 0x9E37'79B9'7F4A'7C15);
}

// Writes kLogHeaderSize bytes to `output`.
void encode_log_header(const LogEntry& entry, uint64_t log_secret, char* output);
// Returns nothing unless `bytes` starts with a valid header that was written at `position`.
std::optional<LogEntry> decode_log_header(const Buffer& bytes, uint64_t log_secret,
                                          SegmentPosition position);

}  // namespace ldfs::storage
