#include "preload/region_buffer.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "preload/list_transfer.h"

namespace ldfs::preload {
namespace {

constexpr uint64_t kMinWindowSize = 8192;
// Reading a gap of this size costs less than another request.
constexpr uint64_t kMaxSequentialGap = 32768;
// A longer header moves all data of the file, so a move starts with the longest window.
constexpr uint64_t kMoveWindowSize = uint64_t{8} << 20U;

uint64_t get_end(ListRange range) { return range.offset + range.length; }

bool contains_range(ListRange outer, ListRange inner) {
  return outer.offset <= inner.offset && get_end(inner) <= get_end(outer);
}

// With a `gap` of 0, whether the ranges overlap.
bool is_within_gap(ListRange window, ListRange range, uint64_t gap) {
  return window.length > 0 && range.offset < get_end(window) + gap &&
         window.offset < get_end(range) + gap;
}

// Returns what to read for `region`, which continues `previous` in either direction.
ListRange advance_window(ListRange previous, ListRange region) {
  const uint64_t length =
      std::max(region.length, std::min(2 * previous.length, RegionBuffer::kMaxWindowSize));
  if (region.offset >= previous.offset) return {region.offset, length};
  return {get_end(region) - std::min(get_end(region), length), length};
}

}  // namespace

int RegionBuffer::load_region(ListRange region, bool is_writable, char*& bytes) {
  if (permanent_error_ != 0) return permanent_error_;
  if (contains_range(windows_[1].range, region)) std::swap(windows_[0], windows_[1]);
  if (!contains_range(windows_[0].range, region)) {
    if (const int error_number = read_window(region)) {
      if (has_started_move_) permanent_error_ = error_number;
      return error_number;
    }
  }
  const bool can_add_region = modified_count_ < modified_regions_.size() &&
                              contains_range(windows_[0].range, modified_regions_[0]);
  if (is_writable && !can_add_region) write_modified_regions();
  last_region_ = region;
  bytes = windows_[0].bytes.get() + (region.offset - windows_[0].range.offset);
  return permanent_error_;
}

int RegionBuffer::read_window(ListRange region) {
  // Replace the window that `region` continues, or else the older one.
  if (!is_within_gap(windows_[0].range, region, kMaxSequentialGap)) {
    std::swap(windows_[0], windows_[1]);
  }
  auto& [window, other_window] = windows_;
  ListRange range{region.offset, std::max(region.length, kMinWindowSize)};
  if (is_within_gap(window.range, region, kMaxSequentialGap)) {
    range = advance_window(window.range, region);
  }
  const bool keeps_other_window = !is_within_gap(other_window.range, range, 0);
  if (!keeps_other_window || !contains_range(other_window.range, modified_regions_[0])) {
    if (const int error_number = write_modified_regions()) return error_number;
  }
  if (!keeps_other_window) other_window = {};
  if (window.range.length != range.length) {
    window.bytes.reset(static_cast<char*>(std::malloc(range.length)));
  }
  window.range = {};
  if (!window.bytes) return ENOMEM;
  const ssize_t count = TEMP_FAILURE_RETRY(
      pread(descriptor_, window.bytes.get(), range.length, static_cast<off_t>(range.offset)));
  if (count < 0) return errno;
  std::memset(window.bytes.get() + count, 0, range.length - count);
  window.range = range;
  return 0;
}

void RegionBuffer::mark_modified() {
  ListRange region = last_region_;
  if (modified_count_ > 0 && is_within_gap(modified_regions_[modified_count_ - 1], region, 1)) {
    const ListRange previous = modified_regions_[--modified_count_];
    const uint64_t offset = std::min(previous.offset, region.offset);
    region = {offset, std::max(get_end(previous), get_end(region)) - offset};
  }
  modified_regions_[modified_count_] = region;
  modified_bytes_[modified_count_++] = {
      windows_[0].bytes.get() + (region.offset - windows_[0].range.offset), region.length};
}

int RegionBuffer::move_bytes(ListRange source, uint64_t target_offset) {
  has_started_move_ = true;
  const uint64_t part_size = std::min(source.length, kMaxWindowSize);
  const uint64_t lower_offset = std::min(source.offset, target_offset);
  const uint64_t distance = std::max(source.offset, target_offset) - lower_offset;
  const Bytes copy(static_cast<char*>(std::malloc(part_size)));
  for (uint64_t moved_count = 0; moved_count < source.length; moved_count += part_size) {
    if (!copy) return permanent_error_ = ENOMEM;
    const uint64_t length = std::min(part_size, source.length - moved_count);
    const uint64_t position =
        target_offset > source.offset ? source.length - moved_count - length : moved_count;
    char* bytes = nullptr;
    // Separate windows for a source and a target that are close would replace each other.
    if (distance <= kMoveWindowSize / 2) {
      ListRange both{lower_offset + position, distance + length};
      // The library moves the last variable first.
      if (target_offset > source.offset && !contains_range(windows_[0].range, both)) {
        const uint64_t window_size = std::min(get_end(both), kMoveWindowSize);
        both = {get_end(both) - window_size, window_size};
      }
      if (const int error_number = load_region(both, false, bytes)) return error_number;
    }
    int error_number = load_region({source.offset + position, length}, false, bytes);
    if (error_number != 0) return error_number;
    std::memcpy(copy.get(), bytes, length);
    error_number = load_region({target_offset + position, length}, true, bytes);
    if (error_number != 0) return error_number;
    std::memcpy(bytes, copy.get(), length);
    mark_modified();
  }
  return 0;
}

int RegionBuffer::write_modified_regions() {
  const size_t count = std::exchange(modified_count_, 0);
  if (permanent_error_ != 0) return permanent_error_;
  if (count > 0 && TEMP_FAILURE_RETRY(ldfs_preload_transfer_list(
                       descriptor_, Operation::kWrite, modified_regions_.data(), count,
                       modified_bytes_.data(), count)) < 0) {
    permanent_error_ = errno;
  }
  return permanent_error_;
}

int RegionBuffer::synchronize_file() {
  write_modified_regions();
  windows_ = {};
  has_started_move_ = false;
  return permanent_error_;
}

}  // namespace ldfs::preload
