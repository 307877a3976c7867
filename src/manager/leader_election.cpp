#include "manager/leader_election.h"

#include "common/codec.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr const char* kLeaderKey = "placement/leader";

}  // namespace

Task<> LeaderElection::run_round(uint32_t reachable_server_count) {
  if (!is_leader_ || !has_recent_renewal()) {
    const StatusOr<TransactionResult> read = co_await store_.execute({.reads = {{kLeaderKey}}});
    if (!read.ok()) co_return;
    const KeyValue stored = read->reads[0].empty() ? KeyValue{} : read->reads[0][0];
    // Without a record, and after its own restart, a manager leads at once.
    const auto leader = decode<LeaderRecord>(stored.value).value_or(LeaderRecord{options_.name});
    leader_name_ = leader.name;
    const bool is_due = should_take_over(leader, stored.revision, reachable_server_count);
    if (leader.name != options_.name) {
      is_leader_ = false;
      if (!is_due) co_return;
    }
  }
  const StatusOr<TransactionResult> write = co_await store_.execute(
      {.comparisons = {{kLeaderKey, key_revision_}},
       .puts = {{kLeaderKey, encode(LeaderRecord{options_.name, reachable_server_count})}}});
  if (!write.ok()) co_return;
  if (write->succeeded && !has_recent_renewal()) hit_probe<"manager.leader_elected">();
  is_leader_ = write->succeeded;
  if (!is_leader_) co_return;
  key_revision_ = write->revision;
  key_change_time_ = clock_.now();
  better_connected_since_.reset();
}

bool LeaderElection::has_recent_renewal() const {
  return is_leader_ && clock_.now() - key_change_time_ < 3 * get_round_interval();
}

bool LeaderElection::should_take_over(const LeaderRecord& leader, Revision revision,
                                      uint32_t reachable_server_count) {
  const TimePoint now = clock_.now();
  if (std::exchange(key_revision_, revision) != revision) key_change_time_ = now;
  if (reachable_server_count <= leader.reachable_server_count) {
    better_connected_since_.reset();
  } else if (!better_connected_since_ || leader.reachable_server_count > highest_leader_count_) {
    // While servers start, each manager's count rises at its own rate, and the leader's is older.
    better_connected_since_ = now;
    highest_leader_count_ = leader.reachable_server_count;
  }
  return now - key_change_time_ >= options_.leader_timeout ||
         now - better_connected_since_.value_or(now) >= 2 * options_.leader_timeout;
}

}  // namespace ldfs
