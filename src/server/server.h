// A server process: orders, replicates and stores pieces on one or more disks.
//
// Each disk is a server of its own in the cluster map, and all have the same address. A disk's
// groups are divided among its shards. Each shard and each connection belongs to one event loop.
#pragma once

#include <memory>

#include "runtime/disk.h"
#include "runtime/loop_group.h"
#include "server/server_metrics.h"
#include "server/server_options.h"

namespace ldfs {

struct ShardDirectory {
  size_t loop_index = 0;
  Disk* disk = nullptr;   // For use on that loop.
  DataLocation location;  // Of the data directory, so the same for all shards of a disk.
};

// The directories of one disk's shards, or the reason that the disk cannot be opened.
using DiskDirectories = StatusOr<std::vector<ShardDirectory>>;

class Server {
 public:
  // Use the object on the main loop of `loops`.
  Server(LoopGroup& loops, const std::vector<DiskDirectories>& disks, const ServerOptions& options);
  // Equivalent to a crash of the process. Cancel the task of run() and stop the loops first.
  ~Server();

  // Recovers each disk, registers it with a manager and serves. Returns an error once no disk is
  // left that can serve, and success after request_stop(). The process must then exit.
  Task<Status> run();
  // Hands the groups of all disks over, and then ends run().
  void request_stop();

  // The sums over all shards.
  ServerMetrics get_metrics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// The name under which a disk appears in the cluster map: NAME, NAME.1, NAME.2 and so on.
std::string get_disk_server_name(const std::string& process_name, size_t disk_index);
// The subdirectory of a shard on a disk that has several.
std::string get_shard_name(uint32_t shard_index, uint32_t shard_count);

}  // namespace ldfs
