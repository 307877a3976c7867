#pragma once

#include <functional>

#include "mpiio/access.h"
#include "mpiio/communicator.h"

namespace ldfs::mpiio {

// Runs a collective read or write: decides which ranks exchange their data with aggregators, and
// divides that exchange into rounds of bounded memory. Returns this rank's byte count. An error on
// any rank, also of `make_access`, is thrown on all.
int64_t run_collective_transfer(const Communicator& communicator, const MountFile& file,
                                const std::function<Access()>& make_access);

}  // namespace ldfs::mpiio
