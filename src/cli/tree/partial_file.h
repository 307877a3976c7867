// The name of a large temporary file says how much of which source it durably has, so that an
// interrupted copy resumes without any other state.
#pragma once

#include <optional>
#include <string>

#include "cli/tree/tree.h"

namespace ldfs::cli {

// Extends a new `temporary_name` for a file that equals `source` below `offset`.
std::string make_partial_name(const std::string& temporary_name, const EntryStatus& source,
                              uint64_t offset);
// Returns that `offset`, unless `temporary_name` has none or `source` has changed.
std::optional<uint64_t> find_resume_offset(const std::string& temporary_name,
                                           const EntryStatus& source);

}  // namespace ldfs::cli
