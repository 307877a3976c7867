#pragma once

#include <deque>
#include <map>
#include <memory>

#include "ordering/primary_clock.h"
#include "protocol/peer_messages.h"
#include "server/group_table.h"
#include "server/session.h"
#include "server/write/commit_budget.h"

namespace ldfs {

// The backup's side of the write path: stores the primaries' records in order, acknowledges them
// once they are durable, and grants credit. After an error the caller closes the session.
class BackupService {
 public:
  BackupService(ServerContext& context, GroupTable& groups);

  Status handle(Session& session, const OpenReplication& message);
  Status handle(Session& session, const AnnounceEpoch& message);
  Status handle(Session& session, Append message);
  Status handle(Session& session, const Commit& message);
  Status handle(Session& session, const RequestCredit& message);
  Status handle(Session& session, const ReportClock& message);
  void handle_close(const Session& session);
  void handle_durable(uint64_t sequence);

 private:
  // A record that waits for `deferred_commits_`.
  struct HeldRecord {
    Append message;
    uint64_t cost = 0;
    TimePoint max_send_time;
  };
  struct UnsyncedRecord {
    GroupVersion position;
    uint64_t store_sequence = 0;
    uint64_t cost = 0;
  };
  // The replication connection of one primary. It outlives a broken connection, because the
  // primary will resend the records that it has ordered on the strength of its credit.
  struct PrimaryLink {
    explicit PrimaryLink(CreditPool& pool) : credit(pool) {}

    OpenReplication origin;
    PrimaryClock clock;
    std::shared_ptr<SessionConnection> connection;  // Null once it is closed.
    // When the connection closed, or a recall was sent that the primary has not answered.
    std::optional<TimePoint> silent_since;
    CreditAccount credit;
    CreditGrant last_grant;
    // A RequestCredit that is answered when `unsynced` has drained.
    uint64_t needed_bytes = 0;
    std::map<GroupId, std::map<Version, HeldRecord>> held;
    std::deque<UnsyncedRecord> unsynced;
  };

  StatusOr<PrimaryLink*> find_link(uint64_t session_id);
  void store_held_records(PrimaryLink& link, GroupId group);
  void store_record(PrimaryLink& link, Append message, TimePoint max_send_time);
  void apply_commit(const Commit& message);
  void apply_deferred_commits();
  CreditGrant grant_credit(PrimaryLink& link) const;
  void send_acknowledge(PrimaryLink& link, std::vector<GroupVersion> versions = {});
  void update_credit(PrimaryLink& link) const;
  bool has_credit_expired(const PrimaryLink& link) const;
  void handle_timer();

  ServerContext& context_;
  GroupTable& groups_;
  std::map<uint64_t, PrimaryLink> links_;  // By session id.
  // The last record that each group has stored.
  absl::flat_hash_map<GroupId, Version> last_versions_;
  uint64_t last_sequence_ = 0;
  uint64_t durable_sequence_ = 0;
  std::deque<Commit> deferred_commits_;
  CommitBudget commit_budget_{context_.runtime.clock, context_.store,
                              [this] { apply_deferred_commits(); }};
  Timer timer_;
};

}  // namespace ldfs
