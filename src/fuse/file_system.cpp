#include "fuse/file_system.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include "common/log.h"

namespace ldfs {
namespace {

// An optional call waits long enough for a failover between managers. After one has timed out,
// those of the next kOutageDuration wait only briefly.
constexpr Duration kOptionalCallTimeout = 3s;
constexpr Duration kOptionalCallTimeoutInOutage = 100ms;
constexpr Duration kOutageDuration = 30s;
constexpr Duration kOptionalSizeTimeout = 500ms;

// No notification sets the size alone. A store of the last byte raises it before it copies that
// byte, so a null source raises the size, fails with EFAULT and leaves no data in the page cache.
ssize_t send_size_notification(int descriptor, InodeId inode, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } message{{sizeof(message) + 1, FUSE_NOTIFY_STORE}, {inode, size - 1, 1}};
  const std::array<iovec, 2> parts = {{{&message, sizeof(message)}, {nullptr, 1}}};
  return writev(descriptor, parts.data(), parts.size());
}

}  // namespace

FileSystem::FileSystem(EventLoop& loop, const ClientConfig& config, fuse_session* session)
    : clock_(loop.get_runtime().clock),
      role_(config.credential.identity.role),
      timeout_(config.timeout),
      session_(session),
      notifier_(loop, /*max_thread_count=*/1),
      client_(loop.get_runtime(), {config}),
      space_cache_(clock_, get_namespace().get_channel()),
      preload_service_(loop) {}

CallContext FileSystem::make_context(const FuseRequest& request) const {
  if (role_ == Role::kUser) return {timeout_};
  return {timeout_, request.read_user()};
}

Task<StatusOr<uint64_t>> FileSystem::add_file(OpenReply opened) {
  LDFS_CO_RETURN_IF_ERROR(
      co_await client_.prepare_file({opened.capability}, /*truncates=*/false, {timeout_}));
  std::shared_ptr<OpenInode>& inode = open_inodes_[opened.attributes.layout.inode];
  if (!inode) inode = std::make_shared<OpenInode>(opened.attributes, opened.capability);
  ++inode->handle_count;
  files_.emplace(next_handle_,
                 std::make_shared<OpenFile>(client_, opened.capability, timeout_, inode));
  co_return next_handle_++;
}

void FileSystem::remove_file(uint64_t handle) {
  OpenInode& inode = get_file(handle)->get_inode();
  if (--inode.handle_count == 0) open_inodes_.erase(inode.attributes.layout.inode);
  files_.erase(handle);
}

std::shared_ptr<OpenInode> FileSystem::find_open_inode(InodeId inode) const {
  const auto found = open_inodes_.find(inode);
  return found == open_inodes_.end() ? nullptr : found->second;
}

uint64_t FileSystem::add_directory(CallContext context, InodeId inode) {
  directories_.emplace(
      next_handle_, std::make_unique<DirectoryStream>(get_namespace(), std::move(context), inode));
  return next_handle_++;
}

void FileSystem::remember_version(Location location, EntryVersion version) {
  last_lookup_location_ = std::move(location);
  last_lookup_version_ = version;
}

EntryVersion FileSystem::get_remembered_version(const Location& location) const {
  return location == last_lookup_location_ ? last_lookup_version_ : EntryVersion{};
}

Task<StatusOr<LookupReply>> FileSystem::try_look_up(CallContext context, InodeId inode) {
  context.timeout = get_optional_call_timeout();
  StatusOr<LookupReply> reply = co_await get_namespace().look_up(context, {.base = inode});
  record_optional_call(reply.status());
  co_return reply;
}

Task<> FileSystem::try_update_modification_time(std::shared_ptr<OpenFile> file) {
  OpenInode& inode = file->get_inode();
  const uint64_t change_count = inode.change_count;
  if (change_count == inode.marked_change_count || !file->get_capability().can_write) co_return;
  const StatusOr<Attributes> attributes =
      co_await get_namespace().mark_modified(file->get_capability(), get_optional_call_timeout());
  record_optional_call(attributes.status());
  if (!attributes.ok()) co_return;
  inode.attributes = *attributes;
  inode.marked_change_count = std::max(inode.marked_change_count, change_count);
}

Task<StatusOr<uint64_t>> FileSystem::query_size(Capability capability, Duration max_timeout) {
  StatusOr<uint64_t> size =
      co_await client_.get_size({capability}, {std::min(timeout_, max_timeout)});
  const std::shared_ptr<OpenInode> inode = find_open_inode(capability.layout.inode);
  if (inode && size.ok()) inode->last_known_size = *size;
  co_return size;
}

Task<uint64_t> FileSystem::query_size_for_cache(Capability capability) {
  const StatusOr<uint64_t> size = co_await query_size(capability, kOptionalSizeTimeout);
  const std::shared_ptr<OpenInode> inode = find_open_inode(capability.layout.inode);
  co_return size.value_or(inode ? inode->last_known_size : 0);
}

// The notification locks a page, whose holder may be waiting for this loop to answer a read.
Task<> FileSystem::raise_cached_size(InodeId inode, uint64_t size) {
  co_await notifier_.run(
      std::bind_front(send_size_notification, fuse_session_fd(session_), inode, size));
}

Status FileSystem::refuse_request(const FuseRequest& request, int error_number,
                                  const std::string& reason) {
  if (clock_.now() >= next_refusal_log_time_) {
    next_refusal_log_time_ = clock_.now() + 1s;
    log_warning("thread {}: refused {}", request.get_thread_id(), reason);
  }
  return make_status(error_number, reason);
}

Duration FileSystem::get_optional_call_timeout() const {
  return clock_.now() < managers_presumed_down_until_ ? kOptionalCallTimeoutInOutage
                                                      : kOptionalCallTimeout;
}

void FileSystem::record_optional_call(const Status& status) {
  if (get_errno(status) != ETIMEDOUT) {
    managers_presumed_down_until_ = TimePoint::min();
  } else if (clock_.now() >= managers_presumed_down_until_ + kOptionalCallTimeout) {
    managers_presumed_down_until_ = clock_.now() + kOutageDuration;
  }
}

}  // namespace ldfs
