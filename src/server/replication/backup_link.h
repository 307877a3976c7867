#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "protocol/peer_messages.h"
#include "replication/credit.h"
#include "server/group_table.h"
#include "transport/silence_detector.h"

namespace ldfs {

// A primary's replication connection to one shard of a backup, which all of their common groups
// share. It reconnects for as long as it exists.
class BackupLink {
 public:
  struct Handlers {
    // The connection is new: send the unacknowledged records again.
    absl::AnyInvocable<void(BackupLink&)> on_connect;
    // The credit may have changed too.
    absl::AnyInvocable<void(BackupLink&, const std::vector<GroupVersion>&)> on_acknowledge;
  };

  BackupLink(ServerContext& context, const GroupTable& groups, ServerId server,
             uint32_t shard_index, Handlers& handlers);

  ServerId get_server() const { return server_; }
  // Since when a write has waited for the backup's first answer on the current connection.
  std::optional<TimePoint> get_blocking_time() const { return blocking_time_; }
  // When the backup last acknowledged a record, or the link was created.
  TimePoint get_progress_time() const { return progress_time_; }
  bool is_reserve_exhausted(ReserveUse use) const { return credit_.is_reserve_exhausted(use); }
  bool lacks_space(uint64_t cost) const {
    return credit_.check_admission(cost) >= Admission::kReclaiming;
  }

  // Asks the backup for credit if a record of this cost is not admitted.
  Admission request_admission(uint64_t cost, bool is_system_record = false);
  // Records with `is_bulk` gather until the backup has acknowledged earlier ones, so that the
  // batches grow with the load.
  void send_record(const Record& record, Duration age, bool is_bulk, bool may_delay_write,
                   std::optional<StartOrigin> start_origin);
  // How long the notice of any write may wait: not at all, unless the next record is likely soon.
  Duration get_expected_record_delay() const;
  // The notice waits for the next record or notice, for at most `max_delay`.
  void send_commit(GroupId group, Version version, Duration max_delay);

 private:
  // Acknowledge::backup_time, and when it was read.
  struct BackupTime {
    Duration time{};
    TimePoint receive_time;
  };

  void connect();
  void disconnect();
  void check_liveness();
  void send_delayed_commits();
  SendTime record_send_time();
  Status handle_frame(const Frame& frame);

  ServerContext& context_;
  const GroupTable& groups_;
  ServerId server_;
  uint32_t shard_index_;
  Handlers& handlers_;
  uint64_t link_id_ = context_.runtime.random.generate_uint64();
  uint64_t connection_count_ = 0;
  std::shared_ptr<Connection> connection_;  // Null between connection attempts.
  SilenceDetector silence_;
  Duration idle_timeout_{};
  CreditBalance credit_;
  absl::flat_hash_map<GroupId, Epoch> announced_epochs_;
  TimePoint progress_time_;
  std::optional<BackupTime> backup_time_;  // Of the current connection.
  TimePoint last_send_time_;               // Of a message with a SendTime.
  // When the last two records were sent, the earlier one first.
  std::array<TimePoint, 2> record_times_{TimePoint::min(), TimePoint::min()};
  std::optional<TimePoint> blocking_time_;
  bool is_awaiting_acknowledge_ = false;
  TimePoint next_full_keepalive_time_;
  std::vector<Commit> delayed_commits_;
  Timer commit_timer_;
  Timer timer_;
};

}  // namespace ldfs
