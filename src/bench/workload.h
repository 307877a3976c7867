#pragma once

#include <optional>
#include <random>
#include <string_view>

#include "common/types.h"

namespace ldfs::bench {

// Except for kZipf, the ranks of each pattern together cover the same bytes exactly once.
enum class Pattern : uint8_t {
  kInterleaved,    // Record i belongs to rank i % rank_count.
  kBlock,          // Each rank has an equal run of consecutive records.
  kUneven,         // As kBlock, with runs in the ratio 1:2:...:8.
  kMixed,          // As kInterleaved, with records of 0.01 to 4 times the record size.
  kFilePerWriter,  // As kBlock, with each run in its own file.
  kZipf,           // Each rank draws records without end, from one skewed distribution.
};

// Indexed by Pattern.
inline constexpr std::array<std::string_view, 6> kPatternNames{
    "interleaved", "block", "uneven", "mixed", "file-per-writer", "zipf"};

struct Workload {
  Pattern pattern = Pattern::kInterleaved;
  uint32_t rank_count = 0;
  uint64_t size = 0;  // At least `record_size`.
  uint64_t record_size = 47'008;
  uint64_t seed = 1;

  uint64_t get_record_count() const { return size / record_size; }
  uint64_t get_content_size() const { return size - size % record_size; }
};

// The records of one rank, in the order in which it accesses them.
class RecordSequence {
 public:
  RecordSequence(const Workload& workload, uint32_t rank);

  // Returns a range of the content, or nothing after the last record.
  std::optional<ByteRange> take_next_record();
  // The offset in the content at which this rank's file begins.
  uint64_t get_file_origin() const { return file_origin_; }

 private:
  Workload workload_;
  uint64_t next_index_;
  uint64_t end_index_;
  uint64_t index_step_;
  uint64_t file_origin_ = 0;
  std::mt19937_64 random_;
};

}  // namespace ldfs::bench
