#include "mpiio/access.h"

#include <sys/stat.h>

#include "mpiio/error.h"

namespace ldfs::mpiio {

int64_t MountFile::transfer_list(Operation operation, std::span<const ListRange> ranges,
                                 std::span<const iovec> vectors) const {
  const ssize_t count = ldfs_preload_transfer_list(descriptor.get(), operation, ranges.data(),
                                                   ranges.size(), vectors.data(), vectors.size());
  check_system_call(count >= 0, operation == Operation::kWrite ? "write" : "read");
  return count;
}

int64_t MountFile::get_size() const {
  struct stat status{};
  check_system_call(fstat(descriptor.get(), &status) == 0, "fstat");
  return status.st_size;
}

std::pair<int64_t, int64_t> Access::get_file_bounds() const {
  if (view.get_order() != Order::kAscending)
    return {view.get_lowest_offset(), view.get_end_offset()};
  return {view.get_offset(view_position), view.get_offset(view_position + get_length() - 1) + 1};
}

void IoList::add_part(const Access& access, int64_t position, int64_t length) {
  access.view.visit_ranges(
      access.view_position + position, length,
      [&](uint64_t offset, uint64_t count) { ranges.push_back({offset, count}); });
  access.memory.visit_ranges(position, length, [&](int64_t address, size_t count) {
    vectors.push_back({convert_to_pointer(address), count});
  });
}

int64_t transfer_independently(const MountFile& file, const Access& access,
                               int64_t max_list_range_count) {
  const int64_t max_length = std::min(access.view.get_length_limit(max_list_range_count),
                                      access.memory.get_length_limit(max_list_range_count));
  IoList list;
  int64_t byte_count = 0;
  for (int64_t position = 0; position < access.get_length();) {
    const int64_t list_length = std::min(max_length, access.get_length() - position);
    list.ranges.clear();
    list.vectors.clear();
    list.add_part(access, position, list_length);
    byte_count += file.transfer_list(access.operation, list.ranges, list.vectors);
    position += list_length;
  }
  return byte_count;
}

}  // namespace ldfs::mpiio
