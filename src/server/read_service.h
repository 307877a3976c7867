#pragma once

#include <memory>

#include "runtime/semaphore.h"
#include "server/epoch_confirmer.h"
#include "server/repairer.h"
#include "server/session.h"

namespace ldfs {

// Serves reads and size queries on a primary. Each returns committed data of a confirmed epoch.
class ReadService {
 public:
  ReadService(ServerContext& context, GroupTable& groups, EpochConfirmer& confirmer,
              Repairer& repairer);

  // Leaves ReadReply::fence to the caller.
  Task<StatusOr<ReadReply>> read(Session& session, ReadRequest request);
  Task<StatusOr<GetSizeReply>> get_size(Session& session, GetSizeRequest request);

 private:
  // Repeats `query`, which reads the store, until its result is confirmed. A result of EAGAIN means
  // that the query should be repeated.
  template <typename Result, typename Query>
  Task<StatusOr<Result>> run_confirmed(Session& session, GroupId group, InodeId inode,
                                       Duration timeout, Query query);
  Task<StatusOr<ReadReply>> read_store(Session& session, GroupId group, FileRange target);
  Task<StatusOr<FileSize>> get_stored_size(GroupId group, InodeId inode);
  Status check_undecided_records(GroupId group, const FileRange& target) const;

  ServerContext& context_;
  GroupTable& groups_;
  EpochConfirmer& confirmer_;
  Repairer& repairer_;
  Semaphore read_memory_;
};

}  // namespace ldfs
