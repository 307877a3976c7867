#pragma once

#include <functional>
#include <span>
#include <string>

#include "protocol/credential.h"

namespace ldfs {

// An open file. No process keeps state for it, so it needs no closing.
struct FileHandle {
  Capability capability;
  std::string path;  // For error messages, which name the inode if it is empty.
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
  Duration timeout = 60s;
  // For a caller in another process. If it returns false, a write or truncate stops with ECANCELED.
  // It is called after the fences are fixed and after each ticket, which gives P5.
  std::function<bool()> is_caller_alive;
};

}  // namespace ldfs
