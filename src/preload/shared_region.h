// The handshake that gives a process a memory region in common with a mount; see protocol.h.
#pragma once

#include <optional>

#include "preload/protocol.h"

namespace ldfs::preload {

// Returns the address of a new region for the mount of `descriptor`, and sets `token`. If there can
// be none, it prints the reason and returns null. Returns nothing for another file system.
std::optional<char*> attach_to_mount(int descriptor, RegionToken& token);

}  // namespace ldfs::preload
