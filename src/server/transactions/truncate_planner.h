#pragma once

#include "server/transactions/transaction_participant.h"

namespace ldfs {

// How a transaction uses the reserves of full servers. The default is that of an ordinary one.
struct SpacePlan {
  bool frees_space = false;
  // They had no record of the file, and get a marker instead of a prepare. In ascending order.
  std::vector<GroupId> unused_groups;
  std::vector<ServerTime> unused_group_times;  // What their clocks had read by `reply_time`.
  TimePoint reply_time;
};

// The coordinator's steps for a truncate on servers that are short of space. An ordinary
// transaction leaves three records in each group below the stripe bound until the file is deleted.
class TruncatePlanner {
 public:
  TruncatePlanner(ServerContext& context, TransactionParticipant& participant, GroupCaller& caller)
      : context_(context), participant_(participant), caller_(caller) {}

  // Whether a prepare has met a group that is short of space, and no later plan has met none.
  bool has_short_group() const { return has_short_group_; }
  void record_short_group() { has_short_group_ = true; }

  // Runs before the prepare, and changes nothing. So no delayed prepare can reach an unused group,
  // which would have no register by which to refuse it.
  Task<StatusOr<SpacePlan>> plan_truncate(FileLayout layout, uint32_t stripe_bound, uint64_t size,
                                          TimePoint deadline);
  // Runs after all other groups have prepared, for calls that have arrived already. If all the
  // groups are still unused, the truncate takes effect at the start of this step, and any later
  // write to them follows it. Otherwise it fails, and the transaction must abort.
  Task<Status> mark_unused_groups(FileLayout layout, SpacePlan plan, TimePoint call_start_time,
                                  TimePoint deadline);

 private:
  ServerContext& context_;
  TransactionParticipant& participant_;
  GroupCaller& caller_;
  bool has_short_group_ = false;
};

}  // namespace ldfs
