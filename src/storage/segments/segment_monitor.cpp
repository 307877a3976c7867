#include "storage/segments/segment_monitor.h"

#include "common/log.h"

namespace ldfs::storage {

Task<StatusOr<uint64_t>> verify_segment_files(StoreContext& context, Compactor& compactor) {
  // Only a file that is ready before the listing starts is certain to be in it.
  absl::btree_map<SegmentId, uint64_t> expected_sizes;
  for (const auto& [id, segment] : context.segments.get_segments()) {
    if (context.files.is_ready(id)) expected_sizes.emplace(id, segment.size);
  }
  const StatusOr<std::vector<FileEntry>> listing = co_await context.disk.list_files();
  LDFS_CO_RETURN_IF_ERROR(listing.status());
  for (const FileEntry& file : *listing) {
    const auto expected = expected_sizes.find(parse_segment_name(file.name).value_or(0));
    if (expected != expected_sizes.end() && file.size >= expected->second) {
      context.files.close_file(expected->first);
      expected_sizes.erase(expected);
    }
  }
  uint64_t damaged_bytes = 0;
  for (const auto& [id, size] : expected_sizes) {
    if (!context.segments.is_referenced(id)) continue;
    log_warning("{} is missing or shorter than {} bytes", format_segment_name(id), size);
    const Segment& segment = context.segments.get_segment(id);
    if (!segment.is_damaged) damaged_bytes += segment.live_bytes;
    compactor.salvage_segment(id);
  }
  co_return damaged_bytes;
}

Task<> monitor_segment_files(StoreContext& context, Compactor& compactor) {
  constexpr Duration kListingInterval = 20s;
  while (true) {
    co_await sleep_for(context.clock, kListingInterval);
    (co_await verify_segment_files(context, compactor)).IgnoreError();
  }
}

}  // namespace ldfs::storage
