// A namespace snapshot is the contents of a cache as a stream of checksummed blocks; see
// docs/internals/namespace-format.md. It does not depend on the cache's implementation.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "namespace/cache/namespace_cache.h"

namespace ldfs {

class SnapshotEncoder {
 public:
  // `view` has the contents at `position`.
  SnapshotEncoder(std::unique_ptr<NamespaceReader> view, NamespacePosition position)
      : view_(std::move(view)), position_(position) {}

  bool is_finished() const { return is_finished_; }
  // Returns the next bytes of the stream, at most about 1 MiB.
  StatusOr<std::string> encode_next_block();

 private:
  std::unique_ptr<NamespaceReader> view_;
  NamespacePosition position_;
  std::string next_key_;
  uint32_t checksum_ = 0;  // Of the last block.
  bool is_finished_ = false;
};

// Replaces the contents of a cache. The first intact block clears it, and the last gives it a
// position. The caller syncs it.
class SnapshotLoader {
 public:
  explicit SnapshotLoader(NamespaceCache& cache) : cache_(cache) {}

  bool is_finished() const { return is_finished_; }
  // Takes the stream in parts of any size, and ignores what follows its end. Fails with EBADMSG if
  // it is damaged.
  Status add_bytes(std::string_view bytes);

 private:
  Status load_block(std::string_view body, uint32_t checksum);

  NamespaceCache& cache_;
  std::string undecoded_bytes_;
  uint64_t block_count_ = 0;
  uint32_t checksum_ = 0;  // Of the last block.
  bool is_finished_ = false;
};

}  // namespace ldfs
