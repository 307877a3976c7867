#pragma once

#include "recorder/recording_client.h"

namespace ldfs::check {

// Runs each client in a child process, logs when it exits, and replaces it if SIGKILL ended it.
// SIGTERM and SIGINT stop the clients after their current call. The caller must have no threads.
Status record_history(const RecordOptions& options);

}  // namespace ldfs::check
