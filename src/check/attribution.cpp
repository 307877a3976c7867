#include "check/attribution.h"

#include <absl/container/inlined_vector.h>

#include <map>

#include "check/pattern_filter.h"
#include "check/range_sweep.h"

namespace ldfs::check {
namespace {

struct Candidate {
  uint32_t mutation_index = 0;
  ByteRange range;
};

// Sweeps over time and yields the candidates of each observation.
class CandidateFinder {
 public:
  explicit CandidateFinder(const StripeHistory& stripe)
      : mutations_(stripe.mutations),
        start_order_(sort_indexes(
            mutations_, [](const Mutation& mutation) { return mutation.operation->start; })),
        end_order_(sort_indexes(mutations_,
                                [](const Mutation& mutation) { return mutation.operation->end; })),
        ended_{{stripe.range.begin, {}}, {stripe.range.end, {}}} {}

  // Must be called in ascending order of the observing calls' start.
  std::vector<Candidate> find_candidates(const Observation& observation) {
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

 private:
  using IndexList = absl::InlinedVector<uint32_t, 4>;
  using IntervalMap = std::map<uint64_t, IndexList>;

  const Operation& get_operation(uint32_t index) const { return *mutations_[index].operation; }

  void advance_to(Duration time) {
    const size_t count = mutations_.size();
    while (started_count_ < count && get_operation(start_order_[started_count_]).start < time) {
      running_.push_back(start_order_[started_count_++]);
    }
    while (ended_count_ < count && get_operation(end_order_[ended_count_]).end < time) {
      insert_ended(end_order_[ended_count_++]);
    }
    std::erase_if(running_, [&](uint32_t index) { return get_operation(index).end < time; });
  }

  IntervalMap::iterator split_at(uint64_t offset) {
    const auto next = ended_.upper_bound(offset);
    return ended_.try_emplace(next, offset, std::prev(next)->second);
  }

  void insert_ended(uint32_t index) {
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

  const std::vector<Mutation>& mutations_;
  std::vector<uint32_t> start_order_;
  std::vector<uint32_t> end_order_;
  size_t started_count_ = 0;
  size_t ended_count_ = 0;
  std::vector<uint32_t> running_;
  // From each key up to the next: the mutations that have ended and may not have been replaced.
  IntervalMap ended_;
};

// Observed bytes between two consecutive candidate boundaries. Pieces are atomic, so one candidate
// must match them all.
struct Segment {
  ByteRange range;
  PatternFilter filter;
  uint32_t match_count = 0;
  uint32_t mutation_index = 0;  // Of the last match.
};

std::vector<Segment> split_into_segments(const Observation& observation,
                                         const std::vector<Candidate>& candidates) {
  std::vector<uint64_t> offsets{observation.range.begin, observation.range.end};
  for (const Candidate& candidate : candidates) {
    offsets.insert(offsets.end(), {candidate.range.begin, candidate.range.end});
  }
  std::ranges::sort(offsets);

  std::vector<Segment> segments;
  auto run = observation.runs.begin();
  for (size_t index = 1; index < offsets.size(); ++index) {
    const ByteRange range{offsets[index - 1], offsets[index]};
    if (range.empty()) continue;
    PatternFilter filter;
    for (; run != observation.runs.end() && run->range.begin < range.end; ++run) {
      filter.add_bytes(run->range.intersect(range), run->pattern);
      if (run->range.end > range.end) break;
    }
    segments.push_back({range, filter});
  }
  return segments;
}

std::vector<Segment> match_candidates(const StripeHistory& stripe, const Observation& observation,
                                      const std::vector<Candidate>& candidates) {
  std::vector<Segment> segments = split_into_segments(observation, candidates);
  for (const Candidate& candidate : candidates) {
    const Mutation& mutation = stripe.mutations[candidate.mutation_index];
    const uint64_t pattern = get_stored_pattern(*mutation.operation);
    const bool is_piece_end =
        pattern != kZeroPattern && mutation.range.end == observation.range.end;
    if (observation.runs.empty() && !is_piece_end) continue;
    auto segment = std::ranges::lower_bound(segments, candidate.range.begin, {},
                                            [](const Segment& other) { return other.range.begin; });
    for (; segment != segments.end() && segment->range.begin < candidate.range.end; ++segment) {
      if (!segment->filter.matches(pattern)) continue;
      ++segment->match_count;
      segment->mutation_index = candidate.mutation_index;
    }
  }
  return segments;
}

void append_attribution(std::vector<Attribution>& attributions, const Attribution& next) {
  if (!attributions.empty() && attributions.back().observation_index == next.observation_index &&
      attributions.back().mutation_index == next.mutation_index &&
      attributions.back().range.end == next.range.begin) {
    attributions.back().range.end = next.range.end;
  } else {
    attributions.push_back(next);
  }
}

std::vector<const Operation*> select_operations(const StripeHistory& stripe,
                                                const std::vector<Candidate>& candidates,
                                                ByteRange range) {
  std::vector<const Operation*> operations;
  for (const Candidate& candidate : candidates) {
    if (candidate.range.overlaps(range)) {
      operations.push_back(stripe.mutations[candidate.mutation_index].operation);
    }
  }
  return operations;
}

}  // namespace

AttributionResult attribute_observations(const StripeHistory& stripe) {
  const auto get_start = [](const Observation& observation) {
    return observation.operation->start;
  };
  AttributionResult result;
  CandidateFinder finder(stripe);
  for (const uint32_t index : sort_indexes(stripe.observations, get_start)) {
    const Observation& observation = stripe.observations[index];
    const std::vector<Candidate> candidates = finder.find_candidates(observation);
    for (const Segment& segment : match_candidates(stripe, observation, candidates)) {
      if (segment.match_count == 0) {
        result.mismatch = {&observation, segment.range,
                           select_operations(stripe, candidates, segment.range)};
        return result;
      }
      if (segment.match_count == 1) {
        append_attribution(result.attributions, {index, segment.mutation_index, segment.range});
      }
    }
  }
  return result;
}

}  // namespace ldfs::check
