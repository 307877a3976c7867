#include "fuse/compatibility/splice_guard.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/fanotify.h>
#include <sys/stat.h>

#include "common/log.h"

namespace ldfs {
namespace {

// The headers of Linux 4.18 lack these.
constexpr unsigned kMarkFileSystem = 0x100;
constexpr unsigned kMarkEvictable = 0x200;

// A struct file_handle, as fuse_encode_fh() makes it.
struct FuseFileHandle {
  uint32_t size = 3 * sizeof(uint32_t);
  int32_t type = 0x81;
  uint32_t inode_high = 0;
  uint32_t inode_low = 0;
  uint32_t generation = 0;
};

FileDescriptor create_group() {
  return FileDescriptor(fanotify_init(
      FAN_CLASS_CONTENT | FAN_CLOEXEC | FAN_NONBLOCK | FAN_UNLIMITED_QUEUE | FAN_UNLIMITED_MARKS,
      O_RDONLY | O_CLOEXEC));
}

}  // namespace

SpliceGuard::SpliceGuard(EventLoop& loop, int device, std::string mount_point)
    : mount_point_(std::move(mount_point)),
      enabling_group_(create_group()),
      event_group_(create_group()),
      mark_thread_(loop, device),
      event_thread_(loop, device) {
  // From Linux 6.14, a file has permission events only if a mark covered it when it was opened.
  // This mark covers all files, and ignores their events.
  for (const unsigned flags : {FAN_MARK_IGNORED_MASK | FAN_MARK_IGNORED_SURV_MODIFY, 0}) {
    if (fanotify_mark(enabling_group_.get(), FAN_MARK_ADD | kMarkFileSystem | flags,
                      FAN_ACCESS_PERM, AT_FDCWD, mount_point_.c_str()) != 0) {
      return;
    }
  }
  auto watch = loop.watch_descriptor(event_group_.get(), EPOLLIN,
                                     [this](uint32_t) { tasks_.spawn(serve_events()); });
  if (watch.ok()) watch_ = *std::move(watch);
}

Task<> SpliceGuard::add_inode(InodeId inode) {
  if (const std::lock_guard lock(mutex_); !watch_ || inodes_.contains(inode)) co_return;
  const Status status = co_await mark_thread_.run([this, inode] { return mark_inode(inode); });
  if (!status.ok())
    log_warning("inode {}: sendfile may return outdated pages: {}", inode, get_message(status));
}

void SpliceGuard::remove_inode(InodeId inode) {
  const std::lock_guard lock(mutex_);
  inodes_.erase(inode);
}

Task<> SpliceGuard::serve_events() {
  watch_->set_events(0);
  co_await event_thread_.run([this] { return answer_event(); });
  watch_->set_events(EPOLLIN);
}

Status SpliceGuard::mark_inode(InodeId inode) {
  const FileDescriptor root(open(mount_point_.c_str(), O_DIRECTORY | O_CLOEXEC));
  FuseFileHandle handle{.inode_high = static_cast<uint32_t>(inode >> 32U),
                        .inode_low = static_cast<uint32_t>(inode)};
  const FileDescriptor file(
      open_by_handle_at(root.get(), reinterpret_cast<file_handle*>(&handle), O_PATH | O_CLOEXEC));
  const std::lock_guard lock(mutex_);
  inodes_.insert(inode);
  if (!file.is_open()) return make_system_error("open_by_handle_at");
  const std::string path = fmt::format("/proc/thread-self/fd/{}", file.get());
  const int result = fanotify_mark(event_group_.get(), FAN_MARK_ADD | kMarkEvictable,
                                   FAN_ACCESS_PERM, AT_FDCWD, path.c_str());
  // Linux before 5.19 has no evictable marks, and its sendfile bypasses the page cache.
  return result == 0 || errno == EINVAL ? OkStatus() : make_system_error("fanotify_mark");
}

bool SpliceGuard::answer_event() {
  fanotify_event_metadata event{};
  if (read(event_group_.get(), &event, sizeof(event)) <= 0) return false;
  const FileDescriptor file(event.fd);
  struct statx status{};
  if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) == 0) {
    const std::lock_guard lock(mutex_);
    if (!inodes_.contains(status.stx_ino)) {
      fanotify_mark(event_group_.get(), FAN_MARK_REMOVE, FAN_ACCESS_PERM, file.get(), nullptr);
    }
  }
  const fanotify_response response{file.get(), FAN_ALLOW};
  return write(event_group_.get(), &response, sizeof(response)) > 0;
}

}  // namespace ldfs
