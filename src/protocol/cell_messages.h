// Messages about cells; see docs/internals/parity.md. Each fails with ENOENT if its shadow or the
// shadow's file is deleted.
#pragma once

#include <cerrno>
#include <optional>
#include <vector>

#include "common/range_list.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"
#include "protocol/shadow.h"

namespace ldfs {

// A ScrubRequest for a position fails with this if its cells are complete and valid, but too few
// other positions answer to compute its parity again.
inline constexpr int kUncomparedParityErrno = EREMOTEIO;

// The first field of the next three requests, which selects their shard.
struct CellRequestPrefix {
  GroupId group = 0;
};

struct ReadCellsReply {
  // The bytes of the ranges, unless they have preceded the reply in a frame of kReplyData.
  std::vector<Payload> parts;
};

// Fails with ENODATA if the owner of the position lacks a valid copy of some byte, and with
// Refusal::kNotPrimary if another server does. A missing cell is never a hole.
struct ReadCellsRequest {
  static constexpr MessageType kType = MessageType::kReadCells;
  using Reply = ReadCellsReply;

  GroupId group = 0;  // Of a CellPosition.
  Shadow shadow;
  ByteRange range;  // With `range_table`, a RangeList in the shadow's inode.
  RangeTable range_table;
  std::optional<Capability> file_capability;  // Only Role::kServer may omit it.
  bool accepts_reply_data = false;
  bool accepts_unverified_data = false;  // As in ReadRequest.
};

// Stores one cell, reads it back and compares it. Only the owner of the position accepts it.
struct StoreCellRequest {
  static constexpr MessageType kType = MessageType::kStoreCell;
  using Reply = EmptyReply;

  GroupId group = 0;  // Of a CellPosition.
  Shadow shadow;
  uint64_t stripe_index = 0;
  Payload cell;
};

// Succeeds if the server owns the position, and durably has its cell of each stripe in
// `file_group`. Fails with ENODATA if it lacks one.
struct CommitCellsRequest {
  static constexpr MessageType kType = MessageType::kCommitCells;
  using Reply = EmptyReply;

  GroupId group = 0;  // Of a CellPosition.
  Shadow shadow;
  GroupId file_group = 0;
};

// From the leader: all complete shadows. The server keeps them in memory, audits its positions
// against them, and rebuilds what is missing. It forgets the copies of earlier MoveCellsRequests.
struct SetShadowsRequest {
  static constexpr MessageType kType = MessageType::kSetShadows;
  using Reply = EmptyReply;

  uint64_t list_id = 0;  // Identifies the list. It is not 0.
  std::vector<Shadow> shadows;
};

// A position that the server must complete, whether or not it is the owner.
struct CellCopy {
  GroupId group = 0;
  std::optional<ServerId> source;  // Is asked for each cell in place of the owner.

  bool operator==(const CellCopy&) const = default;
};

// From the leader. It fails with ESTALE unless the server has the same list and tables.
struct MoveCellsRequest {
  static constexpr MessageType kType = MessageType::kMoveCells;
  using Reply = EmptyReply;

  uint64_t list_id = 0;
  Revision table_revision = 0;   // As by get_table_revision().
  std::vector<CellCopy> copies;  // They replace those of the previous request.
  // Their owners have the cells of all listed shadows. The server keeps a position that has cells
  // of any other shadow.
  std::vector<GroupId> dropped_groups;
};

}  // namespace ldfs
