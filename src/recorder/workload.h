// The calls that recording clients make. docs/internals/checker.md describes the workloads.
#pragma once

#include <random>

#include "recorder/log_format.h"

namespace ldfs::check {

// The only file that is larger than a few MiB.
inline constexpr const char* kCheckpointFileName = "checkpoint";
inline constexpr uint32_t kMaxLogSize = 256 * kKiB;
// A list of this size fits in the client's window, so all of its calls share one timeout.
inline constexpr uint64_t kMaxListSize = 16 * kMiB;

struct WorkloadOptions {
  std::string name = "mixed";
  uint32_t rank_count = 1;  // Over all hosts.
  // The remaining options apply to the checkpoint workload.
  uint64_t checkpoint_size = 32 * kMiB;
  uint64_t record_size = 47'008;
  uint32_t list_length = 0;  // 0 makes plain calls.
  uint32_t first_round = 0;
  uint32_t round_count = 0;  // 0 means no limit.
};

// Consecutive calls on one file.
struct Batch {
  std::string file_name;
  uint32_t stripe_size = kMinStripeSize;
  std::vector<PlannedCall> calls;
  bool keeps_file_open = true;
  // If it is set, an unlink renames this file over the batch's file.
  std::string rename_source;
  bool is_log = false;           // Opened with O_APPEND. Appends are left out from kMaxLogSize on.
  bool is_list = false;          // The calls are reads and writes, and run in one ldfs_run_list().
  bool may_be_unlinked = false;  // By another rank, at any time.
};

class Workload {
 public:
  // `options.name` must be one of get_names(). `log_id` seeds the choices and names private files.
  Workload(WorkloadOptions options, uint32_t rank, LogId log_id);

  static std::vector<std::string> get_names();

  // Returns no batches once the workload has ended.
  std::vector<Batch> generate_batches();

 private:
  using Generator = std::vector<Batch> (Workload::*)();
  // The relative frequencies of write, read, truncate and get size.
  using CallWeights = std::array<int, 4>;

  static const std::map<std::string, Generator>& get_generators();

  std::vector<Batch> generate_neighbours();
  std::vector<Batch> generate_zipf();
  std::vector<Batch> generate_readers();
  std::vector<Batch> generate_truncates();
  std::vector<Batch> generate_growth();
  std::vector<Batch> generate_publication();
  std::vector<Batch> generate_checkpoint();
  std::vector<Batch> generate_appends();
  std::vector<Batch> generate_locks();
  std::vector<Batch> generate_lists();

  void add_shared_file_removal(Batch& batch, const PlannedCall& final_read) const;
  uint64_t draw_below(uint64_t limit);
  std::vector<PlannedCall> draw_calls(size_t count, CallWeights weights, uint64_t offset_limit,
                                      uint32_t max_length);
  uint32_t get_shared_file_count() const;
  std::string get_shared_file_name(std::string_view prefix) const;

  WorkloadOptions options_;
  uint32_t rank_;
  LogId log_id_;
  std::mt19937_64 random_;
  uint64_t publication_count_ = 0;
  uint32_t finished_round_count_ = 0;
  uint64_t round_record_count_ = 0;  // The records of the current round that are already planned.
};

}  // namespace ldfs::check
