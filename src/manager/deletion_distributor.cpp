#include "manager/deletion_distributor.h"

#include <span>

#include "common/log.h"
#include "manager/recovery/namespace_repair.h"

namespace ldfs {
namespace {

constexpr size_t kMaxIntervalsPerRequest = 16384;

}  // namespace

DeletionDistributor::DeletionDistributor(Clock& clock, KeyValueStore& store, ServerMonitor& monitor,
                                         Duration poll_interval, Callback on_server_ready)
    : clock_(clock),
      store_(store),
      monitor_(monitor),
      poll_interval_(poll_interval),
      on_server_ready_(std::move(on_server_ready)),
      log_(store),
      round_due_(clock) {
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
  if (has_new_process()) round_due_.notify_all();
}

Task<> DeletionDistributor::run() {
  while (true) {
    if (!is_repaired_) is_repaired_ = !(co_await has_pending_repair(store_)).value_or(true);
    if (!is_repaired_) {
      co_await sleep_for(clock_, poll_interval_ / 10);
      continue;
    }
    Status status = co_await store_new_inodes();
    status.Update(co_await distribute_deletions());
    while (status.ok() && log_.has_records() && !has_new_process()) {
      status = co_await log_.fold_records();
    }
    if (!status.ok()) {
      log_warning("cannot process the deletion records: {}", get_message(status));
      co_await sleep_for(clock_, poll_interval_);
    } else if (!has_new_process() && store_results_.empty()) {
      co_await round_due_.wait_for(poll_interval_);
    }
  }
}

Task<Status> DeletionDistributor::delete_inodes(InodeSet inodes) {
  unstored_inodes_.insert_all(inodes);
  const Future<Status> result = store_results_.emplace_back(clock_);
  round_due_.notify_all();
  co_return co_await result;
}

InodeSet DeletionDistributor::select_delivered(const InodeSet& inodes) const {
  const ClusterView& view = monitor_.get_view();
  if (has_new_process() || std::ranges::none_of(view, &ServerView::is_answering)) return {};
  InodeSet delivered = inodes.intersect(log_.get_inodes()).subtract(log_.get_new_inodes());
  for (const Recipient& recipient : recipients_) {
    if (!recipient.boot_id) continue;
    delivered = delivered.subtract(recipient.unsent).subtract(recipient.unconfirmed);
  }
  return delivered;
}

Task<Status> DeletionDistributor::store_new_inodes() {
  if (store_results_.empty()) co_return OkStatus();
  const std::vector<Future<Status>> results = std::exchange(store_results_, {});
  const Status status = co_await log_.add_intervals(std::exchange(unstored_inodes_, {}));
  for (const Future<Status>& result : results) result.set_value(status);
  co_return status;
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
    recipient.unconfirmed = page;
    const auto reply = co_await monitor_.call(server, request);
    recipient.unconfirmed = {};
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
