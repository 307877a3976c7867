#pragma once

#include <map>
#include <mutex>

#include "mpiio/access.h"
#include "mpiio/error.h"

namespace ldfs::mpiio {

// The failed calls of one rank on a file. Libraries discard their errors: PnetCDF 1.14 moves data
// by writing the buffer of a read, also if that read has failed.
class FailureRecord {
 public:
  // A read-only file records nothing.
  explicit FailureRecord(bool is_writable) : is_writable_(is_writable) {}

  void add_result(const Access& access, const SavedError& error);

  // Throws unless successful reads have covered every byte of the failed ones.
  void check_reads() const;
  // Throws the error of the first failed write.
  void check_writes() const;

 private:
  struct FailedRead {
    Pattern view;
    std::map<int64_t, int64_t> begin_by_end;  // The ranges of positions that are still unread.

    void remove_file_range(int64_t begin_offset, int64_t end_offset);
  };

  void remove_ranges_of(const Access& access);

  bool is_writable_;
  mutable std::mutex mutex_;
  SavedError write_error_;
  std::multimap<int64_t, FailedRead> failed_reads_;  // By lowest file offset.
  int64_t max_span_ = 0;                             // Of a failed read.
};

}  // namespace ldfs::mpiio
