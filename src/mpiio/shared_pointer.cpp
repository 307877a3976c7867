#include "mpiio/shared_pointer.h"

#include <unistd.h>

namespace ldfs::mpiio {

bool SharedPointer::read_new_entries() {
  std::vector<Entry> entries(4096);
  for (;;) {
    const ssize_t size = pread(log_.descriptor.get(), entries.data(),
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
  if (log_.descriptor.is_open()) read_new_entries();
  return known_.position;
}

int64_t SharedPointer::advance(int64_t length) {
  const std::scoped_lock lock(mutex_);
  check_condition(!is_uncertain_, MPI_ERR_IO);
  if (communicator_.get_rank_count() == 1 || length == 0) {
    return std::exchange(agreed_.position, add_checked(agreed_.position, length));
  }
  log_.error.rethrow();
  is_uncertain_ = true;
  const Entry entry{communicator_.get_rank(), length};
  check_system_call(write(log_.descriptor.get(), &entry, sizeof(entry)) == sizeof(entry),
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
    contribute(values);
  });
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

}  // namespace ldfs::mpiio
