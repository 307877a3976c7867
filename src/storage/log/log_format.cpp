#include "storage/log/log_format.h"

#include "common/codec.h"

namespace ldfs::storage {
namespace {

// On disk these fields are followed by their CRC32C, seeded with the header's offset.
struct LogHeader {
  uint64_t marker = 0;
  RecordHeader record;
  uint32_t payload_offset = 0;
  uint32_t chunk_size = 0;
  uint32_t chunk_checksum = 0;
};

struct MemorySink {
  char* output = nullptr;

  void append(std::string_view bytes) { output = std::copy_n(bytes.data(), bytes.size(), output); }
};

uint32_t compute_header_checksum(const char* header, uint64_t offset) {
  return compute_crc32c({header, kLogHeaderSize - sizeof(uint32_t)}, static_cast<uint32_t>(offset));
}

}  // namespace

bool is_valid_extent(InodeId inode, ByteRange range, ExtentKind kind) {
  if (inode == std::numeric_limits<InodeId>::max() || range.begin > range.end) return false;
  if (kind == ExtentKind::kTombstone) return range.end == kMaxFileSize;
  return (kind == ExtentKind::kData || kind == ExtentKind::kDamaged) && range.end <= kMaxFileSize &&
         range.size() <= kMaxStripeSize;
}

RecordHeader make_record_header(const Record& record, uint64_t sequence) {
  return {.sequence = sequence,
          .group = record.group,
          .commit_index = record.commit_index,
          .write_id = record.write_id,
          .low_water_mark = record.low_water_mark,
          .inode = record.extent.inode,
          .range = record.extent.range,
          .version = record.extent.version,
          .kind = record.extent.kind,
          .payload_checksum = record.extent.payload.checksum};
}

Record make_record(const RecordHeader& header) {
  return {.group = header.group,
          .commit_index = header.commit_index,
          .write_id = header.write_id,
          .low_water_mark = header.low_water_mark,
          .extent = {.inode = header.inode,
                     .range = header.range,
                     .version = header.version,
                     .kind = header.kind,
                     .payload = {.checksum = header.payload_checksum}}};
}

void encode_log_header(const LogEntry& entry, uint64_t log_secret, char* output) {
  const Chunk& chunk = entry.part.chunk;
  MemorySink sink;
  sink.output = output;
  Encoder encoder(sink);
  encoder.write(LogHeader{get_log_marker(log_secret, chunk.segment), entry.record,
                          entry.part.payload_offset, chunk.size, chunk.checksum});
  encoder.write(compute_header_checksum(output, chunk.offset - kLogHeaderSize));
  LDFS_CHECK(sink.output == output + kLogHeaderSize);
}

std::optional<LogEntry> decode_log_header(const Buffer& bytes, uint64_t log_secret,
                                          SegmentPosition position) {
  Decoder decoder(bytes);
  LogHeader header;
  uint32_t checksum = 0;
  if (!decoder.read(header) || !decoder.read(checksum) ||
      header.marker != get_log_marker(log_secret, position.segment) ||
      checksum != compute_header_checksum(bytes.data(), position.offset)) {
    return std::nullopt;
  }
  const Chunk chunk{position.segment, static_cast<uint32_t>(position.offset + kLogHeaderSize),
                    header.chunk_size, header.chunk_checksum};
  const RecordChunk part{header.payload_offset, chunk};
  if (!chunk.is_valid() || part.get_payload_end() > header.record.get_payload_size()) {
    return std::nullopt;
  }
  return LogEntry{header.record, part};
}

}  // namespace ldfs::storage
