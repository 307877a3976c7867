#include "manager/recovery/namespace_copier.h"

#include "common/block_frame.h"
#include "common/log.h"
#include "common/probe.h"
#include "manager/placement_format.h"
#include "manager/recovery/allocation_check.h"
#include "manager/recovery/history_guard.h"

namespace ldfs {
namespace {

// Only the manager that wrote this key last may remove keys of the change log.
constexpr const char* kGuardKey = "namespace/copy_guard";
constexpr Duration kMaxCopyAge = 1min;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kFlushRetryDelay = 250ms;
constexpr int kRewritesPerSpaceRetry = 10;
// An update waits this long in total for the extra holder, or as long as it took otherwise, and
// then drops it.
constexpr Duration kMinExtraHolderTimeout = 500ms;
// A new copy also replaces one that a disk has damaged unnoticed.
constexpr Duration kMaxCopyLifetime = 6h;
constexpr uint64_t kMinRewriteBytes = 4 * kMiB;
constexpr uint64_t kFullFrameBytes = kMiB;
constexpr uint32_t kScanPageSize = 2048;
constexpr uint32_t kChangeLogPageSize = 64;  // A key has up to half of kMaxTransactionBytes.

Task<> report_status(Task<StatusOr<EmptyReply>> call, absl::AnyInvocable<void(Status)> on_result) {
  on_result((co_await call).status());
}

}  // namespace

NamespaceCopier::NamespaceCopier(Clock& clock, const ManagerOptions& options, KeyValueStore& store,
                                 PlacementStore& placement, ServerMonitor& monitor)
    : clock_(clock),
      options_(options),
      store_(store),
      placement_(placement),
      monitor_(monitor),
      update_time_(clock.now()) {
  tasks_.spawn(run());
}

std::optional<Problem> NamespaceCopier::find_problem() const {
  if (!is_replicated() && !holder_failure_.ok() && has_unfinished_flush(FlushLevel::kReplicated)) {
    return Problem{
        fmt::format("renames wait, because too few servers store the copy of the namespace: {}",
                    get_message(holder_failure_)),
        "start the servers, or free space on their file systems"};
  }
  const Duration age = clock_.now() - update_time_;
  if (age <= kMaxCopyAge) {
    // With too few failure domains, the status has that problem.
    if (!lacks_replicas() || count_active_servers(choose_holders()) < get_replicas())
      return std::nullopt;
    return Problem{
        fmt::format("only {} servers have the copy of the namespace", count_running_holders()),
        "wait, or free space on the servers' file systems"};
  }
  return Problem{fmt::format("the servers' copy of the namespace was not updated for {} s: {}",
                             age / 1s, status_.ok() ? "the update is slow" : get_message(status_)),
                 "start the servers, or free space on their file systems"};
}

Task<> NamespaceCopier::flush_changes(FlushLevel level) {
  const auto index = static_cast<size_t>(level);
  for (const TimePoint start_time = clock_.now();; co_await sleep_for(clock_, kFlushRetryDelay)) {
    const uint64_t required_update = requested_updates_[index] = started_update_ + 1;
    update_requested_.notify_all();
    while (flushed_updates_[index] < required_update) co_await update_flushed_.wait();
    // Otherwise a manager that is cut off could get a server quorum for data without the changes.
    if (level != FlushLevel::kRunningServers || reaches_every_quorum() ||
        store_.get_health().peer_confirmation_time >= start_time) {
      co_return;
    }
  }
}

bool NamespaceCopier::reaches_every_quorum() const {
  return intersects_every_quorum(placement_.get_state(), get_replicas(), [&](ServerId server) {
    return monitor_.get_view()[server].is_answering();
  });
}

void NamespaceCopier::finish_flushes(FlushLevel highest_level) {
  std::fill_n(flushed_updates_.begin(), static_cast<size_t>(highest_level) + 1, started_update_);
  update_flushed_.notify_all();
}

bool NamespaceCopier::has_unfinished_flush() const {
  return !std::ranges::equal(requested_updates_, flushed_updates_, std::less_equal());
}

bool NamespaceCopier::has_unfinished_flush(FlushLevel level) const {
  const auto index = static_cast<size_t>(level);
  return flushed_updates_[index] < requested_updates_[index];
}

std::vector<ServerId> NamespaceCopier::list_needed_servers() const {
  std::vector<ServerId> servers;
  for (ServerId id = 0; id < monitor_.get_view().size(); ++id) {
    if (monitor_.get_view()[id].mode != ServerMode::kDraining) continue;
    if (initial_size_ == 0 || !is_replicated() || contains_server(holders_, id))
      servers.push_back(id);
  }
  return servers;
}

size_t NamespaceCopier::count_active_servers(const std::vector<Member>& members) const {
  return std::ranges::count(members, ServerMode::kActive, [&](const Member& member) {
    return monitor_.get_view()[member.server].mode;
  });
}

size_t NamespaceCopier::count_running_holders() const {
  if (!complete_holders_) return 0;
  return std::ranges::count_if(*complete_holders_, [&](const Member& holder) {
    const ServerView& server = monitor_.get_view()[holder.server];
    return server.is_running(holder) && server.mode == ServerMode::kActive;
  });
}

bool NamespaceCopier::lacks_replicas() const {
  return complete_holders_ && count_running_holders() < get_replicas();
}

bool NamespaceCopier::should_restore_replicas() const {
  const Duration delay = std::max(kRetryDelay, kRewritesPerSpaceRetry * rewrite_duration_);
  return lacks_replicas() && clock_.now() >= start_time_ + delay &&
         count_active_servers(choose_holders()) > count_running_holders();
}

Task<> NamespaceCopier::wait_for_update(TimePoint due_time) {
  while (clock_.now() < due_time && std::ranges::max(requested_updates_) <= started_update_) {
    co_await update_requested_.wait_for(std::min(due_time - clock_.now(), kFlushRetryDelay));
    if (has_unfinished_flush() || should_restore_replicas()) break;
  }
}

// The first delay leaves etcd to a failover, which often accompanies a change of the leader.
Task<> NamespaceCopier::run() {
  const Duration interval = options_.namespace_copy_interval;
  Duration retry_delay = std::min(kRetryDelay, interval);
  for (TimePoint due_time = clock_.now() + retry_delay;;) {
    co_await wait_for_update(due_time);
    const TimePoint start_time = update_start_time_ = clock_.now();
    extra_holder_delay_ = 0s;
    ++started_update_;
    is_out_of_space_ = false;
    Status status = co_await update_copy(/*is_periodic=*/start_time >= due_time);
    if (is_out_of_space_ && (status.ok() || holders_.empty())) {
      finish_flushes(FlushLevel::kReplicatedUnlessFull);
    }
    if (status.ok()) {
      update_time_ = start_time;
      retry_delay = std::min(kRetryDelay, interval);
      if (start_time >= due_time) due_time = clock_.now() + interval;
    } else {
      if (status_.ok()) {
        log_warning("cannot update the copy of the namespace: {}", get_message(status));
      }
      due_time = clock_.now() + retry_delay;
      if (!has_unfinished_flush()) retry_delay = std::min(2 * retry_delay, interval);
    }
    status_ = std::move(status);
  }
}

Task<Status> NamespaceCopier::update_copy(bool is_periodic) {
  std::vector<Member> candidates = choose_holders();
  // Changes wait for each new copy, so a full server must not cause one after another.
  const Duration retry_delay = std::max(kRetryDelay, kRewritesPerSpaceRetry * rewrite_duration_);
  is_out_of_space_ |= 0 != std::erase_if(candidates, [&](const Member& candidate) {
                        const auto failure = space_failure_times_.find(candidate.server);
                        return failure != space_failure_times_.end() &&
                               clock_.now() < failure->second + retry_delay;
                      });
  // A server with a hung disk answers heartbeats. Each attempt to use it outlasts a flush's
  // timeout.
  std::erase_if(candidates, [&](const Member& candidate) {
    const auto timeout = timeout_times_.find(candidate.server);
    return has_unfinished_flush(FlushLevel::kRunningServers) && timeout != timeout_times_.end() &&
           clock_.now() < timeout->second + options_.request_timeout;
  });
  std::erase_if(holders_, [&](const Member& holder) {
    const ServerView& server = monitor_.get_view()[holder.server];
    return !server.is_running(holder) ||
           (server.mode != ServerMode::kActive && !contains_server(candidates, holder.server));
  });
  // Changes wait for a new copy, so no flush starts one only to restore the extra holder.
  const bool may_add_extra_holder = is_periodic && clock_.now() >= start_time_ + retry_delay;
  const bool lacks_holder = holders_.size() < candidates.size() &&
                            (may_add_extra_holder || holders_.size() < get_replicas());
  const bool is_new = initial_size_ == 0 || lacks_holder || damaged_id_ == id_ ||
                      size_ > 2 * initial_size_ + kMinRewriteBytes ||
                      clock_.now() - start_time_ > kMaxCopyLifetime;
  if (is_new) LDFS_CO_RETURN_IF_ERROR(co_await write_new_copy(candidates));
  // Without holders this only empties the change log, which the next copy does not need.
  LDFS_CO_RETURN_IF_ERROR(co_await move_change_log());
  if (!is_new && holders_.size() < std::min<size_t>(get_replicas(), candidates.size())) {
    initial_size_ = 0;
    co_return co_await update_copy(is_periodic);  // Other servers may take a new copy.
  }
  complete_holders_ = holders_;
  // A server that runs and refuses the copy may obey other managers.
  if (holders_.size() >= candidates.size()) finish_flushes(FlushLevel::kRunningServers);
  if (holders_.empty()) co_return make_error(EHOSTDOWN, "no server can store it");
  if (is_new) tasks_.spawn(remove_older_copies(list_superseded_servers(), id_));
  co_return OkStatus();
}

// Returns one server more than data has copies, each in its own failure domain. Draining servers
// only fill up to `replicas`, for FlushLevel::kRunningServers. They count for no other level,
// because their disks may be discarded at any time.
std::vector<Member> NamespaceCopier::choose_holders() const {
  std::vector<const ServerView*> servers;
  for (const ServerView& server : monitor_.get_view()) {
    if (server.is_answering() && server.mode != ServerMode::kRemoved) servers.push_back(&server);
  }
  std::ranges::sort(servers, {}, [&](const ServerView* server) {
    const auto failure = failure_times_.find(server->heartbeat.sender.server);
    return std::tuple(server->mode, !server->is_healthy(),
                      failure == failure_times_.end() ? TimePoint::min() : failure->second,
                      server->heartbeat.sender.server);
  });
  std::set<std::string_view> domains;
  std::vector<Member> holders;
  for (const ServerView* server : servers) {
    if (holders.size() >= get_replicas() + (server->mode == ServerMode::kActive ? 1 : 0)) break;
    if (domains.insert(server->failure_domain).second) holders.push_back(server->heartbeat.sender);
  }
  return holders;
}

Task<Status> NamespaceCopier::write_new_copy(std::vector<Member> holders) {
  initial_size_ = 0;
  const StatusOr<TransactionResult> guard = co_await store_.execute({.puts = {{kGuardKey, ""}}});
  LDFS_CO_RETURN_IF_ERROR(guard.status());
  // A copy of a restored backup must not replace a newer one.
  LDFS_CO_RETURN_IF_ERROR(
      (co_await verify_inode_allocation(clock_, store_, placement_, monitor_)).status());
  id_ = {placement_.get_state().map.get_revision(), guard->revision};
  holders_ = std::move(holders);
  size_ = 0;
  committed_servers_.clear();
  last_change_revision_ = std::max(guard->revision, placement_.get_revisions().store_revision);
  start_time_ = clock_.now();
  CopyFrame frame;
  for (const std::string_view prefix : kCopiedKeyPrefixes) {
    // These can be as large as a key of the change log.
    const bool has_large_values = prefix == kSessionKeyPrefix || prefix == kRemovedLogsKeyPrefix;
    const uint32_t page_size = has_large_values ? kChangeLogPageSize : kScanPageSize;
    for (RangeCursor cursor(prefix, page_size); !cursor.is_finished() && !holders_.empty();) {
      StatusOr<TransactionResult> page = co_await read_page(cursor);
      LDFS_CO_RETURN_IF_ERROR(page.status());
      for (auto& [key, value, revision] : page->reads[0]) {
        frame.changes.push_back({revision, {std::move(key), std::move(value)}});
      }
      co_await append_full_frames(frame);
    }
  }
  co_await append_frame(std::move(frame));
  rewrite_duration_ = clock_.now() - start_time_;
  co_return OkStatus();
}

Task<Status> NamespaceCopier::move_change_log() {
  CopyCommit commit{.time = clock_.get_wall_time().time_since_epoch()};
  CopyFrame frame;
  std::vector<std::string> keys;
  for (RangeCursor cursor(kChangeLogPrefix, kChangeLogPageSize); !cursor.is_finished();) {
    const StatusOr<TransactionResult> page = co_await read_page(cursor);
    LDFS_CO_RETURN_IF_ERROR(page.status());
    if (commit.revision == 0) commit.revision = page->revision;
    for (const auto& [key, value, revision] : page->reads[0]) {
      if (revision > commit.revision) continue;
      keys.push_back(key);
      // The scan has these changes, and an earlier leader may have removed later ones.
      if (revision < id_.store_revision) continue;
      auto changes = decode_stored_value<std::vector<StoredChange>>(key, value);
      LDFS_CO_RETURN_IF_ERROR(changes.status());
      for (StoredChange& change : *changes) frame.changes.push_back({revision, std::move(change)});
    }
    co_await append_full_frames(frame);
  }
  for (const ServerRecord& server : placement_.get_state().servers) {
    commit.servers.push_back(convert_to_stored(server));
  }
  const std::string previous_servers = std::exchange(committed_servers_, encode(commit.servers));
  if (previous_servers == committed_servers_) commit.servers.clear();
  if (initial_size_ == 0 || !keys.empty() || !commit.servers.empty()) {
    frame.commit = std::move(commit);
    co_await append_frame(std::move(frame));
  }
  if (initial_size_ == 0) initial_size_ = size_;
  if (is_replicated()) finish_flushes(FlushLevel::kReplicated);

  while (!keys.empty()) {
    const auto batch = std::span(keys).last(std::min(keys.size(), size_t{kChangeLogPageSize}));
    LDFS_CO_RETURN_IF_ERROR(
        (co_await execute_guarded({.removals = {batch.begin(), batch.end()}})).status());
    keys.resize(keys.size() - batch.size());
  }
  co_return OkStatus();
}

Task<std::vector<Status>> NamespaceCopier::call_holders(const AppendNamespaceCopyRequest& request) {
  std::vector<Status> results(holders_.size(), make_error(ETIME, "it is slower than the others"));
  size_t pending_count = results.size();
  Condition call_finished(clock_);
  TaskGroup calls;
  for (size_t index = 0; index < results.size(); ++index) {
    calls.spawn(
        report_status(monitor_.call(holders_[index].server, request), [&, index](Status status) {
          results[index] = std::move(status);
          --pending_count;
          call_finished.notify_all();
        }));
  }
  while (pending_count != 0 && std::ranges::count_if(results, &Status::ok) < get_replicas()) {
    co_await call_finished.wait();
  }
  if (pending_count != 0) {
    const TimePoint start_time = clock_.now();
    const Duration max_delay =
        std::max(kMinExtraHolderTimeout, start_time - update_start_time_ - extra_holder_delay_);
    co_await call_finished.wait_for(std::max<Duration>(max_delay - extra_holder_delay_, 0s));
    extra_holder_delay_ += clock_.now() - start_time;
  }
  co_return results;
}

Task<> NamespaceCopier::append_full_frames(CopyFrame& frame) {
  uint64_t byte_count = 0;
  for (CopiedChange& copied : std::exchange(frame.changes, {})) {
    const std::optional<std::string>& value = copied.change.value;
    byte_count += copied.change.key.size() + (value ? value->size() : 0);
    frame.changes.push_back(std::move(copied));
    if (byte_count < kFullFrameBytes && frame.changes.size() < kScanPageSize) continue;
    byte_count = 0;
    co_await append_frame(std::exchange(frame, {}));
  }
}

// Drops the holders that fail.
Task<> NamespaceCopier::append_frame(CopyFrame frame) {
  for (const CopiedChange& change : frame.changes) {
    last_change_revision_ = std::max(last_change_revision_, change.revision);
  }
  const AppendNamespaceCopyRequest request{id_, size_,
                                           make_payload(encode_block_frame(encode(frame), size_)),
                                           frame.commit.has_value(), last_change_revision_};
  size_ += request.frames.data.size();
  const std::vector<Status> results = co_await call_holders(request);
  auto result = results.begin();
  for (const Member& holder : std::exchange(holders_, {})) {
    if (const Status& status = *result++; status.ok()) {
      holders_.push_back(holder);
    } else {
      hit_probe<"manager.namespace_copy_failed">();
      holder_failure_ =
          add_context(status, fmt::format("server {:?}", monitor_.get_view()[holder.server].name));
      log_warning("the copy of the namespace was not stored on {}", get_message(holder_failure_));
      failure_times_[holder.server] = clock_.now();
      if (get_errno(status) == ETIMEDOUT) timeout_times_[holder.server] = clock_.now();
      if (get_errno(status) != ENOSPC && get_errno(status) != EDQUOT) continue;
      is_out_of_space_ = true;
      space_failure_times_[holder.server] = clock_.now();
    }
  }
}

// Other servers keep their older copies unless the new one is as redundant as file data.
std::vector<ServerId> NamespaceCopier::list_superseded_servers() const {
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < monitor_.get_view().size(); ++server) {
    if (monitor_.get_view()[server].is_answering() &&
        (is_replicated() || contains_server(holders_, server))) {
      servers.push_back(server);
    }
  }
  return servers;
}

// No change waits for it, because it also calls the slow servers.
Task<> NamespaceCopier::remove_older_copies(std::vector<ServerId> servers, NamespaceCopyId id) {
  std::vector<Task<StatusOr<EmptyReply>>> calls;
  calls.reserve(servers.size());
  for (const ServerId server : servers) {
    calls.push_back(monitor_.call(server, RemoveNamespaceCopiesRequest{id}));
  }
  co_await wait_for_all(clock_, std::move(calls));
}

Task<StatusOr<TransactionResult>> NamespaceCopier::read_page(RangeCursor& cursor) {
  StatusOr<TransactionResult> page = co_await execute_guarded({.reads = {cursor.get_read()}});
  if (page.ok()) cursor.advance(page->reads[0]);
  co_return page;
}

Task<StatusOr<TransactionResult>> NamespaceCopier::execute_guarded(Transaction transaction) {
  transaction.comparisons = {{kGuardKey, id_.store_revision}};
  StatusOr<TransactionResult> result = co_await store_.execute(std::move(transaction));
  if (!result.ok() || result->succeeded) co_return result;
  initial_size_ = 0;
  co_return make_error(ESTALE, "another manager has started a copy");
}

}  // namespace ldfs
