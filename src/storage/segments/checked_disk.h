#pragma once

#include "runtime/future.h"
#include "storage/segments/disk_health.h"

namespace ldfs::storage {

// Handles the errors of a data directory, for all of its files:
// - An operation that fails with EAGAIN or EINTR is repeated, unless it is a sync.
// - EDQUOT becomes ENOSPC.
// - A block that stays unreadable while the device answers reads as zeros, whatever the errno, so
//   that checksums confine the damage. Once the disk has failed, such a read returns EAGAIN.
// - A failed sync fails the disk. So does a failed write, unless it reports a resource shortage.
//   From then on no write or sync succeeds.
class CheckedDisk final : public Disk {
 public:
  CheckedDisk(Clock& clock, Disk& disk, DiskHealth& health)
      : clock_(clock), disk_(disk), health_(health) {}

  Task<StatusOr<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) override;
  Task<Status> remove_file(std::string name) override;
  Task<Status> rename_file(std::string old_name, std::string new_name) override;
  Task<Status> sync_directory() override { return run_sync(disk_.sync_directory()); }
  Task<StatusOr<std::vector<FileEntry>>> list_files() override;
  Task<StatusOr<uint64_t>> get_free_bytes() override { return disk_.get_free_bytes(); }
  bool is_in_memory() const override { return disk_.is_in_memory(); }
  std::optional<ZeroCopyRule> get_zero_copy_rule() const override {
    return disk_.get_zero_copy_rule();
  }

  // Probes the device periodically, and fails a disk that is dead or emptied. The snapshot files
  // must exist. A probe includes `probe_write` unless a write has ended since the previous probe.
  Task<> monitor_device(std::function<Task<Status>()> probe_write);
  // Returns once a read of a snapshot file succeeds, or fails the disk after several have not.
  Task<Status> wait_for_device();
  // Whether an operation of the periodic probe has been in progress for 15 s.
  bool is_stalled() const;

 private:
  class CheckedFile;

  Task<StatusOr<Buffer>> read_file(std::shared_ptr<File> file, uint64_t offset, size_t length);
  Task<StatusOr<Buffer>> read_blocks(File& file, uint64_t offset, size_t length, Status error);
  template <typename StartWrite>
  Task<Status> run_write(StartWrite start_write);
  Task<Status> run_sync(Task<Status> sync);
  Task<Status> probe_file(std::string name);
  Task<> count_probe_ticks();

  Clock& clock_;
  Disk& disk_;
  DiskHealth& health_;
  // Since an operation of a probe last ended. A pause of the process adds only one.
  uint32_t probe_tick_count_ = 0;
  bool has_recent_write_ = false;
};

}  // namespace ldfs::storage
