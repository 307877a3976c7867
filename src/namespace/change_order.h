// Keeps a change whose call has failed, or whose caller has died, from replacing or undoing that of
// a call that started afterwards; see docs/internals/namespace-format.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <vector>

#include "namespace/records.h"

namespace ldfs {

// The hash of something that calls can change. A collision costs one more attempt.
using ChangeSubject = uint64_t;

// Which inode has `name`, if any.
ChangeSubject make_name_subject(const EntryName& name);
// The attributes and extended attributes that calls set on `inode`.
ChangeSubject make_attributes_subject(InodeId inode);
// Everything about `inode` and below it. An open for writing and a close change it too.
ChangeSubject make_contents_subject(InodeId inode);
ChangeSubject make_quotas_subject();

struct ChangeFootprint {
  std::vector<ChangeSubject> changed;
  // The change must not follow a later call's change of one of these.
  std::vector<ChangeSubject> dependencies;
  // The same, but they cannot be reserved, because the user may only have search permission.
  std::vector<ChangeSubject> path_dependencies;
};

// Returns the names and the contents that the writes of `view` change.
StatusOr<std::vector<ChangeSubject>> list_written_subjects(const NamespaceView& view);

// One attempt of a call. The times are on the leader's clock.
struct ChangeAttempt {
  TimePoint max_start_time;  // Of the call.
  // The call was still running after this time. Without it, no dependency is checked.
  std::optional<TimePoint> min_send_time;
  // If set, a refusal reserves its subject for the next attempt with this call id.
  std::optional<uint64_t> priority_call_id;
  bool can_be_deferred = true;
};

// The leader's record of when the calls started that have recently changed each subject.
class ChangeOrder {
 public:
  // A refused attempt reserves a subject for `reservation_duration`, or for up to three times that
  // on a slow link.
  ChangeOrder(TimePoint now, Duration reservation_duration)
      : reservation_duration_(reservation_duration), history_start_(now) {}

  // Records the change, or fails: with kOutdatedAttemptError if a call that may have started after
  // the attempt was sent has changed a dependency, and with kDeferred to respect a reservation.
  Status admit_change(const ChangeFootprint& footprint, const ChangeAttempt& attempt,
                      TimePoint now);
  // For a call that makes no further attempt.
  void release_reservations(uint64_t call_id);

 private:
  struct Reservation {
    TimePoint time;  // Calls that start later are deferred.
    uint64_t call_id = 0;
    TimePoint call_start_time;
    TimePoint expiry_time;
  };

  TimePoint find_start_time(ChangeSubject subject) const;
  void reserve_subject(ChangeSubject subject, const Reservation& reservation);
  void rotate_tables(TimePoint now);

  Duration reservation_duration_;
  // The latest start of a call that has changed each subject. The newer table is first.
  std::array<absl::flat_hash_map<ChangeSubject, TimePoint>, 2> start_times_;
  TimePoint history_start_;  // The tables have every change since this time.
  TimePoint rotation_time_ = history_start_;
  absl::flat_hash_map<ChangeSubject, Reservation> reservations_;
};

}  // namespace ldfs
