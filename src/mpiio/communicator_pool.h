// MPICH has only 2,048 communicators, and the handle of each file takes one. So the files of one
// group of ranks share a duplicate for their messages, each with its own tags.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <memory>

namespace ldfs::mpiio {

inline constexpr int kTagsPerFile = 3;

// Rank 0's choice for a file.
struct TagAssignment {
  uint64_t duplicate_id = 0;  // 0 if the file needs a new duplicate.
  int first_tag = 0;
};

struct CommunicatorShare {
  std::shared_ptr<const MPI_Comm> duplicate;  // A communication error on it ends the job.
  int first_tag = 0;
};

// For rank 0 of `original`.
TagAssignment assign_tags(MPI_Comm original);

// Collective, with the same arguments on all ranks. `new_id` names a new duplicate.
CommunicatorShare acquire_communicator(MPI_Comm original, TagAssignment assignment,
                                       uint64_t new_id);

}  // namespace ldfs::mpiio
