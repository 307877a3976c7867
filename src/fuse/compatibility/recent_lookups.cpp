#include "fuse/compatibility/recent_lookups.h"

#include <algorithm>

namespace ldfs {
namespace {

constexpr size_t kMaxEntryCount = 16;

}  // namespace

void RecentLookups::add_entry(Location location, const LookupReply& entry) {
  std::erase_if(entries_, [&](const Entry& old_entry) { return old_entry.location == location; });
  if (!entry.attributes.is_regular_file()) return;
  if (entries_.size() == kMaxEntryCount) entries_.pop_back();
  entries_.push_front({std::move(location), entry.get_version(), entry.capability});
}

EntryVersion RecentLookups::find_version(const Location& location) const {
  const auto found = std::ranges::find(entries_, location, &Entry::location);
  return found == entries_.end() ? EntryVersion{} : found->version;
}

std::optional<Capability> RecentLookups::find_capability(InodeId inode) const {
  for (const Entry& entry : entries_) {
    if (entry.capability.layout.inode == inode) return entry.capability;
  }
  return std::nullopt;
}

}  // namespace ldfs
