#include "manager/server_link.h"

#include <absl/algorithm/container.h>

#include "protocol/peer_messages.h"

namespace ldfs {

constexpr uint64_t kHeartbeatsPerPositionRequest = 4;
constexpr size_t kMaxEarlierReadings = 4;

void ServerLink::set_address(const std::string& address) {
  if (connection_ && address == address_) return;
  address_ = address;
  reconnect();
}

void ServerLink::reconnect() {
  close_connection();
  silent_ticks_ = 0;
  send_heartbeat();
}

uint64_t ServerLink::request_heartbeat() {
  const uint64_t sequence = sent_sequence_ + 1;
  is_heartbeat_requested_ = true;
  if (!is_heartbeat_outstanding()) send_heartbeat();
  return sequence;
}

void ServerLink::handle_tick(uint32_t timeout_ticks, uint32_t max_ticks) {
  if (map_update_ticks_) ++*map_update_ticks_;
  if (is_heartbeat_outstanding()) {
    if (!probe_server()) ++silent_ticks_;
    if (++heartbeat_ticks_ >= max_ticks || silent_ticks_ >= timeout_ticks) {
      close_connection();
      finish_heartbeat(
          make_error(ETIMEDOUT, "no answer in {} heartbeat intervals", heartbeat_ticks_));
    }
  }
  if (!is_heartbeat_outstanding()) send_heartbeat();
}

bool ServerLink::probe_server() {
  if (!has_connection_answered_ || !is_heartbeat_outstanding()) return false;
  const TimePoint now = runtime_.clock.now();
  bool has_any_answered = false;
  for (auto& [connection, send_time] : probes_) {
    if (!connection || connection->is_closed()) connection = open_connection({});
    const bool has_answered =
        send_time && connection->is_established() && connection->get_idle_time() < now - *send_time;
    has_any_answered |= has_answered;
    if (has_answered || !send_time) {
      send_time = now;
      connection->send_keepalive();
    }
  }
  if (has_any_answered) record_sign_of_life();
  return has_any_answered;
}

std::shared_ptr<Connection> ServerLink::open_connection(Connection::Handlers handlers) {
  return Connection::connect(runtime_, address_, credential_,
                             {runtime_.random.generate_uint64(), 0}, std::move(handlers),
                             Destination::make(server_));
}

void ServerLink::send_map_update(const UpdateMapRequest& request) {
  map_update_ticks_ = 0;
  const bool changes_reports =
      std::ranges::any_of(request.delta.groups, [&](const GroupEntry& group) {
        return absl::c_linear_search(group.holders, server_) ||
               std::ranges::count(group.members, server_, &Member::server) != 0;
      });
  const Revision revision = request.delta.revision;
  connection_->start_call(request, [=, this](const StatusOr<UpdateMapReply>& reply) {
    map_update_ticks_.reset();
    if (!reply.ok()) return;
    map_revision_ = reply->map_revision;
    if (changes_reports || map_revision_ < revision) {
      request_heartbeat();
    } else {
      observer_.handle_map_reply(server_);
    }
  });
}

void ServerLink::close_connection() {
  if (connection_) connection_->close();
  for (const Probe& probe : probes_) {
    if (probe.connection) probe.connection->close();
  }
  has_connection_answered_ = false;
  map_revision_ = 0;
  map_update_ticks_.reset();
}

void ServerLink::send_heartbeat() {
  if (!connection_ || connection_->is_closed()) {
    close_connection();
    const auto on_close = [this](const Status& /*error*/) {
      if (has_connection_answered_) reconnect();
    };
    connection_ = open_connection({.on_close = on_close});
    // The heartbeat of a server without groups is small. If only small packets pass, the server
    // would count as up until it has groups again.
    connection_->start_call(make_large_probe(),
                            [](const StatusOr<ConfirmEpochsReply>& /*reply*/) {});
    // The server may have restarted before it had stored these.
    for (const ClockReading& reading : earlier_readings_) {
      connection_->start_call(make_heartbeat(reading),
                              [](const StatusOr<HeartbeatReply>& /*reply*/) {});
    }
  }
  const Ballot ballot = observer_.get_ballot();
  if (std::exchange(sent_ballot_, ballot) != ballot || !has_connection_answered_ ||
      is_heartbeat_requested_ || sent_sequence_ % kHeartbeatsPerPositionRequest == 0) {
    const TimePoint now = runtime_.clock.now();
    connection_->start_call(GetPositionsRequest{ballot}, [this, now](StatusOr<DiskReport> report) {
      if (report.ok()) observer_.handle_positions(server_, *std::move(report), now);
    });
  }
  is_heartbeat_requested_ = false;
  ++sent_sequence_;
  heartbeat_ticks_ = 0;
  for (Probe& probe : probes_) probe.send_time.reset();
  connection_->start_call(make_heartbeat(last_reading_), [this](StatusOr<HeartbeatReply> reply) {
    handle_reply(std::move(reply));
  });
}

HeartbeatRequest ServerLink::make_heartbeat(const ClockReading& reading) const {
  HeartbeatRequest request{reading.server_time};
  request.min_time.time += subtract_drift(runtime_.clock.now() - reading.arrival_time);
  return request;
}

void ServerLink::record_clock_reading(const ServerTime& server_time) {
  if (const ClockId clock_id = last_reading_.server_time.clock_id;
      clock_id != 0 && clock_id != server_time.clock_id) {
    if (earlier_readings_.size() == kMaxEarlierReadings)
      earlier_readings_.erase(earlier_readings_.begin());
    earlier_readings_.push_back(last_reading_);
  }
  last_reading_ = {server_time, runtime_.clock.now()};
}

void ServerLink::handle_reply(StatusOr<HeartbeatReply> reply) {
  // A broken connection proves nothing about the server; the failure of the next one does.
  if (connection_->is_closed() && has_connection_answered_) {
    reconnect();
    return;
  }
  if (reply.ok() && reply->sender.server != server_) {
    reply = make_error(EHOSTDOWN, "another server listens on {:?}", address_);
  }
  has_connection_answered_ = reply.ok();
  if (!reply.ok()) close_connection();
  finish_heartbeat(std::move(reply));
}

void ServerLink::finish_heartbeat(StatusOr<HeartbeatReply> result) {
  finished_sequence_ = sent_sequence_;
  if (result.ok()) {
    record_clock_reading({result->clock_id, result->report_time});
    observer_.handle_heartbeat(server_, *std::move(result));
  } else {
    observer_.handle_failure(server_, result.status());
  }
  silent_ticks_ = 0;
  if (is_heartbeat_requested_) request_heartbeat();
}

}  // namespace ldfs
