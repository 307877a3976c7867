#pragma once

#include <deque>

#include "protocol/control_messages.h"
#include "server/server.h"
#include "server/shard.h"

namespace ldfs {

// The server name in the identity of a shard's store. It includes the shard, so that a directory
// that was renamed to that of another shard is refused.
std::string format_store_name(const std::string& server_name, uint32_t shard_index,
                              uint32_t shard_count);

// One disk, which the cluster map lists as a server. Starts, registers and stops its shards from
// the main loop.
class DiskServer {
 public:
  // What a disk needs from its process.
  class Host {
   public:
    virtual ~Host() = default;
    virtual Status start_listening() = 0;
    virtual void revoke_credentials(const std::vector<uint64_t>& ids) = 0;
    // See WallTimes.
    virtual void set_cluster_time(Duration time) = 0;
    // Frames for `server` may now go to `shards`.
    virtual void add_server(ServerId server, const std::vector<Shard*>& shards) = 0;
  };

  DiskServer(LoopGroup& loops, Host& host, ProcessLinks& links, const DiskDirectories& directories,
             ServerOptions options);

  // Returns an error if the disk cannot start or fails, and success after request_stop().
  Task<Status> run();
  void request_stop() { tasks_.spawn(forward_result(hand_over(), exit_status_)); }
  // Takes the disk out of service after run() has failed.
  void shut_down();

  const std::string& get_name() const { return options_.name; }
  // Empty until the disk has registered.
  std::optional<ServerId> get_id() const { return id_; }
  const std::vector<Shard*>& get_shards() const { return shards_; }

 private:
  // Returns the results of Shard::call() on each shard.
  auto call_shards(const auto& make_task);
  Task<Status> start();
  Task<> report_start_failure();
  Task<StatusOr<RegisterServerReply>> register_with_manager(RegisterServerRequest request);
  // First has the shards accept the manager's history.
  Task<StatusOr<RegisterServerReply>> send_registration(std::shared_ptr<Connection> connection,
                                                        RegisterServerRequest request,
                                                        Duration timeout);
  Task<Status> hand_over();

  LoopGroup& loops_;
  Runtime runtime_;
  Host& host_;
  ServerOptions options_;
  std::optional<ServerId> id_;
  Future<Status> exit_status_;
  std::deque<Shard> owned_shards_;
  std::vector<Shard*> shards_;
  std::vector<std::pair<Disk*, SpaceShare>> shard_spaces_;
  TaskGroup tasks_;
};

}  // namespace ldfs
