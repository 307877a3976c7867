#pragma once

#include "client/leases/lease_client.h"

namespace ldfs {

// Releasing a lost lock makes its descriptors usable again. This keeps the calls that started
// before the release from succeeding, and their writes from replacing those of the next holder.
class LockLoss {
 public:
  // Call it before anything that can release one of `keys`.
  void prepare_release(LeaseClient& leases, const LockKeySet& keys, TimePoint now) {
    if (!leases.get_locks().are_locks_valid(keys)) release_time_ = now;
  }

  // Returns the result of the task `make_call(options)`, or ENOLCK.
  template <typename MakeCall>
  std::invoke_result_t<MakeCall, IoOptions> run_call(TimePoint start_time, IoOptions options,
                                                     MakeCall make_call) const {
    options.is_caller_alive = [this, start_time, is_alive = std::move(options.is_caller_alive)] {
      return release_time_ < start_time && (!is_alive || is_alive());
    };
    if (release_time_ < start_time) {
      auto result = co_await make_call(std::move(options));
      if (release_time_ < start_time) co_return result;
    }
    co_return make_error(ENOLCK,
                         "the lock was released during the call, and may have been lost before");
  }

 private:
  TimePoint release_time_ = TimePoint::min();  // Of the last lock that was not known to be valid.
};

}  // namespace ldfs
