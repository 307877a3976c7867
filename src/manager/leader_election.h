// Picks the manager that places groups and changes the namespace. Two leaders at once cost time,
// but break no rule.
#pragma once

#include "manager/manager_options.h"
#include "runtime/key_value_store.h"

namespace ldfs {

class LeaderElection {
 public:
  LeaderElection(Clock& clock, KeyValueStore& store, const ManagerOptions& options)
      : clock_(clock), store_(store), options_(options) {}

  Duration get_round_interval() const { return options_.leader_timeout / 6; }
  // Reads the leader key, and renews it or takes it over if that is due. `reachable_server_count`
  // lets a manager replace a leader that reaches etcd but fewer of the servers.
  Task<> run_round(uint32_t reachable_server_count);

  bool is_leader() const { return is_leader_; }
  // As last read from the store.
  const std::string& get_leader_name() const { return leader_name_; }
  // Whether the store answered a moment ago. Without it a seal would only stop a working group.
  bool has_recent_renewal() const;

 private:
  struct LeaderRecord {
    std::string name;
    uint32_t reachable_server_count = 0;
  };

  bool should_take_over(const LeaderRecord& leader, Revision revision,
                        uint32_t reachable_server_count);

  Clock& clock_;
  KeyValueStore& store_;
  const ManagerOptions& options_;
  bool is_leader_ = false;
  std::string leader_name_;
  Revision key_revision_ = 0;
  TimePoint key_change_time_;
  std::optional<TimePoint> better_connected_since_;
  uint32_t highest_leader_count_ = 0;  // Of reachable servers, since `better_connected_since_`.
};

}  // namespace ldfs
