// Withholds the response to a transaction that one etcd voter may have committed alone.
//
// etcd has no conditional membership change, so a delayed removal can leave one voter at any time.
// A member id is never reused and a voter is never demoted: two members that vote both before and
// after a transaction have voted throughout.
#pragma once

#include <set>

#include "etcd/gateway.h"

namespace ldfs::etcd {

class VoterGuard {
 public:
  explicit VoterGuard(Gateway& gateway) : gateway_(gateway) {}

  // Sends an encoded transaction, with the errors of Gateway::call(). On success, all that the
  // transaction read or wrote is on two disks.
  Task<StatusOr<std::string>> send_transaction(std::string url, std::string request,
                                               Duration timeout);

 private:
  using MemberIds = std::set<uint64_t>;

  Task<Status> establish_voters(std::string url, Duration timeout);
  Task<StatusOr<MemberIds>> read_voter_ids(std::string url, Duration timeout);

  Gateway& gateway_;
  MemberIds voter_ids_;  // At least two, or none if they must be established again.
};

}  // namespace ldfs::etcd
