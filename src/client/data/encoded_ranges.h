#pragma once

#include "client/file_handle.h"
#include "client/routing/router.h"
#include "protocol/data_messages.h"

namespace ldfs {

// Reads `parts`, which are those of one piece or some of them, from a shadow of the file. It fails
// as read_shadow() does.
Task<Status> read_encoded_parts(Router& router, const Capability& capability,
                                ShadowReference shadow, std::span<const IoRange> parts,
                                TimePoint deadline);

// Returns the ranges of a piece with `parts` that are `encoded_ranges` of its reply. Fails with
// Refusal::kCorruptPayload if those are not ascending, or not inside the piece.
StatusOr<std::vector<IoRange>> select_encoded_parts(std::span<const IoRange> parts,
                                                    std::span<const ByteRange> encoded_ranges);

}  // namespace ldfs
