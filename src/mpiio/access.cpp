#include "mpiio/access.h"

#include <sys/stat.h>

#include "mpiio/error.h"

namespace ldfs::mpiio {
namespace {

constexpr int64_t kMaxListRangeCount = 500'000;

}  // namespace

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

int64_t transfer_independently(const MountFile& file, const Access& access) {
  const int64_t max_length = std::min(access.view.get_length_limit(kMaxListRangeCount),
                                      access.memory.get_length_limit(kMaxListRangeCount));
  std::vector<ListRange> ranges;
  std::vector<iovec> vectors;
  int64_t byte_count = 0;
  for (int64_t position = 0; position < access.get_length();) {
    const int64_t list_length = std::min(max_length, access.get_length() - position);
    ranges.clear();
    vectors.clear();
    access.view.visit_ranges(
        access.view_position + position, list_length,
        [&](uint64_t offset, uint64_t length) { ranges.push_back({offset, length}); });
    access.memory.visit_ranges(position, list_length, [&](int64_t address, size_t length) {
      vectors.push_back({convert_to_pointer(address), length});
    });
    byte_count += file.transfer_list(access.operation, ranges, vectors);
    position += list_length;
  }
  return byte_count;
}

}  // namespace ldfs::mpiio
