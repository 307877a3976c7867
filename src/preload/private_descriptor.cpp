#include "preload/private_descriptor.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <utility>

#include "preload/mount_lookup.h"
#include "preload/protocol.h"

namespace ldfs::preload {
namespace {

// Programs choose lower numbers themselves.
constexpr int kMinDescriptor = 32;

std::array<std::atomic<int>, 2 * kSlotCount> duplicates;  // An unused entry is 0.

// fork() copies the descriptors and the memory at different times, so it holds this exclusively.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;

// Excludes fork() and signal handlers, whose close() would take an announcement.
class CriticalSection {
 public:
  CriticalSection() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &saved_mask_);
    is_locked_ = pthread_rwlock_rdlock(&fork_lock) == 0;  // It fails in a handler during fork().
  }
  CriticalSection(const CriticalSection&) = delete;
  CriticalSection& operator=(const CriticalSection&) = delete;
  ~CriticalSection() {
    if (is_locked_) pthread_rwlock_unlock(&fork_lock);
    pthread_sigmask(SIG_SETMASK, &saved_mask_, nullptr);
  }

 private:
  sigset_t saved_mask_{};
  bool is_locked_ = false;
};

// Unlike close(), this is no cancellation point.
void close_descriptor(int descriptor) { syscall(SYS_close, descriptor); }

bool announce_close(int descriptor) {
  return has_anonymous_device(descriptor) && ioctl(descriptor, kAnnouncePrivateClose) == 0;
}

// The owner of this query is the description, so the process's own locks conflict too.
bool has_fcntl_lock(int descriptor) {
  struct flock lock{.l_type = F_WRLCK};
  return fcntl(descriptor, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

void close_inherited_duplicates() {
  pthread_rwlock_init(&fork_lock, nullptr);
  for (std::atomic<int>& entry : duplicates) {
    if (const int descriptor = entry.exchange(0); descriptor > 0) {
      announce_close(descriptor);
      close_descriptor(descriptor);
    }
  }
}

[[gnu::constructor]] void register_fork_handler() {
  pthread_atfork([] { pthread_rwlock_wrlock(&fork_lock); },
                 [] { pthread_rwlock_unlock(&fork_lock); }, close_inherited_duplicates);
}

}  // namespace

int PrivateDescriptor::open_duplicate(int descriptor) {
  // execve() would close the duplicate without an announcement.
  if (ioctl(descriptor, kHasProcessLock) != 0) return -1;
  const CriticalSection section;
  for (std::atomic<int>& entry : duplicates) {
    if (int unused = 0; entry.compare_exchange_strong(unused, -1)) {
      entry_ = &entry;
      return entry = fcntl(descriptor, F_DUPFD_CLOEXEC, kMinDescriptor);
    }
  }
  return -1;
}

void PrivateDescriptor::close_duplicate() {
  if (!entry_) return;
  const int saved_errno = errno;
  const CriticalSection section;
  const int descriptor = *entry_;
  // The announcement fails if dup2() came first, or after a change of the user. The duplicate of a
  // locked file then stays open.
  const bool may_close =
      descriptor < 0 || announce_close(descriptor) || !has_fcntl_lock(descriptor);
  std::atomic<int>* const entry = std::exchange(entry_, nullptr);
  if (may_close && entry->exchange(0) > 0) close_descriptor(descriptor);
  errno = saved_errno;
}

}  // namespace ldfs::preload
