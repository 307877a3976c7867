#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "storage/segments/segment_table.h"

namespace ldfs::storage {

// The bytes of a chunk, or nothing if they do not match its checksum.
using ChunkBytes = std::optional<Buffer>;

// Reads and verifies chunks. It serves requests in order of arrival, with a bounded number of reads
// in flight, and extends each read over the queued requests that are its neighbours on disk.
class ChunkReader {
 public:
  ChunkReader(Clock& clock, SegmentFiles& files, SegmentTable& segments);

  // Returns the results in the order of `chunks`. Pins their segments before it first suspends.
  Task<StatusOr<std::vector<ChunkBytes>>> read_chunks(std::vector<Chunk> chunks);

 private:
  struct Call {
    std::vector<ChunkBytes> results;
    size_t remaining_count = 0;
    Future<Status> completion;
  };
  struct Request {
    Chunk chunk;
    std::shared_ptr<Call> call;
    size_t result_index = 0;
  };
  // A position and a request number.
  using RequestKey = std::pair<SegmentPosition, uint64_t>;
  struct MergedRead {
    SegmentId segment = 0;
    ByteRange range;
    std::vector<Request> requests;

    // Returns false if `request` is too far away or would make the read too large.
    bool try_add(const Request& request);
  };

  void start_reads();
  MergedRead take_next_read();
  Task<> run_read(MergedRead read);

  Clock& clock_;
  SegmentFiles& files_;
  SegmentTable& segments_;
  absl::btree_map<RequestKey, Request> queue_;
  // May still list requests that were merged into an earlier read.
  std::deque<RequestKey> arrival_order_;
  uint64_t request_count_ = 0;
  size_t in_flight_count_ = 0;
  uint64_t in_flight_bytes_ = 0;
  DeferredCall start_reads_;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
