#pragma once

#include "namespace/records.h"

namespace ldfs {

// The root directory has these attributes until they are first changed.
inline constexpr uint32_t kInitialRootMode = S_IFDIR | S_ISVTX | ACCESSPERMS;

// A name in a directory, and the inode that has it, if any.
struct NamespaceEntry : InodeRecord {
  EntryName name;
  Revision revision = 0;  // Of the inode record, which each change of a link rewrites.
  // The entry was found by its inode, so the user may not know `name`.
  bool is_name_hidden = false;

  // For error messages.
  std::string describe() const {
    return is_name_hidden ? fmt::format("inode {}", get_inode()) : fmt::format("{:?}", name.name);
  }
  const InodeRecord& get_record() const { return *this; }
  bool exists() const { return revision != 0; }
  InodeId get_inode() const { return attributes.layout.inode; }
  EntryVersion get_version() const { return {get_inode(), revision}; }
};

struct ResolvedPath {
  NamespaceEntry entry;
  // The directory of `entry`. It does not exist() if the path is empty or ends in "." or "..".
  NamespaceEntry parent;
  bool has_trailing_slash = false;
};

InodeToken compute_inode_token(const ClusterKey& cluster_key, const Identity& holder,
                               InodeId inode);

// Finds entries for one user, and checks search permission on the way.
class PathResolver {
 public:
  // A location's base must be one that the user could reach by a path, unless `identity` may act
  // for any user. So the user needs search permission on all ancestors of a link, and also read
  // permission unless the location has its token.
  PathResolver(NamespaceView& view, const User& user, const ClusterKey& cluster_key,
               const Identity& identity)
      : view_(view), user_(user), cluster_key_(cluster_key), identity_(identity) {}

  // The last component need not exist.
  StatusOr<ResolvedPath> resolve_path(const Location& location, bool follows_last_link);
  StatusOr<NamespaceEntry> find_entry(const Location& location, bool follows_last_link);
  // Returns the directories from the parent of `entry` up to the root.
  StatusOr<std::vector<NamespaceEntry>> read_ancestors(const NamespaceEntry& entry);
  Status check_access(const NamespaceEntry& entry, uint32_t access_mask) const;
  // Checks no permission.
  StatusOr<NamespaceEntry> read_inode(InodeId inode);
  // Returns the entry `name`, which has `inode`.
  StatusOr<NamespaceEntry> read_linked_inode(EntryName name, InodeId inode);
  // The names that the paths have depended on so far, including absent ones.
  const std::vector<EntryName>& get_resolved_names() const { return resolved_names_; }
  // The highest revision at which one of those names was created.
  Revision get_max_name_revision() const { return max_name_revision_; }

 private:
  StatusOr<NamespaceEntry> read_base(const Location& location);
  Status check_ancestors(const NamespaceEntry& entry, uint32_t access_mask);
  StatusOr<NamespaceEntry> read_component(const NamespaceEntry& directory, const std::string& name);

  NamespaceView& view_;
  const User& user_;
  const ClusterKey& cluster_key_;
  const Identity& identity_;
  std::vector<EntryName> resolved_names_;
  Revision max_name_revision_ = 0;
};

// Checks the length of a path or link target, and that it contains no NUL byte.
Status validate_path(std::string_view path);
// Fails with ENOENT unless `entry` exists.
Status check_existence(const NamespaceEntry& entry);
// Fails with ENOTDIR or EISDIR unless `entry` is a directory exactly if `is_directory`.
Status check_entry_type(const NamespaceEntry& entry, bool is_directory);

}  // namespace ldfs
