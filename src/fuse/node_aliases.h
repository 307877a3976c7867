#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "fuse/caller.h"
#include "protocol/namespace_messages.h"

namespace ldfs {

// Gives an inode that another node has moved a second, temporary node id.
//
// If the lookups of a rename's source and target give one node id, the kernel takes them for hard
// links and reports success without a request. And during a rename, it fails the lookup of a
// directory that it knows under another parent.
class NodeAliases {
 public:
  // For a caller that is known to be in a rename. Requests with this bit apply to the inode.
  static constexpr uint64_t kRenameAlias = uint64_t{1} << 62U;
  // For an unidentified caller. Requests with this bit get ESTALE, and the kernel repeats its
  // lookups. A rename sends none for its target.
  static constexpr uint64_t kStaleAlias = uint64_t{1} << 63U;

  explicit NodeAliases(CallerReader& callers) : callers_(callers) {}

  // Returns the bit to add to the node id for a lookup of `location`, or 0.
  Task<uint64_t> choose_alias(pid_t thread_id, Location location, Attributes attributes);
  // After a request with kStaleAlias.
  void record_refusal(pid_t thread_id) { get_lookups(thread_id) = {}; }
  void record_rename(pid_t thread_id, const Location& source, const Location& target);
  // For a directory that the kernel gets or loses.
  void add_directory(InodeId inode, InodeId parent) { parents_[inode] = parent; }
  void remove_directory(InodeId inode) { parents_.erase(inode); }

 private:
  struct Lookup {
    Location location;
    InodeId inode = 0;
    uint64_t alias = 0;
  };
  using Lookups = std::array<Lookup, 2>;  // The last distinct ones, the newest first.

  void add_lookup(pid_t thread_id, Lookup lookup);
  Lookups& get_lookups(pid_t thread_id);

  CallerReader& callers_;
  absl::flat_hash_map<InodeId, InodeId> parents_;  // Of the kernel's directories.
  // The first becomes the second when it is full, which drops the threads that have exited.
  absl::flat_hash_map<pid_t, Lookups> lookups_;
  absl::flat_hash_map<pid_t, Lookups> older_lookups_;
};

}  // namespace ldfs
