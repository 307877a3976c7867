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

// 4,096 ranks take three steps. Each waits for ranks that may have lost their core to the mount.
constexpr int64_t kExchangeRadix = 16;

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

// Bruck's algorithm: in each step, an element travels by one digit of its distance.
void Communicator::route_by_distance(std::span<std::byte> elements) const {
  const size_t element_size = elements.size() / rank_count_;
  const int tag = get_tag(Message::kControl);
  for (int64_t unit = 1; unit < rank_count_; unit *= kExchangeRadix) {
    const auto get_element = [&](int64_t index) {
      return elements.subspan(index * element_size, element_size);
    };
    const auto get_digit = [&](int64_t index) { return index / unit % kExchangeRadix; };
    std::array<std::vector<std::byte>, kExchangeRadix> outgoing;
    for (int64_t index = 0; index < rank_count_; ++index) {
      std::ranges::copy(get_element(index), std::back_inserter(outgoing[get_digit(index)]));
    }
    auto incoming = outgoing;
    RequestSet requests;
    for (int64_t digit = 1; digit < kExchangeRadix && digit * unit < rank_count_; ++digit) {
      const int64_t distance = digit * unit;
      PMPI_Irecv(incoming[digit].data(), incoming[digit].size(), MPI_BYTE,
                 (rank_ - distance + rank_count_) % rank_count_, tag, get(),
                 requests.add_request());
      PMPI_Isend(outgoing[digit].data(), outgoing[digit].size(), MPI_BYTE,
                 (rank_ + distance) % rank_count_, tag, get(), requests.add_request());
    }
    requests.wait_for_all();
    std::array<size_t, kExchangeRadix> offsets{};
    for (int64_t index = 0; index < rank_count_; ++index) {
      const int64_t digit = get_digit(index);
      std::copy_n(&incoming[digit][offsets[digit]], element_size, get_element(index).begin());
      offsets[digit] += element_size;
    }
  }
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
  const int tag = get_tag(Message::kControl);
  int64_t inclusive_sum = value;
  for (int64_t distance = 1; distance < rank_count_; distance *= 2) {
    int64_t lower_sum = inclusive_sum;
    PMPI_Sendrecv_replace(&lower_sum, 1, MPI_INT64_T, (rank_ + distance) % rank_count_, tag,
                          (rank_ - distance + rank_count_) % rank_count_, tag, get(),
                          MPI_STATUS_IGNORE);
    if (rank_ >= distance) inclusive_sum += lower_sum;
  }
  return inclusive_sum - value;
}

}  // namespace ldfs::mpiio
