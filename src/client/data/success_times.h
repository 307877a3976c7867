#pragma once

#include <utility>

#include "runtime/clock.h"

namespace ldfs {

// When the pieces of one queue have last succeeded. A waiting piece's timeout restarts only for
// the pieces of other calls, so a call that is alone in its client fails after one timeout.
class SuccessTimes {
 public:
  // The address of any object that lives as long as the call. Null differs from itself.
  using CallId = const void*;

  void record_success(CallId call, TimePoint now) {
    if (std::exchange(last_call_, call) != call) other_call_time_ = last_time_;
    last_time_ = now;
  }
  TimePoint get_time_of_other_calls(CallId call) const {
    return call != nullptr && call == last_call_ ? other_call_time_ : last_time_;
  }

 private:
  CallId last_call_ = nullptr;
  TimePoint last_time_ = TimePoint::min();
  TimePoint other_call_time_ = TimePoint::min();  // Of any call but `last_call_`.
};

}  // namespace ldfs
