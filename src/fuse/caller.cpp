#include "fuse/caller.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>
#include <climits>
#include <filesystem>

#include "common/local_file.h"
#include "runtime/future.h"

namespace ldfs {
namespace {

constexpr Duration kMinPollInterval = 10us;
constexpr Duration kMaxPollInterval = 5s;
constexpr size_t kMaxControlBlocks = 65536;  // The default of fs.aio-max-nr.

std::string read_thread_file(pid_t thread_id, std::string_view name) {
  return read_local_file(fmt::format("/proc/{}/{}", thread_id, name)).value_or("");
}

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

// Whether an io_submit call has an appending write, and no positioned write that covers `offset`.
bool submits_append(pid_t thread_id, const SystemCall& call, uint64_t offset) {
  bool has_append = false;
  for (size_t index = 0; index < std::min(call.arguments[1], kMaxControlBlocks); ++index) {
    const auto address =
        read_memory<uint64_t>(thread_id, call.arguments[2] + index * sizeof(void*));
    const auto block = read_memory<iocb>(thread_id, address.value_or(0));
    if (!block) break;
    const bool is_vectored = block->aio_lio_opcode == IOCB_CMD_PWRITEV;
    if (!is_vectored && block->aio_lio_opcode != IOCB_CMD_PWRITE) continue;
    if ((block->aio_rw_flags & RWF_APPEND) != 0) {
      has_append = true;
    } else if (offset - block->aio_offset < (is_vectored ? 1 : block->aio_nbytes)) {
      return false;
    }
  }
  return has_append;
}

uint64_t parse_signal_mask(const std::string& status, std::string_view label) {
  const size_t position = status.find(label);
  if (position == std::string::npos) return 0;
  return std::strtoull(&status[position + label.size()], nullptr, 16);
}

}  // namespace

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
  co_return call;
}

bool has_append_flag(const SystemCall& call, pid_t thread_id, uint64_t offset) {
  if (call.number == SYS_io_submit) return submits_append(thread_id, call, offset);
  return call.number == SYS_pwritev2 && (call.arguments[5] & RWF_APPEND) != 0;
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

uint64_t read_pending_signals(pid_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  return (parse_signal_mask(status, "\nSigPnd:") | parse_signal_mask(status, "\nShdPnd:")) &
         ~parse_signal_mask(status, "\nSigBlk:");
}

}  // namespace ldfs
