#include "check/lock_check.h"

#include <fmt/core.h>

#include <cerrno>

namespace ldfs::check {
namespace {

// A successful lock call, and the calls of its description up to the unlock.
struct CriticalSection {
  const Operation* lock = nullptr;
  std::vector<const Operation**> calls;

  bool conflicts_with(const CriticalSection& other) const {
    return this != &other && (lock->size != 0 || other.lock->size != 0);
  }
};

// By start time. Each shows that its section had the lock at some instant of the call.
using SuccessfulCalls =
    std::multimap<Duration, std::pair<const CriticalSection*, const Operation*>>;

std::deque<CriticalSection> find_sections(std::vector<const Operation*>& operations) {
  std::deque<CriticalSection> sections;
  std::map<uint64_t, CriticalSection*> open_sections;
  for (const Operation*& call : operations) {
    if (call->kind == OperationKind::kLock) {
      open_sections.erase(call->description);
      if (call->error == 0) open_sections[call->description] = &sections.emplace_back(call);
    }
    const auto found = open_sections.find(call->description);
    if (found == open_sections.end() || call->kind == OperationKind::kUnlink) continue;
    found->second->calls.push_back(&call);
    if (call->kind == OperationKind::kUnlock) open_sections.erase(found);
  }
  return sections;
}

// Returns the first call to end that shows a later conflicting holder, or null.
const Operation* find_successor_call(const CriticalSection& section, const SuccessfulCalls& calls) {
  const Operation* first_call = nullptr;
  Duration end = (*section.calls.back())->end;
  for (auto position = calls.upper_bound(section.lock->end);
       position != calls.end() && position->first < end; ++position) {
    const auto [other_section, call] = position->second;
    if (call->end >= end || !section.conflicts_with(*other_section)) continue;
    first_call = call;
    end = call->end;
  }
  return first_call;
}

Operation make_fenced_call(Operation call, Duration loss_time) {
  if (call.start > loss_time) {
    call.error = EACCES;  // Stands for any error that promises no change.
  } else {
    call.end = std::min(call.end, loss_time);
  }
  return call;
}

void check_lock_errors(const std::vector<const Operation*>& operations,
                       std::vector<Violation>& violations) {
  std::set<uint64_t> locking_descriptions;
  for (const Operation* call : operations) {
    if (call->kind == OperationKind::kLock) locking_descriptions.insert(call->description);
  }
  const auto found = std::ranges::find_if(operations, [&](const Operation* call) {
    return call->error == ENOLCK && !locking_descriptions.contains(call->description);
  });
  if (found == operations.end()) return;
  violations.push_back({ViolationKind::kConflictingLocks,
                        "a call got ENOLCK without a lock\n  " + describe_operation(**found)});
}

}  // namespace

void check_locks(std::vector<const Operation*>& operations, std::deque<Operation>& fenced_calls,
                 std::vector<Violation>& violations) {
  check_lock_errors(operations, violations);
  const std::deque<CriticalSection> sections = find_sections(operations);
  SuccessfulCalls successful_calls;
  for (const CriticalSection& section : sections) {
    for (const Operation** call : section.calls) {
      if ((*call)->error == 0) successful_calls.insert({(*call)->start, {&section, *call}});
    }
  }
  bool has_violation = false;
  for (const CriticalSection& section : sections) {
    const Operation* successor_call = find_successor_call(section, successful_calls);
    if (!successor_call) continue;
    for (const Operation** entry : section.calls) {
      const Operation& call = **entry;
      if (call.error != 0 && call.is_mutation()) {
        *entry = &fenced_calls.emplace_back(make_fenced_call(call, successor_call->end));
      } else if (call.error == 0 && call.start > successor_call->end &&
                 !std::exchange(has_violation, true)) {
        violations.push_back(
            {ViolationKind::kConflictingLocks,
             fmt::format(
                 "a call of another holder lies between two under one lock\n  {}\n  {}\n  {}",
                 describe_operation(*section.lock), describe_operation(*successor_call),
                 describe_operation(call))});
      }
    }
  }
}

}  // namespace ldfs::check
