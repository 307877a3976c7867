#pragma once

#include <deque>

#include "namespace/cache/namespace_overlay.h"

namespace ldfs {

// The inode below which the servers have the frame of every creation. It is also a key of the
// namespace, so that each later leader knows a lower bound, whichever frames its cache retains.
class StoredInodeLimit {
 public:
  // `end_offset` is that of the last frame that `overlay` shows.
  StoredInodeLimit(const NamespaceOverlay& overlay, uint64_t end_offset);

  InodeId get_limit() const { return limit_; }
  // Returns the write that brings the key up to date, if it needs one.
  WriteSet take_key_update();
  // The frames below `end_offset` have all transactions of the overlay.
  void add_frame(uint64_t end_offset);
  void set_stored_offset(uint64_t offset);

 private:
  struct FrameLimit {
    uint64_t end_offset = 0;
    InodeId next_inode = 0;
  };

  InodeId read_next_inode() const;

  const NamespaceOverlay& overlay_;
  InodeId key_limit_;
  InodeId limit_;
  std::deque<FrameLimit> unstored_frames_;  // Those that have allocated inodes.
};

}  // namespace ldfs
