#include "etcd/voter_guard.h"

#include "etcd/membership.h"
#include "etcd/transaction_format.h"

namespace ldfs::etcd {

Task<StatusOr<std::string>> VoterGuard::send_transaction(std::string url, std::string request,
                                                         Duration timeout) {
  if (voters_.empty()) {
    const Status status = co_await establish_voters(url, timeout);
    if (!status.ok()) co_return make_status(EAGAIN, get_message(status));
  }
  const Voters previous_voters = voters_;
  StatusOr<std::string> response =
      co_await gateway_.call_grpc(url, kTransactionMethod, std::move(request), timeout);
  if (!response.ok()) co_return response;

  const StatusOr<Voters> voters = co_await read_voters(url, timeout);
  if (!voters.ok()) co_return make_status(EIO, get_message(voters.status()));
  if (std::ranges::count_if(
          *voters, [&](const auto& voter) { return previous_voters.contains(voter.first); }) < 2) {
    voters_.clear();
    co_return make_error(EIO, "etcd may have had only one voter during the transaction");
  }
  voters_ = *voters;
  co_return response;
}

Task<Status> VoterGuard::establish_voters(std::string url, Duration timeout) {
  const StatusOr<Voters> voters = co_await read_voters(url, timeout);
  if (!voters.ok()) co_return voters.status();
  if (voters->size() < 2) co_return make_error(EAGAIN, "etcd has only one voter");
  // A leader commits alone until it has applied the second voter's promotion, which that voter may
  // apply first. A third voter is promoted only after that.
  if (voters->size() == 2) {
    for (const auto& [id, voter_url] : *voters) {
      const StatusOr<Voters> applied_voters = co_await read_voters(voter_url, timeout);
      if (!applied_voters.ok()) co_return applied_voters.status();
      if (*applied_voters != *voters) {
        co_return make_error(EAGAIN, "etcd member {:x} lists other voters", id);
      }
    }
  }
  // Committing a log entry replicates the entries before it, which one voter may have committed.
  const std::string barrier = encode_transaction({});
  LDFS_CO_RETURN_IF_ERROR(
      (co_await gateway_.call_grpc(url, kTransactionMethod, barrier, timeout)).status());
  voters_ = *voters;
  co_return OkStatus();
}

Task<StatusOr<VoterGuard::Voters>> VoterGuard::read_voters(std::string url, Duration timeout) {
  const auto members = co_await read_applied_members(gateway_, std::move(url), timeout);
  if (!members.ok()) co_return members.status();
  Voters voters;
  for (const MemberEntry& member : *members) {
    if (!member.is_learner) voters.emplace(member.id, member.client_url);
  }
  co_return voters;
}

}  // namespace ldfs::etcd
