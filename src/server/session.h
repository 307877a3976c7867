#pragma once

#include <memory>

#include "common/range_list.h"
#include "protocol/credential.h"
#include "server/capability_cache.h"
#include "server/session_connection.h"

namespace ldfs {

// A shard's state of an accepted connection. Requests in progress keep it alive after the
// connection has closed.
struct Session {
  uint64_t id = 0;
  std::shared_ptr<SessionConnection> connection;
  CapabilityCache& capabilities;  // Of the shard.
  // When a reply last carried the fences of all groups.
  TimePoint fence_time;
  // The `first_request_number` and `min_start_time` of the last call that got `requested_fences`.
  std::optional<std::pair<uint64_t, Duration>> fenced_call;
  // The requests that are running as coroutines.
  size_t request_count = 0;
  uint64_t manager_ballot = 0;  // From the last GetPositionsRequest.
};

enum class Access : uint8_t { kSize, kRead, kWrite };

// Fails with EACCES unless `capability` is genuine, belongs to `session` and grants `access`.
Status check_access(const ClusterKey& cluster_key, Session& session, const Capability& capability,
                    Access access);
// Fails with EINVAL unless `ranges` is valid and non-empty, each range is inside one stripe, and
// those stripes are of one group.
Status check_piece_ranges(const FileLayout& layout, const RangeList& ranges);
// Limits a duration from a client, so that time arithmetic cannot overflow.
Duration clamp_duration(Duration duration);

}  // namespace ldfs
