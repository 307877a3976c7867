#include "protocol/manager_history.h"

#include <algorithm>

namespace ldfs {

void ManagerHistory::start_run(Ballot new_ballot) {
  ballot = new_ballot;
  runs.push_back({.id = new_ballot});
  if (runs.size() > kMaxRunCount) runs.erase(runs.begin());
}

Ballot ManagerHistory::find_run(Revisions revisions) const {
  for (const ManagerRun& run : runs) {
    if (run.end.covers(revisions)) return run.id;
  }
  return runs.back().id;
}

bool ManagerHistory::contains_position(const HistoryPosition& position) const {
  if (position.run_id == 0 || position.run_id < runs.front().id) {
    return runs.back().end.covers(position.revisions);
  }
  const auto run = std::ranges::find(runs, position.run_id, &ManagerRun::id);
  return run != runs.end() && run->end.covers(position.revisions);
}

bool ManagerHistory::has_discarded_position(const HistoryPosition& position) const {
  return !contains_position(position) && std::ranges::any_of(runs, [&](const ManagerRun& run) {
    return run.is_recovery && run.id > position.ballot;
  });
}

}  // namespace ldfs
