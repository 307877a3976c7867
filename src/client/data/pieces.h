// Splits a call into pieces, and runs them in a bounded window.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "client/file_handle.h"
#include "common/range_list.h"
#include "common/status.h"
#include "protocol/layout.h"
#include "runtime/future.h"

namespace ldfs {

// The parts of a call that are one request each, in offset order: the ranges within one stripe, up
// to kMaxListRanges of them.
class PieceList {
 public:
  // `ranges` are ascending and not empty, and outlive this object.
  PieceList(const FileLayout& layout, std::span<const IoRange> ranges);

  size_t size() const { return pieces_.size(); }
  const RangeList& get_ranges(size_t index) const { return pieces_[index].ranges; }
  ByteRange get_bounds(size_t index) const { return get_ranges(index).get_bounds(); }
  GroupId get_group(size_t index) const { return locate_group(layout_, get_bounds(index).begin); }
  // Calls `visit` with each part of the call's ranges that belongs to the piece, in order.
  template <typename Visitor>
  void visit_memory(size_t index, Visitor visit) const {
    for (const IoRange& range : ranges_.subspan(pieces_[index].first_range_index)) {
      const ByteRange part = range.get_range().intersect(get_bounds(index));
      if (part.empty()) break;
      visit(IoRange{part.begin, range.bytes.subspan(part.begin - range.offset, part.size())});
    }
  }
  // Returns the bytes of the piece, which are borrowed if they are contiguous in memory.
  BufferView gather_bytes(size_t index) const;
  uint64_t count_bytes(size_t index) const { return get_ranges(index).count_bytes(); }

 private:
  struct Piece {
    RangeList ranges;
    size_t first_range_index = 0;
  };

  FileLayout layout_;
  std::span<const IoRange> ranges_;
  absl::InlinedVector<Piece, 2> pieces_;
};

// A record that crosses the end of a stripe has this many pieces. Those of a longer call are bulk
// pieces, which favour throughput over latency.
inline constexpr size_t kMaxLonePieces = 2;
// So is each piece of a write with this many bytes: one from each rank would fill the queues.
inline constexpr uint64_t kMinBulkWriteBytes = 256 * kKiB;

// Limits the number of small operations in a window.
inline constexpr uint64_t kMinOperationBytes = 32 * kKiB;

// Counts the bytes of the operations in a call's window.
class WindowUsage {
 public:
  explicit WindowUsage(uint64_t window_bytes) : window_bytes_(window_bytes) {}

  bool empty() const { return used_bytes_ == 0; }
  // An operation of any size fits an empty window.
  bool has_room(uint64_t byte_count) const {
    return empty() || used_bytes_ + get_cost(byte_count) <= window_bytes_;
  }
  void add_operation(uint64_t byte_count) { used_bytes_ += get_cost(byte_count); }
  void remove_operation(uint64_t byte_count) { used_bytes_ -= get_cost(byte_count); }
  void clear() { used_bytes_ = 0; }

 private:
  static uint64_t get_cost(uint64_t byte_count) { return std::max(byte_count, kMinOperationBytes); }

  uint64_t window_bytes_;
  uint64_t used_bytes_ = 0;
};

// Operations with the indexes in [0, count).
struct WindowedOperations {
  size_t count = 0;
  absl::FunctionRef<uint64_t(size_t)> count_bytes;
  absl::FunctionRef<Task<Status>(size_t)> run_operation;
};

// Starts each operation, in order, once it is alone or the running ones leave room for it in
// `window_bytes`. After an error it starts no more, waits for the running ones, and returns that
// error. Await it in the same expression.
Task<Status> run_in_window(Clock& clock, uint64_t window_bytes, WindowedOperations operations);

}  // namespace ldfs
