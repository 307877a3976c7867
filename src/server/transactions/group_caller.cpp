#include "server/transactions/group_caller.h"

#include "server/replication/peer_channels.h"

namespace ldfs {

bool GroupCaller::is_final(const Status& status) {
  if (const std::optional<Refusal> refusal = find_refusal(status))
    return refusal == Refusal::kConditionFailed;
  const int error_number = get_errno(status);
  return status.ok() || error_number == EIO || error_number == ENOENT || error_number == EINVAL ||
         error_number == ENOSYS;
}

StatusOr<ServerId> GroupCaller::find_primary(GroupId group) const {
  const GroupEntry& entry = groups_.get_entry(group);
  if (entry.is_lost) return make_error(EIO, "all copies of group {} are lost", group);
  if (entry.members.empty() || get_address(entry.members.front().server).empty())
    return make_refusal(Refusal::kBusy, "group {} has no primary", group);
  return entry.members.front().server;
}

// The members of groups are the servers that the managers take to be running.
std::optional<ServerId> GroupCaller::select_detour(ServerId primary) {
  const std::array excluded_addresses{get_address(primary), get_address(context_.self.server),
                                      std::string()};
  const std::vector<GroupEntry>& entries = groups_.get_map().get_groups();
  const size_t first_index = context_.runtime.random.generate_uint64() % entries.size();
  for (size_t count = 0; count < entries.size(); ++count) {
    for (const Member& member : entries[(first_index + count) % entries.size()].members) {
      if (std::ranges::count(excluded_addresses, get_address(member.server)) == 0)
        return member.server;
    }
  }
  return std::nullopt;
}

std::string GroupCaller::get_address(ServerId server) const {
  return find_server_address(groups_.get_map(), server);
}

Status convert_group_error(const Status& error) {
  return find_refusal(error) ? make_refusal(Refusal::kBusy, "{}", get_message(error)) : error;
}

}  // namespace ldfs
