#include "server/transactions/group_caller.h"

#include "common/probe.h"
#include "server/replication/peer_channels.h"

namespace ldfs {
namespace {

constexpr Duration kFirstTimeout = 250ms;
constexpr uint32_t kMaxTimeoutDoublings = 4;
constexpr Duration kIdleTimeout = 10s;  // Longer than any attempt.
constexpr int kMaxDetourDraws = 8;

}  // namespace

bool GroupCaller::is_final(const Status& status) {
  if (const std::optional<Refusal> refusal = find_refusal(status))
    return refusal == Refusal::kConditionFailed;
  const int error_number = get_errno(status);
  return status.ok() || error_number == EIO || error_number == ENOENT || error_number == EINVAL ||
         error_number == ENOSYS;
}

StatusOr<GroupCaller::Route> GroupCaller::select_route(GroupId group) const {
  const GroupEntry& entry = groups_.get_entry(group);
  if (entry.is_lost) return make_error(EIO, "all copies of group {} are lost", group);
  if (entry.members.empty() ||
      find_server_address(groups_.get_map(), entry.members.front().server).empty()) {
    return make_refusal(Refusal::kBusy, "group {} has no primary", group);
  }
  const ServerId primary = entry.members.front().server;
  const auto detour = detours_.find(primary);
  return Route{primary, detour == detours_.end() ? primary : detour->second};
}

// A direct attempt and a detour get the same timeout.
Duration GroupCaller::compute_timeout(uint32_t attempt_count, TimePoint deadline) const {
  const int64_t factor = int64_t{1} << std::min(attempt_count / 2, kMaxTimeoutDoublings);
  return std::clamp(deadline - context_.now(), kMinRetryInterval, kFirstTimeout * factor);
}

void GroupCaller::record_result(const Route& route, const Status& status) {
  if (is_final(status) || find_refusal(status) || get_errno(status) == ENOSPC) return;
  if (route.server != route.primary) {
    detours_.erase(route.primary);
    return;
  }
  // The members of groups are the servers that the managers take to be running.
  const std::vector<GroupEntry>& entries = groups_.get_map().get_groups();
  Random& random = context_.runtime.random;
  for (int count = 0; count < kMaxDetourDraws && !detours_.contains(route.primary); ++count) {
    const std::vector<Member>& members = entries[random.generate_uint64() % entries.size()].members;
    if (members.empty()) continue;
    const ServerId server = members[random.generate_uint64() % members.size()].server;
    if (server != route.primary && server != context_.self.server &&
        !find_server_address(groups_.get_map(), server).empty()) {
      hit_probe<"server.transaction_detour">();
      detours_.emplace(route.primary, server);
    }
  }
}

Channel& GroupCaller::get_channel(ServerId server) {
  idle_timer_.start(kIdleTimeout, [this] {
    channels_.clear();
    detours_.clear();
  });
  const std::string address = find_server_address(groups_.get_map(), server);
  return channels_.try_emplace(address, context_.runtime, address, context_.credential)
      .first->second;
}

}  // namespace ldfs
