#include "fuse/client_thread.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace ldfs {

ClientThread::ClientThread(EventLoop& loop, int device) : pool_(loop, /*max_thread_count=*/1) {
  pool_.start_thread();
  pool_.submit([this, device] {
    if (unshare(CLONE_FILES) == 0) {
      // ThreadSanitizer orders a reply before the caller's next request by the device's number. So
      // it must see no close() of that number, which a placeholder also keeps from reuse.
      syscall(SYS_close, device);
      syscall(SYS_openat, AT_FDCWD, "/", O_PATH | O_CLOEXEC);
    }
    thread_id_ = static_cast<pid_t>(syscall(SYS_gettid));
    thread_id_.notify_one();
  });
  thread_id_.wait(-1);
}

}  // namespace ldfs
