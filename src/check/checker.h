// Checks a history against the promises P1-P11. It reports only what no correct file system could
// have returned. docs/internals/checker.md describes the model and the algorithm.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "check/history.h"
#include "protocol/lease_messages.h"

namespace ldfs::check {

enum class ViolationKind : uint8_t {
  kLostWrite,         // P1, P4, P7, P8: a hole or the end of the file in acknowledged data.
  kCorruptData,       // P1: bytes that no write stored.
  kOutOfRange,        // P2: a write's bytes outside its range.
  kForeignData,       // P2: bytes of another file.
  kStaleRead,         // P3: bytes that an acknowledged write had replaced.
  kResurrectedData,   // P3: truncated bytes, or an unlinked file.
  kStaleRetry,        // P3: a write replaced one that started after its window.
  kNeedlessEstale,    // P4: ESTALE although no call competed for the bytes.
  kRejectedWrite,     // P4: bytes of a write whose error promises that nothing was written.
  kTimeoutExceeded,   // P4: a call that outlasted its timeout.
  kLateWrite,         // P5: a failed write replaced one that started after the failure.
  kNotLinearizable,   // P6: no order of a stripe's pieces explains the reads.
  kPartialTruncate,   // P6: no order of all stripes' pieces and the truncates explains them.
  kWrongSize,         // P1, P3: a size or read length that no write or truncate explains.
  kUnreadableData,    // P7: EIO from a read, or ENOENT for a file that was not unlinked.
  kOpenFileDeleted,   // P9: ENOENT on an open file before its client's lease can have expired.
  kBrokenLog,         // P10: a record that is torn, missing, repeated, moved or out of order.
  kConflictingLocks,  // P11: a call succeeded under a lock that had passed to another owner.
};

struct Violation {
  ViolationKind kind{};
  // Several lines: the file, the byte range, and the calls that contradict each other.
  std::string explanation;
};

struct CheckOptions {
  // Whether more than `replicas - 1` disks of a group may have failed, so that EIO is correct.
  bool is_eio_allowed = false;
  // If false, the cluster had at most planned changes, so a write may fail with ESTALE only if a
  // concurrent call truncated its range or wrote other bytes to it.
  bool has_failures = true;
  // Whether a server may forget an applied call before its timeout, so that a resend gets ESTALE.
  bool has_short_applied_table = false;
  // If set, a group has this many members, Operation::start is exact unless `max_start` is set, and
  // the history has all server starts and epoch changes.
  std::optional<uint32_t> replica_count;
  // If set, no link to a client delayed a call for longer, and servers failed one at a time.
  std::optional<Duration> max_delay;
  // By how much Operation::elapsed may exceed Operation::timeout.
  Duration timeout_tolerance = 1s;
  // The managers' setting. An open file must stay usable for a quarter of it after its open.
  Duration lease_duration = kDefaultLeaseDuration;
  // The limit on the violations returned. Each stripe yields at most one.
  size_t max_violations = 20;
  // Stripes are checked in parallel. With 1, no thread is started.
  unsigned thread_count = 1;
};

// Returns no violations if the history keeps the promises. The result is deterministic.
std::vector<Violation> check_history(const History& history, const CheckOptions& options = {});

// For example "stale read (P3)".
std::string_view get_violation_name(ViolationKind kind);
// The name and explanation of each violation; empty if there are none.
std::string describe_violations(const std::vector<Violation>& violations);

}  // namespace ldfs::check
