#include "check/size_history.h"

#include "check/candidate_finder.h"
#include "check/range_sweep.h"
#include "check/size_check.h"

namespace ldfs::check {
namespace {

constexpr ByteRange kLastCell{2 * kMaxFileSize, 2 * kMaxFileSize + 1};

// These two need a positive `size`.
ByteRange get_piece_cell(uint64_t size) { return {2 * size - 2, 2 * size - 1}; }
ByteRange get_extension_cell(uint64_t size) { return {2 * size - 1, 2 * size}; }

ByteRange get_cells_above(uint64_t size) {
  return {2 * std::min(size, kMaxFileSize), kLastCell.end};
}

void add_mutation(const Operation& call, uint32_t stripe_size, std::vector<Mutation>& mutations) {
  if (call.kind == OperationKind::kTruncate) {
    mutations.push_back({&call, get_cells_above(call.size)});
  } else if (call.kind == OperationKind::kExtend && call.size > 0) {
    mutations.push_back({&call, get_extension_cell(std::min(call.size, kMaxFileSize))});
  } else if (call.kind == OperationKind::kWrite) {
    const uint64_t end = std::min(call.range.end, kMaxFileSize);
    for (uint64_t offset = call.range.begin; offset < end;) {
      const uint64_t stripe_index = offset / stripe_size;
      offset = std::min(end, (stripe_index + 1) * stripe_size);
      mutations.push_back({&call, get_piece_cell(offset), stripe_index});
    }
  }
}

// The indexes of the mutations that can explain one size.
struct SizeSources {
  std::vector<uint32_t> truncates;   // May be the last truncate.
  std::vector<uint32_t> extensions;  // May have raised the size to exactly this one since then.
};

SizeSources find_sources(const StripeHistory& sizes, const Operation& query,
                         CandidateFinder& finder) {
  const uint64_t size = std::min(get_size_limit(query).value(), kMaxFileSize);
  const ByteRange above = get_cells_above(size);
  const ByteRange cells{size > 0 ? get_piece_cell(size).begin : 0, above.end};
  SizeSources sources;
  std::map<uint32_t, uint64_t> cleared_counts;
  for (const auto& [index, range] : finder.find_candidates({&query, cells})) {
    if (range.overlaps(above)) {
      cleared_counts[index] += range.intersect(above).size();
    } else if (sizes.mutations[index].operation->kind != OperationKind::kTruncate) {
      sources.extensions.push_back(index);
    }
  }
  for (const auto [index, count] : cleared_counts) {
    const Operation& call = *sizes.mutations[index].operation;
    if (count == above.size() &&
        (call.size == size || !sources.extensions.empty() || !has_exact_size(query))) {
      sources.truncates.push_back(index);
    }
  }
  return sources;
}

}  // namespace

// Each call that found the end of the file has two observations: kWholeFileStep, then
// kLastByteStep.
StripeHistory make_size_history(const std::vector<const Operation*>& operations,
                                uint32_t stripe_size) {
  StripeHistory sizes{.range = get_cells_above(0), .is_size = true};
  add_mutation(get_creation(), stripe_size, sizes.mutations);
  for (const Operation* call : operations) {
    if (!call->is_rejected()) add_mutation(*call, stripe_size, sizes.mutations);
    if (const std::optional<uint64_t> size = get_size_limit(*call)) {
      sizes.observations.push_back({call, get_cells_above(*size)});
      sizes.observations.push_back({call, kLastCell, {}, kLastByteStep});
    }
  }
  return sizes;
}

std::optional<Violation> attribute_sizes(const StripeHistory& sizes,
                                         std::vector<Attribution>& attributions) {
  const auto get_start = [](const Observation& observation) {
    return observation.operation->start;
  };
  CandidateFinder finder(sizes);
  for (const uint32_t index : sort_indexes(sizes.observations, get_start)) {
    const auto& [query, cells, runs, step] = sizes.observations[index];
    if (step != kWholeFileStep) continue;
    const auto [truncates, extensions] = find_sources(sizes, *query, finder);
    if (truncates.empty()) {
      return Violation{ViolationKind::kWrongSize,
                       "no current truncate, extension or write explains the size\n  observed by " +
                           describe_operation(*query)};
    }
    if (truncates.size() == 1) attributions.push_back({index, truncates.front(), cells});
    const bool may_be_truncated_size = std::ranges::any_of(
        truncates, [&](uint32_t truncate) { return sizes.mutations[truncate].range == cells; });
    if (may_be_truncated_size || extensions.size() != 1 || !has_exact_size(*query)) continue;
    attributions.push_back(
        {index + 1, extensions.front(), sizes.mutations[extensions.front()].range});
    if (truncates.size() == 1) attributions.push_back({index + 1, truncates.front(), kLastCell});
  }
  return std::nullopt;
}

}  // namespace ldfs::check
