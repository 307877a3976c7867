// Divides the ranges of a call among requests. A *group request* has ranges from any stripes of one
// group, which share its write id, version and reply.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <span>

#include "protocol/layout.h"

namespace ldfs {

// A larger request saves little more, and delays the other requests of its connection.
inline constexpr uint64_t kMaxGroupRequestBytes = 512 * kKiB;

struct GroupPartition {
  // The bytes of one range in one stripe.
  struct Part {
    ByteRange range;
    size_t range_index = 0;
  };
  // Its parts are ascending, and form a valid RangeList in which no range crosses a stripe's end.
  struct Request {
    GroupId group = 0;
    uint32_t byte_count = 0;
    size_t first_part_index = 0;
    size_t part_count = 0;
  };

  std::span<const Part> get_parts(const Request& request) const {
    return std::span(parts).subspan(request.first_part_index, request.part_count);
  }

  absl::InlinedVector<Part, 2> parts;        // In the order of their requests.
  absl::InlinedVector<Request, 2> requests;  // In the order of their first offsets.
};

// `get_range` returns ascending ranges that do not overlap. Empty ones, and bytes from kMaxFileSize
// on, get no part. The parts in one stripe share a request, up to kMaxListRanges ranges. Those of a
// further stripe join it if that keeps it within `max_request_bytes` and kMaxListRanges parts.
// Takes linear time.
GroupPartition partition_by_group(const FileLayout& layout, size_t range_count,
                                  absl::FunctionRef<ByteRange(size_t)> get_range,
                                  uint64_t max_request_bytes = kMaxGroupRequestBytes);

}  // namespace ldfs
