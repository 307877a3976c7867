#include "mpiio/shared_pointer.h"

#include <unistd.h>

namespace ldfs::mpiio {
namespace {

void add_log_inode(const PointerLog& log, Reduction& values) {
  if (const auto inode = log.get_inode()) values.set_common_value(static_cast<int64_t>(*inode));
}

// A log can be replaced unnoticed if a recovery of the managers has lost the record of its
// removal. This reports it.
void check_log_inodes(const Reduction& totals) {
  if (totals.minima[0] >= ~totals.minima[1]) return;
  throw_with_message(MPI_ERR_IO, "another process has removed the shared pointer's file");
}

}  // namespace

bool SharedPointer::read_new_entries() {
  std::vector<Entry> entries(4096);
  for (;;) {
    const ssize_t size = pread(log_.get_descriptor(), entries.data(),
                               entries.size() * sizeof(Entry), known_.entry_count * sizeof(Entry));
    check_system_call(size >= 0, "read of the shared pointer's file");
    const size_t entry_count = size / sizeof(Entry);
    for (const Entry& entry : std::span(entries).first(entry_count)) {
      ++known_.entry_count;
      known_.position += entry.length;
      if (entry.rank == communicator_.get_rank()) return true;
    }
    if (entry_count < entries.size()) return false;
  }
}

int64_t SharedPointer::get_position() {
  const std::scoped_lock lock(mutex_);
  check_condition(!is_uncertain_, MPI_ERR_IO);
  if (communicator_.get_rank_count() == 1) return agreed_.position;
  if (log_.open(/*creates=*/false)) read_new_entries();
  return known_.position;
}

int64_t SharedPointer::advance(int64_t length) {
  const std::scoped_lock lock(mutex_);
  check_condition(!is_uncertain_, MPI_ERR_IO);
  if (communicator_.get_rank_count() == 1 || length == 0) {
    return std::exchange(agreed_.position, add_checked(agreed_.position, length));
  }
  log_.open(/*creates=*/true);
  is_uncertain_ = true;
  const Entry entry{communicator_.get_rank(), length};
  check_system_call(write(log_.get_descriptor(), &entry, sizeof(entry)) == sizeof(entry),
                    "append of the shared pointer's file");
  if (!read_new_entries()) {
    throw_with_message(MPI_ERR_IO, "another process has changed the shared pointer's file");
  }
  is_uncertain_ = false;
  ++own_.entry_count;
  own_.position += length;
  return known_.position - length;
}

Reduction SharedPointer::synchronize(const std::function<void(Reduction&)>& contribute) {
  const Reduction totals = communicator_.reduce_values([&](Reduction& values) {
    check_condition(!is_uncertain_, MPI_ERR_IO);
    values.sums = {own_.entry_count, own_.position};
    add_log_inode(log_, values);
    contribute(values);
  });
  check_log_inodes(totals);
  agreed_.entry_count += totals.sums[0];
  agreed_.position += totals.sums[1];
  known_ = agreed_;
  own_ = {};
  return totals;
}

int64_t SharedPointer::advance_in_rank_order(const std::function<int64_t()>& get_length) {
  int64_t length = 0;
  const Reduction totals =
      synchronize([&](Reduction& values) { values.sums[2] = length = get_length(); });
  const int64_t position = agreed_.position;
  known_.position = agreed_.position = add_checked(position, totals.sums[2]);
  return position + communicator_.compute_prefix_sum(length);
}

void SharedPointer::seek(const std::function<int64_t()>& get_target, bool is_relative) {
  const int64_t target =
      synchronize([&](Reduction& values) { values.sums[2] = get_target(); }).sums[2];
  const int64_t position = add_checked(target, is_relative ? agreed_.position : 0);
  check_condition(position >= 0, MPI_ERR_ARG);
  known_.position = agreed_.position = position;
}

void SharedPointer::check_log() const {
  check_log_inodes(
      communicator_.reduce_values([&](Reduction& values) { add_log_inode(log_, values); }));
}

void SharedPointer::remove_log() {
  const Reduction totals = communicator_.reduce_values(
      [&](Reduction& values) { values.sums[0] = log_.may_have_name() ? 1 : 0; });
  if (totals.sums[0] == 0) return;
  communicator_.run_collectively([&] {
    // A remaining log does no harm to the file.
    if (communicator_.get_rank() == 0) save_error([&] { log_.remove_name(); });
  });
}

}  // namespace ldfs::mpiio
