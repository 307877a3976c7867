// The files with fixed names: the identity and the copies of the snapshot.
#pragma once

#include <array>
#include <optional>

#include "runtime/semaphore.h"
#include "storage/segments/disk_health.h"
#include "storage/snapshot/snapshot_format.h"
#include "storage/store_options.h"

namespace ldfs::storage {

inline constexpr std::array kSnapshotFileNames = {"checkpoint-0", "checkpoint-1", "checkpoint-2",
                                                  "checkpoint-3"};

// Adds a header with a checksum to `body`, and pads the result to a multiple of kBlockSize.
Buffer encode_envelope(std::string_view body, uint32_t format_version = kFormatVersion);
// Checks only the magic number, which a concurrent overwrite keeps.
bool starts_with_envelope(std::string_view bytes);

// Fails if `bytes`, the contents of the root file `name`, have an unknown format version or belong
// to another store than that of `options`. Returns whether they hold a valid identity.
StatusOr<bool> check_root_file(std::string_view name, const Buffer& bytes,
                               const StoreOptions& options);

// Every snapshot overwrites all four copies, two at a time. So an interrupted write together with
// one damaged file leaves a valid copy, and no copy is older than the last completed snapshot.
class RootFiles {
 public:
  RootFiles(Clock& clock, Disk& disk);

  // Returns the newest valid snapshot, if any. Fails if the disk belongs to another server than
  // that of `options`, or has an unknown format version. Writes nothing.
  Task<StatusOr<std::optional<StoreSnapshot>>> read_snapshot(std::vector<FileEntry> listing,
                                                             StoreOptions options);
  // Makes every file durably hold `snapshot`, which is the recovered one or that of a new store,
  // in the current format version. From here on all I/O goes through `checked_disk`.
  Task<Status> repair_files(Disk& checked_disk, DiskHealth& health, const StoreSnapshot& snapshot,
                            uint64_t snapshot_file_bytes);
  // `envelope` is an encoded snapshot. Shrinks the files if they are over four times its size.
  Task<Status> write_snapshot(DiskHealth& health, Buffer envelope);
  // Reads each file by its name, and rewrites those that differ from what was written last. Returns
  // the size of these.
  Task<StatusOr<uint64_t>> verify_files();
  // Writes the identity file again, unchanged, to test whether the disk accepts writes.
  Task<Status> probe_write();

 private:
  struct RootFile {
    std::string name;
    std::shared_ptr<File> file;  // Set by repair_files().
    Status read_error;
    // The valid body that read_snapshot() found; cleared by repair_files().
    Buffer body;
    uint32_t format_version = kFormatVersion;
  };

  Task<Status> read_file(RootFile& root, const std::vector<FileEntry>& listing);
  Task<Status> open_file(RootFile& root);
  Task<Status> verify_file(RootFile& root, Buffer envelope, uint64_t& damaged_bytes);
  Task<Status> sync_file(RootFile& root);
  Task<Status> rewrite_file(DiskHealth& health, RootFile& root, std::string_view body,
                            uint64_t file_bytes);

  Clock& clock_;
  Disk& disk_;
  Disk* checked_disk_ = nullptr;
  Semaphore mutex_;  // Held while the copies are written or verified.
  Buffer identity_envelope_;
  Buffer snapshot_envelope_;
  uint64_t min_copy_bytes_ = 0;
  uint64_t max_file_bytes_ = 0;
  RootFile identity_{"identity"};
  std::array<RootFile, kSnapshotFileNames.size()> copies_;
};

}  // namespace ldfs::storage
