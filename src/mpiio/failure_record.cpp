#include "mpiio/failure_record.h"

namespace ldfs::mpiio {

void FailureRecord::add_failed_write(int error_class) {
  const std::scoped_lock lock(mutex_);
  if (write_error_class_ == MPI_SUCCESS) write_error_class_ = error_class;
}

void FailureRecord::add_failed_read(const Access& access) {
  if (access.get_length() == 0) return;
  const std::scoped_lock lock(mutex_);
  int64_t& length = failed_read_lengths_[access.get_file_bounds()];
  length = std::max(length, access.get_length());
}

void FailureRecord::add_successful_read(const Access& access) {
  const std::scoped_lock lock(mutex_);
  if (failed_read_lengths_.empty() || access.get_length() == 0) return;
  const auto bounds = access.get_file_bounds();
  std::erase_if(failed_read_lengths_, [&](const auto& item) {
    const auto& [failed_bounds, length] = item;
    if (!access.view.is_contiguous())
      return failed_bounds == bounds && length <= access.get_length();
    return bounds.first <= failed_bounds.first && failed_bounds.second <= bounds.second;
  });
}

void FailureRecord::check_reads() const {
  const std::scoped_lock lock(mutex_);
  if (failed_read_lengths_.empty()) return;
  const int64_t offset = failed_read_lengths_.begin()->first.first;
  throw_with_message(MPI_ERR_IO, "the read at byte " + std::to_string(offset) +
                                     " has failed; repeat it or reopen the file before writing");
}

void FailureRecord::check_writes() const {
  const std::scoped_lock lock(mutex_);
  SavedError{write_error_class_, "an earlier write has failed"}.rethrow();
}

}  // namespace ldfs::mpiio
