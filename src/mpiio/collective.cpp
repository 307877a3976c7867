#include "mpiio/collective.h"

#include "mpiio/exchange.h"

namespace ldfs::mpiio {
namespace {

// journal/mpi-io.md has the reasons for these values.
constexpr int64_t kMaxDomainSize = int64_t{4} << 20U;
constexpr int64_t kMaxAggregatorCount = 512;
// A rank whose ranges average this length gains nothing from an exchange.
constexpr int64_t kMinDirectRangeLength = 32 * 1024;
// Nor does a call that covers less than one in this many bytes of its span.
constexpr int64_t kMaxSpanPerByte = 64;
// What one rank sends or receives in a round.
constexpr int64_t kMaxRoundLength = int64_t{16} << 20U;
constexpr int64_t kMaxRoundRangeCount = 1'000'000;

int64_t divide_rounding_up(int64_t dividend, int64_t divisor) {
  return (dividend - 1) / divisor + 1;
}

bool needs_exchange(const Access& access) {
  const int64_t mean_length = access.view.get_size() / access.view.get_range_count();
  return access.view.get_order() == Order::kAscending &&
         std::min(mean_length, access.get_length()) < kMinDirectRangeLength;
}

// What the ranks have left to exchange.
struct Remainder {
  int64_t byte_count;
  int64_t begin;
  int64_t end;
  int64_t round_end;  // The highest offset up to which every rank stays within a round's limits.

  static Remainder decode(const Reduction& values) {
    return {values.sums[0], values.minima[0], -values.minima[1], values.minima[2]};
  }

  static void encode(const Access& access, int64_t position, Reduction& values) {
    const int64_t length = access.get_length() - position;
    if (length == 0) return;
    const Pattern& view = access.view;
    const int64_t first = access.view_position + position;
    const int64_t limit = std::min(kMaxRoundLength, view.get_length_limit(kMaxRoundRangeCount));
    values.sums[0] = length;
    values.minima = {view.get_offset(first), -view.get_offset(first + length - 1) - 1,
                     length > limit ? view.get_offset(first + limit) : INT64_MAX};
  }
};

// Returns a window that starts at or before `begin`, and covers no stripe from `end` on.
Window plan_window(int64_t begin, int64_t end, int64_t stripe_size, int rank_count) {
  const int64_t offset = begin - begin % stripe_size;
  const int64_t stripe_count = divide_rounding_up(end - offset, stripe_size);
  const int64_t aggregator_count = std::min<int64_t>(rank_count, kMaxAggregatorCount);
  const int64_t stripes_per_domain =
      std::min(divide_rounding_up(stripe_count, aggregator_count), kMaxDomainSize / stripe_size);
  return {offset, stripes_per_domain * stripe_size,
          std::min(aggregator_count, divide_rounding_up(stripe_count, stripes_per_domain))};
}

}  // namespace

int64_t run_collective_transfer(const Communicator& communicator, const MountFile& file,
                                const std::function<Access()>& make_access) {
  Access access;
  int64_t position = 0;
  int64_t byte_count = 0;
  Remainder remainder = Remainder::decode(communicator.reduce_values([&](Reduction& values) {
    access = make_access();
    if (communicator.get_rank_count() == 1 || !needs_exchange(access)) {
      byte_count = transfer_independently(file, access);
      position = access.get_length();
    }
    Remainder::encode(access, position, values);
  }));
  if (remainder.byte_count == 0) return byte_count;

  if ((remainder.end - remainder.begin) / kMaxSpanPerByte > remainder.byte_count) {
    communicator.run_collectively([&] {
      if (position == 0) byte_count = transfer_independently(file, access);
    });
    return byte_count;
  }

  Exchange exchange(communicator, file);
  while (remainder.byte_count > 0) {
    const int64_t aligned_end = remainder.round_end - remainder.round_end % file.stripe_size;
    int64_t end =
        std::min(remainder.end, aligned_end > remainder.begin ? aligned_end : remainder.round_end);
    Window window =
        plan_window(remainder.begin, end, file.stripe_size, communicator.get_rank_count());
    end = window.offset + std::min(end - window.offset, window.domain_count * window.domain_size);
    window.is_last = end == remainder.end;
    const int64_t end_position = std::clamp(access.view.find_position(end) - access.view_position,
                                            position, access.get_length());
    const Exchange::Result result =
        exchange.run_round(window, access, position, end_position - position);
    byte_count += result.byte_count;
    position = end_position;
    try {
      remainder = Remainder::decode(communicator.reduce_values([&](Reduction& values) {
        check_result(result.error_class);
        Remainder::encode(access, position, values);
      }));
    } catch (const Error&) {
      // No rank may return, and write again, while an aggregator is writing for the failed call.
      communicator.run_collectively([&] { exchange.wait_for_write(); });
      throw;
    }
  }
  return byte_count;
}

}  // namespace ldfs::mpiio
