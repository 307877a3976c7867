#include "etcd/damaged_leader_handler.h"

#include "common/log.h"

namespace ldfs::etcd {
namespace {

// A joining manager whose own disk is faulty must not cause an election with each attempt.
constexpr Duration kMinMoveInterval = 30s;

}  // namespace

Task<Status> DamagedLeaderHandler::move_leadership(std::string url) {
  if (clock_.now() < next_move_time_) co_return OkStatus();
  const StatusOr<MemberStatus> status = co_await membership_.get_status(url);
  if (!status.ok()) co_return status.status();
  const auto members = co_await membership_.list_members(url);
  if (!members.ok()) co_return members.status();
  const auto leader = std::ranges::find(*members, status->leader_id, &MemberEntry::id);
  const auto successor = std::ranges::find_if(*members, [&](const MemberEntry& member) {
    return !member.is_learner && member.id != status->leader_id;
  });
  if (leader == members->end() || successor == members->end()) co_return OkStatus();
  log_error("the copy from {} is damaged; the next one comes from {}", leader->name,
            successor->name);
  next_move_time_ = clock_.now() + kMinMoveInterval;
  former_leader_id_ = leader->id;
  co_return co_await membership_.move_leadership(leader->client_url, successor->id);
}

Task<> DamagedLeaderHandler::remove_former_leader(std::string url) {
  if (former_leader_id_ == 0) co_return;
  const Status status =
      co_await membership_.remove_member(url, std::exchange(former_leader_id_, 0));
  if (!status.ok()) log_warning("cannot remove the damaged etcd member: {}", get_message(status));
}

}  // namespace ldfs::etcd
