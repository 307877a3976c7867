#include "check/diagnosis.h"

#include <fmt/core.h>

#include <ranges>
#include <tuple>

#include "check/pattern_filter.h"

namespace ldfs::check {
namespace {

constexpr size_t kMaxListedCandidates = 8;

bool matches_run(const Operation& mutation, const ObservedRun& run) {
  PatternFilter filter;
  filter.add_bytes(run.range, run.pattern);
  return filter.matches(get_stored_pattern(mutation));
}

std::optional<ObservedRun> find_unmatched_run(const Mismatch& mismatch) {
  for (ObservedRun run : mismatch.observation->runs) {
    run.range = run.range.intersect(mismatch.range);
    const auto is_match = [&](const Operation* candidate) { return matches_run(*candidate, run); };
    if (!run.range.empty() && std::ranges::none_of(mismatch.candidates, is_match)) return run;
  }
  return std::nullopt;
}

// A short run matches many writes; returns the most plausible one.
const Operation* find_origin(const History& history, const Operation& reader,
                             const ObservedRun& run) {
  const auto get_rank = [&](const Operation& write) {
    return std::tuple(write.inode == reader.inode, write.range.contains(run.range),
                      get_pattern(write.tag) == run.pattern, write.start <= reader.end,
                      write.start);
  };
  const Operation* origin = nullptr;
  for (const Operation& operation : history.operations) {
    if (operation.kind == OperationKind::kWrite && matches_run(operation, run) &&
        (origin == nullptr || get_rank(operation) > get_rank(*origin))) {
      origin = &operation;
    }
  }
  return origin;
}

bool is_truncated_between(const History& history, const Operation& write, const Operation& reader,
                          ByteRange range) {
  return std::ranges::any_of(history.operations, [&](const Operation& operation) {
    return operation.kind == OperationKind::kTruncate && operation.inode == reader.inode &&
           operation.error == 0 && operation.size < range.end && write.end < operation.start &&
           operation.end < reader.start;
  });
}

ViolationKind classify_run(const History& history, const Operation& reader, const ObservedRun& run,
                           const Operation* origin) {
  if (run.pattern == kZeroPattern) return ViolationKind::kLostWrite;
  if (!origin) return ViolationKind::kCorruptData;
  if (origin->inode != reader.inode) return ViolationKind::kForeignData;
  if (!origin->range.contains(run.range)) return ViolationKind::kOutOfRange;
  if (origin->is_rejected()) return ViolationKind::kRejectedWrite;
  if (origin->start > reader.end) return ViolationKind::kNotLinearizable;
  if (origin->error != 0) return ViolationKind::kLateWrite;
  return is_truncated_between(history, *origin, reader, run.range) ? ViolationKind::kResurrectedData
                                                                   : ViolationKind::kStaleRead;
}

Violation diagnose_content(const History& history, const Mismatch& mismatch) {
  const Operation& reader = *mismatch.observation->operation;
  if (mismatch.observation->runs.empty()) {
    return {ViolationKind::kWrongSize,
            fmt::format("no current write or truncate ends the file at {}", mismatch.range.end)};
  }
  const std::optional<ObservedRun> run = find_unmatched_run(mismatch);
  if (!run) {
    return {ViolationKind::kNotLinearizable,
            fmt::format("bytes [{}, {}) hold only a part of a piece", mismatch.range.begin,
                        mismatch.range.end)};
  }
  const Operation* origin = find_origin(history, reader, *run);
  std::string finding =
      run->pattern == kZeroPattern ? "are zeros or past the end of the file" : "match no write";
  if (origin) finding = "come from " + describe_operation(*origin);
  return {classify_run(history, reader, *run, origin),
          fmt::format("bytes [{}, {}) {}", run->range.begin, run->range.end, finding)};
}

}  // namespace

Violation diagnose_mismatch(const History& history, const Mismatch& mismatch) {
  Violation violation = diagnose_content(history, mismatch);
  violation.explanation +=
      "\n  observed by " + describe_operation(*mismatch.observation->operation);
  for (const Operation* candidate : mismatch.candidates | std::views::take(kMaxListedCandidates)) {
    violation.explanation += "\n  allowed source: " + describe_operation(*candidate);
  }
  if (mismatch.candidates.size() > kMaxListedCandidates) {
    violation.explanation +=
        fmt::format("\n  and {} more", mismatch.candidates.size() - kMaxListedCandidates);
  }
  return violation;
}

}  // namespace ldfs::check
