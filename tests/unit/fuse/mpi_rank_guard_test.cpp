#include "fuse/compatibility/mpi_rank_guard.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

namespace ldfs {
namespace {

std::string make_environment(std::string variables) {
  std::ranges::replace(variables, ' ', '\0');
  return variables;
}

TEST(MpiRankGuardTest, RecognizesLaunchers) {
  for (const char* variables :
       {"A=1 OMPI_COMM_WORLD_RANK=0 ", "PMI_RANK=0 PMI_SIZE=4", "PMIX_RANK=1",
        "PMIX_RANK=0 SLURM_STEP_NUM_TASKS=2", "MPI_LOCALRANKID=0 SLURM_STEP_NUM_TASKS=1",
        "PMI_RANK=0 PMI_SIZE=4 SLURM_STEP_NUM_TASKS=1"}) {
    EXPECT_TRUE(is_launched_as_rank(make_environment(variables))) << variables;
  }
}

TEST(MpiRankGuardTest, IgnoresBatchScriptsAndStepsOfOneTask) {
  for (const char* variables :
       {"", "SLURM_JOB_ID=1 SLURM_PROCID=0 SLURM_NTASKS=64", "PBS_JOBID=1 PMI_RANKS=1 A=PMI_RANK=1",
        "PMIX_RANK=0 SLURM_STEP_NUM_TASKS=1", "PMI_RANK=0 PMI_SIZE=1 SLURM_STEP_NUM_TASKS=1"}) {
    EXPECT_FALSE(is_launched_as_rank(make_environment(variables))) << variables;
  }
}

TEST(MpiRankGuardTest, OptOutNeedsTheValueOne) {
  EXPECT_TRUE(allows_mpi_without_preload(make_environment("A=1 LDFS_ALLOW_MPI_WITHOUT_PRELOAD=1")));
  EXPECT_FALSE(allows_mpi_without_preload("LDFS_ALLOW_MPI_WITHOUT_PRELOAD=0"));
}

}  // namespace
}  // namespace ldfs
