#include "fuse/compatibility/notifications.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

namespace ldfs {
namespace {

// A negative `offset` selects no page.
bool send_invalidation(int device, InodeId inode, int64_t offset, int64_t length) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out range;
  } message{{sizeof(message), FUSE_NOTIFY_INVAL_INODE}, {inode, offset, length}};
  return write(device, &message, sizeof(message)) >= 0;
}

}  // namespace

// No notification sets the size alone. A store of the last byte raises it before it copies that
// byte, so a null source raises the size, fails with EFAULT and leaves no data in the page cache.
void send_size_notification(int device, InodeId inode, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } message{{sizeof(message) + 1, FUSE_NOTIFY_STORE}, {inode, size - 1, 1}};
  const std::array<iovec, 2> parts = {{{&message, sizeof(message)}, {nullptr, 1}}};
  [[maybe_unused]] const ssize_t result = writev(device, parts.data(), parts.size());
}

bool invalidate_attributes(int device, InodeId inode) {
  return send_invalidation(device, inode, /*offset=*/-1, /*length=*/0);
}

void invalidate_pages(int device, InodeId inode, ByteRange range) {
  send_invalidation(device, inode, static_cast<int64_t>(range.begin),
                    static_cast<int64_t>(range.size()));
}

}  // namespace ldfs
