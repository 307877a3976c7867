// Flow control of the pieces of long calls. A client keeps them until their server grants a batch.
// Grants affect only speed: a server also serves a piece that has none.
#pragma once

#include <cstdint>

#include "common/types.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"

namespace ldfs {

struct Grant {
  // Covers the connection's next read requests, or write requests, to that server. It may exceed
  // the announced count, for the pieces that have come meanwhile. After 0, the client asks again.
  uint32_t piece_count = 0;
  // Of the last map that took a primary role from the server. A client with older routes updates
  // them first, because a batch that the server refuses still occupies its network.
  Revision handover_revision = 0;
  // The server has just had a request of another job with Capability::is_job_blocked.
  bool has_blocked_job = false;
  // For how long the server has held the request. The rest of its round trip was the network's.
  Duration queue_time{};
};

// To the clients that wait for a grant, whose pieces would otherwise stay in the former primary's
// queue until their turn.
struct HandoverNotice {
  static constexpr MessageType kType = MessageType::kHandoverNotice;

  Revision handover_revision = 0;
};

// To the sender of a request without a grant, whose job has taken more than its share while other
// jobs waited. The job's next calls on that client are bulk calls, however short they are.
struct ShareNotice {
  static constexpr MessageType kType = MessageType::kShareNotice;

  JobId job = 0;
};

// Ends the connection's previous grant of that kind and job from that server. At most one of each
// kind and job may be unanswered.
struct RequestGrant {
  static constexpr MessageType kType = MessageType::kRequestGrant;
  using Reply = Grant;

  // Of all waiting pieces.
  uint32_t piece_count = 0;
  uint64_t byte_count = 0;
  bool is_read = false;
  JobId job = 0;
  // A recent Grant of any server has said so. The blocked job may go to this server next.
  bool has_blocked_job = false;

  bool is_valid() const { return piece_count > 0; }
};

}  // namespace ldfs
