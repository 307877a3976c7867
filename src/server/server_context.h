#pragma once

#include "activity/activity_table.h"
#include "common/system_inode.h"
#include "protocol/cluster_map.h"
#include "protocol/data_messages.h"
#include "replication/credit.h"
#include "runtime/runtime.h"
#include "server/grants/expiring_sum.h"
#include "server/grants/grant_scheduler.h"
#include "server/recovery/recovery_service.h"
#include "server/server_metrics.h"
#include "server/server_options.h"
#include "server/usage/quota_guard.h"
#include "server/write_reporter.h"
#include "storage/store.h"

namespace ldfs {

// A transaction starts only while each member has this much of its reserve left. A prepared file is
// unreadable, so the records that end the transaction must still fit.
inline constexpr uint64_t kTransactionReserveBytes = 32 * kKiB;
// The most tombstones that one step of a transaction writes to a group.
inline constexpr uint64_t kTombstonesPerAdmission = 3;

// The state that the parts of a registered shard share. It outlives all of them.
struct ServerContext {
  Runtime runtime;
  const ServerOptions& options;
  const Credential& credential;
  Member self;
  Store& store;
  RecoveryService& recovery;
  TimePoint open_time;  // Of the store. The registration can come far later.
  WriteReporter& write_reporter;
  ServerMetrics& metrics;
  GrantScheduler& grant_scheduler;  // Shared by the disk's shards.
  CreditPool credit_pool;
  uint32_t shard_index = 0;
  // The store forgets its deleted inodes at a restart. Until a manager has sent them again, it
  // cannot tell a peer whether a missing extent is a hole.
  bool has_earlier_deletions = false;
  // It holds a copy that it will delete once a running backfill has finished.
  bool has_expiring_copy = false;
  ActivityTable activity;
  QuotaGuard quota_guard;
  // The ranges of the lists that this shard has ordered and not committed, in all groups.
  ExpiringSum uncommitted_list_ranges;

  TimePoint now() const { return runtime.clock.now(); }
  ClockId get_clock_id() const { return options.store.clock_id; }
  ServerTime get_server_time(TimePoint time) const {
    return {get_clock_id(), time.time_since_epoch()};
  }
  MeasuredTimes make_record_times(TimePoint start_time, TimePoint receive_time) const {
    return {get_clock_id(), start_time.time_since_epoch(), receive_time.time_since_epoch()};
  }
  // Counts a successful read or write in the metrics and in `activity`, and reports a write.
  void count_request(const Session& session, const Capability& capability, Access access,
                     uint64_t byte_count, Interval<TimePoint> time) {
    if (is_system_inode(capability.layout.inode)) return;
    const bool is_write = access == Access::kWrite;
    if (is_write) write_reporter.add_writer(capability);
    (is_write ? metrics.written_bytes : metrics.read_bytes) += byte_count;
    (is_write ? metrics.write_latency : metrics.read_latency).add_sample(time.end - time.begin);
    if (capability.is_job_blocked) {
      const JobId job = capability.compute_job_id();
      if (grant_scheduler.get_window(!is_write).record_blocked_request(job, byte_count, time.end))
        session.connection->send(ShareNotice{job});
      grant_scheduler.get_window(is_write).record_blocked_request(job, 0, time.end);
    }
    const SessionConnection& peer = *session.connection;
    activity.add_request(
        {capability.layout.inode, peer.get_session()[0], capability.opener_uid,
         peer.get_peer_name(), is_write, byte_count, time.begin, capability.opener_pid,
         std::string_view(capability.job_name).substr(0, kMaxJobNameLength)},
        time.end);
  }
  // Whether the store's reclamation, another server's backfill or a recall of credit will free
  // space.
  bool expects_space(const StoreSpace& space) const {
    return space.is_reclaiming || has_expiring_copy ||
           credit_pool.has_excess(space.available_bytes);
  }
  // Whether a record that is already ordered fits, if necessary into the store's reserve.
  bool has_space(uint64_t cost) const {
    return cost <= store.get_space().available_bytes || store.has_reserve(cost);
  }
};

}  // namespace ldfs
