#include "fuse/caller.h"

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>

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

template <typename Value>
std::optional<Value> read_memory(pid_t thread_id, uint64_t address) {
  Value value{};
  const iovec local{&value, sizeof(value)};
  const iovec remote{std::bit_cast<void*>(address), sizeof(value)};
  if (process_vm_readv(thread_id, &local, 1, &remote, 1, 0) != sizeof(value)) return std::nullopt;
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

Task<bool> has_append_flag(Clock& clock, pid_t thread_id, uint64_t offset) {
  const SystemCall call = co_await read_system_call(clock, thread_id);
  if (call.number == SYS_io_submit) co_return submits_append(thread_id, call, offset);
  co_return call.number == SYS_pwritev2 && (call.arguments[5] & RWF_APPEND) != 0;
}

uint64_t read_pending_signals(pid_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  return (parse_signal_mask(status, "\nSigPnd:") | parse_signal_mask(status, "\nShdPnd:")) &
         ~parse_signal_mask(status, "\nSigBlk:");
}

}  // namespace ldfs
