#include "bench/workload.h"

#include <absl/random/zipf_distribution.h>

#include "bench/content.h"

namespace ldfs::bench {
namespace {

constexpr uint64_t kUnevenPeriod = 8;
// Percentages of the record size, with a mean of 100.
constexpr std::array<uint64_t, 8> kMixedPercentages{1, 150, 10, 100, 25, 400, 50, 64};
constexpr double kZipfExponent = 1.1;
// A prime above any record count, so that multiplying by it permutes the records.
constexpr __uint128_t kScatterFactor = 18'446'744'073'709'551'557U;

// Returns the index of the first record in the run of `rank`.
uint64_t get_run_start(const Workload& workload, uint64_t rank) {
  const auto sum_weights_below = [&](uint64_t end_rank) {
    if (workload.pattern != Pattern::kUneven) return end_rank;
    const uint64_t remainder = end_rank % kUnevenPeriod;
    return ((end_rank - remainder) * (kUnevenPeriod + 1) + remainder * (remainder + 1)) / 2;
  };
  return static_cast<__uint128_t>(workload.get_record_count()) * sum_weights_below(rank) /
         sum_weights_below(workload.rank_count);
}

uint64_t get_record_offset(const Workload& workload, uint64_t index) {
  constexpr uint64_t kGroupSize = kMixedPercentages.size();
  const uint64_t group_start = index - index % kGroupSize;
  if (workload.pattern != Pattern::kMixed ||
      group_start + kGroupSize > workload.get_record_count()) {
    return index * workload.record_size;
  }
  // Each group rotates the sizes differently, so that every rank gets all of them.
  const uint64_t rotation = compute_random_word(workload.seed, group_start);
  uint64_t percentage = 0;
  for (uint64_t earlier = group_start; earlier < index; ++earlier) {
    percentage += kMixedPercentages[(earlier + rotation) % kGroupSize];
  }
  return group_start * workload.record_size + percentage * workload.record_size / 100;
}

}  // namespace

RecordSequence::RecordSequence(const Workload& workload, uint32_t rank)
    : workload_(workload),
      next_index_(rank),
      end_index_(workload.get_record_count()),
      index_step_(workload.rank_count),
      random_(compute_random_word(workload.seed, rank)) {
  const bool has_own_file = workload.pattern == Pattern::kFilePerWriter;
  if (has_own_file || workload.pattern == Pattern::kBlock || workload.pattern == Pattern::kUneven) {
    next_index_ = get_run_start(workload, rank);
    end_index_ = get_run_start(workload, rank + 1);
    index_step_ = 1;
  }
  if (has_own_file) file_origin_ = next_index_ * workload.record_size;
}

std::optional<ByteRange> RecordSequence::take_next_record() {
  const auto get_record = [this](uint64_t index) {
    return ByteRange{get_record_offset(workload_, index), get_record_offset(workload_, index + 1)};
  };
  if (workload_.pattern == Pattern::kZipf) {
    if (end_index_ == 1) return get_record(0);
    absl::zipf_distribution<uint64_t> popularity(end_index_ - 1, kZipfExponent);
    return get_record(popularity(random_) * kScatterFactor % end_index_);
  }
  while (next_index_ < end_index_) {
    const ByteRange record = get_record(next_index_);
    next_index_ += index_step_;
    if (!record.empty()) return record;
  }
  return std::nullopt;
}

}  // namespace ldfs::bench
