#pragma once

#include <map>
#include <mutex>

#include "mpiio/access.h"
#include "mpiio/error.h"

namespace ldfs::mpiio {

// The failed calls of one rank on a writable file. Libraries discard their errors: PnetCDF 1.14
// moves data by writing the buffer of a read, also if that read has failed.
class FailureRecord {
 public:
  void add_failed_write(int error_class);
  void add_failed_read(const Access& access);
  // Removes the failed reads that the successful read `access` has repeated.
  void add_successful_read(const Access& access);

  // Throws if a failed read has not been repeated.
  void check_reads() const;
  // Throws the error of the first failed write.
  void check_writes() const;

 private:
  mutable std::mutex mutex_;
  int write_error_class_ = MPI_SUCCESS;
  std::map<std::pair<int64_t, int64_t>, int64_t> failed_read_lengths_;  // By file bounds.
};

}  // namespace ldfs::mpiio
