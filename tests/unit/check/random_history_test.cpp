// Seeded histories of a model file, and a comparison of the checker with exhaustive search.
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "check/checker.h"

namespace ldfs::check {
namespace {

struct HistoryShape {
  uint32_t operation_count = 0;
  uint32_t client_count = 0;
  uint32_t stripe_count = 1;
  // Ranges consist of whole cells.
  uint32_t cells_per_stripe = 0;
  uint32_t cell_size = 0;
  uint32_t max_cells_per_call = 0;
  // Without, the file has its full size from the start.
  bool has_truncates = false;
  // A bug: each stripe applies a truncate or an extension at its own instant, or fails alone.
  bool has_partial_resizes = false;

  uint32_t get_stripe_size() const { return cells_per_stripe * cell_size; }
  uint64_t get_file_size() const { return stripe_count * get_stripe_size(); }
};

void apply_write(const Operation& write, ByteRange range, std::string& file) {
  fill_content(write.tag, range.begin, std::span(file).subspan(range.begin, range.size()));
}

// Runs random calls on a correct file in which each stripe is its own group. A call other than a
// resize acts on each stripe at a separate random instant. A query repeats if it meets a truncate.
class HistoryGenerator {
 public:
  HistoryGenerator(const HistoryShape& shape, uint64_t seed)
      : shape_(shape), random_(seed), file_(shape.get_file_size(), 0), sizes_(shape.stripe_count) {}

  // With a positive `max_skew`, calls act up to that long outside their interval, which is a bug.
  History generate_history(int64_t max_skew = 0) {
    std::vector<Call> calls(shape_.operation_count);
    std::vector<int64_t> client_times(shape_.client_count, 1);
    std::multimap<int64_t, std::pair<Call*, uint32_t>> steps;
    for (uint32_t index = 0; index < calls.size(); ++index) {
      int64_t& time = client_times[index % shape_.client_count];
      const int64_t duration = draw_below(draw_below(20) == 0 ? 100 : 10);
      calls[index].operation = draw_operation(index, time, duration);
      int64_t step_time = 0;
      for (uint32_t stripe = 0; stripe < shape_.stripe_count; ++stripe) {
        if (stripe == 0 || !is_atomic(calls[index]))
          step_time = time - max_skew + draw_below(duration + 2 * max_skew + 1);
        steps.emplace(step_time, std::pair(&calls[index], stripe));
      }
      time += duration + draw_below(4);
    }

    History history{.stripe_sizes = {{0, shape_.get_stripe_size()}}};
    if (!shape_.has_truncates) {
      std::ranges::fill(sizes_, file_.size());
      history.operations.push_back(
          {.kind = OperationKind::kTruncate, .size = file_.size(), .end = 0ns, .error = 0});
    }
    for (const auto& [time, step] : steps) {
      Call& call = *step.first;
      if (advance_call(call, step.second))
        history.operations.push_back(finish_call(std::move(call)));
    }
    return history;
  }

 private:
  struct Call {
    Operation operation;
    uint32_t step_count = 0;
    std::string bytes;
    uint64_t file_size = 0;
    uint64_t first_truncate_count = 0;
    bool is_applied = false;
  };

  bool is_atomic(const Call& call) const {
    return call.operation.is_resize() && !shape_.has_partial_resizes;
  }

  int64_t draw_below(uint64_t limit) { return random_() % limit; }

  Operation draw_operation(uint32_t index, int64_t start, int64_t duration) {
    using enum OperationKind;
    constexpr std::array kKinds{kWrite, kRead, kWrite, kRead, kTruncate, kGetSize, kExtend};
    const uint64_t begin = draw_below(file_.size() / shape_.cell_size) * shape_.cell_size;
    const uint64_t length = (1 + draw_below(shape_.max_cells_per_call)) * shape_.cell_size;
    Operation operation{.kind = kKinds[draw_below(shape_.has_truncates ? kKinds.size() : 2)],
                        .client = index % shape_.client_count,
                        .range = {begin, std::min(begin + length, file_.size())},
                        .size = begin,
                        .tag = random_(),
                        .start = start * 1ms,
                        .end = (start + duration) * 1ms};
    operation.error = operation.is_mutation() && draw_below(5) == 0 ? ETIMEDOUT : 0;
    return operation;
  }

  // Returns true after the last step.
  bool advance_call(Call& call, uint32_t step_stripe) {
    if (call.step_count == 0) call.first_truncate_count = truncate_step_count_;
    if (call.step_count == 0 || !is_atomic(call))
      call.is_applied = call.operation.error == 0 || draw_below(2) == 0;
    if (call.is_applied) run_step(call, step_stripe);
    if (++call.step_count < shape_.stripe_count) return false;
    if (!call.operation.is_mutation() && call.first_truncate_count != truncate_step_count_) {
      call.file_size = 0;
      for (uint32_t stripe = 0; stripe < shape_.stripe_count; ++stripe) run_step(call, stripe);
    }
    return true;
  }

  void run_step(Call& call, uint64_t stripe) {
    const Operation& operation = call.operation;
    const ByteRange stripe_range{stripe * shape_.get_stripe_size(),
                                 (stripe + 1) * shape_.get_stripe_size()};
    const ByteRange piece = operation.range.intersect(stripe_range);
    call.file_size = std::max(call.file_size, sizes_[stripe]);
    if (operation.kind == OperationKind::kTruncate) {
      for (uint64_t offset = piece.begin; offset < stripe_range.end; ++offset) file_[offset] = 0;
      sizes_[stripe] = operation.size;
      ++truncate_step_count_;
    } else if (operation.kind == OperationKind::kExtend) {
      sizes_[stripe] = std::max(sizes_[stripe], operation.size);
    } else if (operation.kind == OperationKind::kWrite && !piece.empty()) {
      apply_write(operation, piece, file_);
      sizes_[stripe] = std::max(sizes_[stripe], piece.end);
    } else if (operation.kind == OperationKind::kRead && !piece.empty()) {
      call.bytes.resize(operation.range.size());
      file_.copy(&call.bytes[piece.begin - operation.range.begin], piece.size(), piece.begin);
    }
  }

  static Operation finish_call(Call call) {
    Operation& operation = call.operation;
    const uint64_t offset = operation.range.begin;
    if (operation.kind == OperationKind::kGetSize) operation.size = call.file_size;
    if (operation.kind == OperationKind::kRead && call.file_size > offset) {
      operation.content = summarize_content(offset, call.bytes.substr(0, call.file_size - offset));
    }
    return std::move(operation);
  }

  HistoryShape shape_;
  std::mt19937_64 random_;
  std::string file_;
  std::vector<uint64_t> sizes_;  // By stripe.
  uint64_t truncate_step_count_ = 0;
};

// Returns false if `call` is a query whose result differs from `file`.
bool apply_call(const Operation& call, std::string& file) {
  switch (call.kind) {
    case OperationKind::kWrite:
      file.resize(std::max(file.size(), call.range.end));
      apply_write(call, call.range, file);
      return true;
    case OperationKind::kTruncate:
      file.resize(call.size);
      return true;
    case OperationKind::kExtend:
      file.resize(std::max(file.size(), call.size));
      return true;
    case OperationKind::kGetSize:
      return call.size == file.size();
    default:
      const auto [begin, end] = call.range;
      return call.content ==
             summarize_content(begin, file.substr(std::min(begin, file.size()), end - begin));
  }
}

// Whether P5 forbids that `failed` takes effect after `other`, if that started after the failure.
bool would_replace(const Operation& failed, const Operation& other) {
  const auto get_end = [](const Operation& call) {
    return call.kind == OperationKind::kWrite ? call.range.end : call.size;
  };
  if (!other.is_mutation()) return false;
  if (failed.kind == OperationKind::kTruncate)
    return other.kind == OperationKind::kTruncate || failed.size < get_end(other);
  if (other.kind == OperationKind::kTruncate) return other.size < get_end(failed);
  return failed.kind == other.kind &&
         (failed.is_resize() ? failed.size == other.size : failed.range.overlaps(other.range));
}

// Tries every order of calls that are all atomic. `applied` is a bit set of the calls that produced
// `file`.
bool has_linearization(const std::vector<Operation>& calls, uint32_t applied,
                       const std::string& file) {
  Duration deadline = kNever;
  for (size_t index = 0; index < calls.size(); ++index) {
    if ((applied >> index) % 2 == 0 && calls[index].error == 0) {
      deadline = std::min(deadline, calls[index].end);
    }
  }
  const auto breaks_p5 = [&](const Operation& call) {
    return std::ranges::any_of(calls, [&](const Operation& other) {
      return (applied >> (&other - calls.data())) % 2 == 1 && call.end < other.start &&
             would_replace(call, other);
    });
  };
  const auto can_be_next = [&](const Operation& call) {
    const uint32_t bit = 1U << (&call - calls.data());
    if ((applied & bit) != 0 || call.start > deadline) return false;
    std::string next_file = file;
    if ((call.is_mutation() && breaks_p5(call)) || !apply_call(call, next_file)) return false;
    return has_linearization(calls, applied | bit, next_file);
  };
  return deadline == kNever || std::ranges::any_of(calls, can_be_next);
}

struct Comparison {
  int invalid_count = 0;
  int missed_count = 0;
};

// Fails the test on a false alarm.
Comparison compare_with_search(const HistoryShape& shape) {
  Comparison comparison;
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    const History history = HistoryGenerator(shape, seed).generate_history(seed % 16);
    const std::string report = describe_violations(check_history(history));
    if (has_linearization(history.operations, 0, "")) {
      EXPECT_EQ(report, "") << "seed " << seed;
    } else {
      ++comparison.invalid_count;
      if (report.empty()) ++comparison.missed_count;
    }
  }
  std::cout << "missed " << comparison.missed_count << " of " << comparison.invalid_count << "\n";
  EXPECT_GT(comparison.invalid_count, 2000);
  return comparison;
}

HistoryShape make_small_shape(uint32_t cell_count, uint32_t cell_size) {
  return {.operation_count = 12,
          .client_count = 4,
          .cells_per_stripe = cell_count,
          .cell_size = cell_size,
          .max_cells_per_call = cell_count};
}

TEST(RandomHistoryTest, AgreesWithExhaustiveSearchOnOneRegister) {
  EXPECT_EQ(compare_with_search(make_small_shape(1, 8)).missed_count, 0);
}

TEST(RandomHistoryTest, MissesAlmostNothingOnPartialOverlaps) {
  const Comparison comparison = compare_with_search(make_small_shape(5, 9));
  EXPECT_LE(comparison.missed_count, comparison.invalid_count / 1000);
}

// One byte matches another write's with probability 1/128, which hides its source.
TEST(RandomHistoryTest, MissesLittleOnSingleBytes) {
  const Comparison comparison = compare_with_search(make_small_shape(5, 1));
  EXPECT_LE(comparison.missed_count, comparison.invalid_count / 100);
}

// The misses include the sizes that are not linearizable, but are correct as a maximum of samples.
TEST(RandomHistoryTest, MissesLittleOnResizesOfSeveralStripes) {
  for (const bool has_partial_resizes : {false, true}) {
    const Comparison comparison = compare_with_search({.operation_count = 12,
                                                       .client_count = 3,
                                                       .stripe_count = 3,
                                                       .cells_per_stripe = 2,
                                                       .cell_size = 8,
                                                       .max_cells_per_call = 1,
                                                       .has_truncates = true,
                                                       .has_partial_resizes = has_partial_resizes});
    EXPECT_LE(comparison.missed_count, comparison.invalid_count / 20);
  }
}

TEST(RandomHistoryTest, AcceptsCorrectHistoriesWithStripesAndTruncates) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    const HistoryShape shape{.operation_count = 200,
                             .client_count = 1 + seed % 7,
                             .stripe_count = 3,
                             .cells_per_stripe = 10,
                             .cell_size = 1 + seed % 5,
                             .max_cells_per_call = 1 + seed % 23,
                             .has_truncates = true};
    const History history = HistoryGenerator(shape, seed).generate_history();
    ASSERT_EQ(describe_violations(check_history(history)), "") << "seed " << seed;
  }
}

TEST(RandomHistoryTest, FindsOneStaleReadInALargeHistory) {
  const HistoryShape shape{.operation_count = 50'000,
                           .client_count = 32,
                           .stripe_count = 4,
                           .cells_per_stripe = 4096,
                           .cell_size = 1,
                           .max_cells_per_call = 1000};
  History history = HistoryGenerator(shape, 1).generate_history();
  EXPECT_EQ(describe_violations(check_history(history, {.thread_count = 4})), "");

  Operation read = *std::ranges::find(history.operations.begin() + 1000, history.operations.end(),
                                      OperationKind::kRead, &Operation::kind);
  read.start = read.end = 24h;
  history.operations.push_back(read);
  const std::vector<Violation> violations = check_history(history, {.thread_count = 4});
  ASSERT_FALSE(violations.empty());
  EXPECT_NE(violations[0].explanation.find(describe_operation(read)), std::string::npos);
}

}  // namespace
}  // namespace ldfs::check
