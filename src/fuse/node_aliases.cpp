#include "fuse/node_aliases.h"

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

}  // namespace

Task<uint64_t> NodeAliases::choose_alias(pid_t thread_id, Location location,
                                         Attributes attributes) {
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
      alias = has_new_name && previous.alias == kRenameAlias ? kStaleAlias : kRenameAlias;
    } else if (needs_other_id && !call.is_identified) {
      alias = kStaleAlias;
    }
  }
  if (alias == 0 && attributes.is_directory()) add_directory(inode, location.base);
  add_lookup(thread_id, {std::move(location), inode, alias});
  co_return alias;
}

void NodeAliases::record_rename(pid_t thread_id, const Location& source, const Location& target) {
  for (const Lookup& lookup : std::exchange(get_lookups(thread_id), {})) {
    if (lookup.location == source && lookup.alias == 0 && parents_.contains(lookup.inode)) {
      add_directory(lookup.inode, target.base);
    }
  }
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
