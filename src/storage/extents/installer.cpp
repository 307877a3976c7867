#include "storage/extents/installer.h"

#include "storage/store.h"

namespace ldfs::storage {
namespace {

// A compaction round allocates segments before it frees its victims, so a shortage may end with it.
constexpr Duration kCompactionTimeout = 500ms;
constexpr Duration kCompactionPollInterval = 10ms;
// Stands for the segment that a payload will get. An entry without one would be encoded.
constexpr SegmentId kUnwrittenSegment = 1;

Status validate_extent(const Extent& extent) {
  const bool has_valid_payload =
      extent.kind != ExtentKind::kData ||
      (extent.payload.data.size() == extent.range.size() && extent.payload.has_valid_checksum());
  if (is_valid_extent(extent.inode, extent.range, extent.kind) && has_valid_payload &&
      extent.range_table.empty()) {
    return OkStatus();
  }
  return make_error(EBADMSG, "extent [{}, {}) of inode {} has an invalid range, kind or payload",
                    extent.range.begin, extent.range.end, extent.inode);
}

// Returns the parts of `extents` that would change `index`, without payload checksums. Their pages
// are loaded.
std::vector<Extent> select_new_parts(ExtentIndex& index, const std::vector<Extent>& extents) {
  std::vector<Extent> parts;
  for (const Extent& extent : extents) {
    const IndexEntry entry{.inode = extent.inode,
                           .range = extent.range,
                           .version = extent.version,
                           .chunk = {extent.kind == ExtentKind::kData ? kUnwrittenSegment : 0},
                           .is_damaged = extent.kind == ExtentKind::kDamaged};
    const auto add_part = [&](const IndexEntry& part) {
      parts.push_back({part.inode, part.range, part.version, extent.kind});
      if (extent.kind != ExtentKind::kData) return;
      parts.back().payload.data = extent.payload.data.slice(part.chunk_offset, part.range.size());
    };
    if (index.empty()) add_part(entry);
    index.visit_pages(entry.get_keys(), [&](const PagePointer& page, const KeyRange& page_keys) {
      page->contents->visit_winning_parts(entry.clip(page_keys), add_part);
    });
  }
  return parts;
}

}  // namespace

Task<Status> Installer::install_extents(GroupStore& group, std::vector<Extent> extents,
                                        uint64_t retained_bytes) {
  for (const Extent& extent : extents) LDFS_CO_RETURN_IF_ERROR(validate_extent(extent));
  for (const Extent& extent : extents) {
    if (extent.kind != ExtentKind::kTombstone) continue;
    group.get_index().insert_tombstone({{extent.inode, extent.range.begin}, extent.version});
  }
  std::erase_if(extents, [&](const Extent& extent) {
    return extent.kind == ExtentKind::kTombstone || extent.range.empty() ||
           context_.deleted_inodes.contains_value(extent.inode);
  });
  const Future<Status> result(context_.clock);
  tasks_.spawn(forward_result(run_install(group, std::move(extents), retained_bytes), result));
  co_return co_await result;
}

Task<Status> Installer::run_install(GroupStore& group, std::vector<Extent> extents,
                                    uint64_t retained_bytes) {
  const uint64_t drop_count = group.get_drop_count();
  std::vector<KeyRange> key_ranges;
  key_ranges.reserve(extents.size());
  for (const Extent& extent : extents) {
    key_ranges.push_back(make_key_range(extent.inode, extent.range));
  }
  std::vector<Extent> parts;
  for (const TimePoint deadline = context_.clock.now() + kCompactionTimeout;;) {
    LDFS_CO_RETURN_IF_ERROR(co_await group.get_index().load_pages(key_ranges));
    parts = select_new_parts(group.get_index(), extents);
    uint64_t cost = 0;
    for (const Extent& part : parts) {
      if (part.kind == ExtentKind::kData) cost += get_record_cost(part.range.size());
    }
    const uint64_t available_bytes =
        subtract_saturating(context_.segments.get_available_bytes(), retained_bytes);
    if (cost <= available_bytes) break;
    if (!start_compaction_() || context_.clock.now() >= deadline) {
      co_return make_error(ENOSPC, "the extents need {} bytes, and {} are available", cost,
                           available_bytes);
    }
    co_await sleep_for(context_.clock, kCompactionPollInterval);
  }
  const std::vector<IndexEntry> entries = writer_.append_extents(parts);
  const Status status = co_await writer_.flush();
  if (status.ok() && group.get_drop_count() == drop_count) {
    group.get_index().insert_entries(entries);
  }
  writer_.unpin_entries(entries);
  co_return status;
}

}  // namespace ldfs::storage
