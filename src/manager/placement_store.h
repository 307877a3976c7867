// The placement state in etcd, and a copy of it that equals the stored state at some revision.
#pragma once

#include <deque>

#include "manager/placement_format.h"
#include "manager/target_table.h"
#include "protocol/admin_messages.h"
#include "protocol/cluster_map.h"
#include "protocol/data_location.h"
#include "runtime/future.h"
#include "runtime/key_value_store.h"

namespace ldfs {

struct ServerRecord {
  ServerEntry entry;
  ServerMode mode = ServerMode::kActive;
  DataLocation location;  // Of `entry.disk_id`.
};

struct PlacementState {
  ClusterMap map;  // Has an entry, at first of epoch 0, for each group of `targets`.
  std::vector<ServerRecord> servers;  // Indexed by ServerId.
  TargetTable targets;
  // A server has a change that the store lacks. Nothing may be served or changed.
  bool is_rolled_back = false;
  StoredHistory lineage;
  ReleasedVersions released;

  // Whether the servers have confirmed that this is the newest data.
  bool is_current() const { return lineage.phase == RunPhase::kAccepted && !is_rolled_back; }
  // One manager's configuration cannot change the count. A new or recovered cluster has none
  // stored.
  uint32_t get_replicas(uint32_t configured_replicas) const {
    return targets.parameters.replicas != 0 ? targets.parameters.replicas : configured_replicas;
  }
  const ServerRecord* find_server(const std::string& name) const;
  // Returns the largest of `targets.group_counts` whose groups all have members, or 0.
  uint32_t get_started_group_count() const;
};

// Each entry carries the revision of the entry that it replaces. A server record of revision 0 is
// new, and gets the next id. Even an empty change raises the map's revision.
struct StateChange {
  std::optional<ServerRecord> server;
  std::optional<GroupEntry> group;
  std::optional<TargetTable> targets;
  std::optional<StoredHistory> lineage;
  // If set, the change also needs every other server record to be unchanged since this revision.
  std::optional<Revision> servers_unchanged_since;
  std::optional<FeatureLevel> feature_level;  // Must be above the stored one.
  std::optional<CodeTable> code_table;
  std::optional<ReleasedVersions> released;
  // The last record that `group` keeps of the previous writable epoch. If set, the change also
  // needs the group's released version not to be a later one of that epoch.
  std::optional<Version> last_version;
};

Status make_rollback_error();
// Returns the keys of a store that holds `state`.
std::vector<Transaction::Put> encode_placement(const PlacementState& state, ClusterId cluster_id);

// Every transaction is conditional on one head key and rewrites it, so the changes of all managers
// form one sequence, whose index is the map revision. Concurrent calls share transactions.
class PlacementStore {
 public:
  // `on_change` runs right after each change of the copy.
  PlacementStore(Clock& clock, KeyValueStore& store, ClusterId cluster_id, Callback on_change,
                 const Release& release = get_release());

  const PlacementState& get_state() const { return state_; }
  // The store's revision is that of the last refresh().
  Revisions get_revisions() const { return {state_.map.get_revision(), store_revision_}; }

  // Adds every change that was committed before the call. Fails with EPROTO if the store is of
  // another cluster or format, or has a feature level that the release lacks.
  Task<Status> refresh();
  // Fails with ESTALE if the change is based on an outdated entry. After other errors it may still
  // take effect.
  Task<Status> commit(StateChange change);
  // Refreshes, and records a rollback if the stored map is older than `seen_revision`, which some
  // server has seen. Fails if there is or was one.
  Task<Status> verify_revision(Revision seen_revision);
  // The next verify_revision() stores it.
  void record_rollback(const std::string& evidence);

 private:
  struct PendingChange {
    StateChange change;
    Future<Status> result;
    // As written by the transaction in progress. A retry starts again from `change`.
    StateChange written;
  };

  Task<> process_requests();
  Task<Status> load_if_changed();
  Status adopt_snapshot(const TransactionResult& snapshot);
  Task<> commit_batch();
  // Takes changes from the queue, and adds the puts of those that it returns to `transaction`.
  std::vector<PendingChange> take_batch(Transaction& transaction);
  bool is_current(const StateChange& change) const;
  void apply_batch(const std::vector<PendingChange>& batch);

  Clock& clock_;
  KeyValueStore& store_;
  ClusterId cluster_id_;
  Callback on_change_;
  const Release& release_;
  PlacementState state_;
  Revision head_revision_ = 0;  // The store's revision of the head key.
  Revision store_revision_ = 0;
  bool is_rollback_stored_ = false;
  std::deque<PendingChange> pending_changes_;
  std::vector<Future<Status>> pending_refreshes_;
  Condition has_requests_;
  TaskGroup tasks_;
};

}  // namespace ldfs
