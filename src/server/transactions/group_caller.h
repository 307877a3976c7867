#pragma once

#include <map>

#include "protocol/refusal.h"
#include "protocol/transaction_messages.h"
#include "server/group_table.h"
#include "transport/channel.h"

namespace ldfs {

// Sends idempotent requests, which have a GroupTarget `target`, to the primary of any group.
//
// Two primaries need not share a group, so the managers do not notice a broken link between them.
// After a request without an answer, the next attempt therefore goes through a third server.
class GroupCaller {
 public:
  GroupCaller(ServerContext& context, const GroupTable& groups)
      : context_(context), groups_(groups), idle_timer_(context.runtime.clock) {}

  // Repeats `request` until it has a final result. At the deadline it returns the last error.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_primary(Request request, TimePoint deadline) {
    StatusOr<typename Request::Reply> reply;
    for (uint32_t attempt_count = 0;; ++attempt_count) {
      const StatusOr<Route> route = select_route(request.target.group);
      const Duration timeout = compute_timeout(attempt_count, deadline);
      const TimePoint next_attempt_time = context_.now() + kMinRetryInterval;
      if (route.ok()) {
        request.target.may_forward = route->server != route->primary;
        reply = co_await call_server(route->server, request, timeout);
        record_result(*route, reply.status());
      } else {
        reply = route.status();
      }
      if (is_final(reply.status()) || std::max(context_.now(), next_attempt_time) >= deadline)
        co_return reply;
      co_await sleep_for(context_.runtime.clock, std::max(next_attempt_time - context_.now(), 0ns));
    }
  }

  // Passes on a request that has arrived with `may_forward`.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> forward_request(Request request) {
    const StatusOr<Route> route = select_route(request.target.group);
    if (!route.ok()) co_return route.status();
    request.target.may_forward = false;
    const Duration timeout = request.target.timeout;
    co_return co_await call_server(route->primary, std::move(request), timeout);
  }

  // Whether a repetition of the request would give the same result.
  static bool is_final(const Status& status);

 private:
  static constexpr Duration kMinRetryInterval = 20ms;

  struct Route {
    ServerId primary = 0;
    ServerId server = 0;  // That gets the request.
  };

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_server(ServerId server, Request request,
                                                      Duration timeout) {
    // The receiver answers before this side gives up, so that only silence causes a detour.
    request.target.timeout = timeout * 3 / 4;
    return get_channel(server).call(std::move(request), timeout, Destination::make(server));
  }

  StatusOr<Route> select_route(GroupId group) const;
  Duration compute_timeout(uint32_t attempt_count, TimePoint deadline) const;
  void record_result(const Route& route, const Status& status);
  Channel& get_channel(ServerId server);

  ServerContext& context_;
  const GroupTable& groups_;
  // By address, since a file's groups may be on all disks of the cluster.
  std::map<std::string, Channel> channels_;
  std::map<ServerId, ServerId> detours_;  // By primary.
  Timer idle_timer_;                      // Clears both maps.
};

}  // namespace ldfs
