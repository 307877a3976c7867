#pragma once

#include <absl/container/btree_map.h>

#include <ranges>

#include "server/grants/grant_scheduler.h"
#include "server/session_connection.h"

namespace ldfs {

// One loop's side of a disk's flow control of reads, or of writes. Answers the RequestGrant of its
// connections, follows the granted pieces until they are answered, and sends their replies
// together.
class GrantService : public std::enable_shared_from_this<GrantService> {
 public:
  GrantService(LoopGroup& loops, size_t loop_index, std::shared_ptr<GrantScheduler> scheduler,
               bool is_read);

  // After an error the caller answers with it.
  Status handle_request(const SharedConnection& connection, uint64_t request_id,
                        const RequestGrant& request);
  // Call it for each read and write request, of either kind. A granted one ends with its
  // `frame.reservation`.
  void handle_piece(uint64_t connection_id, Frame& frame);
  void handle_close(uint64_t connection_id);
  // Answers the waiting requests with `error`. Call it only directly before the destruction.
  void fail_requests(const Status& error);

 private:
  struct Account {
    std::shared_ptr<Connection> connection;
    std::optional<uint64_t> request_id;  // Of the unanswered RequestGrant.
    TimePoint request_time;
    GrantWindow::Batch batch;  // The pieces that have not arrived.
    size_t running_count = 0;
    size_t finished_count = 0;
  };
  using AccountId = std::pair<uint64_t, JobId>;  // The first is the connection's id.
  using Accounts = absl::btree_map<AccountId, Account>;
  class RunningPiece;

  std::ranges::subrange<Accounts::iterator> find_accounts(uint64_t connection_id);
  void remove_idle_accounts(uint64_t connection_id);
  void send_grant(AccountId id, GrantWindow::Batch batch);
  void finish_piece(AccountId id, const GrantWindow::Piece& piece);
  void issue_grants();
  void announce_handover();

  LoopGroup& loops_;
  size_t loop_index_;
  Clock& clock_;
  std::shared_ptr<GrantScheduler> scheduler_;
  GrantWindow& window_;
  bool is_read_;
  Accounts accounts_;
  size_t waiting_count_ = 0;
  Revision announced_revision_ = 0;
  DeferredCall issuing_;
  Timer timer_;
};

}  // namespace ldfs
