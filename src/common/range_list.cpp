#include "common/range_list.h"

namespace ldfs {

bool RangeList::has_valid_table() const {
  if (table_.empty()) return true;
  const size_t count = size();
  if (count < 2 || count > kMaxListRanges || table_.size() % sizeof(TableRow) != 0 ||
      bounds_.empty() || bounds_.size() > kMaxStripeSize) {
    return false;
  }
  uint64_t min_begin = 0;
  for (size_t index = 0; index < count; ++index) {
    const TableRow row = get_row(index);
    if (row.empty() || row.begin < min_begin) return false;
    min_begin = uint64_t{row.end} + 1;
  }
  return get_row(0).begin == 0 && get_row(count - 1).end == bounds_.size();
}

uint64_t RangeList::count_bytes() const {
  if (table_.empty()) return bounds_.size();
  uint32_t byte_count = 0;
  for (size_t index = 0, count = size(); index < count; ++index)
    byte_count += get_row(index).size();
  return byte_count;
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
  if (last_row_.empty()) return range.size() <= kMaxStripeSize;
  const uint64_t last_end = base_offset_ + last_row_.end;
  return range.begin >= last_end && range.end - base_offset_ <= kMaxStripeSize &&
         (range.begin == last_end || earlier_rows_.size() + 1 < kMaxListRanges);
}

void RangeListBuilder::add_range(ByteRange range) {
  if (last_row_.empty()) base_offset_ = range.begin;
  const auto begin = static_cast<uint32_t>(range.begin - base_offset_);
  if (begin != last_row_.end) {
    earlier_rows_.push_back(last_row_);
    last_row_.begin = begin;
  }
  last_row_.end = static_cast<uint32_t>(range.end - base_offset_);
}

RangeList RangeListBuilder::build_list() const {
  const ByteRange bounds{base_offset_, base_offset_ + last_row_.end};
  if (earlier_rows_.empty()) return bounds;
  const size_t earlier_size = std::span(earlier_rows_).size_bytes();
  Buffer table = Buffer::allocate(earlier_size + sizeof(last_row_));
  std::memcpy(table.data(), earlier_rows_.data(), earlier_size);
  std::memcpy(table.data() + earlier_size, &last_row_, sizeof(last_row_));
  return {bounds, {make_payload(std::move(table))}};
}

}  // namespace ldfs
