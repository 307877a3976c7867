// What the commands that inspect or change a running cluster share.
#pragma once

#include "cli/command.h"
#include "client/metadata/manager_channel.h"
#include "config/client_config.h"
#include "protocol/admin_messages.h"

namespace ldfs::cli {

struct ManagerAnswer {
  std::string address;
  StatusOr<ClusterStatus> status;
  std::string name;  // Empty if unknown.
  bool is_removed = false;
  bool is_running = false;  // It has completed the handshake, and has not closed the connection.

  bool is_credential_refused() const {
    return is_credential_rejection(status.status()) || get_errno(status.status()) == EACCES;
  }
  bool is_release_refused() const { return get_errno(status.status()) == EPROTONOSUPPORT; }
};

struct ClusterReport {
  std::vector<ManagerAnswer> managers;
  // The leader's status, or else another manager's, degraded by each manager that is down.
  ClusterStatus status;
  Status error;  // Set if no manager answered.
};

class AdminSession {
 public:
  AdminSession(Runtime runtime, ClientConfig config);

  Clock& get_clock() const { return runtime_.clock; }
  const ClientConfig& get_config() const { return config_; }
  Role get_role() const { return config_.credential.identity.role; }
  std::shared_ptr<Connection> connect(const std::string& address,
                                      Destination destination = {}) const;

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_manager(Request request) {
    return channel_.call(std::move(request), config_.timeout);
  }
  // Asks all managers at once, and takes a few seconds at most.
  Task<ClusterReport> fetch_report() const;

 private:
  Task<> fetch_answers(std::span<ManagerAnswer> managers) const;

  Runtime runtime_;
  ClientConfig config_;
  ManagerChannel channel_;
};

// Returns an action that loads the client configuration and runs `run_command` to its end.
Action make_admin_action(std::function<Task<Status>(AdminSession&, bool is_json)> run_command);

}  // namespace ldfs::cli
