#pragma once

#include <absl/container/inlined_vector.h>

#include "client/data/pieces.h"
#include "client/data/size_querier.h"

namespace ldfs {

// One read call. A hole counts as zeros only if the size in its own reply covers it, or if a size
// query between two replies with the same tombstone does. Otherwise its whole piece is read again,
// so that each piece stays atomic (P6, W11).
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
    std::optional<Version> tombstone;  // Of its group, in the last reply.
    bool precedes_size_query = false;  // Whether a reply with that tombstone did.
    bool was_above_bound = false;      // Its group was not part of the last size query.
  };

  TimePoint compute_deadline() const;
  Task<Status> query_size();
  bool needs_read(size_t index) const;
  Task<Status> read_piece(size_t index);
  // Returns whether the last size query still holds for the piece.
  bool update_tombstone(size_t index, const FileSize& file_size);
  void finish_piece(size_t index, ServerId server, const ReadReply& reply, uint64_t valid_end);
  // Returns true if it has added the whole piece to `deferred_copies_`.
  bool try_defer_copy(size_t index, const ReadReply& reply);
  // Runs on any loop, and returns the `valid_end` of the piece.
  StatusOr<uint64_t> copy_reply(size_t index, const ReadReply& reply,
                                uint64_t size_before_read) const;
  void discard_piece(size_t index);

  Router& router_;
  SizeQuerier& sizes_;
  const Capability& capability_;
  uint64_t end_offset_;
  Duration timeout_;
  std::optional<TimePoint> call_deadline_;
  PieceList pieces_;
  bool is_bulk_;
  bool ignores_lost_groups_;
  std::vector<DeferredCopy>* deferred_copies_;
  absl::InlinedVector<PieceState, 2> states_;
  uint64_t known_size_ = 0;  // The highest size in the last query and the replies since.
};

}  // namespace ldfs
