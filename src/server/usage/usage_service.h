#pragma once

#include "server/group_table.h"

namespace ldfs {

// Answers the leading manager's polls. The manager keeps the progress of each group, so any primary
// can continue where another has stopped.
class UsageService {
 public:
  UsageService(ServerContext& context, GroupTable& groups) : context_(context), groups_(groups) {}

  Task<StatusOr<PollUsageReply>> handle(PollUsageRequest request);

 private:
  Task<std::optional<GroupUsage>> query_group(GroupUsageQuery query, size_t max_file_count);

  ServerContext& context_;
  GroupTable& groups_;
};

}  // namespace ldfs
