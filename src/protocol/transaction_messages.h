// The messages of file transactions, which change a file's size in all of its groups at one
// instant. See docs/internals/transactions.md.
#pragma once

#include <optional>

#include "protocol/conflict.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"

namespace ldfs {

// The transactions of a file are numbered from 1.
using TransactionNumber = uint64_t;

enum class ResizeKind : uint8_t {
  kTruncate,
  kExtend,  // Raises the size, and never lowers it.
  kAppend,  // Its caller stages the record's pieces before it confirms.
};

// What a prepared transaction will do for one call, if its caller confirms.
struct ResizeProposal {
  TransactionNumber transaction = 0;
  Version prepare_version;  // In the home group.
  uint64_t size = 0;        // For an append, the end of its record.
};

struct ResizeReply {
  // Empty if the call has succeeded without a confirmation, because it changes nothing.
  std::optional<ResizeProposal> proposal;
  // For a truncate's proposal: they cover the data that it would cut. The caller confirms only if
  // decide_conflict() lets it replace that data.
  ConflictAges ages;
  bool has_exact_ages = false;  // Otherwise a request with `needs_ages` may get higher ones.
  ServerTime server_time;       // At which `ages` hold.
};

// Client to the primary of the home group. It fails with Refusal::kConditionFailed if an append
// would not start at `required_offset`, or would pass the stripe bound.
struct ResizeRequest {
  static constexpr MessageType kType = MessageType::kResize;
  using Reply = ResizeReply;

  Capability capability;
  ResizeKind kind = ResizeKind::kTruncate;
  uint64_t size = 0;  // For an append, the length of its record.
  std::optional<uint64_t> required_offset;
  // How many proposals the call has confirmed too late. Each one doubles the coordinator's wait.
  uint32_t missed_proposal_count = 0;
  Duration elapsed{};                        // Since the call started.
  std::optional<ServerTime> min_start_time;  // As in WriteTiming.
  bool needs_ages = false;  // The coordinator must ask the groups for ResizeReply::ages.
  Duration timeout{};
  // How long an append has needed to stage its record the last time, or a truncate to verify its
  // file's name.
  Duration staging_time{};
  // Versions that had been ordered when the call started. ResizeReply::ages leave
  // out each group whose data is not above its fence.
  std::vector<GroupVersion> fences;
};

struct ConfirmResizeReply {
  bool is_applied = false;  // If false, the proposal will never take effect.
};

// Shows that the caller was still waiting after all groups had prepared, and asks for the outcome.
// It may be repeated. It fails with ESTALE if the decision has expired from the applied table.
struct ConfirmResizeRequest {
  static constexpr MessageType kType = MessageType::kConfirmResize;
  using Reply = ConfirmResizeReply;

  Capability capability;
  ResizeKind kind = ResizeKind::kTruncate;
  ResizeProposal proposal;
  Duration timeout{};
};

struct RaiseStripeBoundReply {
  uint32_t bound = 0;  // A committed one.
};

// Client to the primary of the home group. The reply follows the commit of at least `bound`, and
// any member that knows of that commit answers too. With a `bound` of 0, it asks the primary for
// the present one.
struct RaiseStripeBoundRequest {
  static constexpr MessageType kType = MessageType::kRaiseStripeBound;
  using Reply = RaiseStripeBoundReply;

  Capability capability;
  uint32_t bound = 0;
  Duration timeout{};
};

struct TransactionOutcome {
  TransactionNumber transaction = 0;
  std::optional<uint64_t> size;  // Of the file afterwards. Empty if the transaction has aborted.
  // If false, the transaction only added to the file, so a group whose data ends at or below `size`
  // needs no tombstone.
  bool may_be_truncate = true;
  // A lower bound on the time from the prepares until the start of the transaction's last call. It
  // is negative unless that call has joined afterwards.
  Duration join_delay{};
};

// The part of a request between servers that says where it goes.
struct GroupTarget {
  GroupId group = 0;
  FileLayout layout;
  // A server that is not the group's primary passes the request on to it.
  bool may_forward = false;
  Duration timeout{};
};

struct PrepareFileReply {
  uint64_t size = 0;               // What the group adds to the file's size.
  bool is_short_of_space = false;  // Some member is full or nearly so.
};

// The group holds all other requests for the file until it learns the outcome. It fails with
// Refusal::kConditionFailed if the group has finished that transaction, or prepared a later one.
struct PrepareFileRequest {
  static constexpr MessageType kType = MessageType::kPrepareFile;
  using Reply = PrepareFileReply;

  GroupTarget target;
  TransactionNumber transaction = 0;
  // Of the last one that has committed. Any other earlier one that is still prepared has aborted.
  TransactionOutcome previous_outcome;
  bool frees_space = false;  // It may then use more of a full server's reserve.
};

// The reply shows that the group is writable, and no longer has that transaction prepared.
struct FinishFileRequest {
  static constexpr MessageType kType = MessageType::kFinishFile;
  using Reply = EmptyReply;

  GroupTarget target;
  TransactionOutcome outcome;
};

struct GetDataAgeReply {
  ConflictAges ages;     // All are empty if there is no such data.
  Version data_version;  // Of the newest of that data.
};

// Asks a prepared group about the data that a truncate to `size` would cut.
struct GetDataAgeRequest {
  static constexpr MessageType kType = MessageType::kGetDataAge;
  using Reply = GetDataAgeReply;

  GroupTarget target;
  uint64_t size = 0;
};

struct GetFileUseReply {
  bool is_unused = false;      // The group has no record of the file.
  uint64_t max_cut_bytes = 0;  // An upper bound on the bytes in the first index pages past `size`.
  bool is_short_of_space = false;  // As in PrepareFileReply.
  ServerTime server_time;
};

// Asks what a truncate to `size` would do in the group. The reply may be out of date.
struct GetFileUseRequest {
  static constexpr MessageType kType = MessageType::kGetFileUse;
  using Reply = GetFileUseReply;

  GroupTarget target;
  uint64_t size = 0;
};

// Replaces the prepare and the finish of a truncate to 0 bytes in a group that has no record of the
// file. It fails with Refusal::kConditionFailed if the group has one by now.
struct MarkTruncateRequest {
  static constexpr MessageType kType = MessageType::kMarkTruncate;
  using Reply = EmptyReply;

  GroupTarget target;
  Duration call_age{};  // A lower bound on the time since the transaction's last call started.
  // A lower bound on that start, from GetFileUseReply::server_time. It is independent of this
  // request's delay. A server with another clock uses `call_age`.
  ServerTime min_start_time;
};

// A prepared group to the home group. It fails with Refusal::kBusy while the outcome is open.
struct GetOutcomeRequest {
  static constexpr MessageType kType = MessageType::kGetOutcome;
  using Reply = TransactionOutcome;

  GroupTarget target;
  TransactionNumber transaction = 0;
};

}  // namespace ldfs
