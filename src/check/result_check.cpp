#include "check/result_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <cerrno>

#include "protocol/data_messages.h"

namespace ldfs::check {
namespace {

// Returns the interval in which the file may have been unlinked. Either bound may be kNever.
Interval<Duration> find_unlink_interval(const std::vector<const Operation*>& operations) {
  Duration last_open_start = Duration::min();
  for (const Operation* operation : operations) {
    if (operation->kind == OperationKind::kOpen && operation->error == 0) {
      last_open_start = std::max(last_open_start, operation->start);
    }
  }
  Interval<Duration> interval{kNever, kNever};
  for (const Operation* operation : operations) {
    if (operation->kind != OperationKind::kUnlink || operation->is_rejected()) continue;
    // An open for writing cancels every unlink that had failed before it.
    if (operation->error != 0 && operation->end < last_open_start) continue;
    interval.begin = std::min(interval.begin, operation->start);
    if (operation->error == 0) interval.end = std::min(interval.end, operation->end);
  }
  return interval;
}

ByteRange get_modified_range(const Operation& call) {
  if (call.kind == OperationKind::kAppend) return {0, kMaxFileSize};
  if (call.kind == OperationKind::kTruncate) return {call.size, kMaxFileSize};
  return call.kind == OperationKind::kWrite ? call.range : ByteRange{};
}

// Without a failure, a piece that gets ESTALE is not applied.
bool may_be_applied(const Operation& call, uint32_t stripe_size) {
  const ByteRange range = get_modified_range(call);
  if (range.empty() || call.is_rejected()) return false;
  return call.error != ESTALE || range.begin / stripe_size != (range.end - 1) / stripe_size;
}

// Whether `call` was delayed while a call that may be younger modified its bytes.
bool may_be_overtaken(const Operation& call, const std::vector<const Operation*>& operations,
                      uint32_t stripe_size, Duration start_resolution) {
  if (call.end - call.start < kTicketLifetime * 99 / 100) return false;
  return std::ranges::any_of(operations, [&](const Operation* other) {
    if (other == &call || other->start > call.end || other->end < call.start ||
        !may_be_applied(*other, stripe_size) ||
        !get_modified_range(*other).overlaps(get_modified_range(call))) {
      return false;
    }
    // A server tells a truncate only when the last conflicting record was ordered. An append is
    // several requests, each with its own start.
    return call.kind == OperationKind::kTruncate || other->kind != OperationKind::kWrite ||
           call.start - (other->end - other->elapsed) <= start_resolution;
  });
}

// Whether a call with other bytes for the range of `write` may have been running at `time` or
// later, up to the end of `write`.
bool has_competitor(const Operation& write, const std::vector<const Operation*>& operations,
                    Duration time, bool includes_truncates) {
  return std::ranges::any_of(operations, [&](const Operation* other) {
    const bool is_truncate = other->kind == OperationKind::kTruncate;
    return (is_truncate ? includes_truncates : other->tag != write.tag) &&
           other->start <= write.end && other->end >= time && !other->is_rejected() &&
           get_modified_range(*other).overlaps(get_modified_range(write));
  });
}

bool may_get_estale(const Operation& call, const std::vector<const Operation*>& operations,
                    uint32_t stripe_size, const CheckOptions& options) {
  if (call.is_resize() && options.has_atomic_truncates) {
    return options.has_short_applied_table || (call.kind == OperationKind::kTruncate &&
                                               has_competitor(call, operations, call.start, false));
  }
  if (call.kind == OperationKind::kWrite && options.has_conflict_window) {
    if (!options.has_failures) return has_competitor(call, operations, call.start, false);
    return !call.open_start || has_competitor(call, operations, *call.open_start, true);
  }
  return !call.is_mutation() || options.has_failures ||
         may_be_overtaken(call, operations, stripe_size, options.start_resolution);
}

bool has_needless_estale(const Operation& call, const std::vector<const Operation*>& operations,
                         uint32_t stripe_size, const CheckOptions& options) {
  return call.error == ESTALE && !may_get_estale(call, operations, stripe_size, options);
}

}  // namespace

void check_results(const std::vector<const Operation*>& operations, uint32_t stripe_size,
                   const CheckOptions& options, std::vector<Violation>& violations) {
  const Interval<Duration> unlink_interval = find_unlink_interval(operations);
  std::set<std::string_view> findings;
  for (const Operation* operation : operations) {
    const auto add_violation = [&](ViolationKind kind, std::string_view finding) {
      if (!findings.insert(finding).second) return;
      violations.push_back(
          {kind, fmt::format("{}\n  {}", finding, describe_operation(*operation))});
    };
    if (operation->timeout > 0ns &&
        operation->elapsed - operation->timeout > options.timeout_tolerance) {
      add_violation(ViolationKind::kTimeoutExceeded,
                    fmt::format("a call with a timeout of {} ms ran for {} ms",
                                operation->timeout / 1ms, operation->elapsed / 1ms));
    }
    if (has_needless_estale(*operation, operations, stripe_size, options)) {
      add_violation(ViolationKind::kNeedlessEstale, "nothing explains the refusal of a call");
    }
    if (operation->is_read() && operation->error == EIO && !options.is_eio_allowed) {
      add_violation(ViolationKind::kUnreadableData, "a read found no valid copy");
    }
    if (operation->error == ENOENT && operation->kind != OperationKind::kUnlink &&
        operation->open_start &&
        operation->end < *operation->open_start + options.lease_duration / 4) {
      add_violation(ViolationKind::kOpenFileDeleted, "a file was deleted while it was open");
    }
    if (operation->kind == OperationKind::kOpen) {
      if (operation->error == 0 && unlink_interval.end < operation->start) {
        add_violation(ViolationKind::kResurrectedData, "an open returned an unlinked file");
      }
    } else if (operation->error == ENOENT && operation->kind != OperationKind::kUnlink &&
               operation->end < unlink_interval.begin) {
      add_violation(ViolationKind::kUnreadableData, "a file that was not unlinked is missing");
    }
  }
}

std::vector<Violation> check_paths(const History& history) {
  const std::set<InodeId> unlinked_inodes = find_unlinked_inodes(history);
  std::vector<Violation> violations;
  for (const auto& [path, inodes] : history.inodes_by_path) {
    std::vector<InodeId> linked_inodes;
    std::ranges::set_difference(inodes, unlinked_inodes, std::back_inserter(linked_inodes));
    if (linked_inodes.size() < 2) continue;
    violations.push_back({ViolationKind::kUnreadableData,
                          fmt::format("{:?} led to inodes {} and {}, and neither was unlinked",
                                      path, linked_inodes[0], linked_inodes[1])});
  }
  return violations;
}

}  // namespace ldfs::check
