#include "common/local_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <thread>

namespace ldfs {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLockPollInterval = 5ms;

Status make_path_error(const char* operation, const fs::path& path) {
  return make_system_error(fmt::format("{} {:?}", operation, path.string()));
}

}  // namespace

StatusOr<FileDescriptor> open_local_file(const fs::path& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) return make_path_error("open", path);
  return file;
}

StatusOr<std::string> read_local_file(const fs::path& path, size_t max_size) {
  const StatusOr<FileDescriptor> file = open_local_file(path, O_RDONLY);
  if (!file.ok()) return file.status();
  std::string contents;
  std::array<char, 4 * kKiB> chunk{};
  while (const ssize_t size = read(file->get(), chunk.data(), chunk.size())) {
    if (size < 0) return make_path_error("read", path);
    contents.append(chunk.data(), size);
    if (contents.size() > max_size) {
      return make_error(EFBIG, "{:?} exceeds the limit of {} bytes", path.string(), max_size);
    }
  }
  return contents;
}

Status write_private_file(const fs::path& path, std::string_view contents) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) return make_path_error("create", path);
  while (!contents.empty()) {
    const ssize_t size = write(file.get(), contents.data(), contents.size());
    if (size < 0) break;
    contents.remove_prefix(size);
  }
  if (!contents.empty() || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    Status error = make_path_error("write", path);
    unlink(temporary_path.c_str());
    return error;
  }
  return sync_path(fs::absolute(path).parent_path());
}

Status create_private_directory(const fs::path& path) {
  std::error_code error;
  const bool is_new = fs::create_directories(path, error);
  if (error) return make_error(error.value(), "create {:?}: {}", path.string(), error.message());
  if (!is_new) return OkStatus();
  if (chmod(path.c_str(), S_IRWXU) != 0) return make_path_error("chmod", path);
  return sync_path(path / "..");
}

Status sync_path(const fs::path& path) {
  const StatusOr<FileDescriptor> file = open_local_file(path, O_RDONLY);
  if (!file.ok()) return file.status();
  return fsync(file->get()) == 0 ? OkStatus() : make_path_error("sync", path);
}

StatusOr<FileDescriptor> lock_path(const fs::path& path, Duration timeout) {
  StatusOr<FileDescriptor> file = open_local_file(path, O_RDONLY);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (file.ok() && flock(file->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_path_error("lock", path);
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(EBUSY, "{:?} is in use by another process", path.string());
    }
    std::this_thread::sleep_for(kLockPollInterval);
  }
  return file;
}

}  // namespace ldfs
