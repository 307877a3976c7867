#include "cli/tree/local_tree.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <climits>
#include <cstring>
#include <functional>
#include <vector>

#include "common/buffer.h"
#include "common/file_descriptor.h"
#include "common/file_mode.h"
#include "common/local_file.h"
#include "protocol/acl.h"

// Linux 5.14 has it, but not the headers of the client archive.
#ifndef MADV_POPULATE_WRITE
#define MADV_POPULATE_WRITE 23
#endif

namespace ldfs::cli {
namespace {

constexpr uint64_t kMinParallelFileSize = 8 * kMiB;

Status check_result(int result, const char* call) {
  return result == 0 ? OkStatus() : make_system_error(call);
}

Duration convert_time(const timespec& time) {
  constexpr int64_t kMaxSeconds = Duration::max() / 1s - 1;
  return std::chrono::seconds(std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds)) +
         Duration(time.tv_nsec);
}

timespec convert_time(std::optional<Duration> time) {
  if (!time) return {0, UTIME_OMIT};
  const auto seconds = std::chrono::floor<std::chrono::seconds>(*time);
  return {seconds.count(), (*time - seconds).count()};
}

EntryStatus convert_status(const struct stat& status) {
  return {status.st_ino,
          status.st_mode,
          status.st_uid,
          status.st_gid,
          convert_time(status.st_atim),
          convert_time(status.st_mtim),
          static_cast<uint64_t>(status.st_size),
          /*link_target=*/"",
          convert_time(status.st_ctim),
          status.st_dev,
          status.st_nlink,
          /*may_have_extended_attributes=*/!S_ISLNK(status.st_mode)};
}

// `read_bytes(buffer, size)` is getxattr() or listxattr().
template <typename Read>
StatusOr<std::string> read_attribute_bytes(Read read_bytes) {
  constexpr size_t kTypicalSize = 256;
  std::string bytes(kTypicalSize, '\0');
  ssize_t size = read_bytes(bytes.data(), bytes.size());
  if (size < 0 && errno == ERANGE) {
    bytes.resize(XATTR_SIZE_MAX);
    size = read_bytes(bytes.data(), bytes.size());
  }
  if (size < 0) return make_system_error("read the extended attributes");
  return bytes.substr(0, size);
}

StatusOr<ExtendedAttributes> read_path_attributes(const std::string& path, bool follows_last_link) {
  const auto keys = read_attribute_bytes(
      std::bind_front(follows_last_link ? listxattr : llistxattr, path.c_str()));
  if (get_errno(keys.status()) == ENOTSUP) return ExtendedAttributes();
  LDFS_RETURN_IF_ERROR(keys.status());
  ExtendedAttributes attributes;
  for (const std::string& key : std::vector<std::string>(absl::StrSplit(*keys, '\0'))) {
    if (!key.starts_with(kUserAttributePrefix) && !is_acl_name(key)) continue;
    auto value = read_attribute_bytes(
        std::bind_front(follows_last_link ? getxattr : lgetxattr, path.c_str(), key.c_str()));
    LDFS_RETURN_IF_ERROR(value.status());
    attributes.emplace(key, *std::move(value));
  }
  return attributes;
}

Status write_bytes(int descriptor, std::string_view bytes, uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count =
        pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return make_system_error("write");
    bytes.remove_prefix(count);
    offset += count;
  }
  return OkStatus();
}

class LocalFile final : public TreeFile {
 public:
  LocalFile(FileDescriptor file, EntryStatus status)
      : file_(std::move(file)), status_(std::move(status)) {}
  LocalFile(const LocalFile&) = delete;
  LocalFile& operator=(const LocalFile&) = delete;
  ~LocalFile() override {
    if (mapping_ != MAP_FAILED) munmap(mapping_, status_.size);
  }

  // The kernel runs one buffered write to a file at a time. Direct writes run in parallel, except
  // on tmpfs, where page faults do.
  void enable_parallel_writes() {
    struct statfs file_system{};
    if (fstatfs(file_.get(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC) {
      mapping_ = mmap(nullptr, status_.size, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
    } else {
      direct_file_ = FileDescriptor(
          open(make_descriptor_path(file_.get()).c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC));
    }
  }

  const EntryStatus& get_initial_status() const override { return status_; }

  StatusOr<EntryStatus> read_current_status() override {
    struct stat values{};
    LDFS_RETURN_IF_ERROR(check_result(fstat(file_.get(), &values), "stat"));
    return convert_status(values);
  }

  StatusOr<ExtendedAttributes> read_extended_attributes() override {
    return read_path_attributes(make_descriptor_path(file_.get()), /*follows_last_link=*/true);
  }

  uint64_t skip_hole(uint64_t offset) override {
    const off_t data_offset = lseek(file_.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset >= 0) return data_offset;
    return errno == ENXIO ? std::max(offset, status_.size) : offset;
  }

  StatusOr<size_t> read(uint64_t offset, std::span<char> destination) override {
    size_t size = 0;
    while (size < destination.size()) {
      const ssize_t count = pread(file_.get(), destination.data() + size, destination.size() - size,
                                  static_cast<off_t>(offset + size));
      if (count < 0) return make_system_error("read");
      if (count == 0) break;
      size += count;
    }
    return size;
  }

  Status write(uint64_t offset, std::string_view data, std::span<const ByteRange> ranges) override {
    for (const ByteRange& range : ranges) {
      const std::string_view bytes = data.substr(range.begin - offset, range.size());
      if (try_copy_to_mapping(bytes, range.begin)) continue;
      size_t direct_size = direct_file_.is_open() ? bytes.size() / kBlockSize * kBlockSize : 0;
      Status status = write_bytes(direct_file_.get(), bytes.substr(0, direct_size), range.begin);
      if (get_errno(status) == EINVAL) {
        direct_size = 0;  // The file system needs a larger alignment.
      } else if (!status.ok()) {
        return status;
      }
      LDFS_RETURN_IF_ERROR(
          write_bytes(file_.get(), bytes.substr(direct_size), range.begin + direct_size));
    }
    return OkStatus();
  }

  Status guard_writes(std::function<Status()> /*verify_name*/) override {
    is_locked_ = flock(file_.get(), LOCK_EX | LOCK_NB) == 0;
    return is_locked_ ? OkStatus() : make_system_error("lock");
  }

  // Without the sync, a power loss could leave a file that looks complete. Some file systems also
  // report failed writes only then.
  Status sync_writes() override { return check_result(fsync(file_.get()), "write"); }

  Status finish_writes() override {
    LDFS_RETURN_IF_ERROR(sync_writes());
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
    return is_locked_ ? check_result(flock(file_.get(), LOCK_UN), "unlock") : OkStatus();
  }

 private:
  // MADV_POPULATE_WRITE fails where an access would raise SIGBUS.
  bool try_copy_to_mapping(std::string_view bytes, uint64_t offset) {
    if (mapping_ == MAP_FAILED) return false;
    char* const address = static_cast<char*>(mapping_) + offset;
    if (madvise(address, bytes.size(), MADV_POPULATE_WRITE) != 0) return false;
    std::memcpy(address, bytes.data(), bytes.size());
    madvise(address, bytes.size(), MADV_DONTNEED);
    return true;
  }

  FileDescriptor file_;
  void* mapping_ = MAP_FAILED;
  FileDescriptor direct_file_;  // The same file with O_DIRECT, or none.
  EntryStatus status_;
  bool is_locked_ = false;
};

class LocalDirectory final : public TreeDirectory {
 public:
  // Without a descriptor, it is the base directory.
  explicit LocalDirectory(FileDescriptor directory) : directory_(std::move(directory)) {}

  StatusOr<Listing> list_entries() override {
    FileDescriptor descriptor = open_entry(".", O_RDONLY | O_DIRECTORY);
    if (!descriptor.is_open()) return make_system_error("list");
    const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor.get()), closedir);
    if (!stream) return make_system_error("list");
    descriptor.release();
    for (Listing listing;;) {
      errno = 0;
      const dirent* entry = readdir(stream.get());  // NOLINT(concurrency-mt-unsafe)
      if (entry == nullptr && errno != 0) return make_system_error("list");
      if (entry == nullptr) return listing;
      const std::string name = entry->d_name;
      if (name == "." || name == "..") continue;
      StatusOr<EntryStatus> status = read_status(name);
      if (get_errno(status.status()) == ENOENT) continue;
      listing.emplace(name, std::move(status).value_or(EntryStatus{}));
    }
  }

  StatusOr<EntryStatus> read_status(const std::string& name) override {
    struct stat values{};
    LDFS_RETURN_IF_ERROR(
        check_result(is_self(name) ? fstat(directory_.get(), &values)
                                   : fstatat(get_descriptor(), name.c_str(), &values, get_flags()),
                     "stat"));
    EntryStatus status = convert_status(values);
    if (!S_ISLNK(status.mode)) return status;
    std::array<char, PATH_MAX> target{};
    const ssize_t length = readlinkat(get_descriptor(), name.c_str(), target.data(), target.size());
    if (length < 0) return make_system_error("readlink");
    status.link_target.assign(target.data(), length);
    return status;
  }

  // The mode is last, since it can remove the search permission that "." needs.
  Status change_status(const std::string& name, const StatusChanges& changes) override {
    if ((changes.uid || changes.gid) &&
        fchownat(get_descriptor(), name.c_str(), changes.uid.value_or(-1), changes.gid.value_or(-1),
                 get_flags()) != 0) {
      // EINVAL means that the user namespace has no such id.
      return errno == EINVAL ? make_error(EPERM, "chown: invalid id") : make_system_error("chown");
    }
    const std::array times{convert_time(changes.access_time),
                           convert_time(changes.modification_time)};
    LDFS_RETURN_IF_ERROR(check_result(
        utimensat(get_descriptor(), name.c_str(), times.data(), get_flags()), "set the times"));
    if (!changes.permissions) return OkStatus();
    const mode_t mode = *changes.permissions;
    if (is_self(name))
      return check_result(chmod(make_descriptor_path(directory_.get()).c_str(), mode), "chmod");
    return check_result(change_mode_without_following(get_descriptor(), name.c_str(), mode),
                        "chmod");
  }

  StatusOr<ExtendedAttributes> read_extended_attributes(const std::string& name) override {
    return read_path_attributes(make_path(name), is_base());
  }

  Status set_extended_attribute(const std::string& name, const std::string& key,
                                const std::optional<std::string>& value) override {
    const std::string path = make_path(name);
    if (!value) return check_result(lremovexattr(path.c_str(), key.c_str()), "removexattr");
    return check_result(lsetxattr(path.c_str(), key.c_str(), value->data(), value->size(), 0),
                        "setxattr");
  }

  StatusOr<std::shared_ptr<TreeDirectory>> open_directory(const std::string& name) override {
    FileDescriptor directory = open_entry(name, O_PATH | O_DIRECTORY);
    if (!directory.is_open()) return make_system_error("open");
    return std::make_shared<LocalDirectory>(std::move(directory));
  }

  // O_NONBLOCK is for a FIFO that has replaced the file.
  StatusOr<std::unique_ptr<TreeFile>> open_file(const std::string& name) override {
    FileDescriptor file = open_entry(name, O_RDONLY | O_NONBLOCK);
    struct stat values{};
    if (!file.is_open() || fstat(file.get(), &values) != 0) return make_system_error("open");
    if (!S_ISREG(values.st_mode)) return make_error(EINVAL, "it is no longer a regular file");
    return std::make_unique<LocalFile>(std::move(file), convert_status(values));
  }

  Status create_directory(const std::string& name, uint32_t permissions) override {
    return check_result(mkdirat(get_descriptor(), name.c_str(), permissions), "mkdir");
  }

  StatusOr<std::unique_ptr<TreeFile>> create_file(const std::string& name, uint64_t size) override {
    return open_for_writing(name, size, O_CREAT | O_EXCL);
  }

  StatusOr<std::unique_ptr<TreeFile>> reopen_file(const std::string& name, uint64_t size) override {
    return open_for_writing(name, size, 0);
  }

  Status create_hard_link(const std::string& name, const std::string& path) override {
    return check_result(linkat(AT_FDCWD, path.c_str(), get_descriptor(), name.c_str(), 0), "link");
  }

  Status create_link(const std::string& name, const std::string& target) override {
    return check_result(symlinkat(target.c_str(), get_descriptor(), name.c_str()), "symlink");
  }

  Status rename_entry(const std::string& name, const std::string& new_name) override {
    return check_result(
        renameat(get_descriptor(), name.c_str(), get_descriptor(), new_name.c_str()), "rename");
  }

  Status remove_file(const std::string& name) override {
    return check_result(unlinkat(get_descriptor(), name.c_str(), 0), "remove");
  }

  Status sync_entries() override {
    return sync_local_directory(is_base() ? "." : make_descriptor_path(directory_.get()));
  }

 private:
  bool is_base() const { return !directory_.is_open(); }
  // Such a call uses the descriptor, which needs no search permission.
  bool is_self(const std::string& name) const { return name == "." && !is_base(); }
  // For the calls that take no directory.
  std::string make_path(const std::string& name) const {
    return is_base() ? name : make_descriptor_path(directory_.get()) + "/" + name;
  }
  int get_descriptor() const { return directory_.is_open() ? directory_.get() : AT_FDCWD; }
  int get_flags() const { return directory_.is_open() ? AT_SYMLINK_NOFOLLOW : 0; }
  FileDescriptor open_entry(const std::string& name, int flags) const {
    flags |= O_CLOEXEC | (directory_.is_open() ? O_NOFOLLOW : 0);
    return FileDescriptor(openat(get_descriptor(), name.c_str(), flags, S_IRUSR | S_IWUSR));
  }

  StatusOr<std::unique_ptr<TreeFile>> open_for_writing(const std::string& name, uint64_t size,
                                                       int flags) const {
    FileDescriptor file = open_entry(name, O_RDWR | flags);
    struct stat values{};
    if (!file.is_open()) return make_system_error("create");
    // An existing file may have been published by another command since the open.
    if (((flags & O_CREAT) != 0 && ftruncate(file.get(), static_cast<off_t>(size)) != 0) ||
        fstat(file.get(), &values) != 0) {
      return make_system_error("resize");
    }
    if (static_cast<uint64_t>(values.st_size) != size)
      return make_error(EINVAL, "it has {} bytes instead of {}", values.st_size, size);
    auto created = std::make_unique<LocalFile>(std::move(file), convert_status(values));
    if (size >= kMinParallelFileSize) created->enable_parallel_writes();
    return created;
  }

  FileDescriptor directory_;
};

}  // namespace

// fsync() needs read permission, which a drop box lacks. It gives EINVAL on a file system that has
// no sync of directories, such as CIFS.
Status sync_local_directory(const std::string& path) {
  const Status status = sync_path(path);
  if (get_errno(status) == EACCES) sync();
  return get_errno(status) == EACCES || get_errno(status) == EINVAL ? OkStatus() : status;
}

std::shared_ptr<TreeDirectory> open_local_base() {
  return std::make_shared<LocalDirectory>(FileDescriptor());
}

}  // namespace ldfs::cli
