#include "fuse/page_originals.h"

#include <fcntl.h>

#include <filesystem>

namespace ldfs {
namespace {

Status write_originals(const std::shared_ptr<FileDescriptor>& file, const Buffer& data,
                       uint64_t offset) {
  if (!file->is_open()) {
    std::error_code ignored_error;
    std::string path = std::filesystem::temp_directory_path(ignored_error) / "ldfs-pages-XXXXXX";
    *file = FileDescriptor(mkostemp(path.data(), O_CLOEXEC));
    if (!file->is_open()) return make_system_error(fmt::format("create {:?}", path));
    unlink(path.c_str());
  }
  for (size_t size = 0; size < data.size();) {
    const ssize_t count =
        pwrite(file->get(), data.data() + size, data.size() - size, offset + size);
    if (count < 0) return make_system_error("copy mapped pages to the temporary directory");
    size += count;
  }
  return OkStatus();
}

StatusOr<std::vector<ByteRange>> compare_with_originals(const std::shared_ptr<FileDescriptor>& file,
                                                        const Buffer& data, uint64_t offset) {
  Buffer original = Buffer::allocate(data.size());
  if (std::cmp_not_equal(pread(file->get(), original.data(), data.size(), offset), data.size())) {
    return make_error(EIO, "cannot read the copy of {} mapped bytes at offset {}", data.size(),
                      offset);
  }
  std::vector<ByteRange> ranges;
  for (size_t index = 0; index < data.size(); ++index) {
    if (data.data()[index] == original.data()[index]) continue;
    if (ranges.empty() || ranges.back().end != offset + index) ranges.push_back({offset + index});
    ranges.back().end = offset + index + 1;
  }
  return ranges;
}

}  // namespace

Task<Status> PageOriginals::save_pages(WorkerPool& worker, Buffer data, uint64_t offset) {
  return worker.run(std::bind_front(write_originals, file_, std::move(data), offset));
}

Task<StatusOr<std::vector<ByteRange>>> PageOriginals::find_changes(WorkerPool& worker, Buffer data,
                                                                   uint64_t offset) {
  return worker.run(std::bind_front(compare_with_originals, file_, std::move(data), offset));
}

}  // namespace ldfs
