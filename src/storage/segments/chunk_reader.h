#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "storage/segments/segment_table.h"

namespace ldfs::storage {

// The bytes of a chunk, or nothing if they do not match its checksum.
using ChunkBytes = std::optional<Buffer>;

// Reads and verifies chunks. It serves requests in order of arrival, with a bounded number of reads
// in flight, and extends each read over the queued requests that are its neighbours on disk.
// A stalled read may never end, so it gives up its slot, and its blocks are read chunk by chunk.
class ChunkReader {
 public:
  ChunkReader(Clock& clock, SegmentFiles& files, SegmentTable& segments);

  // Returns the results in the order of `chunks`. Pins their segments before it first suspends.
  // `skips_verification` is empty, or parallel to `chunks`.
  Task<StatusOr<std::vector<ChunkBytes>>> read_chunks(std::vector<Chunk> chunks,
                                                      std::vector<bool> skips_verification = {});
  // The chunks of the calls that wait for a disk read whose delay the queue does not explain.
  absl::flat_hash_set<Chunk> list_stalled_chunks() const;

 private:
  struct Call {
    std::vector<Chunk> chunks;
    std::vector<ChunkBytes> results;
    size_t remaining_count = 0;
    Future<Status> completion;
    bool is_awaited = true;
  };
  struct Request {
    Chunk chunk;
    std::shared_ptr<Call> call;
    size_t result_index = 0;
    bool skips_verification = false;
  };
  // A position and a request number.
  using RequestKey = std::pair<SegmentPosition, uint64_t>;
  struct MergedRead {
    SegmentId segment = 0;
    ByteRange range;
    std::vector<Request> requests;
    // When all earlier reads, or any later read, had completed.
    std::optional<TimePoint> due_time;

    // Returns false if `request` is too far away, would make the read too large, or would add
    // another chunk to a read that overlaps `stalled_reads`.
    bool try_add(const Request& request, std::span<const MergedRead* const> stalled_reads);
    bool overlaps_any(ByteRange blocks, std::span<const MergedRead* const> reads) const;
  };

  std::vector<const MergedRead*> list_stalled_reads() const;
  void start_reads();
  // Moves the requests of `read` to an equal read in flight, if there is one.
  bool try_join_read(MergedRead& read);
  // Hung reads can hold all slots for ever, so cancelled requests must also leave a blocked queue.
  void drop_cancelled_requests();
  MergedRead take_next_read(std::span<const MergedRead* const> stalled_reads);
  Task<> run_read(std::list<MergedRead>::iterator position);

  Clock& clock_;
  SegmentFiles& files_;
  SegmentTable& segments_;
  absl::btree_map<RequestKey, Request> queue_;
  // May still list requests that were merged into an earlier read.
  std::deque<RequestKey> arrival_order_;
  size_t retained_count_ = 0;  // By the last drop_cancelled_requests().
  uint64_t request_count_ = 0;
  std::list<MergedRead> in_flight_reads_;  // In order of submission.
  uint64_t in_flight_bytes_ = 0;
  DeferredCall start_reads_;
  Timer stall_timer_;
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
