// Runs the process's nonblocking transfers on a few threads, which call no MPI function. Each takes
// as many queued transfers as fit into one list. So does a thread that waits for them.
#pragma once

#include <chrono>

#include "mpiio/background_transfer.h"

namespace ldfs::mpiio {

// Returns at once, unless the process may have no thread.
void start_transfer(std::shared_ptr<BackgroundTransfer> transfer);

void wait_for_transfers(const TransferList& transfers);

// Returns when one more of `transfers` than `finished_count` has finished, or after `timeout`.
void wait_for_progress(const TransferList& transfers, size_t finished_count,
                       std::chrono::nanoseconds timeout);

}  // namespace ldfs::mpiio
