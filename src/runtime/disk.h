// Direct I/O on the files of one flat data directory.
//
// Concurrent operations complete in any order. A power loss keeps, drops or tears each sector that
// was written since the file's last sync, and may undo each create, rename and removal since the
// last sync_directory(). A cancelled operation may still take effect.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/staging_copy.h"
#include "runtime/task.h"

namespace ldfs {

enum class Durability : uint8_t {
  kUnsynced,
  kSynced,  // This write, and no other, is durable on completion (RWF_DSYNC).
};

// Offsets, lengths and buffer addresses must be multiples of kBlockSize.
class File {
 public:
  virtual ~File() = default;

  // The result is short only at the end of the file.
  virtual Task<StatusOr<Buffer>> read(uint64_t offset, size_t length) = 0;
  virtual Task<Status> write(uint64_t offset, Buffer data, Durability durability) = 0;
  // Writes the concatenation of `parts`, of which only the total size must be aligned. The
  // caller keeps `parts` until the task ends.
  virtual Task<Status> write_gathered(uint64_t offset, const std::vector<Buffer>& parts,
                                      Durability durability) {
    return write(offset, copy_for_device(parts), durability);
  }
  virtual Task<Status> sync() = 0;
  // Reserves space and extends the file to at least `size` bytes (fallocate).
  virtual Task<Status> allocate(uint64_t size) = 0;
  // Sets the size of the file. A power loss may undo it.
  virtual Task<Status> truncate(uint64_t size) = 0;
};

struct FileEntry {
  std::string name;
  uint64_t size = 0;
};

enum class OpenMode : uint8_t { kExisting, kCreateIfMissing };

class Disk {
 public:
  virtual ~Disk() = default;

  virtual Task<StatusOr<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) = 0;
  virtual Task<Status> remove_file(std::string name) = 0;
  virtual Task<Status> rename_file(std::string old_name, std::string new_name) = 0;
  virtual Task<Status> sync_directory() = 0;
  // Sorted by name.
  virtual Task<StatusOr<std::vector<FileEntry>>> list_files() = 0;
  // The bytes that the underlying file system can still allocate.
  virtual Task<StatusOr<uint64_t>> get_free_bytes() = 0;
  // Whether a transfer is only a copy, and waits for no device.
  virtual bool is_in_memory() const { return false; }
  // The rule by which File::write_gathered() avoids copies, if alignment matters to it.
  virtual std::optional<ZeroCopyRule> get_zero_copy_rule() const { return std::nullopt; }
};

}  // namespace ldfs
