#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "common/status.h"
#include "common/types.h"

namespace ldfs {

// A node of a cluster on this machine, with the files `pid` and `log` in its directory. Its process
// holds a lock on that directory, so a zombie or a reused pid never counts as running.
class LocalNode {
 public:
  // `role` is "server" or "manager".
  LocalNode(std::string role, std::filesystem::path directory)
      : role_(std::move(role)), directory_(std::move(directory)) {}

  std::string get_name() const { return directory_.filename(); }
  bool is_manager() const { return role_ == "manager"; }
  bool is_running() const;
  // Returns the log's path and its last lines.
  std::string format_log_tail() const;

  // Does nothing if the node's process is still running after `exit_timeout`.
  Status start(Duration exit_timeout) const;
  // Sends SIGKILL if the node is running.
  Status kill() const;
  // Also waits for a manager's etcd process.
  Status wait_for_exit() const;

 private:
  pid_t read_pid() const;
  bool is_being_killed() const;

  std::string role_;
  std::filesystem::path directory_;
};

}  // namespace ldfs
