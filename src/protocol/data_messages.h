// Messages from clients to storage servers.
//
// A primary holds a request while its file is in a transaction, or its group changes epoch, is
// read-only (for a write) or lacks credit, for as long as the connection stays open and the
// request's `timeout` has not passed. An error reply is a Refusal, or else the result of the call;
// the attempt then appended nothing:
//   ESTALE     The write id of an append may have expired from the applied table.
//   ETIMEDOUT  The request's `timeout` passed before it was ordered.
//   EACCES, EINVAL, ENOENT (deleted file), ENOSPC, EDQUOT, EIO (no valid copy).
#pragma once

#include <optional>
#include <vector>

#include "common/record.h"
#include "protocol/cluster_map.h"
#include "protocol/conflict.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"
#include "protocol/refusal.h"
#include "protocol/shadow_reference.h"
#include "protocol/transaction_messages.h"

namespace ldfs {

inline constexpr uint64_t kMaxAppendOffset = kMaxFileSize - (2 * uint64_t{kMaxStripeSize});

struct GetFencesReply {
  Revision map_revision = 0;
  // One for each group of which the server is the active primary.
  std::vector<GroupVersion> fences;
  ServerTime server_time;
};

struct GetFencesRequest {
  static constexpr MessageType kType = MessageType::kGetFences;
  using Reply = GetFencesReply;

  std::string padding;  // If there is any, the server sends this message back before its reply.
};

// Servers answer once their map is newer than `known_revision`, or after `max_wait`. Managers
// answer at once.
struct GetRoutesRequest {
  static constexpr MessageType kType = MessageType::kGetRoutes;
  using Reply = RouteDelta;

  Revision known_revision = 0;
  Duration max_wait{};
  GroupStall longest_stall;  // For `ldfs status`.
  // A random number. If it is set, a manager answers as ClusterMap::get_routes_or_sources().
  std::optional<uint64_t> source_seed;
};

struct WriteReply {
  Revision map_revision = 0;
  // The fence of the piece's group, and now and then those of the server's other active groups.
  std::vector<GroupVersion> fences;
  // Empty if the piece is committed.
  std::optional<Conflict> conflict;
  Version record_version;  // Unless there is a conflict.
  ServerTime server_time;  // At which the ages in `conflict` hold.
  // For each of the server's active groups, a version that was ordered before the call started.
  std::vector<GroupVersion> requested_fences;
  Duration known_update_time{};  // As in Capability, but known to the server.
};

enum class PayloadSource : uint8_t {
  kRequest,  // In this request; the primary forwards it.
  kTicket,   // Retained with `ticket`. If it is gone, the reply is another conflict.
};

// One attempt of a piece.
template <typename PayloadType>
struct BasicWriteRequest {
  static constexpr MessageType kType = MessageType::kWrite;
  using Reply = WriteReply;

  Capability capability;
  GroupId group = 0;
  // Above 1, the request combines that many pieces, and fails with Refusal::kConditionFailed
  // instead of a conflict.
  uint32_t piece_count = 1;
  ByteRange range;  // Non-empty. Each range of the piece is inside one stripe of `group`.
  // With the connection's session, the write id.
  uint64_t request_number = 0;
  // If not 0, the number of a combined request that included this piece. Its record is the piece's.
  uint64_t combined_number = 0;
  // The session has finished, and will never resend, all requests with a lower number.
  uint64_t low_water_mark = 0;
  Version fence;
  uint64_t ticket = 0;  // 0 means none.
  // The attempt passes other tickets, and `ticket` permits it no record above `fence`.
  bool requires_fence = false;
  uint32_t conflict_count = 0;
  bool has_unanswered_attempt = false;
  Duration timeout{};  // Until the call fails.
  WriteTiming timing;
  PayloadSource payload_source = PayloadSource::kRequest;
  // A byte above `fence` is no conflict if it equals that of the payload. The request is not
  // repeated after a conflict, so it gets no ticket.
  bool accepts_equal_bytes = false;
  // The piece is one of many, so its record may wait briefly for a batch.
  bool is_bulk = false;
  // If not empty, the piece is a RangeList with the bounds `range`.
  RangeTable range_table;
  // Up to kMaxListRanges ascending parts of the piece, which a Conflict describes separately.
  std::vector<ByteRange> compared_ranges;
  PayloadType payload;
};

inline constexpr uint32_t kMaxCombinedPieces = 128;

// The first fields of a BasicWriteRequest, which suffice to select its shard and to count it.
struct WriteRequestPrefix {
  Buffer encoded_capability;  // A struct has the same size prefix as a Buffer.
  GroupId group = 0;
  uint32_t piece_count = 1;
};

using WriteRequest = BasicWriteRequest<Payload>;
// What a client sends, without a copy of the application's memory.
using WriteRequestView = BasicWriteRequest<ScatteredPayload>;

// Precedes the replacement of a connection on which an attempt of `write` is unanswered. The
// primary appends no overlapping record of another write until it has appended this one, this
// connection or the epoch ends, or kResendReservationLifetime has passed. It answers with
// Refusal::kConditionFailed if the range has another reservation.
template <typename Write>
struct BasicReserveResendRequest {
  static constexpr MessageType kType = MessageType::kReserveResend;
  using Reply = ReserveResendReply;

  // Without `accepts_equal_bytes`, and with PayloadSource::kTicket.
  Write write;
};

using ReserveResendRequest = BasicReserveResendRequest<WriteRequestView>;

struct AppendCondition {
  TransactionNumber generation = 0;  // Of the size query. The group must have no later one.
  uint64_t max_offset = 0;           // At which the record still ends in its stripe.
};

struct AppendRecordReply {
  uint64_t offset = 0;
};

// Appends a record to the last stripe. The primary moves it past the records that others have
// appended there since the size query. Any other change gives Refusal::kConditionFailed, as does a
// new epoch or a read with `fills_holes` since `fence`.
template <typename PayloadType>
struct BasicAppendRecordRequest {
  static constexpr MessageType kType = MessageType::kAppendRecord;
  using Reply = AppendRecordReply;

  Capability capability;
  uint64_t offset = 0;  // The result of the size query.
  AppendCondition condition;
  // The call owns one number for each possible offset. The record's write id has that of its
  // offset.
  uint64_t request_number = 0;
  // These four are as in WriteRequest.
  uint64_t low_water_mark = 0;
  Version fence;
  bool has_unanswered_attempt = false;
  Duration timeout{};
  PayloadType payload;
};

using AppendRecordRequest = BasicAppendRecordRequest<Payload>;
using AppendRecordRequestView = BasicAppendRecordRequest<PayloadView>;

// Writes one piece of the record of a ResizeProposal. It stays invisible until the transaction
// ends, and gives Refusal::kConditionFailed afterwards.
template <typename PayloadType>
struct BasicStageAppendRequest {
  static constexpr MessageType kType = MessageType::kStageAppend;
  using Reply = AppendRecordReply;

  Capability capability;
  uint64_t offset = 0;
  TransactionNumber transaction = 0;
  Duration timeout{};
  PayloadType payload;
};

using StageAppendRequest = BasicStageAppendRequest<Payload>;
using StageAppendRequestView = BasicStageAppendRequest<PayloadView>;

struct ReadFragment {
  // For a list, the begin of its bounds plus the position in its stream of bytes.
  uint64_t offset = 0;
  Payload payload;
};

struct ReadReply {
  Revision map_revision = 0;
  Version fence;
  FileSize file_size;
  std::vector<ReadFragment> fragments;  // Sorted. The gaps are holes.
  // If not 0, this many bytes from the start of the piece have preceded the reply in a frame of
  // MessageType::kReplyData, and there are no `fragments`.
  uint32_t data_size = 0;
  // The parts of the piece that `shadow` has, in the offsets of ReadFragment, and sorted. The data
  // above has zeros or a gap there.
  std::vector<ByteRange> encoded_ranges;
  ShadowReference shadow;
  ServerTime arrival_time;  // Of the request.
};

struct ReadRequest {
  static constexpr MessageType kType = MessageType::kRead;
  using Reply = ReadReply;

  Capability capability;
  ByteRange range;  // As in WriteRequest.
  Duration timeout{};
  RangeTable range_table;  // As in WriteRequest.
  // The piece is one of many, so it starts no read-ahead unless it is a whole stripe.
  bool is_bulk = false;
  // The client has queried the size, and returns zeros past the end of the group's data. Only the
  // primary serves such a read, and it then refuses the appends of earlier size queries.
  bool fills_holes = false;
  bool accepts_reply_data = false;  // See ReadReply::data_size.
  // Whole chunks may leave with their stored checksums, unverified. After a mismatch the client
  // asks again without this flag, and the server then repairs them. A damaged chunk can hold bytes
  // of another file, so the server ignores the flag from a credential of Role::kUser.
  bool accepts_unverified_data = false;
  // Since the start of the call. It only limits how long a bulk piece may wait for a batch.
  Duration elapsed{};
  // The `arrival_time` of a request that the client sent after the start of this piece. Any later
  // confirmation of the epoch is valid for the piece, whatever the rates of the clocks.
  std::optional<ServerTime> max_start_time;
};

struct GroupSize {
  FileSize file_size;
  TransactionNumber generation = 0;  // The last transaction that the group has committed.
  uint32_t stripe_bound = 0;         // Valid in the home group.
  bool ends_with_append = false;     // An AppendRecordRequest has written the last byte.
  Version fence;
  // The next two are set only for `is_unconfirmed`. The epoch in which the server is an active
  // member, or 0 if it has no answer for the group.
  Epoch epoch = 0;
  // Set by the primary, which alone reports a size. That is valid if all of these report `epoch`.
  std::optional<std::vector<ServerId>> backups;
  // For `counts_bytes`: the bytes that are no holes, or kMaxFileSize while too many have just
  // changed. It is counted after `file_size`.
  uint64_t allocated_bytes = 0;
};

struct GetSizeReply {
  std::vector<GroupSize> sizes;  // In the order of the request's `groups`.
};

// Fails as a whole if it fails for one group.
struct GetSizeRequest {
  static constexpr MessageType kType = MessageType::kGetSize;
  using Reply = GetSizeReply;

  Capability capability;
  std::vector<GroupId> groups;
  Duration timeout{};
  // The client asks all members of each group, so they need not ask each other for their epochs.
  // The server waits for nothing, and no group fails the request.
  bool is_unconfirmed = false;
  bool counts_bytes = false;
};

}  // namespace ldfs
