#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include "client/data/pieces.h"
#include "client/data/read_scheduler.h"
#include "client/data/shared_reads.h"
#include "client/data/size_querier.h"

namespace ldfs {

// One read call. A hole counts as zeros only if the size in its own reply covers it, or if a size
// query between two replies with the same tombstone does. Otherwise its whole piece is read again,
// so that each piece stays atomic (P6, W11).
class RangeReader {
 public:
  // `ranges` are ascending and not empty. `timeout` replaces that of `options`.
  RangeReader(Router& router, SharedReads& shared_reads, SizeQuerier& sizes,
              const Capability& capability, std::span<const IoRange> ranges,
              const IoOptions& options, Duration timeout);

  // Returns the size of the file if that ends the read early, or else kMaxFileSize.
  Task<StatusOr<uint64_t>> read_ranges();

 private:
  struct PieceState {
    // The destination holds the piece's bytes below this offset.
    uint64_t valid_end = 0;
    std::optional<Version> tombstone;  // Of its group, in the last reply.
    bool precedes_size_query = false;  // Whether a reply with that tombstone did.
    bool was_empty = false;            // Its group, in the last reply or a later size query.
    bool has_failed = false;           // `range_errors_` has its error.
  };

  // The pieces of a long call that one server has returned.
  struct ServerProgress {
    uint64_t byte_count = 0;
    TimePoint reply_time = TimePoint::min();  // Of the last one.
  };

  // Of one read of one piece.
  struct Attempts {
    size_t index = 0;
    std::optional<ServerId> backup;  // For the first attempt.
    SharedReads::Leader* leader = nullptr;
    ReadScheduler::Permit permit;
    // If set, the reply may have the state of any time since then.
    std::optional<TimePoint> start_time;
    // An optimistic attempt may find a mismatch that a later one does not: damage that the server
    // has not looked for, or ranges that share their memory.
    bool is_optimistic = true;
    ShadowReference unreadable_shadow;  // It has given EIO.
    // In a long call: the server that has the piece, and its ServerProgress::byte_count before
    // that.
    std::optional<ServerId> server;
    uint64_t first_byte_count = 0;
  };

  TimePoint compute_deadline() const;
  // The time that an unsent piece gets after each reply of its server.
  Duration get_renewed_timeout() const;
  // Null in a long call, whose own pieces also renew the timeouts.
  SuccessTimes::CallId get_call_id() const { return call_deadline_ ? this : nullptr; }
  // The call's later steps need the time that a piece has gained in a queue.
  void extend_call_deadline(TimePoint deadline) {
    if (call_deadline_) call_deadline_ = std::max(*call_deadline_, deadline);
  }
  // A piece of a long call can be behind up to one window of others, in its server's grant queue or
  // on the link. Its timeout restarts at each of their replies.
  TimePoint compute_renewed_deadline(const Attempts& attempts);
  // Returns the end of the call, without the pieces that have failed.
  uint64_t find_end_offset() const;
  Task<Status> query_size();
  bool needs_read(size_t index) const;
  bool is_scheduled(size_t index) const;
  // Gives `error` to the parts of the piece that end after `offset`. Returns the result that this
  // gives the call.
  Status record_error(size_t index, uint64_t offset, const Status& error);
  Task<Status> read_piece(size_t index);
  Task<Status> read_scheduled_piece(size_t index, TimePoint deadline);
  Task<Status> run_attempts(Attempts& attempts, TimePoint deadline);
  Task<Status> run_attempt(Attempts& attempts, RoutedRequest& route);
  // `destination` is that of the request, and `size_before_read` was `known_size_` before it.
  Status apply_reply(size_t index, ServerId server, const ReadReply& reply,
                     const ReplyDestination* destination, uint64_t size_before_read);
  // Follows apply_reply(). Refusal::kBusy means that the shadow may have been replaced.
  Task<Status> read_encoded_ranges(Attempts& attempts, const ReadReply& reply, TimePoint deadline);
  // Returns whether the last size query still holds for the piece.
  bool update_tombstone(size_t index, const FileSize& file_size);
  void finish_piece(size_t index, ServerId server, const ReadReply& reply, uint64_t valid_end);
  // Returns null if the piece is too small or too scattered for a direct receive.
  std::shared_ptr<ReplyDestination> make_destination(size_t index) const;
  // Returns the `valid_end` of the piece.
  StatusOr<uint64_t> copy_reply(size_t index, const ReadReply& reply,
                                const ReplyDestination* destination,
                                uint64_t size_before_read) const;

  Router& router_;
  SharedReads& shared_reads_;
  SizeQuerier& sizes_;
  const Capability& capability_;
  uint64_t end_offset_;
  Duration timeout_;
  uint64_t window_bytes_;
  TimePoint start_time_ = router_.get_clock().now();
  std::optional<TimePoint> call_deadline_;
  PieceList pieces_;
  bool is_bulk_;
  bool ignores_lost_groups_;
  RangeErrors* range_errors_;
  absl::InlinedVector<PieceState, 2> states_;
  absl::btree_map<ServerId, ServerProgress> progress_;
  uint64_t known_size_ = 0;  // The highest size in the last query and the replies since.
};

}  // namespace ldfs
