#include "storage/log/log_format.h"

#include <bit>

#include "common/codec.h"
#include "storage/packed_rows.h"

namespace ldfs::storage {
namespace {

constexpr int kChunkSizeBits = std::bit_width(kMaxChunkSize);
// The small ranges between two large ones share a chunk.
static_assert((2 * kMaxStripeSize / kMinSeparateRangeSize) + 1 < 1U << (32 - kChunkSizeBits));

// In LogHeader::body_offset, since format version 5. No byte of a payload decides a header's size.
constexpr uint32_t kHasTimesFlag = 1U << 31U;

// On disk these fields are followed by the MeasuredTimes if they have kHasTimesFlag, and then by
// the CRC32C of all that, seeded with the header's offset.
struct LogHeader {
  uint64_t marker = 0;
  RecordHeader record;
  uint32_t body_offset = 0;
  uint32_t packed_sizes = 0;  // The chunk's size, and above it LogEntry::run_header_count.
  uint32_t chunk_checksum = 0;
};

struct MemorySink {
  char* output = nullptr;

  void append(std::string_view bytes) { output = std::copy_n(bytes.data(), bytes.size(), output); }
};

uint32_t compute_header_checksum(const char* header, size_t header_size, uint64_t offset) {
  return compute_crc32c({header, header_size - sizeof(uint32_t)}, static_cast<uint32_t>(offset));
}

}  // namespace

bool is_valid_extent(InodeId inode, ByteRange range, ExtentKind kind) {
  if (inode == std::numeric_limits<InodeId>::max() || range.begin > range.end) return false;
  if (kind == ExtentKind::kTombstone) return range.end == kMaxFileSize;
  return kind <= ExtentKind::kEncoded && range.end <= kMaxFileSize &&
         range.size() <= kMaxStripeSize;
}

bool RecordHeader::is_valid() const {
  switch (kind) {
    case RecordKind::kData:
      return is_valid_extent(inode, range, ExtentKind::kData);
    case RecordKind::kTombstone:
      return is_valid_extent(inode, range, ExtentKind::kTombstone);
    case RecordKind::kList:
      return is_valid_extent(inode, range, ExtentKind::kData) && range.begin <= kMaxStripeSize;
  }
  return false;
}

uint64_t RecordHeader::get_payload_size() const {
  if (kind == RecordKind::kList) return range.begin;
  return kind == RecordKind::kData ? range.size() : 0;
}

Buffer pack_ranges(const RangeList& ranges) {
  if (ranges.size() == 1) return {};
  RowPacker<2> packer;
  uint64_t offset = 0;
  ranges.visit_ranges([&](ByteRange range, uint64_t /*position*/) {
    packer.add_row({range.begin - std::exchange(offset, range.end), range.size()});
  });
  return Buffer::copy_from(packer.get_bytes());
}

std::optional<RangeList> unpack_ranges(std::string_view bytes, uint64_t byte_count) {
  RangeListBuilder builder;
  ByteRange range;
  bool is_valid = !bytes.empty();
  const bool is_unpacked = unpack_rows<2>(bytes, [&](const Row<2>& row) {
    range = {range.end + row[0], range.end + row[0] + row[1]};
    is_valid = is_valid && !range.empty() && range.end <= kMaxFileSize && builder.can_add(range);
    if (is_valid) builder.add_range(range);
  });
  if (!is_unpacked || !is_valid) return std::nullopt;
  RangeList ranges = builder.build_list();
  return ranges.count_bytes() == byte_count ? std::optional(std::move(ranges)) : std::nullopt;
}

RecordHeader make_record_header(const Record& record, const Buffer& packed_ranges) {
  const Extent& extent = record.extent;
  RecordKind kind =
      extent.kind == ExtentKind::kTombstone ? RecordKind::kTombstone : RecordKind::kData;
  ByteRange range = extent.range;
  if (!packed_ranges.empty()) {
    kind = RecordKind::kList;
    range = {extent.payload.data.size(), extent.payload.data.size() + packed_ranges.size()};
  }
  return {.group = record.group,
          .commit_index = record.commit_index,
          .write_id = record.write_id,
          .low_water_mark = record.low_water_mark,
          .inode = extent.inode,
          .range = range,
          .version = extent.version,
          .kind = kind,
          .payload_checksum = extent.payload.checksum};
}

Record make_record(const RecordHeader& header) {
  return {.group = header.group,
          .commit_index = header.commit_index,
          .write_id = header.write_id,
          .low_water_mark = header.low_water_mark,
          .extent = {.inode = header.inode,
                     .range = header.kind == RecordKind::kList ? ByteRange{} : header.range,
                     .version = header.version,
                     .kind = header.kind == RecordKind::kTombstone ? ExtentKind::kTombstone
                                                                   : ExtentKind::kData,
                     .payload = {.checksum = header.payload_checksum}}};
}

void encode_log_header(const LogEntry& entry, uint64_t log_secret, char* output) {
  const Chunk& chunk = entry.part.chunk;
  MemorySink sink;
  sink.output = output;
  Encoder encoder(sink);
  encoder.write(LogHeader{get_log_marker(log_secret, chunk.segment), entry.record,
                          entry.part.body_offset | kHasTimesFlag,
                          chunk.size | (entry.run_header_count << kChunkSizeBits), chunk.checksum});
  encoder.write(entry.times);
  encoder.write(
      compute_header_checksum(output, kLogHeaderSize, chunk.offset - entry.get_chunk_distance()));
  LDFS_CHECK(sink.output == output + kLogHeaderSize);
}

std::optional<LogEntry> decode_log_header(const Buffer& bytes, uint64_t log_secret,
                                          SegmentPosition position) {
  Decoder decoder(bytes);
  LogHeader header;
  if (!decoder.read(header)) return std::nullopt;
  const bool has_times = (header.body_offset & kHasTimesFlag) != 0;
  header.body_offset &= ~kHasTimesFlag;
  const size_t header_size = has_times ? kLogHeaderSize : kMinLogHeaderSize;
  MeasuredTimes times;
  uint32_t checksum = 0;
  if ((has_times && !decoder.read(times)) || !decoder.read(checksum) ||
      header.marker != get_log_marker(log_secret, position.segment) ||
      checksum != compute_header_checksum(bytes.data(), header_size, position.offset)) {
    return std::nullopt;
  }
  const Chunk chunk{.segment = position.segment,
                    .size = header.packed_sizes % (1U << kChunkSizeBits),
                    .checksum = header.chunk_checksum};
  LogEntry entry{header.record,
                 {header.body_offset, chunk},
                 header.packed_sizes >> kChunkSizeBits,
                 times,
                 header_size};
  entry.part.chunk.offset = static_cast<uint32_t>(position.offset + entry.get_chunk_distance());
  const uint64_t max_end = entry.run_header_count == 0 ? header.record.get_body_size()
                                                       : header.record.get_payload_size();
  if (!entry.part.chunk.is_valid() || entry.part.get_body_range().end > max_end)
    return std::nullopt;
  return entry;
}

}  // namespace ldfs::storage
