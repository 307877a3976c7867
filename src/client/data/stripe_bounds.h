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

  // Whether data may be written up to `end_offset` without raise_bound().
  bool covers(const FileLayout& layout, uint64_t end_offset) const;
  // Concurrent calls share a request.
  Task<Status> raise_bound(const Capability& capability, uint64_t end_offset, TimePoint deadline);
  void record_bound(const FileLayout& layout, uint32_t bound);

 private:
  uint32_t get_bound(const FileLayout& layout) const;
  Task<StatusOr<EmptyReply>> send_raise(RaiseStripeBoundRequest request, TimePoint deadline);

  Router& router_;
  absl::flat_hash_map<InodeId, uint32_t> bounds_;
  CallCoalescer<std::pair<InodeId, uint32_t>, EmptyReply> raises_;
};

}  // namespace ldfs
