#include "runtime/posix_disk.h"

#include <absl/cleanup/cleanup.h>
#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <climits>
#include <filesystem>
#include <functional>

#include "common/local_file.h"
#include "common/log.h"
#include "runtime/io_ring.h"
#include "runtime/worker_pool.h"

namespace ldfs {
namespace {

namespace fs = std::filesystem;

Status make_path_error(std::string_view operation, const fs::path& path, int error_number = errno) {
  return make_error(error_number, "cannot {} {:?}: {}", operation, path.string(),
                    std::generic_category().message(error_number));
}

// A file or directory, with the blocking operations that workers run on it.
struct OpenFile {
  fs::path path;
  FileDescriptor descriptor;

  Status sync(int (*sync_function)(int)) const {
    return sync_function(descriptor.get()) == 0 ? OkStatus() : make_path_error("sync", path);
  }

  Status allocate(uint64_t size) const {
    struct stat status{};
    if (fstat(descriptor.get(), &status) != 0) return make_path_error("stat", path);
    // XFS needs free space for the whole range, even for the blocks that the file has already.
    const uint64_t offset = status.st_blocks * S_BLKSIZE >= status.st_size ? status.st_size : 0;
    const bool is_allocated =
        size <= offset ||
        TEMP_FAILURE_RETRY(fallocate(descriptor.get(), 0, offset, size - offset)) == 0;
    return is_allocated ? OkStatus() : make_path_error("allocate space for", path);
  }

  Status truncate(uint64_t size) const {
    return ftruncate(descriptor.get(), size) == 0 ? OkStatus() : make_path_error("truncate", path);
  }
};

int get_write_flags(Durability durability) {
  return durability == Durability::kSynced ? RWF_DSYNC : 0;
}

ssize_t run_blocking_transfer(FileTransfer& transfer) {
  const std::vector<iovec> vectors = transfer.list_vectors();
  const ssize_t count = (transfer.is_write ? pwritev2 : preadv2)(
      transfer.descriptor->get(), vectors.data(), vectors.size(), transfer.offset, transfer.flags);
  return count < 0 ? -errno : count;
}

// Each kind of operation has its own threads, so that a write queues only behind other writes.
struct DiskState {
  DiskState(EventLoop& loop, OpenFile locked_directory)
      : clock(loop.get_runtime().clock),
        directory(std::move(locked_directory)),
        write_workers(loop, 8),
        read_workers(loop, 16),
        metadata_workers(loop, 4),
        removal_workers(loop, 1) {}

  // The caller resumes from a posted callback, so a series of transfers yields to the sockets.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run_on_loop(Function function) {
    const Future<bool> turn(clock);
    clock.post([turn] { turn.set_value(true); });
    co_await turn;
    co_return function();
  }

  Task<ssize_t> run_transfer(FileTransfer transfer) {
    if (ring) return ring->run_transfer(std::move(transfer));
    WorkerPool& workers = transfer.is_write ? write_workers : read_workers;
    auto function = [transfer = std::move(transfer)]() mutable {
      return run_blocking_transfer(transfer);
    };
    return is_in_memory ? run_on_loop(std::move(function)) : workers.run(std::move(function));
  }

  Clock& clock;
  OpenFile directory;  // Before the pools: jobs use it, and its lock must outlast them.
  WorkerPool write_workers;
  WorkerPool read_workers;
  WorkerPool metadata_workers;
  WorkerPool removal_workers;
  std::unique_ptr<IoRing> ring;  // If set, it replaces the write and read workers.
  // A transfer on tmpfs is one copy and waits for no device, so the loop makes it itself.
  bool is_in_memory = false;
  std::optional<ZeroCopyRule> zero_copy_rule;  // Empty in memory, where no part is staged.
};

Task<StatusOr<Buffer>> read_all(std::shared_ptr<DiskState> disk,
                                std::shared_ptr<const OpenFile> file, uint64_t offset,
                                size_t length) {
  const Buffer buffer = Buffer::allocate_aligned(length);
  size_t size = 0;
  // An unaligned count means the end of the file, where O_DIRECT would refuse another read.
  while (size < length && size % kBlockSize == 0) {
    const ssize_t count =
        co_await disk->run_transfer({.descriptor = {file, &file->descriptor},
                                     .buffers = {buffer.slice(size, length - size)},
                                     .offset = offset + size});
    if (count == -EINTR) continue;
    if (count < 0) co_return make_path_error("read", file->path, -count);
    if (count == 0) break;
    size += count;
  }
  co_return buffer.slice(0, size);
}

Task<Status> write_all(std::shared_ptr<DiskState> disk, std::shared_ptr<const OpenFile> file,
                       uint64_t offset, std::vector<Buffer> buffers, Durability durability) {
  std::erase_if(buffers, std::mem_fn(&Buffer::empty));
  for (std::span rest(buffers); !rest.empty();) {
    const std::span next = rest.first(std::min<size_t>(rest.size(), IOV_MAX));
    const ssize_t count = co_await disk->run_transfer({.descriptor = {file, &file->descriptor},
                                                       .is_write = true,
                                                       .buffers = {next.begin(), next.end()},
                                                       .offset = offset,
                                                       .flags = get_write_flags(durability)});
    if (count == -EINTR) continue;
    if (count <= 0) co_return make_path_error("write", file->path, count == 0 ? EIO : -count);
    offset += count;
    size_t size = count;
    for (; !rest.empty() && rest.front().size() <= size; rest = rest.subspan(1))
      size -= rest.front().size();
    if (size > 0) rest.front() = rest.front().slice(size, rest.front().size() - size);
  }
  co_return OkStatus();
}

class PosixFile final : public File {
 public:
  PosixFile(std::shared_ptr<DiskState> disk, OpenFile file)
      : disk_(std::move(disk)), file_(std::make_shared<OpenFile>(std::move(file))) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;

  // The last close() of a removed file frees its blocks, which is too slow for the loop.
  ~PosixFile() override {
    disk_->removal_workers.submit([file = std::move(file_)] {});
  }

  Task<StatusOr<Buffer>> read(uint64_t offset, size_t length) override {
    return read_all(disk_, file_, offset, length);
  }

  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    return write_all(disk_, file_, offset, {std::move(data)}, durability);
  }

  Task<Status> write_gathered(uint64_t offset, const std::vector<Buffer>& parts,
                              Durability durability) override {
    const std::optional<ZeroCopyRule>& rule = disk_->zero_copy_rule;
    return write_all(disk_, file_, offset, rule ? gather_aligned(parts, *rule) : parts, durability);
  }

  Task<Status> sync() override {
    return disk_->metadata_workers.run([file = file_] { return file->sync(fdatasync); });
  }

  Task<Status> allocate(uint64_t size) override {
    return disk_->metadata_workers.run([size, file = file_] { return file->allocate(size); });
  }

  Task<Status> truncate(uint64_t size) override {
    return disk_->metadata_workers.run([size, file = file_] { return file->truncate(size); });
  }

 private:
  std::shared_ptr<DiskState> disk_;
  std::shared_ptr<const OpenFile> file_;
};

StatusOr<OpenFile> open_for_direct_io(const OpenFile& directory, const std::string& name,
                                      OpenMode mode) {
  const fs::path path = directory.path / name;
  const int flags = O_RDWR | O_CLOEXEC | (mode == OpenMode::kCreateIfMissing ? O_CREAT : 0);
  FileDescriptor descriptor(openat(directory.descriptor.get(), name.c_str(), flags, 0600));
  // Before Linux 6.6 tmpfs refuses O_DIRECT with EINVAL. Durability does not depend on the flag.
  if (!descriptor.is_open() ||
      (fcntl(descriptor.get(), F_SETFL, O_DIRECT) != 0 && errno != EINVAL)) {
    return make_path_error("open", path);
  }
  return OpenFile{path, std::move(descriptor)};
}

// The path may lead to another directory by now, as after a mount over it.
StatusOr<std::vector<FileEntry>> list_regular_files(const OpenFile& directory) {
  const int parent = directory.descriptor.get();
  dirent** entries = nullptr;
  const int count = scandirat(parent, ".", &entries, nullptr, nullptr);
  if (count < 0) return make_path_error("list", directory.path);
  const absl::Cleanup free_entries = [&] {
    std::for_each(entries, entries + count, free);
    free(static_cast<void*>(entries));
  };
  std::vector<FileEntry> files;
  for (const dirent* entry : std::span(entries, count)) {
    struct stat status{};
    if (fstatat(parent, entry->d_name, &status, 0) != 0 && errno != ENOENT) {
      return make_path_error("stat", directory.path / entry->d_name);
    }
    if (S_ISREG(status.st_mode)) files.emplace_back(entry->d_name, status.st_size);
  }
  std::ranges::sort(files, {}, &FileEntry::name);
  return files;
}

class PosixDisk final : public Disk {
 public:
  explicit PosixDisk(std::shared_ptr<DiskState> state) : state_(std::move(state)) {}

  Task<StatusOr<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) override {
    auto file = co_await state_->metadata_workers.run(
        [=, &directory = state_->directory] { return open_for_direct_io(directory, name, mode); });
    if (!file.ok()) co_return file.status();
    co_return std::make_shared<PosixFile>(state_, *std::move(file));
  }

  Task<Status> remove_file(std::string name) override {
    return state_->removal_workers.run([name, &directory = state_->directory] {
      if (unlinkat(directory.descriptor.get(), name.c_str(), 0) == 0) return OkStatus();
      return make_path_error("remove", directory.path / name);
    });
  }

  Task<Status> rename_file(std::string old_name, std::string new_name) override {
    return state_->metadata_workers.run([=, &directory = state_->directory] {
      const int parent = directory.descriptor.get();
      if (renameat(parent, old_name.c_str(), parent, new_name.c_str()) == 0) return OkStatus();
      return make_path_error("rename", directory.path / old_name);
    });
  }

  Task<Status> sync_directory() override {
    return state_->metadata_workers.run(
        [&directory = state_->directory] { return directory.sync(fsync); });
  }

  Task<StatusOr<std::vector<FileEntry>>> list_files() override {
    return state_->metadata_workers.run(
        [&directory = state_->directory] { return list_regular_files(directory); });
  }

  Task<StatusOr<uint64_t>> get_free_bytes() override {
    return state_->metadata_workers.run([&directory = state_->directory]() -> StatusOr<uint64_t> {
      struct statvfs status{};
      if (fstatvfs(directory.descriptor.get(), &status) != 0) {
        return make_path_error("get the free space of", directory.path);
      }
      return status.f_bavail * status.f_frsize;
    });
  }

  bool is_in_memory() const override { return state_->is_in_memory; }
  std::optional<ZeroCopyRule> get_zero_copy_rule() const override { return state_->zero_copy_rule; }

 private:
  std::shared_ptr<DiskState> state_;
};

// The io_uring writes of a killed process can outlast it, and would overwrite those of its
// successor. So each ring retains a read lock on the directory, which this function waits for.
Status wait_for_previous_ring(const OpenFile& directory) {
  constexpr Duration kTimeout = 20s;
  constexpr Duration kPollInterval = 2ms;
  for (Duration elapsed = 0s; elapsed < kTimeout; elapsed += kPollInterval) {
    struct flock lock{.l_type = F_WRLCK};
    // Where this call fails, create_ring() has failed too.
    if (fcntl(directory.descriptor.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
      return OkStatus();
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(EBUSY, "data directory {:?} still has I/O of a previous process after {} s",
                    directory.path.string(), kTimeout / 1s);
}

StatusOr<std::unique_ptr<IoRing>> create_ring(EventLoop& loop, const std::string& directory) {
  const StatusOr<FileDescriptor> descriptor = open_local_file(directory, O_RDONLY);
  if (!descriptor.ok()) return descriptor.status();
  struct flock lock{.l_type = F_RDLCK};
  if (fcntl(descriptor->get(), F_OFD_SETLK, &lock) != 0) return make_path_error("lock", directory);
  StatusOr<std::unique_ptr<IoRing>> ring = IoRing::create(loop);
  if (ring.ok()) LDFS_RETURN_IF_ERROR((*ring)->retain_file(*descriptor));
  return ring;
}

// Linux reports the alignment of direct I/O since 6.1, and only for a regular file.
bool accepts_sector_alignment([[maybe_unused]] const std::string& directory) {
#ifndef STATX_DIOALIGN  // As in the headers of the client archive.
  return false;
#else
  const StatusOr<FileDescriptor> descriptor = open_local_file(directory, O_TMPFILE | O_RDWR);
  struct statx file{};
  return descriptor.ok() &&
         statx(descriptor->get(), "", AT_EMPTY_PATH, STATX_DIOALIGN, &file) == 0 &&
         (file.stx_mask & STATX_DIOALIGN) != 0 &&
         file.stx_dio_offset_align == kSectorZeroCopyRule.alignment &&
         file.stx_dio_mem_align <= kSectorZeroCopyRule.alignment;
#endif
}

ZeroCopyRule choose_zero_copy_rule(const std::string& directory, DiskBackend backend) {
  if (backend != DiskBackend::kZeroCopy) return kPageZeroCopyRule;
  if (accepts_sector_alignment(directory)) return kSectorZeroCopyRule;
  log_info("copying the writes of less than {} bytes to {:?}: it reports no {}-byte alignment",
           kPageZeroCopyRule.min_part_size, directory, kSectorZeroCopyRule.alignment);
  return kPageZeroCopyRule;
}

}  // namespace

bool is_on_tmpfs(const std::string& path) {
  struct statfs file_system{};
  return statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

StatusOr<std::unique_ptr<Disk>> open_posix_disk(EventLoop& loop, const std::string& directory,
                                                DiskBackend backend) {
  LDFS_RETURN_IF_ERROR(add_context(create_private_directory(directory), "data directory"));
  auto locked = lock_path(directory, 0s);
  if (!locked.ok()) return add_context(locked.status(), "data directory");
  auto state = std::make_shared<DiskState>(loop, OpenFile{directory, *std::move(locked)});
  LDFS_RETURN_IF_ERROR(wait_for_previous_ring(state->directory));
  state->is_in_memory = backend != DiskBackend::kThreads && is_on_tmpfs(directory);
  if (!state->is_in_memory) state->zero_copy_rule = choose_zero_copy_rule(directory, backend);
  if (backend != DiskBackend::kThreads && !state->is_in_memory) {
    StatusOr<std::unique_ptr<IoRing>> ring = create_ring(loop, directory);
    if (!ring.ok())
      log_info("using threads for the I/O on {:?}: {}", directory, get_message(ring.status()));
    state->ring = std::move(ring).value_or(nullptr);
  }
  return std::make_unique<PosixDisk>(std::move(state));
}

}  // namespace ldfs
