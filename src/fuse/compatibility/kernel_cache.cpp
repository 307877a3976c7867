#include "fuse/compatibility/kernel_cache.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/compatibility/deadlock_timeout.h"
#include "fuse/compatibility/notifications.h"
#include "preload/kernel_io.h"

namespace ldfs {
namespace {

using preload::kMinSentinel;

// A notification that waits for a page must not delay those of other files.
constexpr size_t kMaxNotifierCount = 64;
constexpr Duration kPollInterval = 1ms;
// The request that waits can hold a lock that the lowering needs.
constexpr Duration kMaxLoweringDelay = 1s;

bool is_executable(const Attributes& attributes) {
  return (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
}

}  // namespace

KernelCache::KernelCache(EventLoop& loop, CallerReader& callers, int device,
                         const std::string& mount_point)
    : clock_(loop.get_runtime().clock),
      callers_(callers),
      device_(device),
      first_sentinel_(CachedSize::make_first_sentinel(loop.get_runtime().random.generate_uint64())),
      size_adjusted_(clock_),
      notifier_(loop, kMaxNotifierCount),
      own_calls_(loop, device, mount_point),
      probe_(clock_, own_calls_, device, mount_point) {
  notifier_.start_thread();
}

void KernelCache::add_reference(const Attributes& attributes) {
  const InodeId inode = attributes.layout.inode;
  if (attributes.is_regular_file()) {
    const Entry new_entry{.size = CachedSize(first_sentinel_),
                          .is_executable = is_executable(attributes),
                          .extra_link_count = attributes.extra_link_count};
    ++entries_.try_emplace(inode, new_entry).first->second.reference_count;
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
  open_states_[inode].use.add_handle(handle, use);
}

void KernelCache::request_sentinel(InodeId inode) {
  const Entry* entry = find_entry(inode);
  if (!entry || !entry->has_32_bit_opener) open_states_.at(inode).use.request_sentinel();
}

void KernelCache::record_32_bit_opener(InodeId inode) {
  if (Entry* entry = find_entry(inode)) entry->has_32_bit_opener = true;
}

Task<Status> KernelCache::prepare_32_bit_open(InodeId inode) {
  Entry* entry = find_entry(inode);
  const bool is_first = entry != nullptr && !std::exchange(entry->has_32_bit_opener, true);
  if (entry && open_states_.contains(inode) &&
      (entry->size.may_be_sentinel() || should_use_sentinel(inode)))
    require_exact_size(inode);
  const TimePoint deadline = clock_.now() + kMaxLoweringDelay;
  for (; entry != nullptr && entry->is_adjusting && clock_.now() < deadline;
       entry = find_entry(inode)) {
    co_await size_adjusted_.wait_for(deadline - clock_.now());
  }
  // The kernel discards the reply if a reader has raised the size since the request.
  if (is_first && entry && entry->size.may_be_sentinel())
    co_return make_error(ESTALE, "inode {} may keep its sentinel", inode);
  co_return OkStatus();
}

void KernelCache::record_release(InodeId inode, uint64_t handle) {
  if (open_states_.at(inode).use.remove_handle(handle)) start_adjustment(inode);
}

void KernelCache::record_last_release(InodeId inode) {
  open_states_.erase(inode);
  if (Entry* entry = find_entry(inode)) entry->size.record_end_of_writes();
}

Task<> KernelCache::prepare_handle(InodeId inode, uint64_t handle, bool is_only_handle) {
  Entry* entry = find_entry(inode);
  if (!entry) co_return;
  const FileUse& use = get_use(inode);
  CachedSize& size = entry->size;
  // Of the writers, only the first waits for a raise, because no write can delay it.
  const bool waits_for_raise =
      use.is_only_writer(handle) ||
      (use.is_sentinel_requested() && (entry->is_size_unknown || !size.is_sentinel_aligned(use)));
  // Without another handle, no lseek is running and no page is being read. The kernel takes the
  // size of a SETATTR reply whenever that call's thread runs again, even after a notification.
  const bool can_notify = is_only_handle && !entry->is_lowering && !entry->has_foreign_change;
  if (can_notify && should_use_sentinel(inode) && needs_adjustment(inode)) {
    // An invalidation, or a higher sentinel, makes the kernel discard the earlier replies.
    if (!use.is_writable()) invalidate_attributes(device_, inode);
    const uint64_t sentinel =
        use.is_writable() ? size.advance_sentinel(use) : size.align_sentinel(use);
    send_size_notification(device_, inode, sentinel);
    size.record_reply(sentinel);
  } else if (can_notify && use.is_only_writer(handle) && can_discard_replies() &&
             size.may_append_below(size.get_file_size())) {
    // No write has found one of the earlier sizes.
    invalidate_attributes(device_, inode);
    send_size_notification(device_, inode, size.get_file_size());
    size.record_raise_under_lock(size.get_file_size());
  }
  start_adjustment(inode);
  const TimePoint deadline = clock_.now() + OwnCalls::kTimeout;
  // An adjustment that has been answered does not raise the size for this handle.
  const uint64_t last_adjustment = entry->adjustment_count + (entry->is_lowering ? 1 : 0);
  const auto must_wait = [&] {
    entry = find_entry(inode);
    return entry != nullptr && entry->is_adjusting &&
           (!should_use_sentinel(inode) ||
            (waits_for_raise && entry->adjustment_count <= last_adjustment));
  };
  while (must_wait() && clock_.now() < deadline) {
    co_await size_adjusted_.wait_for(deadline - clock_.now());
  }
  log_deadlock_timeout(clock_, deadline, "an adjustment of the cached size");
  co_await refresh_size(inode);
}

void KernelCache::require_exact_size(InodeId inode) {
  open_states_.at(inode).use.require_exact_size();
  start_adjustment(inode);
}

uint64_t KernelCache::choose_created_size(InodeId inode, uint64_t size) {
  // An inode that the kernel does not know yet has no lseek.
  return !find_entry(inode) && get_use(inode).should_use_sentinel(size) ? first_sentinel_ : size;
}

uint64_t KernelCache::choose_changed_size(InodeId inode, uint64_t size, pid_t thread_id) {
  Entry* entry = find_entry(inode);
  if (!entry) return size;
  entry->is_lowering = own_calls_.is_changing_attributes(thread_id);
  entry->has_foreign_change = !entry->is_lowering;
  entry->has_new_link_count = false;
  return entry->size.choose_changed_size(size, get_use(inode));
}

bool KernelCache::can_discard_reply(const Entry& entry, const Attributes& attributes,
                                    uint64_t size) {
  const InodeId inode = attributes.layout.inode;
  if (!entry.size.is_raised() || size >= kMinSentinel || !should_use_sentinel(inode)) return false;
  // execve() checks the cached mode.
  if (is_executable(attributes) && !entry.is_executable && !has_writer(inode)) return false;
  return can_discard_replies();
}

bool KernelCache::needs_size_for_lookup(const Attributes& attributes) {
  const InodeId inode = attributes.layout.inode;
  const Entry* entry = find_entry(inode);
  return (may_have_overlay_ || open_states_.contains(inode)) &&
         (entry == nullptr || !can_discard_reply(*entry, attributes, get_last_size(inode)));
}

std::optional<uint64_t> KernelCache::try_keep_sentinel(const Attributes& attributes, uint64_t size,
                                                       pid_t thread_id, bool is_lookup) {
  const InodeId inode = attributes.layout.inode;
  Entry* entry = find_entry(inode);
  if (!entry) return std::nullopt;
  if (entry->size.may_be_sentinel() && !open_states_.contains(inode) && is_lookup) {
    absl::erase_if(lowering_lookups_,
                   [&](const auto& lookup) { return lookup.second.deadline <= clock_.now(); });
    lowering_lookups_[thread_id] = {inode, size, clock_.now() + kMaxLoweringDelay};
  }
  // Only an own call shows when it has finished lowering the size of an open file.
  const bool may_lower =
      lowerings_.contains(inode) ||
      (entry->size.may_be_sentinel() && entry->is_adjusting && has_read_pages(inode));
  if (may_lower && !is_own_thread(thread_id)) invalidate_attributes(device_, inode);
  if (!can_discard_reply(*entry, attributes, size)) return std::nullopt;
  // An unlink lowers the cached link count, and link() refuses a count of 0.
  const bool has_new_link_count = attributes.extra_link_count != entry->extra_link_count;
  if (is_lookup && has_new_link_count) {
    entry->extra_link_count = attributes.extra_link_count;
  } else if (!invalidate_attributes(device_, inode)) {
    return std::nullopt;
  }
  entry->has_new_link_count |= has_new_link_count;
  start_adjustment(inode);  // A reader's sentinel also follows the size.
  return entry->size.get_sentinel();
}

bool KernelCache::try_discard_link_count(InodeId inode) {
  return removals_.has_removal(inode) && can_discard_replies() &&
         invalidate_attributes(device_, inode);
}

void KernelCache::record_reported_mode(const Attributes& attributes) {
  Entry* entry = find_entry(attributes.layout.inode);
  if (!entry) return;
  entry->is_executable = is_executable(attributes);
  entry->extra_link_count = attributes.extra_link_count;
}

void KernelCache::record_reported_size(InodeId inode, uint64_t size) {
  Entry* entry = find_entry(inode);
  if (!entry) return;
  entry->size.record_reply(size);
  if (!entry->size.is_sentinel(size)) start_adjustment(inode);
}

void KernelCache::record_min_file_size(InodeId inode, uint64_t size) {
  if (Entry* entry = find_entry(inode))
    entry->size.set_file_size(std::max(entry->size.get_file_size(), size));
  for (auto [query, end] = size_queries_.equal_range(inode); query != end; ++query) {
    query->second.write_end = std::max(query->second.write_end, size);
  }
}

Task<StatusOr<uint64_t>> KernelCache::run_size_query(InodeId inode,
                                                     Task<StatusOr<uint64_t>> query) {
  const auto position = size_queries_.emplace(inode, SizeQuery{});
  const absl::Cleanup finish_query = [&] { size_queries_.erase(position); };
  const StatusOr<uint64_t> size = co_await query;
  if (!size.ok()) co_return size;
  // No reply may exceed the last size, and the later query has run within this one.
  if (position->second.is_outdated) co_return find_entry(inode) ? get_last_size(inode) : *size;
  for (auto earlier = size_queries_.lower_bound(inode); earlier != position; ++earlier) {
    earlier->second.is_outdated = true;
  }
  if (Entry* entry = find_entry(inode)) {
    entry->size.set_file_size(std::max(*size, position->second.write_end));
    entry->is_size_unknown = false;
  }
  co_return size;
}

void KernelCache::record_unknown_size(InodeId inode) {
  if (Entry* entry = find_entry(inode)) entry->is_size_unknown = true;
}

bool KernelCache::is_size_unknown(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry != nullptr && entry->is_size_unknown;
}

void KernelCache::record_unreported_size(InodeId inode, uint64_t size) {
  if (may_exceed(inode, size)) find_entry(inode)->size.record_excess();
}

bool KernelCache::may_exceed(InodeId inode, uint64_t size) {
  const Entry* entry = find_entry(inode);
  return entry != nullptr && entry->size.may_exceed(size);
}

bool KernelCache::has_sentinel(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry != nullptr && entry->size.is_at_least(kMinSentinel);
}

bool KernelCache::is_sentinel(InodeId inode, uint64_t offset) {
  const Entry* entry = offset >= first_sentinel_ ? find_entry(inode) : nullptr;
  return entry != nullptr && entry->size.is_sentinel(offset);
}

uint64_t KernelCache::get_last_size(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry ? entry->size.get_file_size() : 0;
}

bool KernelCache::has_stable_sentinel(InodeId inode) {
  const Entry* entry = find_entry(inode);
  const auto state = open_states_.find(inode);
  return entry != nullptr && state != open_states_.end() && !state->second.has_read_pages &&
         entry->size.is_at_least(kMinSentinel) && !entry->is_adjusting &&
         !entry->size.needs_adjustment(state->second.use);
}

WriteKind KernelCache::classify_write(InodeId inode, uint64_t offset) {
  const Entry* entry = find_entry(inode);
  return entry ? entry->size.classify_write(offset) : WriteKind::kUnknown;
}

Task<> KernelCache::finish_write(InodeId inode, uint64_t end, size_t length, bool may_append) {
  co_await wait_for_lowering(inode);
  co_await drop_padding(inode);
  Entry* entry = find_entry(inode);
  if (!entry) co_return;
  entry->size.record_write(end, length);
  // After a possible append, only an adjustment shows that the call has ended.
  if (!may_append && needs_adjustment(inode) && should_use_sentinel(inode)) {
    co_await raise_to_sentinel(inode);
  }
  start_adjustment(inode);
}

Task<bool> KernelCache::correct_size(InodeId inode, uint64_t size, uint64_t offset) {
  Entry* entry = find_entry(inode);
  if (!entry) co_return false;
  entry->size.set_file_size(size);
  if (should_use_sentinel(inode)) {
    co_await raise_to_sentinel(inode);
  } else if (size > offset) {
    co_await raise_under_lock(inode, size);
  } else {
    entry->size.record_excess();
    start_adjustment(inode);
    co_return !entry->has_failed_adjustment;
  }
  co_return true;
}

void KernelCache::record_extension(InodeId inode, uint64_t end) {
  if (Entry* entry = find_entry(inode)) entry->size.record_extension(end);
}

void KernelCache::record_possible_extension(InodeId inode, uint64_t end) {
  if (Entry* entry = find_entry(inode)) entry->size.record_possible_extension(end);
}

// Only a notification that raises the size makes the kernel discard the earlier replies.
Task<> KernelCache::raise_to_sentinel(InodeId inode) {
  return raise_under_lock(inode, find_entry(inode)->size.advance_sentinel(get_use(inode)));
}

Task<> KernelCache::raise_under_lock(InodeId inode, uint64_t size) {
  co_await notify_size(inode, size);
  Entry* entry = find_entry(inode);
  if (entry && entry->size.is_at_least(size)) entry->size.record_raise_under_lock(size);
}

Task<> KernelCache::raise_size(InodeId inode, uint64_t size) {
  record_min_file_size(inode, size);
  return notify_size(inode, size);
}

Task<> KernelCache::refresh_size(InodeId inode) {
  if (!open_states_.contains(inode)) co_return;
  if (get_use(inode).is_readable()) co_await wait_for_lowering_lookups(inode);
  co_await wait_for_lowering(inode);
  const Entry* entry = find_entry(inode);
  for (; entry != nullptr && entry->is_lowering; entry = find_entry(inode)) {
    co_await size_adjusted_.wait();
  }
  if (entry == nullptr || entry->size.is_at_least(entry->size.get_file_size())) co_return;
  co_await notify_size(inode, get_last_size(inode));
}

Task<> KernelCache::notify_size(InodeId inode, uint64_t size) {
  co_await drop_padding(inode);
  Entry* entry = find_entry(inode);
  if (!entry || entry->size.is_at_least(size)) co_return;
  uint64_t min_size = 0;  // If this task is cancelled.
  const absl::Cleanup finish = [&, reply_count = entry->size.start_notification(size)] {
    entry = find_entry(inode);
    if (entry) entry->size.finish_notification(min_size, reply_count);
  };
  // An earlier reply could lower the size after a notification that did not have to raise it.
  invalidate_attributes(device_, inode);
  const bool is_lowering = entry->is_lowering;
  // A notification locks a page, whose holder may be waiting for the reply to a read.
  if (get_use(inode).is_readable()) {
    co_await run_notification(
        [this, inode, size] { send_size_notification(device_, inode, size); });
  } else {
    send_size_notification(device_, inode, size);
  }
  if (!is_lowering) min_size = size;
}

Task<> KernelCache::run_notification(std::function<void()> send) {
  ++running_notification_count_;
  co_await notifier_.run([this, send = std::move(send)] {
    send();
    return --running_notification_count_;
  });
}

auto KernelCache::start_lowering(InodeId inode) {
  return absl::Cleanup([this, position = lowerings_.insert(inode)] {
    lowerings_.erase(position);
    size_adjusted_.notify_all();
  });
}

Task<Status> KernelCache::set_size(InodeId inode, uint64_t size, pid_t thread_id) {
  Entry* entry = find_entry(inode);
  if (!entry) co_return OkStatus();
  // The call has the inode's lock, so no write is in progress.
  entry->size.record_end_of_writes();
  const bool may_be_too_large = may_exceed(inode, size);
  if (may_be_too_large || should_use_sentinel(inode)) {
    const auto finish_lowering = start_lowering(inode);
    record_reported_size(inode, size);  // Ends the discarding of replies.
    const SystemCall call = co_await callers_.read_system_call(thread_id);
    const int descriptor = call.number == SYS_lseek ? static_cast<int>(call.arguments[0]) : -1;
    // fdopen() sets O_APPEND on an open descriptor, and then seeks.
    if (should_use_sentinel(inode) && (read_status_flags(thread_id, descriptor) & O_APPEND) != 0)
      require_exact_size(inode);
    // The kernel may discard the reply of this call too. dup2() may have replaced the descriptor.
    const OwnCalls::Target target{
        inode, get_proc_path(thread_id, fmt::format("fd/{}", descriptor)).value_or("")};
    if (may_be_too_large && (descriptor < 0 || !(co_await lower_size(target)).ok())) {
      LDFS_CO_RETURN_IF_ERROR(co_await lower_size({inode}));
    }
  }
  co_await wait_for_lowering(inode);
  co_await notify_size(inode, size);
  co_return OkStatus();
}

// On a kernel that discards no replies, sendfile and splice bypass the page cache.
Task<Status> KernelCache::lower_size_for_page_read(InodeId inode) {
  if (!can_discard_replies()) co_return OkStatus();
  const auto finish_lowering = start_lowering(inode);
  co_return co_await lower_size({inode});
}

// Only a reply can lower the size, and the kernel does not say whether it has taken one.
Task<Status> KernelCache::lower_size(OwnCalls::Target target) {
  invalidate_attributes(device_, target.inode);  // No earlier reply can raise the size afterwards.
  const TimePoint start_time = clock_.now();
  const absl::Cleanup log_timeout = [&] {
    log_deadlock_timeout(clock_, start_time + OwnCalls::kTimeout, "a lowering of the cached size");
  };
  for (Duration elapsed{}; elapsed < OwnCalls::kTimeout; elapsed = clock_.now() - start_time) {
    co_await own_calls_.query_attributes(target, kPollInterval + elapsed);
    const std::optional<uint64_t> cached_size = co_await own_calls_.read_cached_size(target);
    if (!cached_size) break;
    if (*cached_size <= get_last_size(target.inode)) co_return OkStatus();
  }
  co_return make_error(EIO, "cannot lower the cached size of inode {}", target.inode);
}

Task<> KernelCache::wait_for_lowering(InodeId inode) {
  const TimePoint deadline = clock_.now() + kMaxLoweringDelay;
  while (lowerings_.contains(inode) && clock_.now() < deadline) {
    co_await size_adjusted_.wait_for(deadline - clock_.now());
  }
  co_await own_calls_.wait_for_queries(inode);
}

Task<> KernelCache::wait_for_lowering_lookups(InodeId inode) {
  const auto has_smaller_size = [&](const auto& entry) {
    const LoweringLookup& lookup = entry.second;
    return lookup.inode == inode && lookup.size < get_last_size(inode) &&
           clock_.now() < lookup.deadline;
  };
  while (std::ranges::any_of(lowering_lookups_, has_smaller_size)) {
    co_await sleep_for(clock_, kPollInterval);
  }
}

bool KernelCache::has_read_pages(InodeId inode) const {
  const auto state = open_states_.find(inode);
  return state != open_states_.end() && state->second.has_read_pages;
}

const FileUse& KernelCache::get_use(InodeId inode) const {
  const auto state = open_states_.find(inode);
  return state == open_states_.end() ? closed_use_ : state->second.use;
}

bool KernelCache::should_use_sentinel(InodeId inode) {
  return get_use(inode).should_use_sentinel(get_last_size(inode));
}

bool KernelCache::needs_adjustment(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry != nullptr && entry->size.needs_adjustment(get_use(inode));
}

bool KernelCache::needs_own_change(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return needs_adjustment(inode) ||
         (entry != nullptr && entry->has_new_link_count && should_use_sentinel(inode));
}

void KernelCache::start_adjustment(InodeId inode) {
  if (needs_own_change(inode) && !std::exchange(find_entry(inode)->is_adjusting, true)) {
    tasks_.spawn(adjust_size(inode));
  }
}

Task<> KernelCache::adjust_size(InodeId inode) {
  for (bool is_changed = true; is_changed && needs_own_change(inode);) {
    is_changed = co_await own_calls_.change_attributes(inode);
    if (Entry* entry = find_entry(inode)) {
      ++entry->adjustment_count;
      entry->is_lowering = false;
    }
    size_adjusted_.notify_all();
  }
  if (Entry* entry = find_entry(inode)) {
    entry->is_adjusting = false;
    entry->has_failed_adjustment = needs_adjustment(inode);
  }
  size_adjusted_.notify_all();
  co_await refresh_size(inode);  // A write of the preload library takes no lock of the inode.
}

std::optional<InodeId> KernelCache::resolve_own_name(pid_t thread_id, const char* name) {
  const std::optional<InodeId> inode = OwnCalls::parse_name(name);
  if (!inode || own_calls_.is_querying_attributes(thread_id)) return inode;
  // The reply would lower the size that a write has raised meanwhile.
  if (own_calls_.is_changing_attributes(thread_id) && !needs_own_change(*inode))
    return std::nullopt;
  invalidate_attributes(device_, *inode);
  return inode;
}

void KernelCache::record_page_read(InodeId inode, std::optional<uint64_t> file_size) {
  // The kernel lowers the cached size to the end of a short page read.
  if (file_size) record_reported_size(inode, *file_size);
  if (Entry* entry = find_entry(inode)) entry->has_pages = true;
  open_states_.at(inode).has_read_pages = true;
  require_exact_size(inode);
}

void KernelCache::record_padding(InodeId inode, uint64_t offset) {
  const auto state = open_states_.find(inode);
  if (state == open_states_.end()) return;
  state->second.padding_offset = std::min(state->second.padding_offset, offset);
  state->second.padding_number = ++padding_count_;
}

Task<> KernelCache::drop_padding(InodeId inode) {
  auto state = open_states_.find(inode);
  if (state == open_states_.end() || state->second.padding_offset >= get_last_size(inode))
    co_return;
  const uint64_t padding_number = state->second.padding_number;
  co_await drop_page_range(inode, {state->second.padding_offset, kMaxFileSize});
  state = open_states_.find(inode);
  if (state != open_states_.end() && state->second.padding_number == padding_number)
    state->second.padding_offset = UINT64_MAX;
}

Task<> KernelCache::drop_page_range(InodeId inode, ByteRange range) {
  return run_notification([this, inode, range] { invalidate_pages(device_, inode, range); });
}

Task<> KernelCache::drop_pages(InodeId inode) {
  Entry* entry = find_entry(inode);
  if (entry == nullptr || !std::exchange(entry->has_pages, false)) co_return;
  co_await own_calls_.reopen_file(inode);
}

Task<> KernelCache::stop_notifications() {
  tasks_.cancel_all();
  while (running_notification_count_ > 0) co_await sleep_for(clock_, kPollInterval);
}

KernelCache::Entry* KernelCache::find_entry(InodeId inode) {
  const auto found = entries_.find(inode);
  return found == entries_.end() ? nullptr : &found->second;
}

}  // namespace ldfs
