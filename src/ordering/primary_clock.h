#pragma once

#include <optional>

#include "protocol/peer_messages.h"

namespace ldfs {

// Tells a backup when a primary has sent a message, without the message's wait in a queue or for a
// paused process. The error is the delay of the fastest message, and the drift since then.
class PrimaryClock {
 public:
  // Returns an upper bound on the local time at which a message was sent that is read at `now`.
  // Call it in the order of the connection.
  TimePoint record_message(const SendTime& send_time, TimePoint now) {
    if (sample_ && send_time.primary_time >= sample_->primary_time) {
      const Duration elapsed = send_time.primary_time - sample_->primary_time;
      const TimePoint time = sample_->receive_time + elapsed + (elapsed / kServerDriftDivisor);
      // A time below `min_backup_time` shows that the primary's clock has stood still.
      if (time < now && time >= TimePoint(send_time.min_backup_time)) return time;
    }
    sample_ = {send_time.primary_time, now};
    return now;
  }

 private:
  struct Sample {
    Duration primary_time{};
    TimePoint receive_time;
  };

  std::optional<Sample> sample_;
};

}  // namespace ldfs
