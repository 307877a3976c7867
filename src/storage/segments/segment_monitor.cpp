#include "storage/segments/segment_monitor.h"

#include "common/log.h"

namespace ldfs::storage {

Task<> monitor_segment_files(StoreContext& context, Compactor& compactor) {
  constexpr Duration kListingInterval = 20s;
  while (true) {
    co_await sleep_for(context.clock, kListingInterval);
    // Only a file that is ready before the listing starts is certain to be in it.
    absl::btree_map<SegmentId, uint64_t> expected_sizes;
    for (const auto& [id, segment] : context.segments.get_segments()) {
      if (context.files.is_ready(id)) expected_sizes.emplace(id, segment.size);
    }
    const StatusOr<std::vector<FileEntry>> listing = co_await context.disk.list_files();
    if (!listing.ok()) continue;
    for (const FileEntry& file : *listing) {
      const auto expected = expected_sizes.find(parse_segment_name(file.name).value_or(0));
      if (expected != expected_sizes.end() && file.size >= expected->second) {
        expected_sizes.erase(expected);
      }
    }
    for (const auto& [id, size] : expected_sizes) {
      if (!context.segments.is_referenced(id)) continue;
      log_warning("{} is missing or shorter than {} bytes", format_segment_name(id), size);
      compactor.salvage_segment(id);
    }
  }
}

}  // namespace ldfs::storage
