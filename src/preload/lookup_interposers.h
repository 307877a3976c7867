#pragma once

namespace ldfs::preload {

// If a mount has failed this thread's latest stat() of `path`, returns that error once, and
// otherwise 0.
int take_stat_error(const char* path);
// The same for a stat() of a path from which `path` differs by a suffix that starts with ".pid".
int take_prefix_stat_error(const char* path);

}  // namespace ldfs::preload
