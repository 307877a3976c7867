#pragma once

#include <array>
#include <map>
#include <optional>

#include "runtime/disk.h"
#include "simulator/event_queue.h"
#include "simulator/file_image.h"

namespace ldfs {

// What blk_status_to_errno() of Linux returns (block/blk-core.c).
inline constexpr std::array kBlockLayerErrors = {
    EOPNOTSUPP, ETIMEDOUT, ENOSPC, ENOLINK, EREMOTEIO,    EBADE,     ENODATA, EILSEQ, ENOMEM,
    EBUSY,      EAGAIN,    ENODEV, EREMCHG, ETOOMANYREFS, EOVERFLOW, ETIME,   EINVAL, EIO};

// They may change at any time.
struct SimulatedDiskOptions {
  uint64_t capacity = 1024 * kGiB;  // Of the sum of the file sizes; ENOSPC beyond it.
  int no_space_error_number = ENOSPC;
  Duration min_latency = 50us;
  Duration max_latency = 500us;
  uint64_t bytes_per_second = 2 * kGiB;
  ZeroCopyRule zero_copy_rule = kPageZeroCopyRule;  // It changes only the layout of the log.
  Duration bad_block_latency{};                     // Added to a read that includes one.
  // Probabilities of errors. A failed write may take effect; a failed sync loses unsynced data.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double sync_error_probability = 0;  // Also applies to a write with Durability::kSynced.
  // The errno of those errors and of bad blocks. If unset, each draws one of kBlockLayerErrors.
  std::optional<int> error_number;
  // Of each unsynced block and directory change at a power loss. If unset, each loss draws one.
  std::optional<double> keep_probability;
};

struct DiskStatistics {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t sync_count = 0;
  uint64_t injected_error_count = 0;
};

// Whether `status` stems from a bad block, or from SimulatedDiskOptions.
bool is_injected_error(const Status& status);

using DiskSnapshot = std::map<std::string, FileImage>;

// Implements the fault model of runtime/disk.h. Misaligned I/O aborts.
class SimulatedDisk final : public Disk {
 public:
  using Directory = std::map<std::string, std::shared_ptr<FileImage>>;

  SimulatedDisk(EventQueue& events, Clock& clock, uint64_t seed)
      : events_(events), clock_(clock), random_(seed) {}

  Task<StatusOr<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) override;
  Task<Status> remove_file(std::string name) override;
  Task<Status> rename_file(std::string old_name, std::string new_name) override;
  Task<Status> sync_directory() override;
  Task<StatusOr<std::vector<FileEntry>>> list_files() override;
  Task<StatusOr<uint64_t>> get_free_bytes() override;
  std::optional<ZeroCopyRule> get_zero_copy_rule() const override {
    return options_.zero_copy_rule;
  }

  SimulatedDiskOptions& get_options() { return options_; }
  const DiskStatistics& get_statistics() const { return statistics_; }
  uint64_t get_used_bytes() const;
  size_t get_pending_count() const { return pending_operations_.size(); }

  // Inspect and damage files through their images, for example get_files().at(name)->flip_bit(0).
  const Directory& get_files() const { return files_; }
  void delete_file(const std::string& name);
  // Includes unsynced data, which restore_snapshot() makes durable.
  DiskSnapshot take_snapshot() const;
  // The process must be stopped for these two.
  void restore_snapshot(const DiskSnapshot& snapshot);
  void wipe() { restore_snapshot({}); }

  // Each operation in flight takes effect now or never, and does not complete.
  void abandon_operations();
  // Abandons the operations in flight, then keeps, drops or tears whatever is unsynced.
  void lose_power();

 private:
  class OpenFile;

  // Removes `old_name` and binds `new_name`, atomically. Either may be empty.
  struct DirectoryChange {
    std::string old_name;
    std::string new_name;
    std::shared_ptr<FileImage> image;

    void apply_to(Directory& directory) const;
  };

  // Runs `operation` after the latency of a transfer of `byte_count`, even if the caller is
  // cancelled meanwhile.
  template <typename T>
  Task<T> submit_operation(size_t byte_count, absl::AnyInvocable<T()> operation,
                           Duration extra_latency = {});
  Duration draw_latency(size_t byte_count);
  Status inject_error(double probability, std::string_view operation_name);
  Status check_space(const FileImage& image, uint64_t new_size) const;
  void change_directory(DirectoryChange change);

  EventQueue& events_;
  Clock& clock_;
  SeededRandom random_;
  SimulatedDiskOptions options_;
  DiskStatistics statistics_;
  Directory files_;
  Directory durable_files_;
  uint64_t next_sequence_ = 0;  // The key of the two maps below.
  std::map<uint64_t, DirectoryChange> unsynced_changes_;
  std::map<uint64_t, Callback> pending_operations_;
  bool is_abandoning_ = false;
  Duration busy_until_{};
};

}  // namespace ldfs
