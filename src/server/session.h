#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "common/range_list.h"
#include "protocol/credential.h"
#include "server/session_connection.h"

namespace ldfs {

// A shard's state of an accepted connection. Requests in progress keep it alive after the
// connection has closed.
struct Session {
  uint64_t id = 0;
  std::shared_ptr<SessionConnection> connection;
  // When a reply last carried the fences of all groups.
  TimePoint fence_time;
  // The requests that are running as coroutines.
  size_t request_count = 0;
  uint64_t manager_ballot = 0;  // From the last GetPositionsRequest.
  absl::flat_hash_map<InodeId, Capability> verified_capabilities;
};

enum class Access : uint8_t { kSize, kRead, kWrite };

// Fails with EACCES unless `capability` is genuine, belongs to `session` and grants `access`.
Status check_access(const ClusterKey& cluster_key, Session& session, const Capability& capability,
                    Access access);
// Fails with EINVAL unless `ranges` is valid, non-empty and inside one stripe.
Status check_piece_ranges(const FileLayout& layout, const RangeList& ranges);
// Limits a duration from a client, so that time arithmetic cannot overflow.
Duration clamp_duration(Duration duration);

}  // namespace ldfs
