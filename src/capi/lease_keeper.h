#pragma once

#include "capi/shared_loop.h"
#include "client/client.h"

namespace ldfs {

// Runs a client's event loop whenever its lease is due for renewal, also while the application
// makes no call. Ends the lease on destruction, and when the process calls exit().
class LeaseKeeper {
 public:
  LeaseKeeper(SharedLoop& loop, Client& client) : loop_(loop), client_(client) {}
  LeaseKeeper(const LeaseKeeper&) = delete;
  LeaseKeeper& operator=(const LeaseKeeper&) = delete;
  ~LeaseKeeper();

  // Starts the thread, unless it is running. Fails with EAGAIN.
  Status start();
  // Makes the thread end the lease and exit.
  void request_stop();
  void wait_until_stopped(TimePoint deadline);

 private:
  void renew_until_stopped();
  void end_lease();

  SharedLoop& loop_;
  Client& client_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  bool is_stopping_ = false;
  bool is_stopped_ = false;
  std::thread thread_;
};

}  // namespace ldfs
