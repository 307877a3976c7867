// Decides which shards of a disk serve a frame, and how their replies become one.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/any_invocable.h>

#include "transport/frame.h"

namespace ldfs {

class Connection;

struct ShardRoute {
  struct Part {
    uint32_t shard_index = 0;
    MessageBody body;
  };
  // Gets the encoded replies in the order of `parts`, and sends the merged reply.
  using Merger =
      absl::AnyInvocable<void(std::span<const MessageBody>, Connection&, uint64_t request_id)>;

  absl::InlinedVector<Part, 1> parts;
  Merger merge_replies;  // Set if there are several parts.
};

// Fails with EBADMSG if the frame is malformed.
StatusOr<ShardRoute> route_frame(const Frame& frame, uint32_t shard_count);

}  // namespace ldfs
