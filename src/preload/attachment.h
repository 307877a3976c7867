// A process's attachments to mounts. Nothing here locks, allocates or keeps a descriptor open, so
// it is safe in signal handlers and after fork().
#pragma once

#include <atomic>
#include <optional>

#include "preload/protocol.h"

namespace ldfs::preload {

// Zero bytes are a valid initial state.
class Attachment {
 public:
  // Returns the attachment to the mount of `descriptor`, a regular file on `device`, attaching if
  // necessary. Returns null if it is not an ldfs mount.
  static Attachment* find_or_create(int descriptor, uint32_t device);

  const RegionToken& get_token() const { return token_; }
  char* get_slot(uint32_t index) const { return region_ + index * kSlotStride; }
  // Also returns nothing without a region.
  std::optional<uint32_t> acquire_slot();
  void release_slot(uint32_t index);
  // For a device number that now belongs to another mount. The region stays mapped, because other
  // threads may be using it.
  void invalidate() { device_ = kInvalidDevice; }

 private:
  static constexpr uint32_t kInvalidDevice = UINT32_MAX;

  std::atomic<uint32_t> device_;  // 0 if the entry is unused.
  std::atomic<uint32_t> busy_slot_mask_;
  std::atomic<bool> is_other_file_system_;
  std::atomic<char*> region_;  // Set after `token_`.
  RegionToken token_;
};

}  // namespace ldfs::preload
