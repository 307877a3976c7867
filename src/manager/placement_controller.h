// The work of the leader. It exists only while its manager leads, and may be destroyed at any time.
#pragma once

#include "control/role_balancer.h"
#include "control/stall_detector.h"
#include "manager/deletion_distributor.h"
#include "manager/epoch_changer.h"
#include "manager/leader_election.h"
#include "manager/link_prober.h"
#include "manager/loss_prober.h"
#include "manager/manager_metrics.h"

namespace ldfs {

class PlacementController {
 public:
  // All of these outlive the controller.
  struct Dependencies {
    Clock& clock;
    const ManagerOptions& options;
    KeyValueStore& key_value_store;
    PlacementStore& store;
    ServerMonitor& monitor;
    const LeaderElection& election;
    NamespaceService& namespace_service;
    PlacementCounters& counters;
  };

  explicit PlacementController(const Dependencies& dependencies);
  PlacementController(const PlacementController&) = delete;
  PlacementController& operator=(const PlacementController&) = delete;
  ~PlacementController();

  // Plans all groups at the end of this loop iteration, ahead of the next heartbeat interval.
  void schedule_planning() { planning_call_.schedule(); }
  DeletionDistributor& get_deletions() { return deletions_; }
  // Until `deadline`, restarts `group` empty if its data is lost in its current epoch.
  void accept_data_loss(GroupId group, TimePoint deadline);

 private:
  struct GroupProgress {
    bool is_changing = false;
    std::vector<Member> planned_members;  // Of the epoch change in progress.
    uint32_t failure_count = 0;
    TimePoint retry_time;
    TimePoint writable_retry_time;
    std::vector<ServerId> avoided_servers;
    TimePoint avoidance_end;
    Epoch discardable_epoch = 0;
    TimePoint discard_deadline;
  };

  // Epoch changes that overlap in time. They share one line of the log.
  struct ChangeBatch {
    TimePoint start_time;
    uint32_t running_count = 0;
    uint32_t success_count = 0;
  };

  GroupPlacement get_placement() const { return {state_.map.get_groups(), state_.targets.groups}; }
  void handle_round();
  void handle_isolation(ServerId server);
  void plan_groups();
  void plan_group(const GroupEntry& group, std::vector<ServerLoad>& loads);
  PlanningContext make_context(const GroupEntry& group, std::span<const ServerId> target);
  Task<> change_epoch(GroupEntry group, std::vector<ServerId> target, EpochPlan plan);
  void record_failure(GroupProgress& progress, const EpochPlan& plan,
                      const EpochChanger::Outcome& outcome) const;
  Task<> update_entry(GroupEntry group);

  uint32_t get_replicas() const;
  TargetParameters get_target_parameters() const;
  bool is_rebalancing_due(const TargetParameters& parameters);
  Task<> store_targets(TargetTable targets);

  Clock& clock_;
  const ManagerOptions& options_;
  PlacementStore& store_;
  const PlacementState& state_;
  ClusterView& view_;
  ServerMonitor& monitor_;
  const LeaderElection& election_;
  PlacementCounters& counters_;

  std::vector<GroupProgress> progress_;  // Indexed by GroupId.
  ChangeBatch batch_;
  TargetParameters pending_parameters_;
  TimePoint parameter_change_time_;
  bool may_be_shutting_down_ = false;       // As of the last plan_groups().
  bool must_reclaim_extra_copies_ = false;  // Likewise.
  bool is_storing_targets_ = false;
  bool has_stored_targets_ = false;
  StallDetector stall_detector_;
  LinkProber link_prober_;
  LossProber loss_prober_;
  RoleBalancer balancer_;
  DeferredCall planning_call_;
  DeletionDistributor deletions_;
  EpochChanger epoch_changer_;
  Timer planning_timer_;
  TaskGroup tasks_;
};

}  // namespace ldfs
