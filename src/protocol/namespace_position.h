#pragma once

#include <cstdint>

#include "common/types.h"

namespace ldfs {

// The revision of every key that precedes the first namespace frame.
inline constexpr Revision kInitialNamespaceRevision = 1;

// The time in which one leader writes the namespace journal. No two takeovers get the same value,
// even if etcd was restored from an old copy between them.
struct NamespaceGeneration {
  static constexpr bool kHasFixedLayout = true;

  uint64_t ballot = 0;  // With which the managers served.
  Revision number = 0;  // The etcd revision that started it.

  auto operator<=>(const NamespaceGeneration&) const = default;
};

// Identifies a prefix of the namespace journal. The default value is the empty prefix. Of the
// positions of a majority of the managers, the highest has every committed frame.
struct NamespacePosition {
  static constexpr bool kHasFixedLayout = true;

  NamespaceGeneration generation;                 // Of the last frame.
  uint64_t offset = 0;                            // The total size of all frames.
  Revision revision = kInitialNamespaceRevision;  // Of the last transaction.

  auto operator<=>(const NamespacePosition&) const = default;
};

}  // namespace ldfs
