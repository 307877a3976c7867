#pragma once

#include "protocol/recovery_messages.h"
#include "runtime/disk.h"
#include "runtime/semaphore.h"

namespace ldfs {

// The files that hold copies of the namespace. Their contents are opaque to the server.
class NamespaceCopyStore {
 public:
  NamespaceCopyStore(Clock& clock, Disk& disk) : disk_(disk), mutex_(clock, 1) {}

  Task<StatusOr<EmptyReply>> handle(AppendNamespaceCopyRequest request);
  Task<StatusOr<EmptyReply>> handle(RemoveNamespaceCopiesRequest request);
  // Returns the complete copies.
  Task<StatusOr<std::vector<NamespaceCopyId>>> list_copies();
  // The result is short only at the end.
  Task<StatusOr<Buffer>> read_copy(NamespaceCopyId id, uint64_t offset, size_t length);
  // Reads the copy that the leading manager appends to. Any other is about to be replaced. Returns
  // its size if it is damaged, and otherwise 0.
  Task<StatusOr<uint64_t>> verify_open_copy();
  NamespaceCopyId get_open_copy_id() const { return open_copy_.id; }

 private:
  struct OpenCopy {
    NamespaceCopyId id;
    std::shared_ptr<File> file;
    uint64_t size = 0;
    uint32_t checksum = 0;  // Of the first `size` bytes.
    bool is_complete = false;
  };

  Disk& disk_;
  Semaphore mutex_;
  OpenCopy open_copy_;
};

}  // namespace ldfs
