#include "client/data/size_querier.h"

#include <ranges>

#include "client/routing/routed_request.h"
#include "common/probe.h"

namespace ldfs {

Task<SizeQuerier::Result> SizeQuerier::query_size(const Capability& capability,
                                                  TimePoint deadline) {
  return queries_.run_call(capability.layout.inode, deadline,
                           std::bind_front(&SizeQuerier::run_query, this, capability));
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
  co_return std::make_shared<const SizeSnapshot>(std::move(query.snapshot));
}

// Each other group has prepared the home group's last transaction, so it cannot answer as of an
// earlier one. If it answers as of a later one, that transaction's result was the size at some
// instant of the query.
Task<SizeQuerier::Result> SizeQuerier::run_query(Capability capability, TimePoint deadline) {
  const GroupId home_group = locate_home_group(capability.layout);
  Query query{capability, deadline};
  SizeSnapshot& snapshot = query.snapshot;
  LDFS_CO_RETURN_IF_ERROR(co_await query_primary(query, {home_group}));
  GroupSize home = snapshot.groups.at(home_group);
  snapshot.stripe_bound = std::min(home.stripe_bound, capability.layout.group_count);
  bounds_.record_bound(capability.layout, snapshot.stripe_bound);
  LDFS_CO_RETURN_IF_ERROR(
      co_await query_groups(query, list_other_groups(capability.layout, snapshot.stripe_bound)));

  snapshot.is_exact = snapshot.size == home.file_size.size;
  for (const GroupSize& group : std::views::values(snapshot.groups)) {
    snapshot.is_from_transaction |= group.generation > home.generation;
    snapshot.is_exact |= group.ends_with_append && group.file_size.size == snapshot.size;
  }
  if (snapshot.is_from_transaction) {
    hit_probe<"client.size_query_overlapped_transaction">();
    LDFS_CO_RETURN_IF_ERROR(co_await query_primary(query, {home_group}));
    home = snapshot.groups.at(home_group);
    snapshot.size = home.file_size.truncated_size;
    snapshot.is_exact = true;
  }
  snapshot.generation = home.generation;
  co_return std::make_shared<const SizeSnapshot>(std::move(snapshot));
}

Task<Status> SizeQuerier::query_groups(Query& query, std::vector<GroupId> groups) {
  std::map<std::optional<ServerId>, std::vector<GroupId>> groups_by_primary;
  for (const GroupId group : groups) {
    groups_by_primary[router_.get_routes().find_primary(group)].push_back(group);
  }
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
    const auto has_moved = [&](GroupId group) {
      return router_.get_routes().find_primary(group) != route.get_server();
    };
    if (std::ranges::any_of(groups, has_moved)) break;
    const auto reply = co_await route.send_attempt(GetSizeRequest{query.capability, groups});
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
      query.snapshot.size = std::max(query.snapshot.size, reply->sizes[index].file_size.size);
    }
    co_return OkStatus();
  }
  co_return co_await query_groups(query, std::move(groups));
}

}  // namespace ldfs
