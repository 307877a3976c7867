#include "storage/store.h"

#include "storage/applied/applied_expiry.h"
#include "storage/compaction/compactor.h"
#include "storage/extents/extent_reader.h"
#include "storage/extents/extent_scanner.h"
#include "storage/extents/installer.h"
#include "storage/index/data_map_query.h"
#include "storage/index/encoded_files.h"
#include "storage/index/file_usage.h"
#include "storage/index/index_queries.h"
#include "storage/inode_deleter.h"
#include "storage/segments/segment_monitor.h"
#include "storage/snapshot/recovery.h"
#include "storage/snapshot/snapshot_writer.h"

namespace ldfs {
namespace storage {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
// Space that another user of the file system frees must be seen before a waiting write gets ENOSPC.
constexpr Duration kLowSpaceMaintenanceInterval = 200ms;

constexpr Duration kShortageTimeout = 600ms;
constexpr Duration kRepairStallTimeout = 5s;

Status validate_options(const StoreOptions& options) {
  const uint64_t segment_bytes = options.segment_bytes;
  if (segment_bytes != 0 && (segment_bytes % kBlockSize != 0 || segment_bytes < 4 * kBlockSize ||
                             segment_bytes > kMaxSegmentSize)) {
    return make_error(EINVAL, "segment_bytes={} is not a multiple of 4 KiB from 16 KiB to 1 GiB",
                      segment_bytes);
  }
  if (options.max_page_extents < 4 || options.max_batch_bytes == 0) {
    return make_error(EINVAL, "max_page_extents={} is below 4, or max_batch_bytes={} is 0",
                      options.max_page_extents, options.max_batch_bytes);
  }
  return OkStatus();
}

// The segments in `listing` are left from a store that lost all copies of its snapshot.
StoreSnapshot make_initial_snapshot(const StoreOptions& options, Random& random,
                                    const std::vector<FileEntry>& listing) {
  uint64_t next_number = 1;
  for (const FileEntry& file : listing) {
    const SegmentId id = parse_segment_name(file.name).value_or(0);
    next_number = std::max(next_number, get_segment_number(id) + 1);
  }
  return {.identity = {.cluster_id = options.cluster_id,
                       .server_name = options.server_name,
                       .disk_id = random.generate_uint64(),
                       .log_secret = random.generate_uint64()},
          .next_segment_number = next_number,
          .replay_position = {make_segment_id(next_number, SegmentKind::kLog), 0}};
}

// Awaits `task`, and fails if `group` loses metadata meanwhile: a lost page looks like a hole.
template <typename T>
Task<StatusOr<T>> fail_on_loss(const GroupStore& group, Task<StatusOr<T>> task) {
  const uint64_t loss_count = group.get_loss_count();
  StatusOr<T> result = co_await task;
  if (group.get_loss_count() == loss_count) co_return result;
  co_return make_error(EIO, "the group was dropped or lost a part of its index during the read");
}

class LogStore final : public Store {
 public:
  LogStore(Clock& clock, Disk& disk, StoreOptions options, const SpaceLimits& limits,
           const StoreSnapshot& snapshot, RootFiles root_files, Handlers handlers)
      : handlers_(std::move(handlers)),
        root_files_(std::move(root_files)),
        context_(clock, disk, std::move(options), limits, snapshot,
                 {.on_failure = [this] { handle_failure(); },
                  .on_space_change = [this] { handle_space_change(); }}) {}

  Task<Status> recover(StoreSnapshot snapshot, std::vector<FileEntry> listing) {
    LDFS_CO_RETURN_IF_ERROR(co_await root_files_.repair_files(
        context_.disk, context_.health, snapshot, context_.limits.snapshot_file_bytes));
    const StatusOr<uint64_t> last_sequence = co_await recover_state(
        context_, groups_, std::move(snapshot), std::move(listing), replayed_writes_);
    LDFS_CO_RETURN_IF_ERROR(last_sequence.status());
    co_await context_.files.refresh_free_bytes();
    LDFS_CO_RETURN_IF_ERROR(context_.health.get_status());
    log_ = std::make_unique<LogWriter>(context_, *last_sequence, [this] { handle_durable(); });
    compactor_ = std::make_unique<Compactor>(context_, groups_);
    tasks_.spawn(run_snapshots(context_, groups_, *log_, root_files_, handlers_.on_snapshot));
    tasks_.spawn(maintain_files());
    tasks_.spawn(monitor_segment_files(context_, *compactor_));
    tasks_.spawn(context_.disk.monitor_device([this] { return root_files_.probe_write(); }));
    tasks_.spawn(expire_applied_entries(context_, groups_));
    tasks_.spawn(limit_applied_table_space(context_, groups_));
    context_.segments.report_change();
    co_return OkStatus();
  }

  DiskId get_disk_id() const override { return context_.identity.disk_id; }

  uint64_t get_last_sequence() const override { return log_->get_last_sequence(); }
  std::vector<ReplayedWrite> take_replayed_writes() override {
    return std::exchange(replayed_writes_, {});
  }

  Disk& get_disk() override { return context_.disk; }
  bool is_disk_stalled() const override { return context_.disk.is_stalled(); }

  StoreSpace get_space() const override {
    const SegmentTable& segments = context_.segments;
    return {.capacity_bytes = segments.get_usable_bytes(),
            .used_bytes = segments.get_used_bytes(),
            .available_bytes = deduct_queued_records(segments.get_available_bytes()),
            .reclaimable_bytes = segments.get_reclaimable_bytes(),
            .is_reclaiming = is_reclaiming() || context_.options.space_share.is_other_reclaiming(),
            .system_bytes = deduct_queued_records(segments.get_system_bytes()),
            .transaction_bytes = deduct_queued_records(subtract_saturating(
                segments.get_max_writable_bytes(), context_.limits.log_reserve_bytes)),
            .released_bytes = segments.get_unreferenced_bytes()};
  }

  uint64_t get_page_memory_bytes() const override { return context_.page_cache.get_cached_bytes(); }

  Revision get_map_revision() const override { return context_.map_revision; }

  void set_map_revision(Revision revision) override {
    if (revision <= context_.map_revision) return;
    context_.map_revision = revision;
    context_.schedule.mark_dirty();
  }

  Task<Status> sync() override {
    const uint64_t sequence = log_->get_last_sequence();
    co_await deleter_.wait_for_deletions();
    co_await context_.schedule.flush_mutations();
    co_return co_await wait_until_durable(sequence);
  }

  Task<Status> try_sync() override { return fail_on_shortage(sync(), kShortageTimeout); }

  Task<Status> sync_pending(GroupId group, Version last_version) override {
    uint64_t sequence = 0;
    for (const PendingRecord* pending : get_group(group).list_pending()) {
      if (pending->record.extent.version > last_version) break;
      sequence = std::max(sequence, pending->header.sequence);
    }
    return fail_on_shortage(wait_until_durable(sequence), kShortageTimeout);
  }

  uint64_t append(Record record, Duration max_delay, const MeasuredTimes& times) override {
    Buffer packed_ranges = pack_ranges(record.extent.get_ranges());
    const RecordHeader header = make_record_header(record, packed_ranges);
    LDFS_CHECK(
        header.is_valid() && record.extent.get_data_size() == record.extent.payload.data.size(),
        "range=[{}, {})", record.extent.range.begin, record.extent.range.end);
    const auto pending =
        std::make_shared<PendingRecord>(std::move(record), header, std::move(packed_ranges), times);
    context_.record_times.add_record(header.group, header.version, times);
    get_group(header.group).add_pending(pending);
    log_->append(pending, max_delay);
    compactor_->note_write();
    return pending->header.sequence;
  }

  void add_time_bounds(GroupId group, const std::vector<StoredTimes>& bounds) override {
    context_.record_times.add_bounds(group, bounds);
    context_.schedule.mark_dirty();
  }

  std::vector<StoredTimes> list_record_times(GroupId group) const override {
    return context_.record_times.list_times(group);
  }

  bool record_clock_reading(ClockId clock_id, Duration time) override {
    if (!context_.record_times.record_clock_reading(clock_id, time)) return false;
    context_.schedule.mark_dirty();
    return true;
  }

  bool has_reserve(uint64_t cost) const override {
    return cost <= deduct_queued_records(context_.segments.get_max_writable_bytes());
  }

  const Record* find_pending(GroupId group, Version version) const override {
    const PendingRecord* pending = get_group(group).find_pending(version);
    return pending == nullptr ? nullptr : &pending->record;
  }

  bool has_durable_pending(GroupId group, Version version) const override {
    const PendingRecord* pending = get_group(group).find_pending(version);
    return pending != nullptr && pending->is_durable;
  }

  std::vector<const Record*> list_pending(GroupId group) const override {
    std::vector<const Record*> records;
    for (const PendingRecord* pending : get_group(group).list_pending()) {
      records.push_back(&pending->record);
    }
    return records;
  }

  void commit(GroupId group, Version version) override {
    get_group(group).commit(version);
    limit_applied_table_memory(context_, groups_);
  }

  void observe_commits(GroupId group, std::weak_ptr<CommitObserver> observer) override {
    get_group(group).observe_commits(std::move(observer));
  }

  uint64_t get_committed_range_count() const override { return context_.committed_range_count; }

  uint64_t get_commit_index(GroupId group, Epoch epoch) const override {
    return get_group(group).get_commit_index(epoch);
  }

  void close_epoch(GroupId group, Epoch epoch, std::optional<uint64_t> end_index) override {
    get_group(group).close_epoch(epoch, end_index);
  }

  std::optional<std::vector<Version>> find_newer_versions(GroupId group, InodeId inode,
                                                          const RangeList& ranges,
                                                          Version fence) override {
    return storage::find_newer_versions(get_group(group).get_index(), inode, ranges, fence);
  }

  std::vector<Version> list_newer_tombstones(GroupId group, InodeId inode, const RangeList& ranges,
                                             Version fence) override {
    return storage::list_newer_tombstones(get_group(group).get_index(), inode, ranges, fence);
  }

  Task<Status> load_index(GroupId group, InodeId inode, const RangeList& ranges) override {
    return load_version_pages(get_group(group).get_index(), inode, ranges);
  }

  Task<StatusOr<RangeContents>> read(GroupId group, InodeId inode, RangeList ranges,
                                     ReadLimits limits) override {
    GroupStore& state = get_group(group);
    return fail_on_loss(state,
                        read_ranges(context_, state.get_index(), inode, std::move(ranges), limits));
  }

  Task<StatusOr<FileSize>> get_file_size(GroupId group, InodeId inode) override {
    GroupStore& state = get_group(group);
    return fail_on_loss(state, load_file_size(state.get_index(), inode, {}));
  }

  Task<StatusOr<std::vector<FileSize>>> get_file_sizes(GroupId group, std::vector<InodeId> inodes,
                                                       const RangeList& ranges) override {
    GroupStore& state = get_group(group);
    ExtentIndex& index = state.get_index();
    auto key_ranges = list_page_keys(index, inodes.front(), ranges, 0, SIZE_MAX);
    return fail_on_loss(state, load_file_sizes(index, std::move(inodes), std::move(key_ranges)));
  }

  std::optional<FileSize> find_file_size(GroupId group, InodeId inode) override {
    return find_loaded_file_size(get_group(group).get_index(), inode);
  }

  Task<StatusOr<DataMap>> map_data(GroupId group, InodeId inode, ByteRange range,
                                   size_t max_range_count) override {
    GroupStore& state = get_group(group);
    return fail_on_loss(state, load_data_map(state.get_index(), inode, range, max_range_count));
  }

  Task<StatusOr<uint64_t>> count_file_bytes(GroupId group, InodeId inode,
                                            size_t max_scan_count) override {
    GroupStore& state = get_group(group);
    return fail_on_loss(state, storage::count_file_bytes(state.get_index(), inode, max_scan_count));
  }

  std::optional<uint64_t> find_file_bytes(GroupId group, InodeId inode,
                                          size_t max_scan_count) override {
    return storage::find_file_bytes(get_group(group).get_index(), inode, max_scan_count);
  }

  Task<StatusOr<ChangedFiles>> list_changed_files(GroupId group, Version min_version,
                                                  InodeId first_inode, size_t max_count) override {
    GroupStore& state = get_group(group);
    return fail_on_loss(
        state, storage::list_changed_files(state.get_index(), min_version, first_inode, max_count));
  }

  std::optional<Version> find_applied(GroupId group, const WriteId& write_id) const override {
    return get_group(group).get_applied().find_version(write_id);
  }

  std::optional<uint64_t> find_next_applied(GroupId group, const WriteId& write_id) const override {
    return get_group(group).get_applied().find_next_number(write_id);
  }

  Version get_expired_version(GroupId group) const override {
    return get_group(group).get_applied().get_expired_version();
  }

  std::vector<AppliedWrite> list_applied(GroupId group) const override {
    return get_group(group).get_applied().list_writes();
  }

  void merge_applied(GroupId group, std::vector<AppliedWrite> writes,
                     Version expired_version) override {
    AppliedTable& applied = get_group(group).get_applied();
    for (const AppliedWrite& write : writes) applied.insert_write(write, 0);
    applied.raise_expired_version(expired_version);
    limit_applied_table_memory(context_, groups_);
  }

  const VersionSet& get_coverage(GroupId group) const override {
    return get_group(group).get_coverage();
  }

  uint64_t get_loss_count(GroupId group) const override {
    return get_group(group).get_loss_count();
  }

  void add_coverage(GroupId group, const VersionSet& versions) override {
    for (const auto& interval : versions.intervals) get_group(group).add_coverage(interval);
  }

  Task<StatusOr<ScanPage>> scan(GroupId group, VersionSet versions, ScanCursor cursor,
                                uint64_t max_cost) override {
    return scan_extents(context_, get_group(group).get_index(), std::move(versions),
                        {cursor.inode, cursor.offset}, max_cost);
  }

  Task<StatusOr<uint64_t>> verify_metadata(std::optional<GroupId> group) override {
    // A directory that was emptied is a failed disk, which must not get new root files.
    LDFS_CO_RETURN_IF_ERROR(co_await context_.disk.wait_for_device());
    std::vector<Task<StatusOr<uint64_t>>> steps;
    steps.push_back(root_files_.verify_files());
    steps.push_back(verify_segment_files(context_, *compactor_));
    if (group) steps.push_back(get_group(*group).verify_blocks());
    uint64_t damaged_bytes = 0;
    for (Task<StatusOr<uint64_t>>& step : steps) {
      const StatusOr<uint64_t> size = co_await step;
      LDFS_CO_RETURN_IF_ERROR(size.status());
      damaged_bytes += *size;
    }
    co_return damaged_bytes;
  }

  Task<Status> sync_repairs() override {
    return fail_on_shortage(wait_for_repairs(), kRepairStallTimeout);
  }

  Task<Status> install(GroupId group, std::vector<Extent> extents,
                       uint64_t retained_bytes) override {
    compactor_->note_write();
    return installer_.install_extents(get_group(group), std::move(extents),
                                      retained_bytes + get_unwritten_bytes());
  }

  bool has_damage(GroupId group) const override {
    return get_group(group).get_index().has_damage();
  }

  Task<Status> free_encoded_payloads(GroupId group, bool includes_all_files) override {
    return storage::free_encoded_payloads(context_.clock, get_group(group).get_index(),
                                          includes_all_files);
  }

  Task<StatusOr<bool>> has_extent_below(GroupId group, InodeId inode, Version version) override {
    GroupStore& state = get_group(group);
    return fail_on_loss(
        state, storage::has_extent_below(context_.clock, state.get_index(), inode, version));
  }

  std::vector<GroupId> list_groups() const override {
    std::vector<GroupId> ids;
    for (const auto& [id, group] : groups_) {
      if (!group.empty()) ids.push_back(id);
    }
    return ids;
  }

  uint64_t get_live_bytes(GroupId group) const override {
    return get_group(group).get_index().get_live_bytes();
  }

  void drop_group(GroupId group) override {
    context_.record_times.drop_group(group);
    if (get_live_bytes(group) > 0) context_.has_dropped_group = true;
    get_group(group).drop_committed_state();
  }

  void delete_inodes(const InodeSet& inodes) override { deleter_.delete_inodes(inodes); }

  const InodeSet& get_deleted_inodes() const override { return context_.deleted_inodes; }

 private:
  GroupStore& get_group(GroupId id) { return groups_.try_emplace(id, context_).first->second; }

  const GroupStore& get_group(GroupId id) const {
    const auto found = groups_.find(id);
    return found == groups_.end() ? empty_group_ : found->second;
  }

  Task<Status> wait_until_durable(uint64_t sequence) {
    if (log_->get_durable_sequence() < sequence) log_->cancel_delay();
    while (log_->get_durable_sequence() < sequence && context_.health.get_status().ok()) {
      co_await log_progress_.wait();
    }
    co_return context_.health.get_status();
  }

  Task<Status> wait_for_repairs() {
    // Compaction skips a segment with pending records until their epoch ends.
    const auto needs_salvage = [](const auto& entry) {
      return entry.second.is_damaged && entry.second.live_bytes > 0;
    };
    for (Duration idle_time = 0s;
         std::ranges::any_of(context_.segments.get_segments(), needs_salvage);) {
      LDFS_CO_RETURN_IF_ERROR(context_.health.get_status());
      idle_time = compactor_->is_active() ? 0s : idle_time + kResourceRetryDelay;
      if (idle_time >= kRepairStallTimeout) {
        co_return make_error(EIO, "a missing or short segment has records that are not committed");
      }
      compactor_->request_selection();
      co_await sleep_for(context_.clock, kResourceRetryDelay);
    }
    co_await context_.schedule.flush_mutations();
    co_return context_.health.get_status();
  }

  Task<Status> fail_on_shortage(Task<Status> task, Duration timeout) {
    const Future<Status> result(context_.clock);
    TaskGroup tasks;
    tasks.spawn(forward_result(std::move(task), result));
    tasks.spawn(forward_result(wait_for_lasting_shortage(timeout), result));
    co_return co_await result;
  }

  Task<Status> wait_for_lasting_shortage(Duration timeout) {
    for (Duration blocked_time = 0s; blocked_time < timeout;) {
      co_await sleep_for(context_.clock, kResourceRetryDelay);
      const bool is_blocked = context_.files.is_blocked() || context_.health.has_blocked_write() ||
                              log_->is_waiting_for_space();
      blocked_time = is_blocked ? blocked_time + kResourceRetryDelay : 0s;
    }
    co_return make_error(ENOSPC, "writes have waited for space for {} ms", timeout / 1ms);
  }

  uint64_t get_unwritten_bytes() const {
    return log_->get_queued_cost() + context_.pending_index_cost + context_.committed_index_cost;
  }

  uint64_t deduct_queued_records(uint64_t free_bytes) const {
    if (context_.health.has_blocked_write()) return 0;
    return subtract_saturating(free_bytes, get_unwritten_bytes());
  }

  bool is_reclaiming() const {
    if (!context_.health.get_status().ok()) return false;
    // A recent pending record may be an overwrite that frees space when it is committed. The
    // compactor's state is the most expensive to compute, so it comes last.
    return context_.segments.has_unreferenced_segments() || context_.buffered_page_count > 0 ||
           context_.committed_index_cost > 0 || deleter_.is_active() ||
           (context_.pending_record_count > 0 && !compactor_->is_idle()) || compactor_->is_active();
  }

  void handle_durable() {
    log_progress_.notify_all();
    if (handlers_.on_durable) handlers_.on_durable(log_->get_durable_sequence());
  }

  void handle_failure() {
    context_.schedule.stop();
    log_progress_.notify_all();
    // A failure during recovery is the result of open().
    if (log_ && handlers_.on_failure) handlers_.on_failure(context_.health.get_status());
  }

  void handle_space_change() {
    if (!log_) return;
    if (log_->get_queued_cost() > 0) log_->resume_writing();
    compactor_->check_segments();
    context_.segments.publish_space(is_reclaiming());
    if (!context_.segments.has_unreferenced_segments() || context_.schedule.is_in_progress())
      return;
    if (context_.segments.get_available_bytes() < 2 * context_.limits.low_space_bytes) {
      context_.schedule.request_snapshot();
    } else {
      context_.schedule.mark_dirty();
    }
  }

  Task<> maintain_files() {
    while (context_.health.get_status().ok()) {
      co_await context_.files.adjust_free_files(context_.segments.is_shared_space_low());
      context_.segments.report_change();
      if (context_.record_times.needs_snapshot()) context_.schedule.mark_dirty();
      // The allocation of a segment may find the file system full between two passes.
      const TimePoint next_time = context_.clock.now() + kMaintenanceInterval;
      do {
        co_await sleep_for(context_.clock, kLowSpaceMaintenanceInterval);
      } while (context_.clock.now() < next_time &&
               context_.segments.get_available_bytes() >= context_.limits.low_space_bytes);
    }
  }

  Handlers handlers_;
  std::vector<ReplayedWrite> replayed_writes_;
  RootFiles root_files_;
  StoreContext context_;
  GroupMap groups_;
  GroupStore empty_group_{context_};
  Installer installer_{context_, [this] {
                         compactor_->request_space();
                         return compactor_->is_active();
                       }};
  InodeDeleter deleter_{context_, groups_};
  Condition log_progress_{context_.clock};
  // Both are null until recovery has ended.
  std::unique_ptr<LogWriter> log_;
  std::unique_ptr<Compactor> compactor_;
  TaskGroup tasks_;
};

}  // namespace
}  // namespace storage

Task<StatusOr<std::unique_ptr<Store>>> Store::open(Runtime runtime, Disk& disk,
                                                   StoreOptions options, Handlers handlers) {
  LDFS_CO_RETURN_IF_ERROR(storage::validate_options(options));
  StatusOr<std::vector<FileEntry>> listing = co_await disk.list_files();
  LDFS_CO_RETURN_IF_ERROR(listing.status());
  storage::RootFiles root_files(runtime.clock, disk);
  auto stored = co_await root_files.read_snapshot(*listing, options);
  LDFS_CO_RETURN_IF_ERROR(stored.status());
  storage::StoreSnapshot snapshot = std::move(*stored).value_or(
      storage::make_initial_snapshot(options, runtime.random, *listing));

  const StatusOr<uint64_t> free_bytes = co_await disk.get_free_bytes();
  LDFS_CO_RETURN_IF_ERROR(free_bytes.status());
  // The reserves follow this number. If it grew with the store's own files, a restart on a full
  // disk would raise them above the free space.
  uint64_t capacity_bytes = *free_bytes + options.space_share.get_other_file_bytes();
  for (const FileEntry& file : *listing) capacity_bytes += file.size;
  capacity_bytes = options.space_share.divide_bytes(capacity_bytes);
  if (options.capacity_bytes != 0)
    capacity_bytes =
        std::min(capacity_bytes, options.space_share.divide_bytes(options.capacity_bytes));
  const storage::SpaceLimits limits = storage::derive_space_limits(options, capacity_bytes);

  auto store =
      std::make_unique<storage::LogStore>(runtime.clock, disk, std::move(options), limits, snapshot,
                                          std::move(root_files), std::move(handlers));
  LDFS_CO_RETURN_IF_ERROR(co_await store->recover(std::move(snapshot), *std::move(listing)));
  co_return store;
}

}  // namespace ldfs
