#include "check/race_check.h"

#include <fmt/core.h>

#include "check/log_content.h"

namespace ldfs::check {
namespace {

using enum OperationKind;
using Calls = std::vector<const Operation*>;

bool changes_file(const Operation* call) {
  return (call->is_mutation() || call->kind == kAppend) && !call->is_rejected();
}

bool is_atomic(const Operation& call, uint32_t stripe_size) {
  if (call.kind == kAppend) return call.range.size() <= stripe_size;
  return call.is_resize() || call.range.begin / stripe_size == (call.range.end - 1) / stripe_size;
}

// Whether `query` found the state of the file at one instant. A size may be the end of a concurrent
// write that followed a higher one, because the groups are sampled one by one.
bool is_snapshot(const Operation& query, const Calls& changes) {
  if (query.error != 0 || (query.kind != kRead && query.kind != kGetSize)) return false;
  return std::ranges::none_of(changes, [&](const Operation* change) {
    if (change->start > query.end) return false;
    if (query.kind == kRead) return change->end >= query.start;
    return change->kind == kWrite && change->range.end == query.size &&
           (change->error != 0 || change->end >= query.start);
  });
}

struct AppliedChange {
  const Operation* call = nullptr;
  ByteRange range;  // The bytes that it replaced. For an extension, the last one that it requires.
};

class RaceSearch {
 public:
  // `queries` and `changes` are the calls that are not yet ordered.
  bool has_order(Calls queries, const Calls& changes, uint64_t size) {
    // A query changes nothing, so it is ordered as early as possible.
    Duration deadline;
    do {
      deadline = std::min(find_first_end(queries), find_first_end(changes));
    } while (std::erase_if(queries, [&](const Operation* query) {
               return query->start <= deadline && matches_result(*query, size);
             }) > 0);
    if (queries.empty() && deadline == kNever) return true;

    return std::ranges::any_of(changes, [&](const Operation* call) {
      const AppliedChange change{call, get_range(*call, size)};
      if (call->start > deadline || !is_allowed(change)) return false;
      Calls remaining = changes;
      std::erase(remaining, call);
      applied_.push_back(change);
      const bool is_found =
          has_order(queries, remaining,
                    call->kind == kTruncate ? call->size : std::max(size, change.range.end));
      applied_.pop_back();
      return is_found;
    });
  }

 private:
  static Duration find_first_end(const Calls& calls) {
    Duration end = kNever;
    for (const Operation* call : calls) {
      if (call->error == 0) end = std::min({end, call->end, kNever - 1ns});
    }
    return end;
  }

  static ByteRange get_range(const Operation& call, uint64_t size) {
    if (call.kind == kAppend) return {size, size + call.range.size()};
    if (call.kind == kTruncate) return {call.size, kMaxFileSize};
    return call.kind == kWrite ? call.range
                               : ByteRange{std::max<uint64_t>(call.size, 1) - 1, call.size};
  }

  // P5, and the offset that an append returned.
  bool is_allowed(const AppliedChange& change) const {
    const Operation& call = *change.call;
    if (call.kind == kAppend) return call.size == 0 || call.size == change.range.end;
    return call.error == 0 || std::ranges::none_of(applied_, [&](const AppliedChange& other) {
             return call.end < other.call->start && other.range.overlaps(change.range) &&
                    (other.call->kind != kExtend || call.kind == kTruncate) &&
                    (call.kind != kExtend || other.call->kind == kTruncate);
           });
  }

  bool matches_result(const Operation& query, uint64_t size) const {
    if (query.kind == kGetSize) return query.size == size;
    const ByteRange range{query.range.begin, std::clamp(size, query.range.begin, query.range.end)};
    return query.get_content_end() == range.end &&
           query.content == summarize_content(range.begin, render_bytes(range));
  }

  std::string render_bytes(ByteRange range) const {
    std::string bytes(range.size(), '\0');
    for (const auto& [call, changed_range] : applied_) {
      if (call->kind == kExtend || !changed_range.overlaps(range)) continue;
      const ByteRange part = changed_range.intersect(range);
      const std::span output = std::span(bytes).subspan(part.begin - range.begin, part.size());
      if (call->kind == kTruncate) {
        std::ranges::fill(output, '\0');
      } else if (call->kind == kWrite) {
        fill_content(call->tag, part.begin, output);
      } else {
        make_log_record(call->tag, changed_range.size())
            .copy(output.data(), output.size(), part.begin - changed_range.begin);
      }
    }
    return bytes;
  }

  std::vector<AppliedChange> applied_;
};

// The bytes of an append have no pattern, so this tells only holes from data.
std::string describe_holes(const Operation& read) {
  std::string text;
  uint64_t offset = read.range.begin;
  for (const ContentRun& run : read.content) {
    if (run.pattern == kZeroPattern)
      text += fmt::format(", zeros in [{}, {})", offset, offset + run.length);
    offset += run.length;
  }
  return text;
}

}  // namespace

void check_race(const Calls& operations, uint32_t stripe_size, std::vector<Violation>& violations) {
  Calls changes;
  std::ranges::copy_if(operations, std::back_inserter(changes), changes_file);
  if (changes.size() > kMaxRaceMutationCount ||
      !std::ranges::all_of(changes, [&](auto* call) { return is_atomic(*call, stripe_size); })) {
    return;
  }
  Calls queries;
  std::ranges::copy_if(operations, std::back_inserter(queries),
                       [&](const Operation* call) { return is_snapshot(*call, changes); });
  if (RaceSearch().has_order(queries, changes, 0)) return;

  std::string explanation = "no order of these calls explains their results";
  for (const Operation* call : operations) {
    if (changes_file(call) || is_snapshot(*call, changes))
      explanation += "\n  " + describe_operation(*call) + describe_holes(*call);
  }
  violations.push_back({ViolationKind::kNotLinearizable, explanation});
}

}  // namespace ldfs::check
