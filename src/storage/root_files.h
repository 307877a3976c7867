// The files with fixed names: the identity and the copies of the checkpoint.
#pragma once

#include <array>
#include <optional>

#include "storage/checkpoint_format.h"
#include "storage/disk_health.h"
#include "storage/store_options.h"

namespace ldfs::storage {

// Adds a header with a checksum to `body`, and pads the result to a multiple of kBlockSize.
Buffer encode_envelope(std::string_view body, uint32_t format_version = kFormatVersion);

// Every checkpoint overwrites all four copies, two at a time. So an interrupted write together with
// one damaged file leaves a valid copy, and no copy is older than the last completed checkpoint.
class RootFiles {
 public:
  RootFiles(Clock& clock, Disk& disk) : clock_(clock), disk_(disk) {}

  // Returns the newest valid checkpoint, if any. Fails if the disk belongs to another server than
  // that of `options`, or has an unknown format version. Writes nothing.
  Task<StatusOr<std::optional<Checkpoint>>> read_checkpoint(std::vector<FileEntry> listing,
                                                            StoreOptions options);
  // Makes every file durably hold `checkpoint`, which is the recovered one or that of a new store.
  Task<Status> repair_files(DiskHealth& health, const Checkpoint& checkpoint,
                            uint64_t checkpoint_file_bytes);
  // `envelope` is an encoded checkpoint.
  Task<Status> write_checkpoint(DiskHealth& health, Buffer envelope);

 private:
  struct RootFile {
    std::string name;
    std::shared_ptr<File> file;
    // The valid body that read_checkpoint() found; cleared by repair_files().
    Buffer body;
  };

  Task<Status> read_file(RootFile& root, const std::vector<FileEntry>& listing);
  Task<Status> rewrite_file(DiskHealth& health, RootFile& root, std::string_view body,
                            uint64_t file_bytes);

  Clock& clock_;
  Disk& disk_;
  RootFile identity_{"identity"};
  std::array<RootFile, 4> copies_{
      {{"checkpoint-0"}, {"checkpoint-1"}, {"checkpoint-2"}, {"checkpoint-3"}}};
};

}  // namespace ldfs::storage
