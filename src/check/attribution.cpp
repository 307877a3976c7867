#include "check/attribution.h"

#include "check/candidate_finder.h"
#include "check/pattern_filter.h"
#include "check/range_sweep.h"

namespace ldfs::check {
namespace {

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
