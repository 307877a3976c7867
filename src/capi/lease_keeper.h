#pragma once

#include "capi/shared_loop.h"
#include "client/lease_client.h"

namespace ldfs {

// Runs a client's event loop whenever its lease is due for renewal, also while the application
// makes no call.
class LeaseKeeper {
 public:
  LeaseKeeper(SharedLoop& loop, LeaseClient& leases) : loop_(loop), leases_(leases) {}
  LeaseKeeper(const LeaseKeeper&) = delete;
  LeaseKeeper& operator=(const LeaseKeeper&) = delete;
  // Ends the lease.
  ~LeaseKeeper();

  // Starts the thread, unless it is running. Fails with EAGAIN.
  Status start();

 private:
  void renew_until_stopped();

  SharedLoop& loop_;
  LeaseClient& leases_;
  std::mutex mutex_;
  std::condition_variable stop_requested_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ldfs
