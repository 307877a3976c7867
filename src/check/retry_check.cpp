#include "check/retry_check.h"

#include <fmt/core.h>

namespace ldfs::check {
namespace {

class RetryCheck {
 public:
  RetryCheck(const History& history, const StripeHistory& stripe, const CheckOptions& options)
      : history_(history), stripe_(stripe), options_(options) {}

  // `read` found the bytes of `write`, which may be a truncate, in `range`.
  std::optional<Violation> check_replaced_calls(const Operation& write, const Operation& read,
                                                ByteRange range) const {
    // The order check covers the calls that start after `write` has ended.
    if (write.end <= write.start + kMinOvertakingWindow) return std::nullopt;
    const Duration last_instant = write.error == 0 ? write.end : read.end;
    const Duration window_end = find_window_end(write, last_instant);
    const auto inner_period = find_inner_period(write);
    if (window_end >= write.end && !inner_period) return std::nullopt;
    for (const auto& [younger, younger_range, step] : stripe_.mutations) {
      if (younger->kind != OperationKind::kWrite || younger->error != 0 ||
          !younger_range.overlaps(range) || younger->end >= read.start) {
        continue;
      }
      const bool is_inside =
          inner_period && younger->start > inner_period->begin && younger->end < inner_period->end;
      if (younger->start <= window_end && !is_inside) continue;
      const ByteRange bytes = range.intersect(younger_range);
      const Interval<Duration> period{younger->start, last_instant};
      if (may_be_truncated(period, bytes, write)) continue;
      return Violation{
          ViolationKind::kStaleRetry,
          fmt::format(
              "bytes [{}, {}) come from {}\n  which replaced the younger {}\n  observed by {}",
              bytes.begin, bytes.end, describe_operation(write), describe_operation(*younger),
              describe_operation(read))};
    }
    return std::nullopt;
  }

 private:
  // Returns the time after which no write that `write` replaces may have started, or kNever.
  Duration find_window_end(const Operation& write, Duration last_instant) const {
    Duration end = kNever;
    if (const std::optional<Duration> start = find_max_start(write);
        start && *start != kNever && write.end != kNever) {
      const Duration window = write.is_resize() ? kMaxOvertakingWindow
                                                : std::min(kMaxOvertakingWindow,
                                                           find_narrow_window(write, last_instant));
      end = *start + window + (write.end - write.start) / 100;
    }
    if (write.is_resize()) return end;
    const auto [first, last] = history_.retried_pieces.equal_range(get_pattern(write.tag));
    for (const auto& [pattern, piece] : std::ranges::subrange(first, last)) {
      if (piece.range.overlaps(stripe_.range))
        end = std::min(end, std::max(piece.failover_time, write.start + kMinOvertakingWindow));
    }
    return end;
  }

  std::optional<Duration> find_max_start(const Operation& write) const {
    if (options_.replica_count) return write.max_start.value_or(write.start);
    return options_.max_delay ? write.max_start : std::nullopt;
  }

  // Two calls that wait for the same server start or end together. If a call lies inside the
  // result, the stripe had a working primary that the first attempt of `write` did not reach.
  std::optional<Interval<Duration>> find_inner_period(const Operation& write) const {
    if (!options_.max_delay || write.error != 0 || write.is_resize()) return std::nullopt;
    const Duration max_delay = *options_.max_delay;
    if (write.elapsed <= 2 * max_delay || write.end - write.start - write.elapsed >= max_delay / 2)
      return std::nullopt;
    return Interval<Duration>{write.start + max_delay, write.end - max_delay};
  }

  // An earlier write to the same primary has told the client that server's clock, with an error of
  // at most its duration and the drift since then.
  Duration find_narrow_window(const Operation& write, Duration last_instant) const {
    Duration window = kNever;
    if (!options_.replica_count || write.description == 0) return window;
    for (const Mutation& mutation : stripe_.mutations) {
      const Operation& earlier = *mutation.operation;
      if (earlier.description != write.description || earlier.kind != OperationKind::kWrite ||
          earlier.error != 0 || earlier.end >= write.start) {
        continue;
      }
      const Interval<Duration> period{earlier.start, last_instant};
      if (count_times(history_.server_start_times, period) == 0 &&
          count_times(history_.epoch_change_times, period) == 0) {
        window = std::min(window, kMinOvertakingWindow + (earlier.end - earlier.start) +
                                      (write.start - earlier.start) / 250);
      }
    }
    return window;
  }

  bool may_be_truncated(Interval<Duration> period, ByteRange bytes,
                        const Operation& excluded) const {
    return std::ranges::any_of(stripe_.mutations, [&](const Mutation& mutation) {
      const Operation& call = *mutation.operation;
      return call.kind == OperationKind::kTruncate && &call != &excluded &&
             mutation.range.contains(bytes) && call.end >= period.begin && call.start <= period.end;
    });
  }

  const History& history_;
  const StripeHistory& stripe_;
  const CheckOptions& options_;
};

}  // namespace

std::optional<Violation> check_retries(const History& history, const AttributedStripe& attributed,
                                       const CheckOptions& options) {
  const StripeHistory& stripe = *attributed.history;
  const RetryCheck check(history, stripe, options);
  for (const auto& [observation_index, mutation_index, range] : attributed.attributions) {
    const Operation& write = *stripe.mutations[mutation_index].operation;
    if (&write == &get_creation()) continue;
    const Operation& read = *stripe.observations[observation_index].operation;
    if (auto violation = check.check_replaced_calls(write, read, range)) return violation;
  }
  return std::nullopt;
}

}  // namespace ldfs::check
