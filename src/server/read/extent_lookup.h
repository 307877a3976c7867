#pragma once

#include <absl/functional/any_invocable.h>

#include <span>

#include "server/server_context.h"

namespace ldfs {

// Receives the index of a target, and an extent that the store has within that target's range.
using StoredExtentVisitor = absl::AnyInvocable<void(size_t index, Extent stored)>;

// Reads the ranges of `targets` from the store, those that are near each other together. Visits
// each target's extents in order. Returns, for each target, its file's size after it was read.
Task<StatusOr<std::vector<FileSize>>> visit_stored_extents(ServerContext& context, GroupId group,
                                                           std::span<const Extent> targets,
                                                           StoredExtentVisitor visit);

// `parts` are sorted, and each is within one of `extents`.
std::vector<Extent> subtract_parts(std::span<const Extent> extents, std::span<const Extent> parts);

}  // namespace ldfs
