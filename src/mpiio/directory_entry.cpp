#include "mpiio/directory_entry.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cerrno>
#include <climits>
#include <map>
#include <mutex>

#include "mpiio/error.h"
#include "preload/conditional_name.h"
#include "preload/mount_lookup.h"

namespace ldfs::mpiio {
namespace {

constexpr int kMaxLinkCount = 40;  // As in the kernel.

struct EntryStatus {
  FileIdentity identity;
  bool is_link = false;
};

// Returns nothing if `name` does not exist. `flags` are those of statx().
std::optional<EntryStatus> read_status(int directory, const char* name, int flags) {
  struct statx status{};
  if (statx(directory, name, flags | AT_STATX_DONT_SYNC, STATX_INO | STATX_TYPE, &status) != 0) {
    check_system_call(errno == ENOENT, "statx");
    return std::nullopt;
  }
  return EntryStatus{{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino},
                     S_ISLNK(status.stx_mode)};
}

std::shared_ptr<const FileDescriptor> share_directory(FileDescriptor directory) {
  // The path distinguishes bind mounts, one of which may be read-only.
  using Key = std::tuple<uint64_t, uint64_t, std::string>;
  static std::mutex mutex;
  // Never destroyed, because a program may open a file in an exit handler.
  static auto& directories = *new std::map<Key, std::weak_ptr<const FileDescriptor>>;
  const auto [device, inode] = get_file_identity(directory);
  const Key key{device, inode, preload::read_descriptor_path(directory.get()).data()};
  const std::scoped_lock lock(mutex);
  if (auto shared_directory = directories[key].lock()) return shared_directory;
  std::erase_if(directories, [](const auto& entry) { return entry.second.expired(); });
  auto shared_directory = std::make_shared<const FileDescriptor>(std::move(directory));
  directories[key] = shared_directory;
  return shared_directory;
}

DirectoryEntry open_entry_at(int base_directory, const std::string& path) {
  const size_t name_index = path.rfind('/') + 1;
  const std::string parent_path = name_index == 0 ? "." : path.substr(0, name_index);
  FileDescriptor directory(
      openat(base_directory, parent_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  check_system_call(directory.is_open(), "open of the file's directory");
  return {share_directory(std::move(directory)), path.substr(name_index)};
}

}  // namespace

FileIdentity get_file_identity(const FileDescriptor& descriptor) {
  const std::optional<EntryStatus> status = read_status(descriptor.get(), "", AT_EMPTY_PATH);
  check_system_call(status.has_value(), "statx");
  return status->identity;
}

DirectoryEntry open_entry(const std::string& path) { return open_entry_at(AT_FDCWD, path); }

DirectoryEntry open_target_entry(const std::string& path) {
  DirectoryEntry entry = open_entry(path);
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    std::array<char, PATH_MAX + 1> target{};
    if (readlinkat(entry.directory->get(), entry.name.c_str(), target.data(), PATH_MAX) < 0) break;
    entry = open_entry_at(entry.directory->get(), target.data());
  }
  return entry;
}

void remove_entry(const DirectoryEntry& entry, FileIdentity identity) {
  const int directory = entry.directory->get();
  const auto status = read_status(directory, entry.name.c_str(), AT_SYMLINK_NOFOLLOW);
  if (!status) return;
  const auto target = status->is_link ? read_status(directory, entry.name.c_str(), 0) : status;
  if (!target || target->identity != identity) return;
  // A symbolic link to the file can be on any file system.
  const std::string name =
      get_file_identity(*entry.directory).device == identity.device
          ? preload::encode_conditional_name({entry.name, status->identity.inode})
          : entry.name;
  check_system_call(unlinkat(directory, name.c_str(), 0) == 0 || errno == ENOENT, "unlink");
}

}  // namespace ldfs::mpiio
