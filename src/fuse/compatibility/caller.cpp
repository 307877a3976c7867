#include "fuse/compatibility/caller.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <filesystem>
#include <utility>

#include "fuse/compatibility/deadlock_timeout.h"
#include "fuse/compatibility/open_start.h"
#include "preload/kernel_io.h"

namespace ldfs {
namespace {

constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 5s;
constexpr const char* kReadOperation = "a read of a caller's state";
constexpr size_t kMaxCallReaderCount = 64;
// One copies about 2 GiB/s.
constexpr size_t kDataReaderCount = 4;
constexpr size_t kMaxControlBlocks = 65536;  // The default of fs.aio-max-nr.

// Returns the number of bytes read, which is short at an unreadable page.
ssize_t read_bytes(pid_t thread_id, uint64_t address, iovec destination) {
  const iovec source{std::bit_cast<void*>(address), destination.iov_len};
  return process_vm_readv(thread_id, &destination, 1, &source, 1, 0);
}

template <typename Value>
std::optional<Value> read_memory(pid_t thread_id, uint64_t address) {
  Value value{};
  if (read_bytes(thread_id, address, {&value, sizeof(value)}) != sizeof(value)) return std::nullopt;
  return value;
}

std::vector<iovec> read_vectors(pid_t thread_id, uint64_t address, uint64_t count,
                                bool is_vectored) {
  if (!is_vectored) return {{std::bit_cast<void*>(address), count}};
  std::vector<iovec> vectors(std::min<uint64_t>(count, IOV_MAX));
  const size_t size = vectors.size() * sizeof(iovec);
  if (std::cmp_not_equal(read_bytes(thread_id, address, {vectors.data(), size}), size))
    vectors.clear();
  return vectors;
}

// Returns the write of an io_submit call that covers `offset`, or else one that can append. If one
// covers it and another has RWF_APPEND, the request can belong to either, and the call is unknown.
std::optional<CallerWrite> find_submitted_write(pid_t thread_id, const SystemCall& call,
                                                uint64_t offset) {
  std::optional<CallerWrite> append;
  std::optional<CallerWrite> covering_write;
  for (size_t index = 0; index < std::min(call.arguments[1], kMaxControlBlocks); ++index) {
    const auto address =
        read_memory<uint64_t>(thread_id, call.arguments[2] + index * sizeof(void*));
    const auto block = read_memory<iocb>(thread_id, address.value_or(0));
    if (!block) break;
    const bool is_vectored = block->aio_lio_opcode == IOCB_CMD_PWRITEV;
    if (!is_vectored && block->aio_lio_opcode != IOCB_CMD_PWRITE) continue;
    CallerWrite write{static_cast<int>(block->aio_rw_flags),
                      read_vectors(thread_id, block->aio_buf, block->aio_nbytes, is_vectored)};
    write.offset = block->aio_offset;
    const bool covers_offset = offset - block->aio_offset < write.count_bytes();
    // The request does not show which of several writes it belongs to.
    if (call.arguments[1] > 1) write.vectors.clear();
    if ((write.flags & RWF_APPEND) == 0 && covers_offset) {
      if (!covering_write) covering_write = std::move(write);
    } else if ((write.flags & RWF_APPEND) != 0 ||
               (!append && (write.flags & preload::kNoAppendFlag) == 0)) {
      append = std::move(write);
    }
  }
  if (!covering_write) return append;
  return append && (append->flags & RWF_APPEND) != 0 ? std::nullopt : covering_write;
}

SystemCall parse_system_call(const std::string& text) {
  char* position = nullptr;
  SystemCall call{.number = std::strtol(text.c_str(), &position, 10), .is_identified = true};
  if (call.number >= 0) {
    for (uint64_t& argument : call.arguments) argument = std::strtoull(position, &position, 16);
  }
  call.stack_pointer = std::strtoull(position, nullptr, 16);
  // A worker of io_uring has no stack pointer, and shows the call during which it was started.
  return call.stack_pointer == 0 ? SystemCall{} : call;
}

struct OpenArguments {
  uint64_t path_address = 0;
  uint64_t flags = 0;
};

// Both are 0 for any other call.
OpenArguments get_open_arguments(const SystemCall& call) {
#ifdef SYS_open
  if (call.number == SYS_creat) return {call.arguments[0], O_CREAT | O_WRONLY | O_TRUNC};
  if (call.number == SYS_open) return {call.arguments[0], call.arguments[1]};
#endif
  if (call.number == SYS_openat) return {call.arguments[1], call.arguments[2]};
  return {};
}

// Returns whether `predicate(path, status)` is true for a descriptor of the thread, unless /proc
// does not show that.
std::optional<bool> has_descriptor(pid_t thread_id, auto predicate) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(get_proc_path(thread_id, "fd").value_or(""),
                                                 error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const char* const path = entry->path().c_str();
    struct statx status{};
    if (statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) != 0 &&
        errno != ENOENT) {
      return std::nullopt;
    }
    if (predicate(path, status)) return true;
  }
  return error ? std::nullopt : std::optional(false);
}

// Returns the device and inode numbers of `path`. It sends no request to a FUSE file system.
std::optional<std::pair<dev_t, InodeId>> read_file_id(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
    return std::nullopt;
  return std::pair(makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino);
}

// The permissions of the link `path` show the descriptor's access mode.
bool is_readable_pipe(const char* path, const struct statx& status) {
  struct stat link_status{};
  return S_ISFIFO(status.stx_mode) && lstat(path, &link_status) == 0 &&
         (link_status.st_mode & S_IRUSR) != 0;
}

}  // namespace

bool is_truncating_open(const SystemCall& call) {
  return (get_open_arguments(call).flags & O_TRUNC) != 0;
}

bool is_creating_open(const SystemCall& call) {
  return (get_open_arguments(call).flags & O_CREAT) != 0;
}

CallerReader::CallerReader(EventLoop& loop, int device, const std::string& mount_point)
    : clock_(loop.get_runtime().clock),
      call_readers_(loop, kMaxCallReaderCount),
      memory_reader_(loop, device) {
  if (const auto root = read_file_id(mount_point)) mount_device_number_ = root->first;
  call_readers_.start_thread();
  while (data_readers_.size() < kDataReaderCount) data_readers_.emplace_back(loop, device);
}

Task<SystemCall> CallerReader::read_system_call(pid_t thread_id) {
  for (Duration delay = kMinPollInterval; delay < kMaxPollInterval; delay *= 2) {
    const StatusOr<std::string> text = co_await read_file(thread_id, "syscall");
    if (!text.ok()) break;
    // The request can arrive before its thread has gone to sleep.
    if (*text != "running\n") co_return parse_system_call(*text);
    co_await sleep_for(clock_, delay);
  }
  co_return SystemCall{};
}

Task<TimePoint> CallerReader::read_open_start_time(pid_t thread_id, SystemCall call) {
  if (!is_creating_open(call)) co_return TimePoint::max();
  const auto read_time = [=] {
    return read_announced_start_time(thread_id, call.stack_pointer,
                                     get_open_arguments(call).path_address)
        .value_or(TimePoint::max());
  };
  co_return co_await run_with_deadlock_timeout(
      clock_, kReadOperation, memory_reader_.run(read_time), kReadTimeout, TimePoint::max());
}

size_t CallerWrite::count_bytes() const {
  size_t count = 0;
  for (const iovec& vector : vectors) count += std::min(vector.iov_len, preload::kMaxCallLength);
  return count;
}

Task<std::optional<CallerWrite>> CallerReader::read_write_call(pid_t thread_id, uint64_t offset) {
  const SystemCall call = co_await read_system_call(thread_id);
  const bool is_vectored =
      call.number == SYS_writev || call.number == SYS_pwritev || call.number == SYS_pwritev2;
  const auto read_write = [=]() -> std::optional<CallerWrite> {
    if (call.number == SYS_io_submit) return find_submitted_write(thread_id, call, offset);
    return CallerWrite{
        .flags = call.number == SYS_pwritev2 ? static_cast<int>(call.arguments[5]) : 0,
        .vectors = read_vectors(thread_id, call.arguments[1], call.arguments[2], is_vectored),
        .uses_file_offset = call.number == SYS_write || call.number == SYS_writev ||
                            (call.number == SYS_pwritev2 && call.arguments[3] == UINT64_MAX),
        .descriptor = static_cast<int>(call.arguments[0]),
        .offset = call.arguments[3]};
  };
  // These have no flags, and the kernel refuses them on a descriptor with O_APPEND.
  if (call.number == SYS_sendfile || call.number == SYS_splice) co_return CallerWrite{};
  // These have all arguments in registers.
  if (call.number == SYS_write || call.number == SYS_pwrite64) co_return read_write();
  if (!is_vectored && call.number != SYS_io_submit) co_return std::nullopt;
  co_return co_await run_with_deadlock_timeout(
      clock_, kReadOperation, memory_reader_.run(read_write), kReadTimeout, std::nullopt);
}

Task<std::optional<uint64_t>> CallerReader::count_finished_writes(pid_t thread_id) {
  constexpr std::string_view kLabel = "\nsyscw:";
  // The file of the same name in /proc/TID has the sum of all threads.
  const std::string text =
      (co_await read_file(thread_id, fmt::format("task/{}/io", thread_id))).value_or("");
  const size_t position = text.find(kLabel);
  if (position == std::string::npos) co_return std::nullopt;
  co_return std::strtoull(&text[position + kLabel.size()], nullptr, 10);
}

Task<bool> CallerReader::may_write_asynchronously(pid_t thread_id) {
  if (is_io_uring_thread(thread_id)) co_return true;
  const StatusOr<MemoryMap> map = co_await read_memory_map(thread_id);
  co_return !map.ok() || has_mapping_of(*map, "[aio]");
}

Task<bool> CallerReader::may_splice(pid_t thread_id) {
  const auto search_descriptors = [thread_id] {
    return has_descriptor(thread_id, is_readable_pipe).value_or(true);
  };
  return run_with_deadlock_timeout(clock_, kReadOperation, call_readers_.run(search_descriptors),
                                   kReadTimeout, true);
}

bool is_read_call(const SystemCall& call) {
  return call.number == SYS_read || call.number == SYS_pread64 || call.number == SYS_readv ||
         call.number == SYS_preadv || call.number == SYS_preadv2;
}

Task<ByteRange> CallerReader::find_split_read(pid_t thread_id, SystemCall call, InodeId inode,
                                              size_t request_length) {
  if (!is_read_call(call)) co_return ByteRange{};
  size_t length = call.arguments[2];
  if (call.number != SYS_read && call.number != SYS_pread64) {
    const auto count_bytes = [=] {
      return CallerWrite{.vectors = read_vectors(thread_id, call.arguments[1], call.arguments[2],
                                                 /*is_vectored=*/true)}
          .count_bytes();
    };
    length = co_await run_with_deadlock_timeout(clock_, kReadOperation,
                                                memory_reader_.run(count_bytes), kReadTimeout, 0);
  }
  if (length <= request_length) co_return ByteRange{};
  const auto file_offset = read_file_offset(thread_id, static_cast<int>(call.arguments[0]), inode);
  if (!file_offset) co_return ByteRange{};
  const bool uses_file_offset =
      call.number == SYS_read || call.number == SYS_readv || call.arguments[3] == UINT64_MAX;
  const uint64_t offset = uses_file_offset ? *file_offset : call.arguments[3];
  co_return ByteRange{offset, offset + std::min(length, preload::kMaxCallLength)};
}

Task<Buffer> CallerReader::read_data(pid_t thread_id, std::vector<iovec> vectors, ByteRange range) {
  for (size_t skip_count = range.begin; auto& [base, size] : vectors) {
    const size_t count = std::min(size, skip_count);
    base = static_cast<char*>(base) + count;
    size -= count;
    skip_count -= count;
  }
  const auto get_count = [](const DataReader& reader) { return reader.read_count.load(); };
  DataReader& reader = *std::ranges::min_element(data_readers_, {}, get_count);
  ++reader.read_count;
  co_return co_await reader.thread.run(
      [&reader, thread_id, vectors = std::move(vectors), length = range.end - range.begin] {
        Buffer buffer = Buffer::allocate(length);
        const iovec destination{buffer.data(), length};
        const ssize_t count =
            process_vm_readv(thread_id, &destination, 1, vectors.data(), vectors.size(), 0);
        --reader.read_count;
        return buffer.slice(0, std::max<ssize_t>(count, 0));
      });
}

Task<StatusOr<std::string>> CallerReader::read_file(pid_t thread_id, std::string name,
                                                    Duration timeout) {
  const auto read_text = [thread_id, name = std::move(name)] {
    return read_proc_file(thread_id, name);
  };
  return run_with_deadlock_timeout(clock_, kReadOperation, call_readers_.run(read_text), timeout,
                                   make_status(ETIMEDOUT, "a read of /proc has timed out"));
}

Task<StatusOr<MemoryMap>> CallerReader::read_memory_map(pid_t thread_id, Duration timeout) {
  const auto read_map = [thread_id]() -> StatusOr<MemoryMap> {
    const StatusOr<std::string> text = read_proc_file(thread_id, "maps");
    LDFS_RETURN_IF_ERROR(text.status());
    // Kernel threads have no mappings, but act for processes that do.
    if (text->empty()) return make_error(ESRCH, "thread {} has no memory map", thread_id);
    return parse_memory_map(*text);
  };
  return run_with_deadlock_timeout(clock_, kReadOperation, call_readers_.run(read_map), timeout,
                                   make_status(ETIMEDOUT, "a read of /proc has timed out"));
}

Task<std::optional<bool>> CallerReader::find_descriptor(pid_t thread_id, InodeId inode) {
  const auto search_descriptors = [=]() -> std::optional<bool> {
    if (is_io_uring_thread(thread_id)) return true;  // A registered file needs none.
    return has_descriptor(thread_id, [inode](const char* /*path*/, const struct statx& status) {
      // overlayfs shows another device, and can set the inode's high bits.
      return S_ISREG(status.stx_mode) && static_cast<uint32_t>(status.stx_ino ^ inode) == 0;
    });
  };
  return run_with_deadlock_timeout(clock_, kReadOperation, call_readers_.run(search_descriptors),
                                   kReadTimeout, std::nullopt);
}

Task<bool> CallerReader::is_descriptor_of(pid_t thread_id, int descriptor, InodeId inode) {
  const auto compare_ids = [=, device_number = mount_device_number_] {
    const auto path = get_proc_path(thread_id, fmt::format("fd/{}", descriptor));
    return device_number && path.ok() && read_file_id(*path) == std::pair(*device_number, inode);
  };
  return run_with_deadlock_timeout(clock_, kReadOperation, call_readers_.run(compare_ids),
                                   kReadTimeout, false);
}

}  // namespace ldfs
