#include "preload/slot.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <utility>

#include "preload/jump_guard.h"
#include "preload/kernel_io.h"
#include "preload/queue.h"

namespace ldfs::preload {
namespace {

// The outermost isolated call that defers no handlers. Another TLS model could allocate memory.
[[gnu::tls_model("initial-exec")]] constinit thread_local Slot* interruptible_slot = nullptr;

// The kernel gives a process's signal to its main thread, unless that blocks it, and programs rely
// on that. Among the other threads it chooses any.
bool can_defer_signals() {
  if (syscall(SYS_gettid) != getpid()) return true;
  struct statx status;  // The directory has two links, and one for each thread.
  return statx(AT_FDCWD, "/proc/self/task", 0, STATX_NLINK, &status) == 0 && status.stx_nlink == 3;
}

// As sigprocmask(), with sets as in QueueControl. Returns the previous mask.
uint64_t change_signal_mask(int how, uint64_t signals) {
  uint64_t previous_signals = 0;
  syscall(SYS_rt_sigprocmask, how, &signals, &previous_signals, sizeof(signals));
  return previous_signals;
}

// Returns the signals that have a handler and are not blocked, except for faults.
uint64_t find_caught_signals() {
  constexpr std::array kFaults = {SIGSEGV, SIGBUS, SIGSYS, SIGTRAP};
  uint64_t signals = 0;
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action{};
    if (std::ranges::count(kFaults, number) == 0 && sigaction(number, nullptr, &action) == 0 &&
        action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN) {
      signals |= uint64_t{1} << (number - 1);
    }
  }
  return signals & ~change_signal_mask(SIG_BLOCK, 0);
}

// Returns nothing for a descriptor that cannot be a file on a mount.
std::optional<DescriptorState> read_descriptor_state(int descriptor) {
  // This reads cached attributes, and sends no request to any file system. FUSE has major number 0.
  struct statx status;
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO | STATX_SIZE,
            &status) != 0 ||
      !S_ISREG(status.stx_mode) || status.stx_dev_major != 0) {
    return std::nullopt;
  }
  return DescriptorState{status.stx_dev_minor, status.stx_ino, fcntl(descriptor, F_GETFL),
                         status.stx_size >= kMinSentinel};
}

}  // namespace

Attachment* find_attachment(Operation operation, int descriptor, DescriptorState& state) {
  state = read_descriptor_state(descriptor).value_or(DescriptorState{.status_flags = -1});
  const int excluded_mode = operation == Operation::kWrite ? O_RDONLY : O_WRONLY;
  if (state.status_flags < 0 || (state.status_flags & O_PATH) != 0 ||
      (state.status_flags & O_ACCMODE) == excluded_mode) {
    return nullptr;
  }
  return Attachment::find_or_create(descriptor, state.device);
}

Slot::Slot(Operation operation, int descriptor, Attachment* attachment,
           const DescriptorState& state)
    : operation_(operation), descriptor_(descriptor), state_(state), attachment_(attachment) {
  const std::optional<uint32_t> index = attachment_ ? attachment_->acquire_slot() : std::nullopt;
  index_ = index.value_or(0);
  if (!index) attachment_ = nullptr;
}

void Slot::abandon_call() {
  const int saved_errno = errno;  // As after a system call, a deferred handler cannot replace it.
  if (interruptible_slot == this) interruptible_slot = nullptr;
  if (std::exchange(has_duplicate_, false)) close_duplicate();
  lock_.abandon_call();
  if (deferred_signals_ != 0) get_control().deferred_signals = 0;
  if (attachment_ && !is_abandoned_) std::exchange(attachment_, nullptr)->release_slot(index_);
  if (deferred_signals_ != 0) change_signal_mask(SIG_UNBLOCK, std::exchange(deferred_signals_, 0));
  errno = saved_errno;
}

void move_interrupted_call(int descriptor) {
  Slot* const slot = interruptible_slot;
  if (!slot || slot->descriptor_ != descriptor || slot->process_id_ != getpid()) return;
  if (slot->is_single_transfer_ && slot->get_appended_end() != 0) {  // It has finished.
    slot->update_file_offset();
    return;
  }
  if (!slot->needs_duplicate_) return;
  constexpr int kMinDescriptor = 32;  // Programs choose lower numbers themselves.
  const int saved_errno = errno;
  if (const int duplicate = fcntl(descriptor, F_DUPFD_CLOEXEC, kMinDescriptor); duplicate >= 0) {
    slot->descriptor_ = duplicate;
    slot->has_duplicate_ = true;
    slot->process_id_ = 0;
  }
  errno = saved_errno;
}

// The process may have taken an fcntl lock since the handler's close, and must keep it.
void Slot::close_duplicate() const {
  run_without_handlers([&] {
    if (!is_descriptor_unchanged()) return;
    ioctl(descriptor_, kAnnounceDuplicateClose);
    syscall(SYS_close, descriptor_.load());
  });
}

bool Slot::isolate_call(size_t length, bool needs_duplicate) {
  is_single_transfer_ = length <= kSlotSize;
  needs_duplicate_ = needs_duplicate;
  get_control().appended_end_offset = 0;
  lock_.acquire_lock(descriptor_, DescriptorLock::Mode::kUse);
  if (can_defer_signals()) {
    get_control().deferred_signals = deferred_signals_ = find_caught_signals();
    change_signal_mask(SIG_BLOCK, deferred_signals_);
  } else if (!interruptible_slot) {
    process_id_ = getpid();
    interruptible_slot = this;
  }
  should_restart_call_ = !is_descriptor_unchanged();
  return !should_restart_call_;
}

void Slot::update_file_offset() {
  if (!needs_offset_update_ || get_appended_end() == 0) return;
  run_without_handlers([&] {
    if (needs_offset_update_.exchange(false) && is_descriptor_unchanged())
      lseek(descriptor_, static_cast<off_t>(get_appended_end()), SEEK_SET);
  });
}

bool Slot::is_descriptor_unchanged() const {
  const int saved_errno = errno;
  const std::optional<DescriptorState> state = read_descriptor_state(descriptor_);
  errno = saved_errno;
  return state && state->device == state_.device && state->inode == state_.inode &&
         state->status_flags == state_.status_flags;
}

ssize_t Slot::transfer_list(std::span<const ListRange> ranges, MemoryCursor memory,
                            bool is_append) {
  const QueueStep step{.token = attachment_->get_token(),
                       .inode = state_.inode,
                       .operation = operation_,
                       .slot_index = static_cast<uint8_t>(index_),
                       .is_append = static_cast<uint8_t>(is_append)};
  Queue queue(descriptor_, step, attachment_->get_slot(index_), ranges, memory);
  // After a longjmp(), this runs before the guard of the slot.
  struct CallEnd {
    Slot& slot;
    Queue& queue;

    void abandon_call() const {
      queue.abandon_call();
      slot.is_abandoned_ = queue.has_running_transfers();
    }
  } end{*this, queue};
  const JumpGuard guard(end);
  const ssize_t result = queue.run_call();
  has_transferred_ |= queue.has_transferred();
  is_abandoned_ = queue.has_running_transfers();
  return result;
}

bool Slot::should_use_kernel() {
  const bool is_other_mount = errno == ENXIO || errno == ENOTTY;
  if (errno == EXDEV || (is_other_mount && (has_transferred_ || !is_descriptor_unchanged()))) {
    errno = EBADF;
    return !has_transferred_;
  }
  if (is_other_mount) attachment_->invalidate();
  // The kernel refuses ioctls, but not I/O, to a process that inherited another user's descriptor.
  return is_other_mount || (errno == EACCES && !has_transferred_);
}

}  // namespace ldfs::preload
