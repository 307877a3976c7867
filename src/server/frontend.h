#pragma once

#include <map>

#include "server/grants/grant_service.h"
#include "server/shard.h"
#include "server/shard_routing.h"
#include "transport/acceptor.h"
#include "transport/connection_quota.h"

namespace ldfs {

// The accepted connections of one event loop. Authenticates them, passes their frames to the
// shards, and merges the replies of requests that concern several shards.
class Frontend final : private SharedConnection::Owner {
 public:
  // Gets each SyncRevocationsRequest, and must call `send_reply` on the frontend's loop.
  using RevocationHandler =
      absl::AnyInvocable<void(SyncRevocationsRequest request,
                              absl::AnyInvocable<void(const SyncRevocationsReply&)> send_reply)>;

  // All frontends of the process share `quota`.
  Frontend(LoopGroup& loops, size_t loop_index, const ServerOptions& options, size_t disk_count,
           ConnectionQuota& quota, RevocationHandler on_revocations);
  ~Frontend() override;

  // Takes a stream of a StreamDistributor.
  void add_stream(std::unique_ptr<Stream> stream, const FrameHeader& first_header);
  void add_server(ServerId server, std::vector<Shard*> shards);
  void remove_server(ServerId server);
  void revoke_credentials(const std::vector<uint64_t>& ids) { acceptor_->revoke_credentials(ids); }
  void set_time_offset(Duration offset) { acceptor_->set_time_offset(offset); }
  // Clients that connect later get it too.
  void send_close_reason_to_clients(const Status& reason);
  // Whether a client that was connected at that time has not closed its connection yet.
  bool has_lingering_client() const;
  size_t get_connection_count() const { return peers_.size(); }
  // Thread-safe.
  size_t get_own_client_count() const { return own_client_count_; }

 private:
  struct LocalServer {
    std::vector<Shard*> shards;
    std::array<std::shared_ptr<GrantService>, 2> grants;  // Of writes, and of reads.
    // The size of this loop's client requests that the shards hold.
    std::shared_ptr<uint64_t> held_bytes = std::make_shared<uint64_t>();

    GrantService& get_grants(bool is_read) const { return *grants[is_read ? 1 : 0]; }
  };
  // A request whose parts have consecutive ids.
  struct SplitRequest {
    uint64_t request_id = 0;
    ShardRoute::Merger merge_replies;
    std::vector<MessageBody> replies;
    size_t reply_count = 0;
  };
  struct Peer {
    std::shared_ptr<SharedConnection> shared;
    ConnectionQuota::Permit permit;
    std::vector<Shard*> shards;  // Those that have a session for the connection.
    std::map<uint64_t, SplitRequest, std::greater<>> split_requests;  // By first part id.
    bool is_lingering = false;
  };

  void add_connection(const std::shared_ptr<Connection>& connection);
  void close_connection(uint64_t connection_id) override;
  void handle_frame(Peer& peer, Frame frame);
  Status forward_frame(Peer& peer, LocalServer& server, Frame frame);
  Status sync_revocations(const Peer& peer, const Frame& frame);
  Status limit_held_bytes(LocalServer& server, Frame& frame) const;
  void send_to_shard(Peer& peer, Shard& shard, Frame frame);
  void finish_part(uint64_t connection_id, uint64_t part_id, StatusOr<MessageBody> reply) override;
  void poll_memory();

  LoopGroup& loops_;
  size_t loop_index_;
  Runtime runtime_;
  ConnectionQuota& quota_;
  std::atomic<size_t> own_client_count_ = 0;
  RevocationHandler on_revocations_;
  std::optional<uint64_t> max_held_bytes_;  // Of one server, if there are several.
  std::optional<Acceptor> acceptor_;
  std::map<ServerId, LocalServer> servers_;
  std::map<uint64_t, Peer> peers_;  // By connection id.
  uint64_t accepted_count_ = 0;
  uint64_t next_part_id_ = kFirstPartId;
  Status close_reason_;
  Timer memory_timer_;
};

}  // namespace ldfs
