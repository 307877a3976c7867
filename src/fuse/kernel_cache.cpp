#include "fuse/kernel_cache.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <climits>
#include <cstring>

#include "fuse/caller.h"

namespace ldfs {
namespace {

// Sentinels start between this and 1.5 times this.
constexpr uint64_t kMinSentinel = uint64_t{1} << 62U;
// The threads' calls can wait for the lock of the root directory, whose holder can wait for the
// call that waits for them.
constexpr Duration kOwnCallTimeout = 5s;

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

// It drops the pages from `offset` on. If that is negative it drops none, and never blocks.
ssize_t send_invalidation(int device, InodeId inode, int64_t offset) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out range;
  } message{{sizeof(message), FUSE_NOTIFY_INVAL_INODE}, {inode, offset}};
  return write(device, &message, sizeof(message));
}

// Since Linux 5.8, the kernel discards the attributes of a reply whose request precedes an
// invalidation.
bool does_invalidation_discard_replies() {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, "5.8") >= 0;
}

}  // namespace

KernelCache::KernelCache(EventLoop& loop, int device, std::string mount_point)
    : clock_(loop.get_runtime().clock),
      device_(device),
      mount_point_(std::move(mount_point)),
      first_sentinel_(kMinSentinel +
                      (loop.get_runtime().random.generate_uint64() % (kMinSentinel / 2))),
      can_discard_replies_(does_invalidation_discard_replies()),
      size_adjusted_(clock_),
      notifier_(loop, /*max_thread_count=*/1),
      adjustment_thread_(loop, device),
      stat_thread_(loop, device) {}

void KernelCache::add_reference(const Attributes& attributes) {
  const InodeId inode = attributes.layout.inode;
  if (attributes.is_regular_file()) {
    ++entries_.try_emplace(inode, Entry{.sentinel = first_sentinel_}).first->second.reference_count;
  } else if (S_ISDIR(attributes.mode)) {
    Directory& directory = directories_[inode];
    directory = {directory.reference_count + 1, attributes};
  }
}

void KernelCache::remove_references(InodeId inode, uint64_t count) {
  const auto remove_from = [&](auto& entries) {
    const auto found = entries.find(inode);
    if (found == entries.end()) return;
    found->second.reference_count -= count;
    if (found->second.reference_count == 0) entries.erase(found);
  };
  remove_from(entries_);
  remove_from(directories_);
}

Attributes* KernelCache::find_directory(InodeId inode) {
  const auto found = directories_.find(inode);
  return found == directories_.end() ? nullptr : &found->second.attributes;
}

void KernelCache::record_open(InodeId inode, uint64_t handle, HandleUse use) {
  OpenState& state = open_states_[inode];
  state.is_readable |= use.can_read;
  if (!use.can_write) return;
  state.is_writable = true;
  // Under RLIMIT_FSIZE, the kernel would answer an append at the sentinel with SIGXFSZ.
  state.has_size_limit |= use.has_size_limit;
  state.writing_handles.insert(handle);
  if (use.appends) state.appending_handles.insert(handle);
}

void KernelCache::record_release(InodeId inode, uint64_t handle) {
  OpenState& state = open_states_.at(inode);
  state.writing_handles.erase(handle);
  if (state.appending_handles.erase(handle) == 0) return;
  state.is_writable = !state.writing_handles.empty();
  start_adjustment(inode);
}

void KernelCache::record_last_release(InodeId inode) {
  open_states_.erase(inode);
  Entry* entry = find_entry(inode);
  if (entry && entry->notification_count == 0) entry->max_raised_size = 0;
}

Task<> KernelCache::prepare_handle(InodeId inode, uint64_t handle, bool is_only_handle) {
  Entry* entry = find_entry(inode);
  if (!entry) co_return;
  const auto& writing_handles = open_states_.at(inode).writing_handles;
  const bool is_only_writer = writing_handles.size() == 1 && writing_handles.contains(handle);
  // Without another handle, no lseek is running and no page is being read.
  if (is_only_handle && should_use_sentinel(inode) && needs_adjustment(inode)) {
    const uint64_t sentinel = ++entry->sentinel;
    send_size_notification(device_, inode, sentinel);
    record_reported_size(inode, sentinel);
  } else if (is_only_handle && is_only_writer && can_discard_replies_ &&
             entry->append_offsets.get_min() < entry->last_size) {
    // No write has found one of the earlier sizes.
    send_invalidation(device_, inode, -1);
    send_size_notification(device_, inode, entry->last_size);
    entry->append_offsets.raise_to(entry->last_size);
  }
  start_adjustment(inode);
  const TimePoint deadline = clock_.now() + kOwnCallTimeout;
  // Only the first writer waits for a raise, because no write can delay it.
  const auto must_wait = [&, adjustment_count = entry->adjustment_count] {
    entry = find_entry(inode);
    return entry != nullptr && entry->is_adjusting &&
           (!should_use_sentinel(inode) ||
            (is_only_writer && entry->adjustment_count == adjustment_count));
  };
  while (must_wait() && clock_.now() < deadline) {
    co_await size_adjusted_.wait_for(deadline - clock_.now());
  }
}

void KernelCache::require_exact_size(InodeId inode) {
  open_states_.at(inode).is_size_pinned = true;
  start_adjustment(inode);
}

bool KernelCache::is_appended_or_mapped(InodeId inode) const {
  return open_states_.at(inode).is_appended_or_mapped();
}

uint64_t KernelCache::choose_created_size(InodeId inode, uint64_t size) {
  // An inode that the kernel does not know yet has no lseek.
  return !find_entry(inode) && size < kMinSentinel && should_use_sentinel(inode) ? first_sentinel_
                                                                                 : size;
}

uint64_t KernelCache::choose_changed_size(InodeId inode, uint64_t size) {
  Entry* entry = find_entry(inode);
  if (!entry) return size;
  entry->last_size = size;
  entry->may_be_raised = should_use_sentinel(inode);
  entry->is_size_too_large = false;
  if (entry->notification_count == 0) entry->max_raised_size = 0;
  entry->append_offsets = {};  // record_reported_size() follows.
  return entry->may_be_raised ? entry->sentinel : size;
}

bool KernelCache::try_discard_reply(InodeId inode, uint64_t size) {
  Entry* entry = find_entry(inode);
  if (entry == nullptr || !entry->is_raised() || size >= kMinSentinel || !can_discard_replies_ ||
      !should_use_sentinel(inode) || send_invalidation(device_, inode, -1) < 0) {
    return false;
  }
  entry->last_size = size;
  entry->has_discarded_reply = true;
  return true;
}

void KernelCache::record_reported_size(InodeId inode, uint64_t size) {
  Entry* entry = find_entry(inode);
  if (!entry) return;
  ++entry->report_count;
  if (size == entry->sentinel) {
    entry->min_size = size;
    entry->append_offsets.assign(size);
    entry->record_raise();
    return;
  }
  entry->last_size = size;
  entry->min_size = std::min(entry->min_size, size);
  entry->append_offsets.add(size, std::max(size, entry->max_raised_size));
  entry->min_reported_size = std::min(entry->min_reported_size, size);
  entry->max_reported_size = std::max(entry->max_reported_size, size);
  start_adjustment(inode);
}

void KernelCache::record_min_file_size(InodeId inode, uint64_t size) {
  if (Entry* entry = find_entry(inode)) entry->last_size = std::max(entry->last_size, size);
}

uint64_t KernelCache::get_last_size(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry ? entry->last_size : 0;
}

WriteKind KernelCache::classify_write(InodeId inode, uint64_t offset) {
  const Entry* entry = find_entry(inode);
  if (!entry) return WriteKind::kUnknown;
  if (offset == entry->sentinel) return WriteKind::kAppend;
  if (offset >= first_sentinel_ && offset < entry->sentinel) return WriteKind::kInvalid;
  return entry->append_offsets.contains(offset) ? WriteKind::kUnknown : WriteKind::kPositional;
}

Task<> KernelCache::finish_write(InodeId inode, uint64_t end, size_t length, bool may_append) {
  Entry* entry = find_entry(inode);
  if (!entry) co_return;
  if (end - length == entry->sentinel) {
    entry->sentinel = end;
    entry->record_raise();
  }
  record_extension(inode, end);
  // After a possible append, only an adjustment shows that the call has ended.
  if (!may_append && needs_adjustment(inode) && should_use_sentinel(inode)) {
    co_await raise_to_sentinel(inode);
  }
  start_adjustment(inode);
}

Task<bool> KernelCache::correct_size(InodeId inode, uint64_t size, uint64_t offset) {
  Entry* entry = find_entry(inode);
  if (!entry) co_return false;
  entry->last_size = size;
  if (should_use_sentinel(inode)) {
    co_await raise_to_sentinel(inode);
  } else if (size > offset) {
    send_invalidation(device_, inode, -1);  // The notification may not raise the size.
    co_await raise_under_lock(inode, size);
  } else {
    entry->is_size_too_large = true;
    start_adjustment(inode);
    co_return !entry->has_failed_adjustment;
  }
  co_return true;
}

void KernelCache::record_extension(InodeId inode, uint64_t end) {
  Entry* entry = find_entry(inode);
  if (!entry) return;
  entry->min_size = std::max(entry->min_size, end);
  entry->append_offsets.raise_to(end);
  record_possible_extension(inode, end);
}

void KernelCache::record_possible_extension(InodeId inode, uint64_t end) {
  Entry* entry = find_entry(inode);
  if (!entry) return;
  if (end > entry->append_offsets.get_min()) entry->append_offsets.add(end, end);
  if (end != entry->sentinel) entry->max_raised_size = std::max(entry->max_raised_size, end);
}

Task<> KernelCache::raise_to_sentinel(InodeId inode) {
  Entry* entry = find_entry(inode);
  entry->record_raise();
  // Only a notification that raises the size makes the kernel discard the earlier replies.
  return raise_under_lock(inode, ++entry->sentinel);
}

Task<> KernelCache::raise_under_lock(InodeId inode, uint64_t size) {
  co_await notify_size(inode, size);
  Entry* entry = find_entry(inode);
  if (entry && entry->min_size >= size) entry->append_offsets.raise_to(size);
}

Task<> KernelCache::raise_size(InodeId inode, uint64_t size) {
  record_min_file_size(inode, size);
  return notify_size(inode, size);
}

Task<> KernelCache::notify_size(InodeId inode, uint64_t size) {
  Entry* entry = find_entry(inode);
  if (!entry || entry->min_size >= size) co_return;
  const uint64_t report_count = entry->report_count;
  record_possible_extension(inode, size);
  ++entry->notification_count;
  const absl::Cleanup finish_notification = [&] {
    entry = find_entry(inode);
    if (entry && entry->notification_count > 0) --entry->notification_count;
  };
  if (const auto state = open_states_.find(inode);
      state != open_states_.end() && state->second.is_readable) {
    co_await notifier_.run(std::bind_front(send_size_notification, device_, inode, size));
  } else {
    send_size_notification(device_, inode, size);
  }
  // A reply in the meantime may have lowered the size again.
  entry = find_entry(inode);
  if (entry && entry->report_count == report_count)
    entry->min_size = std::max(entry->min_size, size);
}

Task<Status> KernelCache::set_size(InodeId inode, uint64_t size, pid_t thread_id) {
  Entry* entry = find_entry(inode);
  if (!entry) co_return OkStatus();
  // The call has the inode's lock, so no write is in progress.
  if (entry->notification_count == 0) entry->max_raised_size = 0;
  // The kernel may discard the reply of this call too.
  const bool may_keep_sentinel = std::exchange(entry->has_discarded_reply, false);
  // A raise cannot displace an outdated smaller reply while the cached size is the sentinel.
  const bool has_outdated_reply =
      entry->max_reported_size > size || (entry->was_raised && entry->min_reported_size < size);
  entry->min_reported_size = entry->max_reported_size = size;
  entry->was_raised = false;
  if (may_keep_sentinel || has_outdated_reply || should_use_sentinel(inode)) {
    record_reported_size(inode, size);  // Ends the discarding of replies.
    const SystemCall call = co_await read_system_call(clock_, thread_id);
    const int descriptor = call.number == SYS_lseek ? static_cast<int>(call.arguments[0]) : -1;
    // fdopen() sets O_APPEND on an open descriptor, and then seeks.
    if (should_use_sentinel(inode) && (read_status_flags(thread_id, descriptor) & O_APPEND) != 0)
      require_exact_size(inode);
    const std::string path = descriptor < 0 ? make_own_path(inode)
                                            : fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
    if ((may_keep_sentinel || has_outdated_reply) && !co_await apply_last_size(path) &&
        may_keep_sentinel) {
      require_exact_size(inode);
      co_return make_error(EIO, "cannot lower the cached size of inode {}", inode);
    }
  }
  co_await raise_size(inode, size);
  co_return OkStatus();
}

// Only a reply can lower the size. If the kernel discards the first reply for an outdated one, it
// discards all other outdated ones too.
Task<bool> KernelCache::apply_last_size(std::string path) {
  const auto query_twice = [path = std::move(path)] {
    struct stat status{};
    stat(path.c_str(), &status);
    return stat(path.c_str(), &status);
  };
  co_return co_await run_with_timeout(clock_, stat_thread_.run(query_twice), kOwnCallTimeout, -1) ==
      0;
}

bool KernelCache::should_use_sentinel(InodeId inode) {
  const auto state = open_states_.find(inode);
  return state != open_states_.end() && state->second.is_writable &&
         !state->second.needs_exact_size() && get_last_size(inode) < kMinSentinel;
}

bool KernelCache::needs_adjustment(InodeId inode) {
  const Entry* entry = find_entry(inode);
  const auto state = open_states_.find(inode);
  if (entry == nullptr || state == open_states_.end()) return false;
  if (state->second.needs_exact_size()) return entry->may_be_raised || entry->is_size_too_large;
  return should_use_sentinel(inode) && !entry->is_raised();
}

void KernelCache::start_adjustment(InodeId inode) {
  if (needs_adjustment(inode) && !std::exchange(find_entry(inode)->is_adjusting, true)) {
    tasks_.spawn(adjust_size(inode));
  }
}

// chown(path, -1, -1) changes nothing. It takes the inode's lock, and the size in its reply.
Task<> KernelCache::adjust_size(InodeId inode) {
  const auto send_request = [path = make_own_path(inode)] { return chown(path.c_str(), -1, -1); };
  while (needs_adjustment(inode) && co_await adjustment_thread_.run(send_request) == 0) {
    if (Entry* entry = find_entry(inode)) ++entry->adjustment_count;
    size_adjusted_.notify_all();
  }
  if (Entry* entry = find_entry(inode)) {
    entry->is_adjusting = false;
    entry->has_failed_adjustment = needs_adjustment(inode);
  }
  size_adjusted_.notify_all();
}

bool KernelCache::is_own_thread(pid_t thread_id) const {
  return thread_id == adjustment_thread_.get_thread_id() ||
         thread_id == stat_thread_.get_thread_id();
}

// The name is too long for any file.
std::string KernelCache::make_own_path(InodeId inode) const {
  return fmt::format("{}/{:0{}}", mount_point_, inode, NAME_MAX + 1);
}

std::optional<InodeId> KernelCache::resolve_own_name(pid_t thread_id, const char* name) {
  InodeId inode = 0;
  if (!absl::SimpleAtoi(name, &inode)) return std::nullopt;
  // The reply would lower the size that a write has raised meanwhile.
  if (thread_id == adjustment_thread_.get_thread_id() && !needs_adjustment(inode))
    return std::nullopt;
  return inode;
}

void KernelCache::record_page_read(InodeId inode, std::optional<uint64_t> file_size) {
  // The kernel lowers the cached size to the end of a short page read.
  if (file_size) record_reported_size(inode, *file_size);
  if (Entry* entry = find_entry(inode)) entry->has_pages = true;
  require_exact_size(inode);
}

Task<> KernelCache::drop_pages(InodeId inode) {
  Entry* entry = find_entry(inode);
  if (entry == nullptr || !std::exchange(entry->has_pages, false)) co_return;
  co_await notifier_.run(std::bind_front(send_invalidation, device_, inode, 0));
}

KernelCache::Entry* KernelCache::find_entry(InodeId inode) {
  const auto found = entries_.find(inode);
  return found == entries_.end() ? nullptr : &found->second;
}

}  // namespace ldfs
