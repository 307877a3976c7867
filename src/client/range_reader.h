#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "client/pieces.h"
#include "client/size_querier.h"

namespace ldfs {

// One read call. A hole counts as zeros only if the file was known to extend past it before or when
// it was read. Otherwise its whole piece is read again, so that each piece stays atomic (P6, W11).
class RangeReader {
 public:
  // `ranges` are ascending and not empty.
  RangeReader(Router& router, SizeQuerier& sizes, const Capability& capability,
              std::span<const IoRange> ranges, const IoOptions& options);

  // Returns the size of the file if that ends the read early, or else kMaxFileSize.
  Task<StatusOr<uint64_t>> read_ranges();

 private:
  struct PieceState {
    // The destination holds the piece's bytes below this offset.
    uint64_t valid_end = 0;
    bool is_read = false;
  };

  // Fills the destination up to `known_size_`, unless it sets `is_truncated_`.
  Task<Status> read_until_consistent();
  Task<Status> query_size();
  bool needs_read(size_t index) const;
  Task<Status> read_piece(size_t index);
  // Returns true if it has added the whole piece to `deferred_copies_`.
  bool try_defer_copy(size_t index, const ReadReply& reply);
  // Runs on any loop, and returns the `valid_end` of the piece.
  StatusOr<uint64_t> copy_reply(size_t index, const ReadReply& reply,
                                uint64_t size_before_read) const;
  void record_tombstone(GroupId group, Version tombstone);

  Router& router_;
  SizeQuerier& sizes_;
  const Capability& capability_;
  uint64_t end_offset_;
  Duration timeout_;
  PieceList pieces_;
  bool is_bulk_;
  std::vector<DeferredCopy>* deferred_copies_;
  absl::InlinedVector<TimePoint, 2> deadlines_;  // Of the pieces that have entered the window.
  absl::InlinedVector<PieceState, 2> states_;
  absl::flat_hash_map<GroupId, Version> tombstones_;  // From the first reply about each group.
  uint64_t known_size_ = 0;                           // The highest size that any reply has shown.
  bool is_truncated_ = false;  // A tombstone arrived between two replies about one group.
};

}  // namespace ldfs
