#include "client/data/write_combiner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/probe.h"
#include "common/range_list.h"
#include "protocol/group_partition.h"

namespace ldfs {
namespace {

// Builds one request from pieces in ascending order.
class CombinedRequest {
 public:
  explicit CombinedRequest(const WriteRequestView& first) : request_(first) { add_ranges(first); }

  bool can_add(const WriteRequestView& piece) const {
    const Capability& capability = request_.capability;
    // Ranges that touch become one, which must lie in one stripe.
    const bool starts_stripe = piece.range.begin % capability.layout.stripe_size == 0;
    return piece.capability.signature == capability.signature && piece.group == request_.group &&
           piece.is_bulk == request_.is_bulk &&
           piece.range.begin >= request_.range.end + (starts_stripe ? 1 : 0) &&
           request_.payload.data.size() + piece.payload.data.size() <= kMaxGroupRequestBytes &&
           request_.piece_count < kMaxCombinedPieces &&
           range_count_ + piece.range_table.count_rows() < kMaxListRanges;
  }

  void add_piece(const WriteRequestView& piece) {
    add_ranges(piece);
    request_.range.end = piece.range.end;
    ++request_.piece_count;
    ScatteredPayload& payload = request_.payload;
    for (const BufferView& part : piece.payload.data.get_parts()) payload.data.append(part);
    payload.checksum =
        combine_crc32c(payload.checksum, piece.payload.checksum, piece.payload.data.size());
    request_.fence = std::min(request_.fence, piece.fence);
    request_.timeout = std::min(request_.timeout, piece.timeout);
    add_timing(piece.timing);
  }

  WriteRequestView build_request(uint64_t request_number) && {
    request_.request_number = request_number;
    request_.range_table = ranges_.build_list().get_table();
    if (const std::optional<ServerTime>& time = request_.timing.max_start_time;
        time && std::ranges::any_of(piece_starts_, [&](const PieceStart& piece) {
          return piece.max_start_time + kOvertakingWindow < time->time;
        })) {
      request_.timing.piece_starts.assign(piece_starts_.begin(), piece_starts_.end());
    }
    return std::move(request_);
  }

 private:
  void add_ranges(const WriteRequestView& piece) {
    const RangeList ranges(piece.range, piece.range_table);
    ranges.visit_ranges([&](ByteRange range, uint64_t /*position*/) { ranges_.add_range(range); });
    range_count_ += ranges.size();
    piece_starts_.push_back({piece.range, piece.timing.max_start_time.value_or(ServerTime{}).time});
  }

  // The record counts as young as its youngest call, and the fences in the reply as old as its
  // oldest. The pieces may know the server's clock differently, or not at all.
  void add_timing(const WriteTiming& other) {
    const auto merge_bound = [](std::optional<ServerTime>& bound,
                                const std::optional<ServerTime>& other_bound, auto select) {
      if (bound && other_bound && bound->clock_id == other_bound->clock_id) {
        bound->time = select(bound->time, other_bound->time);
      } else {
        bound.reset();
      }
    };
    WriteTiming& timing = request_.timing;
    timing.elapsed = std::min(timing.elapsed, other.elapsed);
    merge_bound(timing.min_start_time, other.min_start_time, std::ranges::min);
    merge_bound(timing.max_start_time, other.max_start_time, std::ranges::max);
    timing.requests_fences |= other.requests_fences;
  }

  WriteRequestView request_;
  RangeListBuilder ranges_;
  absl::InlinedVector<PieceStart, 1> piece_starts_;
  size_t range_count_ = 0;  // An upper bound.
};

}  // namespace

Task<StatusOr<WriteReply>> WriteCombiner::send_piece(Attempt attempt) {
  Member member{.attempt = attempt, .reply = Future<StatusOr<WriteReply>>(clock_)};
  members_.push_back(member);
  co_return co_await member.reply;
}

void WriteCombiner::send_pieces() {
  std::vector<Member*> members;
  for (Member& member : members_) members.push_back(&member);
  members_.clear();
  std::ranges::sort(members, {}, [](const Member* member) {
    const WriteRequestView& request = member->attempt.request;
    return std::tuple(request.capability.layout.inode, request.group, request.range.begin,
                      request.request_number);
  });
  for (auto next = members.begin(); next != members.end();) {
    const auto first = next++;
    const Attempt& attempt = (*first)->attempt;
    CombinedRequest request(attempt.request);
    for (; next != members.end() && (*next)->attempt.connection == attempt.connection &&
           request.can_add((*next)->attempt.request);
         ++next) {
      request.add_piece((*next)->attempt.request);
    }
    uint64_t number = attempt.request.request_number;
    if (next - first > 1) {
      hit_probe<"client.pieces_combined">();
      // The pieces' lower numbers hold back the low-water mark for as long as they need this one.
      number = attempt.numbers.reserve_numbers(1);
      attempt.numbers.release_numbers(number);
      for (Member* member : std::span(first, next)) member->attempt.combined_number = number;
    }
    std::vector<Future<StatusOr<WriteReply>>> replies;
    for (const Member* member : std::span(first, next)) replies.push_back(member->reply);
    requests_.spawn(send_request(std::move(request).build_request(number), attempt.connection,
                                 std::move(replies)));
  }
}

Task<> WriteCombiner::send_request(WriteRequestView request, std::shared_ptr<Connection> connection,
                                   std::vector<Future<StatusOr<WriteReply>>> replies) const {
  const StatusOr<WriteReply> reply =
      co_await connection->call_borrowed(request, request.timeout, Destination::make(server_));
  for (const Future<StatusOr<WriteReply>>& future : replies) future.set_value(reply);
}

}  // namespace ldfs
