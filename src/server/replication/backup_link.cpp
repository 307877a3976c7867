#include "server/replication/backup_link.h"

#include "common/probe.h"
#include "server/replication/peer_channels.h"

namespace ldfs {
namespace {

constexpr Duration kReconnectDelay = 50ms;
constexpr Duration kKeepaliveInterval = 1s;
// Shorter than the time for which a write waits before it gets ENOSPC.
constexpr Duration kFullKeepaliveInterval = 100ms;
// Short, because a silent connection is in TCP's retransmission backoff when the link returns. For
// the same reason, a connection must be established within one keepalive interval.
constexpr Duration kMinIdleTimeout = 2s;
// A long queue silences a connection too, and each new one adds its records to that queue again. So
// each timeout doubles the next, which loses 1 / kIdleTimeoutMemory in each check without silence.
constexpr Duration kMaxIdleTimeout = 32s;
constexpr int kIdleTimeoutMemory = 12;
// The drift in this time and one keepalive interval stays within kOvertakingWindow.
constexpr Duration kClockReportInterval = 3s;
constexpr Duration kMaxBulkDelay = 20ms;
constexpr Duration kMaxRecordInterval = 20ms;

}  // namespace

BackupLink::BackupLink(ServerContext& context, const GroupTable& groups, ServerId server,
                       uint32_t shard_index, Handlers& handlers)
    : context_(context),
      groups_(groups),
      server_(server),
      shard_index_(shard_index),
      handlers_(handlers),
      progress_time_(context.now()),
      commit_timer_(context.runtime.clock),
      timer_(context.runtime.clock) {
  timer_.start(0s, [this] { connect(); });
}

void BackupLink::connect() {
  const std::string address = find_server_address(groups_.get_map(), server_);
  if (address.empty()) {
    disconnect();
    return;
  }
  connection_ = Connection::connect(context_.runtime, address, context_.credential, {},
                                    {.on_message =
                                         [this](const Frame& frame) {
                                           if (!handle_frame(frame).ok()) disconnect();
                                         },
                                     .on_close = [this](const Status&) { disconnect(); }},
                                    Destination::make(server_, shard_index_));
  connection_->send(
      OpenReplication{context_.self, link_id_, ++connection_count_, record_send_time()});
  timer_.start(kKeepaliveInterval, [this] { check_liveness(); });
  handlers_.on_connect(*this);
}

void BackupLink::disconnect() {
  if (connection_) connection_->close();
  connection_.reset();
  silence_ = {};
  credit_ = {};
  backup_time_.reset();
  is_awaiting_acknowledge_ = false;
  announced_epochs_.clear();
  delayed_commits_.clear();
  commit_timer_.cancel();
  timer_.start(kReconnectDelay, [this] { connect(); });
}

void BackupLink::check_liveness() {
  const bool is_established = connection_->is_established();
  const Duration silent_time =
      is_established ? silence_.check_connection(*connection_, context_.now(), kKeepaliveInterval)
                     : 0s;
  if (silent_time == 0s) idle_timeout_ -= idle_timeout_ / kIdleTimeoutMemory;
  if (!is_established || silent_time >= std::max(idle_timeout_, kMinIdleTimeout)) {
    hit_probe<"server.backup_link_timeout">();
    if (is_established) idle_timeout_ = std::min(2 * silent_time, kMaxIdleTimeout);
    disconnect();
    return;
  }
  if (context_.now() >= last_send_time_ + kClockReportInterval)
    connection_->send(ReportClock{record_send_time()});
  timer_.start(kKeepaliveInterval, [this] { check_liveness(); });
}

SendTime BackupLink::record_send_time() {
  last_send_time_ = context_.now();
  SendTime time{last_send_time_.time_since_epoch()};
  if (backup_time_) {
    time.min_backup_time =
        backup_time_->time + subtract_drift(last_send_time_ - backup_time_->receive_time);
  }
  return time;
}

Status BackupLink::handle_frame(const Frame& frame) {
  if (frame.type != Acknowledge::kType) {
    connection_->reject_message(frame);
    return OkStatus();
  }
  const auto message = decode<Acknowledge>(frame.body);
  if (!message.ok()) return message.status();
  blocking_time_.reset();
  backup_time_ = {message->backup_time, context_.now()};
  if (const auto request = credit_.apply_grant(message->credit)) connection_->send(*request);
  handlers_.on_acknowledge(*this, message->versions);
  if (message->versions.empty()) return OkStatus();
  progress_time_ = context_.now();
  // After the handler, so that the commit notices that it schedules join the waiting records.
  is_awaiting_acknowledge_ = connection_->has_delayed_frames();
  connection_->set_flush_delay(0s);
  return OkStatus();
}

Admission BackupLink::request_admission(uint64_t cost, bool is_system_record) {
  if (!credit_.has_grant() && !blocking_time_) blocking_time_ = context_.now();
  const Admission admission = credit_.check_admission(cost, is_system_record);
  if (admission == Admission::kWaiting) {
    if (const auto request = credit_.request_credit(cost)) {
      connection_->set_flush_delay(0s);
      connection_->send(*request);
    }
  } else if (admission == Admission::kFull && context_.now() >= next_full_keepalive_time_) {
    // The grant may be from a process whose host has since restarted, which sends no reset.
    next_full_keepalive_time_ = context_.now() + kFullKeepaliveInterval;
    connection_->send_keepalive();
  }
  return admission;
}

void BackupLink::send_record(const Record& record, Duration age, bool is_bulk, bool may_delay_write,
                             std::optional<StartOrigin> start_origin) {
  if (!connection_) return;
  record_times_ = {record_times_[1], context_.now()};
  const bool is_busy = std::exchange(is_awaiting_acknowledge_, true);
  connection_->set_flush_delay(is_bulk && is_busy ? kMaxBulkDelay : 0s);
  send_delayed_commits();
  const Epoch epoch = record.extent.version.epoch;
  if (std::exchange(announced_epochs_[record.group], epoch) != epoch) {
    connection_->send(AnnounceEpoch{groups_.get_entry(record.group)});
  }
  credit_.spend(get_record_cost(record.extent));
  connection_->send(Append{age, may_delay_write, record, start_origin, record_send_time()});
}

Duration BackupLink::get_expected_record_delay() const {
  return record_times_[0] > context_.now() - (2 * kMaxRecordInterval) ? kMaxRecordInterval : 0s;
}

void BackupLink::send_commit(GroupId group, Version version, Duration max_delay) {
  if (!connection_) return;
  delayed_commits_.push_back({group, version});
  // Without a spare, a backup that survives alone serves only the records whose notices it has.
  if (max_delay == 0s || connection_->get_unsent_bytes() > 0 || !groups_.has_many_spares(group)) {
    send_delayed_commits();
  } else if (!commit_timer_.is_pending()) {
    hit_probe<"server.commit_notice_delayed">();
    commit_timer_.start(max_delay, [this] { send_delayed_commits(); });
  }
}

void BackupLink::send_delayed_commits() {
  commit_timer_.cancel();
  for (const Commit& commit : delayed_commits_) connection_->send(commit);
  delayed_commits_.clear();
}

}  // namespace ldfs
