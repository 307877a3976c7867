// Keeps one manager's etcd member running.
//
// etcd lets a member with an old or empty disk vote, and then loses committed data. So a member
// with peers never resumes from its own data. If the peers have a quorum, it joins them as a new
// learner. Otherwise all members stop, the one with the best log restarts alone, and the others
// join it. A member's data is verified before it replaces any other copy, and a member that finds
// damage stops and joins again.
#pragma once

#include "etcd/damaged_leader_handler.h"
#include "etcd/data_directory.h"
#include "etcd/launcher_client.h"
#include "etcd/local_member.h"
#include "transport/acceptor.h"
#include "transport/connection_list.h"

namespace ldfs::etcd {

class Launcher {
 public:
  // The member is ready while it votes in a cluster that commits to at least two disks, or to one
  // if it has no peers other than removed ones. The manager must use etcd only during that time.
  using ReadinessHandler = absl::AnyInvocable<void(bool is_ready)>;
  // Runs when the member has started a cluster alone, before any manager uses or copies its data.
  using StartHandler = absl::AnyInvocable<Task<Status>(KeyValueStore&)>;

  Launcher(EventLoop& loop, LauncherOptions options, DataDirectory directory,
           ReadinessHandler on_readiness_change, StartHandler on_start);

  // Returns only if the launcher cannot listen or start etcd, if its disk fails, or if it has
  // neither usable data nor peers.
  Task<Status> run();
  // Lets the member transfer its leadership and exit. Cancel the task of run() first.
  Task<> shut_down();
  KeyValueStore& get_store() { return member_.get_store(); }
  // Records that a server quorum has accepted the data of the ready member with `ballot`.
  Status record_ballot(uint64_t ballot);
  // Why the member is not ready.
  const Status& get_wait_reason() const { return wait_reason_; }

 private:
  using Reports = std::vector<LauncherReport>;
  using Members = std::vector<MemberEntry>;

  // Each fails with EAGAIN if run() should try again.
  Task<Status> start_member();
  Task<Status> recover_cluster(Reports reports);
  Task<Status> start_first_member();
  Task<Status> verify_first_member(std::filesystem::path member_directory);
  Task<Status> join_cluster(std::string url, LauncherReport source);
  Task<Status> remove_obsolete_members(std::string url);
  Task<Status> catch_up_and_promote(std::string url, LauncherReport source_report,
                                    std::filesystem::path member_directory);
  Task<Status> wait_for_quorum_loss(std::string url);
  Task<Status> wait_for_learner_stall(std::filesystem::path member_directory);
  Task<Status> verify_learner(uint64_t commit_index);
  Task<Status> supervise_member();
  Task<Status> watch_membership();

  // Returns whether the manager has no peers other than removed ones.
  bool allows_single_voter() const;
  Task<> update_membership(Members members);
  Task<bool> is_restart_needed(Reports reports, TimePoint& hang_start_time);
  // Returns whether the leader of the member at `url` answers this manager.
  Task<bool> is_leader_reachable(std::string url, Members members);
  Task<Reports> collect_reports();
  Status set_removed(const std::string& name, bool is_removed);
  Status delete_bootstrap_file() const;
  void stop_member();
  void set_phase(Phase phase);
  void set_ready(bool is_ready);
  void set_peer_confirmation_time(TimePoint time);
  LauncherReport make_report() const;
  void handle_frame(const std::shared_ptr<Connection>& connection, const Frame& frame);
  Status handle_request(Connection& connection, const Frame& frame);

  Runtime runtime_;
  LauncherOptions options_;
  DataDirectory directory_;
  ReadinessHandler on_readiness_change_;
  StartHandler on_start_;
  LocalMember member_;
  Membership& membership_ = member_.get_membership();
  DamagedLeaderHandler damaged_leader_{runtime_.clock, membership_};
  LauncherClient peers_;
  Phase phase_ = Phase::kStarting;  // Until run() has read the log.
  uint64_t phase_id_ = 0;
  LogSummary log_;
  bool is_damaged_ = false;
  bool is_full_ = false;
  bool is_ready_ = false;
  int stalled_join_count_ = 0;  // Since the last successful one.
  Status wait_reason_ = make_error(EAGAIN, "the member is starting");
  ConnectionList connections_{/*max_client_count=*/0,
                              std::bind_front(&Launcher::handle_frame, this)};
};

}  // namespace ldfs::etcd
