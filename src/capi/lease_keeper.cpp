#include "capi/lease_keeper.h"

namespace ldfs {

LeaseKeeper::~LeaseKeeper() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_requested_.notify_one();
  SharedLoop::Job job([this] { return leases_.end_lease(); });
  loop_.run_job(job);
  thread_.join();
}

Status LeaseKeeper::start() {
  const std::lock_guard lock(mutex_);
  if (thread_.joinable()) return OkStatus();
  return start_library_thread(thread_, [this] { renew_until_stopped(); });
}

void LeaseKeeper::renew_until_stopped() {
  for (Duration idle_time = kMinRenewalInterval;;) {
    std::unique_lock lock(mutex_);
    if (stop_requested_.wait_for(lock, idle_time, [this] { return is_stopping_; })) return;
    lock.unlock();
    idle_time = loop_.run_task([this] { return leases_.wait_until_idle(); });
  }
}

}  // namespace ldfs
