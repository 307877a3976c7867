#include "common/record.h"

namespace ldfs {

bool Extent::verify_payload() {
  chunks.clear();
  if (kind != ExtentKind::kData) return payload.data.empty();
  auto verified_chunks = verify_chunks(get_ranges(), payload);
  if (!verified_chunks) return false;
  chunks = *std::move(verified_chunks);
  return true;
}

std::vector<Extent> split_list(const Extent& extent) {
  if (extent.range_table.empty()) return {extent};
  std::vector<Extent> parts;
  extent.get_ranges().visit_ranges([&](ByteRange range, uint64_t position) {
    parts.push_back({extent.inode, range, extent.version, extent.kind,
                     make_payload(extent.payload.data.slice(position, range.size()))});
  });
  return parts;
}

Extent clip_extent(Extent extent, ByteRange range) {
  range = range.intersect(extent.range);
  if (extent.kind == ExtentKind::kData && range != extent.range) {
    extent.payload =
        make_payload(extent.payload.data.slice(range.begin - extent.range.begin, range.size()));
    extent.chunks.clear();
  }
  extent.range = range;
  return extent;
}

}  // namespace ldfs
