#pragma once

#include "lease/lease_authority.h"
#include "transport/leader_channel.h"
#include "transport/reply_channel.h"

namespace ldfs {

// Serves protocol/lease_messages.h on every manager: with its own LeaseAuthority while it leads,
// and otherwise by forwarding, so that a client needs a connection to only one manager.
class LeaseService {
 public:
  LeaseService(Runtime runtime, KeyValueStore& store, NamespaceStore& names, LeaseOptions options,
               DeletionHooks hooks);

  // Call one of these after each round of the election. `address` is empty if no leader is known.
  void take_lead(Ballot ballot);
  void follow_leader(const std::string& address);

  // Returns false, and does nothing, if `frame` is not a lease message.
  bool try_serve(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame);
  // The unlinks of `files` are committed. If this manager no longer leads, the leader's next scan
  // finds them.
  void report_unlinked_files(const std::vector<UnlinkedFile>& files);

 private:
  template <typename Request>
  bool start_request(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame);
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> compute_reply(const Identity& peer, Request request);
  // Repeats `request` until a leader serves it.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_leader(const Request& request);
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_authority(const Request& request);

  Runtime runtime_;
  KeyValueStore& store_;
  NamespaceStore& names_;
  LeaseOptions options_;
  DeletionHooks hooks_;
  std::shared_ptr<LeaseAuthority> authority_;  // Shared with the requests that it is serving.
  LeaderChannel leader_;
  TaskGroup tasks_;
};

}  // namespace ldfs
