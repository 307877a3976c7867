#include "mpiio/failure_record.h"

namespace ldfs::mpiio {

// The view of a writable file is ascending.
void FailureRecord::FailedRead::remove_file_range(int64_t begin_offset, int64_t end_offset) {
  if (end_offset <= view.get_lowest_offset() || begin_offset >= view.get_end_offset()) return;
  const int64_t begin = view.find_position(begin_offset);
  const int64_t end = view.find_position(end_offset);
  if (begin == end) return;
  auto range = begin_by_end.upper_bound(begin);
  while (range != begin_by_end.end() && range->second < end) {
    if (range->second < begin) begin_by_end.emplace(begin, range->second);
    if (range->first > end) {
      range->second = end;
      return;
    }
    range = begin_by_end.erase(range);
  }
}

void FailureRecord::remove_ranges_of(const Access& access) {
  const auto [begin, end] = access.get_file_bounds();
  auto entry = failed_reads_.upper_bound(begin - max_span_);
  while (entry != failed_reads_.end() && entry->first < end) {
    FailedRead& read = entry->second;
    access.view.visit_ranges(
        access.view_position, access.get_length(),
        [&](int64_t offset, int64_t length) { read.remove_file_range(offset, offset + length); });
    entry = read.begin_by_end.empty() ? failed_reads_.erase(entry) : std::next(entry);
  }
}

void FailureRecord::add_result(const Access& access, const SavedError& error) {
  if (!is_writable_) return;
  const std::scoped_lock lock(mutex_);
  if (access.operation == Operation::kWrite) {
    if (write_error_.error_class == MPI_SUCCESS) write_error_ = error;
    return;
  }
  if (access.get_length() == 0) return;
  // A failed repetition replaces the earlier failure, so that retries take no further memory.
  if (!failed_reads_.empty()) remove_ranges_of(access);
  if (error.error_class == MPI_SUCCESS) return;
  const int64_t position = access.view_position;
  const auto [begin, end] = access.get_file_bounds();
  failed_reads_.emplace(begin,
                        FailedRead{access.view, {{position + access.get_length(), position}}});
  max_span_ = std::max(max_span_, end - begin);
}

void FailureRecord::check_reads() const {
  const std::scoped_lock lock(mutex_);
  if (failed_reads_.empty()) return;
  const FailedRead& read = failed_reads_.begin()->second;
  const int64_t offset = read.view.get_offset(read.begin_by_end.begin()->second);
  throw_with_message(MPI_ERR_IO, "the read at byte " + std::to_string(offset) +
                                     " has failed; repeat it or reopen the file before writing");
}

void FailureRecord::check_writes() const {
  const std::scoped_lock lock(mutex_);
  const std::string cause = write_error_.message.empty() ? "" : ": " + write_error_.message;
  SavedError{write_error_.error_class, "an earlier write has failed" + cause}.rethrow();
}

}  // namespace ldfs::mpiio
