#include "check/checker.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "check/diagnosis.h"
#include "check/listing_check.h"
#include "check/lock_check.h"
#include "check/log_check.h"
#include "check/order_check.h"
#include "check/race_check.h"
#include "check/result_check.h"
#include "check/retry_check.h"
#include "check/size_check.h"
#include "check/size_history.h"
#include "common/status.h"

namespace ldfs::check {
namespace {

// A mismatch is diagnosed only if it is reported, because that scans the whole history.
struct StripeResult {
  std::optional<Mismatch> mismatch;
  std::optional<Violation> order_violation;
};

// A file whose stripes are not independent, because it has a truncate or an extension.
struct ResizedFile {
  const std::vector<const Operation*>* operations = nullptr;
  uint32_t stripe_size = 0;
  Interval<size_t> stripe_indexes;
};

void run_in_parallel(size_t count, unsigned thread_count,
                     absl::FunctionRef<void(size_t)> run_task) {
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) run_task(index);
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < thread_count) threads.emplace_back(run_worker);
  run_worker();
}

StripeResult check_stripe(const History& history, AttributedStripe& stripe,
                          const CheckOptions& options) {
  auto [attributions, mismatch] = attribute_observations(*stripe.history);
  if (mismatch) return {.mismatch = std::move(mismatch)};
  if (attributions.empty()) return {};
  stripe.attributions = std::move(attributions);
  if (auto violation = check_order({&stripe, 1})) return {.order_violation = violation};
  return {.order_violation = check_retries(history, stripe, options)};
}

std::optional<Violation> check_resized_file(const ResizedFile& file,
                                            std::vector<AttributedStripe> stripes) {
  if (auto violation = check_truncated_holes(*file.operations, stripes, file.stripe_size))
    return violation;
  const StripeHistory sizes = make_size_history(*file.operations, file.stripe_size);
  if (auto violation = attribute_sizes(sizes, stripes.emplace_back(&sizes).attributions))
    return violation;
  std::optional<Violation> violation = check_order(stripes);
  if (violation && violation->kind == ViolationKind::kNotLinearizable)
    violation->kind = ViolationKind::kPartialTruncate;
  return violation;
}

void check_stripes(const History& history, const std::vector<StripeHistory>& stripes,
                   const std::vector<ResizedFile>& files, const CheckOptions& options,
                   std::vector<Violation>& violations) {
  std::vector<AttributedStripe> attributed(stripes.size());
  std::vector<StripeResult> results(stripes.size());
  run_in_parallel(stripes.size(), options.thread_count, [&](size_t index) {
    attributed[index].history = &stripes[index];
    results[index] = check_stripe(history, attributed[index], options);
  });
  for (const auto& [mismatch, order_violation] : results) {
    if (violations.size() >= options.max_violations) break;
    if (mismatch) violations.push_back(diagnose_mismatch(history, *mismatch));
    if (order_violation) violations.push_back(*order_violation);
  }
  // The checks across stripes would report the same violations again, less precisely.
  if (!violations.empty()) return;
  std::vector<std::optional<Violation>> file_results(files.size());
  run_in_parallel(files.size(), options.thread_count, [&](size_t index) {
    const auto first = std::make_move_iterator(attributed.begin());
    const auto [begin, end] = files[index].stripe_indexes;
    file_results[index] = check_resized_file(files[index], {first + begin, first + end});
  });
  for (const std::optional<Violation>& violation : file_results) {
    if (violation) violations.push_back(*violation);
  }
}

}  // namespace

std::vector<Violation> check_history(const History& history, const CheckOptions& options) {
  std::map<InodeId, std::vector<const Operation*>> files;
  for (const Operation& operation : history.operations) {
    LDFS_CHECK(operation.start <= operation.end, "{}", describe_operation(operation));
    files[operation.inode].push_back(&operation);
  }

  std::vector<Violation> violations = check_paths(history);
  check_listings(history, violations);
  std::vector<StripeHistory> stripes;
  std::vector<ResizedFile> resized_files;
  std::deque<Operation> fenced_calls;
  for (auto& [inode, operations] : files) {
    const uint32_t stripe_size = history.stripe_sizes.at(inode);
    check_results(history, operations, stripe_size, options, violations);
    check_log(operations, violations);
    check_locks(operations, fenced_calls, violations);
    if (std::ranges::count(operations, OperationKind::kAppend, &Operation::kind) > 0) {
      check_race(operations, stripe_size, violations);
      continue;
    }
    const auto piece_end_calls = check_sizes(operations, stripe_size, violations);
    const size_t first_index = stripes.size();
    std::ranges::move(split_into_stripes(operations, piece_end_calls, stripe_size),
                      std::back_inserter(stripes));
    if (std::ranges::any_of(operations, &Operation::is_resize))
      resized_files.push_back({&operations, stripe_size, {first_index, stripes.size()}});
  }
  check_stripes(history, stripes, resized_files, options, violations);
  violations.resize(std::min(violations.size(), options.max_violations));
  return violations;
}

std::string_view get_violation_name(ViolationKind kind) {
  switch (kind) {
    case ViolationKind::kLostWrite:
      return "lost write (P1)";
    case ViolationKind::kCorruptData:
      return "corrupt data (P1)";
    case ViolationKind::kOutOfRange:
      return "write outside its range (P2)";
    case ViolationKind::kForeignData:
      return "data of another file (P2)";
    case ViolationKind::kStaleRead:
      return "stale read (P3)";
    case ViolationKind::kResurrectedData:
      return "resurrected data (P3)";
    case ViolationKind::kStaleRetry:
      return "stale retry (P3)";
    case ViolationKind::kNeedlessEstale:
      return "needless ESTALE (P4)";
    case ViolationKind::kRejectedWrite:
      return "rejected write applied (P4)";
    case ViolationKind::kTimeoutExceeded:
      return "timeout exceeded (P4)";
    case ViolationKind::kLateWrite:
      return "late write (P5)";
    case ViolationKind::kNotLinearizable:
      return "not linearizable (P6)";
    case ViolationKind::kPartialTruncate:
      return "truncate not atomic (P6)";
    case ViolationKind::kWrongSize:
      return "wrong size (P3)";
    case ViolationKind::kOpenFileDeleted:
      return "open file deleted (P9)";
    case ViolationKind::kBrokenLog:
      return "broken log (P10)";
    case ViolationKind::kConflictingLocks:
      return "conflicting locks (P11)";
    case ViolationKind::kUnreadableData:
      break;
  }
  return "unreadable data (P7)";
}

std::string describe_violations(const std::vector<Violation>& violations) {
  std::string text;
  for (const Violation& violation : violations) {
    text += fmt::format("{}: {}\n", get_violation_name(violation.kind), violation.explanation);
  }
  return text;
}

}  // namespace ldfs::check
