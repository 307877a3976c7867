#include "node/mount_table.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>

#include "common/local_file.h"

namespace ldfs {
namespace {

// Also for a path of the mount table, which escapes no slash.
uint32_t count_components(absl::string_view path) {
  return std::vector<absl::string_view>(absl::StrSplit(path, '/', absl::SkipEmpty())).size();
}

StatusOr<std::string> read_mount_id(const std::filesystem::path& directory) {
  const StatusOr<FileDescriptor> descriptor = open_local_file(directory, O_PATH);
  LDFS_RETURN_IF_ERROR(descriptor.status());
  const std::string path = fmt::format("/proc/self/fdinfo/{}", descriptor->get());
  const StatusOr<std::string> text = read_local_file(path);
  LDFS_RETURN_IF_ERROR(text.status());
  for (const absl::string_view line : absl::StrSplit(*text, '\n')) {
    const std::pair<absl::string_view, absl::string_view> field = absl::StrSplit(line, '\t');
    if (field.first == "mnt_id:") return std::string(field.second);
  }
  return make_error(ENOTSUP, "{} has no field mnt_id", path);
}

}  // namespace

StatusOr<DataLocation> find_data_location(const std::filesystem::path& directory) {
  std::error_code error;
  const std::string real_path = std::filesystem::canonical(directory, error);
  if (error) {
    return make_error(error.value(), "cannot resolve {:?}: {}", directory.string(),
                      error.message());
  }
  const StatusOr<std::string> mount_id = read_mount_id(real_path);
  LDFS_RETURN_IF_ERROR(mount_id.status());
  const StatusOr<std::string> table = read_local_file("/proc/self/mountinfo");
  LDFS_RETURN_IF_ERROR(table.status());
  for (const absl::string_view line : absl::StrSplit(*table, '\n')) {
    // The mount's id, its parent's, the device, its root in the file system, and its mount point.
    const std::vector<absl::string_view> fields = absl::StrSplit(line, ' ');
    if (fields.size() < 5 || fields[0] != *mount_id) continue;
    return DataLocation{
        directory.lexically_normal(),
        count_components(fields[3]) + count_components(real_path) - count_components(fields[4])};
  }
  return make_error(ENOENT, "/proc/self/mountinfo lacks mount {} of {:?}", *mount_id, real_path);
}

}  // namespace ldfs
