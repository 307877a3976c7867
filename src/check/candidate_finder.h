// A mutation is a candidate for an observed byte if it started before the observing call ended, and
// no acknowledged mutation of that byte lies entirely between the two.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "check/stripe_history.h"

namespace ldfs::check {

struct Candidate {
  uint32_t mutation_index = 0;
  ByteRange range;
};

// Sweeps over time and yields the candidates of each observation.
class CandidateFinder {
 public:
  explicit CandidateFinder(const StripeHistory& stripe);

  // Must be called in ascending order of the observing calls' start.
  std::vector<Candidate> find_candidates(const Observation& observation);

 private:
  using IndexList = absl::InlinedVector<uint32_t, 4>;
  using IntervalMap = std::map<uint64_t, IndexList>;

  const Operation& get_operation(uint32_t index) const { return *mutations_[index].operation; }
  void advance_to(Duration time);
  IntervalMap::iterator split_at(uint64_t offset);
  void insert_ended(uint32_t index);

  const std::vector<Mutation>& mutations_;
  std::vector<uint32_t> start_order_;
  std::vector<uint32_t> end_order_;
  size_t started_count_ = 0;
  size_t ended_count_ = 0;
  std::vector<uint32_t> running_;
  // From each key up to the next: the mutations that have ended and may not have been replaced.
  IntervalMap ended_;
};

}  // namespace ldfs::check
