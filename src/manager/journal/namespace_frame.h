// The unit of the namespace journal; see docs/internals/managers.md. Caches and servers
// store these structs, so changing one needs a new kNamespaceFrameVersion.
#pragma once

#include <optional>
#include <vector>

#include "common/buffer.h"
#include "protocol/namespace_position.h"
#include "runtime/key_value_store.h"

namespace ldfs {

inline constexpr uint8_t kNamespaceFrameVersion = 1;

struct FrameContents {
  uint8_t version = kNamespaceFrameVersion;
  NamespacePosition predecessor;
  NamespaceGeneration generation;
  Revision revision = 0;  // No transaction up to here has a higher one.
  // The servers had a snapshot, and all frames from there to this offset. Empty if they had not.
  std::optional<uint64_t> stored_offset;
  uint64_t retained_offset = 0;   // A cache keeps the frames from this offset on.
  std::vector<KeyValue> changes;  // Of whole transactions. Revision 0 removes a key.

  bool is_valid() const { return version == kNamespaceFrameVersion; }
};

struct NamespaceFrame {
  FrameContents contents;
  Buffer bytes;  // The compressed encoding, with its size and checksum.

  NamespacePosition get_position() const {
    return {contents.generation, contents.predecessor.offset + bytes.size(), contents.revision};
  }
};

NamespaceFrame encode_frame(FrameContents contents);
// Decodes the frame at the start of `bytes`. Fails with ENODATA if they end before it does, and
// with EBADMSG if it is damaged.
StatusOr<NamespaceFrame> decode_frame(const Buffer& bytes);

}  // namespace ldfs
