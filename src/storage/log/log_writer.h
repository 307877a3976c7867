#pragma once

#include <deque>
#include <memory>

#include "storage/log/log_zeroer.h"
#include "storage/log/pending_record.h"
#include "storage/store_context.h"

namespace ldfs::storage {

// Writes records to log segments in batches, several at a time, and reports them durable in order.
// It never appends to a segment of an earlier process.
class LogWriter {
 public:
  // `on_durable` runs from the event loop after get_durable_sequence() has risen.
  LogWriter(StoreContext& context, uint64_t last_sequence, Callback on_durable);

  // Sets `pending->sequence`, and later its `parts` and `is_durable`. A small batch waits for more
  // records until the `max_delay` of one of them ends.
  void append(std::shared_ptr<PendingRecord> pending, Duration max_delay);
  // Writes the queued records without waiting for more.
  void cancel_delay();
  // Continues if the writer was waiting for space.
  void resume_writing() { submit_batches_.schedule(); }

  bool is_waiting_for_space() const { return segments_.empty() && !queue_.empty(); }
  uint64_t get_last_sequence() const { return last_sequence_; }
  uint64_t get_durable_sequence() const { return durable_sequence_; }
  // The log space for the records that are not yet wholly assigned to a segment.
  uint64_t get_queued_cost() const { return queued_cost_; }
  // Every entry before the result is in its record's `parts`; no entry after it is.
  SegmentPosition get_replay_position() const;

 private:
  struct BatchEntry {
    std::shared_ptr<PendingRecord> pending;
    RecordChunk part;
    uint32_t run_header_count = 0;  // As in LogEntry.
  };
  struct Batch {
    SegmentPosition position;
    uint64_t size = 0;
    std::vector<BatchEntry> entries;  // In the order of the records.
    std::vector<Buffer> buffers;      // The encoded entries, until their write starts.
    bool is_written = false;
  };

  void limit_delay(Duration max_delay);
  void submit_batches();
  // Returns whether the batches wait because the index exceeds its memory budget.
  bool delay_for_index();
  bool should_submit_batch() const;

  void refill_segments();
  // Returns the number of chunks of the payload of `pending` if it is to be stored as a run within
  // `room_bytes`, and otherwise 0.
  uint32_t count_run_headers(const PendingRecord& pending, uint64_t room_bytes) const;
  Batch take_batch(SegmentId segment);
  // Sets the size and buffers of `batch`, and the offset and checksum of each chunk.
  void encode_batch(Batch& batch) const;
  Task<> write_batch(Batch* batch);
  void retire_batch(const Batch& batch);

  StoreContext& context_;
  uint64_t last_sequence_;
  uint64_t durable_sequence_;
  std::deque<std::shared_ptr<PendingRecord>> queue_;
  // The body bytes of the first record of `queue_` that are in a batch already.
  uint64_t front_body_offset_ = 0;
  uint64_t queued_cost_ = 0;
  Timer delay_timer_;  // Pending while `queue_` waits for more records.
  TimePoint delay_deadline_;
  Timer index_timer_{context_.clock};
  std::optional<TimePoint> index_wait_deadline_;
  std::deque<SegmentId> segments_;  // The current segment, then those prepared ahead.
  uint64_t lookahead_count_ = 0;
  std::deque<Batch> batches_;  // Submitted and not yet retired, in log order.
  size_t in_flight_count_ = 0;
  uint64_t bytes_since_snapshot_ = 0;
  uint64_t snapshot_generation_ = 0;
  DeferredCall submit_batches_;
  DeferredCall report_durable_;
  LogZeroer zeroer_;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
