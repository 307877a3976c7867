#pragma once

#include <deque>
#include <map>

#include "common/file_register.h"

namespace ldfs {

// No file has inode 0, so this register belongs to its group. It is part of the disk format.
inline constexpr InodeId kTruncateMarkerInode = make_register_inode(0);

// It names a marker's file in the members' WriteAges. Without a session, it takes no space in the
// applied table.
constexpr WriteId make_marker_id(InodeId inode) { return {.request_number = inode}; }

// A truncate to 0 bytes may leave no record of the file in a group that had none. That group
// commits a *marker* instead, which is a new version of kTruncateMarkerInode. To a delayed write of
// the file, the marker is the truncate's tombstone.
//
// The index does not name a marker's file. This table does, for the recent ones of a primary's
// epoch. The newest of the others conflicts with every file, and WriteAges::merge_markers_into()
// tells whether that refuses a write.
class TruncateMarkers {
 public:
  // `stored_version` is that of the last marker of the earlier epochs.
  explicit TruncateMarkers(Version stored_version) : unknown_version_(stored_version) {}

  void add_marker(InodeId inode, Version version) {
    versions_[inode] = version;
    markers_.emplace_back(inode, version);
    if (markers_.size() <= kMaxMarkerCount) return;
    const auto [oldest_inode, oldest_version] = markers_.front();
    markers_.pop_front();
    if (versions_.at(oldest_inode) != oldest_version) return;
    versions_.erase(oldest_inode);
    unknown_version_ = oldest_version;
  }

  // Returns the newest marker that may be of `inode`, or Version{} if there is none.
  Version get_version(InodeId inode) const {
    const auto found = versions_.find(inode);
    return found == versions_.end() ? unknown_version_ : found->second;
  }

 private:
  static constexpr size_t kMaxMarkerCount = 4096;

  Version unknown_version_;
  std::map<InodeId, Version> versions_;
  std::deque<std::pair<InodeId, Version>> markers_;  // In version order.
};

}  // namespace ldfs
