#pragma once

#include "etcd/etcd_store.h"
#include "etcd/member_auditor.h"
#include "etcd/member_process.h"
#include "etcd/space_reclaimer.h"

namespace ldfs::etcd {

// A manager's etcd process, and verified access to its data.
class LocalMember {
 public:
  // See MemberClient for `allows_single_voter`.
  LocalMember(EventLoop& loop, const LauncherOptions& options, DataDirectory& directory,
              std::function<bool()> allows_single_voter);

  Status start_process(const std::filesystem::path& member_directory,
                       const std::vector<std::string>& extra_flags = {});
  bool is_running() { return process_.is_running(); }
  // Returns whether the process has exited, and neither for a signal nor for a port that is in use.
  bool has_failed_on_data();
  // The result of check_tls_files() at the last start. It only explains a failure.
  const Status& get_tls_status() const { return tls_status_; }
  void kill_process();
  // Lets the member transfer its leadership and exit.
  Task<> shut_down();

  // Fails with EAGAIN if the process exits.
  Task<StatusOr<MemberStatus>> wait_until_serving();
  // Waits for a member that has started without peers, migrates its format, and verifies that it
  // has every record and at least `min_revision`. Fails with kDamageErrno if its data is unusable,
  // and with ETIME if it does not start in time, which proves nothing about its data.
  Task<Status> verify_first_member(std::filesystem::path member_directory, Revision min_revision);
  // If the member leads but commits nothing, pauses it so that its peers elect another leader.
  Task<> pause_if_stalled_leader();
  // Audits the current member and reclaims its space. Returns the first damage.
  Task<Status> maintain_data();

  uint64_t get_id() const { return id_; }  // As of the last wait_until_serving().
  Membership& get_membership() { return membership_; }
  StoreContents& get_contents() { return contents_; }
  MemberAuditor& get_auditor() { return auditor_; }
  StoreHealth& get_health() { return health_; }
  KeyValueStore& get_store() { return store_; }

 private:
  Task<bool> is_leader();
  Task<Status> wait_until_applying(Duration serving_timeout);

  Runtime runtime_;
  const LauncherOptions& options_;
  DataDirectory& directory_;
  StoreHealth health_;
  Membership membership_;
  MemberClient client_;
  StoreContents contents_;
  MemberAuditor auditor_;
  SpaceReclaimer reclaimer_;
  EtcdStore store_;
  MemberProcess process_;
  Status tls_status_;
  uint64_t id_ = 0;
};

Status make_exit_error();

}  // namespace ldfs::etcd
