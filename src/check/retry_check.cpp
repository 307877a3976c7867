#include "check/retry_check.h"

#include <fmt/core.h>

namespace ldfs::check {
namespace {

// Returns the intervals that contain only calls which `write` must not replace in `stripe`.
std::vector<Interval<Duration>> list_protected_intervals(const History& history,
                                                         const Operation& write, ByteRange stripe,
                                                         std::optional<Duration> max_delay) {
  std::vector<Interval<Duration>> intervals;
  // This also holds for a call that failed.
  if (max_delay && write.max_start)
    intervals.push_back({*write.max_start + std::max(*max_delay, kMaxOvertakingTime), kNever});
  const auto [first, last] = history.retried_pieces.equal_range(get_pattern(write.tag));
  for (const auto& [pattern, piece] : std::ranges::subrange(first, last)) {
    if (piece.range.overlaps(stripe)) intervals.push_back({piece.failover_time, kNever});
  }
  if (!max_delay || write.error != 0) return intervals;
  // Two calls that wait for the same server start or end together. If a call lies well inside
  // another, the stripe had a working primary that the first attempt of the other did not reach.
  if (write.elapsed > 2 * *max_delay && write.end - write.start - write.elapsed < *max_delay / 2) {
    intervals.push_back({write.start + *max_delay, write.end - *max_delay});
  }
  return intervals;
}

}  // namespace

std::optional<Violation> check_retries(const History& history, const AttributedStripe& attributed,
                                       const CheckOptions& options) {
  if (history.retried_pieces.empty() && !options.max_delay) return std::nullopt;
  const StripeHistory& stripe = *attributed.history;
  for (const auto& [observation_index, mutation_index, range] : attributed.attributions) {
    const Operation& write = *stripe.mutations[mutation_index].operation;
    // A truncate takes effect at any instant of its call.
    if (write.kind != OperationKind::kWrite) continue;
    const Operation& read = *stripe.observations[observation_index].operation;
    for (const auto [begin, end] :
         list_protected_intervals(history, write, stripe.range, options.max_delay)) {
      for (const auto& [younger, younger_range, step] : stripe.mutations) {
        if (younger->error != 0 || !younger_range.overlaps(range) || younger->start <= begin ||
            younger->end >= std::min(end, read.start)) {
          continue;
        }
        const ByteRange bytes = range.intersect(younger_range);
        return Violation{
            ViolationKind::kStaleRetry,
            fmt::format(
                "bytes [{}, {}) come from a retry of {}\n  which replaced {}\n  observed by {}",
                bytes.begin, bytes.end, describe_operation(write), describe_operation(*younger),
                describe_operation(read))};
      }
    }
  }
  return std::nullopt;
}

}  // namespace ldfs::check
