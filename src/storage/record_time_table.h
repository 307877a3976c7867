#pragma once

#include <map>
#include <vector>

#include "common/record_times.h"
#include "runtime/runtime.h"
#include "storage/snapshot/snapshot_format.h"

namespace ldfs::storage {

// The times of a store's records, which its snapshot and its log carry across a restart. A snapshot
// keeps a limited number of them. A record without an entry precedes the receipt of the next entry.
class RecordTimeTable {
 public:
  // Restores the table from `snapshot`. A snapshot holds about `max_entry_count` entries.
  RecordTimeTable(const Clock& clock, ClockId clock_id, size_t max_entry_count,
                  const StoreSnapshot& snapshot);

  // Replaces the group's entries from `version` on. Does nothing without a clock id in `times`.
  void add_record(GroupId group, Version version, const MeasuredTimes& times);
  // Notes that the group's records below `epoch` precede the present time.
  void add_closed_epochs(GroupId group, Epoch epoch);
  // As Store::add_time_bounds().
  void add_bounds(GroupId group, const std::vector<StoredTimes>& bounds);
  void drop_group(GroupId group) { groups_.erase(group); }
  // In version order.
  std::vector<StoredTimes> list_times(GroupId group) const;

  // Notes that the clock of an earlier boot would read at least `time` now. Returns whether that
  // raises the ages of some records.
  bool record_clock_reading(ClockId clock_id, Duration time);
  // A reboot loses the time since the last snapshot. Returns whether that time exceeds the age
  // that the snapshot shows for the newest record.
  bool needs_snapshot() const;
  // Sets the snapshot's `clocks` and `record_times`.
  void take_snapshot(StoreSnapshot& snapshot);

 private:
  struct Entry {
    Version version;
    MeasuredTimes times;
  };
  // An earlier clock read at least `time` when the present one read `local_time`.
  struct ClockLink {
    Duration time{};
    TimePoint local_time;

    Duration get_min_time(TimePoint now) const { return time + subtract_drift(now - local_time); }
  };

  MeasuredTimes make_bound(TimePoint time) const;
  TimePoint get_receive_time(const Entry& entry) const {
    return convert_time(entry.times.clock_id, entry.times.receive_time);
  }
  bool raise_link(ClockId clock_id, ClockLink link);
  // Returns an upper bound on the present clock's reading when `clock_id` read `time`.
  TimePoint convert_time(ClockId clock_id, Duration time) const;
  void reduce_entries(std::vector<Entry>& entries, size_t max_count, TimePoint now) const;

  const Clock& clock_;
  ClockId clock_id_;
  size_t max_entry_count_;
  std::map<GroupId, std::vector<Entry>> groups_;  // The versions increase.
  std::map<ClockId, ClockLink> links_;            // For each other clock in `groups_`.
  TimePoint snapshot_time_;
  Duration snapshot_age_{};  // Of the newest record, at `snapshot_time_`.
};

}  // namespace ldfs::storage
