// Messages of the manager that leads the namespace; see docs/internals/managers.md. They
// need Role::kServer.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/record.h"
#include "protocol/message_type.h"
#include "protocol/namespace_position.h"

namespace ldfs {

// From a FenceVoterRequest until the next one, or until the voter restarts.
struct VoterSession {
  NamespaceGeneration generation;
  uint64_t token = 0;

  bool operator==(const VoterSession&) const = default;
};

struct FenceVoterReply {
  VoterSession session;
  std::optional<NamespacePosition> position;  // Empty if the cache is empty or partial.
  // The managers whose majority commits the frames of `position`. Empty unless the voter is
  // *current*, which means that it has every frame for which it has ever voted.
  std::vector<std::string> voter_names;

  bool is_current() const { return !voter_names.empty(); }
};

// To a manager, which from then on refuses all earlier generations. This request and those with a
// session fail with ESTALE if the manager has seen a later generation.
struct FenceVoterRequest {
  static constexpr MessageType kType = MessageType::kFenceVoter;
  using Reply = FenceVoterReply;

  NamespaceGeneration generation;
};

// The voter applies `frames`, which continue its position, and syncs its cache.
struct VoteRequest {
  static constexpr MessageType kType = MessageType::kVote;
  using Reply = EmptyReply;

  VoterSession session;
  std::vector<Buffer> frames;
  std::vector<std::string> voter_names;  // If not empty, the voter is current with `frames`.
};

struct ReadVoterFramesReply {
  std::vector<Buffer> frames;
};

// Returns some frames that follow `position`. Fails with ERANGE if the voter has none.
struct ReadVoterFramesRequest {
  static constexpr MessageType kType = MessageType::kReadVoterFrames;
  using Reply = ReadVoterFramesReply;

  VoterSession session;
  NamespacePosition position;
};

struct ReadVoterCacheReply {
  std::string snapshot_bytes;
};

// Returns the next part of a snapshot of the voter's cache. A session has one snapshot.
struct ReadVoterCacheRequest {
  static constexpr MessageType kType = MessageType::kReadVoterCache;
  using Reply = ReadVoterCacheReply;

  VoterSession session;
};

// Gives the voter the next part of a snapshot that replaces its cache. A session has one snapshot.
struct WriteVoterCacheRequest {
  static constexpr MessageType kType = MessageType::kWriteVoterCache;
  using Reply = EmptyReply;

  VoterSession session;
  std::string snapshot_bytes;
};

struct ReadSystemFileReply {
  std::vector<Extent> extents;  // The committed and the pending ones. They may overlap.
  // The server has every acknowledged write of the group up to the end of this epoch; 0 if it does
  // not know that of any.
  Epoch complete_epoch = 0;
  // It has restarted since that epoch began. So its disk may be old, and lack the epoch's end.
  bool has_restarted = false;
};

// To a server. Returns what its own store has of a system inode, whatever the state of the group.
struct ReadSystemFileRequest {
  static constexpr MessageType kType = MessageType::kReadSystemFile;
  using Reply = ReadSystemFileReply;

  GroupId group = 0;
  InodeId inode = 0;
  ByteRange range;
};

}  // namespace ldfs
