// The record on a thread's stack that tells a mount when the thread's running open has started.
#pragma once

#include <cstddef>
#include <cstdint>

namespace ldfs::preload {

struct OpenAnnouncement {
  static constexpr uint64_t kMagic = 0x9d1f'c4a7'5be0'3286;
  // A mount searches this many bytes above the stack pointer. A signal frame is larger, so it never
  // finds the record of an interrupted call.
  static constexpr size_t kMaxStackDistance = 1024;

  uint64_t magic = 0;  // It is kMagic only while the call runs.
  uint64_t path_address = 0;
  int64_t start_time_ns = 0;  // Of CLOCK_BOOTTIME.
};

}  // namespace ldfs::preload
