// Messages to a manager's launcher. They need Role::kServer.
#pragma once

#include <string>
#include <vector>

#include "etcd/data_origin.h"
#include "protocol/message_type.h"

namespace ldfs::etcd {

enum class Phase : uint8_t {
  kStopped,   // No member runs, and the log does not change.
  kJoining,   // The member is being added to a quorum, or catches up as a learner.
  kStarting,  // The member may be starting a cluster of its own, which is not verified yet.
  kRunning,   // The member votes.
};

struct LauncherReport {
  std::string name;
  Phase phase = Phase::kStopped;
  uint64_t phase_id = 0;    // Random for each change of `phase`.
  LogSummary log;           // In Phase::kStopped.
  bool is_damaged = false;  // The member's data has failed its verification as a source.
  bool is_full = false;     // Its last start or join lacked space, valid TLS files or time.
  bool may_bootstrap = false;
  std::vector<std::string> manager_names;  // Of all configured managers, sorted.
  std::vector<std::string> removed_names;  // Of those that an administrator has declared lost.
  DataOrigin origin;
  std::vector<std::string> peer_addresses;  // Of the other configured managers' launchers.

  bool operator==(const LauncherReport&) const = default;
};

struct GetLauncherReportRequest {
  static constexpr MessageType kType = MessageType::kGetLauncherReport;
  using Reply = LauncherReport;
};

// Recoveries do not wait for manager `name` until it answers again.
struct RemoveManagerRequest {
  static constexpr MessageType kType = MessageType::kRemoveManager;
  using Reply = EmptyReply;

  std::string name;
};

}  // namespace ldfs::etcd
