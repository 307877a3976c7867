#pragma once

#include <span>

#include "common/checksum.h"

namespace ldfs {

// A piece of a read that has been neither verified nor copied; see IoOptions::deferred_copies.
struct DeferredCopy {
  Payload payload;
  std::span<char> destination;  // Has the size of `payload`.

  // Runs on any thread. Returns false, and copies nothing, if the payload is corrupt.
  [[nodiscard]] bool verify_and_copy() const {
    if (!payload.has_valid_checksum()) return false;
    payload.data.view().copy(destination.data(), destination.size());
    return true;
  }
};

}  // namespace ldfs
