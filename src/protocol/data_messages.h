// Messages from clients to storage servers.
//
// A primary holds a request while its group changes epoch, is read-only (for a write) or lacks
// credit, for as long as the connection stays open and the request's `timeout` has not passed.
// An error reply is a Refusal, or else the result of the call; the attempt then appended nothing:
//   ESTALE     The write id of an append may have expired from the applied table.
//   ETIMEDOUT  The request's `timeout` passed before it was ordered.
//   EACCES, EINVAL, ENOENT (deleted file), ENOSPC, EIO (no valid copy).
#pragma once

#include <optional>
#include <vector>

#include "common/record.h"
#include "protocol/cluster_map.h"
#include "protocol/conflict.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"
#include "protocol/overhang.h"
#include "protocol/refusal.h"

namespace ldfs {

inline constexpr uint64_t kMaxAppendOffset = kMaxFileSize - (2 * uint64_t{kMaxStripeSize});

struct GroupVersion {
  static constexpr bool kHasFixedLayout = true;

  GroupId group = 0;
  Version version;
};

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
};

struct WriteReply {
  Revision map_revision = 0;
  // The fence of the piece's group, and now and then those of the server's other active groups.
  std::vector<GroupVersion> fences;
  // Empty if the piece is committed.
  std::optional<Conflict> conflict;
  // Of an append, unless its record has been replaced. Of the copy of an overhang, if its range is
  // known to have no hole left.
  std::optional<uint64_t> append_offset;
  Version record_version;  // Unless there is a conflict.
  ServerTime server_time;  // At which the ages in `conflict` hold.
  // For each of the server's active groups, a version that was ordered before the call started.
  std::vector<GroupVersion> requested_fences;
  // The offset of an overhang that appenders no longer find, because this record follows it.
  // Without `may_hide_overhang`, the piece is refused instead, with an empty `conflict`.
  std::optional<uint64_t> hidden_overhang;
};

// What a request requires of its group's FileSize.
struct SizeCondition {
  uint64_t max_size = 0;
  Version newest_tombstone;
};

enum class PayloadSource : uint8_t {
  kRequest,  // In this request; the primary forwards it.
  kTicket,   // Retained with `ticket`. If it is gone, the reply is another conflict.
};

// A request with a signal has the form of a truncate, but appends no record.
enum class TruncateSignal : uint8_t {
  kNone,
  kFinish,  // The truncate with this write id has ended in all groups.
  kWait,    // The reply follows the kFinish of each truncate that the group has applied.
};

// One attempt of a piece, or of a truncate on one group.
template <typename PayloadType>
struct BasicWriteRequest {
  static constexpr MessageType kType = MessageType::kWrite;
  using Reply = WriteReply;

  Capability capability;
  GroupId group = 0;
  // Non-empty and inside one stripe; for a truncate, [size, kMaxFileSize).
  ByteRange range;
  bool is_truncate = false;
  // With the connection's session, the write id.
  uint64_t request_number = 0;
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
  // The request is not repeated after a conflict, so it gets no ticket.
  bool is_conditional = false;
  // Of a conditional piece: a byte above `fence` is no conflict if it equals that of the payload.
  bool accepts_equal_bytes = false;
  bool may_hide_overhang = false;  // The client has tried to move a WriteReply::hidden_overhang.
  TruncateSignal truncate_signal = TruncateSignal::kNone;
  // The piece is one of many, so its record may wait briefly for a batch.
  bool is_bulk = false;
  // Replaces the comparison with `fence`. A piece is then an append: the primary moves `range` up
  // to the end of the group's data, and it may end in the next stripe.
  std::optional<SizeCondition> size_condition;
  // If the payload is that of a ReadOverhangReply. With `size_condition`, the request renews that
  // overhang in its own group: the last byte gets a new record, with which delayed truncates
  // conflict.
  std::optional<OverhangSeal> seal;
  // If not empty, the piece is a RangeList with the bounds `range`.
  RangeTable range_table;
  // Up to kMaxListRanges ascending parts of the piece, which a Conflict describes separately.
  std::vector<ByteRange> compared_ranges;
  PayloadType payload;
};

using WriteRequest = BasicWriteRequest<Payload>;
// What a client sends, without a copy of the application's memory.
using WriteRequestView = BasicWriteRequest<PayloadView>;

// Precedes the replacement of a connection on which an attempt of `write` is unanswered. The
// primary appends no overlapping record of another write until it has appended this one, this
// connection or the epoch ends, or kResendReservationLifetime has passed. It answers with
// Refusal::kConditionFailed if the range has another reservation.
template <typename Write>
struct BasicReserveResendRequest {
  static constexpr MessageType kType = MessageType::kReserveResend;
  using Reply = ReserveResendReply;

  // Unconditional, and with PayloadSource::kTicket.
  Write write;
};

using ReserveResendRequest = BasicReserveResendRequest<WriteRequestView>;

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
};

struct ReadRequest {
  static constexpr MessageType kType = MessageType::kRead;
  using Reply = ReadReply;

  Capability capability;
  ByteRange range;  // Non-empty and inside one stripe.
  Duration timeout{};
  RangeTable range_table;  // As in WriteRequest.
  // The piece is one of many, so it starts no read-ahead unless it is a whole stripe.
  bool is_bulk = false;
};

struct ReadOverhangReply {
  Version newest_tombstone;
  OverhangSeal seal;
  Payload payload;  // Sealed. Empty if there is no overhang.
  Duration age{};   // A lower bound on the time since its append started.
};

struct ReadOverhangRequest {
  static constexpr MessageType kType = MessageType::kReadOverhang;
  using Reply = ReadOverhangReply;

  Capability capability;  // For writing.
  GroupId group = 0;
  uint64_t offset = 0;  // Where a stripe of `group` ends, and one of another group starts.
  uint64_t max_end = kMaxFileSize;  // The reply has no byte from this offset on.
  Duration timeout{};
};

struct GetSizeReply {
  std::vector<FileSize> sizes;  // In the order of the request's `groups`.
};

// Fails as a whole if it fails for one group.
struct GetSizeRequest {
  static constexpr MessageType kType = MessageType::kGetSize;
  using Reply = GetSizeReply;

  Capability capability;
  std::vector<GroupId> groups;
  Duration timeout{};
};

}  // namespace ldfs
