#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/call_coalescer.h"
#include "client/routing/router.h"

namespace ldfs {

// What a client knows about the stripe bounds of files; see protocol/layout.h. A bound never
// decreases, so no entry goes stale.
class StripeBounds {
 public:
  explicit StripeBounds(Router& router) : router_(router), raises_(router.get_clock()) {}

  uint32_t get_bound(const FileLayout& layout) const;
  // Whether data may be written up to `end_offset` without raise_bound().
  bool covers(const FileLayout& layout, uint64_t end_offset) const;
  // Concurrent calls share a request.
  Task<Status> raise_bound(const Capability& capability, uint64_t end_offset, TimePoint deadline);
  // Returns a bound that is no older than `start_time`.
  Task<StatusOr<uint32_t>> query_bound(const Capability& capability, TimePoint start_time,
                                       TimePoint deadline);
  void record_bound(const FileLayout& layout, uint32_t bound);

 private:
  using Result = StatusOr<RaiseStripeBoundReply>;
  // The queries of the file that was opened last, so that a node's ranks share them.
  struct Queries {
    InodeId inode = 0;
    TimePoint required_time;                 // The latest `start_time` of a caller.
    std::optional<TimePoint> answered_time;  // When the last answered query was sent.
  };

  Task<Result> share_request(const RaiseStripeBoundRequest& request, TimePoint deadline);
  Task<Result> send_request(RaiseStripeBoundRequest request, TimePoint deadline);
  Task<Result> send_query(RaiseStripeBoundRequest request, TimePoint deadline);
  // Sets `result` once a backup of the home group confirms the bound of `request`.
  Task<> poll_backups(RaiseStripeBoundRequest request, Future<Result> result);

  Router& router_;
  absl::flat_hash_map<InodeId, uint32_t> bounds_;
  Queries queries_;
  CallCoalescer<std::pair<InodeId, uint32_t>, RaiseStripeBoundReply> raises_;
};

}  // namespace ldfs
