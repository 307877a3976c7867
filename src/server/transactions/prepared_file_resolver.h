#pragma once

#include "server/transactions/transaction_participant.h"

namespace ldfs {

// Ends the transactions that a coordinator has left prepared in the groups of this primary, even if
// nobody uses their files. A group that becomes read-only could no longer do that.
class PreparedFileResolver {
 public:
  PreparedFileResolver(ServerContext& context, GroupTable& groups, WriteService& writes,
                       TransactionParticipant& participant)
      : context_(context), groups_(groups), writes_(writes), participant_(participant) {
    tasks_.spawn(run_passes());
  }

 private:
  Task<> run_passes();
  // Ends the transactions whose prepares have one of `versions`. Returns the lowest version that
  // needs another pass, or `versions.end`.
  Task<Version> resolve_files(GroupId group, Interval<Version> versions);
  // Returns nothing unless the group is writable and complete.
  std::optional<Version> find_next_version(GroupId group);

  ServerContext& context_;
  GroupTable& groups_;
  WriteService& writes_;
  TransactionParticipant& participant_;
  // For the next pass. They end at the previous one, so most running transactions are not visited.
  std::map<GroupId, Interval<Version>> unresolved_versions_;
  TaskGroup tasks_;
};

}  // namespace ldfs
