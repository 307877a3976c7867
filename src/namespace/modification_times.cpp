#include "namespace/modification_times.h"

#include <algorithm>
#include <utility>

namespace ldfs {
namespace {

constexpr size_t kMaxGenerationSize = 32768;
constexpr uint32_t kSetIdBits = S_ISUID | S_ISGID;

// Whether the modification time is a value of a user's choice, and not the time of its update.
bool has_explicit_time(const Attributes& attributes) {
  return attributes.modification_time != attributes.modification_update_time;
}

// The time of the update, and not that of the write, so that a program that has copied the file
// before the write finds a new time.
void set_current_time(Duration now, Attributes& attributes) {
  attributes.modification_time = attributes.modification_update_time = attributes.change_time = now;
}

}  // namespace

void RecentTimeChanges::add_change(const Attributes& attributes, TimePoint now) {
  if (generations_[0].size() >= kMaxGenerationSize)
    generations_[1] = std::exchange(generations_[0], {});
  generations_[0][attributes.layout.inode] = {attributes.modification_update_time, now};
}

std::optional<TimePoint> RecentTimeChanges::find_change(const Attributes& attributes) const {
  for (const auto& changes : generations_) {
    const auto found = changes.find(attributes.layout.inode);
    if (found != changes.end() && found->second.update_time == attributes.modification_update_time)
      return found->second.time;
  }
  return std::nullopt;
}

void LastWrite::merge_write(const LastWrite& other) {
  open_change_time = std::max(open_change_time, other.open_change_time);
  min_time = std::max(min_time, other.min_time);
  restored_wall_time = std::max(restored_wall_time, other.restored_wall_time);
  writer = std::max(writer, other.writer);
}

bool apply_reported_write(const LastWrite& write, const RecentTimeChanges& changes, ManagerTime now,
                          Attributes& attributes) {
  // The new change time would keep the primary's report from clearing the bits.
  if (write.writer == WriterKind::kUnknown && (attributes.mode & kSetIdBits) != 0) return false;
  Duration wall_time = write.restored_wall_time;
  if (write.min_time != TimePoint::min())
    wall_time = std::max(wall_time, now.wall_time - (now.monotonic_time - write.min_time));

  const Duration update_time = attributes.modification_update_time;
  const bool follows_all_changes = write.open_change_time == attributes.change_time ||
                                   wall_time > attributes.change_time + kMaxWallClockSkew;
  bool follows_update = follows_all_changes || wall_time > update_time + kMaxWallClockSkew;
  if (const std::optional<TimePoint> change_time = changes.find_change(attributes);
      change_time && write.restored_wall_time == Duration{}) {
    follows_update =
        write.open_change_time == attributes.change_time || write.min_time > *change_time;
  } else if (!has_explicit_time(attributes)) {
    // A clock that has been set back must not hide the writes until it has caught up.
    follows_update |= wall_time > update_time || update_time > now.wall_time;
  }
  if (!follows_update) return false;
  if (follows_all_changes && write.writer == WriterKind::kUnprivileged)
    attributes.mode &= ~kSetIdBits;
  set_current_time(now.wall_time, attributes);
  return true;
}

void apply_close(const MarkModifiedRequest& request, bool is_unprivileged, Duration call_age,
                 Duration now, Attributes& attributes) {
  // A mode that was set since the open may be newer than the writes.
  const bool is_unchanged = attributes.change_time == request.capability.owner.change_time;
  if (request.clears_set_id || (is_unchanged && is_unprivileged)) attributes.mode &= ~kSetIdBits;
  if (is_unchanged || !has_explicit_time(attributes) ||
      now - call_age - request.write_age > attributes.modification_update_time) {
    set_current_time(now, attributes);
  }
  attributes.change_time = now;
}

}  // namespace ldfs
