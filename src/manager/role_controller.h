#pragma once

#include <optional>

#include "lease/lease_service.h"
#include "manager/encoding/file_encoder.h"
#include "manager/journal/deletion_mover.h"
#include "manager/manager.h"
#include "manager/manager_context.h"
#include "manager/parity/cell_controller.h"
#include "manager/placement_controller.h"
#include "manager/recovery/revision_recorder.h"
#include "manager/revocation_service.h"
#include "manager/usage/usage_collector.h"

namespace ldfs {

// The components that exist only while their manager leads.
struct LeaderServices {
  LeaderServices(ManagerContext& context, const LeaderElection& election,
                 NamespaceService& namespace_service, NamespaceLeader& names,
                 EncodingContext::FlushFunction flush);

  PlacementController controller;
  RevisionRecorder recorder;
  CellController cells;
  DeletionMover deletion_mover;
  UsageCollector usage_collector;
  FileEncoder encoder;
};

// Takes a manager from its start through the confirmation of its data to following or leading, and
// owns the services whose work depends on that role.
class RoleController {
 public:
  // `context`, `cache` and `revocations` outlive the controller.
  RoleController(ManagerContext& context, NamespaceCache& cache, RevocationService& revocations,
                 Manager::BallotHandler on_ballot);

  // Returns only if the store belongs to another cluster or has an unknown format.
  Task<Status> run();

  // Whether the manager has loaded the store and has polled the servers.
  bool has_started() const { return has_started_; }
  // Whether a server quorum has confirmed that the data is current.
  bool is_serving() const;
  // The result of the last verification of the store.
  const Status& get_store_status() const { return store_status_; }
  // Fails if managers that this one does not reach may serve another copy of the data.
  Status check_not_superseded() const;
  // Fails while too few servers run to store a change of the namespace.
  Status check_replication() const;

  // Null unless the manager leads. Any suspension invalidates the result.
  LeaderServices* find_leader_services() { return leader_ ? &*leader_ : nullptr; }
  NamespaceLeader& get_namespace_leader() { return names_; }
  // Counts the namespace too, as far as this manager's cache has it.
  StoreHealth get_store_health() const;
  // The users and directories that have limits. Empty unless this manager leads.
  std::vector<QuotaEntry> list_quotas() const;
  LeaseService& get_lease_service() { return lease_service_; }
  NamespaceService& get_namespace_service() { return namespace_service_; }
  void schedule_planning();

 private:
  LeaseOptions make_lease_options();
  DeletionHooks make_deletion_hooks();
  NamespaceHooks make_namespace_hooks();
  NamespaceLeaderHooks make_leader_hooks();
  Status prepare_flush(FlushLevel level);
  Task<Status> flush_changes(FlushLevel level, FileRemoval removal = {});
  bool is_marker_discarded() const;

  Task<Status> verify_store();
  Task<> update_store_status(Condition& finished);
  void update_role();
  // Empty if this manager leads, or knows no leader.
  std::string find_other_leader_address() const;

  ManagerContext& context_;
  Clock& clock_ = context_.runtime.clock;
  const NamespaceCache& cache_;
  RevocationService& revocations_;
  Manager::BallotHandler on_ballot_;
  bool has_started_ = false;
  Ballot serving_ballot_ = 0;
  TimePoint acceptance_time_;  // A server quorum had accepted `serving_ballot_` by then.
  Status store_status_ = make_error(EAGAIN, "the manager is starting");
  LeaderElection election_;
  NamespaceLeader names_;
  LeaseService lease_service_;
  NamespaceService namespace_service_;
  std::optional<LeaderServices> leader_;
};

}  // namespace ldfs
