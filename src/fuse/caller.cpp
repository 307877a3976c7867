#include "fuse/caller.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>
#include <climits>
#include <filesystem>
#include <utility>

#include "common/local_file.h"
#include "preload/kernel_io.h"
#include "runtime/future.h"

namespace ldfs {
namespace {

constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 5s;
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

uint64_t parse_field(const std::string& status, std::string_view label, int base = 16) {
  const size_t position = status.find(label);
  if (position == std::string::npos) return 0;
  return std::strtoull(&status[position + label.size()], nullptr, base);
}

}  // namespace

std::string read_thread_file(pid_t thread_id, std::string_view name) {
  return read_local_file(fmt::format("/proc/{}/{}", thread_id, name)).value_or("");
}

Task<SystemCall> read_system_call(Clock& clock, pid_t thread_id) {
  std::string text = read_thread_file(thread_id, "syscall");
  // The request can arrive before its thread has gone to sleep.
  for (Duration delay = kMinPollInterval; text == "running\n" && delay < kMaxPollInterval;
       delay *= 2) {
    co_await sleep_for(clock, delay);
    text = read_thread_file(thread_id, "syscall");
  }
  char* position = nullptr;
  SystemCall call{std::strtol(text.c_str(), &position, 10)};
  if (position == text.c_str()) co_return SystemCall{};
  for (uint64_t& argument : call.arguments) argument = std::strtoull(position, &position, 16);
  // A worker of io_uring has no stack pointer, and shows the call during which it was started.
  co_return std::strtoull(position, nullptr, 16) == 0 ? SystemCall{} : call;
}

size_t CallerWrite::count_bytes() const {
  size_t count = 0;
  for (const iovec& vector : vectors) count += std::min(vector.iov_len, preload::kMaxCallLength);
  return count;
}

Task<std::optional<CallerWrite>> read_write_call(Clock& clock, pid_t thread_id, uint64_t offset) {
  const SystemCall call = co_await read_system_call(clock, thread_id);
  const auto& [number, arguments] = call;
  if (number == SYS_io_submit) co_return find_submitted_write(thread_id, call, offset);
  const bool is_vectored = number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2;
  if (!is_vectored && number != SYS_write && number != SYS_pwrite64) co_return std::nullopt;
  co_return CallerWrite{.flags = number == SYS_pwritev2 ? static_cast<int>(arguments[5]) : 0,
                        .vectors = read_vectors(thread_id, arguments[1], arguments[2], is_vectored),
                        .uses_file_offset = number == SYS_write || number == SYS_writev ||
                                            (number == SYS_pwritev2 && arguments[3] == UINT64_MAX)};
}

size_t read_thread_memory(pid_t thread_id, std::span<const iovec> sources,
                          std::span<char> destination) {
  const iovec vector{destination.data(), destination.size()};
  return std::max<ssize_t>(
      process_vm_readv(thread_id, &vector, 1, sources.data(), sources.size(), 0), 0);
}

int read_status_flags(pid_t thread_id, int descriptor) {
  const std::string text = read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor));
  return static_cast<int>(parse_field(text, "\nflags:", 8));
}

bool has_file_size_limit(pid_t thread_id) {
  rlimit limit{};
  return prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

Task<bool> is_opening_with_create(Clock& clock, pid_t thread_id, std::string name) {
  const SystemCall call = co_await read_system_call(clock, thread_id);
  const uint64_t flags = call.arguments[2] & (O_CREAT | O_EXCL | O_PATH | O_DIRECTORY);
  if (call.number != SYS_openat || flags != O_CREAT) co_return false;
  std::array<char, PATH_MAX + 1> text{};
  read_bytes(thread_id, call.arguments[1], {text.data(), PATH_MAX});
  const std::filesystem::path path(text.data());
  co_return std::ranges::count(path, path.filename()) == 1 && path.filename() == name;
}

uint32_t read_process_id(pid_t thread_id) {
  return parse_field(read_thread_file(thread_id, "status"), "\nTgid:", 10);
}

uint64_t read_pending_signals(pid_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  return (parse_field(status, "\nSigPnd:") | parse_field(status, "\nShdPnd:")) &
         ~parse_field(status, "\nSigBlk:");
}

}  // namespace ldfs
