#include "etcd/voter_guard.h"

#include "etcd/membership.h"
#include "etcd/transaction_format.h"

namespace ldfs::etcd {

Task<StatusOr<std::string>> VoterGuard::send_transaction(std::string url, std::string request,
                                                         Duration timeout) {
  if (voter_ids_.empty()) {
    const Status status = co_await establish_voters(url, timeout);
    if (!status.ok()) co_return make_status(EAGAIN, get_message(status));
  }
  const MemberIds previous_ids = voter_ids_;
  StatusOr<std::string> response =
      co_await gateway_.call_grpc(url, kTransactionMethod, std::move(request), timeout);
  if (!response.ok()) co_return response;

  const StatusOr<MemberIds> ids = co_await read_voter_ids(url, timeout);
  if (!ids.ok()) co_return make_status(EIO, get_message(ids.status()));
  if (std::ranges::count_if(*ids, [&](uint64_t id) { return previous_ids.contains(id); }) < 2) {
    voter_ids_.clear();
    co_return make_error(EIO, "etcd may have had only one voter during the transaction");
  }
  voter_ids_ = *ids;
  co_return response;
}

Task<Status> VoterGuard::establish_voters(std::string url, Duration timeout) {
  const StatusOr<MemberIds> ids = co_await read_voter_ids(url, timeout);
  if (!ids.ok()) co_return ids.status();
  if (ids->size() < 2) co_return make_error(EAGAIN, "etcd has only one voter");
  // Committing a log entry replicates the entries before it, which one voter may have committed.
  // The key never exists.
  const std::string barrier = encode_transaction({.removals = {"barrier"}});
  LDFS_CO_RETURN_IF_ERROR(
      (co_await gateway_.call_grpc(url, kTransactionMethod, barrier, timeout)).status());
  voter_ids_ = *ids;
  co_return OkStatus();
}

Task<StatusOr<VoterGuard::MemberIds>> VoterGuard::read_voter_ids(std::string url,
                                                                 Duration timeout) {
  const auto members = co_await read_applied_members(gateway_, std::move(url), timeout);
  if (!members.ok()) co_return members.status();
  MemberIds ids;
  for (const MemberEntry& member : *members) {
    if (!member.is_learner) ids.insert(member.id);
  }
  co_return ids;
}

}  // namespace ldfs::etcd
