#pragma once

#include "namespace/stored_attributes.h"

namespace ldfs {

// The root directory has these attributes until they are first changed.
inline constexpr uint32_t kInitialRootMode = S_IFDIR | S_ISVTX | ACCESSPERMS;

// A name in a directory, and the inode that has it, if any.
struct NamespaceEntry {
  EntryName name;
  Attributes attributes;
  Revision revision = 0;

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

// Finds entries for one user, and checks search permission on the way.
class PathResolver {
 public:
  // Without `trusts_base`, the user also needs search permission on all ancestors of a location's
  // base, because inode numbers can be guessed.
  PathResolver(StoreView& view, const User& user, bool trusts_base)
      : view_(view), user_(user), trusts_base_(trusts_base) {}

  // The last component need not exist.
  StatusOr<ResolvedPath> resolve_path(const Location& location, bool follows_last_link);
  StatusOr<NamespaceEntry> find_entry(const Location& location, bool follows_last_link);
  // Returns the directories from the parent of `entry` up to the root.
  StatusOr<std::vector<NamespaceEntry>> read_ancestors(const NamespaceEntry& entry);
  Status check_access(const NamespaceEntry& entry, uint32_t access_mask) const;

 private:
  StatusOr<NamespaceEntry> read_entry(const EntryName& name);
  StatusOr<NamespaceEntry> read_inode(InodeId inode);
  StatusOr<NamespaceEntry> read_base(const Location& location);
  StatusOr<NamespaceEntry> read_component(const NamespaceEntry& directory, const std::string& name);

  StoreView& view_;
  const User& user_;
  bool trusts_base_;
};

// Checks the length of a path or link target, and that it contains no NUL byte.
Status validate_path(std::string_view path);
// Fails with ENOENT unless `entry` exists.
Status check_existence(const NamespaceEntry& entry);
// Fails with ENOTDIR or EISDIR unless `entry` is a directory exactly if `is_directory`.
Status check_entry_type(const NamespaceEntry& entry, bool is_directory);

}  // namespace ldfs
