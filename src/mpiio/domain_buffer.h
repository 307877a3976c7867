#pragma once

#include <bit>

#include "mpiio/access.h"

namespace ldfs::mpiio {

// Uninitialized memory that keeps its largest size, so that later calls take no page faults.
template <typename Element>
class ScratchArray {
 public:
  // Discards the contents.
  Element* reserve(size_t count) {
    if (count > capacity_) {
      capacity_ = 0;
      elements_.reset();
      elements_ = std::make_unique_for_overwrite<Array>(std::bit_ceil(count));
      capacity_ = std::bit_ceil(count);
    }
    return elements_.get();
  }
  Element* get() const { return elements_.get(); }

 private:
  using Array = Element[];  // NOLINT(modernize-avoid-c-arrays)

  std::unique_ptr<Array> elements_;
  size_t capacity_ = 0;
};

// Relative to the start of a domain.
struct DomainRange {
  uint32_t offset;
  uint32_t length;
};

// An aggregator's image of its domain, the part of the file that it serves in one round.
class DomainBuffer {
 public:
  void reset(int64_t file_offset, size_t size);

  // Copies the packed `data` into `ranges`.
  void store_ranges(std::span<const DomainRange> ranges, const char* data);
  // Writes the stored bytes, and no others.
  void write_stored_ranges(const MountFile& file);

  // Reads the offsets from `begin` to `end` of the domain.
  void read_span(const MountFile& file, uint32_t begin, uint32_t end);
  // Packs the ascending `ranges` into `data`, up to the end of what was read. Returns the length.
  size_t load_ranges(std::span<const DomainRange> ranges, char* data) const;

 private:
  void mark_stored(size_t begin, size_t end);
  // Returns the first offset from `offset` on whose bit equals `is_stored`, or the bitmap's size.
  size_t find_offset(size_t offset, bool is_stored) const;

  int64_t file_offset_ = 0;
  size_t read_end_ = 0;
  ScratchArray<char> bytes_;
  std::vector<uint64_t> stored_bitmap_;  // One bit for each byte.
};

}  // namespace ldfs::mpiio
