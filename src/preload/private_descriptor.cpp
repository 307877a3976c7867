#include "preload/private_descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <ctime>

#include "preload/jump_guard.h"
#include "preload/mount_lookup.h"
#include "preload/protocol.h"

namespace ldfs::preload {

// The device numbers and the inode.
using FileId = std::array<uint64_t, 3>;

// An entry of the process's table.
struct Duplicate {
  static constexpr pthread_t kFree = 0;
  static constexpr pthread_t kInUse = 1;
  static constexpr pthread_t kFinished = 2;  // It stays open until no fork() is running.

  // One of those, or the thread that is opening or closing it.
  std::atomic<pthread_t> state = kFree;
  std::atomic<int> descriptor = -1;
  int original = -1;  // The program's descriptor.
  FileId file_id{};
  uint32_t announcement_id = 0;  // The result of kAnnounceDuplicate.
};

namespace {

// Programs choose lower numbers themselves.
constexpr int kMinDescriptor = 32;

constinit std::array<Duplicate, 2 * kSlotCount> duplicates;

// fork() copies the descriptors before the memory, so its child would keep a duplicate that is
// closed in between. A call cannot wait for fork(), whose handlers may need a lock of its caller.
std::atomic<int> running_fork_count = 0;

FileId read_file_id(int descriptor) {
  struct statx status{};
  statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  return {status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
}

// Returns null if the table is full.
Duplicate* create_duplicate(int original, uint32_t announcement_id) {
  for (Duplicate& duplicate : duplicates) {
    pthread_t state = Duplicate::kFree;
    if (!duplicate.state.compare_exchange_strong(state, pthread_self())) continue;
    const int descriptor = fcntl(original, F_DUPFD_CLOEXEC, kMinDescriptor);
    // The program has closed any other duplicate that had this number.
    for (Duplicate& other : duplicates) {
      if (int number = descriptor; other.descriptor == number)
        other.descriptor.compare_exchange_strong(number, -1);
    }
    duplicate.announcement_id = announcement_id;
    duplicate.original = original;
    duplicate.file_id = read_file_id(descriptor);
    duplicate.descriptor = descriptor;
    duplicate.state = Duplicate::kInUse;
    return &duplicate;
  }
  return nullptr;
}

// Returns -1 if the program has closed or replaced the descriptor. dup2() clears FD_CLOEXEC.
int verify_descriptor(Duplicate& duplicate) {
  const int descriptor = duplicate.descriptor;
  if (fcntl(descriptor, F_GETFD) == FD_CLOEXEC && read_file_id(descriptor) == duplicate.file_id)
    return descriptor;
  return duplicate.descriptor = -1;
}

// The owner of this query is the description, so the process's own locks conflict too.
bool has_fcntl_lock(int descriptor) {
  struct flock lock{.l_type = F_WRLCK};
  return fcntl(descriptor, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

void close_descriptor(Duplicate& duplicate) {
  const int descriptor = verify_descriptor(duplicate);
  const DuplicateEnd end{.announcement_id = duplicate.announcement_id, .descriptor = descriptor};
  if (descriptor < 0 && has_anonymous_device(duplicate.original) &&
      read_file_id(duplicate.original) == duplicate.file_id) {
    ioctl(duplicate.original, kEndDuplicate, &end);
  }
  // The ioctl fails if dup2() came first, or after a change of the user. The duplicate of a locked
  // file then stays open.
  const bool may_close =
      (has_anonymous_device(descriptor) && ioctl(descriptor, kEndDuplicate, &end) == 0) ||
      !has_fcntl_lock(descriptor);
  verify_descriptor(duplicate);
  // Unlike close(), this is no cancellation point.
  if (duplicate.descriptor.exchange(-1) >= 0 && may_close) syscall(SYS_close, descriptor);
  duplicate.state = Duplicate::kFree;
}

void close_if_finished(Duplicate& duplicate) {
  const int saved_errno = errno;
  for (pthread_t state = Duplicate::kFinished;
       running_fork_count == 0 && duplicate.state.compare_exchange_strong(state, pthread_self());) {
    if (running_fork_count == 0) {
      close_descriptor(duplicate);
      break;
    }
    duplicate.state = Duplicate::kFinished;
  }
  errno = saved_errno;
}

// The wait is limited, because a signal handler or a paused mount can stop the other thread.
void prepare_fork() {
  constexpr timespec kPollInterval{.tv_nsec = 100'000};
  int remaining_poll_count = 10'000;
  ++running_fork_count;
  for (const Duplicate& duplicate : duplicates) {
    while (duplicate.state > Duplicate::kFinished && duplicate.state != pthread_self() &&
           remaining_poll_count-- > 0) {
      syscall(SYS_nanosleep, &kPollInterval, nullptr);
    }
  }
}

void finish_fork_in_parent() {
  --running_fork_count;
  for (Duplicate& duplicate : duplicates) close_if_finished(duplicate);
}

void finish_fork_in_child() {
  running_fork_count = 0;
  for (Duplicate& duplicate : duplicates) {
    duplicate.announcement_id = 0;  // The parent's duplicate remains.
    if (duplicate.state != Duplicate::kFree) close_descriptor(duplicate);
  }
}

[[gnu::constructor]] void register_fork_handlers() {
  pthread_atfork(prepare_fork, finish_fork_in_parent, finish_fork_in_child);
}

}  // namespace

int PrivateDescriptor::open_duplicate() {
  const int announcement_id = ioctl(original_, kAnnounceDuplicate);
  if (announcement_id <= 0) return -1;
  run_without_handlers([&] { duplicate_ = create_duplicate(original_, announcement_id); });
  if (duplicate_ && duplicate_->descriptor >= 0) return duplicate_->descriptor;
  const DuplicateEnd end{.announcement_id = static_cast<uint32_t>(announcement_id)};
  ioctl(original_, kEndDuplicate, &end);
  return -1;
}

void PrivateDescriptor::close_duplicate() {
  if (!duplicate_) return;
  // After a longjmp() out of this function, the entry can have any state.
  if (const pthread_t state = duplicate_->state;
      state == Duplicate::kInUse || state == pthread_self()) {
    duplicate_->state = Duplicate::kFinished;
  }
  close_if_finished(*duplicate_);
  duplicate_ = nullptr;
}

int PrivateDescriptor::choose_descriptor() const {
  const int saved_errno = errno;
  const int descriptor = duplicate_ ? verify_descriptor(*duplicate_) : -1;
  errno = saved_errno;
  return descriptor >= 0 ? descriptor : original_;
}

template <typename Call>
auto PrivateDescriptor::run_system_call(Call call) const {
  const int descriptor = choose_descriptor();
  const auto result = call(descriptor);
  // After these errors, the call has had no effect.
  const bool may_be_other_file =
      result < 0 &&
      (errno == EBADF || errno == ENOTTY || errno == ESPIPE || errno == EXDEV || errno == ENXIO);
  return may_be_other_file && choose_descriptor() != descriptor ? call(original_) : result;
}

int PrivateDescriptor::run_ioctl(unsigned command, void* argument) const {
  return run_system_call([=](int descriptor) { return ioctl(descriptor, command, argument); });
}

off_t PrivateDescriptor::run_lseek(off_t offset, int whence) const {
  return run_system_call([=](int descriptor) { return lseek(descriptor, offset, whence); });
}

}  // namespace ldfs::preload
