#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "mpiio/communicator_pool.h"
#include "mpiio/error.h"

namespace ldfs::mpiio {

enum class Message : uint8_t { kControl, kRanges, kData };
static_assert(static_cast<int>(Message::kData) < kTagsPerFile);

// Values that the ranks combine in one reduction, together with their errors.
struct Reduction {
  std::array<int64_t, 3> sums{};
  std::array<int64_t, 3> minima{INT64_MAX, INT64_MAX, INT64_MAX};
  int64_t error_class = MPI_SUCCESS;

  // For an argument that must be the same on all ranks; it takes the place of the minima.
  void set_common_value(int64_t value) { minima = {value, ~value}; }
  int64_t get_common_value() const {
    check_condition(minima[0] == ~minima[1], MPI_ERR_ARG);
    return minima[0];
  }
};

class RequestSet {
 public:
  MPI_Request* add_request() { return &requests_.emplace_back(); }
  // Completes and removes all requests. `statuses` has one entry for each, in the order added.
  void wait_for_all(MPI_Status* statuses = MPI_STATUSES_IGNORE);

 private:
  std::vector<MPI_Request> requests_;
};

// For a request that waits for other ranks' I/O. MPI_Wait would spin, and with a rank on every core
// that delays the mount process.
void wait_with_backoff(MPI_Request& request);

// The communication of one file. It uses no collective call of MPI, because other threads may be
// using the same communicator for other files.
class Communicator {
 public:
  explicit Communicator(CommunicatorShare share);

  MPI_Comm get() const { return *share_.duplicate; }
  int get_tag(Message message) const { return share_.first_tag + static_cast<int>(message); }
  int get_rank() const { return rank_; }
  int get_rank_count() const { return rank_count_; }

  // Collective. Calls contribute(Reduction&) and combines the values. If that call throws on any
  // rank, this one throws the same error on all.
  Reduction reduce_values(const auto& contribute) const {
    Reduction values;
    values.error_class = catch_error([&] { contribute(values); });
    combine_values(values);
    check_result(static_cast<int>(values.error_class));
    return values;
  }
  void run_collectively(const auto& action) const {
    reduce_values([&](Reduction& /*values*/) { action(); });
  }
  // Collective. Returns the sum of `value` over the lower ranks.
  int64_t compute_prefix_sum(int64_t value) const;
  // Collective, as MPI_Alltoall with one element for each rank.
  template <typename Element>
  std::vector<Element> exchange_with_all(std::vector<Element> elements) const {
    std::ranges::rotate(elements, elements.begin() + rank_);
    route_by_distance(std::as_writable_bytes(std::span(elements)));
    std::ranges::reverse(elements);
    std::ranges::rotate(elements, elements.end() - rank_ - 1);
    return elements;
  }

 private:
  // `elements` has one for each rank. The one at index i moves to the rank i above, at that index.
  void route_by_distance(std::span<std::byte> elements) const;
  void combine_values(Reduction& values) const;

  CommunicatorShare share_;
  int rank_ = 0;
  int rank_count_ = 0;
};

}  // namespace ldfs::mpiio
