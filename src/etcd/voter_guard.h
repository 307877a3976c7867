// Withholds the response to a transaction that one etcd voter may have committed alone.
//
// etcd has no conditional membership change, so a delayed removal can leave one voter at any time.
// A member id is never reused and a voter is never demoted: two members that vote both before and
// after a transaction have voted throughout.
#pragma once

#include <map>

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
  using Voters = std::map<uint64_t, std::string>;  // The client URL for each member id.

  Task<Status> establish_voters(std::string url, Duration timeout);
  Task<StatusOr<Voters>> read_voters(std::string url, Duration timeout);

  Gateway& gateway_;
  Voters voters_;  // At least two, or none if they must be established again.
};

}  // namespace ldfs::etcd
