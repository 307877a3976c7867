#include "server/usage/usage_service.h"

namespace ldfs {

Task<StatusOr<PollUsageReply>> UsageService::handle(PollUsageRequest request) {
  PollUsageReply reply;
  reply.refused_files = context_.quota_guard.replace_list(std::move(request.blocked_writers));
  for (const GroupUsageQuery& query : request.groups) {
    if (std::optional<GroupUsage> usage = co_await query_group(query, request.max_file_count))
      reply.groups.push_back(*std::move(usage));
  }
  co_return reply;
}

// It needs no confirmation of the epoch: a former primary reports a lower `end_version`.
Task<std::optional<GroupUsage>> UsageService::query_group(GroupUsageQuery query,
                                                          size_t max_file_count) {
  const GroupId group = query.group;
  if (!groups_.is_primary(group) || !groups_.is_complete(group)) co_return std::nullopt;
  Store& store = context_.store;
  const Version first_version{groups_.get_entry(group).first_epoch, 0};
  GroupUsage usage{group, first_version};
  for (const Interval<Version>& versions : store.get_coverage(group).intervals) {
    if (versions.begin <= first_version) usage.end_version = std::max(first_version, versions.end);
  }
  if (usage.end_version < query.min_version) co_return std::nullopt;
  if (usage.end_version == query.min_version) co_return usage;
  StatusOr<ChangedFiles> changes = co_await store.list_changed_files(
      group, query.min_version, query.first_inode, max_file_count);
  if (!changes.ok()) co_return std::nullopt;
  usage.changes = *std::move(changes);
  co_return usage;
}

}  // namespace ldfs
