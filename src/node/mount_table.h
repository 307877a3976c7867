#pragma once

#include <filesystem>

#include "common/status.h"
#include "protocol/data_location.h"

namespace ldfs {

// Looks up the existing `directory` in /proc/self/mountinfo. Bind mounts, as in a container or a
// systemd service, do not change the depth.
StatusOr<DataLocation> find_data_location(const std::filesystem::path& directory);

}  // namespace ldfs
