#include "server/replication/replicated_log.h"

#include "common/file_register.h"
#include "common/probe.h"
#include "common/system_inode.h"
#include "server/write/write_delay.h"

namespace ldfs {
namespace {

// Bounds the linear conflict check and the tail that an epoch change copies.
constexpr size_t kMaxUncommittedRecords = 1024;
constexpr size_t kMaxUncommittedTombstones = 256;
constexpr size_t kMaxUncommittedRanges = 4 * kMaxListRanges;
// Bounds the work of the loop iteration that commits them, or that ends their epochs.
constexpr size_t kMaxShardListRanges = 2 * kMaxListRanges;
// An older record is stalled, and must not hold up the lists of other groups.
constexpr Duration kListCountingTime = 250ms;
constexpr uint64_t kShortSpaceBytes = 256 * kKiB;

}  // namespace

ReplicatedLog::ReplicatedLog(ServerContext& context, GroupId group, Epoch epoch,
                             const std::vector<std::shared_ptr<BackupLink>>& links)
    : context_(context),
      group_(group),
      epoch_(epoch),
      bulk_window_(context.options.min_replication_window_bytes) {
  for (const auto& link : links) backups_.push_back({link});
}

ReplicatedLog::Backup* ReplicatedLog::find_backup(const BackupLink& link) {
  for (Backup& backup : backups_) {
    if (backup.link.get() == &link) return &backup;
  }
  return nullptr;
}

const UncommittedWrite& ReplicatedLog::get_write(uint64_t index) const {
  LDFS_CHECK(index > commit_index_ && index <= get_last_version().index,
             "record {} of group {} is not uncommitted", index, group_);
  return uncommitted_[index - commit_index_ - 1];
}

// The rest of the grants' time is for the transit from the clients.
bool ReplicatedLog::has_bulk_room() {
  return bulk_window_.has_room(context_.grant_scheduler.get_window_time() * 3 / 5, context_.now());
}

Admission ReplicatedLog::request_admission(const WriteAttempt& attempt) {
  if (uncommitted_.size() >= kMaxUncommittedRecords ||
      uncommitted_range_count_ >= kMaxUncommittedRanges) {
    return Admission::kWaiting;
  }
  if (!attempt.target.range_table.empty()) {
    context_.uncommitted_list_ranges.expire_amounts(context_.now() - kListCountingTime);
    if (context_.uncommitted_list_ranges.get_total() >= kMaxShardListRanges) {
      hit_probe<"server.list_waits_for_commits">();
      return Admission::kWaiting;
    }
  }
  const uint64_t cost =
      get_record_cost(attempt.request.payload.data.size(), attempt.target.range_table);
  const StoreSpace space = context_.store.get_space();
  const bool is_system_record = is_system_inode(attempt.target.inode);
  if (cost > context_.credit_pool.get_ungranted_bytes(is_system_record ? space.system_bytes
                                                                       : space.available_bytes))
    return context_.expects_space(space) ? Admission::kReclaiming : Admission::kFull;
  Admission admission = Admission::kAdmitted;
  for (const Backup& backup : backups_)
    admission = std::max(admission, backup.link->request_admission(cost, is_system_record));
  return admission;
}

// Tombstones have their own share of the records, so that no queue of writes delays a transaction.
Admission ReplicatedLog::request_tombstone_admission(ReserveUse use) {
  if (uncommitted_.size() >= kMaxUncommittedRecords + kMaxUncommittedTombstones)
    return Admission::kWaiting;
  const uint64_t cost = kTombstonesPerAdmission * get_record_cost(0);
  const StoreSpace space = context_.store.get_space();
  if (!context_.store.has_reserve(use == ReserveUse::kEnding ? cost : kTransactionReserveBytes) ||
      (use == ReserveUse::kLimited && space.transaction_bytes == 0)) {
    return space.is_reclaiming ? Admission::kReclaiming : Admission::kFull;
  }
  Admission admission = Admission::kAdmitted;
  for (const Backup& backup : backups_) {
    if (backup.link->is_reserve_exhausted(use))
      admission = std::max(admission, backup.link->request_admission(cost));
  }
  return admission;
}

bool ReplicatedLog::is_short_of_space() const {
  return context_.store.get_space().available_bytes < kShortSpaceBytes ||
         std::ranges::any_of(
             backups_,
             [](const Backup& backup) { return backup.link->lacks_space(kShortSpaceBytes); });
}

uint64_t ReplicatedLog::find_uncommitted_end(InodeId inode) const {
  uint64_t end = 0;
  for (const UncommittedWrite& write : uncommitted_) {
    const Extent& extent = write.record.extent;
    if (extent.inode == inode && extent.kind == ExtentKind::kData)
      end = std::max(end, extent.range.end);
  }
  return end;
}

void ReplicatedLog::append(WriteAttempt&& attempt) {
  const WriteRequest& request = attempt.request;
  Record record{
      .group = group_,
      .commit_index = commit_index_,
      .write_id = attempt.write_id,
      .low_water_mark = request.low_water_mark,
      .extent = {.inode = attempt.target.inode,
                 .range = attempt.target.range,
                 .version = {epoch_, get_last_version().index + 1},
                 .kind = attempt.is_tombstone() ? ExtentKind::kTombstone : ExtentKind::kData,
                 .payload = request.payload,
                 .range_table = request.range_table,
                 .chunks = std::move(attempt.chunks)},
  };
  const TimePoint now = context_.now();
  const Duration age = now - attempt.get_start_time();
  const Duration max_write_delay = get_max_write_delay(request.is_bulk, attempt.get_wait_time(now));
  for (const Backup& backup : backups_) {
    backup.link->send_record(record, age, request.is_bulk, max_write_delay > 0s,
                             attempt.start_origin);
  }
  const size_t range_count = attempt.target.get_ranges().size();
  uncommitted_range_count_ += range_count;
  if (request.is_bulk) bulk_window_.add_record(record.extent.get_data_size());
  if (range_count > 1) context_.uncommitted_list_ranges.add_amount(now, range_count);
  if (is_register_inode(record.extent.inode))
    uncommitted_register_files_.insert(get_file_inode(record.extent.inode));
  context_.write_reporter.add_record(record,
                                     attempt.is_tombstone() ? nullptr : &request.capability);
  const uint64_t sequence =
      context_.store.append(record, max_write_delay, context_.make_record_times(now - age, now));
  uncommitted_.emplace_back(std::move(attempt), std::move(record), sequence, now);
}

std::vector<WriteAttempt> ReplicatedLog::commit(uint64_t durable_sequence) {
  LDFS_CHECK(durable_sequence >= durable_sequence_);
  const bool has_disk_progressed =
      std::exchange(durable_sequence_, durable_sequence) != durable_sequence;
  if (uncommitted_.empty()) return {};
  if (has_disk_progressed) disk_progress_time_ = context_.now();
  uint64_t replicated_index = get_last_version().index;
  for (const Backup& backup : backups_) {
    replicated_index = std::min(replicated_index, backup.durable_index);
  }
  LDFS_CHECK(replicated_index >= commit_index_, "a backup of group {} lacks a committed record",
             group_);
  std::vector<WriteAttempt> committed;
  Duration notice_delay = Duration::max();
  bool has_tombstone = false;
  while (commit_index_ < replicated_index &&
         uncommitted_.front().store_sequence <= durable_sequence) {
    UncommittedWrite& write = uncommitted_.front();
    const size_t range_count = write.attempt.target.get_ranges().size();
    uncommitted_range_count_ -= range_count;
    if (range_count > 1) {
      context_.uncommitted_list_ranges.remove_amount(write.order_time, range_count);
    }
    if (write.attempt.request.is_bulk) {
      bulk_window_.commit_record(write.record.extent.get_data_size(), context_.now());
    }
    notice_delay = std::min(
        notice_delay, get_max_commit_notice_delay(write.attempt.request.is_bulk,
                                                  write.attempt.get_wait_time(write.order_time)));
    has_tombstone |= write.attempt.is_tombstone();
    if (const InodeId inode = write.record.extent.inode; is_register_inode(inode))
      uncommitted_register_files_.erase(uncommitted_register_files_.find(get_file_inode(inode)));
    if (committed.empty()) committed.reserve(replicated_index - commit_index_);
    committed.push_back(std::move(write.attempt));
    uncommitted_.pop_front();
    ++commit_index_;
  }
  if (!committed.empty()) {
    context_.store.commit(group_, {epoch_, commit_index_});
    context_.write_reporter.commit_records(group_, {epoch_, commit_index_});
    // Queued before the replies, so that a backup that survives alone can normally serve all that
    // was acknowledged.
    for (const Backup& backup : backups_) {
      const Duration record_delay = has_tombstone ? 0s : backup.link->get_expected_record_delay();
      backup.link->send_commit(group_, {epoch_, commit_index_},
                               std::max(notice_delay, record_delay));
    }
  }
  return committed;
}

void ReplicatedLog::acknowledge(const BackupLink& link, uint64_t index, PeerReport& report) {
  Backup* backup = find_backup(link);
  if (backup == nullptr || index > get_last_version().index) return;
  const TimePoint now = context_.now();
  while (backup->durable_index < index) {
    const UncommittedWrite& write = get_write(++backup->durable_index);
    ++report.record_count;
    report.byte_count += write.record.extent.get_data_size();
    // The wait for the ReplicationWindow is a part of the backup's queue.
    const Duration latency =
        now - (write.attempt.request.is_bulk ? std::max(write.attempt.arrival_time, start_time_)
                                             : write.order_time);
    report.total_latency += latency;
    context_.activity.add_backup_latency(write.record.extent.inode, link.get_server(), latency,
                                         now);
  }
}

void ReplicatedLog::resend_unacknowledged(BackupLink& link) {
  const Backup* backup = find_backup(link);
  if (backup == nullptr) return;
  link.send_commit(group_, {epoch_, commit_index_}, 0s);
  for (uint64_t index = backup->durable_index + 1; index <= get_last_version().index; ++index) {
    hit_probe<"server.record_resent">();
    if (index <= commit_index_) continue;
    const UncommittedWrite& write = get_write(index);
    link.send_record(write.record, context_.now() - write.attempt.get_start_time(),
                     /*is_bulk=*/false, /*may_delay_write=*/false, write.attempt.start_origin);
  }
}

void ReplicatedLog::report_stalls(PeerReports& reports) const {
  const auto report_stall = [&](ServerId server, TimePoint since) {
    Duration& stall_time = reports[server].stall_time;
    stall_time = std::max(stall_time, context_.now() - since);
  };
  if (!uncommitted_.empty() && uncommitted_.front().store_sequence > durable_sequence_) {
    report_stall(context_.self.server,
                 std::max(uncommitted_.front().order_time, disk_progress_time_));
  }
  for (const auto& [link, durable_index] : backups_) {
    std::optional<TimePoint> since = link->get_blocking_time();
    if (durable_index < get_last_version().index) since = get_write(durable_index + 1).order_time;
    if (since) report_stall(link->get_server(), std::max(*since, link->get_progress_time()));
  }
}

}  // namespace ldfs
