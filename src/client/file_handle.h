#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/namespace_messages.h"
#include "runtime/task.h"

namespace ldfs {

class CallStart;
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

inline Status make_stale_write_error() {
  return make_error(ESTALE, "a retry found a write that may have started after this one");
}

// The elements of a list whose bytes, or some of them, were refused with ESTALE.
class RefusedRanges {
 public:
  void add_part(const IoRange& part) { parts_.insert(make_key(part)); }
  bool contains(const IoRange& range) const {
    const Key key = make_key(range);
    const auto part = parts_.lower_bound(key);
    return part != parts_.end() && *part < Key{key.first, range.get_range().end};
  }

 private:
  // The address minus the offset, which all parts of an element share, and the offset.
  using Key = std::pair<uint64_t, uint64_t>;

  static Key make_key(const IoRange& range) {
    return {reinterpret_cast<uintptr_t>(range.bytes.data()) - range.offset, range.offset};
  }

  std::set<Key> parts_;
};

struct IoOptions {
  // Of each piece, from when it enters the call's window.
  Duration timeout = 60s;
  // For a caller in another process. If it returns false, a write or truncate stops with ECANCELED.
  // It is called before each attempt, so after the fences are fixed and after each ticket, which
  // gives P5.
  std::function<bool()> is_caller_alive;
  // Set by Client. Waits until the deadline for the locks without which the caller counts as dead.
  std::function<Task<Status>(TimePoint)> confirm_locks;
  bool are_locks_checked = false;  // For Client's own nested calls.
  // The call is one of many that its caller runs at once, so even a single piece is a bulk piece.
  bool is_bulk = false;
  // For a read: the file ends at the result of Client::get_min_size().
  bool ignores_lost_groups = false;
  // For Client::write(): the CRC32C of its data, which saves that work if it is one piece. If it is
  // wrong, that call fails with EIO.
  std::optional<uint32_t> checksum;
  // For Client::read(): gets the pieces that arrive as one payload. The caller finishes them, and
  // repeats the call without this option if one is corrupt.
  std::vector<DeferredCopy>* deferred_copies = nullptr;
  // For a write or truncate whose call has started earlier, from Client::record_call_start().
  CallStart* call_start = nullptr;
  // For Client::write_list(): gets the ranges that fail with ESTALE. They then fail neither the
  // call nor the other ranges of their pieces.
  RefusedRanges* refused_ranges = nullptr;
};

}  // namespace ldfs
