#include "check/result_check.h"

#include <fmt/core.h>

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

bool are_concurrent(const Operation& left, const Operation& right) {
  return left.start <= right.end && right.start <= left.end;
}

// Whether `call` may have been delayed while another call modified its bytes.
bool may_be_overtaken(const Operation& call, const std::vector<const Operation*>& operations) {
  if (call.end - call.start < kTicketLifetime * 99 / 100) return false;
  const auto get_range = [](const Operation& operation) {
    return operation.kind == OperationKind::kTruncate ? ByteRange{operation.size, kMaxFileSize}
                                                      : operation.range;
  };
  // The ranges of a list share their result.
  for (const Operation* part : operations) {
    if (part->client != call.client || part->error != ESTALE || !are_concurrent(*part, call))
      continue;
    for (const Operation* other : operations) {
      if (other != part && are_concurrent(*other, *part) &&
          (other->kind == OperationKind::kAppend ||
           (other->is_mutation() && get_range(*other).overlaps(get_range(*part))))) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

void check_results(const std::vector<const Operation*>& operations, const CheckOptions& options,
                   std::vector<Violation>& violations) {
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
    if (operation->is_mutation() && operation->error == ESTALE && !options.has_failures &&
        !may_be_overtaken(*operation, operations)) {
      add_violation(ViolationKind::kNeedlessEstale, "a write or truncate was refused as a retry");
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
