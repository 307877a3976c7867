#include "fuse/compatibility/node_aliases.h"

#include <sys/syscall.h>

namespace ldfs {
namespace {

constexpr size_t kMaxThreadCount = 4096;

bool is_rename(const SystemCall& call) {
#ifdef SYS_rename
  if (call.number == SYS_rename) return true;
#endif
  return call.number == SYS_renameat || call.number == SYS_renameat2;
}

bool is_unlink(const SystemCall& call) {
#ifdef SYS_unlink
  if (call.number == SYS_unlink) return true;
#endif
  return call.number == SYS_unlinkat;
}

}  // namespace

bool NodeAliases::may_remove_extra_link(const SystemCall& call, const Attributes& attributes,
                                        const Lookup& previous) const {
  if (attributes.is_directory() || attributes.extra_link_count == 0) return false;
  const InodeId inode = attributes.layout.inode;
  // The lookups of a rename are those of both directories, of the source, and of the target.
  const bool is_rename_target = is_rename(call) && previous.inode != 0 && previous.inode != inode &&
                                !parents_.contains(previous.inode);
  return is_unlink(call) || is_rename_target;
}

Task<StatusOr<uint64_t>> NodeAliases::choose_alias(pid_t thread_id, Location location,
                                                   Attributes attributes, SystemCall known_call) {
  const InodeId inode = attributes.layout.inode;
  // The kernel repeats a lookup whose node id differs from the cached one.
  const auto& [newest, older] = get_lookups(thread_id);
  const Lookup previous = newest.location == location ? older : newest;
  const bool has_new_name = previous.inode == inode;
  const bool needs_other_id = has_new_name && previous.alias == 0;
  const auto parent = parents_.find(inode);
  uint64_t alias = 0;
  if (needs_other_id || (parent != parents_.end() && parent->second != location.base)) {
    const SystemCall call = co_await callers_.read_system_call(thread_id);
    if (is_rename(call)) {
      alias = has_new_name && previous.alias == kRenameAlias ? kTargetAlias : kRenameAlias;
    } else if (needs_other_id && !call.is_identified && attributes.extra_link_count == 0) {
      // The kernel hides the error of a cached name's lookup, drops that name and asks again.
      if (remove_name(location) == 0) remove_lookups(thread_id);
      co_return make_error(ESTALE, "inode {} has been renamed", inode);
    }
  }
  // An alias for a known name would make the kernel drop that entry, and detach the mounts on it.
  if (alias == 0 && find_inode(location) == 0 &&
      may_remove_extra_link(known_call, attributes, previous))
    alias = kRenameAlias;
  if (alias == 0) {
    add_name(location, attributes);
  } else {
    remove_name(location);
  }
  add_lookup(thread_id, {std::move(location), inode, alias});
  co_return alias;
}

void NodeAliases::remove_lookups(pid_t thread_id) {
  lookups_.erase(thread_id);
  older_lookups_.erase(thread_id);
}

void NodeAliases::record_rename(const Location& source, const Location& target) {
  remove_name(target);
  const InodeId inode = remove_name(source);
  if (inode == 0) return;
  add_name(target, inode);
  if (parents_.contains(inode)) parents_[inode] = target.base;
}

void NodeAliases::add_name(const Location& location, const Attributes& attributes) {
  add_name(location, attributes.layout.inode);
  if (attributes.is_directory()) parents_[attributes.layout.inode] = location.base;
}

void NodeAliases::add_name(const Location& location, InodeId inode) {
  remove_name(location);
  // The kernel moves a directory's only entry.
  if (parents_.contains(inode)) {
    for (const Name& name : std::exchange(names_[inode], {})) inodes_.erase(name);
  }
  inodes_.emplace(names_[inode].emplace_back(location.base, location.path), inode);
}

InodeId NodeAliases::remove_name(const Location& location) {
  const auto entry = inodes_.extract(Name(location.base, location.path));
  if (!entry) return 0;
  std::erase(names_.at(entry.mapped()), entry.key());
  return entry.mapped();
}

void NodeAliases::remove_inode(InodeId inode) {
  parents_.erase(inode);
  if (const auto entry = names_.extract(inode)) {
    for (const Name& name : entry.mapped()) inodes_.erase(name);
  }
}

InodeId NodeAliases::find_inode(const Location& location) const {
  const auto found = inodes_.find(Name(location.base, location.path));
  return found == inodes_.end() ? 0 : found->second;
}

void NodeAliases::add_lookup(pid_t thread_id, Lookup lookup) {
  auto& [newest, older] = get_lookups(thread_id);
  if (lookup.location != newest.location) older = std::move(newest);
  newest = std::move(lookup);
}

NodeAliases::Lookups& NodeAliases::get_lookups(pid_t thread_id) {
  if (lookups_.size() == kMaxThreadCount) older_lookups_ = std::exchange(lookups_, {});
  if (auto entry = older_lookups_.extract(thread_id)) lookups_.insert(std::move(entry));
  return lookups_[thread_id];
}

}  // namespace ldfs
