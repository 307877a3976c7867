#include "mpiio/communicator.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace ldfs::mpiio {
namespace {

constexpr int kPollsPerSleep = 16;
constexpr std::chrono::nanoseconds kSpinDuration = std::chrono::microseconds(200);
constexpr std::chrono::nanoseconds kMaxSleep = std::chrono::microseconds(500);

// Each level of the reduction's tree can wait for one sleep, so it has far fewer than
// MPI_Allreduce.
constexpr int kMaxChildCount = 64;

void merge_values(const Reduction& input, Reduction& output) {
  std::ranges::transform(input.sums, output.sums, output.sums.begin(), std::plus());
  std::ranges::transform(input.minima, output.minima, output.minima.begin(), std::ranges::min);
  output.error_class = std::max(input.error_class, output.error_class);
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

Communicator::Communicator(CommunicatorShare share) : share_(std::move(share)) {
  PMPI_Comm_rank(get(), &rank_);
  PMPI_Comm_size(get(), &rank_count_);
}

void Communicator::shift_bytes(std::span<std::byte> bytes, int64_t distance) const {
  const int tag = get_tag(Message::kControl);
  PMPI_Sendrecv_replace(bytes.data(), bytes.size(), MPI_BYTE, (rank_ + distance) % rank_count_, tag,
                        (rank_ - distance + rank_count_) % rank_count_, tag, get(),
                        MPI_STATUS_IGNORE);
}

void Communicator::combine_values(Reduction& values) const {
  const int tag = get_tag(Message::kControl);
  const auto receive_values = [&](int64_t rank) {
    Reduction received;
    MPI_Request request = MPI_REQUEST_NULL;
    PMPI_Irecv(&received, sizeof(received), MPI_BYTE, rank, tag, get(), &request);
    wait_with_backoff(request);
    return received;
  };
  const auto send_values = [&](int64_t rank) {
    PMPI_Send(&values, sizeof(values), MPI_BYTE, rank, tag, get());
  };
  const int64_t first_child = int64_t{rank_} * kMaxChildCount + 1;
  const int64_t child_end = std::min<int64_t>(first_child + kMaxChildCount, rank_count_);
  for (int64_t child = first_child; child < child_end; ++child) {
    merge_values(receive_values(child), values);
  }
  if (rank_ > 0) {
    const int parent = (rank_ - 1) / kMaxChildCount;
    send_values(parent);
    values = receive_values(parent);
  }
  for (int64_t child = first_child; child < child_end; ++child) send_values(child);
}

int64_t Communicator::compute_prefix_sum(int64_t value) const {
  int64_t inclusive_sum = value;
  for (int64_t distance = 1; distance < rank_count_; distance *= 2) {
    int64_t lower_sum = inclusive_sum;
    shift_bytes(std::as_writable_bytes(std::span(&lower_sum, 1)), distance);
    if (rank_ >= distance) inclusive_sum += lower_sum;
  }
  return inclusive_sum - value;
}

}  // namespace ldfs::mpiio
