#include "mpiio/directory_entry.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdio>

#include "mpiio/error.h"

namespace ldfs::mpiio {
namespace {

constexpr int kMaxLinkCount = 40;  // As in the kernel.

bool read_identity(int directory, const char* name, FileIdentity& identity) {
  struct statx status{};
  if (statx(directory, name, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
    return false;
  identity = {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
  return true;
}

bool resolves_to(int directory, const std::string& name, FileIdentity identity) {
  FileIdentity current_identity;
  const bool exists = read_identity(directory, name.c_str(), current_identity);
  check_system_call(exists || errno == ENOENT, "statx");
  return exists && current_identity == identity;
}

DirectoryEntry open_entry_at(int base_directory, const std::string& path) {
  const size_t name_index = path.rfind('/') + 1;
  const std::string parent_path = name_index == 0 ? "." : path.substr(0, name_index);
  FileDescriptor directory(
      openat(base_directory, parent_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  check_system_call(directory.is_open(), "open of the file's directory");
  return {std::move(directory), path.substr(name_index)};
}

}  // namespace

FileIdentity get_file_identity(const FileDescriptor& descriptor) {
  FileIdentity identity;
  check_system_call(read_identity(descriptor.get(), "", identity), "statx");
  return identity;
}

DirectoryEntry open_entry(const std::string& path) { return open_entry_at(AT_FDCWD, path); }

DirectoryEntry open_target_entry(const std::string& path) {
  DirectoryEntry entry = open_entry(path);
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    std::array<char, PATH_MAX + 1> target{};
    if (readlinkat(entry.directory.get(), entry.name.c_str(), target.data(), PATH_MAX) < 0) break;
    entry = open_entry_at(entry.directory.get(), target.data());
  }
  return entry;
}

// Another client can replace the entry after its comparison. So it first gets a private name, under
// which it is compared again.
void remove_entry(const DirectoryEntry& entry, FileIdentity identity) {
  const int directory = entry.directory.get();
  if (!resolves_to(directory, entry.name, identity)) return;
  uint64_t random_id = 0;
  check_system_call(getentropy(&random_id, sizeof(random_id)) == 0, "getentropy");
  const std::string private_name = ".ldfs-deleted-" + std::to_string(random_id);
  if (renameat(directory, entry.name.c_str(), directory, private_name.c_str()) != 0) {
    check_system_call(errno == ENOENT, "rename");
  } else if (resolves_to(directory, private_name, identity)) {
    check_system_call(unlinkat(directory, private_name.c_str(), 0) == 0 || errno == ENOENT,
                      "unlink");
  } else {
    const std::string call_name = "restoring another file's name from " + private_name;
    check_system_call(renameat2(directory, private_name.c_str(), directory, entry.name.c_str(),
                                RENAME_NOREPLACE) == 0,
                      call_name.c_str());
  }
}

}  // namespace ldfs::mpiio
