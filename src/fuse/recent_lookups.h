#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "protocol/namespace_messages.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace ldfs {

// The regular files that were looked up or created last.
//
// For open with O_CREAT, the kernel locks the directory during the lookup, so the ranks of a node
// would wait for the cluster one after another. Such a lookup is answered from here instead, and
// the thread's OPEN request, which runs without that lock, verifies the name.
class RecentLookups {
 public:
  explicit RecentLookups(Clock& clock) : clock_(clock) {}

  void add_entry(Location location, LookupReply entry);
  // The kernel looks a name up just before it unlinks it, so the version saves a round trip.
  EntryVersion find_version(const Location& location) const;

  // Returns possibly outdated attributes if an OPEN request of `thread_id` is certain to follow.
  Task<std::optional<Attributes>> guess_attributes(Location location, pid_t thread_id);
  // Returns the location that the thread's OPEN request of `inode` must verify, if any.
  std::optional<Location> take_guess(pid_t thread_id, InodeId inode);
  // After a wrong guess, the kernel repeats the lookup only once, so this suspends guessing.
  void report_wrong_guess();

 private:
  struct Entry {
    Location location;
    LookupReply reply;
    TimePoint time;
  };

  const Entry* find_entry(const Location& location) const;

  Clock& clock_;
  std::deque<Entry> entries_;  // The newest is first.
  absl::flat_hash_map<pid_t, Entry> guesses_;
  TimePoint suspended_until_ = TimePoint::min();
};

}  // namespace ldfs
