#pragma once

#include "client/data/writer.h"

namespace ldfs {

// Writes a list in which some ranges overlap, in list order. The groups proceed independently,
// because younger calls would overtake a range that waited for a slow group.
Task<Status> write_overlapping_list(Router& router, Writer& writer, const Capability& capability,
                                    std::span<const IoRange> ranges, IoOptions options);

}  // namespace ldfs
