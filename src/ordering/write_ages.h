#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "protocol/control_messages.h"
#include "protocol/peer_messages.h"

namespace ldfs {

// Keeps the arithmetic on ages from overflowing.
inline constexpr Duration kMaxTombstoneAge = 365 * 24h;

// Lowers `age` to `candidate`, or sets it if it is empty.
void merge_age(std::optional<Duration>& age, Duration candidate);

// Merges the data ages of `part`, which another process has measured `delay` ago, into `ages`.
void merge_reported_ages(ConflictAges& ages, const ConflictAges& part, Interval<Duration> delay);

// Upper bounds on the times at which the calls behind one group's records started, in bounded
// memory. Recent records and recent tombstones have exact entries; older ones share entries whose
// width is at most 0.5% of their age.
class WriteAges {
 public:
  // `clock_id` is that of this process.
  explicit WriteAges(ClockId clock_id = 0) : clock_id_(clock_id) {}

  // Notes a record that this process received as a member. Versions must increase.
  void add_record(Version version, const WriteId& write_id, TimePoint start_time, TimePoint now,
                  const Extent& extent = {});
  // Notes WriteTiming::piece_starts for the record at `version`. Only the newest ones are kept.
  void add_piece_starts(Version version, std::vector<PieceStart> pieces);
  // Takes Store::list_record_times(), for the records from before the start of this process.
  void set_stored_times(std::vector<StoredTimes> times, TimePoint now);
  // Notes the ages of records that this process gets by recovery, tail copy or backfill.
  void add_bounds(const std::vector<AgeBound>& bounds, TimePoint now);
  // Returns all that this process knows, for the members of the next epoch. It understates an age
  // by at most a fifth, so its size is logarithmic in the age of the oldest record.
  std::vector<AgeBound> list_bounds(TimePoint now) const;
  // Returns the receive times of all entries and bounds, for Store::add_time_bounds().
  std::vector<StoredTimes> list_receive_times(TimePoint now) const;
  // These two copy the entries to a process that has joined the group. `entries` were listed at
  // most `round_trip` before `now`.
  FetchAgesReply list_entries(TimePoint now) const;
  void add_entries(const FetchAgesReply& entries, TimePoint now, Duration round_trip = 0s);
  std::optional<RecordAge> find_record_age(Version version, TimePoint now) const;
  // Returns a lower bound on the time since the records up to `version` were ordered.
  Duration get_order_age(Version version, TimePoint now) const;
  // Returns the highest version that is known to have been ordered by `time`.
  Version find_version_at(TimePoint time) const;
  // Returns an upper bound on the start of the call behind the record at `version`.
  TimePoint get_start_time(Version version, TimePoint now) const;
  // Returns upper bounds on both times of that record.
  MeasuredTimes get_max_times(Version version, TimePoint now) const;
  // Returns the start that a tombstone inherits, without what rounding and copies may have added.
  // Returns nothing if only an upper bound is known.
  std::optional<TimePoint> find_min_start_time(const StartOrigin& origin, TimePoint now) const;

  // Merges the age of the record at `version` into `ages`, unless that record is known to be data
  // from `caller`'s session with a lower request number. Only its pieces in `ranges` count.
  void merge_into(ConflictAges& ages, Version version, const WriteId& caller, TimePoint now,
                  const RangeList& ranges = {0, kMaxFileSize}) const;
  // The same for any records up to `version`, whose calls may have started in any order.
  void merge_all_into(ConflictAges& ages, Version version, TimePoint now) const;
  // The same for the data of `inode` up to `version`. `epoch_ends` is that of the GroupEntry.
  void merge_file_into(ConflictAges& ages, InodeId inode, Version version,
                       std::span<const Version> epoch_ends, TimePoint now) const;
  // The same for a tombstone, if its start is known.
  void merge_tombstone_into(ConflictAges& ages, Version version, TimePoint now) const;
  // The same for the newest truncate marker with `marker_id` above `fence`. `version` is that of
  // the last marker that may have it. A record without an exact entry may be such a marker.
  void merge_markers_into(ConflictAges& ages, const WriteId& marker_id, Version fence,
                          Version version, std::span<const Version> epoch_ends,
                          TimePoint now) const;

 private:
  struct ExactEntry {
    Version version;
    WriteId write_id;
    TimePoint start_time;
    TimePoint receive_time;
    Duration error{};  // By how much copies may have advanced the two times.
    MeasuredTimes measured;
    InodeId inode = 0;
    uint64_t offset = 0;
  };
  struct CoarseEntry {
    Version first;
    Version last;
    TimePoint first_receive_time;
    TimePoint last_receive_time;
    ServerTime last_measured_time;
  };
  // The records below `end` were ordered before `time`.
  struct TimeBound {
    Version end;
    TimePoint time;
    bool is_measured = true;  // As in AgeBound.
  };

  static std::vector<TimeBound> reduce_bounds(std::vector<TimeBound> bounds, TimePoint now);
  static void merge_entry_into(ConflictAges& ages, const ExactEntry& entry, TimePoint now);
  void add_coarse_entry(const ExactEntry& entry);
  void evict_entries(TimePoint now);
  void merge_coarse_entries(TimePoint now);
  const CoarseEntry* find_coarse_entry(Version version) const;
  const ExactEntry* find_exact_entry(Version version) const;
  bool is_known_tombstone(Version version) const;
  // Returns the first entry from `version` on.
  const StoredTimes* find_stored_times(Version version) const;
  void merge_bound_into(ConflictAges& ages, Version version, bool is_single_record,
                        TimePoint now) const;

  ClockId clock_id_;
  std::deque<ExactEntry> exact_entries_;
  // A tombstone conflicts with all writes past its size, however many records follow it.
  std::vector<ExactEntry> tombstone_entries_;
  std::deque<CoarseEntry> coarse_entries_;  // Sorted by `last`. Copied ones may overlap others.
  std::vector<TimeBound> bounds_;           // Both fields increase.
  size_t merged_coarse_count_ = 0;          // After the last merge_coarse_entries().
  std::vector<StoredTimes> stored_times_;
  std::map<Version, std::vector<PieceStart>> piece_starts_;
  size_t piece_count_ = 0;  // In `piece_starts_`.
};

}  // namespace ldfs
