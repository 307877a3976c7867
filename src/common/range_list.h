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

  Payload rows;

  bool operator==(const RangeTable& other) const { return rows.data == other.rows.data; }
  bool is_valid() const { return empty() || rows.has_valid_checksum(); }
  bool empty() const { return rows.data.empty(); }
  size_t size() const { return rows.data.size(); }  // In bytes.
};

// Ascending byte ranges of one file that neither overlap nor touch. Their bytes form one stream,
// and a byte's *position* is its offset in that stream.
//
// On the wire a list is its bounds and a table. The table of a single range is empty. Otherwise it
// has the begin and end of each range as 32-bit offsets from the begin of the bounds.
class RangeList {
 public:
  using TableRow = Interval<uint32_t>;

  RangeList(uint64_t begin, uint64_t end) : bounds_{begin, end} {}
  // NOLINTNEXTLINE(google-explicit-constructor): a range is a list of one.
  RangeList(ByteRange bounds, RangeTable table = {}) : bounds_(bounds), table_(std::move(table)) {}

  // Checks a table from another process. The other methods require a valid one.
  bool has_valid_table() const;

  const ByteRange& get_bounds() const { return bounds_; }
  const RangeTable& get_table() const { return table_; }
  size_t size() const { return std::max<size_t>(table_.size() / sizeof(TableRow), 1); }
  ByteRange operator[](size_t index) const {
    if (table_.empty()) return bounds_;
    const TableRow row = get_row(index);
    return {bounds_.begin + row.begin, bounds_.begin + row.end};
  }

  uint64_t count_bytes() const;
  uint64_t count_bytes_below(uint64_t offset) const;
  // Returns the lowest index from `first_index` on whose range ends after `offset`, or size().
  size_t find_first_ending_after(uint64_t offset, size_t first_index = 0) const;
  bool overlaps(const RangeList& other) const;

  // Calls `visit(range, position)` for the parts of the ranges whose bytes are at `positions`.
  template <typename Visitor>
  void visit_positions(ByteRange positions, Visitor visit) const {
    uint64_t position = 0;
    for (size_t index = 0, count = size(); index < count && position < positions.end; ++index) {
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
  // At least one range has been added.
  RangeList build_list() const;

 private:
  uint64_t base_offset_ = 0;
  std::vector<RangeList::TableRow> earlier_rows_;
  RangeList::TableRow last_row_;
};

}  // namespace ldfs
