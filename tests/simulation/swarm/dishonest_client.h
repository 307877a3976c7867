#pragma once

#include "protocol/data_messages.h"
#include "simulation/harness/simulated_cluster.h"
#include "transport/channel.h"

namespace ldfs {

inline constexpr uint32_t kDishonestUid = 1001;

// An unprivileged user whose requests are well-formed but break the protocol's rules: reused
// request numbers, other users' inodes, revisions and uids, edited capabilities, and extreme
// values. It may change only its own files. The history check shows any effect on the workload's.
class DishonestClient {
 public:
  DishonestClient(SimulatedCluster& cluster, Duration round_duration);

  void start() { tasks_.spawn(send_requests()); }
  // Fails if a forbidden request has succeeded.
  Status stop();

 private:
  Task<> send_requests();
  Task<> reuse_request_number(LookupReply target);
  Task<> exceed_permissions(LookupReply target);
  Task<> misuse_capability(LookupReply target);
  Task<> send_extreme_values();
  Task<> send_extreme_resize(Capability capability);

  Task<StatusOr<OpenReply>> open_own_file(std::string path);
  MutationId allocate_id();
  WriteRequest draw_write(const Capability& capability);
  uint64_t draw_number();
  Channel& get_manager();
  Channel& get_primary(GroupId group);
  template <typename Request>
  Task<> expect_refusal(Channel& channel, Request request);

  SimulatedProcess& process_;
  SeededRandom random_;
  Credential credential_;
  Duration round_duration_;
  uint64_t last_request_number_ = 0;
  RouteDelta routes_;
  std::deque<Channel> managers_;
  std::map<ServerId, Channel> servers_;
  Status status_;
  TaskGroup tasks_;
};

}  // namespace ldfs
