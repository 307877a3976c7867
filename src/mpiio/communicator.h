#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "mpiio/error.h"

namespace ldfs::mpiio {

inline constexpr int kReductionTag = 0;
inline constexpr int kRangeTag = 1;
inline constexpr int kDataTag = 2;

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

// A file's private duplicate of a communicator. A communication error on it ends the job.
class Communicator {
 public:
  explicit Communicator(MPI_Comm original);
  Communicator(const Communicator&) = delete;
  Communicator& operator=(const Communicator&) = delete;
  ~Communicator();

  MPI_Comm get() const { return handle_; }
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

 private:
  void combine_values(Reduction& values) const;

  MPI_Comm handle_ = MPI_COMM_NULL;
  int rank_ = 0;
  int rank_count_ = 0;
};

}  // namespace ldfs::mpiio
