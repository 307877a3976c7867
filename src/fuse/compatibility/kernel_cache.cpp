#include "fuse/compatibility/kernel_cache.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/syscall.h>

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

// FIONREAD returns the low 32 bits of the cached size minus the file offset. Below 1 GiB these make
// it negative, on which libstdc++ uses fstat.
constexpr uint32_t kWriterSentinelBits = 0xc0000000;
// Each change of those bits can add 4 GiB.
constexpr uint64_t kMaxAlignedSentinel = kMinSentinel / 4 * 7;

uint64_t generate_sentinel(Random& random) {
  return ((kMinSentinel + (random.generate_uint64() % (kMinSentinel / 2))) >> 32U << 32U) |
         kWriterSentinelBits;
}

bool is_executable(const Attributes& attributes) {
  return (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
}

}  // namespace

KernelCache::KernelCache(EventLoop& loop, CallerReader& callers, int device,
                         const std::string& mount_point)
    : clock_(loop.get_runtime().clock),
      callers_(callers),
      device_(device),
      first_sentinel_(generate_sentinel(loop.get_runtime().random)),
      size_adjusted_(clock_),
      notifier_(loop, kMaxNotifierCount),
      own_calls_(loop, device, mount_point),
      probe_(clock_, own_calls_, device, mount_point) {}

void KernelCache::add_reference(const Attributes& attributes) {
  const InodeId inode = attributes.layout.inode;
  if (attributes.is_regular_file()) {
    const Entry new_entry{.sentinel = first_sentinel_, .is_executable = is_executable(attributes)};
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
  OpenState& state = open_states_[inode];
  state.is_readable |= use.can_read;
  state.is_sentinel_requested |= use.can_read && is_size_unknown(inode);
  if (!use.can_write) return;
  state.is_writable = true;
  // Under RLIMIT_FSIZE, the kernel would answer an append at the sentinel with SIGXFSZ.
  state.has_size_limit |= use.has_size_limit;
  state.writing_handles.insert(handle);
  if (use.appends) state.appending_handles.insert(handle);
}

void KernelCache::request_sentinel(InodeId inode) {
  const Entry* entry = find_entry(inode);
  if (!entry || !entry->has_32_bit_opener) open_states_.at(inode).is_sentinel_requested = true;
}

void KernelCache::record_32_bit_opener(InodeId inode) {
  if (Entry* entry = find_entry(inode)) entry->has_32_bit_opener = true;
}

Task<Status> KernelCache::prepare_32_bit_open(InodeId inode) {
  Entry* entry = find_entry(inode);
  const bool is_first = entry != nullptr && !std::exchange(entry->has_32_bit_opener, true);
  if (entry && open_states_.contains(inode) && (entry->may_be_raised || should_use_sentinel(inode)))
    require_exact_size(inode);
  const TimePoint deadline = clock_.now() + kMaxLoweringDelay;
  for (; entry != nullptr && entry->is_adjusting && clock_.now() < deadline;
       entry = find_entry(inode)) {
    co_await size_adjusted_.wait_for(deadline - clock_.now());
  }
  // The kernel discards the reply if a reader has raised the size since the request.
  if (is_first && entry && entry->may_be_raised)
    co_return make_error(ESTALE, "inode {} may keep its sentinel", inode);
  co_return OkStatus();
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
  const OpenState& state = open_states_.at(inode);
  const bool is_only_writer =
      state.writing_handles.size() == 1 && state.writing_handles.contains(handle);
  // Of the writers, only the first waits for a raise, because no write can delay it.
  const bool waits_for_raise =
      is_only_writer || (state.is_sentinel_requested &&
                         (entry->is_size_unknown || get_sentinel_misalignment(inode) != 0));
  // Without another handle, no lseek is running and no page is being read.
  if (is_only_handle && should_use_sentinel(inode) && needs_adjustment(inode)) {
    // Each of these makes the kernel discard the earlier replies.
    if (state.is_writable) {
      ++entry->sentinel;
    } else {
      invalidate_attributes(device_, inode);
    }
    const uint64_t sentinel = align_sentinel(inode);
    send_size_notification(device_, inode, sentinel);
    record_reported_size(inode, sentinel);
  } else if (is_only_handle && is_only_writer && can_discard_replies() &&
             entry->append_offsets.get_min() < entry->last_size) {
    // No write has found one of the earlier sizes.
    invalidate_attributes(device_, inode);
    send_size_notification(device_, inode, entry->last_size);
    entry->append_offsets.raise_to(entry->last_size);
  }
  start_adjustment(inode);
  const TimePoint deadline = clock_.now() + OwnCalls::kTimeout;
  const auto must_wait = [&, adjustment_count = entry->adjustment_count] {
    entry = find_entry(inode);
    return entry != nullptr && entry->is_adjusting &&
           (!should_use_sentinel(inode) ||
            (waits_for_raise && entry->adjustment_count == adjustment_count));
  };
  while (must_wait() && clock_.now() < deadline) {
    co_await size_adjusted_.wait_for(deadline - clock_.now());
  }
  co_await refresh_size(inode);
}

void KernelCache::require_exact_size(InodeId inode) {
  open_states_.at(inode).is_size_pinned = true;
  start_adjustment(inode);
}

uint64_t KernelCache::choose_created_size(InodeId inode, uint64_t size) {
  // An inode that the kernel does not know yet has no lseek.
  return !find_entry(inode) && size < kMinSentinel && should_use_sentinel(inode) ? first_sentinel_
                                                                                 : size;
}

uint64_t KernelCache::choose_changed_size(InodeId inode, uint64_t size, pid_t thread_id) {
  Entry* entry = find_entry(inode);
  if (!entry) return size;
  entry->last_size = size;
  entry->may_be_raised = should_use_sentinel(inode);
  entry->is_lowering = own_calls_.is_changing_attributes(thread_id);
  entry->is_size_too_large = false;
  if (entry->notification_count == 0) entry->max_raised_size = 0;
  entry->append_offsets = {};  // record_reported_size() follows.
  return entry->may_be_raised ? align_sentinel(inode) : size;
}

bool KernelCache::try_discard_reply(const Attributes& attributes, uint64_t size, pid_t thread_id,
                                    bool is_lookup) {
  const InodeId inode = attributes.layout.inode;
  const Entry* entry = find_entry(inode);
  if (!entry) return false;
  if (entry->may_be_raised && !open_states_.contains(inode) && is_lookup) {
    absl::erase_if(lowering_lookups_,
                   [&](const auto& lookup) { return lookup.second.deadline <= clock_.now(); });
    lowering_lookups_[thread_id] = {inode, size, clock_.now() + kMaxLoweringDelay};
  }
  // Only an own call shows when it has finished lowering the size of an open file.
  const bool may_lower = lowerings_.contains(inode) ||
                         (entry->may_be_raised && entry->is_adjusting && has_read_pages(inode));
  if (may_lower && !is_own_thread(thread_id)) invalidate_attributes(device_, inode);
  if (!entry->is_raised() || size >= kMinSentinel || !should_use_sentinel(inode)) return false;
  // execve() checks the cached mode.
  if (is_executable(attributes) && !entry->is_executable && !has_writer(inode)) return false;
  const bool is_discarded = can_discard_replies() && invalidate_attributes(device_, inode);
  if (is_discarded) start_adjustment(inode);  // A reader's sentinel follows the size.
  return is_discarded;
}

void KernelCache::record_reported_mode(const Attributes& attributes) {
  if (Entry* entry = find_entry(attributes.layout.inode))
    entry->is_executable = is_executable(attributes);
}

void KernelCache::record_reported_size(InodeId inode, uint64_t size) {
  Entry* entry = find_entry(inode);
  if (!entry) return;
  ++entry->report_count;
  if (size == entry->sentinel) {
    entry->min_size = size;
    entry->append_offsets.assign(size);
    entry->may_be_raised = true;
    return;
  }
  if (entry->report_count == 1) entry->last_size = size;
  entry->min_size = std::min(entry->min_size, size);
  entry->append_offsets.add(size, std::max(size, entry->max_raised_size));
  start_adjustment(inode);
}

void KernelCache::record_min_file_size(InodeId inode, uint64_t size) {
  if (Entry* entry = find_entry(inode)) entry->last_size = std::max(entry->last_size, size);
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
    entry->last_size = std::max(*size, position->second.write_end);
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
  if (may_exceed(inode, size)) find_entry(inode)->is_size_too_large = true;
}

bool KernelCache::may_exceed(InodeId inode, uint64_t size) {
  const Entry* entry = find_entry(inode);
  return entry != nullptr && (entry->may_be_raised || entry->append_offsets.get_max() > size);
}

bool KernelCache::is_sentinel(InodeId inode, uint64_t offset) {
  const Entry* entry = offset >= first_sentinel_ ? find_entry(inode) : nullptr;
  return entry != nullptr && offset <= entry->sentinel;
}

uint64_t KernelCache::get_last_size(InodeId inode) {
  const Entry* entry = find_entry(inode);
  return entry ? entry->last_size : 0;
}

WriteKind KernelCache::classify_write(InodeId inode, uint64_t offset) {
  const Entry* entry = find_entry(inode);
  if (!entry) return WriteKind::kUnknown;
  if (offset == entry->sentinel) return WriteKind::kAppend;
  if (is_sentinel(inode, offset)) return WriteKind::kInvalid;
  return entry->append_offsets.contains(offset) ? WriteKind::kUnknown : WriteKind::kPositional;
}

Task<> KernelCache::finish_write(InodeId inode, uint64_t end, size_t length, bool may_append) {
  co_await wait_for_lowering(inode);
  co_await drop_padding(inode);
  Entry* entry = find_entry(inode);
  if (!entry) co_return;
  if (end - length == entry->sentinel) {
    entry->sentinel = end;
    entry->may_be_raised = true;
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
  // `min_size` stays, because the kernel raises the size only when the caller's thread runs again.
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
  entry->may_be_raised = true;
  // Only a notification that raises the size makes the kernel discard the earlier replies.
  ++entry->sentinel;
  return raise_under_lock(inode, align_sentinel(inode));
}

uint32_t KernelCache::get_sentinel_misalignment(InodeId inode) {
  const Entry& entry = entries_.at(inode);
  if (entry.sentinel >= kMaxAlignedSentinel) return 0;
  if (!open_states_.at(inode).is_writable) return entry.last_size - entry.sentinel;
  return entry.has_reader_sentinel ? kWriterSentinelBits - entry.sentinel : 0;
}

uint64_t KernelCache::align_sentinel(InodeId inode) {
  Entry& entry = entries_.at(inode);
  entry.sentinel += get_sentinel_misalignment(inode);
  entry.has_reader_sentinel = !open_states_.at(inode).is_writable;
  return entry.sentinel;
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

Task<> KernelCache::refresh_size(InodeId inode) {
  if (!open_states_.contains(inode)) co_return;
  if (is_readable(inode)) co_await wait_for_lowering_lookups(inode);
  co_await wait_for_lowering(inode);
  const Entry* entry = find_entry(inode);
  for (; entry != nullptr && entry->is_lowering; entry = find_entry(inode)) {
    co_await size_adjusted_.wait();
  }
  if (entry == nullptr || entry->min_size >= entry->last_size) co_return;
  co_await notify_size(inode, get_last_size(inode));
}

Task<> KernelCache::notify_size(InodeId inode, uint64_t size) {
  co_await drop_padding(inode);
  Entry* entry = find_entry(inode);
  if (!entry || entry->min_size >= size) co_return;
  const uint64_t report_count = entry->report_count;
  record_possible_extension(inode, size);
  ++entry->notification_count;
  const absl::Cleanup finish_notification = [&] {
    entry = find_entry(inode);
    if (entry && entry->notification_count > 0) --entry->notification_count;
  };
  // An earlier reply could lower the size after a notification that did not have to raise it.
  invalidate_attributes(device_, inode);
  const bool is_lowering = entry->is_lowering;
  if (is_readable(inode)) {
    co_await run_notification(
        [this, inode, size] { send_size_notification(device_, inode, size); });
  } else {
    send_size_notification(device_, inode, size);
  }
  // A reply in the meantime may have lowered the size again.
  entry = find_entry(inode);
  if (entry && entry->report_count == report_count && !is_lowering)
    entry->min_size = std::max(entry->min_size, size);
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
  if (entry->notification_count == 0) entry->max_raised_size = 0;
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
    const OwnCalls::Target target{inode, fmt::format("/proc/{}/fd/{}", thread_id, descriptor)};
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

bool KernelCache::is_readable(InodeId inode) const {
  const auto state = open_states_.find(inode);
  return state != open_states_.end() && state->second.is_readable;
}

bool KernelCache::should_use_sentinel(InodeId inode) {
  const auto state = open_states_.find(inode);
  return state != open_states_.end() &&
         (state->second.is_writable || state->second.is_sentinel_requested) &&
         !state->second.needs_exact_size() && get_last_size(inode) < kMinSentinel;
}

bool KernelCache::needs_adjustment(InodeId inode) {
  const Entry* entry = find_entry(inode);
  const auto state = open_states_.find(inode);
  if (entry == nullptr || state == open_states_.end()) return false;
  if (state->second.needs_exact_size()) return entry->may_be_raised || entry->is_size_too_large;
  return should_use_sentinel(inode) &&
         (!entry->is_raised() || get_sentinel_misalignment(inode) != 0);
}

void KernelCache::start_adjustment(InodeId inode) {
  if (needs_adjustment(inode) && !std::exchange(find_entry(inode)->is_adjusting, true)) {
    tasks_.spawn(adjust_size(inode));
  }
}

Task<> KernelCache::adjust_size(InodeId inode) {
  for (bool is_changed = true; is_changed && needs_adjustment(inode);) {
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
  if (own_calls_.is_changing_attributes(thread_id) && !needs_adjustment(*inode))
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
