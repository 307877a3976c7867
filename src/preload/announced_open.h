#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

#include "preload/jump_guard.h"
#include "preload/open_announcement.h"

namespace ldfs::preload {

// Announces an open of `path` until the end of the scope. It must be on the stack.
class AnnouncedOpen {
 public:
  explicit AnnouncedOpen(const char* path) {
    timespec time{};
    // Another library, such as libfaketime, may replace clock_gettime().
    if (syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &time) != 0) return;
    announcement_.path_address = reinterpret_cast<uintptr_t>(path);
    announcement_.start_time_ns = (time.tv_sec * 1'000'000'000) + time.tv_nsec;
    announcement_.magic = OpenAnnouncement::kMagic;
  }
  ~AnnouncedOpen() { abandon_call(); }

  void abandon_call() { announcement_.magic = 0; }

 private:
  volatile OpenAnnouncement announcement_;
  JumpGuard jump_guard_{*this};
};

}  // namespace ldfs::preload
