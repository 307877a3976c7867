// Executes requests that change no value on any thread, against the leader's cache.
#pragma once

#include <optional>
#include <span>

#include "namespace/keys.h"
#include "namespace/namespace_store.h"
#include "transport/connection.h"

namespace ldfs {

// A file that a request has opened for writing, and its only link at that time.
struct OpenedFile {
  InodeId inode = 0;
  EntryName link;

  bool operator==(const OpenedFile&) const = default;
};

struct ConcurrentResult {
  FrameWriter reply;
  std::optional<OpenedFile> opened_file;
};

// Returns the reply to `frame`, which may be sent only after a round of the journal that starts
// later, and that has committed raise_revisions() for its opened file. Returns nothing if
// NamespaceService must execute the request. The keys of its paths are then in memory, so that the
// main loop does not wait for the disk.
std::optional<ConcurrentResult> try_execute_read(const NamespaceCache& cache,
                                                 const ClusterKey& cluster_key, const Clock& clock,
                                                 const Identity& identity, const Frame& frame);

// Rewrites the inode records of `files`, which invalidates every delayed removal or rename of them.
// Fails with EAGAIN if one has other links by now, or a pending removal. The caller then discards
// the view's writes.
Status raise_revisions(NamespaceView& view, std::span<const OpenedFile> files);

}  // namespace ldfs
