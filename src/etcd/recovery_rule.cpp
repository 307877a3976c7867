#include "etcd/recovery_rule.h"

#include <absl/algorithm/container.h>

#include <functional>

namespace ldfs::etcd {
namespace {

Status check_same_managers(std::span<const LauncherReport> reports) {
  for (const LauncherReport& report : reports) {
    if (report.manager_names != reports.front().manager_names) {
      return make_error(EAGAIN, "{} is configured with a different list of managers", report.name);
    }
  }
  return OkStatus();
}

// Fails if a manager has not answered, unless all that did answer have it marked as removed.
Status check_all_present(std::span<const LauncherReport> reports) {
  for (const std::string& name : reports.front().manager_names) {
    const auto is_sender = [&](const LauncherReport& report) { return report.name == name; };
    const auto has_mark = [&](const LauncherReport& report) {
      return absl::c_linear_search(report.removed_names, name);
    };
    if (absl::c_none_of(reports, is_sender) && !absl::c_all_of(reports, has_mark)) {
      return make_error(EAGAIN,
                        "{0} does not answer and may have the newest data; start it or, if its "
                        "disk is lost, run `ldfs manager remove {0}`",
                        name);
    }
  }
  return OkStatus();
}

// A member records a ballot a moment after its cluster has it, so the others' records count too.
DataOrigin merge_origins(std::span<const LauncherReport> reports, DataOrigin origin) {
  for (const LauncherReport& report : reports) {
    if (report.origin.start_id == origin.start_id && report.origin.ballot > origin.ballot) {
      origin = report.origin;
    }
  }
  return origin;
}

// Orders the entry at `position` of the log of `report` among those of all raft clusters. Outdated
// data cannot raise its rank, because no server quorum accepts it.
auto compute_rank(std::span<const LauncherReport> reports, const LauncherReport& report,
                  LogPosition position) {
  const DataOrigin origin =
      position.index == 0 ? DataOrigin() : merge_origins(reports, report.origin);
  return std::pair(origin.ballot,
                   origin.is_confirmed ? position : std::min(position, origin.confirmed_end));
}

auto compute_rank(std::span<const LauncherReport> reports, const LauncherReport& report) {
  if (report.phase == Phase::kRunning)
    return compute_rank(reports, report, {UINT64_MAX, UINT64_MAX});
  // A full manager cannot start the cluster, so it yields to any log that has all of its writes.
  return compute_rank(reports, report, report.is_full ? report.log.last_write : report.log.end);
}

}  // namespace

StatusOr<std::string> choose_recovery_source(std::span<const LauncherReport> reports) {
  LDFS_RETURN_IF_ERROR(check_same_managers(reports));
  // A majority is not enough: a committed entry may be on one absent disk and one old disk alone.
  LDFS_RETURN_IF_ERROR(check_all_present(reports));
  for (const LauncherReport& report : reports) {
    if (report.phase != Phase::kStopped) {
      return make_error(EAGAIN, "the etcd member of {} runs without a quorum", report.name);
    }
  }
  const LauncherReport& source = *absl::c_max_element(reports, [&](const auto& left,
                                                                   const auto& right) {
    return std::tuple(right.is_damaged, compute_rank(reports, left), right.is_full, left.log.end,
                      right.name) < std::tuple(left.is_damaged, compute_rank(reports, right),
                                               left.is_full, right.log.end, left.name);
  });
  for (const LauncherReport& report : reports) {
    if (report.is_damaged &&
        (source.is_damaged || compute_rank(reports, source) <
                                  compute_rank(reports, report, report.log.committed_write))) {
      return make_error(ENODATA,
                        "the data of {} is damaged, and no other manager has all of it; "
                        "stop all managers and run `ldfs manager recover`",
                        report.name);
    }
  }
  if (source.log.end.index == 0 &&
      !absl::c_all_of(reports, std::mem_fn(&LauncherReport::may_bootstrap))) {
    return make_error(ENODATA,
                      "this cluster has run before, but no manager has any data; "
                      "mount a manager's data directory and restart that manager or, if all are "
                      "lost, stop all managers and run `ldfs manager recover`");
  }
  return source.name;
}

Status check_not_outranked(std::span<const LauncherReport> reports, const std::string& name) {
  const LauncherReport& running = *std::ranges::find(reports, name, &LauncherReport::name);
  for (const LauncherReport& report : reports) {
    if (!report.is_damaged && report.origin.start_id != running.origin.start_id &&
        compute_rank(reports, report) > compute_rank(reports, running)) {
      return make_error(EAGAIN, "{} has newer data than {}", report.name, name);
    }
  }
  return OkStatus();
}

Status check_may_join(std::span<const LauncherReport> reports) {
  for (const LauncherReport& report : reports) {
    if (absl::c_linear_search(report.removed_names, reports.front().name)) {
      return make_error(EAGAIN, "{} has not reached this manager since its removal", report.name);
    }
  }
  return check_same_managers(reports);
}

Status check_address_is_listed(std::span<const LauncherReport> reports, const std::string& name,
                               const std::string& launcher_address) {
  for (const LauncherReport& report : reports) {
    if (report.name == name && absl::c_linear_search(report.peer_addresses, launcher_address)) {
      return OkStatus();
    }
  }
  return make_error(EAGAIN,
                    "the running managers have another address for {}; stop it if it was replaced, "
                    "or else restart them with its cluster.toml",
                    reports.front().name);
}

bool is_only_cluster(std::span<const LauncherReport> reports) {
  const LauncherReport& local = reports.front();
  return reports.size() == local.manager_names.size() &&
         std::ranges::none_of(reports, [&](const LauncherReport& report) {
           return report.phase == Phase::kRunning &&
                  report.origin.start_id != local.origin.start_id;
         });
}

bool should_stop_for_recovery(std::span<const LauncherReport> reports) {
  const bool is_peer_stopped =
      std::ranges::count(reports, Phase::kStopped, &LauncherReport::phase) != 0;
  const bool is_majority_absent = 2 * reports.size() <= reports.front().manager_names.size();
  return (is_peer_stopped || is_majority_absent) && check_all_present(reports).ok();
}

}  // namespace ldfs::etcd
