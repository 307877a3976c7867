#include "client/data/resizer.h"

#include "client/data/call_start.h"
#include "client/data/caller_check.h"
#include "client/routing/routed_request.h"
#include "common/probe.h"

namespace ldfs {

// A request alone changes nothing, so it may be repeated freely. The caller is checked after the
// proposal: a write that starts after this call has ended then waits for the transaction (P5).
Task<StatusOr<uint64_t>> Resizer::resize_file(ResizeRequest request, const IoOptions& options,
                                              TimePoint deadline, Stager stage_record) {
  const GroupId group = locate_home_group(request.capability.layout);
  Call call{
      request,
      options.call_start != nullptr ? options.call_start->get_time() : router_.get_clock().now(),
      deadline};
  if (request.kind == ResizeKind::kTruncate)
    call.unsent_fences = list_fences(request.capability.layout, options.call_start);
  for (;; ++call.request.missed_proposal_count) {
    LDFS_CO_RETURN_IF_ERROR(co_await confirm_caller(options, deadline));
    const StatusOr<ResizeReply> reply = co_await request_proposal(call);
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    if (!reply->proposal) co_return request.size;
    const ResizeProposal proposal = *reply->proposal;
    if (stage_record || options.verify_name) {
      const TimePoint staging_start_time = router_.get_clock().now();
      Task<Status> step = stage_record ? stage_record(proposal) : options.verify_name(deadline);
      const Status status = co_await std::move(step);
      call.request.staging_time = router_.get_clock().now() - staging_start_time;
      if (find_refusal(status) == Refusal::kConditionFailed) continue;
      LDFS_CO_RETURN_IF_ERROR(status);
    }
    LDFS_CO_RETURN_IF_ERROR(co_await confirm_caller(options, deadline));
    const StatusOr<ConfirmResizeReply> outcome = co_await call_primary(
        router_, group, ConfirmResizeRequest{request.capability, request.kind, proposal}, deadline);
    LDFS_CO_RETURN_IF_ERROR(outcome.status());
    if (outcome->is_applied) co_return proposal.size;
    hit_probe<"client.resize_repeated">();
  }
}

std::vector<GroupVersion> Resizer::list_fences(const FileLayout& layout, CallStart* start) const {
  const RouteTable& routes = router_.get_routes();
  std::vector<GroupId> groups = list_other_groups(layout, bounds_.get_bound(layout));
  groups.push_back(locate_home_group(layout));
  std::vector<GroupVersion> fences;
  for (const GroupId group : groups) {
    Version fence;
    if (start == nullptr) {
      fence = routes.get_fence(group);
    } else if (const CallStart::GroupState* state = start->find_group(group)) {
      fence = state->fence;
    }
    if (fence != Version{}) fences.push_back({group, fence});
  }
  return fences;
}

Task<StatusOr<ResizeReply>> Resizer::request_proposal(Call& call) {
  const Clock& clock = router_.get_clock();
  ResizeRequest& request = call.request;
  const GroupId group = locate_home_group(request.capability.layout);
  for (RoutedRequest route(router_, {&group, 1}, call.deadline);;) {
    LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    const TimePoint send_time = clock.now();
    const ServerId server = route.get_server();
    request.elapsed = send_time - call.start_time;
    request.min_start_time =
        router_.get_pool().get_server_clock(server).find_lower_bound(call.start_time);
    const StatusOr<ResizeReply> reply = co_await route.send_attempt(request);
    if (!reply.ok()) {
      call.is_late |= !route.is_answered();
      request.needs_ages |= call.is_late;
      LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(reply.status()));
      continue;
    }
    if (request.kind != ResizeKind::kTruncate || !reply->proposal) co_return reply;
    ServerClock& server_clock = router_.get_pool().get_server_clock(server);
    server_clock.record_reply({send_time, clock.now()}, reply->server_time);
    if (may_cut_data(call, *reply, server_clock)) co_return reply;
    if (!reply->has_exact_ages) {
      hit_probe<"client.slow_proposal_declined">();
    } else if (!call.unsent_fences.empty()) {
      hit_probe<"client.truncate_fences_sent">();
      request.fences = std::exchange(call.unsent_fences, {});
    } else {
      hit_probe<"client.overtaken_truncate_refused">();
      co_return route.describe_error(
          make_error(ESTALE, "the truncate would cut a write that may have followed its start"));
    }
    request.needs_ages = true;
  }
}

bool Resizer::may_cut_data(const Call& call, const ResizeReply& reply,
                           const ServerClock& clock) const {
  const PieceState state{.min_age = reply.server_time.time - clock.get_upper_bound(call.start_time),
                         .max_age = reply.server_time.time - clock.get_lower_bound(call.start_time),
                         .is_late = call.is_late,
                         .is_truncate = true};
  const std::optional<Duration> max_start_delay =
      router_.get_pool().find_max_delay(call.start_time, reply.ages.max_start_times);
  return decide_conflict(state, reply.ages, max_start_delay) == ConflictAction::kReplace;
}

}  // namespace ldfs
