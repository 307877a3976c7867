#include "etcd/member_auditor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "common/log.h"
#include "etcd/member_files.h"
#include "etcd/raft_log.h"

namespace ldfs::etcd {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = 100ms;
constexpr Duration kMinAuditInterval = 5s;
constexpr Duration kMaxAuditInterval = 10min;
// Audits take one part in this many of the time.
constexpr int kAuditIntervalFactor = 100;
constexpr int kLogReadAttemptCount = 3;
constexpr Duration kLogReadRetryDelay = 1s;

Status make_damage_error(const Status& cause) {
  return cause.ok() ? cause : make_status(kDamageErrno, get_message(cause));
}

Status verify_log_files(const fs::path& member_directory, uint64_t commit_index) {
  const StatusOr<LogSummary> log = read_log_summary(member_directory);
  if (!log.ok()) return log.status();
  if (log->end.index < commit_index) {
    return make_error(kDamageErrno, "the etcd log ends at index {}, before the commit index {}",
                      log->end.index, commit_index);
  }
  return verify_snapshot_file(member_directory, log->snapshot);
}

}  // namespace

MemberAuditor::MemberAuditor(EventLoop& loop, const LauncherOptions& options,
                             StoreContents& contents, Membership& membership)
    : clock_(loop.get_runtime().clock),
      url_(options.local.get_client_url()),
      contents_(contents),
      membership_(membership),
      file_reader_(loop, 1) {}

Task<StatusOr<Revision>> MemberAuditor::verify_database(fs::path member_directory) {
  StatusOr<FileDescriptor> file = open_local_file(get_database_path(member_directory), O_RDONLY);
  if (get_errno(file.status()) == ENOENT) co_return make_damage_error(file.status());
  if (!file.ok()) co_return file.status();
  // etcd renames a received database before it loads it, and applies no entry in between.
  LDFS_CO_RETURN_IF_ERROR(co_await membership_.check_quorum(url_));
  StatusOr<Revision> revision = co_await contents_.verify_records();
  if (revision.ok()) verified_database_ = std::move(*file);
  co_return revision;
}

Status MemberAuditor::check_database() const {
  struct stat attributes{};
  if (damage_.ok() && verified_database_ && fstat(verified_database_->get(), &attributes) == 0 &&
      attributes.st_nlink != 0) {
    return OkStatus();
  }
  return make_error(EAGAIN, "the database of the etcd member is not verified");
}

void MemberAuditor::reset_state() {
  verified_database_.reset();
  damage_ = OkStatus();
}

Task<Status> MemberAuditor::watch_member(DataDirectory& directory) {
  const fs::path member_directory = directory.get_current_member().value_or("");
  Duration previous_duration{};
  for (TimePoint audit_time = clock_.now() + kMinAuditInterval; damage_.ok();) {
    if (const TimePoint start_time = clock_.now(); !check_database().ok()) {
      report_damage((co_await verify_database(member_directory)).status());
    } else if (start_time >= audit_time) {
      report_damage((co_await contents_.verify_records()).status());
      if (damage_.ok()) report_damage(co_await verify_log(member_directory));
      if (const Status status = directory.repair_state_file(); !status.ok()) {
        log_error("{}", get_message(status));
      }
      // One long audit shows a stall of the member rather than the size of its data.
      const Duration duration = clock_.now() - start_time;
      const Duration cost = std::min(duration, std::exchange(previous_duration, duration));
      audit_time = clock_.now() +
                   std::clamp(kAuditIntervalFactor * cost, kMinAuditInterval, kMaxAuditInterval);
    }
    if (damage_.ok()) co_await damage_reported_.wait_for(kPollInterval);
  }
  co_return damage_;
}

void MemberAuditor::report_damage(const Status& damage) {
  if (get_errno(damage) != kDamageErrno) return;
  damage_.Update(damage);
  damage_reported_.notify_all();
}

// One failure proves nothing: etcd deletes old files, and commits entries that it is still writing.
Task<Status> MemberAuditor::verify_log(fs::path member_directory) {
  const StatusOr<MemberStatus> member = co_await membership_.get_status(url_);
  if (!member.ok()) co_return member.status();
  const auto read_files = [member_directory, commit_index = member->commit_index] {
    return verify_log_files(member_directory, commit_index);
  };
  for (int attempt = 1;; ++attempt) {
    const Status status = co_await file_reader_.run(read_files);
    const int error_number = get_errno(status);
    if (error_number != kDamageErrno && error_number != ENOENT && error_number != EIO) {
      co_return status;
    }
    if (attempt == kLogReadAttemptCount) co_return make_damage_error(status);
    co_await sleep_for(clock_, kLogReadRetryDelay);
    // A member with a stalled disk fails here.
    LDFS_CO_RETURN_IF_ERROR(co_await membership_.check_quorum(url_));
  }
}

}  // namespace ldfs::etcd
