// Decides whether a write changes a file's modification time. The news of a write can arrive late,
// and must not replace a time that a user has set after that write.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>

#include "protocol/namespace_messages.h"

namespace ldfs {

// The largest difference between the wall clocks of two managers or servers that keeps the order of
// a write and a later change of the time.
inline constexpr Duration kMaxWallClockSkew = 1s;

// When this manager has set the modification times of some recent files, on its monotonic clock.
// Their order with a write then depends on no wall clock.
class RecentTimeChanges {
 public:
  void add_change(const Attributes& attributes, TimePoint now);
  // Returns the time of the call that has set the modification time in `attributes`.
  std::optional<TimePoint> find_change(const Attributes& attributes) const;

 private:
  struct Change {
    Duration update_time;
    TimePoint time;
  };

  std::array<absl::flat_hash_map<InodeId, Change>, 2> generations_;  // The newer one is first.
};

// The last write to a file that any server has reported.
struct LastWrite {
  Duration open_change_time{};            // As in ReportedWrite.
  TimePoint min_time = TimePoint::min();  // On this manager's clock, if it is known.
  Duration restored_wall_time{};          // As in ReportedWrite.
  WriterKind writer = WriterKind::kUnknown;

  void merge_write(const LastWrite& other);
};

struct ManagerTime {
  TimePoint monotonic_time;
  Duration wall_time;
};

// Each of these changes `attributes`. apply_reported_write() returns whether it has.
bool apply_reported_write(const LastWrite& write, const RecentTimeChanges& changes, ManagerTime now,
                          Attributes& attributes);
// `call_age` is the time since the start of the call.
void apply_close(const MarkModifiedRequest& request, bool is_unprivileged, Duration call_age,
                 Duration now, Attributes& attributes);

}  // namespace ldfs
