#include "manager/usage/usage_collector.h"

#include "common/log.h"
#include "common/probe.h"
#include "namespace/usage/usage_progress.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr Duration kRoundInterval = 1s;
// These two bound the load that SyncUsageRequests can cause.
constexpr Duration kMinRoundInterval = 50ms;
constexpr Duration kMinIntervalPerServer = 200us;
// A later answer is applied in a later round.
constexpr Duration kMaxPollWait = 500ms;
constexpr Duration kMaxSyncWait = 3s;
constexpr size_t kMaxRowsPerRound = 262144;
// A reply shares its connection with the heartbeats.
constexpr size_t kMaxRowsPerServer = 8192;
constexpr size_t kFilesPerTransaction = 256;
constexpr int kInodePagesPerRound = 64;

}  // namespace

UsageCollector::UsageCollector(ManagerContext& context, NamespaceStore& names)
    : context_(context), names_(names) {
  task_.spawn(run());
}

UsageCollector::~UsageCollector() {
  for (const SyncWaiter& waiter : waiters_) waiter.result.set_value(false);
}

Future<bool> UsageCollector::request_sync() {
  while (!waiters_.empty() && waiters_.front().result.is_ready()) waiters_.pop_front();
  SyncWaiter& waiter = waiters_.emplace_back(clock_);
  waiter.timer.start(kMaxSyncWait, [result = waiter.result] { result.set_value(false); });
  sync_requested_.notify_all();
  return waiter.result;
}

Task<> UsageCollector::run() {
  for (Status last_status;;) {
    const bool is_unavailable = get_outcome(last_status) != RequestOutcome::kFinal;
    co_await sleep_for(clock_,
                       last_status.ok() || is_unavailable ? kMinRoundInterval : kRoundInterval);
    const Status status = co_await run_rounds();
    if (std::exchange(last_status, status) != status &&
        get_outcome(status) == RequestOutcome::kFinal) {
      log_warning("the collection of usage starts again: {}", get_message(status));
    }
  }
}

Task<Status> UsageCollector::run_rounds() {
  groups_.clear();
  polled_servers_.clear();
  polls_.clear();
  token_ = context_.runtime.random.generate_uint64();
  const auto versions = co_await names_.execute(
      [this](NamespaceView& view) { return start_collection(view, token_); });
  LDFS_CO_RETURN_IF_ERROR(versions.status());
  for (const auto& [group, version] : *versions) groups_[group].min_version = version;
  LDFS_CO_RETURN_IF_ERROR((co_await update_blocked_writers()).status());

  TaskGroup poll_tasks;
  for (bool has_all_inodes = false;;) {
    const TimePoint round_time = clock_.now();
    co_await poll_servers(poll_tasks);
    const StatusOr<bool> has_further_pages = co_await apply_polls(round_time);
    LDFS_CO_RETURN_IF_ERROR(has_further_pages.status());
    for (int count = 0; count < kInodePagesPerRound && !has_all_inodes; ++count) {
      LDFS_CO_RETURN_IF_ERROR(co_await execute([&](NamespaceView& view) {
        const StatusOr<bool> is_last = charge_next_inodes(view);
        has_all_inodes = is_last.value_or(false);
        return is_last.status();
      }));
    }
    const StatusOr<bool> is_list_changed = co_await update_blocked_writers();
    LDFS_CO_RETURN_IF_ERROR(is_list_changed.status());
    const bool is_enforced = has_all_inodes && !*is_list_changed;
    if (is_enforced) finish_waiters(round_time);
    if (is_enforced && !*has_further_pages && waiters_.empty())
      co_await sync_requested_.wait_for(round_time + kRoundInterval - clock_.now());
    const auto server_count = static_cast<int64_t>(context_.monitor.get_view().size());
    co_await sleep_for(clock_, round_time + kMinRoundInterval +
                                   (server_count * kMinIntervalPerServer) - clock_.now());
  }
}

Task<Status> UsageCollector::execute(absl::FunctionRef<Status(NamespaceView&)> operation) {
  co_return co_await names_.execute([&](NamespaceView& view) {
    LDFS_RETURN_IF_ERROR(check_collector(view, token_));
    Status status = operation(view);
    if (!status.ok()) view.discard_writes();
    return status;
  });
}

Task<StatusOr<bool>> UsageCollector::update_blocked_writers() {
  StatusOr<std::vector<AccountId>> ids;
  LDFS_CO_RETURN_IF_ERROR(co_await execute([&](NamespaceView& view) {
    ids = list_accounts(view, KeyKind::kFullAccount, kMaxQuotaCount);
    return ids.status();
  }));
  table_.set_full_accounts(*ids, clock_.now());
  const BlockedWriters old_list = std::exchange(blocked_writers_, table_.build_list());
  co_return old_list != blocked_writers_;
}

Task<> UsageCollector::poll_servers(TaskGroup& tasks) {
  const std::vector<GroupEntry>& entries = context_.get_state().map.get_groups();
  const ClusterView& view = context_.monitor.get_view();
  std::vector<std::vector<GroupUsageQuery>> queries(view.size());
  for (const GroupEntry& entry : entries) {
    if (entry.members.empty() || entry.members.front().server >= queries.size()) continue;
    const GroupProgress& progress = groups_[entry.id];
    queries[entry.members.front().server].push_back(
        {entry.id, progress.min_version, progress.next_inode});
  }
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < queries.size(); ++server) {
    if (!view[server].is_answering() || !polled_servers_.insert(server).second) continue;
    const size_t file_count = std::min(kMaxRowsPerRound / (entries.size() + 1),
                                       kMaxRowsPerServer / (queries[server].size() + 1));
    tasks.spawn(poll_server(server, {blocked_writers_, std::move(queries[server]),
                                     static_cast<uint32_t>(file_count + 1)}));
    servers.push_back(server);
  }
  const TimePoint deadline = clock_.now() + kMaxPollWait;
  for (const ServerId server : servers) {
    while (polled_servers_.contains(server) && clock_.now() < deadline)
      co_await poll_finished_.wait_for(deadline - clock_.now());
  }
}

Task<> UsageCollector::poll_server(ServerId server, PollUsageRequest request) {
  const TimePoint send_time = clock_.now();
  StatusOr<PollUsageReply> reply = co_await context_.monitor.call(server, std::move(request));
  if (reply.ok()) polls_.push_back({send_time, *std::move(reply)});
  polled_servers_.erase(server);
  poll_finished_.notify_all();
}

bool UsageCollector::accept_page(const GroupUsage& page, TimePoint send_time) {
  GroupProgress& progress = groups_[page.group];
  // Another primary has answered since the request.
  if (send_time <= progress.page_time) return false;
  progress.page_time = clock_.now();
  if (progress.next_inode == 0) {
    progress.pass_end_version = page.end_version;
    progress.pass_start_time = send_time;
  }
  progress.pass_end_version = std::min(progress.pass_end_version, page.end_version);
  // The journal's own records advance the version too, so saving each one would never end.
  progress.has_unsaved_version |= !page.changes.files.empty();
  progress.next_inode = page.changes.next_inode.value_or(0);
  if (!page.changes.next_inode) {
    progress.min_version = progress.pass_end_version;
    progress.current_time = progress.pass_start_time;
  }
  return true;
}

Task<StatusOr<bool>> UsageCollector::apply_polls(TimePoint round_time) {
  FileUpdates updates;
  std::vector<const GroupUsage*> pages;
  const std::vector<Poll> polls = std::exchange(polls_, {});
  for (const auto& [send_time, reply] : polls) {
    for (const GroupUsage& page : reply.groups) {
      if (accept_page(page, send_time)) pages.push_back(&page);
    }
    for (const InodeId inode : reply.refused_files) updates[inode].is_refused = true;
  }
  std::ranges::sort(pages, {}, &GroupUsage::group);
  bool has_further_pages = false;
  std::vector<GroupId> finished_groups;
  for (const GroupUsage* page : pages) {
    for (const auto& [inode, byte_count] : page->changes.files)
      updates[inode].groups.push_back({page->group, byte_count});
    if (page->changes.next_inode) {
      has_further_pages = true;
    } else if (std::exchange(groups_[page->group].has_unsaved_version, false)) {
      finished_groups.push_back(page->group);
    }
  }
  LDFS_CO_RETURN_IF_ERROR(co_await apply_updates(updates, round_time));
  if (finished_groups.empty()) co_return has_further_pages;
  LDFS_CO_RETURN_IF_ERROR(co_await execute([&](NamespaceView& view) {
    for (const GroupId group : finished_groups)
      write_group_progress(view, group, groups_[group].min_version);
    return OkStatus();
  }));
  co_return has_further_pages;
}

Task<Status> UsageCollector::apply_updates(const FileUpdates& updates, TimePoint round_time) {
  for (auto first = updates.begin(); first != updates.end();) {
    const auto last = std::ranges::next(first, kFilesPerTransaction, updates.end());
    LDFS_CO_RETURN_IF_ERROR(co_await execute([&](NamespaceView& view) {
      AccountUpdate accounts(view);
      for (const auto& [inode, update] : std::ranges::subrange(first, last))
        LDFS_RETURN_IF_ERROR(apply_update(accounts, inode, update, round_time));
      return accounts.write_changes();
    }));
    first = last;
  }
  co_return OkStatus();
}

Status UsageCollector::apply_update(AccountUpdate& accounts, InodeId inode,
                                    const FileUpdate& update, TimePoint round_time) {
  hit_probe<"usage.file_reported">();
  LDFS_RETURN_IF_ERROR(accounts.set_group_bytes(inode, update.groups));
  if (!table_.has_full_accounts()) return OkStatus();
  const StatusOr<std::optional<AccountId>> account = accounts.find_full_account(inode);
  LDFS_RETURN_IF_ERROR(account.status());
  if (update.is_refused) table_.record_refusal(inode, *account);
  if (!update.groups.empty()) table_.record_change(inode, *account, round_time);
  return OkStatus();
}

// A waiter that some group keeps waiting gets another round, until its timeout.
void UsageCollector::finish_waiters(TimePoint round_time) {
  TimePoint current_time = round_time;
  for (const auto& [group, progress] : groups_)
    current_time = std::min(current_time, progress.current_time);
  waiters_.remove_if([current_time](const SyncWaiter& waiter) {
    if (waiter.start_time <= current_time) waiter.result.set_value(true);
    return waiter.result.is_ready();
  });
}

}  // namespace ldfs
