#include "check/checker.h"

#include <fmt/core.h>

#include <atomic>
#include <thread>

#include "check/diagnosis.h"
#include "check/listing_check.h"
#include "check/lock_check.h"
#include "check/log_check.h"
#include "check/order_check.h"
#include "check/result_check.h"
#include "check/retry_check.h"
#include "check/size_check.h"
#include "common/status.h"

namespace ldfs::check {
namespace {

// A mismatch is diagnosed only if it is reported, because that scans the whole history.
struct StripeResult {
  std::optional<Mismatch> mismatch;
  std::optional<Violation> order_violation;
};

StripeResult check_stripe(const History& history, const StripeHistory& stripe,
                          const CheckOptions& options) {
  auto [attributions, mismatch] = attribute_observations(stripe);
  if (mismatch) return {.mismatch = std::move(mismatch)};
  if (auto violation = check_order(stripe, attributions)) return {.order_violation = violation};
  return {.order_violation = check_retries(history, stripe, attributions, options)};
}

std::vector<StripeResult> check_stripes(const History& history,
                                        const std::vector<StripeHistory>& stripes,
                                        const CheckOptions& options) {
  std::vector<StripeResult> results(stripes.size());
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&] {
    for (size_t index = next_index++; index < stripes.size(); index = next_index++) {
      results[index] = check_stripe(history, stripes[index], options);
    }
  };
  std::vector<std::thread> threads;
  while (threads.size() + 1 < options.thread_count) threads.emplace_back(run_worker);
  run_worker();
  for (std::thread& thread : threads) thread.join();
  return results;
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
  std::deque<Operation> fenced_calls;
  for (auto& [inode, operations] : files) {
    const uint32_t stripe_size = history.stripe_sizes.at(inode);
    check_results(operations, stripe_size, options, violations);
    check_log(operations, violations);
    check_locks(operations, fenced_calls, violations);
    if (std::ranges::count(operations, OperationKind::kAppend, &Operation::kind) > 0) continue;
    const auto piece_end_calls = check_sizes(operations, stripe_size, violations);
    std::ranges::move(split_into_stripes(operations, piece_end_calls, stripe_size),
                      std::back_inserter(stripes));
  }
  for (const auto& [mismatch, order_violation] : check_stripes(history, stripes, options)) {
    if (violations.size() >= options.max_violations) break;
    if (mismatch) violations.push_back(diagnose_mismatch(history, *mismatch));
    if (order_violation) violations.push_back(*order_violation);
  }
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
      return "ESTALE without a failure (P4)";
    case ViolationKind::kRejectedWrite:
      return "rejected write applied (P4)";
    case ViolationKind::kTimeoutExceeded:
      return "timeout exceeded (P4)";
    case ViolationKind::kLateWrite:
      return "late write (P5)";
    case ViolationKind::kNotLinearizable:
      return "not linearizable (P6)";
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
