#pragma once

#include <deque>

#include "protocol/data_messages.h"

namespace ldfs {

// Lowers `age` to `candidate`, or sets it if it is empty.
void merge_age(std::optional<Duration>& age, Duration candidate);

// Upper bounds on the times at which the calls behind one group's records started, in bounded
// memory. Recent records have exact entries; older ones share a coarser, later bound.
class WriteAges {
 public:
  // Notes a record that this process received as a member. Versions must increase.
  void add_record(Version version, const WriteId& write_id, TimePoint start_time, TimePoint now);
  // Notes that records arrived by recovery, tail copy or backfill.
  void set_recovery_time(TimePoint now) { recovery_time_ = now; }

  // Merges the age of the record at `version` into `conflict`, unless that record is known to come
  // from an earlier call of `caller`'s session.
  void merge_into(Conflict& conflict, Version version, const WriteId& caller, TimePoint now) const;

 private:
  struct ExactEntry {
    Version version;
    WriteId write_id;
    TimePoint start_time;
    TimePoint receive_time;
  };
  struct CoarseEntry {
    Version first;
    Version last;
    TimePoint first_receive_time;
    TimePoint last_receive_time;
  };

  void add_coarse_entry(const ExactEntry& entry);

  std::deque<ExactEntry> exact_entries_;
  std::deque<CoarseEntry> coarse_entries_;
  TimePoint recovery_time_;
};

}  // namespace ldfs
