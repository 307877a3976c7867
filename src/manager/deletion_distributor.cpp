#include "manager/deletion_distributor.h"

#include <span>

#include "common/log.h"

namespace ldfs {
namespace {

constexpr size_t kMaxIntervalsPerRequest = 16384;

}  // namespace

Task<> announce_deletions(Clock& clock, ServerMonitor& monitor, InodeSet inodes, Duration timeout) {
  std::vector<Task<StatusOr<DeleteInodesReply>>> calls;
  for (ServerId server = 0; server < monitor.get_view().size(); ++server) {
    if (!monitor.get_view()[server].is_answering()) continue;
    calls.push_back(monitor.call(server, DeleteInodesRequest{inodes}));
  }
  co_await run_with_timeout(clock, wait_for_all(clock, std::move(calls)), timeout, {});
}

DeletionDistributor::DeletionDistributor(Clock& clock, KeyValueStore& store, ServerMonitor& monitor,
                                         Duration poll_interval, Callback on_server_ready)
    : clock_(clock),
      monitor_(monitor),
      poll_interval_(poll_interval),
      on_server_ready_(std::move(on_server_ready)),
      log_(store),
      process_started_(clock) {
  // Reading a large set takes seconds. A failover meanwhile uses the servers that have it already.
  for (ServerView& view : monitor.get_view()) {
    if (!view.is_answering() || !view.heartbeat.has_earlier_deletions) continue;
    view.boot_id_with_deletions = view.heartbeat.sender.boot_id;
    initialization_deadline_ = clock.now() + poll_interval;
  }
  tasks_.spawn(run());
}

bool DeletionDistributor::is_initialized() const {
  const auto is_ready = [](const ServerView& view) {
    return !view.is_answering() || view.boot_id_with_deletions.has_value();
  };
  return initialization_deadline_ && (clock_.now() >= *initialization_deadline_ ||
                                      std::ranges::all_of(monitor_.get_view(), is_ready));
}

void DeletionDistributor::check_servers() {
  recipients_.resize(monitor_.get_view().size());
  for (ServerId server = 0; server < recipients_.size(); ++server) {
    ServerView& view = monitor_.get_view()[server];
    if (view.is_answering()) continue;
    // It misses announcements, so it starts over even if the same process returns.
    view.boot_id_with_deletions.reset();
    recipients_[server].boot_id.reset();
  }
  if (has_new_process()) process_started_.notify_all();
}

Task<> DeletionDistributor::run() {
  while (true) {
    Status status = co_await distribute_deletions();
    while (status.ok() && log_.has_records() && !has_new_process()) {
      status = co_await log_.fold_records();
    }
    if (!status.ok()) {
      log_warning("cannot process the deletion records: {}", get_message(status));
      co_await sleep_for(clock_, poll_interval_);
    } else if (!has_new_process()) {
      co_await process_started_.wait_for(poll_interval_);
    }
  }
}

bool DeletionDistributor::has_new_process() const {
  return std::ranges::any_of(monitor_.get_view(), [&](const ServerView& view) {
    const Member& sender = view.heartbeat.sender;
    return view.is_answering() && (sender.server >= recipients_.size() ||
                                   recipients_[sender.server].boot_id != sender.boot_id);
  });
}

Task<Status> DeletionDistributor::distribute_deletions() {
  std::vector<Member> processes;
  for (const ServerView& view : monitor_.get_view()) {
    if (view.is_answering()) processes.push_back(view.heartbeat.sender);
  }
  LDFS_CO_RETURN_IF_ERROR(co_await log_.read_deletions());
  if (!initialization_deadline_) initialization_deadline_ = clock_.now() + poll_interval_;

  recipients_.resize(monitor_.get_view().size());
  const InodeSet new_inodes = log_.take_new_inodes();
  for (Recipient& recipient : recipients_) {
    if (recipient.boot_id) recipient.unsent.insert_all(new_inodes);
  }
  for (const Member& process : processes) {
    Recipient& recipient = recipients_[process.server];
    if (std::exchange(recipient.boot_id, process.boot_id) != process.boot_id) {
      recipient.unsent = log_.get_inodes();
    }
    if (!recipient.is_sending) tasks_.spawn(send_unsent(process.server));
  }
  co_return OkStatus();
}

Task<> DeletionDistributor::send_unsent(ServerId server) {
  Recipient& recipient = recipients_[server];
  // A new process gets a request even if the set is empty.
  while (recipient.boot_id &&
         (!recipient.unsent.empty() || recipient.completed_boot_id != recipient.boot_id)) {
    std::vector<Interval<InodeId>>& unsent = recipient.unsent.intervals;
    const auto last = std::span(unsent).last(std::min(unsent.size(), kMaxIntervalsPerRequest));
    const InodeSet page{{last.begin(), last.end()}};
    if (!page.empty()) recipient.unsent.erase({last.front().begin, last.back().end});
    const DeleteInodesRequest request{page, unsent.empty() ? recipient.boot_id : std::nullopt};
    recipient.is_sending = true;
    const auto reply = co_await monitor_.call(server, request);
    recipient.is_sending = false;
    if (!reply.ok() || reply->boot_id != recipient.boot_id) {
      recipient.unsent.insert_all(page);  // The next round tries again.
      co_return;
    }
    recipient.completed_boot_id = request.completed_boot_id;
  }
  std::optional<BootId>& ready_boot_id = monitor_.get_view()[server].boot_id_with_deletions;
  if (std::exchange(ready_boot_id, recipient.boot_id) != recipient.boot_id) on_server_ready_();
}

}  // namespace ldfs
