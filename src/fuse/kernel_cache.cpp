#include "fuse/kernel_cache.h"

#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "fuse/caller.h"

namespace ldfs {
namespace {

constexpr uint64_t kSizeMargin = 1024 * kGiB;

// No notification sets the size alone. A store of the last byte raises it before it copies that
// byte, so a null source raises the size, fails with EFAULT and leaves no data in the page cache.
ssize_t send_size_notification(int device, InodeId inode, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } message{{sizeof(message) + 1, FUSE_NOTIFY_STORE}, {inode, size - 1, 1}};
  const std::array<iovec, 2> parts = {{{&message, sizeof(message)}, {nullptr, 1}}};
  return writev(device, parts.data(), parts.size());
}

ssize_t send_invalidation(int device, InodeId inode) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out range;
  } message{{sizeof(message), FUSE_NOTIFY_INVAL_INODE}, {inode}};
  return write(device, &message, sizeof(message));
}

}  // namespace

void KernelCache::add_reference(InodeId inode) { ++entries_[inode].reference_count; }

void KernelCache::remove_references(InodeId inode, uint64_t count) {
  Entry* entry = find_entry(inode);
  if (!entry) return;
  entry->reference_count -= count;
  if (entry->reference_count == 0) entries_.erase(inode);
}

void KernelCache::record_reported_size(InodeId inode, uint64_t size) {
  Entry* entry = find_entry(inode);
  if (!entry) return;
  entry->last_size = size;
  entry->min_size = std::min(entry->min_size, size);
  entry->max_reported_size = std::max(entry->max_reported_size, size);
  ++entry->report_count;
}

void KernelCache::record_write(InodeId inode, uint64_t end) {
  Entry* entry = find_entry(inode);
  if (!entry) return;
  entry->last_size = std::max(entry->last_size, end);
  entry->min_size = std::max(entry->min_size, end);
}

uint64_t KernelCache::get_last_size(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry ? entry->last_size : 0;
}

uint64_t KernelCache::get_min_size(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry ? entry->min_size : 0;
}

Task<> KernelCache::raise_size(InodeId inode, uint64_t size) {
  if (Entry* entry = find_entry(inode)) entry->last_size = std::max(entry->last_size, size);
  return notify_size(inode, size);
}

Task<> KernelCache::allow_parallel_writes(InodeId inode, uint64_t end, pid_t thread_id) {
  Entry* entry = find_entry(inode);
  const pid_t previous_id = entry ? std::exchange(entry->extending_thread_id, thread_id) : 0;
  if (previous_id == 0 || previous_id == thread_id || end > kMaxFileSize - kSizeMargin) co_return;
  entry->max_reported_size = UINT64_MAX;
  co_await notify_size(inode, end + kSizeMargin);
}

Task<> KernelCache::notify_size(InodeId inode, uint64_t size) {
  Entry* entry = find_entry(inode);
  if (!entry || entry->min_size >= size) co_return;
  const uint64_t report_count = entry->report_count;
  if (readable_inodes_.contains(inode)) {
    co_await notifier_.run(std::bind_front(send_size_notification, device_, inode, size));
  } else {
    send_size_notification(device_, inode, size);
  }
  // A reply in the meantime may have lowered the size again.
  entry = find_entry(inode);
  if (entry && entry->report_count == report_count)
    entry->min_size = std::max(entry->min_size, size);
}

// Only a reply can lower the size, so this calls stat on the caller's descriptor. If the kernel
// discards the first reply for an outdated one, it discards all other outdated ones too.
Task<> KernelCache::set_size(InodeId inode, uint64_t size, pid_t thread_id) {
  Entry* entry = find_entry(inode);
  if (entry && std::exchange(entry->max_reported_size, size) > size) {
    record_reported_size(inode, size);
    const SystemCall call = co_await read_system_call(clock_, thread_id);
    if (call.number == SYS_lseek) {
      const std::string path =
          fmt::format("/proc/{}/fd/{}", thread_id, static_cast<int>(call.arguments[0]));
      co_await notifier_.run([this, path] {
        own_thread_id_ = static_cast<pid_t>(syscall(SYS_gettid));
        struct stat status{};
        stat(path.c_str(), &status);
        return stat(path.c_str(), &status);
      });
    }
  }
  co_await raise_size(inode, size);
}

void KernelCache::record_page_read(InodeId inode) {
  if (Entry* entry = find_entry(inode)) entry->has_pages = true;
}

Task<> KernelCache::drop_pages(InodeId inode) {
  Entry* entry = find_entry(inode);
  if (entry == nullptr || !std::exchange(entry->has_pages, false)) co_return;
  co_await notifier_.run(std::bind_front(send_invalidation, device_, inode));
}

KernelCache::Entry* KernelCache::find_entry(InodeId inode) {
  const auto found = entries_.find(inode);
  return found == entries_.end() ? nullptr : &found->second;
}

}  // namespace ldfs
