#include "client/data/range_reader.h"

#include "client/data/encoded_ranges.h"
#include "client/routing/routed_request.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// A direct receive takes one more system call, which costs less than a copy of this size.
constexpr uint64_t kMinDirectPieceSize = 16 * kKiB;
// The kernel scatters into shorter spans more slowly than memcpy() does.
constexpr uint64_t kMinDirectSpanSize = kKiB;
// A smaller piece of a short call waits in no queue of the client.
constexpr uint64_t kMinScheduledPieceSize = 256 * kKiB;

Status validate_reply(const ReadReply& reply, const RangeList& piece,
                      const ReplyDestination* destination) {
  const uint64_t begin = piece.get_bounds().begin;
  ByteRange remainder{begin, begin + piece.count_bytes_below(reply.file_size.size)};
  if (reply.data_size > 0 &&
      (destination == nullptr || destination->find_verified_size() != reply.data_size ||
       reply.data_size > remainder.size())) {
    return make_refusal(Refusal::kCorruptPayload, "the reply's {} bytes of data are corrupt",
                        reply.data_size);
  }
  remainder.begin += reply.data_size;
  for (const auto& [offset, payload] : reply.fragments) {
    const ByteRange range{offset, offset + payload.data.size()};
    if (range.empty() || !remainder.contains(range) || !payload.has_valid_checksum()) {
      return make_refusal(Refusal::kCorruptPayload, "the reply's fragment [{}, {}) is corrupt",
                          range.begin, range.end);
    }
    remainder.begin = range.end;
  }
  return OkStatus();
}

// Reads the fragments of a reply, and the holes between them, as one stream of bytes.
class FragmentStream {
 public:
  FragmentStream(std::span<const ReadFragment> fragments, uint64_t offset)
      : fragments_(fragments), offset_(offset) {}

  void read_bytes(std::span<char> output) {
    while (!output.empty()) {
      const uint64_t next_offset = fragments_.empty() ? UINT64_MAX : fragments_.front().offset;
      size_t count = 0;
      if (offset_ < next_offset) {
        count = std::min(output.size(), next_offset - offset_);
        std::fill_n(output.data(), count, '\0');
      } else {
        const std::string_view rest =
            fragments_.front().payload.data.view().substr(offset_ - next_offset);
        count = rest.copy(output.data(), output.size());
        if (count == rest.size()) fragments_ = fragments_.subspan(1);
      }
      offset_ += count;
      output = output.subspan(count);
    }
  }

 private:
  std::span<const ReadFragment> fragments_;
  uint64_t offset_;
};

}  // namespace

RangeReader::RangeReader(Router& router, SharedReads& shared_reads, SizeQuerier& sizes,
                         const Capability& capability, std::span<const IoRange> ranges,
                         const IoOptions& options, Duration timeout)
    : router_(router),
      shared_reads_(shared_reads),
      sizes_(sizes),
      capability_(capability),
      end_offset_(ranges.back().get_range().end),
      timeout_(timeout),
      window_bytes_(router.get_options().call_window_bytes * options.merged_call_count),
      pieces_(capability.layout, ranges, kMaxGroupRequestBytes),
      is_bulk_(options.is_bulk || pieces_.size() > kMaxLonePieces ||
               router.get_pool().has_exceeded_share(capability)),
      ignores_lost_groups_(options.ignores_lost_groups),
      range_errors_(options.range_errors) {
  if (pieces_.fits_window(window_bytes_)) call_deadline_ = router.get_clock().now() + timeout_;
}

Task<StatusOr<uint64_t>> RangeReader::read_ranges() {
  Clock& clock = router_.get_clock();
  states_.resize(pieces_.size());
  TimePoint progress_time;
  for (size_t pass = 0, min_count = SIZE_MAX;; ++pass) {
    absl::InlinedVector<size_t, 2> indexes;
    for (size_t index = 0; index < states_.size(); ++index) {
      if (needs_read(index)) indexes.push_back(index);
    }
    if (indexes.empty()) break;
    if (pass > 0) hit_probe<"client.hole_read_again">();
    if (indexes.size() >= min_count && clock.now() - progress_time >= timeout_)
      co_return make_error(ETIMEDOUT, "timed out after {} concurrent truncates", pass);
    LDFS_CO_RETURN_IF_ERROR(co_await run_in_window(
        clock, window_bytes_,
        {indexes.size(), [&](size_t position) { return pieces_.count_bytes(indexes[position]); },
         [&](size_t position) { return read_piece(indexes[position]); }}));
    if (indexes.size() < min_count) progress_time = clock.now();
    min_count = std::min(min_count, indexes.size());
    const bool is_short = known_size_ < find_end_offset();
    const auto needs_size = [&](size_t index) {
      const PieceState& state = states_[index];
      return !state.has_failed && !state.precedes_size_query && (is_short || needs_read(index));
    };
    if (std::ranges::any_of(indexes, needs_size)) {
      LDFS_CO_RETURN_IF_ERROR(co_await query_size());
    }
  }
  co_return known_size_ < find_end_offset() ? known_size_ : kMaxFileSize;
}

// A call that fits into its window has one timeout. In a longer one, each step has its own.
TimePoint RangeReader::compute_deadline() const {
  const TimePoint now = router_.get_clock().now();
  // Otherwise an outage would cost one timeout for each window of the list.
  if (range_errors_ != nullptr && !range_errors_->get_timeout_error().ok()) return now;
  return call_deadline_.value_or(now + timeout_);
}

Duration RangeReader::get_renewed_timeout() const {
  if (range_errors_ != nullptr && !range_errors_->get_timeout_error().ok()) return 0s;
  return std::max(timeout_, 0ns);
}

TimePoint RangeReader::compute_renewed_deadline(const Attempts& attempts) {
  const ServerProgress& progress = progress_[*attempts.server];
  if (progress.byte_count - attempts.first_byte_count >= window_bytes_) return TimePoint::min();
  return progress.reply_time + get_renewed_timeout();
}

uint64_t RangeReader::find_end_offset() const {
  if (range_errors_ == nullptr || range_errors_->empty()) return end_offset_;
  uint64_t end_offset = 0;
  for (size_t index = 0; index < states_.size(); ++index) {
    if (!states_[index].has_failed)
      end_offset = std::max(end_offset, pieces_.get_bounds(index).end);
  }
  return end_offset;
}

Task<Status> RangeReader::query_size() {
  if (router_.avoids_connections())
    co_return make_refusal(Refusal::kConditionFailed, "the read needs a size query");
  const auto snapshot =
      co_await (ignores_lost_groups_ ? sizes_.query_min_size(capability_, compute_deadline())
                                     : sizes_.query_size(capability_, compute_deadline()));
  if (!snapshot.ok()) {
    for (size_t index = 0; index < states_.size(); ++index)
      LDFS_CO_RETURN_IF_ERROR(record_error(index, states_[index].valid_end, snapshot.status()));
    co_return OkStatus();
  }
  known_size_ = (*snapshot)->size;
  for (size_t index = 0; index < states_.size(); ++index) {
    PieceState& state = states_[index];
    state.precedes_size_query = true;
    const auto group = (*snapshot)->groups.find(pieces_.get_group(index));
    state.was_empty |= group == (*snapshot)->groups.end() || group->second.file_size.size == 0;
    // The size may come from a truncate that has followed the piece's reply.
    const std::optional<Version> tombstone = (*snapshot)->find_tombstone(pieces_.get_group(index));
    if (pieces_.get_bounds(index).end > known_size_ && state.tombstone != tombstone) {
      hit_probe<"client.read_restarted">();
      state.valid_end = pieces_.get_bounds(index).begin;
      if (tombstone) state.tombstone = tombstone;
    }
  }
  co_return OkStatus();
}

bool RangeReader::needs_read(size_t index) const {
  const PieceState& state = states_[index];
  if (state.has_failed) return false;
  return !state.tombstone || state.valid_end < std::min(pieces_.get_bounds(index).end, known_size_);
}

bool RangeReader::is_scheduled(size_t index) const {
  return !states_[index].precedes_size_query &&
         (is_bulk_ || pieces_.count_bytes(index) >= kMinScheduledPieceSize);
}

Status RangeReader::record_error(size_t index, uint64_t offset, const Status& error) {
  if (range_errors_ == nullptr) return error;
  states_[index].has_failed = true;
  for (const IoRange& part : pieces_.get_parts(index)) {
    if (part.get_range().end > offset) range_errors_->add_part(part, error);
  }
  return OkStatus();
}

Task<Status> RangeReader::read_piece(size_t index) {
  const TimePoint deadline = compute_deadline();
  Status status;
  if (is_scheduled(index)) {
    status = co_await read_scheduled_piece(index, deadline);
  } else {
    // Only the primary fills holes.
    const bool allows_backup = !states_[index].precedes_size_query;
    Attempts attempts{
        index, allows_backup ? router_.select_backup(pieces_.get_group(index)) : std::nullopt};
    status = co_await run_attempts(attempts, deadline);
  }
  // A lost group above the stripe bound had no data of the file. The piece counts as empty until a
  // size query: that fails for a lost group below the bound, and a piece below the size is read
  // again.
  PieceState& state = states_[index];
  const uint64_t begin = pieces_.get_bounds(index).begin;
  if (get_errno(status) == EIO && !state.tombstone &&
      !sizes_.get_bounds().covers(capability_.layout, begin + 1)) {
    hit_probe<"client.lost_group_above_bound">();
    state.tombstone = Version{};
    state.valid_end = begin;
    co_return OkStatus();
  }
  co_return status.ok() ? status : record_error(index, 0, status);
}

Task<Status> RangeReader::read_scheduled_piece(size_t index, TimePoint deadline) {
  const std::shared_ptr<ClientJob> job = router_.get_job(capability_);
  ReadScheduler& scheduler = job->get_read_scheduler();
  const InodeId inode = capability_.layout.inode;
  const RangeList& ranges = pieces_.get_ranges(index);
  if (SharedReads::Leader* const leader = shared_reads_.find_leader(inode, ranges)) {
    const auto result = co_await shared_reads_.wait_for_reply(*leader, deadline);
    if (result) {
      LDFS_CO_RETURN_IF_ERROR(apply_reply(index, result->server, result->reply, nullptr, 0));
      if (result->reply.encoded_ranges.empty()) co_return OkStatus();
      Attempts attempts{index};
      if ((co_await read_encoded_ranges(attempts, result->reply, deadline)).ok())
        co_return OkStatus();
    }
    // The leader may have waited behind other pieces.
    deadline =
        std::max(deadline, scheduler.find_last_reply_time(pieces_.get_group(index), get_call_id()) +
                               get_renewed_timeout());
  }
  SharedReads::Leader leader(shared_reads_, inode, ranges);
  Attempts attempts{.index = index, .leader = &leader, .start_time = router_.get_clock().now()};
  attempts.permit =
      co_await scheduler.wait_for_permit(pieces_.get_group(index), pieces_.count_bytes(index),
                                         get_call_id(), deadline, get_renewed_timeout());
  attempts.backup = attempts.permit.find_backup();
  co_return co_await run_attempts(attempts, deadline);
}

Task<Status> RangeReader::run_attempts(Attempts& attempts, TimePoint deadline) {
  const GroupId group = pieces_.get_group(attempts.index);
  RoutedRequest route(router_, {&group, 1}, deadline);
  // The whole window of a long call gathers in the grant queue of its slowest server.
  route.set_excludes_grant_wait(!call_deadline_);
  if (!call_deadline_)
    route.set_deadline_renewal([&] { return compute_renewed_deadline(attempts); });
  for (bool uses_backup = route.start_read(attempts.backup);;) {
    if (!uses_backup) {
      LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    }
    if (!call_deadline_ && std::exchange(attempts.server, route.get_server()) != route.get_server())
      attempts.first_byte_count = progress_[route.get_server()].byte_count;
    const GrantQueue::Piece piece{
        pieces_.count_bytes(attempts.index),
        GrantQueue::locate_stripe(capability_.layout, pieces_.get_bounds(attempts.index).begin)};
    if (is_bulk_ &&
        !co_await route.wait_for_grant(capability_, piece, get_call_id(), get_renewed_timeout())) {
      attempts.permit = {};
      uses_backup = false;
      continue;
    }
    extend_call_deadline(route.get_deadline());
    const Status status = co_await run_attempt(attempts, route);
    attempts.permit.release(/*is_answered=*/status.ok());
    if (status.ok()) co_return status;
    if (std::exchange(attempts.is_optimistic, false) &&
        find_refusal(status) == Refusal::kCorruptPayload) {
      // The same server gets the next attempt, so that it repairs its copy.
      hit_probe<"client.verified_read_requested">();
    } else if (std::exchange(uses_backup, false)) {
      router_.get_replica_selector().record_refusal(router_.get_clock().now());
    } else {
      LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(status));
    }
  }
}

Task<Status> RangeReader::run_attempt(Attempts& attempts, RoutedRequest& route) {
  const size_t index = attempts.index;
  const TimePoint start_time = router_.get_clock().now();
  const uint64_t size_before_read = known_size_;
  if (attempts.leader != nullptr) {
    attempts.leader->close_request();
    if (attempts.leader->has_followers()) {
      attempts.is_optimistic = false;
      attempts.start_time.reset();  // Their calls may have started later.
    }
  }
  const auto get_arrivals = [&]() -> ArrivalHistory& {
    return router_.get_pool().get_arrival_history(route.get_server());
  };
  const std::optional<ServerTime> max_start_time =
      attempts.start_time ? get_arrivals().find_arrival_after(*attempts.start_time) : std::nullopt;
  const auto destination = attempts.is_optimistic ? make_destination(index) : nullptr;
  const StatusOr<ReadReply> reply = co_await route.send_attempt(
      ReadRequest{.capability = capability_,
                  .range = pieces_.get_bounds(index),
                  .range_table = pieces_.get_ranges(index).get_table(),
                  .is_bulk = is_bulk_,
                  .fills_holes = states_[index].precedes_size_query,
                  .accepts_reply_data = destination != nullptr,
                  .accepts_unverified_data =
                      attempts.is_optimistic && router_.get_options().accepts_unverified_reads,
                  .elapsed = start_time - start_time_,
                  .max_start_time = max_start_time},
      destination);
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  if (!call_deadline_) {
    ServerProgress& progress = progress_[route.get_server()];
    progress = {progress.byte_count + pieces_.count_bytes(index), router_.get_clock().now()};
  }
  if (is_scheduled(index)) {
    get_arrivals().record_arrival(start_time, reply->arrival_time);
  } else {
    const TimePoint now = router_.get_clock().now();
    router_.get_replica_selector().record_latency(route.get_server(), now - start_time, now);
  }
  LDFS_CO_RETURN_IF_ERROR(
      apply_reply(index, route.get_server(), *reply, destination.get(), size_before_read));
  if (attempts.leader != nullptr) attempts.leader->share_reply(route.get_server(), *reply);
  if (reply->encoded_ranges.empty()) co_return OkStatus();
  attempts.leader = nullptr;
  co_return co_await read_encoded_ranges(attempts, *reply, route.get_deadline());
}

Task<Status> RangeReader::read_encoded_ranges(Attempts& attempts, const ReadReply& reply,
                                              TimePoint deadline) {
  hit_probe<"client.encoded_ranges_read">();
  const auto parts = select_encoded_parts(pieces_.get_parts(attempts.index), reply.encoded_ranges);
  LDFS_CO_RETURN_IF_ERROR(parts.status());
  const Status status =
      co_await read_encoded_parts(router_, capability_, reply.shadow, *parts, deadline);
  // A server that has restarted since the deletion of a shadow reports its cells as missing.
  if (get_errno(status) == ENOENT ||
      (get_errno(status) == EIO &&
       std::exchange(attempts.unreadable_shadow, reply.shadow) != reply.shadow)) {
    hit_probe<"client.shadow_reference_rechecked">();
    attempts.start_time.reset();  // A former primary would give the same reference.
    co_return make_refusal_status(Refusal::kBusy, get_message(status));
  }
  co_return status;
}

Status RangeReader::apply_reply(size_t index, ServerId server, const ReadReply& reply,
                                const ReplyDestination* destination, uint64_t size_before_read) {
  if (!update_tombstone(index, reply.file_size)) size_before_read = 0;
  const StatusOr<uint64_t> valid_end = copy_reply(index, reply, destination, size_before_read);
  if (valid_end.ok()) finish_piece(index, server, reply, *valid_end);
  return valid_end.status();
}

// A group without data may get no tombstone, so any data there may follow a truncate. That includes
// data which the size query has seen, because the other groups may have answered it earlier. Only
// data in a reply before the query proves that a truncate after the query leaves a tombstone.
bool RangeReader::update_tombstone(size_t index, const FileSize& file_size) {
  PieceState& state = states_[index];
  if (std::exchange(state.tombstone, file_size.newest_tombstone) != file_size.newest_tombstone ||
      (state.was_empty && file_size.size > 0)) {
    state.precedes_size_query = false;
  }
  state.was_empty = file_size.size == 0;
  return state.precedes_size_query;
}

void RangeReader::finish_piece(size_t index, ServerId server, const ReadReply& reply,
                               uint64_t valid_end) {
  states_[index].valid_end = valid_end;
  // At the end of a stripe, a group's size may lie inside an appended record.
  const uint64_t size = reply.file_size.size;
  if (size > known_size_ && size % capability_.layout.stripe_size == 0)
    states_[index].precedes_size_query = false;
  known_size_ = std::max(known_size_, size);
  const GroupVersion fence{pieces_.get_group(index), reply.fence};
  router_.get_pool().record_fences(server, reply.map_revision, {&fence, 1});
}

std::shared_ptr<ReplyDestination> RangeReader::make_destination(size_t index) const {
  const uint64_t byte_count = pieces_.count_bytes(index);
  if (byte_count < kMinDirectPieceSize) return nullptr;
  ReplyDestination::Spans spans;
  pieces_.visit_memory(index, [&](const IoRange& part) {
    if (!spans.empty() && std::to_address(spans.back().end()) == part.bytes.data()) {
      spans.back() = {spans.back().data(), spans.back().size() + part.bytes.size()};
    } else {
      spans.push_back(part.bytes);
    }
  });
  if (spans.size() * kMinDirectSpanSize > byte_count) return nullptr;
  return std::make_shared<ReplyDestination>(std::move(spans));
}

StatusOr<uint64_t> RangeReader::copy_reply(size_t index, const ReadReply& reply,
                                           const ReplyDestination* destination,
                                           uint64_t size_before_read) const {
  const ByteRange piece = pieces_.get_bounds(index);
  LDFS_RETURN_IF_ERROR(validate_reply(reply, pieces_.get_ranges(index), destination));
  const uint64_t size = reply.file_size.size;
  const uint64_t valid_end = std::clamp(std::max(size, size_before_read), piece.begin, piece.end);

  if (reply.encoded_ranges.size() == 1 &&
      reply.encoded_ranges.front().size() == pieces_.count_bytes(index)) {
    return valid_end;
  }
  FragmentStream stream(reply.fragments, piece.begin + reply.data_size);
  size_t received_size = reply.data_size;
  pieces_.visit_memory(index, [&](const IoRange& part) {
    const std::span<char> output = part.bytes.first(part.count_bytes_below(valid_end));
    const size_t skipped_size = std::min(output.size(), received_size);
    received_size -= skipped_size;
    stream.read_bytes(output.subspan(skipped_size));
  });
  return valid_end;
}

}  // namespace ldfs
