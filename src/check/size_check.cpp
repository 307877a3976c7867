#include "check/size_check.h"

#include <fmt/core.h>

#include "check/range_sweep.h"

namespace ldfs::check {
namespace {

// A call, and the file sizes to which it is relevant.
struct SizedCall {
  const Operation* operation = nullptr;
  Interval<uint64_t> sizes;
};

// A query whose sources all ended before `barrier` started. `barrier` may be null if it has none.
struct Unexplained {
  const Operation* query = nullptr;
  const Operation* barrier = nullptr;
};

constexpr uint64_t kNoLimit = std::numeric_limits<uint64_t>::max();

// A source explains a query if it started before the query ended and no barrier lies entirely
// between the two. Only sources and barriers whose sizes overlap the query's count.
std::vector<Unexplained> find_unexplained(const std::vector<SizedCall>& queries,
                                          const std::vector<SizedCall>& sources,
                                          const std::vector<SizedCall>& barriers) {
  std::vector<SweepEntry> source_entries;
  std::vector<SweepEntry> barrier_entries;
  std::vector<SweepQuery> source_queries;
  std::vector<SweepQuery> barrier_queries;
  source_entries.reserve(sources.size());
  for (const auto& [call, sizes] : sources)
    source_entries.push_back({sizes, call->start, call->end});
  barrier_entries.reserve(barriers.size());
  for (const auto& [call, sizes] : barriers) {
    barrier_entries.push_back({sizes, call->end, call->start});
  }
  for (const auto& [call, sizes] : queries) {
    source_queries.push_back({sizes, std::min(call->end, kNever - 1ns) + 1ns});
    barrier_queries.push_back({sizes, call->start});
  }
  const auto last_sources = find_maxima(source_entries, source_queries);
  const auto last_barriers = find_maxima(barrier_entries, barrier_queries);

  std::vector<Unexplained> unexplained;
  for (size_t index = 0; index < queries.size(); ++index) {
    const Operation* source =
        last_sources[index] ? sources[*last_sources[index]].operation : nullptr;
    const Operation* barrier =
        last_barriers[index] ? barriers[*last_barriers[index]].operation : nullptr;
    if (!source || (barrier && source->end < barrier->start)) {
      unexplained.push_back({queries[index].operation, barrier});
    }
  }
  return unexplained;
}

// Returns the highest offset at which a hole may end because of `mutation`.
uint64_t get_max_hole_end(const Operation& mutation, uint32_t stripe_size) {
  if (mutation.is_resize()) return mutation.size;
  const auto [begin, end] = mutation.range;
  return begin < end ? std::max(begin, (end - 1) / stripe_size * stripe_size) : 0;
}

// The calls of one file, by their role in the three size rules.
struct SizeRoles {
  void add_mutation(const Operation& operation, uint32_t stripe_size) {
    extensions.push_back({&operation, {0, get_max_hole_end(operation, stripe_size) + 1}});
    if (operation.kind == OperationKind::kWrite) return;
    resizes.push_back({&operation, {operation.size, operation.size + 1}});
    if (operation.kind == OperationKind::kExtend) return;
    truncates.push_back(resizes.back());
    if (operation.error != 0) return;
    acknowledged_truncates.push_back({&operation, {0, kNoLimit}});
    reductions.push_back({&operation, {operation.size + 1, kNoLimit}});
  }

  void add_query(const Operation& operation) {
    if (const std::optional<uint64_t> limit = get_size_limit(operation)) {
      upper_bounds.push_back({&operation, {0, *limit + 1}});
      if (has_exact_size(operation)) exact_sizes.push_back({&operation, {*limit, *limit + 1}});
    }
    if (!operation.content.empty() && operation.content.back().pattern == kZeroPattern) {
      const uint64_t hole_end = operation.get_content_end();
      lower_bounds.push_back({&operation, {hole_end, hole_end + 1}});
    }
  }

  std::vector<SizedCall> truncates;               // With the size that they set.
  std::vector<SizedCall> resizes;                 // The same, and extensions.
  std::vector<SizedCall> acknowledged_truncates;  // With all sizes.
  std::vector<SizedCall> extensions;  // Mutations, with the offsets at which a hole may then end.
  std::vector<SizedCall> reductions;  // Acknowledged truncates, with those at which none may.
  std::vector<SizedCall> upper_bounds;
  std::vector<SizedCall> exact_sizes;
  std::vector<SizedCall> lower_bounds;  // Reads that end in a hole.
};

Violation make_violation(std::string_view finding, const Unexplained& unexplained) {
  return {ViolationKind::kWrongSize,
          fmt::format(
              "{}\n  observed by {}\n  after {}", finding, describe_operation(*unexplained.query),
              describe_operation(unexplained.barrier ? *unexplained.barrier : get_creation()))};
}

}  // namespace

std::optional<uint64_t> get_size_limit(const Operation& operation) {
  if (operation.error != 0) return std::nullopt;
  if (operation.kind == OperationKind::kGetSize) return operation.size;
  if (operation.kind != OperationKind::kRead) return std::nullopt;
  const uint64_t content_end = operation.get_content_end();
  return content_end < operation.range.end ? std::optional(content_end) : std::nullopt;
}

bool has_exact_size(const Operation& operation) {
  return operation.kind == OperationKind::kGetSize || !operation.content.empty();
}

std::optional<Violation> check_truncated_holes(const std::vector<const Operation*>& operations,
                                               std::span<const AttributedStripe> stripes,
                                               uint32_t stripe_size) {
  std::vector<SweepEntry> extensions;
  for (const Operation* call : operations) {
    if (!call->is_mutation() || call->is_rejected()) continue;
    extensions.push_back({{0, get_max_hole_end(*call, stripe_size) + 1}, call->start, call->end});
  }
  std::vector<Unexplained> holes;
  std::vector<SweepQuery> queries;
  for (const auto& [stripe, attributions] : stripes) {
    for (const auto& [observation_index, mutation_index, range] : attributions) {
      const Observation& read = stripe->observations[observation_index];
      const Operation& source = *stripe->mutations[mutation_index].operation;
      if (read.step >= kLastByteStep || source.kind != OperationKind::kTruncate) continue;
      holes.push_back({read.operation, &source});
      queries.push_back(
          {{range.end, range.end + 1}, std::min(read.operation->end, kNever - 1ns) + 1ns});
    }
  }
  for (size_t index = 0; const auto found : find_maxima(extensions, queries)) {
    const Unexplained& hole = holes[index++];
    if (!found || extensions[*found].value < hole.barrier->start)
      return make_violation("a read returned zeros in a range that a truncate had removed", hole);
  }
  return std::nullopt;
}

std::vector<const Operation*> check_sizes(const std::vector<const Operation*>& operations,
                                          uint32_t stripe_size,
                                          std::vector<Violation>& violations) {
  SizeRoles roles;
  roles.add_mutation(get_creation(), stripe_size);
  for (const Operation* operation : operations) {
    if (operation->is_mutation() && !operation->is_rejected()) {
      roles.add_mutation(*operation, stripe_size);
    } else if (operation->error == 0) {
      roles.add_query(*operation);
    }
  }

  for (const Unexplained& call :
       find_unexplained(roles.upper_bounds, roles.truncates, roles.acknowledged_truncates)) {
    violations.push_back(make_violation("the file is shorter than its last truncate", call));
  }
  for (const Unexplained& call :
       find_unexplained(roles.lower_bounds, roles.extensions, roles.reductions)) {
    violations.push_back(make_violation("a read returned zeros past the end of the file", call));
  }
  std::vector<const Operation*> piece_end_calls;
  for (const Unexplained& call :
       find_unexplained(roles.exact_sizes, roles.resizes, roles.acknowledged_truncates)) {
    piece_end_calls.push_back(call.query);
  }
  return piece_end_calls;
}

}  // namespace ldfs::check
