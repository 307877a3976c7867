#pragma once

#include "node/node_config.h"
#include "runtime/thread_scaler.h"
#include "server/server.h"

namespace ldfs {

// A Server with its threads and data directories.
class ServerProcess {
 public:
  ServerProcess(std::unique_ptr<ThreadedLoopGroup> loops, const ServerConfig& config);
  ~ServerProcess() { loops_->stop(); }

  Task<Status> run() { return server_->run(); }
  void request_stop() { server_->request_stop(); }
  ServerMetrics get_metrics() const { return server_->get_metrics(); }
  Duration get_longest_iteration() const { return loops_->get_longest_iteration(); }

 private:
  DiskDirectories open_shards(const std::filesystem::path& directory, size_t disk_index,
                              const ServerConfig& config);

  std::unique_ptr<ThreadedLoopGroup> loops_;
  std::vector<std::unique_ptr<Disk>> shard_disks_;
  std::unique_ptr<Server> server_;
  std::optional<ThreadScaler> thread_scaler_;
};

}  // namespace ldfs
