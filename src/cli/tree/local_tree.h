#pragma once

#include "cli/tree/tree.h"

namespace ldfs::cli {

// Returns the working directory, as a base directory.
std::shared_ptr<TreeDirectory> open_local_base();

// Makes the changes of the entries of the directory `path` durable.
Status sync_local_directory(const std::string& path);

}  // namespace ldfs::cli
