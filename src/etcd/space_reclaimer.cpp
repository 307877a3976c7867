#include "etcd/space_reclaimer.h"

#include "common/log.h"
#include "common/units.h"

namespace ldfs::etcd {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kReclaimTimeout = 10min;
// A member serves nothing while it is defragmented, which takes one part in this many of the time.
constexpr int kReclaimIntervalFactor = 4;

}  // namespace

SpaceReclaimer::SpaceReclaimer(EventLoop& loop, const LauncherOptions& options, StoreHealth& health)
    : clock_(loop.get_runtime().clock),
      url_(options.local.get_client_url()),
      max_database_bytes_(options.get_quota_bytes() / 2),
      health_(health),
      gateway_(loop, options.tls_files, 1) {}

Task<> SpaceReclaimer::run() {
  while (true) {
    const TimePoint start_time = clock_.now();
    const bool has_succeeded = (co_await reclaim_if_needed()).ok();
    const Duration duration = has_succeeded ? clock_.now() - start_time : 0s;
    co_await sleep_for(clock_, kPollInterval + kReclaimIntervalFactor * duration);
  }
}

Task<Status> SpaceReclaimer::reclaim_if_needed() {
  const StatusOr<Json> status = co_await read_status();
  if (!status.ok()) co_return status.status();
  if (const uint64_t size = health_.database_bytes; size > max_database_bytes_) {
    const Json compaction{{"revision", get_field(get_field(*status, "header"), "revision")},
                          {"physical", true}};
    // It fails if another manager has compacted to the same revision.
    std::ignore = co_await gateway_.call(url_, "kv/compaction", compaction, kReclaimTimeout);
    LDFS_CO_RETURN_IF_ERROR(
        (co_await gateway_.call(url_, "maintenance/defragment", Json::object(), kReclaimTimeout))
            .status());
    LDFS_CO_RETURN_IF_ERROR((co_await read_status()).status());
    log_info("defragmented the etcd database from {} to {}", format_size(size),
             format_size(health_.database_bytes));
  }
  co_return health_.refuses_writes ? co_await clear_alarms() : OkStatus();
}

Task<StatusOr<Json>> SpaceReclaimer::read_status() {
  StatusOr<Json> status =
      co_await gateway_.call(url_, "maintenance/status", Json::object(), kRequestTimeout);
  if (status.ok()) {
    health_.database_bytes = get_uint64(*status, "dbSize");
    health_.refuses_writes =
        get_field(*status, "errors").dump().find("NOSPACE") != std::string::npos;
  }
  co_return status;
}

// An alarm outlives its member. A member that is still above its quota raises it again.
Task<Status> SpaceReclaimer::clear_alarms() {
  const Json query{{"action", "GET"}, {"alarm", "NOSPACE"}};
  const auto alarms = co_await gateway_.call(url_, "maintenance/alarm", query, kRequestTimeout);
  if (!alarms.ok()) co_return alarms.status();
  for (Json alarm : get_field(*alarms, "alarms")) {
    alarm["action"] = "DEACTIVATE";
    LDFS_CO_RETURN_IF_ERROR(
        (co_await gateway_.call(url_, "maintenance/alarm", alarm, kRequestTimeout)).status());
    log_warning("cleared a NOSPACE alarm of etcd");
  }
  health_.refuses_writes = false;
  co_return OkStatus();
}

}  // namespace ldfs::etcd
