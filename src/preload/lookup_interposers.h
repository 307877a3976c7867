#pragma once

namespace ldfs::preload {

// If a mount has failed this thread's latest stat() of `path`, returns that error once, and
// otherwise 0.
int take_stat_error(const char* path);

}  // namespace ldfs::preload
