#include "server/transactions/truncate_planner.h"

#include "common/probe.h"

namespace ldfs {

Task<StatusOr<SpacePlan>> TruncatePlanner::plan_truncate(FileLayout layout, uint32_t stripe_bound,
                                                         uint64_t size, TimePoint deadline) {
  std::vector<GroupId> groups = list_other_groups(layout, stripe_bound);
  std::ranges::sort(groups);
  std::vector<Task<StatusOr<GetFileUseReply>>> calls;
  calls.reserve(groups.size() + 1);
  for (const GroupId group : groups)
    calls.push_back(caller_.call_primary(GetFileUseRequest{{group, layout}, size}, deadline));
  calls.push_back(participant_.handle(GetFileUseRequest{
      {locate_home_group(layout), layout, false, deadline - context_.now()}, size}));
  const auto replies = co_await wait_for_all(context_.runtime.clock, std::move(calls));

  SpacePlan plan{.reply_time = context_.now()};
  uint64_t cut_bytes = 0;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].ok()) co_return convert_group_error(replies[index].status());
    cut_bytes += std::min(replies[index]->max_cut_bytes, kGiB);
    // A marker stands for a tombstone at offset 0.
    if (size == 0 && index < groups.size() && replies[index]->is_unused) {
      plan.unused_groups.push_back(groups[index]);
      plan.unused_group_times.push_back(replies[index]->server_time);
    }
  }
  if (!groups.empty()) {
    has_short_group_ =
        std::ranges::any_of(replies, [](const auto& reply) { return reply->is_short_of_space; });
  }
  const uint64_t prepared_count = replies.size() - plan.unused_groups.size();
  plan.frees_space = cut_bytes > prepared_count * kTombstonesPerAdmission * get_record_cost(0);
  co_return plan;
}

Task<Status> TruncatePlanner::mark_unused_groups(FileLayout layout, SpacePlan plan,
                                                 TimePoint call_start_time, TimePoint deadline) {
  const Duration call_age = context_.now() - call_start_time;
  std::vector<Task<StatusOr<EmptyReply>>> calls;
  calls.reserve(plan.unused_groups.size());
  for (size_t index = 0; index < plan.unused_groups.size(); ++index) {
    MarkTruncateRequest request{
        {plan.unused_groups[index], layout}, call_age, plan.unused_group_times[index]};
    request.min_start_time.time += subtract_drift(call_start_time - plan.reply_time);
    calls.push_back(caller_.call_primary(request, deadline));
  }
  for (const auto& reply : co_await wait_for_all(context_.runtime.clock, std::move(calls))) {
    if (!reply.ok()) co_return convert_group_error(reply.status());
  }
  co_return OkStatus();
}

}  // namespace ldfs
