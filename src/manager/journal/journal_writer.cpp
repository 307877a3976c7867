#include "manager/journal/journal_writer.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "namespace/entries.h"
#include "namespace/legacy/legacy_namespace.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kFlushTimeout = 5s;
// For the frames that no flush needs. Those with times and opens of existing files get the first.
// It leaves room for a change of the leader within the 15 s that docs/manager-recovery.md promises.
constexpr Duration kMaxInodeWriteDelay = 5s;
constexpr Duration kMaxWriteDelay = 15s;
constexpr Duration kMaxRiskyWriteDelay = 5min;
// Status reports a journal that has taken no due frame for this long.
constexpr Duration kMaxUnreportedStallTime = 50s;
constexpr Duration kWriteTimeout = 10s;
// A write may take this long in the first group. The limit doubles with each further one, because
// all groups are slow on a saturated cluster.
constexpr Duration kMinSlowWriteTime = 400ms;
constexpr uint32_t kMaxSlowWriteDoublings = 5;
constexpr Duration kFrameSearchInterval = 2s;
constexpr Duration kMaxSnapshotRetryDelay = 8s;
// Between the snapshots that only restore a mirror. It doubles while the mirrors keep failing.
constexpr Duration kMinMirrorRetryDelay = 5s;
constexpr Duration kMaxMirrorRetryDelay = 10min;
// These keep the root within the servers' preallocated record.
constexpr size_t kJournalFilesPerSnapshot = 16;
constexpr size_t kMaxJournalFileCount = 64;
// Has an empty value. Each write gives etcd a new revision.
constexpr const char* kUnstoredChangeKey = "namespace/unstored_change";

bool is_space_error(const Status& status) {
  return get_errno(status) == ENOSPC || get_errno(status) == EDQUOT;
}

}  // namespace

JournalWriter::JournalWriter(GenerationContext& context, NamespaceLog& log, JournalHooks hooks)
    : context_(context),
      log_(log),
      hooks_(std::move(hooks)),
      mirror_retry_time_(clock_.now()),
      mirror_retry_delay_(kMinMirrorRetryDelay) {
  start_journal_file();
  tasks_.spawn(write_snapshots());
  tasks_.spawn(delete_obsolete_files());
  check_progress();
}

JournalWriter::~JournalWriter() {
  for (const Flush& flush : flushes_) {
    flush.result.set_value(make_outcome_status(RequestOutcome::kUnknown, "the leader has changed"));
  }
}

Task<Status> JournalWriter::flush_frames(FlushLevel level, FileRemoval removal) {
  const uint64_t offset = log_.get_committed_offset();
  if (log_.get_stored_offset() >= offset) co_return OkStatus();
  request_write(offset);
  const Future<Status> result(clock_);
  flushes_.push_back({offset, level, removal, clock_.now() + kFlushTimeout, result});
  if (is_out_of_space_ && space_task_.empty()) space_task_.spawn(finish_flushes_without_space());
  co_return co_await result;
}

Status JournalWriter::check_space() const {
  if (!is_out_of_space_) return OkStatus();
  return make_error(ENOSPC, "the servers lack the space for the namespace journal");
}

Status JournalWriter::prepare_flush(FlushLevel level) {
  request_write(log_.get_end_offset() + 1);
  if (level == FlushLevel::kReplicatedOrRefused) LDFS_RETURN_IF_ERROR(check_space());
  if (is_out_of_space_ && level == FlushLevel::kReplicated)
    return make_outcome_status(RequestOutcome::kDeferred, get_message(check_space()));
  if (has_usable_group()) return OkStatus();
  const bool has_full_server = std::ranges::any_of(get_view(), [](const ServerView& server) {
    return server.is_answering() && server.heartbeat.is_full;
  });
  if (has_full_server && level != FlushLevel::kReplicated) return OkStatus();
  return make_outcome_status(RequestOutcome::kDeferred,
                             "the change needs a writable group; see `ldfs status`");
}

std::optional<Problem> JournalWriter::find_problem() const {
  if (is_out_of_space_) {
    return Problem{
        "renames wait, and creates fail, because the servers lack the space for the namespace "
        "journal",
        "delete files, or free space on the servers' file systems"};
  }
  if (!log_.get_stored_offset() || has_lost_file()) {
    return Problem{"the servers lack a snapshot of the namespace, which the leader is writing",
                   "wait, or start the servers that are down"};
  }
  const Duration stall_time = clock_.now() - progress_time_;
  if (stall_time < kMaxUnreportedStallTime) return std::nullopt;
  return Problem{
      fmt::format("the namespace journal on the servers was not updated for {} s", stall_time / 1s),
      "start the servers that are down"};
}

std::optional<Problem> JournalWriter::find_mirror_problem() const {
  const ManagerContext& manager = context_.manager;
  if (!needs_third_host(manager.get_state(), manager.get_replicas()) ||
      !has_file([&](const SystemFile& file) { return lacks_mirror(file, manager); })) {
    return std::nullopt;
  }
  return Problem{
      "the namespace journal lacks a whole mirror, so a restart without two servers may wait for "
      "them",
      "none needed: the leader writes a new mirror once a further group is up and has space"};
}

bool JournalWriter::has_usable_group() const {
  const std::vector<GroupEntry>& groups = get_map().get_groups();
  const auto is_usable = [&](const GroupEntry& group) {
    return is_group_usable(group, get_view());
  };
  return (journal_file_ && is_usable(groups[journal_file_->file.group])) ||
         std::ranges::any_of(groups, is_usable);
}

SystemFile JournalWriter::make_file(GroupId group, uint64_t byte_count) const {
  return {.group = group,
          .first_epoch = get_map().get_groups()[group].first_epoch,
          .mirror = choose_mirror(context_.manager, group, failed_mirror_group_, byte_count)};
}

Task<GroupId> JournalWriter::wait_for_group(std::optional<GroupId> avoided_group,
                                            uint64_t byte_count) {
  while (true) {
    if (const auto group = choose_system_group(context_.manager, avoided_group, byte_count))
      co_return *group;
    co_await sleep_for(clock_, kPollInterval);
  }
}

// After the end of the generation, it never returns.
Task<> JournalWriter::update_root(absl::FunctionRef<void(NamespaceRoot&)> change) {
  while (true) {
    const Status status = co_await context_.roots.update_root(change);
    if (status.ok()) break;
    if (get_errno(status) == ESTALE) context_.report_failure(status);
    co_await sleep_for(clock_, kRetryDelay);
  }
  is_deletion_due_ = true;
  deletion_due_.notify_all();
}

Task<> JournalWriter::delete_obsolete_files() {
  for (InodeSet deleted_inodes;;) {
    while (!std::exchange(is_deletion_due_, false)) co_await deletion_due_.wait();
    const NamespaceRoot& root = get_root();
    InodeSet inodes;
    inodes.insert(get_system_inodes({0, root.next_file_number}));
    const auto keep_file = [&](uint32_t number) {
      inodes.erase(get_system_inodes({number, number + kNumbersPerSystemFile}));
    };
    if (root.snapshot) keep_file(root.snapshot->file.number);
    if (snapshot_number_) keep_file(*snapshot_number_);
    for (const JournalFile& file : root.journal_files) keep_file(file.file.number);
    if (inodes == deleted_inodes) continue;
    co_await hooks_.record_revision();  // A recovery must not get a root that names them.
    while (!(co_await hooks_.delete_inodes(inodes)).ok()) co_await sleep_for(clock_, kRetryDelay);
    deleted_inodes = std::move(inodes);
  }
}

void JournalWriter::start_journal_file(bool leaves_group) {
  journal_task_.cancel_all();
  file_start_time_ = clock_.now();
  if (!log_.get_stored_offset()) return;
  journal_task_.spawn(write_journal_file(
      leaves_group && journal_file_ ? std::optional(journal_file_->file.group) : std::nullopt));
}

Task<> JournalWriter::write_journal_file(std::optional<GroupId> avoided_group) {
  const std::optional<JournalFile> previous = std::exchange(journal_file_, std::nullopt);
  if (get_root().journal_files.size() >= kMaxJournalFileCount) {
    co_return set_stored_offset(std::nullopt);
  }
  const GroupId group = co_await wait_for_group(avoided_group, 0);
  JournalFile file{make_file(group, 0), log_.get_stored_offset().value()};
  co_await update_root([&](NamespaceRoot& root) {
    // A file of another generation may have acknowledged frames that this one has yet to repeat.
    std::erase_if(root.journal_files, [&](const JournalFile& other) {
      return previous && other.file.number == previous->file.number &&
             other.start_offset == file.start_offset;
    });
    if (has_deleted_number_) root.next_file_number *= 2;
    file.file.number =
        std::exchange(root.next_file_number, root.next_file_number + kNumbersPerSystemFile);
    root.journal_files.push_back(file);
    root.generation = context_.roots.get_generation();
  });
  has_deleted_number_ = false;
  co_await hooks_.record_revision();
  hit_probe<"namespace.journal_file_started">();
  journal_file_ = file;
  file_start_time_ = clock_.now();
  write_status_ = OkStatus();
  co_await append_frames(file);
}

// A group with holders has data that its members may lack. After a write there, the loss of the
// members would take that data with it, as happens in a shutdown of one server after the other.
bool JournalWriter::has_holders(const SystemFile& file) const {
  const std::vector<GroupEntry>& groups = get_map().get_groups();
  return !groups[file.group].holders.empty() ||
         (file.mirror && !groups[file.mirror->group].holders.empty());
}

bool JournalWriter::is_write_due() const {
  const uint64_t offset = log_.get_stored_offset().value_or(0);
  if (offset == log_.get_end_offset()) return false;
  const uint64_t max_bytes =
      std::min(kMiB, context_.manager.options.journal.max_retained_bytes / 2);
  if (requested_offset_ > offset || log_.get_end_offset() - offset >= max_bytes) return true;
  if (log_.get_inode_change_offset() > offset) {
    return clock_.now() - complete_time_ >= kMaxInodeWriteDelay;
  }
  const bool is_risky = !journal_file_ || has_holders(journal_file_->file);
  return clock_.now() - complete_time_ >= (is_risky ? kMaxRiskyWriteDelay : kMaxWriteDelay);
}

void JournalWriter::request_write(uint64_t end_offset) {
  if (std::exchange(requested_offset_, std::max(requested_offset_, end_offset)) < end_offset) {
    write_requested_.notify_all();
  }
}

Task<> JournalWriter::append_frames(JournalFile file) {
  for (uint64_t offset = file.start_offset;;) {
    while (!is_write_due()) {
      co_await (requested_offset_ > offset ? log_.wait_for_frame() : write_requested_.wait());
      progress_time_ = clock_.now();
    }
    const auto frames = log_.read_frames(offset, kSystemWriteBytes / 2);
    if (!frames.ok()) {
      hit_probe<"namespace.unstored_frames_dropped">();
      co_return set_stored_offset(std::nullopt);
    }
    Buffer bytes = Buffer::allocate(get_total_size(*frames));
    concatenate_buffers(*frames, bytes.data());
    const TimePoint start_time = clock_.now();
    const bool has_mirror = file.file.mirror && !file.file.mirror->is_partial;
    write_status_ = co_await files_.write_bytes(file.file, offset - file.start_offset, bytes.view(),
                                                kWriteTimeout);
    if (has_mirror && file.file.mirror->is_partial) tasks_.spawn(record_partial_mirror(file.file));
    if (!write_status_.ok()) {
      has_deleted_number_ = get_errno(write_status_) == ENOENT;
      co_await sleep_for(clock_, kRetryDelay);
      continue;
    }
    if (clock_.now() - start_time < kMinSlowWriteTime / 2) slow_file_count_ = 0;
    is_frame_due_ |= requested_offset_ > offset;
    offset += bytes.size();
    set_stored_offset(offset);
  }
}

Task<> JournalWriter::record_partial_mirror(SystemFile file) {
  failed_mirror_group_ = file.mirror.value().group;
  co_await update_root([&](NamespaceRoot& root) {
    for (JournalFile& stored : root.journal_files) {
      if (stored.file.number == file.number) stored.file = file;
    }
  });
}

void JournalWriter::set_stored_offset(std::optional<uint64_t> offset) {
  log_.set_stored_offset(offset);
  if (!offset) return;
  progress_time_ = clock_.now();
  if (offset == log_.get_end_offset()) complete_time_ = progress_time_;
  is_out_of_space_ = false;
  for (; !flushes_.empty() && flushes_.front().offset <= *offset; flushes_.pop_front()) {
    flushes_.front().result.set_value(OkStatus());
  }
}

void JournalWriter::check_progress() {
  progress_timer_.start(2 * kPollInterval, [this] { check_progress(); });
  const TimePoint now = clock_.now();
  for (; !flushes_.empty() && flushes_.front().deadline <= now; flushes_.pop_front()) {
    flushes_.front().result.set_value(make_outcome_error(
        RequestOutcome::kUnknown, "the servers have not stored the namespace journal{}",
        write_status_.ok() ? "" : ": " + get_message(write_status_)));
  }
  if (log_.get_stored_offset() == log_.get_end_offset()) complete_time_ = now;
  // Otherwise the next leader could not tell that the last new name is stored.
  if (std::exchange(is_frame_due_, false)) log_.request_frame();
  const bool is_idle = log_.get_stored_offset() && !is_write_due();
  if (is_idle) {
    progress_time_ = now;
  } else {
    write_requested_.notify_all();
  }
  if (!journal_task_.empty() &&
      should_leave_group(now - std::max(progress_time_, file_start_time_))) {
    hit_probe<"namespace.journal_moved">();
    if (!is_idle) slow_file_count_ = std::min(slow_file_count_ + 1, kMaxSlowWriteDoublings);
    start_journal_file(/*leaves_group=*/true);
  }
  // A write to a full file system may wait instead of failing. So may one to a server that expects
  // the space of an expiring copy, and therefore does not report that it is full.
  const auto is_full = [](const ServerView& server) {
    return server.is_answering() &&
           (server.heartbeat.is_full || server.heartbeat.available_bytes == 0);
  };
  if (!is_idle && !is_out_of_space_ && now - progress_time_ >= 2 * kMinSlowWriteTime &&
      (is_space_error(write_status_) || std::ranges::any_of(get_view(), is_full))) {
    const std::optional<GroupId> group = choose_system_group(context_.manager, std::nullopt);
    is_out_of_space_ = is_space_error(write_status_) || !group ||
                       lacks_space(get_map().get_groups()[*group], get_view(), 1);
  }
  if (is_out_of_space_ && space_task_.empty()) space_task_.spawn(finish_flushes_without_space());
  if (is_out_of_space_ && journal_file_ && search_task_.empty())
    search_task_.spawn(search_stored_frames());
  if (is_out_of_space_) finish_recorded_removals();
}

bool JournalWriter::should_leave_group(Duration wait_time) const {
  if (!journal_file_) return false;
  const GroupEntry& group = get_map().get_groups()[journal_file_->file.group];
  const bool is_slow = wait_time >= kMinSlowWriteTime * (1U << slow_file_count_);
  const bool has_failed = std::ranges::any_of(group.members, [&](const Member& member) {
    return !get_view()[member.server].is_running(member);
  });
  const bool is_relieved = has_slow_member(group, get_view());
  const bool must_leave = is_slow || (has_failed && wait_time != 0s) || has_deleted_number_;
  if (!must_leave && !is_relieved) return false;
  const std::optional<GroupId> other = choose_system_group(context_.manager, group.id);
  if (!must_leave) return other && !has_slow_member(get_map().get_groups()[*other], get_view());
  return other && (*other != group.id || has_deleted_number_);
}

// Only deletions can make space. The new revision keeps a backup of the managers, which would lack
// these changes, from serving.
Task<> JournalWriter::finish_flushes_without_space() {
  const auto may_finish = [](const Flush& flush) {
    return flush.level == FlushLevel::kReplicatedUnlessFull;
  };
  while (is_out_of_space_ && std::ranges::any_of(flushes_, may_finish)) {
    const uint64_t offset = flushes_.back().offset;
    const auto result =
        co_await context_.manager.key_value_store.execute({.puts = {{kUnstoredChangeKey, ""}}});
    if (!result.ok()) co_return;
    co_await hooks_.record_revision();
    hit_probe<"namespace.flush_without_space">();
    std::erase_if(flushes_, [&](const Flush& flush) {
      if (flush.offset <= offset && may_finish(flush)) flush.result.set_value(OkStatus());
      return flush.offset <= offset && may_finish(flush);
    });
  }
}

void JournalWriter::finish_recorded_removals() {
  std::erase_if(flushes_, [this](const Flush& flush) {
    const auto [inode, path_revision] = flush.removal;
    if (inode == 0 || !hooks_.is_deletion_recorded(inode) ||
        path_revision > log_.read_stored_revision()) {
      return false;
    }
    hit_probe<"namespace.removal_stored_as_deletion">();
    flush.result.set_value(OkStatus());
    return true;
  });
}

// A leader repeats the frames whose acknowledgement it has not learned of. Without space it cannot,
// and the unlinks of their names would time out although the servers have those.
Task<> JournalWriter::search_stored_frames() {
  for (std::optional<uint64_t> offset = log_.get_stored_offset();
       offset && *offset < log_.get_committed_offset();) {
    const auto frames = log_.read_frames(*offset, /*max_bytes=*/1);
    if (!frames.ok() || frames->empty()) break;
    const StatusOr<NamespaceFrame> frame = decode_frame(frames->front());
    if (!frame.ok() || !co_await is_frame_stored(*offset, frame->bytes)) break;
    hit_probe<"namespace.stored_frame_found">();
    log_.raise_stored_revision(frame->contents.revision);
    offset = frame->get_position().offset;
  }
  co_await sleep_for(clock_, kFrameSearchInterval);
}

// A replay reads the files of earlier generations to their ends, once the root has a file of this
// one. Of this generation's files, it reads only the newest.
Task<bool> JournalWriter::is_frame_stored(uint64_t offset, Buffer frame) {
  for (const JournalFile& file : std::vector(get_root().journal_files)) {
    if (file.file.number < first_file_number_ && file.start_offset <= offset &&
        co_await files_.has_bytes(file.file, offset - file.start_offset, frame.view(),
                                  kFrameSearchInterval)) {
      co_return true;
    }
  }
  co_return false;
}

bool JournalWriter::has_file(absl::FunctionRef<bool(const SystemFile&)> predicate) const {
  const NamespaceRoot& root = get_root();
  return (root.snapshot && predicate(root.snapshot->file)) ||
         std::ranges::any_of(root.journal_files, predicate, &JournalFile::file);
}

bool JournalWriter::has_lost_file() const {
  return has_file([&](const SystemFile& file) { return is_file_lost(file, get_map()); });
}

// The damage may be in any file of the group, and may stay there.
bool JournalWriter::can_escape_damage() const {
  const auto is_damaged = [&](GroupId group) {
    return has_damage(get_map().get_groups()[group], get_view());
  };
  if (!has_file([&](const SystemFile& file) { return is_damaged(file.group); })) return false;
  const std::optional<GroupId> group = choose_system_group(context_.manager, std::nullopt);
  return group && !is_damaged(*group);
}

bool JournalWriter::can_restore_mirrors() const {
  if (clock_.now() < mirror_retry_time_ ||
      !has_file([&](const SystemFile& file) { return lacks_mirror(file, context_.manager); })) {
    return false;
  }
  const uint64_t size = get_root().snapshot.value().size;
  const std::optional<GroupId> group = choose_system_group(context_.manager, std::nullopt, size);
  if (!group) return false;
  const SystemFile file = make_file(*group, size);
  return file.mirror && !has_holders(file);
}

bool JournalWriter::is_snapshot_due() const {
  const NamespaceRoot& root = get_root();
  if (!log_.get_stored_offset() || !root.snapshot || has_lost_file() || can_escape_damage())
    return true;
  const uint64_t journal_bytes =
      subtract_saturating(log_.get_committed_offset(), root.snapshot->journal_offset);
  return root.journal_files.size() >= kJournalFilesPerSnapshot || can_restore_mirrors() ||
         is_recovery_pending(root, context_.manager.get_state().lineage.history) ||
         journal_bytes >
             std::max(root.snapshot->size, context_.manager.options.journal.min_bytes_per_snapshot);
}

void JournalWriter::postpone_mirror_retry() {
  if (clock_.now() > mirror_retry_time_ + kMaxMirrorRetryDelay) {
    mirror_retry_delay_ = kMinMirrorRetryDelay;
  }
  mirror_retry_time_ = clock_.now() + mirror_retry_delay_;
  mirror_retry_delay_ = std::min(2 * mirror_retry_delay_, kMaxMirrorRetryDelay);
}

Task<> JournalWriter::write_snapshots() {
  if (!is_snapshot_due()) legacy_task_.spawn(remove_legacy_keys());
  Duration retry_delay = kRetryDelay;
  for (std::optional<GroupId> failed_group;;) {
    while (!is_snapshot_due()) co_await sleep_for(clock_, 2 * kPollInterval);
    const bool restores_mirrors = get_root().snapshot && can_restore_mirrors();
    const uint64_t size = read_counters(context_.voter.get_frames().get_cache())
                              .value_or(NamespaceCounters{})
                              .byte_count;
    const GroupId group = co_await wait_for_group(failed_group, size);
    // An attempt that fails would first take the last space from the journal and from file data.
    Status status = make_error(ENOSPC, "no group has space for {} bytes", size);
    if (size <= kSystemWriteBytes ||
        !lacks_space(get_map().get_groups()[group], get_view(), size)) {
      status = co_await write_snapshot(make_file(group, size));
    }
    if (restores_mirrors) postpone_mirror_retry();
    log_.set_snapshot_offset(std::nullopt);
    snapshot_number_.reset();
    if (status.ok()) {
      retry_delay = kRetryDelay;
      failed_group.reset();
      if (legacy_task_.empty()) legacy_task_.spawn(remove_legacy_keys());
      continue;
    }
    hit_probe<"namespace.snapshot_failed">();
    if (!failed_group) log_warning("cannot write a namespace snapshot: {}", get_message(status));
    failed_group = group;
    has_deleted_number_ |= get_errno(status) == ENOENT;
    if (!log_.get_stored_offset()) write_status_ = status;
    is_deletion_due_ = true;
    deletion_due_.notify_all();
    co_await sleep_for(clock_, retry_delay);
    retry_delay = std::min(2 * retry_delay, kMaxSnapshotRetryDelay);
  }
}

Task<Status> JournalWriter::write_snapshot(SystemFile file) {
  SnapshotFile snapshot{.file = file, .ballot = context_.roots.get_generation().ballot};
  co_await update_root([&](NamespaceRoot& root) {
    if (has_deleted_number_) root.next_file_number *= 2;
    snapshot_number_ = snapshot.file.number =
        std::exchange(root.next_file_number, root.next_file_number + kNumbersPerSystemFile);
  });
  has_deleted_number_ = false;
  // The snapshot then replaces all earlier files.
  if (journal_file_ && (log_.get_stored_offset() > journal_file_->start_offset ||
                        (file.mirror && lacks_mirror(journal_file_->file, context_.manager)))) {
    start_journal_file();
  }
  co_await log_.wait_for_commit();
  if (context_.failure.is_ready()) co_return make_error(ESTALE, "the generation has ended");
  snapshot.journal_offset = log_.get_committed_offset();
  log_.set_snapshot_offset(snapshot.journal_offset);
  FrameCache& frames = context_.voter.get_frames();
  for (const auto encoder = frames.start_snapshot(); !encoder->is_finished();) {
    const StatusOr<std::string> bytes = co_await frames.encode_next_block(encoder);
    if (!bytes.ok()) context_.report_failure(context_.voter.check_cache_status(bytes.status()));
    LDFS_CO_RETURN_IF_ERROR(bytes.status());
    LDFS_CO_RETURN_IF_ERROR(
        co_await files_.write_bytes(snapshot.file, snapshot.size, *bytes, kWriteTimeout / 2));
    snapshot.size += bytes->size();
  }
  if (const auto& mirror = snapshot.file.mirror; mirror && mirror->is_partial) {
    failed_mirror_group_ = mirror->group;
  }
  co_await commit_snapshot(snapshot);
  co_return OkStatus();
}

Task<> JournalWriter::commit_snapshot(SnapshotFile snapshot) {
  const bool replaces_all_files =
      log_.get_stored_offset() < snapshot.journal_offset ||
      (!journal_file_ && log_.get_stored_offset() == snapshot.journal_offset);
  if (replaces_all_files) {
    journal_task_.cancel_all();
    journal_file_.reset();
  }
  co_await update_root([&](NamespaceRoot& root) {
    std::vector<JournalFile>& files = root.journal_files;
    const auto is_needed = [&](const JournalFile& file) {
      return file.start_offset > snapshot.journal_offset;
    };
    // The last file that starts within the snapshot stays, and so do all that are newer.
    const auto last = std::ranges::find_if_not(files.rbegin(), files.rend(), is_needed);
    if (replaces_all_files) {
      files.clear();
    } else if (last != files.rend()) {
      files.erase(files.begin(), std::prev(last.base()));
    }
    root.snapshot = snapshot;
    root.generation = context_.roots.get_generation();
  });
  co_await hooks_.record_revision();
  hit_probe<"namespace.snapshot_written">();
  if (replaces_all_files) {
    write_status_ = OkStatus();
    set_stored_offset(snapshot.journal_offset);
    start_journal_file();
  }
  log_.request_frame();  // It tells the next leader that the servers have a snapshot.
}

Task<> JournalWriter::remove_legacy_keys() {
  KeyValueStore& store = context_.manager.key_value_store;
  for (;; co_await sleep_for(clock_, kRetryDelay)) {
    const StatusOr<bool> has_keys = co_await has_legacy_namespace(store);
    if (has_keys.ok() && !*has_keys) co_return;
    if (!has_keys.ok()) continue;
    co_await hooks_.record_revision();
    if ((co_await remove_legacy_namespace(store)).ok()) co_return;
  }
}

}  // namespace ldfs
