#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/namespace_messages.h"

namespace ldfs {

struct DeferredCopy;
struct FileDescription;

// An open file. Destroying its last copy, on the thread of its client, closes it.
struct FileHandle {
  Capability capability;
  std::string path;  // For error messages, which name the inode if it is empty.
  std::shared_ptr<FileDescription> description;  // Null in a handle that only has a capability.
  bool appends = false;   // Client::write() ignores its offset, as pwrite(2) does with O_APPEND.
  Attributes attributes;  // As of the open.
};

// One element of a list call. A write does not modify `bytes`.
struct IoRange {
  uint64_t offset = 0;
  std::span<char> bytes;

  ByteRange get_range() const { return {offset, offset + bytes.size()}; }
  size_t count_bytes_below(uint64_t end_offset) const {
    return std::min(bytes.size(), end_offset - std::min(offset, end_offset));
  }
};

inline IoRange make_write_range(std::string_view data, uint64_t offset) {
  return {offset, {const_cast<char*>(data.data()), data.size()}};
}

struct IoOptions {
  // Of each piece, from when it enters the call's window.
  Duration timeout = 60s;
  // For a caller in another process. If it returns false, a write or truncate stops with ECANCELED.
  // It is called before each attempt, so after the fences are fixed and after each ticket, which
  // gives P5.
  std::function<bool()> is_caller_alive;
  bool are_locks_checked = false;  // For Client's own nested calls.
  // The call is one of many that its caller runs at once, so even a single piece is a bulk piece.
  bool is_bulk = false;
  // For Client::write(): the CRC32C of its data, which saves that work if it is one piece. If it is
  // wrong, that call fails with EIO.
  std::optional<uint32_t> checksum;
  // For Client::read(): gets the pieces that arrive as one payload. The caller finishes them, and
  // repeats the call without this option if one is corrupt.
  std::vector<DeferredCopy>* deferred_copies = nullptr;
};

}  // namespace ldfs
