// Flow control of the pieces of long calls. A client keeps them until their server grants a batch.
// Grants affect only speed: a server also serves a piece that has none.
#pragma once

#include <cstdint>

#include "common/types.h"
#include "protocol/message_type.h"

namespace ldfs {

struct Grant {
  // Covers the connection's next read requests, or write requests, to that server. It may exceed
  // the announced count, for the pieces that have come meanwhile. After 0, the client asks again.
  uint32_t piece_count = 0;
  // Of the last map that took a primary role from the server. A client with older routes updates
  // them first, because a batch that the server refuses still occupies its network.
  Revision handover_revision = 0;
};

// To the clients that wait for a grant, whose pieces would otherwise stay in the former primary's
// queue until their turn.
struct HandoverNotice {
  static constexpr MessageType kType = MessageType::kHandoverNotice;

  Revision handover_revision = 0;
};

// Ends the connection's previous grant of that kind from that server. At most one of each kind may
// be unanswered.
struct RequestGrant {
  static constexpr MessageType kType = MessageType::kRequestGrant;
  using Reply = Grant;

  // Of all waiting pieces.
  uint32_t piece_count = 0;
  uint64_t byte_count = 0;
  bool is_read = false;

  bool is_valid() const { return piece_count > 0; }
};

}  // namespace ldfs
