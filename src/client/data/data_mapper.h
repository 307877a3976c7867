// Finds the data and the holes of a file in the servers' indexes, without reading it.
#pragma once

#include "client/routing/router.h"
#include "common/data_map.h"

namespace ldfs {

// Returns a map that ends after `range.begin`. `range` is not empty.
Task<StatusOr<DataMap>> query_data_map(Router& router, Capability capability, ByteRange range,
                                       TimePoint deadline);

// Returns the first offset of `range` that is in a hole if `finds_hole`, and else in data, or
// `range.end`. Its time grows with the distance, so each round of requests has its own `timeout`.
Task<StatusOr<uint64_t>> find_boundary(Router& router, Capability capability, ByteRange range,
                                       bool finds_hole, Duration timeout);

}  // namespace ldfs
