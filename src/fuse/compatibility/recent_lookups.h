#pragma once

#include <deque>

#include "protocol/namespace_messages.h"

namespace ldfs {

// The regular files that were looked up or created last.
class RecentLookups {
 public:
  void add_entry(Location location, const LookupReply& entry);
  // The kernel looks a name up just before it unlinks it, so the version saves a round trip.
  EntryVersion find_version(const Location& location) const;
  // It does the same before a stat, whose size query can so run beside its request to a manager.
  std::optional<Capability> find_capability(InodeId inode) const;

 private:
  struct Entry {
    Location location;
    EntryVersion version;
    Capability capability;  // Empty after a create.
  };

  std::deque<Entry> entries_;  // The newest is first.
};

}  // namespace ldfs
