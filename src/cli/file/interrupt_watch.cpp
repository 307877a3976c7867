#include "cli/file/interrupt_watch.h"

namespace ldfs::cli {

Status InterruptWatch::install_handlers() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    if (signal_number == SIGHUP && action.sa_handler == SIG_IGN) continue;  // As under nohup(1).
    auto watch = SignalWatch::create(loop_, signal_number, [this, signal_number] {
      status_ = make_error(EINTR, "interrupted by signal {}", signal_number);
      interrupted_.notify_all();
    });
    if (!watch.ok()) return watch.status();
    watches_.push_back(*std::move(watch));
  }
  return OkStatus();
}

Status InterruptWatch::check_signals() {
  for (const auto& watch : watches_) watch->dispatch_pending_signal();
  return status_;
}

Task<Status> InterruptWatch::run_task(Task<Status> task, Duration grace_period) {
  const Future<Status> result(loop_.get_runtime().clock);
  TaskGroup group;
  group.spawn(forward_result(wait_for_signal(grace_period), result));
  group.spawn(forward_result(std::move(task), result));
  co_return co_await result;
}

Task<Status> InterruptWatch::wait_for_signal(Duration grace_period) {
  while (status_.ok()) co_await interrupted_.wait();
  co_await sleep_for(loop_.get_runtime().clock, grace_period);
  co_return status_;
}

}  // namespace ldfs::cli
