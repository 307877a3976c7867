#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "manager/journal/namespace_frame.h"
#include "namespace/cache/snapshot_format.h"

namespace ldfs {

// Applies frames to a cache, and keeps the last ones in it, under keys that no snapshot includes. A
// leader sends them to the managers and servers that lack them.
class FrameCache {
 public:
  explicit FrameCache(NamespaceCache& cache) : cache_(cache) {}

  NamespaceCache& get_cache() { return cache_; }
  std::optional<NamespacePosition> get_position() const { return cache_.get_position(); }

  // Fails with ERANGE unless `frame` continues the position.
  Status apply_frame(NamespaceFrame frame);
  // Returns the frames from `offset` on, until they have `max_bytes`. Fails with ERANGE if no
  // retained frame starts there.
  StatusOr<std::vector<Buffer>> read_frames(uint64_t offset, uint64_t max_bytes) const;
  // Fails with ERANGE if no frame has followed the loading of a snapshot.
  StatusOr<NamespaceFrame> read_last_frame() const;
  // The cache must have a position.
  std::shared_ptr<SnapshotEncoder> start_snapshot();
  // As SnapshotEncoder::encode_next_block(), without blocking the event loop.
  Task<StatusOr<std::string>> encode_next_block(std::shared_ptr<SnapshotEncoder> encoder);

  // A cache is *partial* from the start of a replay that it is known to need, until its end. Its
  // position then says nothing about how recent the manager's data is.
  bool is_partial() const;
  Status set_partial(bool is_partial);

 private:
  Status load_end_offsets();

  NamespaceCache& cache_;
  // Of the retained frames. It may have further ones after the cache was cleared.
  std::optional<absl::btree_set<uint64_t>> end_offsets_;
};

// Returns whether the first of `frames`, which is not empty, continues `position`.
bool continues_position(const std::vector<Buffer>& frames, const NamespacePosition& position);

}  // namespace ldfs
