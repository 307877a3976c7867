// Carries out epoch changes: seal, prepare, commit. Each group proceeds by itself, and the requests
// that groups make of one server in one loop iteration travel together.
#pragma once

#include <list>
#include <map>

#include "manager/epoch_rules.h"
#include "manager/group_planner.h"
#include "manager/server_monitor.h"

namespace ldfs {

class EpochChanger {
 public:
  struct Outcome {
    Status status;
    std::vector<ServerId> failed_servers;  // Those that did not seal or prepare.
    bool has_sent_seals = true;
  };

  EpochChanger(Clock& clock, PlacementStore& store, ServerMonitor& monitor,
               NamespaceService& namespace_service, const ManagerOptions& options);

  // What `context` refers to must not change or go away, except for its view.
  Task<Outcome> change_epoch(PlanningContext context, EpochPlan plan);
  // Fails the changes that wait for a stalled server.
  void abandon_stalled_servers();

 private:
  template <typename Result>
  using Answer = std::optional<std::pair<Member, Result>>;  // Empty if the request failed.

  template <typename Request, typename Result>
  struct Batch {
    Request request;
    std::vector<Future<Answer<Result>>> answers;
  };

  struct Change {
    PlanningContext context;
    EpochPlan plan;
    std::vector<SealAnswer> seals;
    std::vector<ServerId> failed_servers;
    // Those of the plan's servers that were not evicted when it was made.
    std::vector<ServerId> trusted_servers;
    bool is_handover = false;  // The primary has sealed the epoch.
  };

  Task<Status> probe_member(const PlanningContext& context, const EpochPlan& plan, ServerId server);
  Future<Answer<SealResult>> request_seal(const Change& change, ServerId server);
  Task<> seal_primary(Change& change);
  Task<Status> seal_epoch(Change& change);
  Task<Status> commit_successor(const Change& change, GroupEntry successor);
  Task<Status> mark_empty_epoch(const Change& change);
  Task<Status> start_read_only_epoch(Change& change);
  Task<Status> start_writable_epoch(Change& change);
  Task<StatusOr<GroupEntry>> prepare_members(Change& change);
  // Returns an error if a member of the plan, or the source of `tail`, was evicted meanwhile.
  static Status check_evictions(Change& change, const TailCopy& tail);
  // `answers` is in the order of the plan's members.
  static void fail_pending_spares(const Change& change,
                                  std::span<const Future<Answer<PrepareResult>>> answers);

  // Also fails once `server` is abandoned.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_server(ServerId server, Request request);
  void send_batches();
  template <typename Request, typename Result>
  Task<> send_batch(ServerId server, Batch<Request, Result> batch);

  Clock& clock_;
  PlacementStore& store_;
  ServerMonitor& monitor_;
  NamespaceService& namespace_service_;
  Duration probe_timeout_;
  Duration spare_timeout_;
  std::map<ServerId, Batch<SealRequest, SealResult>> seal_batches_;
  // By member and source, so that a source that hangs delays only its own groups.
  std::map<std::pair<ServerId, ServerId>, Batch<PrepareRequest, PrepareResult>> prepare_batches_;
  std::list<std::pair<ServerId, Callback>> abandon_callbacks_;  // Of the calls in progress.
  DeferredCall send_call_;
  TaskGroup tasks_;
};

}  // namespace ldfs
