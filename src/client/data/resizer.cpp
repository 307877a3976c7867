#include "client/data/resizer.h"

#include "client/data/call_start.h"
#include "client/data/caller_check.h"
#include "client/routing/routed_request.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// A link on which all messages are slow must not make truncates impossible.
constexpr uint32_t kMaxSlowReplies = 2;

}  // namespace

// A request alone changes nothing, so it may be repeated freely. The caller is checked after the
// proposal: a write that starts after this call has ended then waits for the transaction (P5).
Task<StatusOr<uint64_t>> Resizer::resize_file(ResizeRequest request, const IoOptions& options,
                                              TimePoint deadline, Stager stage_record) {
  const GroupId group = locate_home_group(request.capability.layout);
  Call call{
      request,
      options.call_start != nullptr ? options.call_start->get_time() : router_.get_clock().now(),
      deadline};
  for (;; ++call.request.missed_proposal_count) {
    LDFS_CO_RETURN_IF_ERROR(co_await confirm_caller(options, deadline));
    const StatusOr<ResizeReply> reply = co_await request_proposal(call);
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    if (!reply->proposal) co_return request.size;
    const ResizeProposal proposal = *reply->proposal;
    if (stage_record) {
      const Status status = co_await stage_record(proposal);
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

Task<StatusOr<ResizeReply>> Resizer::request_proposal(Call& call) {
  const Clock& clock = router_.get_clock();
  ResizeRequest& request = call.request;
  const GroupId group = locate_home_group(request.capability.layout);
  for (RoutedRequest route(router_, {&group, 1}, call.deadline);;) {
    LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    const TimePoint send_time = clock.now();
    request.elapsed = send_time - call.start_time;
    const StatusOr<ResizeReply> reply = co_await route.send_attempt(request);
    if (!reply.ok()) {
      request.is_late |= !route.is_answered();
      LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(reply.status()));
      continue;
    }
    // The coordinator has underestimated the call's age by the request's time in the network.
    const bool is_slow = clock.now() - send_time - reply->wait_time > kMaxClockError;
    if (request.kind != ResizeKind::kTruncate || !reply->proposal || !is_slow ||
        ++call.slow_reply_count > kMaxSlowReplies) {
      co_return reply;
    }
    hit_probe<"client.slow_proposal_declined">();
  }
}

}  // namespace ldfs
