#include "etcd/space_reclaimer.h"

#include "common/log.h"
#include "common/units.h"

namespace ldfs::etcd {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kReclaimTimeout = 10min;
constexpr uint64_t kMinUnusedBytes = 64 * kMiB;
constexpr Duration kMinRetention = 3min;

// A verification reads all records at one revision, and a compaction visits all of them too.
Duration compute_retention(uint64_t metadata_bytes) {
  return std::max<Duration>(kMinRetention, static_cast<int64_t>(metadata_bytes / kMiB) * 500ms);
}

uint64_t get_header_field(const Json& status, const char* name) {
  return get_uint64(get_field(status, "header"), name);
}

}  // namespace

SpaceReclaimer::SpaceReclaimer(EventLoop& loop, const LauncherOptions& options, StoreHealth& health)
    : clock_(loop.get_runtime().clock),
      url_(options.local.get_client_url()),
      limit_bytes_(options.metadata_limit_bytes),
      health_(health),
      gateway_(loop, options, 1) {}

Task<> SpaceReclaimer::run() {
  while (true) {
    (co_await compact_if_needed()).IgnoreError();
    co_await sleep_for(clock_, kPollInterval);
  }
}

Task<Status> SpaceReclaimer::defragment_sole_member() {
  const StatusOr<Json> status = co_await read_status();
  if (!status.ok()) co_return status.status();
  if (const uint64_t size = health_.database_bytes;
      size > std::min(2 * limit_bytes_, (2 * used_bytes_) + kMinUnusedBytes)) {
    co_await compact_revisions(get_header_field(*status, "revision"));
    LDFS_CO_RETURN_IF_ERROR(
        (co_await gateway_.call(url_, "maintenance/defragment", Json::object(), kReclaimTimeout))
            .status());
    LDFS_CO_RETURN_IF_ERROR((co_await read_status()).status());
    log_info("defragmented the etcd database from {} to {}", format_size(size),
             format_size(health_.database_bytes));
  }
  co_return health_.refuses_writes ? co_await clear_alarms() : OkStatus();
}

// A compaction fails the verifications in progress, so half-empty pages must not repeat it.
Task<Status> SpaceReclaimer::compact_if_needed() {
  const StatusOr<Json> status = co_await read_status();
  if (!status.ok()) co_return status.status();
  const uint64_t revision = get_header_field(*status, "revision");
  if (used_bytes_ > limit_bytes_ + std::max(limit_bytes_, compacted_bytes_)) {
    log_info("compacting the etcd database, which uses {}", format_size(used_bytes_));
    compacted_bytes_ = used_bytes_;
    co_await compact_revisions(revision);
  } else if (sampled_revision_ == 0 ||
             clock_.now() - sample_time_ >= compute_retention(health_.used_bytes)) {
    const uint64_t old_revision = std::exchange(sampled_revision_, revision);
    sample_time_ = clock_.now();
    if (old_revision != 0 &&
        get_uint64(*status, "leader") == get_header_field(*status, "member_id")) {
      co_await compact_revisions(old_revision);
    }
  }
  co_return health_.refuses_writes ? co_await clear_alarms() : OkStatus();
}

Task<> SpaceReclaimer::compact_revisions(uint64_t revision) {
  const Json compaction{{"revision", std::to_string(revision)}, {"physical", true}};
  // It fails if another manager has compacted to the same revision.
  std::ignore = co_await gateway_.call(url_, "kv/compaction", compaction, kReclaimTimeout);
}

Task<StatusOr<Json>> SpaceReclaimer::read_status() {
  StatusOr<Json> status =
      co_await gateway_.call(url_, "maintenance/status", Json::object(), kRequestTimeout);
  if (status.ok()) {
    health_.database_bytes = get_uint64(*status, "dbSize");
    used_bytes_ = get_uint64(*status, "dbSizeInUse");
    compacted_bytes_ = std::min(compacted_bytes_, used_bytes_);
    health_.refuses_writes =
        get_field(*status, "errors").dump().find("NOSPACE") != std::string::npos;
  }
  co_return status;
}

// The members have no quota, but an alarm of an earlier release outlives its member.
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
