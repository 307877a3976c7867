// A storage server: orders, replicates and stores pieces.
#pragma once

#include <memory>

#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "server/server_metrics.h"
#include "server/server_options.h"

namespace ldfs {

class Server {
 public:
  Server(Runtime runtime, Disk& disk, ServerOptions options);
  // Equivalent to a crash of the process. Cancel the task of run() first.
  ~Server();

  // Recovers the disk, registers with a manager and serves. Returns an error if the server cannot
  // start or its disk fails, and success after request_stop(). The process must then exit.
  Task<Status> run();
  // Hands the server's groups over, and then ends run().
  void request_stop();

  ServerMetrics get_metrics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ldfs
