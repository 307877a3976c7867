#include "storage/log/log_reader.h"

#include <cstring>

namespace ldfs::storage {
namespace {

constexpr uint64_t kWindowSize = 16 * kMiB;
// A segment is taken to end where this many bytes have no valid header.
constexpr uint64_t kMaxGapSize = 32 * kMiB;

}  // namespace

size_t parse_log_window(const Buffer& window, uint64_t log_secret, SegmentPosition position,
                        const LogEntryVisitor& visit_entry) {
  const uint64_t marker = get_log_marker(log_secret, position.segment);
  size_t offset = 0;
  while (window.size() - offset >= kMinLogHeaderSize) {
    const auto* found = static_cast<const char*>(
        memmem(window.data() + offset, window.size() - offset, &marker, sizeof(marker)));
    if (found == nullptr) return window.size() - sizeof(marker);
    offset = static_cast<size_t>(found - window.data());
    const size_t size = std::min(window.size() - offset, kLogHeaderSize);
    const std::optional<LogEntry> entry = decode_log_header(
        window.slice(offset, size), log_secret, {position.segment, position.offset + offset});
    if (!entry) {
      if (size < kLogHeaderSize) break;
      ++offset;
      continue;
    }
    const Chunk& chunk = entry->part.chunk;
    const size_t chunk_offset = offset + entry->get_chunk_distance();
    if (chunk_offset + chunk.size > window.size()) break;
    const std::string_view bytes = window.view().substr(chunk_offset, chunk.size);
    visit_entry(*entry, compute_crc32c(bytes) == chunk.checksum);
    offset = entry->run_header_count > 1 ? offset + entry->header_size : chunk_offset + chunk.size;
  }
  return offset;
}

Task<StatusOr<uint64_t>> read_log_segment(SegmentFiles& files, uint64_t log_secret,
                                          SegmentPosition start, uint64_t file_bytes,
                                          LogEntryVisitor visit_entry) {
  uint64_t entries_end = start.offset;
  const LogEntryVisitor track_entry = [&](const LogEntry& entry, bool is_intact) {
    entries_end = std::max(entries_end, entry.part.chunk.get_end());
    visit_entry(entry, is_intact);
  };
  uint64_t offset = start.offset;
  while (offset < file_bytes && offset < entries_end + kMaxGapSize) {
    const uint64_t begin = round_down_to_block(offset);
    const uint64_t end = std::min(begin + kWindowSize, round_up_to_block(file_bytes));
    const StatusOr<Buffer> window = co_await files.read(start.segment, begin, end - begin);
    if (!window.ok()) co_return window.status();
    offset += parse_log_window(window->slice(offset - begin, end - offset), log_secret,
                               {start.segment, offset}, track_entry);
    if (end >= file_bytes) break;
  }
  co_return entries_end;
}

}  // namespace ldfs::storage
