// What CallBatcher and TransferBatcher have in common.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/file_handle.h"
#include "protocol/group_partition.h"

namespace ldfs {

class MergedRead;

// A transfer waits for at most this many latencies of its cohort.
inline constexpr int kMaxWaitLatencies = 3;
// A rank may need this long to get a core.
inline constexpr Duration kSchedulingDelay = 20ms;

// A longer latency, as in an outage, counts as this, so that a wait leaves most of `timeout`.
inline Duration compute_max_latency(Duration timeout) { return timeout / (4 * kMaxWaitLatencies); }

// What the transfers share that start together, and have adjacent ranges.
struct Batch {
  size_t transfer_count = 0;
  uint64_t byte_count = 0;
  // For the transfers' own use.
  std::optional<size_t> loop_index;
  std::shared_ptr<MergedRead> read;
};

// Returns 0 unless `ranges` are valid and ascending, and would gain from shared requests.
uint64_t count_batchable_bytes(const FileLayout& layout, bool is_write,
                               std::span<const IoRange> ranges);

// The first ranges of a cohort's members. One request can have all of them.
class OriginSet {
 public:
  OriginSet(const Capability& capability, bool is_write)
      : signature_(capability.signature), job_name_(capability.job_name), is_write_(is_write) {}

  // From the lowest to the highest byte that an origin has had.
  uint64_t get_width() const { return bounds_.size(); }
  bool can_add_origin(const Capability& capability, bool is_write, ByteRange origin,
                      uint64_t max_width = kMaxGroupRequestBytes) const;
  void add_origin(ByteRange origin);
  void remove_origin(ByteRange origin) { std::erase(origins_, origin); }

 private:
  ByteRange extend_bounds(ByteRange origin) const;

  Key signature_;  // It covers the inode.
  std::string job_name_;
  bool is_write_;
  ByteRange bounds_;
  std::vector<ByteRange> origins_;
};

}  // namespace ldfs
