#include "namespace/modification_times.h"

#include <algorithm>

namespace ldfs {
namespace {

constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;
// The monotonic clocks of two hosts differ in rate by less than 1 in this many.
constexpr int kDriftDivisor = 500;
// The report of a write that is younger than this may still be outstanding.
constexpr Duration kMaxExpectedReportDelay = 1min;

using Change = RecentTimeChanges::Change;

// Whether the modification time is a value of a user's choice, and not the time of its update.
bool has_explicit_time(const Attributes& attributes) {
  return attributes.modification_time != attributes.modification_update_time;
}

// Whether the writer or its server knew the last update of the time before the write.
bool is_update_known(Duration open_change_time, Duration known_update_time,
                     const Attributes& attributes) {
  const Duration update_time = attributes.modification_update_time;
  return open_change_time == attributes.change_time ||
         (update_time != Duration{} &&
          (open_change_time == update_time || known_update_time == update_time));
}

// The time of the update, and not that of the write, so that a program that has copied the file
// before the write finds a new time.
void set_current_time(ManagerTime now, bool is_final, RecentTimeChanges& changes,
                      Attributes& attributes) {
  attributes.modification_time = attributes.modification_update_time = attributes.change_time =
      now.wall_time;
  changes.add_change(attributes, now.monotonic_time, is_final);
}

// Whether the closing client's last write needs an update of the time.
bool needs_update_at_close(const MarkModifiedRequest& request, const CallTiming& timing,
                           const std::optional<Change>& change, ManagerTime now,
                           const Attributes& attributes) {
  const Duration update_time = attributes.modification_update_time;
  if (update_time != Duration{} && request.known_update_time == update_time) return true;
  const Duration write_age = request.write_age;
  // An open after the update does not prove the order: an earlier descriptor may have written.
  if (has_explicit_time(attributes) &&
      !is_update_known(request.capability.owner.change_time, {}, attributes)) {
    // The margin for the drift grows with `write_age`, and no later report makes up for a write
    // that it hides. So it applies only if the reports have left no doubt.
    const bool has_margin =
        change && !change->has_unordered_write && write_age > kMaxExpectedReportDelay;
    const TimePoint min_time = has_margin ? compute_min_event_time(timing, write_age)
                                          : compute_min_event_time(timing, 0s) - write_age;
    return change ? min_time > change->time : now.convert_to_wall_time(min_time) > update_time;
  }
  // It omits the drift, which for a write of hours ago exceeds the delay of its report. If the
  // write has followed the update after all, that report sets the time.
  const TimePoint max_time = compute_max_event_time(timing, 0s) - write_age;
  if (change) return max_time >= change->time;
  return now.convert_to_wall_time(max_time) + kMaxWallClockSkew >= update_time ||
         update_time > now.wall_time;
}

}  // namespace

void RecentTimeChanges::add_change(const Attributes& attributes, TimePoint time, bool is_final) {
  (is_final ? final_changes_ : reported_changes_)
      .set_value(attributes.layout.inode, {attributes.modification_update_time, time, is_final});
}

void RecentTimeChanges::set_unordered_write(const Attributes& attributes, Change change) {
  change.has_unordered_write = true;
  (change.is_final ? final_changes_ : reported_changes_).set_value(attributes.layout.inode, change);
}

std::optional<Change> RecentTimeChanges::find_change(const Attributes& attributes) const {
  for (const ChangeMap* changes : {&final_changes_, &reported_changes_}) {
    const Change* change = changes->find_value(attributes.layout.inode);
    if (change != nullptr && change->update_time == attributes.modification_update_time)
      return *change;
  }
  return std::nullopt;
}

TimePoint compute_min_event_time(const CallTiming& timing, Duration age) {
  const Duration max_age = timing.max_age + age;
  return TimePoint(timing.manager_time - max_age - (max_age / kDriftDivisor));
}

TimePoint compute_max_event_time(const CallTiming& timing, Duration age) {
  const Duration min_age = timing.min_age + age;
  return TimePoint(timing.manager_time - min_age + (min_age / kDriftDivisor));
}

void LastWrite::merge_write(const LastWrite& other) {
  open_change_time = std::max(open_change_time, other.open_change_time);
  known_update_time = std::max(known_update_time, other.known_update_time);
  min_order_time = std::max(min_order_time, other.min_order_time);
  max_commit_time = std::max(max_commit_time, other.max_commit_time);
  restored_wall_time = std::max(restored_wall_time, other.restored_wall_time);
  writer = std::max(writer, other.writer);
}

bool apply_reported_write(const LastWrite& write, RecentTimeChanges& changes, ManagerTime now,
                          Attributes& attributes) {
  // The new change time would keep the primary's report from clearing the bits.
  if (write.writer == WriterKind::kUnknown && (attributes.mode & kSetIdBits) != 0) return false;
  Duration wall_time = write.restored_wall_time;
  if (write.min_order_time != TimePoint::min())
    wall_time = std::max(wall_time, now.convert_to_wall_time(write.min_order_time));

  const Duration update_time = attributes.modification_update_time;
  const bool follows_all_changes = write.open_change_time == attributes.change_time ||
                                   write.known_update_time == attributes.change_time ||
                                   wall_time > attributes.change_time + kMaxWallClockSkew;
  bool needs_update = is_update_known(write.open_change_time, write.known_update_time, attributes);
  const std::optional<Change> change = changes.find_change(attributes);
  if (change) {
    needs_update |= change->is_final ? write.min_order_time > change->time
                                     : write.max_commit_time >= change->time;
  }
  if (!change || write.restored_wall_time != Duration{}) {
    needs_update |= follows_all_changes || wall_time > update_time + kMaxWallClockSkew;
    // A clock that has been set back must not hide the writes until it has caught up.
    if (!has_explicit_time(attributes))
      needs_update |= wall_time > update_time || update_time > now.wall_time;
  }
  if (!needs_update) {
    if (change && (write.max_commit_time >= change->time || write.restored_wall_time != Duration{}))
      changes.set_unordered_write(attributes, *change);
    return false;
  }
  if (follows_all_changes && write.writer == WriterKind::kUnprivileged)
    attributes.mode &= ~kSetIdBits;
  set_current_time(now, /*is_final=*/false, changes, attributes);
  return true;
}

bool apply_close(const MarkModifiedRequest& request, bool is_unprivileged,
                 RecentTimeChanges& changes, ManagerTime now, Attributes& attributes) {
  const Duration open_change_time = request.capability.owner.change_time;
  // A mode that was set since the open may be newer than the writes.
  const bool clears_set_id =
      (attributes.mode & kSetIdBits) != 0 &&
      (request.clears_set_id || (attributes.change_time == open_change_time && is_unprivileged));
  const CallTiming timing =
      request.timing.value_or(CallTiming{now.monotonic_time.time_since_epoch()});
  const std::optional<Change> change = changes.find_change(attributes);
  const bool needs_update = needs_update_at_close(request, timing, change, now, attributes);
  if (needs_update) {
    set_current_time(now, /*is_final=*/true, changes, attributes);
  } else if (change && !change->is_final &&
             compute_max_event_time(timing, request.write_age) < change->time) {
    changes.add_change(attributes, change->time, /*is_final=*/true);
  }
  if (clears_set_id) {
    attributes.mode &= ~kSetIdBits;
    attributes.change_time = now.wall_time;
  }
  return needs_update || clears_set_id;
}

}  // namespace ldfs
