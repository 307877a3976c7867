#pragma once

#include "protocol/cell_messages.h"
#include "server/cells/cell_store.h"
#include "server/read/read_memory.h"

namespace ldfs {

// Serves the requests of readers and encoders.
class CellService {
 public:
  CellService(ServerContext& context, CellStore& cells, ReadMemory& read_memory)
      : context_(context), cells_(cells), read_memory_(read_memory) {}

  Task<StatusOr<ReplyWithData<ReadCellsReply>>> read_cells(Session& session,
                                                           ReadCellsRequest request);
  Task<StatusOr<EmptyReply>> handle(StoreCellRequest request);
  Task<StatusOr<EmptyReply>> handle(CommitCellsRequest request);

 private:
  Status check_read(Session& session, const ReadCellsRequest& request) const;
  Status check_owner(GroupId group) const;
  Status check_position(GroupId group, const Shadow& shadow, GroupId file_group) const;

  ServerContext& context_;
  CellStore& cells_;
  ReadMemory& read_memory_;
};

}  // namespace ldfs
