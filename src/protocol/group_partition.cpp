#include "protocol/group_partition.h"

#include <utility>
#include <vector>

#include "common/range_list.h"

namespace ldfs {
namespace {

// Consecutive parts in one stripe, which stay together.
struct StripeRun {
  ByteRange bounds;
  size_t part_count = 0;
  size_t range_count = 0;  // Parts that touch are one range.
  uint32_t byte_count = 0;
  size_t request_index = 0;
};

using StripeRuns = absl::InlinedVector<StripeRun, 2>;

// Appends the parts in offset order.
StripeRuns split_into_stripes(const FileLayout& layout, size_t range_count,
                              absl::FunctionRef<ByteRange(size_t)> get_range,
                              GroupPartition& partition) {
  StripeRuns runs;
  partition.parts.reserve(range_count + (range_count / 8));
  ByteRange stripe;
  for (size_t index = 0; index < range_count; ++index) {
    for (ByteRange rest = get_range(index).intersect({0, kMaxFileSize}); !rest.empty();) {
      const bool is_new_stripe = rest.begin >= stripe.end;
      if (is_new_stripe) stripe = get_stripe(layout, rest.begin);
      const ByteRange part = rest.intersect(stripe);
      const bool is_new_range = is_new_stripe || runs.back().bounds.end != part.begin;
      if (is_new_stripe || (is_new_range && runs.back().range_count == kMaxListRanges))
        runs.push_back({.bounds = part});
      StripeRun& run = runs.back();
      run.bounds.end = rest.begin = part.end;
      ++run.part_count;
      run.range_count += is_new_range ? 1 : 0;
      run.byte_count += part.size();
      partition.parts.push_back({part, index});
    }
  }
  return runs;
}

// Sets each run's `request_index`, and all fields of the requests but `first_part_index`.
void assign_requests(const FileLayout& layout, uint64_t max_request_bytes, StripeRuns& runs,
                     GroupPartition& partition) {
  struct OpenRequest {
    size_t index = 0;
    uint64_t end_offset = 0;  // 0 if the group has no request yet.
  };
  std::vector<OpenRequest> open_requests(
      max_request_bytes > 0 && runs.size() > 1 ? layout.group_count : 0);
  for (StripeRun& run : runs) {
    const GroupId group = locate_group(layout, run.bounds.begin);
    OpenRequest unshared;
    OpenRequest& open = open_requests.empty() ? unshared : open_requests[group];
    // Two ranges that touch would become one, across the end of a stripe.
    if (open.end_offset == 0 || open.end_offset == run.bounds.begin ||
        partition.requests[open.index].part_count + run.part_count > kMaxListRanges ||
        partition.requests[open.index].byte_count + run.byte_count > max_request_bytes) {
      open.index = partition.requests.size();
      partition.requests.push_back({.group = group});
    }
    open.end_offset = run.bounds.end;
    run.request_index = open.index;
    partition.requests[open.index].byte_count += run.byte_count;
    partition.requests[open.index].part_count += run.part_count;
  }
}

}  // namespace

GroupPartition partition_by_group(const FileLayout& layout, size_t range_count,
                                  absl::FunctionRef<ByteRange(size_t)> get_range,
                                  uint64_t max_request_bytes) {
  GroupPartition partition;
  // Most calls are one record in one stripe.
  if (const ByteRange range = range_count == 1 ? get_range(0) : ByteRange{};
      !range.empty() && range.end <= kMaxFileSize && get_first_piece(layout, range) == range) {
    partition.parts.push_back({range});
    partition.requests.push_back(
        {locate_group(layout, range.begin), static_cast<uint32_t>(range.size()), 0, 1});
    return partition;
  }
  StripeRuns runs = split_into_stripes(layout, range_count, get_range, partition);
  // The consecutive stripes of a single range are whole, and rarely have a group in common.
  assign_requests(layout,
                  range_count > 1 ? std::min<uint64_t>(max_request_bytes, kMaxStripeSize) : 0, runs,
                  partition);
  size_t part_count = 0;
  for (GroupPartition::Request& request : partition.requests)
    request.first_part_index = std::exchange(part_count, part_count + request.part_count);
  if (partition.requests.size() == runs.size()) return partition;

  const auto ascending_parts = partition.parts;
  const GroupPartition::Part* next = ascending_parts.data();
  for (GroupPartition::Request& request : partition.requests) request.part_count = 0;
  for (const StripeRun& run : runs) {
    GroupPartition::Request& request = partition.requests[run.request_index];
    std::copy_n(next, run.part_count,
                &partition.parts[request.first_part_index + request.part_count]);
    request.part_count += run.part_count;
    next += run.part_count;
  }
  return partition;
}

}  // namespace ldfs
