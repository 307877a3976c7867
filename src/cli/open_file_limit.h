#pragma once

namespace ldfs::cli {

// A server has a connection for each client, far more than the usual soft limit of 1,024.
void raise_open_file_limit();
// Undoes that for another program, whose select() may rely on the soft limit.
void restore_open_file_limit();

}  // namespace ldfs::cli
