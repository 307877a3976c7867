#include "fuse/client_thread.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace ldfs {

ClientThread::ClientThread(EventLoop& loop, int device) : pool_(loop, /*max_thread_count=*/1) {
  pool_.submit([this, device] {
    if (unshare(CLONE_FILES) == 0) close(device);
    thread_id_ = static_cast<pid_t>(syscall(SYS_gettid));
    thread_id_.notify_one();
  });
  thread_id_.wait(-1);
}

}  // namespace ldfs
