// A frame is a FrameHeader, a body, and its UncheckedRanges. See docs/internals/wire-format.md.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/checksum.h"
#include "common/codec.h"
#include "common/payload_chunks.h"
#include "common/status.h"
#include "common/types.h"
#include "protocol/message_type.h"
#include "protocol/refusal.h"

namespace ldfs {

// Limits on whole frames, by sender.
inline constexpr size_t kMaxHandshakeFrameSize = 4 * kKiB;
// A stripe, the range table of a list, and the other fields.
inline constexpr size_t kMaxClientFrameSize = kMaxStripeSize + 256 * kKiB;
inline constexpr size_t kMaxServerFrameSize = 64 * kMiB;

// A part of the body that `body_checksum` leaves out: a large Buffer, which has its own checksum.
struct UncheckedRange {
  uint32_t offset = 0;
  uint32_t size = 0;
};

// The receiver of a frame within a process that runs several servers, each with several shards.
struct Destination {
  // Each is the id or index plus 1, or 0 to leave the choice to the process.
  uint16_t server_number = 0;
  uint16_t shard_number = 0;

  static Destination make(ServerId server, std::optional<uint32_t> shard_index = std::nullopt) {
    return {static_cast<uint16_t>(server + 1),
            static_cast<uint16_t>(shard_index ? *shard_index + 1 : 0)};
  }
};

struct FrameHeader {
  uint32_t body_size = 0;
  MessageType type{};
  uint16_t unchecked_range_count = 0;
  uint32_t request_id = 0;
  Destination destination;
  uint32_t body_checksum = 0;  // Also covers the list of unchecked ranges.
  uint32_t header_checksum = 0;

  size_t get_frame_size() const {
    return sizeof(FrameHeader) + body_size + unchecked_range_count * sizeof(UncheckedRange);
  }
  uint32_t compute_header_checksum() const {
    return compute_crc32c(
        {reinterpret_cast<const char*>(this), offsetof(FrameHeader, header_checksum)});
  }
};

static_assert(std::has_unique_object_representations_v<FrameHeader>);

// A received message or request.
struct Frame {
  MessageType type{};
  uint64_t request_id = 0;  // 0 if the sender expects no reply.
  MessageBody body;         // Pass to decode<Message>().
  // Counts against AcceptorOptions::request_memory_bytes until the last copy is dropped.
  std::shared_ptr<void> reservation;
  Destination destination;
  TimePoint arrival_time;
  // Of a write: the result of verify_chunks(), if its payload has been found intact already.
  std::vector<PayloadChunk> verified_chunks;
};

// The body of MessageType::kError. With request id 0 it says why the sender closes the connection.
// Releases before 0.5.0 can decode it only while it has these two fields.
struct ErrorReply {
  int32_t code = 0;  // An errno, or a negated Refusal.
  std::string message;

  static ErrorReply make(const Status& error) {
    const std::optional<Refusal> refusal = find_refusal(error);
    return {refusal ? -static_cast<int32_t>(*refusal) : get_errno(error), get_message(error)};
  }
  Status get_status() const {
    return code > 0 ? make_status(code, message)
                    : make_refusal_status(static_cast<Refusal>(-code), message);
  }
  bool is_valid() const { return code != 0 && code >= -UINT8_MAX; }
};

}  // namespace ldfs
