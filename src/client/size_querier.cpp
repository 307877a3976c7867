#include "client/size_querier.h"

#include <numeric>

#include "client/routed_request.h"

namespace ldfs {
namespace {

// Lets a query with the same deadline report its error, which names the server, first.
constexpr Duration kTimeoutSlack = 1ms;

}  // namespace

Task<SizeQuerier::Result> SizeQuerier::query_size(const Capability& capability,
                                                  TimePoint deadline) {
  Clock& clock = router_.get_clock();
  const Future<Result> result(clock);
  Timer timer(clock);
  timer.start(std::max(deadline - clock.now(), 0ns) + kTimeoutSlack, [&result] {
    result.set_value(make_error(ETIMEDOUT, "timed out waiting for a shared size query"));
  });
  const auto [position, is_first] = next_waiters_.try_emplace(capability.layout.inode);
  position->second.push_back({result, deadline});
  if (is_first) queries_.spawn(serve_waiters(capability));
  co_return co_await result;
}

Task<> SizeQuerier::serve_waiters(Capability capability) {
  const auto position = next_waiters_.find(capability.layout.inode);
  std::vector<GroupId> groups(capability.layout.group_count);
  std::iota(groups.begin(), groups.end(), 0);
  while (!position->second.empty()) {
    const std::vector<Waiter> waiters = std::exchange(position->second, {});
    Query query{capability, std::ranges::max(waiters, {}, &Waiter::deadline).deadline};
    query.snapshot.tombstones.resize(groups.size());
    const Status status = co_await query_groups(query, groups);
    const Result result =
        status.ok() ? Result(std::make_shared<const SizeSnapshot>(std::move(query.snapshot)))
                    : Result(status);
    for (const Waiter& waiter : waiters) waiter.result.set_value(result);
  }
  next_waiters_.erase(position);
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
      query.snapshot.size = std::max(query.snapshot.size, reply->sizes[index].size);
      query.snapshot.tombstones[groups[index]] = reply->sizes[index].newest_tombstone;
    }
    co_return OkStatus();
  }
  co_return co_await query_groups(query, std::move(groups));
}

}  // namespace ldfs
