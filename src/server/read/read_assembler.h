#pragma once

#include "protocol/data_messages.h"
#include "runtime/semaphore.h"
#include "server/replication/repairer.h"

namespace ldfs {

struct ReadOptions {
  // These two are as in ReadLimits.
  bool allows_read_ahead = false;
  bool allows_unverified_data = false;
  Version shadow_version;  // Of the file's FileRegister::kShadow, from before the read.
};

// Builds the reply to a read from the store, and repairs what it finds damaged. Its memory and its
// time in one iteration of the event loop are bounded, however many extents the ranges have.
class ReadAssembler {
 public:
  ReadAssembler(ServerContext& context, GroupTable& groups, Repairer& repairer);

  // Sets `fragments`, `encoded_ranges` and `file_size` as they were at one instant during the call.
  // Refusal::kBusy means that the call should be repeated.
  Task<StatusOr<ReadReply>> read_ranges(GroupId group, InodeId inode, const RangeList& ranges,
                                        ReadOptions options);
  // As Store::read(), but with repairs, and with other servers' copies if the disk does not answer.
  // It gives Refusal::kBusy for an encoded extent that is not below `shadow_version`.
  Task<StatusOr<RangeContents>> read_contents(GroupId group, InodeId inode, const RangeList& ranges,
                                              ReadLimits limits, Version shadow_version);

 private:
  Task<StatusOr<ReadReply>> read_in_slices(GroupId group, InodeId inode, const RangeList& ranges,
                                           Version shadow_version);
  // Returns only once it has succeeded.
  Task<StatusOr<RangeContents>> read_from_peers(GroupId group, InodeId inode,
                                                const RangeList& ranges, ReadLimits limits);
  // Replaces the kDamaged extents of `contents` with valid ones.
  Task<Status> repair_contents(GroupId group, RangeContents& contents);

  ServerContext& context_;
  GroupTable& groups_;
  Repairer& repairer_;
  Semaphore sliced_read_slots_;
};

}  // namespace ldfs
