#include "agent/preload_lists.h"

#include <cstring>

namespace ldfs {

// The process can change its memory at any time, so each range is read from it once.
StatusOr<PreloadList> parse_preload_list(std::span<char> memory, size_t range_count) {
  if (range_count >
      std::min(preload::kMaxTransferRanges, memory.size() / sizeof(preload::ListRange))) {
    return make_error(EINVAL, "invalid range_count {}", range_count);
  }
  PreloadList list{memory.data()};
  list.ranges.reserve(range_count);
  memory = memory.subspan(range_count * sizeof(preload::ListRange));
  for (size_t index = 0; index < range_count; ++index) {
    preload::ListRange range;
    std::memcpy(&range, list.table + index * sizeof(range), sizeof(range));
    if (range.length > memory.size()) return make_error(EINVAL, "range {} exceeds the slot", index);
    list.ranges.push_back({range.offset, memory.first(range.length)});
    memory = memory.subspan(range.length);
  }
  return list;
}

Task<StatusOr<PreloadListResult>> run_preload_list(AgentFile& file, preload::Operation operation,
                                                   const PreloadList& list, IoOptions options) {
  PreloadListResult result;
  if (operation == preload::Operation::kWrite) {
    LDFS_CO_RETURN_IF_ERROR(co_await file.write_list(list.ranges, std::move(options)));
    for (const IoRange& range : list.ranges) {
      if (range.bytes.empty()) continue;
      result.byte_count += range.bytes.size();
      result.written_end_offset = std::max(result.written_end_offset, range.get_range().end);
    }
    co_return result;
  }
  const StatusOr<uint64_t> end_offset = co_await file.read_list(list.ranges, std::move(options));
  LDFS_CO_RETURN_IF_ERROR(end_offset.status());
  for (char* entry = list.table; const IoRange& range : list.ranges) {
    const preload::ListRange read_range{range.offset, range.count_bytes_below(*end_offset)};
    if (read_range.length < range.bytes.size()) std::memcpy(entry, &read_range, sizeof(read_range));
    entry += sizeof(read_range);
    result.byte_count += read_range.length;
  }
  co_return result;
}

}  // namespace ldfs
