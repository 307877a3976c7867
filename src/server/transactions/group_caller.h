#pragma once

#include "common/probe.h"
#include "protocol/refusal.h"
#include "protocol/transaction_messages.h"
#include "server/group_table.h"
#include "server/transactions/process_links.h"

namespace ldfs {

// Sends idempotent requests, which have a GroupTarget `target`, to the primary of any group.
//
// Two primaries need not share a group, so the managers do not notice a broken link between them.
// While a link is silent, a copy of each request therefore goes through a third process. The link
// may only be slow, so the first request stays pending.
class GroupCaller {
 public:
  GroupCaller(ServerContext& context, const GroupTable& groups, ProcessLinks& links,
              size_t loop_index)
      : context_(context), groups_(groups), links_(links), loop_index_(loop_index) {}

  // Repeats `request` after each failure, until it has a final result. After `deadline` it returns
  // the next error. The reply of a slow primary may take up to kMaxReplyDelay longer.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_primary(Request request, TimePoint deadline) {
    for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
      const TimePoint start_time = context_.now();
      request.target.timeout = std::max(deadline - start_time, kMinRetryDelay);
      auto reply = co_await run_attempt(request, kMaxDetourCount);
      const TimePoint next_attempt_time = std::max(context_.now(), start_time + delay);
      if (is_final(reply.status())) co_return reply;
      // Also at the deadline, so that a caller that repeats the call does not spin.
      co_await sleep_for(context_.runtime.clock, next_attempt_time - context_.now());
      if (next_attempt_time >= deadline) co_return reply;
    }
  }

  // Passes on a request that has arrived with `may_forward`.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> forward_request(Request request) {
    request.target.timeout = clamp_duration(request.target.timeout);
    return run_attempt(std::move(request), /*max_detour_count=*/0);
  }

  // Whether a repetition of the request would give the same result.
  static bool is_final(const Status& status);

 private:
  static constexpr Duration kMinRetryDelay = 20ms;
  static constexpr Duration kMaxRetryDelay = 80ms;
  static constexpr Duration kRouteCheckInterval = 50ms;
  // A live primary whose records do not commit must not make the other groups hold a file forever.
  static constexpr Duration kMaxReplyDelay = 10s;
  static constexpr uint32_t kMaxDetourCount = 2;

  // A request to one primary, and its copies.
  template <typename Reply>
  struct Attempt {
    explicit Attempt(Clock& clock) : changed(clock) {}

    StatusOr<Reply> result;
    uint32_t pending_count = 0;
    bool is_answered = false;
    bool needs_detour = false;
    Condition changed;
  };

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> run_attempt(Request request, uint32_t max_detour_count) {
    const GroupId group = request.target.group;
    const StatusOr<ServerId> primary = find_primary(group);
    LDFS_CO_RETURN_IF_ERROR(primary.status());
    const auto attempt = std::make_shared<Attempt<typename Request::Reply>>(context_.runtime.clock);
    request.target.may_forward = false;
    send_request(*primary, request, attempt);
    request.target.may_forward = true;
    for (uint32_t detour_count = 0; !attempt->is_answered;) {
      if (std::exchange(attempt->needs_detour, false) && detour_count++ < max_detour_count) {
        if (const std::optional<ServerId> server = select_detour(*primary)) {
          hit_probe<"server.transaction_detour">();
          send_request(*server, request, attempt);
        }
      }
      if (attempt->pending_count == 0) break;
      if (!co_await attempt->changed.wait_for(kRouteCheckInterval) &&
          find_primary(group).value_or(*primary + 1) != *primary) {
        co_return make_refusal(Refusal::kNotPrimary, "group {} has left server {}", group,
                               *primary);
      }
    }
    co_return attempt->result;
  }

  template <typename Request, typename Reply>
  void send_request(ServerId server, const Request& request,
                    const std::shared_ptr<Attempt<Reply>>& attempt) {
    ++attempt->pending_count;
    const auto on_reply = [attempt, is_detour = request.target.may_forward](StatusOr<Reply> reply) {
      --attempt->pending_count;
      if (attempt->is_answered) return;
      // The refusal of a copy may come from the third process.
      attempt->is_answered = is_final(reply.status()) || get_errno(reply.status()) == ENOSPC ||
                             (!is_detour && find_refusal(reply.status()));
      attempt->result = std::move(reply);
      attempt->changed.notify_all();
    };
    const auto on_silence = [attempt] {
      attempt->needs_detour = true;
      attempt->changed.notify_all();
    };
    links_.start_call(loop_index_, {get_address(server), server}, request,
                      request.target.timeout + kMaxReplyDelay, {on_reply, on_silence});
  }

  StatusOr<ServerId> find_primary(GroupId group) const;
  // Returns a running server in another process than this one and `primary`.
  std::optional<ServerId> select_detour(ServerId primary);
  std::string get_address(ServerId server) const;

  ServerContext& context_;
  const GroupTable& groups_;
  ProcessLinks& links_;
  size_t loop_index_;
};

// A refusal by another group is no reason to redirect the callers of a transaction.
Status convert_group_error(const Status& error);

}  // namespace ldfs
