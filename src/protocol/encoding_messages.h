// The messages that replace the copies of a file by a shadow. See docs/internals/parity.md.
#pragma once

#include "protocol/namespace_messages.h"
#include "protocol/shadow.h"
#include "protocol/shadow_reference.h"
#include "protocol/transaction_messages.h"

namespace ldfs {

// Returns the shadow of a file of `file_size` bytes. Its last stripe is padded with zeros, so the
// position of a cell does not depend on the size, and a reader may pass the end of its ranges.
inline Shadow make_shadow(const FileLayout& layout, ShadowReference reference, uint64_t file_size) {
  return {layout, reference.generation, reference.data_cell_count,
          file_size == 0 ? 0 : get_stripe(layout, file_size - 1).end};
}

// From a client to a manager.

struct EncodeFileReply {
  uint64_t job_id = 0;
  bool has_ended = false;
  // The result of an ended job. After EAGAIN a new job may succeed.
  int32_t error_number = 0;
  std::string error_message;
  uint64_t encoded_bytes = 0;
  uint64_t total_bytes = 0;
};

// Returns the state of the job `job_id`. If the leader has no such job, it starts one, or selects
// the one that is running for the file. The user must own the file, or have write permission.
struct EncodeFileRequest {
  static constexpr MessageType kType = MessageType::kEncodeFile;
  using Reply = EncodeFileReply;

  std::optional<User> user;
  Location location;
  uint64_t job_id = 0;
};

struct GetEncodingReply {
  // If set, the file consists of the first `size` bytes of `shadow`, at an instant of the call.
  bool is_clean = false;
  ShadowReference shadow;  // The last complete one, if any.
  uint64_t size = 0;
  uint32_t copy_count = 0;  // Of the bytes that are in no shadow.
  uint64_t data_bytes = 0;  // Of a clean file, without holes.
};

struct GetEncodingRequest {
  static constexpr MessageType kType = MessageType::kGetEncoding;
  using Reply = GetEncodingReply;

  Capability capability;
};

struct RenewCapabilityReply {
  Capability capability;  // It differs only in its `encoding_generation` and its signature.
};

// Follows Refusal::kCapabilityOutdated. For the file's encoding, it counts as an open for writing.
struct RenewCapabilityRequest {
  static constexpr MessageType kType = MessageType::kRenewCapability;
  using Reply = RenewCapabilityReply;

  Capability capability;
};

// From the leading manager to the primary of one of the file's groups. Each can be repeated. Those
// with a fence fail with Refusal::kConditionFailed if the file has a record above it.

struct GetEncodingFenceReply {
  Version fence;
  uint64_t size = 0;        // What the group adds to the file's size.
  uint64_t data_bytes = 0;  // Without holes.
  uint32_t generation = 0;  // Of the group's ShadowReference.
};

// Returns a committed state in which the file is in no transaction.
struct GetEncodingFenceRequest {
  static constexpr MessageType kType = MessageType::kGetEncodingFence;
  using Reply = GetEncodingFenceReply;

  GroupTarget target;
};

// Stores the cells of some of the group's stripes, with their contents at `fence`.
struct EncodeStripesRequest {
  static constexpr MessageType kType = MessageType::kEncodeStripes;
  using Reply = EmptyReply;

  GroupTarget target;
  Shadow shadow;
  Version fence;
  std::vector<uint64_t> stripe_indexes;
};

// As commit_cells() of parity/shadow_writer.h.
struct CommitStripesRequest {
  static constexpr MessageType kType = MessageType::kCommitStripes;
  using Reply = EmptyReply;

  GroupTarget target;
  Shadow shadow;
};

// Commits the group's reference to a complete shadow. Each member then frees its copy.
struct ReleaseCopiesRequest {
  static constexpr MessageType kType = MessageType::kReleaseCopies;
  using Reply = EmptyReply;

  GroupTarget target;
  ShadowReference shadow;
  Version fence;
};

struct GetShadowUseReply {
  uint32_t generation = 0;  // Of the group's ShadowReference.
  bool is_used = false;     // Whether some extent still needs that shadow.
};

struct GetShadowUseRequest {
  static constexpr MessageType kType = MessageType::kGetShadowUse;
  using Reply = GetShadowUseReply;

  GroupTarget target;
  // A group with a lower generation first commits a record of the file. That fails each delayed
  // ReleaseCopiesRequest.
  uint32_t retired_generation = 0;
};

}  // namespace ldfs
