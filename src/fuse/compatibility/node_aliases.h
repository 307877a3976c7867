#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "fuse/compatibility/caller.h"
#include "protocol/namespace_messages.h"

namespace ldfs {

// Gives an inode that another node has moved a second, temporary node id.
//
// If the lookups of a rename's source and target give one node id, the kernel takes them for hard
// links and reports success without a request. And during a rename, it fails the lookup of a
// directory that it knows under another parent.
//
// It also decrements its cached link count after the removal of a name, even if it has discarded
// each reply that counted that name, and link() refuses a count of 0. So the removal of one of
// several names gets an alias, whose count nothing uses, if the kernel has not cached that name.
class NodeAliases {
 public:
  // For a caller that is known to be in a rename or unlink. Requests with this bit apply to the
  // inode.
  static constexpr uint64_t kRenameAlias = uint64_t{1} << 62U;
  // For the target of a rename whose source has kRenameAlias. A rename sends no request for it.
  static constexpr uint64_t kTargetAlias = uint64_t{1} << 63U;
  static constexpr uint64_t kAliasMask = kRenameAlias | kTargetAlias;

  explicit NodeAliases(CallerReader& callers) : callers_(callers) {}

  // Returns the bit to add to the node id for a lookup of `location`, or 0. An unidentified caller
  // that may be in a rename gets ESTALE instead, on which the kernel repeats the call's lookups.
  // `known_call` may be unidentified unless the inode has several names.
  Task<StatusOr<uint64_t>> choose_alias(pid_t thread_id, Location location, Attributes attributes,
                                        SystemCall known_call);
  // For any other request than a lookup. A rename sends none between those of its two names.
  void remove_lookups(pid_t thread_id);
  void record_rename(const Location& source, const Location& target);
  // For a directory entry that the kernel gets or loses. remove_name() returns its inode, or 0.
  void add_name(const Location& location, const Attributes& attributes);
  InodeId remove_name(const Location& location);
  // For an inode that the kernel has forgotten.
  void remove_inode(InodeId inode);
  // Returns the inode that the kernel has under `location`, or 0.
  InodeId find_inode(const Location& location) const;

 private:
  struct Lookup {
    Location location;
    InodeId inode = 0;
    uint64_t alias = 0;
  };
  using Lookups = std::array<Lookup, 2>;  // The last distinct ones, the newest first.

  using Name = std::pair<InodeId, std::string>;  // The first is the directory.

  // Whether `call` may remove the name that it looks up after `previous`, and leave another one.
  bool may_remove_extra_link(const SystemCall& call, const Attributes& attributes,
                             const Lookup& previous) const;
  void add_name(const Location& location, InodeId inode);
  void add_lookup(pid_t thread_id, Lookup lookup);
  Lookups& get_lookups(pid_t thread_id);

  CallerReader& callers_;
  absl::flat_hash_map<InodeId, InodeId> parents_;  // Of the kernel's directories.
  // The kernel's directory entries. An inode's former names may be among them.
  absl::flat_hash_map<Name, InodeId> inodes_;
  absl::flat_hash_map<InodeId, std::vector<Name>> names_;
  // The first becomes the second when it is full, which drops the threads that have exited.
  absl::flat_hash_map<pid_t, Lookups> lookups_;
  absl::flat_hash_map<pid_t, Lookups> older_lookups_;
};

}  // namespace ldfs
