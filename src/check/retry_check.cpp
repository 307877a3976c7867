#include "check/retry_check.h"

#include <fmt/core.h>

namespace ldfs::check {
namespace {

// Returns the intervals that contain only calls which `write` must not replace in `stripe`.
std::vector<Interval<Duration>> list_protected_intervals(const History& history,
                                                         const Operation& write, ByteRange stripe,
                                                         const CheckOptions& options) {
  const std::optional<Duration> max_delay = options.max_delay;
  std::vector<Interval<Duration>> intervals;
  // This also holds for a call that failed.
  if (max_delay && write.max_start)
    intervals.push_back({*write.max_start + std::max(*max_delay, kMaxOvertakingTime), kNever});
  const auto [first, last] = history.retried_pieces.equal_range(get_pattern(write.tag));
  for (const auto& [pattern, piece] : std::ranges::subrange(first, last)) {
    if (piece.range.overlaps(stripe))
      intervals.push_back({options.has_conflict_window
                               ? std::max(piece.failover_time, write.start + kMaxResendWindow)
                               : piece.failover_time,
                           kNever});
  }
  if (!max_delay || write.error != 0) return intervals;
  // Two calls that wait for the same server start or end together. If a call lies well inside
  // another, the stripe had a working primary that the first attempt of the other did not reach.
  if (write.elapsed > 2 * *max_delay && write.end - write.start - write.elapsed < *max_delay / 2) {
    intervals.push_back({write.start + *max_delay, write.end - *max_delay});
  }
  return intervals;
}

// Returns the time after which no write that `write` replaces may have started, if one is known.
std::optional<Duration> get_window_end(const Operation& write, const CheckOptions& options) {
  const std::optional<Duration> start = options.replica_count ? write.start : write.max_start;
  if (!start || write.end == kNever || (!options.replica_count && !options.max_delay))
    return std::nullopt;
  return *start + kMaxOvertakingWindow + (write.end - write.start) / 100;
}

// Whether all members of a group may have restarted in `period`, which loses the times of its
// writes.
bool may_have_lost_time(const History& history, Interval<Duration> period,
                        const CheckOptions& options) {
  const std::vector<Duration>& times = history.server_start_times;
  return options.replica_count && std::ranges::upper_bound(times, period.end) -
                                          std::ranges::lower_bound(times, period.begin) >=
                                      *options.replica_count;
}

// Whether a truncate may have removed `bytes` in `period`.
bool may_be_truncated(const StripeHistory& stripe, Interval<Duration> period, ByteRange bytes) {
  return std::ranges::any_of(stripe.mutations, [&](const Mutation& mutation) {
    const Operation& call = *mutation.operation;
    return call.kind == OperationKind::kTruncate && mutation.range.contains(bytes) &&
           call.end >= period.begin && call.start <= period.end;
  });
}

// `read` found the bytes of `write` in `range`.
std::optional<Violation> check_replaced_calls(const History& history, const StripeHistory& stripe,
                                              const Operation& write, const Operation& read,
                                              ByteRange range, const CheckOptions& options) {
  auto intervals = list_protected_intervals(history, write, stripe.range, options);
  if (const auto window_end = get_window_end(write, options);
      window_end && options.has_conflict_window)
    intervals.push_back({*window_end, kNever});
  for (const auto [begin, end] : intervals) {
    if (begin >= write.end) continue;  // The order check covers the calls that follow `write`.
    for (const auto& [younger, younger_range, step] : stripe.mutations) {
      if (younger->error != 0 || !younger_range.overlaps(range) || younger->start <= begin ||
          younger->end >= std::min(end, read.start)) {
        continue;
      }
      const ByteRange bytes = range.intersect(younger_range);
      const Interval<Duration> period{younger->start, write.error == 0 ? write.end : read.end};
      if (options.has_conflict_window &&
          (younger->kind != OperationKind::kWrite || may_have_lost_time(history, period, options) ||
           may_be_truncated(stripe, period, bytes))) {
        continue;
      }
      return Violation{
          ViolationKind::kStaleRetry,
          fmt::format(
              "bytes [{}, {}) come from a retry of {}\n  which replaced {}\n  observed by {}",
              bytes.begin, bytes.end, describe_operation(write), describe_operation(*younger),
              describe_operation(read))};
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Violation> check_retries(const History& history, const AttributedStripe& attributed,
                                       const CheckOptions& options) {
  if (history.retried_pieces.empty() && !options.max_delay && !options.replica_count)
    return std::nullopt;
  const StripeHistory& stripe = *attributed.history;
  for (const auto& [observation_index, mutation_index, range] : attributed.attributions) {
    const Operation& write = *stripe.mutations[mutation_index].operation;
    // A truncate takes effect at any instant of its call.
    if (write.kind != OperationKind::kWrite) continue;
    const Operation& read = *stripe.observations[observation_index].operation;
    if (auto violation = check_replaced_calls(history, stripe, write, read, range, options))
      return violation;
  }
  return std::nullopt;
}

}  // namespace ldfs::check
