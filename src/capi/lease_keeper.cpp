#include "capi/lease_keeper.h"

#include <pthread.h>

namespace ldfs {
namespace {

constexpr Duration kExitTimeout = 1s;

// The started keepers of this process. Never destroyed, and replaced in a child of fork().
struct KeeperRegistry {
  std::mutex mutex;
  std::set<LeaseKeeper*> keepers;
};

KeeperRegistry& get_registry() {
  static auto* registry = new KeeperRegistry;
  static const int result = pthread_atfork(nullptr, nullptr, [] { registry = new KeeperRegistry; });
  LDFS_CHECK(result == 0, "pthread_atfork: errno={}", result);
  return *registry;
}

// Runs after the application's exit handlers, which may still use their files.
[[gnu::destructor]] void end_leases_at_exit() {
  KeeperRegistry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  const TimePoint deadline = std::chrono::steady_clock::now() + kExitTimeout;
  for (LeaseKeeper* keeper : registry.keepers) keeper->request_stop();
  for (LeaseKeeper* keeper : registry.keepers) keeper->wait_until_stopped(deadline);
}

}  // namespace

LeaseKeeper::~LeaseKeeper() {
  if (!thread_.joinable()) return;
  {
    const std::lock_guard lock(get_registry().mutex);
    get_registry().keepers.erase(this);
  }
  end_lease();  // Releases the thread if it waits for a manager.
  request_stop();
  thread_.join();
}

Status LeaseKeeper::start() {
  const std::lock_guard lock(get_registry().mutex);
  if (thread_.joinable()) return OkStatus();
  LDFS_RETURN_IF_ERROR(start_library_thread(thread_, [this] { renew_until_stopped(); }));
  get_registry().keepers.insert(this);
  return OkStatus();
}

void LeaseKeeper::request_stop() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
}

void LeaseKeeper::wait_until_stopped(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  state_changed_.wait_until(lock, deadline, [this] { return is_stopped_; });
}

void LeaseKeeper::renew_until_stopped() {
  for (Duration idle_time = kMinRenewalInterval;;) {
    std::unique_lock lock(mutex_);
    state_changed_.wait_for(lock, idle_time, [this] { return is_stopping_; });
    if (is_stopping_) break;
    lock.unlock();
    idle_time = loop_.run_task([this] { return client_.get_leases().wait_until_idle(); });
  }
  end_lease();
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  state_changed_.notify_all();
}

void LeaseKeeper::end_lease() {
  SharedLoop::Job job([this] { return client_.get_leases().end_lease(); });
  loop_.run_job(job);
}

}  // namespace ldfs
