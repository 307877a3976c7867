#include "storage/log/log_writer.h"

#include "common/probe.h"
#include "storage/store.h"

namespace ldfs::storage {
namespace {

// With this many writes in flight, records wait for a completion or for a full batch.
constexpr size_t kMaxPartialBatchesInFlight = 1;
constexpr size_t kMaxBatchesInFlight = 16;
// The fixed cost of a larger write is too small a part of it to wait for more records.
constexpr uint64_t kMaxDelayedBytes = 512 * kKiB;
// A range of a list counts toward the snapshot interval like a record, since it adds as much to the
// index and to the time of a recovery.
constexpr uint64_t kRangeWeight = kLogHeaderSize;
constexpr size_t kMaxBufferedEntries = 65'536;
// Short enough that the wait for the index does not count as a stall of the server.
constexpr Duration kMaxIndexWait = 200ms;
constexpr Duration kIndexPollInterval = 2ms;

uint64_t get_log_cost(const Extent& extent) {
  return get_record_cost(extent.payload.data.size(), extent.range_table) -
         get_index_cost(extent.range_table);
}

// Returns the positions and the checksum of the payload's chunk that has `position`.
std::pair<ByteRange, uint32_t> find_chunk(const Extent& extent, uint64_t position) {
  const auto chunk = std::ranges::upper_bound(extent.chunks, position, {}, &PayloadChunk::end);
  if (chunk == extent.chunks.end())
    return {{0, extent.payload.data.size()}, extent.payload.checksum};
  return {{chunk == extent.chunks.begin() ? 0 : std::prev(chunk)->end, chunk->end},
          chunk->checksum};
}

}  // namespace

LogWriter::LogWriter(StoreContext& context, uint64_t last_sequence, Callback on_durable)
    : context_(context),
      last_sequence_(last_sequence),
      durable_sequence_(last_sequence),
      delay_timer_(context.clock),
      submit_batches_(context.clock, [this] { submit_batches(); }),
      report_durable_(context.clock, std::move(on_durable)),
      zeroer_(context, [this] { submit_batches_.schedule(); }) {
  refill_segments();
}

void LogWriter::append(std::shared_ptr<PendingRecord> pending, Duration max_delay) {
  pending->header.sequence = ++last_sequence_;
  if (Extent& extent = pending->record.extent; extent.chunks.empty())
    extent.chunks = split_payload(extent.get_ranges(), extent.payload.data.view());
  queued_cost_ += get_log_cost(pending->record.extent);
  queue_.push_back(std::move(pending));
  // A transfer in memory has no fixed cost to share.
  if (max_delay <= 0s || queued_cost_ >= kMaxDelayedBytes || context_.disk.is_in_memory()) {
    cancel_delay();
  } else {
    limit_delay(max_delay);
  }
}

void LogWriter::cancel_delay() {
  delay_timer_.cancel();
  submit_batches_.schedule();
}

// The shards of a disk write at the same time, and so share the file system's journal commit and
// the device's flush.
void LogWriter::limit_delay(Duration max_delay) {
  const TimePoint now = context_.clock.now();
  const TimePoint deadline = get_aligned_deadline(now, max_delay);
  const bool has_earlier_deadline = !delay_timer_.is_pending() || delay_deadline_ <= deadline;
  if (queue_.size() > 1 && has_earlier_deadline) return;
  hit_probe<"storage.batch_delayed">();
  delay_deadline_ = deadline;
  delay_timer_.start(deadline - now, [this] { submit_batches(); });
}

SegmentPosition LogWriter::get_replay_position() const {
  if (!batches_.empty()) return batches_.front().position;
  for (const SegmentId id : segments_) {
    if (context_.segments.is_writable(id))
      return {id, context_.segments.get_segment(id).written_bytes};
  }
  return {make_segment_id(context_.files.get_next_number(), SegmentKind::kLog), 0};
}

void LogWriter::submit_batches() {
  refill_segments();
  if (should_submit_batch() && delay_for_index()) return;
  while (should_submit_batch()) {
    if (segments_.empty()) {
      hit_probe<"storage.log_waits_for_space">();
      return;
    }
    if (zeroer_.is_blocking(segments_.front(), queued_cost_)) return;
    // An idle server preallocates one segment; a busy one as many as it needs to never wait.
    if (lookahead_count_ == 0 || !context_.files.is_ready(segments_.front())) {
      lookahead_count_ = std::min(lookahead_count_ + 1, context_.limits.max_lookahead_segments);
    }
    Batch& batch = batches_.emplace_back(take_batch(segments_.front()));
    LDFS_CHECK(!zeroer_.is_blocking(segments_.front(), 0), "batch.size={}", batch.size);
    zeroer_.handle_batch(segments_.front(), round_up_to_block(batch.size));
    tasks_.spawn(write_batch(&batch));
    refill_segments();
  }
}

// A record changes the index only once it is durable, so this bounds the memory of the index.
bool LogWriter::delay_for_index() {
  const TimePoint now = context_.clock.now();
  if (!index_wait_deadline_) index_wait_deadline_ = now + kMaxIndexWait;
  const bool is_overloaded =
      context_.page_cache.is_overloaded() || context_.buffered_entry_count > kMaxBufferedEntries;
  if (!is_overloaded || now >= *index_wait_deadline_) {
    index_wait_deadline_.reset();
    return false;
  }
  hit_probe<"storage.log_waits_for_index">();
  index_timer_.start(kIndexPollInterval, [this] { submit_batches(); });
  return true;
}

bool LogWriter::should_submit_batch() const {
  const bool is_full = queued_cost_ >= context_.options.max_batch_bytes;
  return !queue_.empty() && !delay_timer_.is_pending() && context_.health.get_status().ok() &&
         in_flight_count_ < (is_full ? kMaxBatchesInFlight : kMaxPartialBatchesInFlight);
}

void LogWriter::refill_segments() {
  while (!segments_.empty() && !context_.segments.is_writable(segments_.front()))
    segments_.pop_front();
  while (segments_.size() <= lookahead_count_ &&
         context_.segments.can_allocate_log_segment(segments_.empty() && !queue_.empty())) {
    segments_.push_back(context_.segments.allocate_segment(SegmentKind::kLog));
  }
}

// A run follows a gap that aligns it with its buffer, so that the disk need not copy it. A payload
// that crosses the end of a segment is copied.
uint32_t LogWriter::count_run_headers(const PendingRecord& pending, uint64_t room_bytes) const {
  const std::optional<ZeroCopyRule> rule = context_.disk.get_zero_copy_rule();
  const uint64_t size = pending.header.get_payload_size();
  if (!rule || size < rule->min_part_size) return 0;
  const size_t count = std::max<size_t>(pending.record.extent.chunks.size(), 1);
  return rule->alignment + (count * kLogHeaderSize) + size <= room_bytes ? count : 0;
}

LogWriter::Batch LogWriter::take_batch(SegmentId segment) {
  const uint64_t remaining_bytes = context_.segments.get_segment(segment).get_remaining_bytes();
  Batch batch{.position = {segment, context_.segments.get_segment(segment).written_bytes}};
  batch.entries.reserve(std::min<size_t>(queue_.size(), 64));
  // It has the largest gaps, since the real ones depend on the final order of the entries.
  uint64_t max_size = 0;
  const auto has_room = [&] { return max_size + kLogHeaderSize < remaining_bytes; };
  uint32_t run_header_count = 0;
  while (!queue_.empty() && has_room()) {
    if (front_body_offset_ == 0) {
      if (max_size >= context_.options.max_batch_bytes) break;
      run_header_count = count_run_headers(*queue_.front(), remaining_bytes - max_size);
      if (run_header_count > 0) max_size += context_.disk.get_zero_copy_rule()->alignment;
    }
    const RecordHeader& header = queue_.front()->header;
    // The packed ranges start a chunk of their own.
    const uint64_t section_end =
        front_body_offset_ < header.get_payload_size()
            ? find_chunk(queue_.front()->record.extent, front_body_offset_).first.end
            : header.get_body_size();
    max_size += kLogHeaderSize;
    const uint64_t size =
        std::min({section_end - front_body_offset_, kMaxChunkSize, remaining_bytes - max_size});
    const Chunk chunk{.segment = segment, .size = static_cast<uint32_t>(size)};
    batch.entries.push_back(
        {queue_.front(), {static_cast<uint32_t>(front_body_offset_), chunk}, run_header_count});
    if (run_header_count > 0) --run_header_count;
    max_size += size;
    front_body_offset_ += size;
    if (front_body_offset_ == header.get_body_size()) {
      front_body_offset_ = 0;
      queued_cost_ -= get_log_cost(queue_.front()->record.extent);
      queue_.pop_front();
    }
  }
  encode_batch(batch);
  context_.segments.add_write_pin(segment);
  // What shorter gaps leave of a full segment is not worth another write.
  context_.segments.advance_segment(segment,
                                    has_room() ? round_up_to_block(batch.size) : remaining_bytes);
  return batch;
}

void LogWriter::encode_batch(Batch& batch) const {
  // A restore reads a group's records at about the same time, or not at all.
  std::vector<std::pair<GroupId, size_t>> order;
  order.reserve(batch.entries.size());
  for (const BatchEntry& entry : batch.entries) {
    order.emplace_back(entry.pending->record.group, order.size());
  }
  std::ranges::sort(order);

  Buffer headers = Buffer::allocate(batch.entries.size() * kLogHeaderSize);
  size_t header_offset = 0;
  uint64_t entry_offset = batch.position.offset;
  std::vector<Buffer>& buffers = batch.buffers;
  buffers.reserve((3 * batch.entries.size()) + 1);
  for (const auto& [group, index] : order) {
    auto& [pending, part, run_header_count] = batch.entries[index];
    const Buffer& payload = pending->record.extent.payload.data;
    Buffer bytes =
        part.body_offset < payload.size()
            ? payload.slice(part.body_offset, part.chunk.size)
            : pending->packed_ranges.slice(part.body_offset - payload.size(), part.chunk.size);
    const auto [positions, checksum] = find_chunk(pending->record.extent, part.body_offset);
    part.chunk.checksum =
        part.get_body_range() == positions ? checksum : compute_crc32c(bytes.view());
    if (run_header_count == 0) {
      buffers.push_back(headers.slice(header_offset, kLogHeaderSize));
      buffers.push_back(std::move(bytes));
    } else if (part.body_offset == 0) {
      const size_t headers_size = run_header_count * kLogHeaderSize;
      const size_t gap_size =
          context_.disk.get_zero_copy_rule()->get_gap_size(payload, entry_offset + headers_size);
      buffers.push_back(get_block_padding(kBlockSize - gap_size));
      buffers.push_back(headers.slice(header_offset, headers_size));
      buffers.push_back(payload);
      entry_offset += gap_size;
    }
    LogEntry entry{pending->header, part, run_header_count, pending->times};
    part.chunk.offset = static_cast<uint32_t>(entry_offset + entry.get_chunk_distance());
    entry.part = part;
    encode_log_header(entry, context_.identity.log_secret, headers.data() + header_offset);
    header_offset += kLogHeaderSize;
    entry_offset = run_header_count > 1 ? entry_offset + kLogHeaderSize : part.chunk.get_end();
  }
  batch.size = entry_offset - batch.position.offset;
  buffers.push_back(get_block_padding(batch.size));
}

Task<> LogWriter::write_batch(Batch* batch) {
  ++in_flight_count_;
  const Status status = co_await context_.files.write(
      batch->position.segment, batch->position.offset, std::move(batch->buffers));
  --in_flight_count_;
  if (!status.ok()) co_return;
  batch->is_written = true;
  for (; !batches_.empty() && batches_.front().is_written; batches_.pop_front()) {
    retire_batch(batches_.front());
  }
  submit_batches_.schedule();
}

void LogWriter::retire_batch(const Batch& batch) {
  uint64_t weight = round_up_to_block(batch.size);
  for (const auto& [pending, part, run_header_count] : batch.entries) {
    if (!pending->is_discarded && part.chunk.size > 0) {
      context_.segments.add_write_pin(part.chunk.segment);
      pending->parts.push_back(part);
    }
    if (part.get_body_range().end == pending->header.get_body_size()) {
      pending->is_durable = true;
      durable_sequence_ = pending->header.sequence;
      weight += (pending->record.extent.get_ranges().size() - 1) * kRangeWeight;
      report_durable_.schedule();
    }
  }
  context_.segments.remove_write_pin(batch.position.segment);

  const uint64_t generation = context_.schedule.get_next_generation();
  if (std::exchange(snapshot_generation_, generation) != generation) bytes_since_snapshot_ = 0;
  bytes_since_snapshot_ += weight;
  if (bytes_since_snapshot_ >= context_.limits.snapshot_interval_bytes) {
    context_.schedule.request_snapshot();
  }
}

}  // namespace ldfs::storage
