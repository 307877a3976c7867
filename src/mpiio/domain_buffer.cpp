#include "mpiio/domain_buffer.h"

#include <cstring>

namespace ldfs::mpiio {
namespace {

constexpr size_t kWordBits = 64;
constexpr uint64_t kAllBits = UINT64_MAX;
constexpr size_t kMaxWriteRangeCount = 128 * 1024;

}  // namespace

void DomainBuffer::reset(int64_t file_offset, size_t size) {
  file_offset_ = file_offset;
  read_end_ = 0;
  bytes_.reserve(size);
  stored_bitmap_.assign((size + kWordBits - 1) / kWordBits, 0);
}

void DomainBuffer::store_ranges(std::span<const DomainRange> ranges, const char* data) {
  for (const auto [offset, length] : ranges) {
    std::memcpy(bytes_.get() + offset, data, length);
    mark_stored(offset, offset + length);
    data += length;
  }
}

void DomainBuffer::mark_stored(size_t begin, size_t end) {
  uint64_t* const first_word = &stored_bitmap_[begin / kWordBits];
  uint64_t* const last_word = &stored_bitmap_[(end - 1) / kWordBits];
  const uint64_t first_mask = kAllBits << begin % kWordBits;
  const uint64_t last_mask = kAllBits >> (kWordBits - 1 - (end - 1) % kWordBits);
  if (first_word == last_word) {
    *first_word |= first_mask & last_mask;
    return;
  }
  *first_word |= first_mask;
  std::fill(first_word + 1, last_word, kAllBits);
  *last_word |= last_mask;
}

size_t DomainBuffer::find_offset(size_t offset, bool is_stored) const {
  uint64_t mask = kAllBits << offset % kWordBits;
  for (size_t index = offset / kWordBits; index < stored_bitmap_.size(); ++index, mask = kAllBits) {
    const uint64_t matches = (is_stored ? stored_bitmap_[index] : ~stored_bitmap_[index]) & mask;
    if (matches != 0) return index * kWordBits + std::countr_zero(matches);
  }
  return stored_bitmap_.size() * kWordBits;
}

void DomainBuffer::write_stored_ranges(const MountFile& file) {
  const size_t size = stored_bitmap_.size() * kWordBits;
  for (size_t begin = find_offset(0, true); begin < size;) {
    std::vector<ListRange> ranges;
    std::vector<iovec> vectors;
    while (begin < size && ranges.size() < kMaxWriteRangeCount) {
      const size_t end = find_offset(begin, false);
      ranges.push_back({file_offset_ + begin, end - begin});
      vectors.push_back({bytes_.get() + begin, end - begin});
      begin = find_offset(end, true);
    }
    file.transfer_list(Operation::kWrite, ranges, vectors);
  }
}

void DomainBuffer::read_span(const MountFile& file, uint32_t begin, uint32_t end) {
  const ListRange range{static_cast<uint64_t>(file_offset_) + begin, end - begin};
  const iovec vector{bytes_.get() + begin, end - begin};
  read_end_ = begin + file.transfer_list(Operation::kRead, {&range, 1}, {&vector, 1});
}

size_t DomainBuffer::load_ranges(std::span<const DomainRange> ranges, char* data) const {
  size_t packed_length = 0;
  for (const auto [offset, length] : ranges) {
    if (offset >= read_end_) break;
    const size_t count = std::min<size_t>(length, read_end_ - offset);
    std::memcpy(data + packed_length, bytes_.get() + offset, count);
    packed_length += count;
  }
  return packed_length;
}

}  // namespace ldfs::mpiio
