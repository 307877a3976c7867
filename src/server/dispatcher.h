#pragma once

#include <memory>

#include "server/cells/cell_auditor.h"
#include "server/cells/cell_service.h"
#include "server/cells/server_cell_network.h"
#include "server/control_service.h"
#include "server/encoding/encoding_service.h"
#include "server/read/read_service.h"
#include "server/relay_service.h"
#include "server/replication/backfiller.h"
#include "server/replication/backup_service.h"
#include "server/replication/peer_service.h"
#include "server/transactions/prepared_file_resolver.h"
#include "server/transactions/transaction_coordinator.h"
#include "server/usage/usage_service.h"
#include "server/write/write_service.h"

namespace ldfs {

// Owns the services of a registered server. Checks each frame's role, decodes it and passes it on.
class Dispatcher {
 public:
  Dispatcher(ServerContext context, const MapDelta& map, ProcessLinks& links, size_t loop_index);

  // After an error the caller answers with it, or closes the session if no reply is expected.
  Status dispatch(const std::shared_ptr<Session>& session, Frame frame);
  void handle_close(const Session& session);
  void handle_durable(uint64_t sequence);
  void release_memory() { writes_.release_memory(); }
  // Asks the managers to move this server's groups, and waits for that or for the timeout.
  Task<> hand_over();

 private:
  Status dispatch_server_message(const std::shared_ptr<Session>& session, Frame frame);
  template <typename Request, typename Handler>
  Status start_request(const std::shared_ptr<Session>& session, Frame frame, Handler handler);
  template <typename Request, typename Service>
  Status call_service(const std::shared_ptr<Session>& session, Frame frame, Service& service);
  template <typename Request>
  Status call_coordinator(const std::shared_ptr<Session>& session, Frame frame);
  template <typename Request>
  Status pass_to_writes(const std::shared_ptr<Session>& session, StatusOr<Request> request,
                        Frame& frame);
  template <typename Message>
  Status pass_to_backups(Session& session, const Frame& frame);

  Task<StatusOr<GetFencesReply>> handle(GetFencesRequest request);
  Task<StatusOr<RouteDelta>> handle(GetRoutesRequest request);
  Task<StatusOr<HeartbeatReply>> handle(HeartbeatRequest request);
  Task<StatusOr<ReplyWithData<ReadReply>>> read(Session& session, ReadRequest request);

  ServerContext context_;
  GroupTable groups_;
  PeerChannels copy_channels_;
  ServerCellNetwork cell_network_{context_, groups_};
  WriteService writes_;
  GroupCaller group_caller_;
  TransactionParticipant participant_{context_, groups_, writes_, group_caller_};
  PreparedFileResolver resolver_{context_, groups_, writes_, participant_};
  BackupService backups_;
  EpochConfirmer confirmer_;
  TransactionCoordinator coordinator_{context_, groups_, participant_, group_caller_, confirmer_};
  Repairer repairer_;
  ReadService reads_;
  PeerService peers_;
  ControlService control_;
  Backfiller backfiller_;
  RelayService relays_{context_, groups_};
  UsageService usage_{context_, groups_};
  CellStore cell_store_{context_, groups_};
  CellService cells_{context_, cell_store_, reads_.get_memory()};
  CellAuditor cell_auditor_{context_, groups_, cell_store_, cell_network_};
  EncodingService encoding_{context_, groups_, participant_, confirmer_, repairer_, cell_network_};
  bool is_stopping_ = false;
  uint32_t waiting_client_count_ = 0;
  GroupStall longest_stall_;
  TimePoint stall_expiry_time_ = TimePoint::min();
  TaskGroup requests_;
};

}  // namespace ldfs
