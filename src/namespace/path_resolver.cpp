#include "namespace/path_resolver.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <cstring>

#include "namespace/links.h"
#include "namespace/permissions.h"
#include "protocol/cryptography.h"

namespace ldfs {
namespace {

// Pushes the components of `path` so that the first is on top. A leading slash is one of them.
void push_components(const std::string& path, std::vector<std::string>& stack) {
  const std::vector<std::string> components = absl::StrSplit(path, '/', absl::SkipEmpty());
  stack.insert(stack.end(), components.rbegin(), components.rend());
  if (path.starts_with('/')) stack.emplace_back("/");
}

bool is_entry_name(const std::string& component) {
  return component != "/" && component != "." && component != "..";
}

}  // namespace

Status validate_path(std::string_view path) {
  if (path.size() > kMaxPathLength) {
    return make_error(ENAMETOOLONG, "the path has {} bytes; the limit is {}", path.size(),
                      kMaxPathLength);
  }
  if (path.find('\0') == std::string_view::npos) return OkStatus();
  return make_error(EINVAL, "the path contains a NUL byte");
}

Status check_existence(const NamespaceEntry& entry) {
  if (entry.exists()) return OkStatus();
  return make_error(ENOENT, "no such file or directory: {:?}", entry.name.name);
}

Status check_entry_type(const NamespaceEntry& entry, bool is_directory) {
  if (entry.attributes.is_directory() == is_directory) return OkStatus();
  if (is_directory) return make_error(ENOTDIR, "{} is not a directory", entry.describe());
  return make_error(EISDIR, "{} is a directory", entry.describe());
}

InodeToken compute_inode_token(const ClusterKey& cluster_key, const Identity& holder,
                               InodeId inode) {
  if (holder.role != Role::kUser) return 0;
  const Key signature = sign_values(cluster_key.key, "inode token", holder, inode);
  InodeToken token = 0;
  std::memcpy(&token, signature.data(), sizeof(token));
  return token;
}

StatusOr<ResolvedPath> PathResolver::resolve_path(const Location& location,
                                                  bool follows_last_link) {
  LDFS_RETURN_IF_ERROR(validate_path(location.path));
  StatusOr<NamespaceEntry> base = read_base(location);
  LDFS_RETURN_IF_ERROR(base.status());
  ResolvedPath path{.entry = *std::move(base), .has_trailing_slash = location.path.ends_with('/')};
  std::vector<std::string> components;
  push_components(location.path, components);

  for (size_t link_count = 0; !components.empty();) {
    const std::string component = std::move(components.back());
    components.pop_back();
    StatusOr<NamespaceEntry> child = read_component(path.entry, component);
    LDFS_RETURN_IF_ERROR(child.status());
    if (!child->attributes.is_symbolic_link() || (components.empty() && !follows_last_link)) {
      path.parent = std::exchange(path.entry, *std::move(child));
      if (!is_entry_name(component)) path.parent = {};
    } else if (++link_count > kMaxSymbolicLinks) {
      return make_error(ELOOP, "the path has more than {} symbolic links", kMaxSymbolicLinks);
    } else {
      push_components(child->attributes.link_target, components);
    }
  }
  if (path.has_trailing_slash && path.entry.exists()) {
    LDFS_RETURN_IF_ERROR(check_entry_type(path.entry, /*is_directory=*/true));
  }
  return path;
}

StatusOr<NamespaceEntry> PathResolver::find_entry(const Location& location,
                                                  bool follows_last_link) {
  StatusOr<ResolvedPath> path = resolve_path(location, follows_last_link);
  LDFS_RETURN_IF_ERROR(path.status());
  LDFS_RETURN_IF_ERROR(check_existence(path->entry));
  return std::move(path->entry);
}

StatusOr<std::vector<NamespaceEntry>> PathResolver::read_ancestors(const NamespaceEntry& entry) {
  const bool is_leaf = entry.exists() && !entry.attributes.is_directory();
  const size_t max_ancestor_count = kMaxDirectoryDepth + (is_leaf ? 1 : 0);
  std::vector<NamespaceEntry> ancestors;
  for (InodeId inode = entry.name.parent; inode != 0; inode = ancestors.back().name.parent) {
    if (ancestors.size() == max_ancestor_count) {
      return make_error(ENAMETOOLONG, "a directory is more than {} levels below the root",
                        kMaxDirectoryDepth);
    }
    StatusOr<NamespaceEntry> ancestor = read_inode(inode);
    LDFS_RETURN_IF_ERROR(ancestor.status());
    ancestors.push_back(*std::move(ancestor));
  }
  return ancestors;
}

Status PathResolver::check_access(const NamespaceEntry& entry, uint32_t access_mask) const {
  const Attributes& attributes = entry.attributes;
  if (has_access(user_, attributes, access_mask)) return OkStatus();
  return make_error(EACCES, "permission denied for uid {} on {} (mode {:04o}, uid {}, gid {})",
                    user_.uid, entry.describe(), attributes.mode & ALLPERMS, attributes.uid,
                    attributes.gid);
}

StatusOr<NamespaceEntry> PathResolver::read_inode(InodeId inode) {
  auto stored = read_record<InodeRecord>(view_, make_key(KeyKind::kInode, inode));
  LDFS_RETURN_IF_ERROR(stored.status());
  if (!stored->exists()) {
    if (inode != kRootInode) return make_error(ENOENT, "inode {} does not exist", inode);
    *stored = {{{.layout = {kRootInode}, .mode = kInitialRootMode}, {0, "/"}},
               kInitialNamespaceRevision};
  }
  NamespaceEntry entry{std::move(stored->value),
                       {},
                       stored->revision,
                       /*is_name_hidden=*/inode != kRootInode};
  if (entry.entry_revision != 0) entry.revision = entry.entry_revision;
  entry.name = entry.first_link;
  entry.attributes.is_unlinked = entry.first_link.name.empty();
  entry.attributes.has_extended_attributes = entry.extended_attribute_bytes != 0;
  return entry;
}

StatusOr<NamespaceEntry> PathResolver::read_linked_inode(EntryName name, InodeId inode) {
  StatusOr<NamespaceEntry> entry = read_inode(inode);
  if (get_errno(entry.status()) == ENOENT) {
    return make_error(EIO, "the namespace lacks inode {} of entry {:?}", inode, name.name);
  }
  LDFS_RETURN_IF_ERROR(entry.status());
  entry->name = std::move(name);
  entry->is_name_hidden = false;
  return entry;
}

StatusOr<NamespaceEntry> PathResolver::read_base(const Location& location) {
  if (location.base == 0) {
    return location.path.empty() ? make_error(ENOENT, "the path is empty") : read_inode(kRootInode);
  }
  StatusOr<NamespaceEntry> base = read_inode(location.base);
  if (!base.ok() || identity_.role != Role::kUser) return base;
  if (base->attributes.is_unlinked && base->attributes.uid != user_.uid) {
    return make_error(ENOENT, "inode {} does not exist", location.base);
  }
  const bool has_token =
      location.base_token != 0 &&
      location.base_token == compute_inode_token(cluster_key_, identity_, location.base);
  const uint32_t access_mask = has_token ? X_OK : R_OK | X_OK;
  Status status = check_ancestors(*base, access_mask);
  if (!status.ok() && base->attributes.extra_link_count != 0) {
    const StatusOr<std::vector<EntryName>> links = list_extra_links(view_, location.base);
    LDFS_RETURN_IF_ERROR(links.status());
    for (const EntryName& link : *links) {
      if (status.ok() || link.parent == base->name.parent) continue;
      base->name = link;
      status = check_ancestors(*base, access_mask);
    }
  }
  LDFS_RETURN_IF_ERROR(status);
  return base;
}

Status PathResolver::check_ancestors(const NamespaceEntry& entry, uint32_t access_mask) {
  const auto ancestors = read_ancestors(entry);
  LDFS_RETURN_IF_ERROR(ancestors.status());
  for (const NamespaceEntry& ancestor : *ancestors) {
    if (has_access(user_, ancestor.attributes, access_mask)) continue;
    return make_error(EACCES, "permission denied for uid {} on a directory above inode {}",
                      user_.uid, entry.get_inode());
  }
  return OkStatus();
}

StatusOr<NamespaceEntry> PathResolver::read_component(const NamespaceEntry& directory,
                                                      const std::string& name) {
  if (name == "/") return read_inode(kRootInode);
  LDFS_RETURN_IF_ERROR(check_existence(directory));
  LDFS_RETURN_IF_ERROR(check_entry_type(directory, /*is_directory=*/true));
  LDFS_RETURN_IF_ERROR(check_access(directory, X_OK));
  if (name == ".") return directory;
  if (name == "..") return read_inode(std::max(directory.name.parent, kRootInode));
  if (name.size() > kMaxNameLength) {
    return make_error(ENAMETOOLONG, "a name has {} bytes; the limit is {}", name.size(),
                      kMaxNameLength);
  }
  EntryName entry_name{directory.get_inode(), name};
  resolved_names_.push_back(entry_name);
  const auto entry = read_record<EntryRecord>(view_, make_entry_key(entry_name));
  if (entry.ok()) max_name_revision_ = std::max(max_name_revision_, entry->revision);
  LDFS_RETURN_IF_ERROR(entry.status());
  if (!entry->exists()) return NamespaceEntry{{}, std::move(entry_name)};
  return read_linked_inode(std::move(entry_name), entry->value.inode);
}

}  // namespace ldfs
