#include "check/candidate_finder.h"

#include "check/range_sweep.h"

namespace ldfs::check {

CandidateFinder::CandidateFinder(const StripeHistory& stripe)
    : mutations_(stripe.mutations),
      start_order_(sort_indexes(
          mutations_, [](const Mutation& mutation) { return mutation.operation->start; })),
      end_order_(sort_indexes(mutations_,
                              [](const Mutation& mutation) { return mutation.operation->end; })),
      ended_{{stripe.range.begin, {}}, {stripe.range.end, {}}} {}

std::vector<Candidate> CandidateFinder::find_candidates(const Observation& observation) {
  advance_to(observation.operation->start);
  std::vector<Candidate> candidates;
  const auto add_candidate = [&](uint32_t index, ByteRange range) {
    if (range.overlaps(observation.range)) {
      candidates.push_back({index, range.intersect(observation.range)});
    }
  };
  for (auto entry = std::prev(ended_.upper_bound(observation.range.begin));
       entry->first < observation.range.end; ++entry) {
    const ByteRange range{entry->first, std::next(entry)->first};
    for (const uint32_t index : entry->second) add_candidate(index, range);
  }
  for (const uint32_t index : running_) add_candidate(index, mutations_[index].range);
  for (const uint32_t index : std::span(start_order_).subspan(started_count_)) {
    if (get_operation(index).start > observation.operation->end) break;
    add_candidate(index, mutations_[index].range);
  }
  return candidates;
}

void CandidateFinder::advance_to(Duration time) {
  const size_t count = mutations_.size();
  while (started_count_ < count && get_operation(start_order_[started_count_]).start < time) {
    running_.push_back(start_order_[started_count_++]);
  }
  while (ended_count_ < count && get_operation(end_order_[ended_count_]).end < time) {
    insert_ended(end_order_[ended_count_++]);
  }
  std::erase_if(running_, [&](uint32_t index) { return get_operation(index).end < time; });
}

CandidateFinder::IntervalMap::iterator CandidateFinder::split_at(uint64_t offset) {
  const auto next = ended_.upper_bound(offset);
  return ended_.try_emplace(next, offset, std::prev(next)->second);
}

void CandidateFinder::insert_ended(uint32_t index) {
  const Operation& operation = get_operation(index);
  const auto is_replaced = [&](uint32_t other) {
    return operation.error == 0 && get_operation(other).end < operation.start;
  };
  const auto first = split_at(mutations_[index].range.begin);
  const auto last = split_at(mutations_[index].range.end);
  for (auto entry = first; entry != last;) {
    IndexList& indexes = entry->second;
    indexes.erase(std::ranges::remove_if(indexes, is_replaced).begin(), indexes.end());
    indexes.push_back(index);
    const bool is_redundant = entry != first && std::prev(entry)->second == indexes;
    entry = is_redundant ? ended_.erase(entry) : std::next(entry);
  }
}

}  // namespace ldfs::check
