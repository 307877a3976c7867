// A client that cannot reach a server tunnels that connection through another server. The relay
// passes bytes on, and the handshake runs from end to end. A connection carries one tunnel, and
// either ends with the other.
#pragma once

#include "common/buffer.h"
#include "common/types.h"
#include "protocol/message_type.h"

namespace ldfs {

// The limits on the size of one chunk, and on a tunnel's unanswered requests of each direction.
inline constexpr size_t kMaxRelayChunkSize = 128 * kKiB;
inline constexpr size_t kMaxRelayChunkCount = 8;

struct OpenRelayRequest {
  static constexpr MessageType kType = MessageType::kOpenRelay;
  using Reply = EmptyReply;

  ServerId server = 0;
};

// Answered once the relay's kernel has accepted the bytes.
struct WriteRelayRequest {
  static constexpr MessageType kType = MessageType::kWriteRelay;
  using Reply = EmptyReply;

  Buffer bytes;
};

struct ReadRelayReply {
  Buffer bytes;
};

// Answered once the server has sent bytes.
struct ReadRelayRequest {
  static constexpr MessageType kType = MessageType::kReadRelay;
  using Reply = ReadRelayReply;
};

}  // namespace ldfs
