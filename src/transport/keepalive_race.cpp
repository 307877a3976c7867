#include "transport/keepalive_race.h"

#include <algorithm>
#include <utility>

namespace ldfs {
namespace {

// A connection is overtaken once another has made two round trips that began this much later.
constexpr Duration kMinOvertakingTime = 100ms;

}  // namespace

void KeepaliveRace::poll_lane(Lane& lane, TimePoint now) {
  if (lane.connection->get_idle_time() >= now - lane.send_time) return;
  answered_send_time_ = std::max(answered_send_time_, lane.previous_send_time);
  lane.previous_send_time = std::exchange(lane.send_time, now);
  if (lane.connection->is_established()) lane.connection->send_keepalive();
}

size_t KeepaliveRace::poll_connections(TimePoint now) {
  for (Lane& lane : uncounted_lanes_) poll_lane(lane, now);
  for (Lane& lane : lanes_) poll_lane(lane, now);
  for (Lane& lane : lanes_) {
    lane.is_overtaken |=
        !lane.connection->is_closed() && lane.send_time + kMinOvertakingTime <= answered_send_time_;
  }
  // One at a time, because a full queue drops a whole burst.
  if (lanes_.size() < connection_count_) lanes_.push_back({open_connection_(), now});
  return std::ranges::count_if(lanes_, &Lane::is_overtaken);
}

size_t KeepaliveRace::count_established_connections() const {
  return std::ranges::count_if(lanes_,
                               [](const Lane& lane) { return lane.connection->is_established(); });
}

}  // namespace ldfs
