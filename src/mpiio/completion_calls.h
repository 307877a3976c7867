// MPI's wait and test calls, which come here while any request of ldfs exists. Each completes the
// requests among its arguments whose transfers have finished, and then calls the MPI library.
#pragma once

#include <map>
#include <string>

namespace ldfs::mpiio {

// By their names without "MPI_".
void add_completion_calls(std::map<std::string, void*>& functions);

}  // namespace ldfs::mpiio
