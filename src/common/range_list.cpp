#include "common/range_list.h"

namespace ldfs {

bool RangeList::has_valid_table() const {
  if (table_.empty()) return true;
  const size_t count = size();
  if (count < 2 || count > kMaxListRanges || table_.size() % sizeof(TableRow) != 0) return false;
  uint64_t min_begin = 0;
  for (size_t index = 0; index < count; ++index) {
    const TableRow row = get_row(index);
    if (row.begin < min_begin || row.begin > kMaxFileSize ||
        row.end_position <= get_position(index))
      return false;
    min_begin = (*this)[index].end + 1;
  }
  return bounds_ == ByteRange{get_row(0).begin, min_begin - 1} && count_bytes() <= kMaxStripeSize;
}

size_t RangeList::find_position(uint64_t position) const {
  size_t low = 0;
  for (size_t high = size() - 1; low < high;) {
    const size_t middle = (low + high) / 2;
    if (get_row(middle).end_position <= position) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

uint64_t RangeList::count_bytes_below(uint64_t offset) const {
  if (offset >= bounds_.end) return count_bytes();
  uint64_t byte_count = 0;
  visit_ranges([&](ByteRange range, uint64_t /*position*/) {
    byte_count += std::clamp(offset, range.begin, range.end) - range.begin;
  });
  return byte_count;
}

// An exponential search, whose time is logarithmic in the distance from `first_index`.
size_t RangeList::find_first_ending_after(uint64_t offset, size_t first_index) const {
  const size_t count = size();
  size_t low = first_index;
  size_t high = first_index;
  for (size_t step = 1; high < count && (*this)[high].end <= offset; step *= 2) {
    low = high + 1;
    high = std::min(high + step, count);
  }
  while (low < high) {
    const size_t middle = (low + high) / 2;
    if ((*this)[middle].end <= offset) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

bool RangeList::overlaps(const RangeList& other) const {
  if (!bounds_.overlaps(other.bounds_)) return false;
  const RangeList& shorter = size() <= other.size() ? *this : other;
  const RangeList& longer = size() <= other.size() ? other : *this;
  size_t longer_index = 0;
  for (size_t index = shorter.find_first_ending_after(longer.bounds_.begin); index < shorter.size();
       ++index) {
    longer_index = longer.find_first_ending_after(shorter[index].begin, longer_index);
    if (longer_index == longer.size()) break;
    if (longer[longer_index].begin < shorter[index].end) return true;
  }
  return false;
}

bool RangeListBuilder::can_add(ByteRange range) const {
  return range.begin >= last_range_.end && range.size() <= kMaxStripeSize - byte_count_ &&
         (range.begin == last_range_.end || earlier_rows_.size() + 1 < kMaxListRanges);
}

void RangeListBuilder::add_range(ByteRange range) {
  if (byte_count_ == 0 || range.begin != last_range_.end) {
    if (byte_count_ > 0) earlier_rows_.push_back({last_range_.begin, byte_count_});
    last_range_.begin = range.begin;
  }
  last_range_.end = range.end;
  byte_count_ += range.size();
}

RangeList RangeListBuilder::build_list() const {
  if (earlier_rows_.empty()) return last_range_;
  const ByteRange bounds{earlier_rows_.front().begin, last_range_.end};
  const RangeList::TableRow last_row{last_range_.begin, byte_count_};
  const size_t earlier_size = std::span(earlier_rows_).size_bytes();
  Buffer table = Buffer::allocate(earlier_size + sizeof(last_row));
  std::memcpy(table.data(), earlier_rows_.data(), earlier_size);
  std::memcpy(table.data() + earlier_size, &last_row, sizeof(last_row));
  return {bounds, {make_payload(std::move(table))}};
}

}  // namespace ldfs
