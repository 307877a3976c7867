#pragma once

#include <thread>

#include "mpiio/communicator.h"
#include "mpiio/domain_buffer.h"

namespace ldfs::mpiio {

// The part of the file that one round of a collective call covers, divided into domains.
struct Window {
  int64_t offset;
  int64_t domain_size;
  int64_t domain_count;  // At most the number of ranks.
  bool is_last = false;
};

struct ExchangeBuffers;

// The rounds of two-phase I/O in one call. Each domain has one rank as its aggregator, which
// exchanges the domain's data with the other ranks and makes one call to its mount. A
// round's write continues during the next round.
class Exchange {
 public:
  struct Result {
    int64_t byte_count = 0;
    int error_class = MPI_SUCCESS;  // Of this rank's work as an aggregator, also in earlier rounds.
  };

  Exchange(const Communicator& communicator, const MountFile& file);
  Exchange(const Exchange&) = delete;
  Exchange& operator=(const Exchange&) = delete;
  ~Exchange();

  // Collective. Transfers `length` bytes of `access` from `position` on, which are ascending and
  // lie in `window`. A failed allocation ends the process, since other ranks would wait forever.
  Result run_round(const Window& window, const Access& access, int64_t position,
                   int64_t length) noexcept;
  // Waits for the write that is still running after any round but the last.
  void wait_for_write();

 private:
  // What one rank transfers in one domain.
  struct Share {
    uint32_t range_count = 0;
    uint32_t byte_count = 0;
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  // A share in the aggregator's staging buffers.
  struct StagedShare {
    int rank;
    std::span<DomainRange> ranges;
    std::span<char> data;
  };

  struct DomainWrite {
    std::thread thread;
    SavedError error;
  };

  DomainBuffer& get_domain() const;
  // Starts the write of this round's domain, if any, and finishes that of the previous round.
  int advance_writes(bool has_domain, bool is_last);
  int get_aggregator(const Window& window, int64_t domain_index) const;
  void divide_ranges(const Window& window, const Access& access, int64_t position, int64_t length);
  int serve_domain(Operation operation, int64_t file_offset);
  // Receives as many shares from `next_rank` on as the staging buffers hold, and advances it.
  std::vector<StagedShare> receive_shares(Operation operation, int& next_rank);

  const Communicator& communicator_;
  int range_tag_;
  int data_tag_;
  const MountFile& file_;
  std::vector<Share> outgoing_shares_;  // By aggregator rank.
  std::vector<Share> incoming_shares_;  // By source rank.
  std::unique_ptr<ExchangeBuffers> buffers_;
  std::array<DomainWrite, 2> writes_;
  size_t domain_index_ = 0;  // In `writes_` and the buffers. The other one has the previous round.
};

}  // namespace ldfs::mpiio
