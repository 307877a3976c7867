#pragma once

#include <deque>
#include <map>

#include "protocol/control_messages.h"
#include "protocol/credential_quota.h"
#include "server/group_table.h"
#include "server/session.h"

namespace ldfs {

// Carries the tunnels of clients that cannot reach another server; see relay_messages.h.
class RelayService {
 public:
  RelayService(ServerContext& context, const GroupTable& groups);

  Status handle_frame(const std::shared_ptr<Session>& session, Frame frame);
  void handle_close(const Session& session);
  // Sets PeerReport::has_unanswered_tunnel.
  void report_tunnels(std::map<ServerId, PeerReport>& reports);

 private:
  struct Tunnel {
    explicit Tunnel(Clock& clock) : write_timer(clock) {}

    std::shared_ptr<Session> session;
    ServerId server = 0;
    std::unique_ptr<Stream> stream;
    std::deque<Frame> writes;  // Each body has the bytes that are still to be written.
    std::deque<uint64_t> read_request_ids;
    uint64_t read_bytes = 0;
    Timer write_timer;
  };

  Status open_tunnel(const std::shared_ptr<Session>& session, const Frame& frame);
  // These three may destroy `tunnel`.
  void forward_writes(Tunnel& tunnel);
  void answer_read(Tunnel& tunnel);
  void close_tunnel(Tunnel& tunnel, const Status& error);

  ServerContext& context_;
  const GroupTable& groups_;
  CredentialQuota quota_;
  std::map<uint64_t, Tunnel> tunnels_;                   // By session id.
  std::map<ServerId, TimePoint> unanswered_open_times_;  // Of the last tunnel to each server.
};

}  // namespace ldfs
