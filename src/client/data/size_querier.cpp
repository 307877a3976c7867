#include "client/data/size_querier.h"

#include <algorithm>
#include <ranges>

#include "client/routing/routed_request.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr size_t kMaxFileCount = 65536;
// With fewer, many backups are the primary of none of the groups.
constexpr size_t kMinGroupsPerPrimary = 4;

uint64_t find_max_size(const SizeSnapshot& snapshot) {
  uint64_t size = 0;
  for (const GroupSize& group : std::views::values(snapshot.groups))
    size = std::max(size, group.file_size.size);
  return size;
}

}  // namespace

uint64_t SizeSnapshot::count_allocated_bytes() const {
  uint64_t byte_count = is_from_transaction ? size : 0;
  for (const GroupSize& group : std::views::values(groups))
    byte_count += std::min(group.allocated_bytes, size - byte_count);
  return byte_count;
}

Task<SizeQuerier::Result> SizeQuerier::query_size(const Capability& capability, TimePoint deadline,
                                                  bool counts_bytes) {
  return queries_.run_call(
      {capability.layout.inode, counts_bytes}, deadline,
      std::bind_front(&SizeQuerier::run_query, this, capability, counts_bytes));
}

Task<SizeQuerier::Result> SizeQuerier::query_min_size(Capability capability, TimePoint deadline) {
  Query query{capability, deadline};
  std::vector<Task<Status>> tasks;
  tasks.reserve(capability.layout.group_count);
  for (GroupId group = 0; group < capability.layout.group_count; ++group) {
    tasks.push_back(query_primary(query, {group}));
  }
  for (const Status& status : co_await wait_for_all(router_.get_clock(), std::move(tasks))) {
    if (get_errno(status) != EIO) LDFS_CO_RETURN_IF_ERROR(status);
  }
  query.snapshot.size = find_max_size(query.snapshot);
  co_return std::make_shared<const SizeSnapshot>(std::move(query.snapshot));
}

// A group that is asked after the home group has committed a transaction cannot answer as of an
// earlier one. If it answers as of a later one, that transaction's result was the size at some
// instant of the query.
Task<SizeQuerier::Result> SizeQuerier::run_query(Capability capability, bool counts_bytes,
                                                 TimePoint deadline) {
  const FileLayout& layout = capability.layout;
  const GroupId home_group = locate_home_group(layout);
  const auto known = generations_.find(layout.inode);
  const TransactionNumber known_generation = known == generations_.end() ? 0 : known->second;
  Query query{capability, deadline, counts_bytes};
  SizeSnapshot& snapshot = query.snapshot;
  std::vector<GroupId> groups = list_other_groups(layout, bounds_.get_bound(layout));
  snapshot.is_home_first = groups.empty();
  groups.insert(groups.begin(), home_group);
  LDFS_CO_RETURN_IF_ERROR(co_await query_groups(query, std::move(groups)));
  GroupSize home = snapshot.groups.at(home_group);
  snapshot.stripe_bound = std::min(home.stripe_bound, layout.group_count);
  bounds_.record_bound(layout, snapshot.stripe_bound);

  groups = list_other_groups(layout, snapshot.stripe_bound);
  std::erase_if(groups, [&](GroupId group) {
    const auto answer = snapshot.groups.find(group);
    return answer != snapshot.groups.end() &&
           (home.generation <= known_generation || home.generation <= answer->second.generation);
  });
  LDFS_CO_RETURN_IF_ERROR(co_await query_groups(query, std::move(groups)));

  snapshot.size = find_max_size(snapshot);
  for (const GroupSize& group : std::views::values(snapshot.groups)) {
    snapshot.is_from_transaction |= group.generation > home.generation;
  }
  if (snapshot.is_from_transaction) {
    hit_probe<"client.size_query_overlapped_transaction">();
    LDFS_CO_RETURN_IF_ERROR(co_await query_primary(query, {home_group}));
    home = snapshot.groups.at(home_group);
    snapshot.size = home.file_size.truncated_size;
  }
  snapshot.generation = home.generation;
  if (snapshot.stripe_bound > 1 && home.generation > known_generation) {
    if (generations_.size() >= kMaxFileCount) generations_.clear();
    generations_[layout.inode] = home.generation;
  }
  co_return std::make_shared<const SizeSnapshot>(std::move(snapshot));
}

SizeQuerier::GroupsByServer SizeQuerier::sort_by_primary(const std::vector<GroupId>& groups) {
  GroupsByServer groups_by_primary;
  for (const GroupId group : groups) {
    groups_by_primary[router_.get_routes().find_primary(group)].push_back(group);
  }
  return groups_by_primary;
}

Task<Status> SizeQuerier::query_groups(Query& query, std::vector<GroupId> groups) {
  if (groups.empty()) co_return OkStatus();
  GroupsByServer groups_by_primary = sort_by_primary(groups);
  if (groups.size() >= kMinGroupsPerPrimary * groups_by_primary.size() &&
      !groups_by_primary.contains(std::nullopt)) {
    groups = co_await query_members(query, std::move(groups_by_primary));
  }
  co_return co_await query_primaries(query, groups);
}

// Each primary would otherwise send a request to the backups of each of its groups.
Task<std::vector<GroupId>> SizeQuerier::query_members(Query& query,
                                                      GroupsByServer groups_by_primary) {
  GroupsByServer groups_by_backup;
  for (const auto& [primary, groups] : groups_by_primary) {
    for (const GroupId group : groups) {
      for (const ServerId backup : router_.get_routes().get_backups(group))
        groups_by_backup[backup].push_back(group);
    }
  }
  std::vector<Task<std::vector<GroupSize>>> tasks;
  tasks.reserve(groups_by_primary.size());
  for (const auto& [server, groups] : groups_by_primary)
    tasks.push_back(query_member(query, server.value_or(0), groups, groups_by_backup[server]));
  auto replies = co_await wait_for_all(router_.get_clock(), std::move(tasks));

  absl::flat_hash_map<std::pair<ServerId, GroupId>, Epoch> backup_epochs;
  auto reply = replies.begin();
  for (const auto& [server, groups] : groups_by_primary) {
    for (size_t index = groups.size(); index < reply->size(); ++index) {
      const GroupId group = groups_by_backup[server][index - groups.size()];
      backup_epochs[{server.value_or(0), group}] = (*reply)[index].epoch;
    }
    ++reply;
  }
  std::vector<GroupId> remaining_groups;
  reply = replies.begin();
  for (const auto& [server, groups] : groups_by_primary) {
    reply->resize(groups.size());
    for (size_t index = 0; index < groups.size(); ++index) {
      GroupSize& answer = (*reply)[index];
      const auto has_confirmed = [&](ServerId backup) {
        return backup_epochs[{backup, groups[index]}] == answer.epoch;
      };
      if (answer.backups && std::ranges::all_of(*answer.backups, has_confirmed)) {
        query.snapshot.groups[groups[index]] = std::move(answer);
      } else {
        hit_probe<"client.size_unconfirmed">();
        remaining_groups.push_back(groups[index]);
      }
    }
    ++reply;
  }
  co_return remaining_groups;
}

Task<std::vector<GroupSize>> SizeQuerier::query_member(const Query& query, ServerId server,
                                                       std::span<const GroupId> primary_groups,
                                                       std::span<const GroupId> backup_groups) {
  GetSizeRequest request{.capability = query.capability,
                         .groups = {primary_groups.begin(), primary_groups.end()},
                         .is_unconfirmed = true,
                         .counts_bytes = query.counts_bytes};
  request.groups.insert(request.groups.end(), backup_groups.begin(), backup_groups.end());
  const size_t group_count = request.groups.size();
  RoutedRequest route(router_, primary_groups, query.deadline);
  if (!(co_await route.wait_for_primary()).ok() || route.get_server() != server) co_return {};
  StatusOr<GetSizeReply> reply = co_await route.send_attempt(std::move(request));
  if (!reply.ok() || reply->sizes.size() != group_count) co_return {};
  co_return std::move(reply->sizes);
}

Task<Status> SizeQuerier::query_primaries(Query& query, const std::vector<GroupId>& groups) {
  GroupsByServer groups_by_primary = sort_by_primary(groups);
  std::vector<Task<Status>> tasks;
  tasks.reserve(groups_by_primary.size());
  for (auto& [primary, subset] : groups_by_primary) {
    tasks.push_back(query_primary(query, std::move(subset)));
  }
  for (const Status& status : co_await wait_for_all(router_.get_clock(), std::move(tasks))) {
    LDFS_CO_RETURN_IF_ERROR(status);
  }
  co_return OkStatus();
}

Task<Status> SizeQuerier::query_primary(Query& query, std::vector<GroupId> groups) {
  for (RoutedRequest route(router_, groups, query.deadline);;) {
    LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    if (route.has_moved_group()) break;
    const auto reply = co_await route.send_attempt(GetSizeRequest{
        .capability = query.capability, .groups = groups, .counts_bytes = query.counts_bytes});
    if (!reply.ok()) {
      LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(reply.status()));
      continue;
    }
    if (reply->sizes.size() != groups.size()) {
      co_return route.describe_error(make_error(EIO, "the reply has {} sizes, expected {}",
                                                reply->sizes.size(), groups.size()));
    }
    for (size_t index = 0; index < groups.size(); ++index) {
      query.snapshot.groups[groups[index]] = reply->sizes[index];
    }
    co_return OkStatus();
  }
  co_return co_await query_primaries(query, groups);
}

}  // namespace ldfs
