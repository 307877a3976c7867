// Splits a call into pieces, and runs them in a bounded window.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "client/file_handle.h"
#include "common/range_list.h"
#include "common/status.h"
#include "protocol/group_partition.h"
#include "runtime/future.h"

namespace ldfs {

// The requests of a call, as partition_by_group() forms them.
class PieceList {
 public:
  // `ranges` are ascending and not empty, and their memory outlives this object.
  PieceList(const FileLayout& layout, std::span<const IoRange> ranges,
            uint64_t max_request_bytes = 0);

  size_t size() const { return pieces_.size(); }
  const RangeList& get_ranges(size_t index) const { return pieces_[index].ranges; }
  ByteRange get_bounds(size_t index) const { return get_ranges(index).get_bounds(); }
  GroupId get_group(size_t index) const { return pieces_[index].request.group; }
  uint64_t count_bytes(size_t index) const { return pieces_[index].request.byte_count; }
  bool fits_window(uint64_t window_bytes) const;
  // Returns the piece's part of each of the call's ranges, in order.
  std::span<const IoRange> get_parts(size_t index) const {
    const GroupPartition::Request& request = pieces_[index].request;
    return std::span(parts_).subspan(request.first_part_index, request.part_count);
  }
  template <typename Visitor>
  void visit_memory(size_t index, Visitor visit) const {
    for (const IoRange& part : get_parts(index)) visit(part);
  }

 private:
  struct Piece {
    RangeList ranges;
    GroupPartition::Request request;
  };

  absl::InlinedVector<IoRange, 2> parts_;
  absl::InlinedVector<Piece, 2> pieces_;
};

// `parts` are some of those of one piece, in order, and at least one.
RangeList make_range_list(std::span<const IoRange> parts);
// Borrows the bytes of `parts`, unless they are too small to be worth sending one by one.
ScatteredPayload make_scattered_payload(std::span<const IoRange> parts);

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
