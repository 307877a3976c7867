#include "transport/silence_detector.h"

namespace ldfs {
namespace {

constexpr int64_t kChecksPerRepeatedKeepalive = 8;
constexpr int64_t kChecksPerTimeout = 4;

}  // namespace

Duration SilenceDetector::check_connection(Connection& connection, TimePoint now,
                                           Duration interval) {
  if (now >= check_time_ + interval) {
    check_time_ = now;
    silent_check_count_ = std::min(silent_check_count_ + 1, connection.get_idle_time() / interval);
    if (silent_check_count_ > 0 && (!has_unanswered_keepalive(connection, now) ||
                                    silent_check_count_ % kChecksPerRepeatedKeepalive == 0)) {
      keepalive_time_ = now;
      connection.send_keepalive();
    }
  }
  return silent_check_count_ * interval;
}

bool SilenceDetector::has_unanswered_keepalive(const Connection& connection, TimePoint now) const {
  return keepalive_time_ > now - connection.get_idle_time();
}

Task<> wait_for_silence(Clock& clock, std::shared_ptr<Connection> connection, Duration timeout) {
  const Duration interval = (timeout / kChecksPerTimeout) + 1ns;
  SilenceDetector detector;
  do {
    co_await sleep_for(clock, interval);
  } while (detector.check_connection(*connection, clock.now(), interval) < timeout);
}

}  // namespace ldfs
