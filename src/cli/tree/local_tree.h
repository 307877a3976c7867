#pragma once

#include "cli/tree/tree.h"

namespace ldfs::cli {

// Returns the working directory, as a base directory.
std::shared_ptr<TreeDirectory> open_local_base();

}  // namespace ldfs::cli
