#pragma once

#include <sys/uio.h>

#include <optional>

#include "preload/attachment.h"
#include "preload/protocol.h"

namespace ldfs::preload {

// The arguments of preadv2() or pwritev2(), of which the other calls are special cases.
struct IoCall {
  Operation operation{};
  int descriptor = -1;
  const iovec* vectors = nullptr;
  int vector_count = 0;
  std::optional<off_t> offset;  // Without it, the call uses and advances the kernel's file offset.
  int flags = 0;
};

// A write at the file offset, which the kernel runs; see kAnnounceWrite.
struct KernelWrite {
  const IoCall& call;
  Attachment* attachment = nullptr;    // Set by try_transfer() if the call needs an announcement.
  std::optional<uint32_t> slot_index;  // Whose mutex the thread holds.
  bool is_announced = false;
  size_t length = 0;
  // A signal handler's write ends the announcement of the call that it interrupts, and renews it.
  KernelWrite* interrupted_write = nullptr;
  bool is_interrupted = false;
  WriteResult result;

  // Call it before the system call. Leaves errno alone.
  void announce_call();
  // Takes the result and errno of the system call, and returns those for the program.
  ssize_t finish_call(ssize_t count);
  // For a JumpGuard.
  void abandon_call() { finish_call(-1); }

 private:
  void lock_slot();
  void send_announcement();
  // Ends the announcement, sets `result`, and takes the lost bytes off the file offset. Returns
  // false, with errno set, if their number is unknown.
  bool collect_result();
  ssize_t correct_count(ssize_t count);
};

// Reads or writes through the mount process, with the result and errno of the system call. Returns
// nothing, and leaves errno alone, if the call is for the kernel, which gives the usual errors for
// invalid arguments.
std::optional<ssize_t> try_transfer(const IoCall& call, KernelWrite& kernel_write);

// Takes the kernel's result of a read. If `count` is short because a part of the call failed on a
// mount, restores the file offset and returns -1 with that error. Otherwise returns `count`.
ssize_t check_short_read(const IoCall& call, ssize_t count);

// After the kernel has failed a write or a truncate, returns whether the mount asks for its
// repetition. Leaves errno alone.
bool should_repeat_write(int descriptor);

// Whether `descriptor` is a file on a mount, open for `operation`. Leaves errno alone.
bool is_on_mount(Operation operation, int descriptor);

// The kernel ends a copy at its cached size of the source, which these writes do not update.
// Returns false, with errno set, if `descriptor` is on a mount and its size is unavailable.
bool refresh_cached_size(int descriptor);

}  // namespace ldfs::preload
