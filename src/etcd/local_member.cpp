#include "etcd/local_member.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "etcd/member_files.h"

namespace ldfs::etcd {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 20ms;
// Limits the rate of restarts if etcd cannot start at all.
constexpr Duration kRestartDelay = 500ms;
constexpr Duration kShutdownTimeout = 2s;
// A member that serves has loaded its files, so it gets only this part of the start timeout.
constexpr int kServingTimeoutDivisor = 4;
// In election timeouts. A follower campaigns after one to two.
constexpr int kLeaderPauseFactor = 4;

// A damaged database can make etcd loop forever, or skip every new log entry.
Duration compute_start_timeout(const LauncherOptions& options, const fs::path& member_directory) {
  std::error_code error;
  const uint64_t size = fs::file_size(get_database_path(member_directory), error);
  return options.min_start_timeout + 2 * options.election_timeout +
         (error ? 0 : static_cast<int64_t>(size / kMiB)) * 200ms;
}

}  // namespace

Status make_exit_error() { return make_error(EAGAIN, "the etcd process exited"); }

LocalMember::LocalMember(EventLoop& loop, const LauncherOptions& options, DataDirectory& directory,
                         std::function<bool()> allows_single_voter)
    : runtime_(loop.get_runtime()),
      options_(options),
      directory_(directory),
      health_{.limit_bytes = options.metadata_limit_bytes,
              .removed_managers = {directory.get_removed_names().begin(),
                                   directory.get_removed_names().end()}},
      membership_(loop, options),
      client_(loop, options, std::move(allows_single_voter)),
      contents_(client_, options.cluster_key.cluster_id),
      auditor_(loop, options, contents_, membership_),
      reclaimer_(loop, options, health_),
      store_(runtime_.clock, client_, options, health_,
             {.check_database = [this] { return auditor_.check_database(); },
              .on_damage = [this](const Status& damage) { auditor_.report_damage(damage); }}) {}

Status LocalMember::start_process(const fs::path& member_directory,
                                  const std::vector<std::string>& extra_flags) {
  tls_status_ = check_tls_files(options_.tls_files, options_.local.client_address);
  return process_.start(options_, member_directory, directory_.get_lock_descriptor(), extra_flags);
}

void LocalMember::kill_process() {
  process_.kill();
  auditor_.reset_state();
}

Task<> LocalMember::shut_down() {
  process_.request_stop();
  const TimePoint deadline = runtime_.clock.now() + kShutdownTimeout;
  while (is_running() && runtime_.clock.now() < deadline) {
    co_await sleep_for(runtime_.clock, kPollInterval);
  }
}

Task<StatusOr<MemberStatus>> LocalMember::wait_until_serving() {
  while (is_running()) {
    StatusOr<MemberStatus> status =
        co_await membership_.get_status(options_.local.get_client_url());
    if (status.ok()) {
      id_ = status->id;
      co_return status;
    }
    // etcd reads the authority only at its start, so it also needs a restart after a repair.
    if (!tls_status_.ok() &&
        (is_handshake_error(status.status()) ||
         check_tls_files(options_.tls_files, options_.local.client_address).ok())) {
      co_return tls_status_;
    }
    co_await sleep_for(runtime_.clock, kPollInterval);
  }
  co_await sleep_for(runtime_.clock, kRestartDelay);
  co_return make_exit_error();
}

Task<Status> LocalMember::verify_first_member(fs::path member_directory, Revision min_revision) {
  const Duration timeout = compute_start_timeout(options_, member_directory);
  const TimePoint start_time = runtime_.clock.now();
  Status status = co_await run_with_timeout(runtime_.clock,
                                            wait_until_applying(timeout / kServingTimeoutDivisor),
                                            timeout, make_error(ETIME, "timed out"));
  if (!status.ok()) LDFS_CO_RETURN_IF_ERROR(tls_status_);
  if (get_errno(status) == ETIME) {
    co_return make_error(
        ETIME,
        "the etcd member of {} applied no log entry within {} s of its start; if that repeats "
        "although its host and disk work, stop all managers and run `ldfs manager recover`",
        options_.local.name, (runtime_.clock.now() - start_time) / 1s);
  }
  if (status.ok()) status = co_await reclaimer_.defragment_sole_member();
  if (status.ok()) status = co_await contents_.migrate_format();
  if (status.ok()) {
    const StatusOr<Revision> revision = co_await auditor_.verify_database(member_directory);
    if (revision.ok() && *revision < min_revision) {
      co_return make_error(kDamageErrno, "the etcd database has revision {}, but its log has {}",
                           *revision, min_revision);
    }
    status = revision.status();
  }
  if (status.ok() || get_errno(status) == kDamageErrno || get_errno(status) == EPROTO) {
    co_return status;
  }
  if (is_running()) co_await sleep_for(runtime_.clock, kRestartDelay);  // It may be exiting.
  if (!is_running()) LDFS_CO_RETURN_IF_ERROR(check_free_space(member_directory));
  co_return has_failed_on_data() ? make_error(kDamageErrno, "etcd fails to load its files")
                                 : make_status(EAGAIN, get_message(status));
}

// Heartbeats keep the leadership while appends are lost. A transfer needs a follower with the whole
// log, and a member that is stopped loses its vote.
Task<> LocalMember::pause_if_stalled_leader() {
  if (options_.peers.empty() || !co_await is_leader()) co_return;
  if ((co_await membership_.check_quorum(options_.local.get_client_url())).ok()) co_return;
  if (!co_await is_leader()) co_return;
  log_warning("the etcd member leads but commits nothing; pausing it to cause an election");
  process_.set_paused(true);
  const absl::Cleanup resume = [this] { process_.set_paused(false); };
  co_await sleep_for(runtime_.clock, kLeaderPauseFactor * options_.election_timeout);
}

Task<bool> LocalMember::is_leader() {
  const StatusOr<MemberStatus> status =
      co_await membership_.get_status(options_.local.get_client_url());
  co_return status.ok() && status->leader_id == status->id;
}

Task<Status> LocalMember::maintain_data() {
  TaskGroup tasks;
  tasks.spawn(reclaimer_.run());
  co_return co_await auditor_.watch_member(directory_);
}

Task<Status> LocalMember::wait_until_applying(Duration serving_timeout) {
  LDFS_CO_RETURN_IF_ERROR((co_await wait_until_serving()).status());
  for (const TimePoint deadline = runtime_.clock.now() + serving_timeout;
       runtime_.clock.now() < deadline;) {
    LDFS_CO_RETURN_IF_ERROR((co_await wait_until_serving()).status());
    if ((co_await membership_.check_quorum(options_.local.get_client_url())).ok()) {
      co_return OkStatus();
    }
    co_await sleep_for(runtime_.clock, kPollInterval);
  }
  co_return make_error(ETIME, "timed out");
}

bool LocalMember::has_failed_on_data() {
  const auto can_listen = [this](const std::string& address) {
    return runtime_.network.listen(address, [](std::unique_ptr<Stream>) {}).ok();
  };
  return !is_running() && process_.has_exited_with_error() &&
         can_listen(options_.listen.client_address) && can_listen(options_.listen.peer_address);
}

}  // namespace ldfs::etcd
