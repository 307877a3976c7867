#pragma once

#include <cstring>
#include <vector>

#include "common/checksum.h"
#include "common/types.h"

namespace ldfs {

// Bounds the time for which one request or record occupies an event loop.
inline constexpr size_t kMaxListRanges = 16'384;

// The rows of a RangeList. They have a checksum, since that of a frame leaves out large buffers.
struct RangeTable {
  static constexpr bool kHasFixedLayout = true;
  static constexpr size_t kRowSize = 12;

  Payload rows;

  bool operator==(const RangeTable& other) const { return rows.data == other.rows.data; }
  bool is_valid() const { return empty() || rows.has_valid_checksum(); }
  bool empty() const { return rows.data.empty(); }
  size_t size() const { return rows.data.size(); }  // In bytes.
  size_t count_rows() const { return size() / kRowSize; }
};

// Ascending byte ranges of one file that neither overlap nor touch. Their bytes form one stream,
// and a byte's *position* is its offset in that stream.
//
// On the wire a list is its bounds and a table. The table of a single range is empty. Otherwise it
// has a TableRow for each range, and the ranges have at most kMaxStripeSize bytes together. They
// may lie anywhere in the file, so the size of the bounds says nothing about their number of bytes.
class RangeList {
 public:
  struct [[gnu::packed]] TableRow {
    uint64_t begin = 0;
    uint32_t end_position = 0;
  };
  static_assert(sizeof(TableRow) == RangeTable::kRowSize);

  RangeList(uint64_t begin, uint64_t end) : bounds_{begin, end} {}
  // NOLINTNEXTLINE(google-explicit-constructor): a range is a list of one.
  RangeList(ByteRange bounds, RangeTable table = {}) : bounds_(bounds), table_(std::move(table)) {}

  // Checks a table from another process. The other methods require a valid one.
  bool has_valid_table() const;

  const ByteRange& get_bounds() const { return bounds_; }
  const RangeTable& get_table() const { return table_; }
  size_t size() const { return std::max<size_t>(table_.count_rows(), 1); }
  ByteRange operator[](size_t index) const {
    if (table_.empty()) return bounds_;
    const TableRow row = get_row(index);
    return {row.begin, row.begin + (row.end_position - get_position(index))};
  }
  // Returns the position of the first byte of the range at `index`.
  uint64_t get_position(size_t index) const {
    return index == 0 ? 0 : get_row(index - 1).end_position;
  }

  uint64_t count_bytes() const { return table_.empty() ? bounds_.size() : get_position(size()); }
  uint64_t count_bytes_below(uint64_t offset) const;
  // Returns the lowest index from `first_index` on whose range ends after `offset`, or size().
  size_t find_first_ending_after(uint64_t offset, size_t first_index = 0) const;
  bool overlaps(const RangeList& other) const;

  // Calls `visit(range, position)` for the parts of the ranges whose bytes are at `positions`.
  template <typename Visitor>
  void visit_positions(ByteRange positions, Visitor visit) const {
    size_t index = positions.begin == 0 ? 0 : find_position(positions.begin);
    uint64_t position = get_position(index);
    for (const size_t count = size(); index < count && position < positions.end; ++index) {
      const ByteRange range = (*this)[index];
      const ByteRange part = positions.intersect({position, position + range.size()});
      const uint64_t begin = range.begin + (part.begin - position);
      if (!part.empty()) visit(ByteRange{begin, begin + part.size()}, part.begin);
      position += range.size();
    }
  }

  template <typename Visitor>
  void visit_ranges(Visitor visit) const {
    visit_positions({0, kMaxFileSize}, visit);
  }

 private:
  // Returns the index of the range that has `position`, or the last index.
  size_t find_position(uint64_t position) const;
  TableRow get_row(size_t index) const {
    TableRow row;
    std::memcpy(&row, table_.rows.data.data() + (index * sizeof(row)), sizeof(row));
    return row;
  }

  ByteRange bounds_;
  RangeTable table_;
};

class RangeListBuilder {
 public:
  // Whether `range` follows the earlier ones, and keeps the list within its limits.
  bool can_add(ByteRange range) const;
  // Merges `range`, which is not empty, with the previous one if they touch. Requires can_add().
  void add_range(ByteRange range);
  // Saves reallocations if about `range_count` ranges will be added.
  void reserve_ranges(size_t range_count) {
    earlier_rows_.reserve(std::min(range_count, kMaxListRanges) - 1);
  }
  // At least one range has been added.
  RangeList build_list() const;

 private:
  std::vector<RangeList::TableRow> earlier_rows_;
  ByteRange last_range_;
  uint32_t byte_count_ = 0;
};

}  // namespace ldfs
