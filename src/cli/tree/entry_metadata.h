// Gives the entry `name` of a copy, which has the status `current`, the metadata of its source.
#pragma once

#include "cli/tree/tree.h"

namespace ldfs::cli {

// Whether copy_status() would change nothing.
bool has_copied_status(const EntryStatus& source, const EntryStatus& current);

// As with `cp -p`, an owner that the caller may not set is no error, and drops the set-id bits.
Status copy_status(const EntryStatus& source, const EntryStatus& current, TreeDirectory& directory,
                   const std::string& name);

// Also removes those that `source` lacks. It may change the mode, and then updates `current`.
Status copy_extended_attributes(const ExtendedAttributes& source, EntryStatus& current,
                                TreeDirectory& directory, const std::string& name);

}  // namespace ldfs::cli
