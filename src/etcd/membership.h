#pragma once

#include <vector>

#include "etcd/gateway.h"

namespace ldfs::etcd {

struct MemberEntry {
  uint64_t id = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_url;
  std::string client_url;
  bool is_learner = false;
};

struct MemberStatus {
  uint64_t id = 0;
  uint64_t leader_id = 0;
  uint64_t commit_index = 0;
  uint64_t applied_index = 0;
  bool is_learner = false;
};

// Returns the members as of the last log entry that the member at `url` has applied.
Task<StatusOr<std::vector<MemberEntry>>> read_applied_members(Gateway& gateway, std::string url,
                                                              Duration timeout);

// etcd's membership API. Each call goes to the member with the client URL `url`.
class Membership {
 public:
  Membership(EventLoop& loop, const LauncherOptions& options);

  // Succeeds if the member commits and applies a new log entry.
  Task<Status> check_quorum(std::string url);
  // A member answers once it has applied an entry that it proposed after its start.
  Task<StatusOr<MemberStatus>> get_status(std::string url);
  Task<bool> is_peer_url_reachable(std::string peer_url);
  // Includes every change that was committed before the call.
  Task<StatusOr<std::vector<MemberEntry>>> list_members(std::string url);
  // Returns all members, including the new one.
  Task<StatusOr<std::vector<MemberEntry>>> add_learner(std::string url, std::string peer_url);
  Task<Status> promote_member(std::string url, uint64_t id);
  Task<Status> remove_member(std::string url, uint64_t id);
  // Only the leader accepts it.
  Task<Status> move_leadership(std::string url, uint64_t successor_id);
  Task<Status> set_peer_url(std::string url, uint64_t id, std::string peer_url);

 private:
  Task<Status> send_request(std::string url, std::string method, Json request);

  Gateway gateway_;
};

}  // namespace ldfs::etcd
