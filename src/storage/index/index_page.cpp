#include "storage/index/index_page.h"

#include "storage/packed_rows.h"

namespace ldfs::storage {

bool PageUsage::is_valid() const {
  uint64_t max_size = 0;
  const bool is_unpacked = unpack_rows<2>(
      packed_segments, [&](const Row<2>& row) { max_size = std::max(max_size, row[1]); });
  return is_unpacked && max_size <= kMaxSegmentSize;
}

void PageUsage::visit_segments(absl::FunctionRef<void(SegmentId, uint64_t size)> visit) const {
  unpack_rows<2>(packed_segments, [&](const Row<2>& row) { visit(row[0], row[1]); });
}

PageUsage compute_page_usage(const PageContents& contents) {
  PageUsage usage;
  absl::btree_map<SegmentId, uint64_t> segment_bytes;
  for (const IndexEntry& entry : contents.get_entries()) {
    (entry.is_damaged ? usage.damaged_bytes : usage.live_bytes) += entry.range.size();
    if (entry.chunk.segment != 0) segment_bytes[entry.chunk.segment] += entry.range.size();
  }
  RowPacker<2> packer;
  for (const auto& [segment, size] : segment_bytes) packer.add_row({segment, size});
  usage.packed_segments = packer.get_bytes();
  return usage;
}

bool IndexPage::uses_any(const SegmentSet& segments) const {
  const auto is_in_segments = [&](const IndexEntry& entry) {
    return segments.contains(entry.chunk.segment);
  };
  if (is_dirty()) return std::ranges::any_of(contents->get_entries(), is_in_segments);
  bool is_used = descriptor.blob.uses_any(segments) ||
                 (updates && std::ranges::any_of(updates->entries, is_in_segments));
  descriptor.usage.visit_segments([&](SegmentId segment, uint64_t /*size*/) {
    is_used = is_used || segments.contains(segment);
  });
  return is_used;
}

}  // namespace ldfs::storage
