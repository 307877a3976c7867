// Decides whether a write changes a file's modification time. The news of a write can arrive late,
// and must not replace a time that a user has set after that write.
#pragma once

#include <optional>

#include "common/recent_map.h"
#include "protocol/namespace_messages.h"

namespace ldfs {

// The largest difference between the wall clocks of two managers or servers that keeps the order of
// a write and a later change of the time.
inline constexpr Duration kMaxWallClockSkew = 1s;

// When this manager has set the modification times of some recent files, on its monotonic clock.
// Their order with a write then depends on no wall clock.
class RecentTimeChanges {
 public:
  struct Change {
    Duration update_time{};
    TimePoint time;
    // A user has set the time, or a close has returned it. Otherwise a report has set it, and a
    // further update breaks no promise.
    bool is_final = false;
    // A report could not order a write against this change.
    bool has_unordered_write = false;
  };

  void add_change(const Attributes& attributes, TimePoint time, bool is_final);
  // `change` is a result of find_change() for `attributes`.
  void set_unordered_write(const Attributes& attributes, Change change);
  // Returns the change that has set the modification time in `attributes`.
  std::optional<Change> find_change(const Attributes& attributes) const;

 private:
  using ChangeMap = RecentMap<InodeId, Change, 32768>;

  ChangeMap final_changes_;
  // A file can stay open for hours, so the closes of other files must not evict its entry.
  ChangeMap reported_changes_;
};

// These two return a bound, on the manager's clock, for an event that was `age` old at the start of
// the call.
TimePoint compute_min_event_time(const CallTiming& timing, Duration age);
TimePoint compute_max_event_time(const CallTiming& timing, Duration age);

// The last write to a file that any server has reported. The members are as in ReportedWrite.
struct LastWrite {
  Duration open_change_time{};
  Duration known_update_time{};
  // On this manager's clock, if they are known.
  TimePoint min_order_time = TimePoint::min();
  TimePoint max_commit_time = TimePoint::min();
  Duration restored_wall_time{};
  WriterKind writer = WriterKind::kUnknown;

  void merge_write(const LastWrite& other);
};

struct ManagerTime {
  TimePoint monotonic_time;
  Duration wall_time;

  Duration convert_to_wall_time(TimePoint time) const {
    return wall_time - (monotonic_time - time);
  }
};

// Each of these returns whether it has changed `attributes`.
bool apply_reported_write(const LastWrite& write, RecentTimeChanges& changes, ManagerTime now,
                          Attributes& attributes);
bool apply_close(const MarkModifiedRequest& request, bool is_unprivileged,
                 RecentTimeChanges& changes, ManagerTime now, Attributes& attributes);

}  // namespace ldfs
