#include "storage/segments/chunk_reader.h"

#include <absl/cleanup/cleanup.h>

#include "common/checksum.h"
#include "common/probe.h"

namespace ldfs::storage {
namespace {

constexpr size_t kMaxReadsInFlight = 64;
constexpr uint64_t kMaxBytesInFlight = 8 * kMiB;
// In addition. They bound the memory if many sectors hang.
constexpr size_t kMaxStalledReads = 3 * kMaxReadsInFlight;
constexpr uint64_t kMaxStalledBytes = 3 * kMaxBytesInFlight;
constexpr uint64_t kMaxReadSize = kMiB;
// Reading a gap of this size costs about as much as a separate request.
constexpr uint64_t kMaxGapSize = 16 * kKiB;
// Counted from MergedRead::due_time.
constexpr Duration kStallTimeout = 2s;
// The queue is searched for cancelled requests when it has doubled and grown by this many.
constexpr size_t kMinQueueGrowth = 1024;

}  // namespace

ChunkReader::ChunkReader(Clock& clock, SegmentFiles& files, SegmentTable& segments)
    : clock_(clock),
      files_(files),
      segments_(segments),
      start_reads_(clock, [this] { start_reads(); }),
      stall_timer_(clock) {}

Task<StatusOr<std::vector<ChunkBytes>>> ChunkReader::read_chunks(
    std::vector<Chunk> chunks, std::vector<bool> skips_verification) {
  const size_t chunk_count = chunks.size();
  const auto call = std::make_shared<Call>(std::move(chunks), std::vector<ChunkBytes>(chunk_count),
                                           0, Future<Status>(clock_));
  for (size_t index = 0; index < chunk_count; ++index) {
    const Chunk& chunk = call->chunks[index];
    if (chunk.size == 0 || !segments_.is_referenced(chunk.segment)) continue;
    segments_.add_read_pin(chunk.segment);
    arrival_order_.emplace_back(SegmentPosition{chunk.segment, chunk.offset}, ++request_count_);
    queue_.emplace(
        arrival_order_.back(),
        Request{chunk, call, index, !skips_verification.empty() && skips_verification[index]});
    ++call->remaining_count;
  }
  if (call->remaining_count > 0) {
    const absl::Cleanup end_wait = [&call] { call->is_awaited = false; };
    start_reads_.schedule();
    LDFS_CO_RETURN_IF_ERROR(co_await call->completion);
  }
  co_return std::move(call->results);
}

std::vector<const ChunkReader::MergedRead*> ChunkReader::list_stalled_reads() const {
  std::vector<const MergedRead*> reads;
  for (const MergedRead& read : in_flight_reads_) {
    // No read is due before an earlier one.
    if (!read.due_time || clock_.now() - *read.due_time < kStallTimeout) break;
    reads.push_back(&read);
  }
  return reads;
}

absl::flat_hash_set<Chunk> ChunkReader::list_stalled_chunks() const {
  absl::flat_hash_set<const Call*> calls;
  for (const MergedRead* read : list_stalled_reads()) {
    for (const Request& request : read->requests) calls.insert(request.call.get());
  }
  absl::flat_hash_set<Chunk> chunks;
  for (const Call* call : calls) chunks.insert(call->chunks.begin(), call->chunks.end());
  return chunks;
}

void ChunkReader::start_reads() {
  const std::vector<const MergedRead*> stalled_reads = list_stalled_reads();
  uint64_t stalled_bytes = 0;
  for (const MergedRead* read : stalled_reads) stalled_bytes += read->range.size();
  const size_t max_count = kMaxReadsInFlight + std::min(stalled_reads.size(), kMaxStalledReads);
  const uint64_t max_bytes = kMaxBytesInFlight + std::min(stalled_bytes, kMaxStalledBytes);
  while (!queue_.empty() && in_flight_reads_.size() < max_count && in_flight_bytes_ < max_bytes) {
    MergedRead read = take_next_read(stalled_reads);
    if (read.overlaps_any(read.range, stalled_reads) && try_join_read(read)) continue;
    tasks_.spawn(run_read(in_flight_reads_.insert(in_flight_reads_.end(), std::move(read))));
  }
  if (!queue_.empty() && !stall_timer_.is_pending())
    stall_timer_.start(kStallTimeout / 2, [this] { start_reads(); });
  if (arrival_order_.size() >= (2 * retained_count_) + kMinQueueGrowth) drop_cancelled_requests();
}

bool ChunkReader::try_join_read(MergedRead& read) {
  const Chunk chunk = read.requests.front().chunk;
  const auto target = std::ranges::find_if(in_flight_reads_, [&](const MergedRead& other) {
    return other.range == read.range && other.requests.front().chunk == chunk;
  });
  if (target == in_flight_reads_.end()) return false;
  hit_probe<"storage.stalled_read_joined">();
  std::vector<Request>& requests = target->requests;
  std::ranges::move(read.requests, std::back_inserter(requests));
  // The first request keeps the segment pinned.
  const auto is_dropped = [this](const Request& request) {
    if (!request.call->is_awaited) segments_.remove_read_pin(request.chunk.segment);
    return !request.call->is_awaited;
  };
  requests.erase(std::remove_if(requests.begin() + 1, requests.end(), is_dropped), requests.end());
  return true;
}

void ChunkReader::drop_cancelled_requests() {
  absl::erase_if(queue_, [this](const auto& entry) {
    const Request& request = entry.second;
    if (request.call->is_awaited) return false;
    segments_.remove_read_pin(request.chunk.segment);
    return true;
  });
  std::erase_if(arrival_order_, [this](const RequestKey& key) { return !queue_.contains(key); });
  retained_count_ = arrival_order_.size();
}

bool ChunkReader::MergedRead::overlaps_any(ByteRange blocks,
                                           std::span<const MergedRead* const> reads) const {
  return std::ranges::any_of(reads, [&](const MergedRead* read) {
    return read->segment == segment && read->range.overlaps(blocks);
  });
}

bool ChunkReader::MergedRead::try_add(const Request& request,
                                      std::span<const MergedRead* const> stalled_reads) {
  const ByteRange blocks{round_down_to_block(request.chunk.offset),
                         round_up_to_block(request.chunk.get_end())};
  if (requests.empty()) {
    segment = request.chunk.segment;
    range = blocks;
  }
  const ByteRange merged{std::min(range.begin, blocks.begin), std::max(range.end, blocks.end)};
  if (request.chunk.segment != segment ||
      merged.size() > std::min(kMaxReadSize, range.size() + blocks.size() + kMaxGapSize)) {
    return false;
  }
  if (!requests.empty() && request.chunk != requests.front().chunk &&
      overlaps_any(merged, stalled_reads)) {
    return false;
  }
  range = merged;
  requests.push_back(request);
  return true;
}

ChunkReader::MergedRead ChunkReader::take_next_read(
    std::span<const MergedRead* const> stalled_reads) {
  auto next = queue_.end();
  for (; next == queue_.end(); arrival_order_.pop_front()) {
    next = queue_.find(arrival_order_.front());
  }
  MergedRead read;
  while (next != queue_.end() && read.try_add(next->second, stalled_reads))
    next = queue_.erase(next);
  while (next != queue_.begin() && read.try_add(std::prev(next)->second, stalled_reads)) {
    next = queue_.erase(std::prev(next));
  }
  return read;
}

Task<> ChunkReader::run_read(std::list<MergedRead>::iterator position) {
  const auto mark_due = [this](MergedRead& pending) {
    if (!pending.due_time) pending.due_time = clock_.now();
  };
  mark_due(in_flight_reads_.front());
  in_flight_bytes_ += position->range.size();
  const StatusOr<Buffer> data =
      co_await files_.read(position->segment, position->range.begin, position->range.size());
  const MergedRead read = std::move(*position);
  std::for_each(in_flight_reads_.begin(), position, mark_due);
  in_flight_reads_.erase(position);
  if (!in_flight_reads_.empty()) mark_due(in_flight_reads_.front());
  in_flight_bytes_ -= read.range.size();
  start_reads_.schedule();
  // Requests for one chunk are neighbours in the queue, so it is verified once.
  Chunk previous_chunk;
  uint64_t used_bytes = 0;
  for (const Request& request : read.requests) {
    if (std::exchange(previous_chunk, request.chunk) != request.chunk)
      used_bytes += request.chunk.size;
  }
  // A slice keeps the whole buffer allocated.
  const bool is_copied = used_bytes < read.range.size() / 2;
  previous_chunk = {};
  ChunkBytes bytes;
  bool is_verified = false;
  for (const auto& [chunk, call, result_index, skips_verification] : read.requests) {
    segments_.remove_read_pin(chunk.segment);
    if (data.ok() && std::exchange(previous_chunk, chunk) != chunk) {
      const Buffer slice = data->slice(chunk.offset - read.range.begin, chunk.size);
      bytes = is_copied ? Buffer::copy_from(slice.view()) : slice;
      is_verified = false;
    }
    if (bytes && !skips_verification && !std::exchange(is_verified, true) &&
        compute_crc32c(bytes->view()) != chunk.checksum) {
      bytes.reset();
    }
    call->results[result_index] = bytes;
    if (!data.ok() || --call->remaining_count == 0) call->completion.set_value(data.status());
  }
}

}  // namespace ldfs::storage
