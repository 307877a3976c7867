#pragma once

#include <absl/container/btree_map.h>

#include "protocol/data_messages.h"

namespace ldfs {

// The truncates that one group has applied, and that other groups may have yet to apply. Sizes from
// different groups may disagree meanwhile, so the file's appends wait.
class RunningTruncates {
 public:
  // Bounds the wait for a client that has lost power or is paused.
  static constexpr Duration kMaxLifetime = 20s;
  // After this time a truncate's pieces are delayed and their earlier tickets have expired, so they
  // pass no record of an append.
  static constexpr Duration kMinLifetime = (2 * kTicketLifetime) + 10ms;

  void clear() { entries_.clear(); }

  void add_truncate(InodeId inode, const WriteId& write_id, uint64_t connection_id, TimePoint now) {
    if (now >= cleanup_time_) {
      absl::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
      cleanup_time_ = now + kMaxLifetime;
    }
    entries_[{inode, write_id}] = {connection_id, now, now + kMaxLifetime};
  }
  void remove_truncate(InodeId inode, const WriteId& write_id) {
    entries_.erase({inode, write_id});
  }
  void remove_connection(uint64_t connection_id) {
    for (auto& [key, entry] : entries_) {
      if (entry.connection_id == connection_id) entry.expiry_time = entry.order_time + kMinLifetime;
    }
  }

  bool has_truncate(InodeId inode, TimePoint now) {
    auto entry = entries_.lower_bound({inode, WriteId{}});
    for (; entry != entries_.end() && entry->first.first == inode; entry = entries_.erase(entry)) {
      if (entry->second.expiry_time > now) return true;
    }
    return false;
  }

 private:
  struct Entry {
    uint64_t connection_id = 0;
    TimePoint order_time;
    TimePoint expiry_time;
  };

  absl::btree_map<std::pair<InodeId, WriteId>, Entry> entries_;
  TimePoint cleanup_time_ = TimePoint::min();
};

}  // namespace ldfs
