#include "mpiio/communicator.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace ldfs::mpiio {
namespace {

constexpr int kPollsPerSleep = 16;
constexpr std::chrono::nanoseconds kSpinDuration = std::chrono::microseconds(200);
constexpr std::chrono::nanoseconds kMaxSleep = std::chrono::microseconds(500);

void merge_reductions(void* inputs, void* outputs, int* count, MPI_Datatype* /*type*/) {
  for (int index = 0; index < *count; ++index) {
    const Reduction& input = static_cast<const Reduction*>(inputs)[index];
    Reduction& output = static_cast<Reduction*>(outputs)[index];
    std::ranges::transform(input.sums, output.sums, output.sums.begin(), std::plus());
    std::ranges::transform(input.minima, output.minima, output.minima.begin(), std::ranges::min);
    output.error_class = std::max(input.error_class, output.error_class);
  }
}

}  // namespace

void RequestSet::wait_for_all(MPI_Status* statuses) {
  PMPI_Waitall(static_cast<int>(requests_.size()), requests_.data(), statuses);
  requests_.clear();
}

void wait_with_backoff(MPI_Request& request) {
  const auto start_time = std::chrono::steady_clock::now();
  for (int poll_count = 1;; ++poll_count) {
    int is_complete = 0;
    PMPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
    if (is_complete != 0) return;
    if (poll_count < kPollsPerSleep) continue;
    poll_count = 0;
    const auto elapsed = std::chrono::steady_clock::now() - start_time;
    if (elapsed > kSpinDuration) std::this_thread::sleep_for(std::min(elapsed / 64, kMaxSleep));
  }
}

Communicator::Communicator(MPI_Comm original) {
  check_result(PMPI_Comm_dup(original, &handle_));
  PMPI_Comm_set_errhandler(handle_, MPI_ERRORS_ARE_FATAL);
  PMPI_Comm_rank(handle_, &rank_);
  PMPI_Comm_size(handle_, &rank_count_);
  PMPI_Type_contiguous(sizeof(Reduction) / sizeof(int64_t), MPI_INT64_T, &reduction_type_);
  PMPI_Type_commit(&reduction_type_);
  PMPI_Op_create(merge_reductions, /*commute=*/1, &reduction_operation_);
}

Communicator::~Communicator() {
  PMPI_Op_free(&reduction_operation_);
  PMPI_Type_free(&reduction_type_);
  PMPI_Comm_free(&handle_);
}

void Communicator::combine_values(Reduction& values) const {
  if (rank_count_ == 1) return;
  const Reduction input = values;
  MPI_Request request = MPI_REQUEST_NULL;
  PMPI_Iallreduce(&input, &values, 1, reduction_type_, reduction_operation_, handle_, &request);
  wait_with_backoff(request);
}

int64_t Communicator::compute_prefix_sum(int64_t value) const {
  int64_t inclusive_sum = 0;
  PMPI_Scan(&value, &inclusive_sum, 1, MPI_INT64_T, MPI_SUM, handle_);
  return inclusive_sum - value;
}

}  // namespace ldfs::mpiio
