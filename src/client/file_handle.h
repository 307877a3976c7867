#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/namespace_messages.h"
#include "runtime/task.h"

namespace ldfs {

class CallStart;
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
  // For a write: the CRC32C of `bytes`, which saves that work if they are in one stripe. If it is
  // wrong, the request that has them fails with EIO.
  std::optional<uint32_t> checksum;

  ByteRange get_range() const { return {offset, offset + bytes.size()}; }
  // `range` is within get_range().
  IoRange slice(ByteRange range) const {
    if (range.size() == bytes.size()) return *this;
    return {range.begin, bytes.subspan(range.begin - offset, range.size())};
  }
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

// The errors of the elements of a list whose bytes, or some of them, have failed.
class RangeErrors {
 public:
  void add_part(const IoRange& part, const Status& error) {
    errors_.emplace(make_key(part), error);
    if (get_errno(error) == ETIMEDOUT) timeout_error_ = error;
  }
  bool empty() const { return errors_.empty(); }
  // Returns the error of the first part of `range` that has one, or else success.
  Status find_error(const IoRange& range) const {
    const Key key = make_key(range);
    const auto part = errors_.lower_bound(key);
    const bool is_found =
        part != errors_.end() && part->first < Key{key.first, range.get_range().end};
    return is_found ? part->second : OkStatus();
  }
  // Forgets the errors of `range`.
  void remove_range(const IoRange& range) {
    const Key key = make_key(range);
    errors_.erase(errors_.lower_bound(key),
                  errors_.lower_bound({key.first, range.get_range().end}));
    if (errors_.empty()) timeout_error_ = OkStatus();
  }
  // Is success unless some part has timed out.
  const Status& get_timeout_error() const { return timeout_error_; }

 private:
  // The address minus the offset, which all parts of an element share, and the offset.
  using Key = std::pair<uint64_t, uint64_t>;

  static Key make_key(const IoRange& range) {
    return {reinterpret_cast<uintptr_t>(range.bytes.data()) - range.offset, range.offset};
  }

  std::map<Key, Status> errors_;
  Status timeout_error_;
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
  // For a truncate by name. It runs while the transaction holds the file, before any byte is cut.
  // An error ends the call. So no read can follow a rename of the file and precede the truncate.
  std::function<Task<Status>(TimePoint)> verify_name;
  bool are_locks_checked = false;  // For Client's own nested calls.
  // The call is one of many that its caller runs at once, so even a single piece is a bulk piece.
  bool is_bulk = false;
  // For a write: calls for adjacent ranges start in the same iteration, and should share requests.
  bool has_neighbors = false;
  // For a read: the list has the ranges of this many calls, and gets the windows of all of them.
  size_t merged_call_count = 1;
  // For a read: the file ends at the result of Client::get_min_size().
  bool ignores_lost_groups = false;
  // For Client::write(): as in IoRange.
  std::optional<uint32_t> checksum;
  // For a write or truncate whose call has started earlier, from Client::record_call_start().
  CallStart* call_start = nullptr;
  // For a list: gets the error of each request, which then does not end the call.
  // ESTALE is only for the overtaken ranges. After an ETIMEDOUT, no further request is sent.
  RangeErrors* range_errors = nullptr;
  // For a write: a stripe bound of the file that another client knows. This call needs the home
  // group only beyond it.
  uint32_t stripe_bound = 0;
  // For Client::get_size(): gets the bytes that are no holes. It is never too low.
  uint64_t* allocated_bytes = nullptr;
};

}  // namespace ldfs
