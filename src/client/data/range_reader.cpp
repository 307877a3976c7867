#include "client/data/range_reader.h"

#include "client/deferred_copy.h"
#include "client/routing/routed_request.h"
#include "common/probe.h"
#include "runtime/io_loops.h"

namespace ldfs {
namespace {

Status validate_fragments(const ReadReply& reply, const RangeList& piece) {
  const uint64_t begin = piece.get_bounds().begin;
  ByteRange remainder{begin, begin + piece.count_bytes_below(reply.file_size.size)};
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

RangeReader::RangeReader(Router& router, SizeQuerier& sizes, const Capability& capability,
                         std::span<const IoRange> ranges, const IoOptions& options)
    : router_(router),
      sizes_(sizes),
      capability_(capability),
      end_offset_(ranges.back().get_range().end),
      timeout_(options.timeout),
      pieces_(capability.layout, ranges),
      is_bulk_(options.is_bulk || pieces_.size() > kMaxLonePieces),
      ignores_lost_groups_(options.ignores_lost_groups),
      deferred_copies_(options.deferred_copies) {
  WindowUsage usage(router.get_options().call_window_bytes);
  for (size_t index = 0; index < pieces_.size(); ++index) {
    if (!usage.has_room(pieces_.count_bytes(index))) return;
    usage.add_operation(pieces_.count_bytes(index));
  }
  call_deadline_ = router.get_clock().now() + timeout_;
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
        clock, router_.get_options().call_window_bytes,
        {indexes.size(), [&](size_t position) { return pieces_.count_bytes(indexes[position]); },
         [&](size_t position) { return read_piece(indexes[position]); }}));
    if (indexes.size() < min_count) progress_time = clock.now();
    min_count = std::min(min_count, indexes.size());
    const auto needs_size = [&](size_t index) {
      return !states_[index].precedes_size_query &&
             (known_size_ < end_offset_ || needs_read(index));
    };
    if (std::ranges::any_of(indexes, needs_size)) {
      LDFS_CO_RETURN_IF_ERROR(co_await query_size());
    }
  }
  co_return known_size_ < end_offset_ ? known_size_ : kMaxFileSize;
}

// A call that fits into its window has one timeout. In a longer one, each step has its own.
TimePoint RangeReader::compute_deadline() const {
  return call_deadline_.value_or(router_.get_clock().now() + timeout_);
}

Task<Status> RangeReader::query_size() {
  const auto snapshot =
      co_await (ignores_lost_groups_ ? sizes_.query_min_size(capability_, compute_deadline())
                                     : sizes_.query_size(capability_, compute_deadline()));
  LDFS_CO_RETURN_IF_ERROR(snapshot.status());
  known_size_ = (*snapshot)->size;
  for (size_t index = 0; index < states_.size(); ++index) {
    PieceState& state = states_[index];
    state.precedes_size_query = true;
    state.was_above_bound = !(*snapshot)->groups.contains(pieces_.get_group(index));
    // The size may come from a truncate that has followed the piece's reply.
    const std::optional<Version> tombstone = (*snapshot)->find_tombstone(pieces_.get_group(index));
    if (pieces_.get_bounds(index).end > known_size_ && state.tombstone != tombstone) {
      discard_piece(index);
      if (tombstone) state.tombstone = tombstone;
    }
  }
  co_return OkStatus();
}

void RangeReader::discard_piece(size_t index) {
  hit_probe<"client.read_restarted">();
  states_[index].valid_end = pieces_.get_bounds(index).begin;
  if (!deferred_copies_) return;
  pieces_.visit_memory(index, [&](const IoRange& part) {
    std::erase_if(*deferred_copies_, [&](const DeferredCopy& copy) {
      return copy.destination.data() == part.bytes.data();
    });
  });
}

bool RangeReader::needs_read(size_t index) const {
  const PieceState& state = states_[index];
  return !state.tombstone || state.valid_end < std::min(pieces_.get_bounds(index).end, known_size_);
}

Task<Status> RangeReader::read_piece(size_t index) {
  const GroupId group = pieces_.get_group(index);
  const IoLoops::Call io_call(router_.get_options().io_loops);
  const Clock& clock = router_.get_clock();
  RoutedRequest route(router_, {&group, 1}, compute_deadline());
  // The whole window of a long call gathers in the grant queue of its slowest server.
  route.set_excludes_grant_wait(!call_deadline_);
  ReplicaSelector& selector = router_.get_replica_selector();
  for (bool uses_backup = route.select_backup();; uses_backup = false) {
    if (!uses_backup) {
      LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
    }
    const TimePoint send_time = clock.now();
    if (is_bulk_ && !co_await route.wait_for_grant(pieces_.count_bytes(index))) continue;
    uint64_t size_before_read = known_size_;
    const StatusOr<ReadReply> reply = co_await route.send_attempt(
        ReadRequest{.capability = capability_,
                    .range = pieces_.get_bounds(index),
                    .range_table = pieces_.get_ranges(index).get_table(),
                    .is_bulk = is_bulk_});
    StatusOr<uint64_t> valid_end;
    if (reply.ok()) {
      selector.record_latency(route.get_server(), clock.now() - send_time);
      if (!update_tombstone(index, reply->file_size)) size_before_read = 0;
      if (try_defer_copy(index, *reply)) {
        valid_end = pieces_.get_bounds(index).end;
      } else {
        co_await io_call.run_work(pieces_.get_bounds(index).size(),
                                  [&] { valid_end = copy_reply(index, *reply, size_before_read); });
      }
    }
    const Status status = reply.ok() ? valid_end.status() : reply.status();
    if (status.ok()) {
      finish_piece(index, route.get_server(), *reply, *valid_end);
      co_return status;
    }
    if (uses_backup) {
      selector.record_refusal(clock.now());
    } else {
      LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(status));
    }
  }
}

// A group above the stripe bound gets no tombstone, so any data there may follow a truncate.
bool RangeReader::update_tombstone(size_t index, const FileSize& file_size) {
  PieceState& state = states_[index];
  if (std::exchange(state.tombstone, file_size.newest_tombstone) != file_size.newest_tombstone ||
      (state.was_above_bound && file_size.size > 0)) {
    state.precedes_size_query = false;
  }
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

// The other fields of the reply have the checksum of its frame.
bool RangeReader::try_defer_copy(size_t index, const ReadReply& reply) {
  const ByteRange piece = pieces_.get_bounds(index);
  if (!deferred_copies_ || reply.fragments.size() != 1) return false;
  const auto& [offset, payload] = reply.fragments.front();
  if (offset != piece.begin || payload.data.size() != piece.size() ||
      reply.file_size.size < piece.end) {
    return false;
  }
  pieces_.visit_memory(index, [&](const IoRange& part) {
    LDFS_CHECK(part.bytes.size() == piece.size(), "deferred_copies needs a call of one range");
    deferred_copies_->push_back({payload, part.bytes});
  });
  return true;
}

StatusOr<uint64_t> RangeReader::copy_reply(size_t index, const ReadReply& reply,
                                           uint64_t size_before_read) const {
  const ByteRange piece = pieces_.get_bounds(index);
  LDFS_RETURN_IF_ERROR(validate_fragments(reply, pieces_.get_ranges(index)));
  const uint64_t size = reply.file_size.size;
  const uint64_t valid_end = std::clamp(std::max(size, size_before_read), piece.begin, piece.end);

  FragmentStream stream(reply.fragments, piece.begin);
  pieces_.visit_memory(index, [&](const IoRange& part) {
    stream.read_bytes(part.bytes.first(part.count_bytes_below(valid_end)));
  });
  return valid_end;
}

}  // namespace ldfs
