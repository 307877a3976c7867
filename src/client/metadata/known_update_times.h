#pragma once

#include "common/recent_map.h"
#include "common/types.h"

namespace ldfs {

// The last Attributes::modification_update_time that a client has learned for some recent files.
// A write that carries it follows that update, whatever the clocks say.
class KnownUpdateTimes {
 public:
  // Each write of the file that ends after `time` follows the update.
  void add_update(InodeId inode, Duration update_time, TimePoint time) {
    if (update_time != find_update_time(inode)) updates_.set_value(inode, {update_time, time});
  }

  // Returns 0 unless the update precedes a write that ends at `write_time`.
  Duration find_update_time(InodeId inode, TimePoint write_time = TimePoint::max()) const {
    const Update* update = updates_.find_value(inode);
    return update != nullptr && update->time < write_time ? update->update_time : Duration{};
  }

 private:
  struct Update {
    Duration update_time{};
    TimePoint time;
  };

  RecentMap<InodeId, Update, 4096> updates_;
};

}  // namespace ldfs
