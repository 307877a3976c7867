// Identifies the managers' data, so that servers can tell current data from an old or forked copy.
// See docs/internals/managers.md. Servers and etcd store these structs.
#pragma once

#include <vector>

#include "common/types.h"

namespace ldfs {

// A counter in the high 32 bits, and random low bits. Data of release 0.3.0 has ballot 0.
using Ballot = uint64_t;

constexpr Ballot make_next_ballot(Ballot highest_ballot, uint64_t random_bits) {
  return (highest_ballot | UINT32_MAX) + 1 + (random_bits & UINT32_MAX);
}

struct Revisions {
  Revision map_revision = 0;
  Revision store_revision = 0;

  bool operator==(const Revisions&) const = default;
  bool covers(const Revisions& other) const {
    return map_revision >= other.map_revision && store_revision >= other.store_revision;
  }
};

// The changes between two restarts of all managers.
struct ManagerRun {
  Ballot id = 0;  // Its first ballot.
  Revisions end{UINT64_MAX, UINT64_MAX};
  bool is_recovery = false;

  bool operator==(const ManagerRun&) const = default;
};

// What one shard of a server has stored.
struct HistoryPosition {
  Ballot ballot = 0;  // It obeys only the managers that have this ballot.
  Ballot run_id = 0;  // Of the last run that it has a change of; 0 if that is unknown.
  Revisions revisions;
};

struct ManagerHistory {
  Ballot ballot = 0;
  std::vector<ManagerRun> runs = std::vector<ManagerRun>(1);  // The oldest is first.

  bool operator==(const ManagerHistory&) const = default;
  bool is_valid() const { return !runs.empty() && runs.size() <= kMaxRunCount; }

  // Appends a run with `new_ballot`. The `end` of the previous run must be set.
  void start_run(Ballot new_ballot);
  // Returns the id of the run that reached `revisions`.
  Ballot find_run(Revisions revisions) const;
  // Returns whether the history has every change up to `position`.
  bool contains_position(const HistoryPosition& position) const;
  // Returns whether `ldfs manager recover` has given up the changes up to `position`.
  bool has_discarded_position(const HistoryPosition& position) const;

  static constexpr size_t kMaxRunCount = 128;  // The encoded history fits into one block.
};

}  // namespace ldfs
