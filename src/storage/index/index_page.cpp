#include "storage/index/index_page.h"

#include <bit>
#include <numeric>

#include "storage/packed_rows.h"

namespace ldfs::storage {
namespace {

// A radix sort, because a page of a large file references hundreds of segments in random order.
void sort_by_segment(std::vector<Row<2>>& rows) {
  uint64_t varying_bits = 0;
  for (const Row<2>& row : rows) varying_bits |= row[0] ^ rows.front()[0];
  std::vector<Row<2>> sorted(varying_bits == 0 ? 0 : rows.size());
  while (varying_bits != 0) {
    const int shift = std::countr_zero(varying_bits);
    const auto get_digit = [shift](const Row<2>& row) { return (row[0] >> shift) & 0xFFU; };
    std::array<uint32_t, 256> indexes{};
    for (const Row<2>& row : rows) ++indexes[get_digit(row)];
    std::exclusive_scan(indexes.begin(), indexes.end(), indexes.begin(), 0U);
    for (const Row<2>& row : rows) sorted[indexes[get_digit(row)]++] = row;
    rows.swap(sorted);
    varying_bits &= ~(uint64_t{0xFF} << shift);
  }
}

}  // namespace

bool PageUsage::is_valid() const {
  uint64_t max_size = 0;
  const bool is_unpacked = unpack_rows<2>(
      packed_segments, [&](const Row<2>& row) { max_size = std::max(max_size, row[1]); });
  return is_unpacked && max_size <= kMaxSegmentSize;
}

void PageUsage::visit_segments(absl::FunctionRef<void(SegmentId, uint64_t size)> visit) const {
  unpack_rows<2>(packed_segments, [&](const Row<2>& row) { visit(row[0], row[1]); });
}

uint64_t PageUsage::count_encoded_bytes() const {
  uint64_t byte_count = 0;
  visit_segments([&](SegmentId segment, uint64_t size) { byte_count += segment == 0 ? size : 0; });
  return byte_count;
}

PageUsage compute_page_usage(const PageContents& contents) {
  PageUsage usage;
  std::vector<Row<2>> rows;
  rows.reserve(contents.get_item_count());
  for (const IndexEntry& entry : contents.get_entries()) {
    (entry.is_damaged ? usage.damaged_bytes : usage.live_bytes) += entry.range.size();
    if (entry.chunk.segment != 0 || entry.is_encoded())
      rows.push_back({entry.chunk.segment, entry.range.size()});
  }
  sort_by_segment(rows);
  RowPacker<2> packer;
  for (auto next = rows.begin(); next != rows.end();) {
    Row<2> total{(*next)[0], 0};
    for (; next != rows.end() && (*next)[0] == total[0]; ++next) total[1] += (*next)[1];
    packer.add_row(total);
  }
  usage.packed_segments = packer.get_bytes();
  return usage;
}

bool IndexPage::uses_any(const SegmentSet& segments) const {
  const auto is_in_segments = [&](const IndexEntry& entry) {
    return segments.contains(entry.chunk.segment);
  };
  if (is_dirty()) return std::ranges::any_of(contents->get_entries(), is_in_segments);
  bool is_used = descriptor.blob.uses_any(segments) ||
                 std::ranges::any_of(additions, is_in_segments) ||
                 (updates && std::ranges::any_of(updates->entries, is_in_segments));
  descriptor.usage.visit_segments([&](SegmentId segment, uint64_t /*size*/) {
    is_used = is_used || segments.contains(segment);
  });
  return is_used;
}

}  // namespace ldfs::storage
