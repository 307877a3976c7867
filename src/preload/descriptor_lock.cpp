#include "preload/descriptor_lock.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cerrno>
#include <ctime>

namespace ldfs::preload {
namespace {

// A signal handler can stop the holder for good.
constexpr time_t kTimeoutSeconds = 60;
constexpr timespec kPollInterval{.tv_nsec = 100'000};

struct Holder {
  uint32_t thread_id : 31;
  uint32_t is_replacing : 1;
  int descriptor;
};

// Each entry is a Holder, or 0. A thread that finds none free continues without the lock.
constinit std::array<std::atomic<uint64_t>, 256> entries{};

[[gnu::constructor]] void register_fork_handler() {
  pthread_atfork(nullptr, nullptr, [] {
    for (std::atomic<uint64_t>& entry : entries) entry = 0;
  });
}

bool has_conflict(Holder caller) {
  bool is_found = false;
  for (const std::atomic<uint64_t>& entry : entries) {
    const auto holder = std::bit_cast<Holder>(entry.load());
    // A child of vfork() shares the table, but not the descriptors.
    is_found |= holder.descriptor == caller.descriptor && holder.thread_id != 0 &&
                holder.is_replacing != caller.is_replacing &&
                syscall(SYS_tgkill, getpid(), pid_t{holder.thread_id}, 0) == 0;
  }
  return is_found;
}

// Whether `caller` is in a signal handler that has interrupted a holder of the same descriptor.
bool is_nested(Holder caller, const std::atomic<uint64_t>* own_entry) {
  for (const std::atomic<uint64_t>& entry : entries) {
    const auto holder = std::bit_cast<Holder>(entry.load());
    if (&entry != own_entry && holder.thread_id == caller.thread_id &&
        holder.descriptor == caller.descriptor) {
      return true;
    }
  }
  return false;
}

time_t read_monotonic_seconds() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec;
}

}  // namespace

// Both modes publish their entry before they look for the other, so at least one finds a conflict.
void DescriptorLock::acquire_lock(int descriptor, Mode mode) {
  const int saved_errno = errno;
  const Holder caller{static_cast<uint32_t>(syscall(SYS_gettid)), mode == Mode::kReplace ? 1U : 0U,
                      descriptor};
  value_ = std::bit_cast<uint64_t>(caller);
  publish_entry();
  for (time_t deadline = 0; has_conflict(caller) && !is_nested(caller, entry_);) {
    if (deadline == 0) deadline = read_monotonic_seconds() + kTimeoutSeconds;
    if (read_monotonic_seconds() > deadline) break;
    if (mode == Mode::kUse) abandon_call();           // The replacement has priority.
    syscall(SYS_nanosleep, &kPollInterval, nullptr);  // This is no cancellation point.
    if (mode == Mode::kUse) publish_entry();
  }
  errno = saved_errno;
}

void DescriptorLock::publish_entry() {
  const size_t first_index = std::bit_cast<Holder>(value_).thread_id;
  for (size_t count = 0; count < entries.size(); ++count) {
    entry_ = &entries[(first_index + count) % entries.size()];
    if (uint64_t unused = 0; entry_->compare_exchange_strong(unused, value_)) return;
  }
  entry_ = nullptr;
}

void DescriptorLock::abandon_call() {
  if (uint64_t value = value_; entry_) entry_->compare_exchange_strong(value, 0);
  entry_ = nullptr;
}

void wait_for_calls_in_range(unsigned first, unsigned last) {
  for (const std::atomic<uint64_t>& entry : entries) {
    const auto holder = std::bit_cast<Holder>(entry.load());
    const auto descriptor = static_cast<unsigned>(holder.descriptor);
    if (holder.thread_id != 0 && holder.is_replacing == 0 && first <= descriptor &&
        descriptor <= last) {
      wait_for_calls(holder.descriptor);
    }
  }
}

int get_stream_descriptor(FILE* stream) {
  const int saved_errno = errno;
  const int descriptor = fileno_unlocked(stream);
  errno = saved_errno;
  return descriptor;
}

}  // namespace ldfs::preload
