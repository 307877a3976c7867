#include "fuse/operations/attribute_operations.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include "client/metadata/name_check.h"
#include "common/log.h"
#include "fuse/compatibility/caller.h"
#include "fuse/operations/file_operations.h"
#include "preload/conditional_name.h"

namespace ldfs {
namespace {

// Precedes a reply with the size of a regular file.
Task<> prepare_size_reply(KernelCache& cache, InodeId inode) {
  co_await cache.wait_for_lowering(inode);
  co_await cache.drop_padding(inode);
}

Task<StatusOr<uint64_t>> query_entry_size(FileSystem& file_system, const LookupReply& entry) {
  if (!entry.attributes.is_regular_file()) co_return entry.attributes.link_target.size();
  const auto size = co_await file_system.get_sizes().query_size_for_lookup(entry.capability);
  co_await prepare_size_reply(file_system.get_kernel_cache(), entry.attributes.layout.inode);
  co_return size;
}

// Returns 0 for anything but a regular file, and after a failure.
Task<uint64_t> try_query_size(FileSystem& file_system, CallContext context, InodeId inode) {
  std::optional<Capability> capability = file_system.get_recent_lookups().find_capability(inode);
  if (const auto open_inode = file_system.find_open_inode(inode))
    capability = open_inode->capability;
  if (!capability && !file_system.get_kernel_cache().find_directory(inode)) {
    const auto entry = co_await file_system.get_namespace().look_up(context, {.base = inode});
    if (entry.ok() && entry->attributes.is_regular_file()) capability = entry->capability;
  }
  if (!capability) co_return 0;
  co_return (co_await file_system.get_sizes().query_size_for_cache(*capability)).value_or(0);
}

std::optional<TimeChange> convert_time(const timespec& time, int field_mask, int set_flag,
                                       int now_flag) {
  if ((field_mask & (set_flag | now_flag)) == 0) return std::nullopt;
  constexpr int64_t kMaxSeconds = Duration::max() / 1s - 1;
  const std::chrono::seconds seconds(std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds));
  return TimeChange{(field_mask & now_flag) != 0, seconds + Duration(time.tv_nsec)};
}

AttributeChanges convert_changes(const struct stat& values, int field_mask) {
  AttributeChanges changes{
      .access_time =
          convert_time(values.st_atim, field_mask, FUSE_SET_ATTR_ATIME, FUSE_SET_ATTR_ATIME_NOW),
      .modification_time =
          convert_time(values.st_mtim, field_mask, FUSE_SET_ATTR_MTIME, FUSE_SET_ATTR_MTIME_NOW)};
  if ((field_mask & FUSE_SET_ATTR_MODE) != 0) changes.mode = values.st_mode;
  if ((field_mask & FUSE_SET_ATTR_UID) != 0) changes.uid = values.st_uid;
  if ((field_mask & FUSE_SET_ATTR_GID) != 0) changes.gid = values.st_gid;
  return changes;
}

// Whether an unidentified truncate can be the kernel's own despite its announcement, which
// getxattr() also makes, and which all threads of other pid namespaces share.
bool may_follow_failed_write(KernelCache& cache, InodeId inode, uint64_t size) {
  return cache.classify_write(inode, size) == WriteKind::kUnknown;
}

// Removes no bytes. After EINTR, `size` is no longer the cached size, so a repetition succeeds.
Task<Status> resize_without_loss(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                                 uint64_t size) {
  const InodeId inode = file.get_capability().layout.inode;
  const auto file_size = co_await file_system.get_sizes().query_size(file.get_capability());
  LDFS_CO_RETURN_IF_ERROR(file_size.status());
  if (*file_size <= size) co_return co_await file.extend(size);
  co_await file_system.get_kernel_cache().correct_size(inode, *file_size, size);
  file.record_write_refusal(request.get_thread_id());
  co_return file_system.refuse_request(
      request, EINTR,
      fmt::format("a truncate of inode {} to its cached size {}, which may be the kernel's own",
                  inode, size));
}

Task<Status> truncate_descriptor(FileSystem& file_system, FuseRequest& request,
                                 std::shared_ptr<OpenFile> file, uint64_t size, bool is_announced) {
  const Attributes& attributes = file->get_inode().attributes;
  const SystemCall call =
      co_await file_system.get_callers().read_system_call(request.get_thread_id());
  if (call.number == SYS_io_submit || (call.number != SYS_ftruncate && !is_announced)) {
    log_warning("inode {}: refused the kernel's truncate to {} bytes after a failed write",
                attributes.layout.inode, size);
    co_return make_error(EIO, "no application asked for this truncate");
  }
  file->add_process_locks(request.get_thread_id());
  Status status;
  if (call.number != SYS_ftruncate &&
      may_follow_failed_write(file_system.get_kernel_cache(), attributes.layout.inode, size)) {
    status = co_await resize_without_loss(file_system, request, *file, size);
  } else {
    status = co_await file->truncate(size);
  }
  co_await file_system.get_fortran_guard().handle_failure(request.get_thread_id(), status);
  LDFS_CO_RETURN_IF_ERROR(status);
  request.reply_attributes(attributes, size);
  co_return OkStatus();
}

// Precedes the truncate of an open. If its lookup was shared, another node may have renamed or
// protected the file since then, and written to it. On ESTALE, the kernel repeats the open.
Task<Status> verify_shared_lookup(FileSystem& file_system, const FuseRequest& request,
                                  std::optional<RecentReplies::SharedLookup> lookup) {
  if (!lookup) co_return OkStatus();
  const StatusOr<LookupReply> entry = co_await file_system.get_namespace().look_up(
      file_system.make_context(request), lookup->location, /*follows_last_link=*/false);
  if (!entry.ok() && get_errno(entry.status()) != ENOENT) co_return entry.status();
  const auto get_identity = [](const Attributes& attributes) {
    return std::tuple(attributes.layout.inode, attributes.mode, attributes.uid, attributes.gid);
  };
  if (entry.ok() && get_identity(entry->attributes) == get_identity(lookup->attributes))
    co_return OkStatus();
  file_system.get_recent_replies().invalidate_lookups(lookup->location, lookup->request_time);
  co_return make_error(ESTALE, "{:?} has changed since the shared lookup of inode {}",
                       lookup->location.path, lookup->attributes.layout.inode);
}

// A file that has lost its last name passes, as on a local file system. The kernel repeats a call
// only once, so the opens of a name that is often replaced would otherwise fail.
Task<Status> verify_name_unless_unlinked(FileSystem& file_system, CallContext context,
                                         std::vector<PathSegment> path, TimePoint deadline) {
  NamespaceClient& names = file_system.get_namespace();
  context.timeout = deadline - file_system.get_clock().now();
  // They run concurrently, because a delayed truncate fails beside other writers.
  std::vector<Task<Status>> verifications;
  verifications.reserve(path.size());
  for (const auto& [location, inode] : path)
    verifications.push_back(
        verify_name(names, context, location, inode, /*follows_last_link=*/false));
  const std::vector<Status> statuses =
      co_await wait_for_all(file_system.get_clock(), std::move(verifications));
  Status status;
  for (const Status& result : statuses) status.Update(result);
  // The name can be that of an earlier call, so only the kernel's repetition may report its error.
  if (status.ok() || get_errno(status) == ETIMEDOUT) co_return status;
  context.timeout = deadline - file_system.get_clock().now();
  const StatusOr<LookupReply> entry = co_await names.look_up(context, {.base = path.back().inode});
  if (!entry.ok()) co_return get_errno(entry.status()) == ENOENT ? OkStatus() : entry.status();
  co_return entry->attributes.is_unlinked ? OkStatus() : make_status(ENOENT, get_message(status));
}

// The kernel runs a node's truncates of a file one at a time. So that their times do not add up,
// one of them serves all opens that have started before it.
Task<Status> truncate_for_open(FileSystem& file_system, FuseRequest& request, TruncatingOpen open,
                               std::optional<RecentReplies::SharedLookup> lookup,
                               std::vector<PathSegment> path) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(open.handle);
  OpenInode& inode = file->get_inode();
  const InodeId number = inode.attributes.layout.inode;
  // A lock, and the removal of these bits, depend on the caller.
  if (open.start_time < inode.open_truncate_time && inode.lock_process_ids.empty() &&
      (inode.attributes.mode & (S_ISUID | S_ISGID)) == 0) {
    request.reply_attributes(inode.attributes,
                             file_system.get_kernel_cache().get_last_size(number));
    co_return OkStatus();
  }
  LDFS_CO_RETURN_IF_ERROR(co_await verify_shared_lookup(file_system, request, std::move(lookup)));
  const TimePoint start_time = file_system.get_clock().now();
  file->add_process_locks(request.get_thread_id());
  LDFS_CO_RETURN_IF_ERROR(
      co_await truncate_by_name(file_system, request, *file, 0, std::move(path)));
  co_await file_system.try_update_modification_time(file);
  inode.open_truncate_time = start_time;
  request.reply_attributes(inode.attributes, /*size=*/0);
  co_return OkStatus();
}

Task<Status> truncate_inode(FileSystem& file_system, FuseRequest& request, InodeId inode,
                            uint64_t size) {
  const auto lookup = file_system.get_recent_replies().take_shared_lookup(request.get_thread_id());
  const auto path =
      file_system.get_path_walks().take_path({request.get_thread_id(), request.get_uid()}, inode);
  if (const auto open_inode = file_system.find_open_inode(inode); open_inode && size == 0) {
    if (const auto open = open_inode->truncating_opens.extract(request.get_thread_id()))
      co_return co_await truncate_for_open(file_system, request, open.mapped(), lookup, path);
  }
  // The OPEN request of O_RDONLY | O_TRUNC shows only the first flag.
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.check_opener(request, O_TRUNC));
  const auto opened =
      co_await file_system.open_file(request, {.base = inode}, {.can_write = true}, O_TRUNC);
  LDFS_CO_RETURN_IF_ERROR(request_new_lookup_if_deleted(opened.status()));
  const std::shared_ptr<OpenFile> file = file_system.get_file(opened->handle);
  absl::Cleanup remove_file = [&] { file_system.remove_file(opened->handle); };
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.check_write_exclusion(file->get_inode()));
  std::move(remove_file).Invoke();
  LDFS_CO_RETURN_IF_ERROR(co_await verify_shared_lookup(file_system, request, lookup));
  file->add_process_locks(request.get_thread_id());
  LDFS_CO_RETURN_IF_ERROR(co_await truncate_by_name(file_system, request, *file, size, path));
  co_await file_system.try_update_modification_time(file);
  request.reply_attributes(file->get_inode().attributes, size);
  co_return OkStatus();
}

bool is_change_by_path(const SystemCall& call) {
  // futimens() passes a null path. The other calls that take a path can get an empty one too, but
  // rarely do.
  return call.is_identified && call.number != SYS_fchmod && call.number != SYS_fchown &&
         (call.number != SYS_utimensat || call.arguments[1] != 0);
}

// The request of fchmod, fchown or futimens has no handle, so it depends on all locks of `inode`.
Task<Status> confirm_locks_for_change(FileSystem& file_system, pid_t thread_id, InodeId inode) {
  for (const std::shared_ptr<OpenFile>& file : file_system.find_locked_files(inode)) {
    if (file->are_locks_valid()) continue;
    if (is_change_by_path(co_await file_system.get_callers().read_system_call(thread_id))) break;
    LDFS_CO_RETURN_IF_ERROR(co_await file->confirm_locks());
  }
  co_return OkStatus();
}

Task<Status> change_attributes(FileSystem& file_system, FuseRequest& request, InodeId inode,
                               AttributeChanges changes) {
  NamespaceClient& names = file_system.get_namespace();
  const CallContext context = file_system.make_context(request);
  // Only the reply needs the size, so its query runs beside the change. But it must follow a change
  // of the time: it tells the servers of it, so that they order the writes of all nodes against it.
  const Future<uint64_t> queried_size(file_system.get_clock());
  TaskGroup query;
  const auto start_size_query = [&] {
    query.spawn(forward_result(try_query_size(file_system, context, inode), queried_size));
  };
  const bool is_query_deferred = changes.modification_time.has_value();
  if (!is_query_deferred) start_size_query();
  const pid_t thread_id = request.get_thread_id();
  LDFS_CO_RETURN_IF_ERROR(co_await confirm_locks_for_change(file_system, thread_id, inode));
  // The close would record the earlier writes, and so clear these bits.
  if (const auto open_inode = file_system.find_open_inode(inode);
      open_inode && open_inode->change_count != open_inode->marked_change_count &&
      (changes.mode.value_or(0) & (S_ISUID | S_ISGID)) != 0 && !changes.modification_time) {
    changes.modification_time = TimeChange{};
  }
  const auto attributes = co_await names.set_attributes(context, {.base = inode}, changes);
  LDFS_CO_RETURN_IF_ERROR(attributes.status());
  LDFS_CO_RETURN_IF_ERROR(co_await confirm_locks_for_change(file_system, thread_id, inode));
  if (const auto open_inode = file_system.find_open_inode(inode)) {
    open_inode->attributes = *attributes;
    // cp -p and tar set the time before they close the file, and closing must not replace it.
    if (changes.modification_time) open_inode->marked_change_count = open_inode->change_count;
  }
  uint64_t size = attributes->link_target.size();
  if (attributes->is_regular_file()) {
    if (is_query_deferred) start_size_query();
    size = co_await queried_size;
    KernelCache& cache = file_system.get_kernel_cache();
    co_await prepare_size_reply(cache, inode);
    size = std::max(size, cache.get_last_size(inode));
  }
  request.reply_attributes(*attributes, size);
  co_return OkStatus();
}

// Returns the attributes of an open inode, which fall back to the last known ones.
Task<LookupReply> look_up_open_inode(FileSystem& file_system, const FuseRequest& request,
                                     OpenInode& inode, bool is_size_query) {
  if (!is_size_query) {
    const StatusOr<LookupReply> entry = co_await file_system.try_look_up(
        file_system.make_context(request), inode.attributes.layout.inode);
    if (get_errno(entry.status()) == ENOENT) inode.attributes.is_unlinked = true;
    if (entry.ok()) inode.attributes = entry->attributes;
  }
  co_return LookupReply{.attributes = inode.attributes, .capability = inode.capability};
}

// Whether it is an open of a 32-bit program without O_LARGEFILE. The calls of x86-64 that have
// these numbers look up no path.
bool has_32_bit_offsets([[maybe_unused]] const SystemCall& call) {
#ifdef __x86_64__
  constexpr long kOpen = 5;
  constexpr long kOpenAt = 295;
  if (call.number == kOpen || call.number == kOpenAt)
    return (call.arguments[call.number == kOpen ? 1 : 2] & kLargeFileFlag) == 0;
#endif
  return false;
}

// Whether the kernel may use the size from a lookup of `call` without a further request. A truncate
// compares it with RLIMIT_FSIZE.
bool may_use_lookup_size(const SystemCall& call) {
  return !call.is_identified || call.number == SYS_truncate ||
         (call.number == SYS_statx && (call.arguments[2] & AT_STATX_DONT_SYNC) != 0);
}

// An older kernel would block the identification until an execve() has ended.
Task<SystemCall> identify_lookup(FileSystem& file_system, pid_t thread_id) {
  if (!file_system.get_kernel_cache().can_discard_replies()) co_return SystemCall{};
  co_return co_await file_system.get_callers().read_system_call(thread_id);
}

// The replies to the own calls must not bring an older mode back.
void update_open_inode(FileSystem& file_system, const Attributes& attributes) {
  if (const auto open_inode = file_system.find_open_inode(attributes.layout.inode))
    open_inode->attributes = attributes;
}

struct LookupResult {
  LookupReply entry;
  SystemCall call;  // It may be unidentified unless `entry` is a regular file or has several names.
};

// Asks a manager, unless one of the RecentReplies is valid.
Task<StatusOr<LookupResult>> look_up_entry(FileSystem& file_system, const FuseRequest& request,
                                           const Location& location) {
  RecentReplies& replies = file_system.get_recent_replies();
  const pid_t thread_id = request.get_thread_id();
  const CallContext context = file_system.make_context(request);
  const LookupRequest lookup{context.user, location};
  std::optional<SystemCall> call;
  if (replies.find_reply(lookup, thread_id, TimePoint::min()) != nullptr) {
    call = co_await identify_lookup(file_system, thread_id);
    const TimePoint start_time =
        co_await file_system.get_callers().read_open_start_time(thread_id, *call);
    if (const auto shared = replies.share_lookup(lookup, thread_id, start_time))
      co_return LookupResult{*shared, *call};
  }
  const TimePoint request_time = file_system.get_clock().now();
  const StatusOr<LookupReply> entry =
      co_await file_system.get_namespace().look_up(context, location, /*follows_last_link=*/false);
  if (get_errno(entry.status()) == ENOENT) replies.invalidate_lookups(location, request_time);
  LDFS_CO_RETURN_IF_ERROR(entry.status());
  const TimePoint reply_time = file_system.get_clock().now();
  replies.record_reply_time(thread_id, reply_time);
  update_open_inode(file_system, entry->attributes);
  const bool is_regular_file = entry->attributes.is_regular_file();
  if (!is_regular_file && entry->attributes.extra_link_count == 0) co_return LookupResult{*entry};
  if (!call) call = co_await identify_lookup(file_system, thread_id);
  if (is_regular_file && is_creating_open(*call))
    replies.add_reply(lookup, {*entry, request_time, reply_time});
  co_return LookupResult{*entry, *call};
}

Task<Status> reply_with_entry(FileSystem& file_system, FuseRequest& request, Location location,
                              const LookupResult& result) {
  const auto& [entry, call] = result;
  const InodeId inode = entry.attributes.layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  // The kernel would fail that open with EOVERFLOW, before its request.
  const bool refuses_sentinel = has_32_bit_offsets(call);
  if (refuses_sentinel) LDFS_CO_RETURN_IF_ERROR(co_await cache.prepare_32_bit_open(inode));
  StatusOr<uint64_t> size = cache.get_last_size(inode);
  if (!entry.attributes.is_regular_file() || refuses_sentinel || may_use_lookup_size(call) ||
      cache.needs_size_for_lookup(entry.attributes)) {
    size = co_await query_entry_size(file_system, entry);
  }
  file_system.get_path_walks().record_entry({request.get_thread_id(), request.get_uid()}, location,
                                            inode, entry.attributes.mode);
  request.reply_entry(entry.attributes, size.value_or(cache.get_last_size(inode)));
  if (refuses_sentinel) cache.record_32_bit_opener(inode);
  if (!size.ok()) cache.record_unknown_size(inode);
  file_system.get_recent_lookups().add_entry(std::move(location), entry);
  co_return OkStatus();
}

// The kernel asks for no permission before it adds a watch, whose events show a directory's names.
// Only the lookup can refuse that. A searchable directory may be a mere component of the path.
Task<Status> check_watch_permission(FileSystem& file_system, FuseRequest& request,
                                    const Attributes& attributes) {
  constexpr uint32_t kSearchBits = S_IXGRP | S_IXOTH;
  // An older kernel would block the identification until an execve() has ended.
  if (!attributes.is_directory() || request.get_uid() == 0 || request.get_uid() == attributes.uid ||
      (attributes.mode & kSearchBits) == kSearchBits ||
      !file_system.get_kernel_cache().can_discard_replies()) {
    co_return OkStatus();
  }
  const SystemCall call =
      co_await file_system.get_callers().read_system_call(request.get_thread_id());
  if (call.number != SYS_inotify_add_watch && call.number != SYS_fanotify_mark)
    co_return OkStatus();
  Status status;
  for (const int mask : {R_OK, X_OK}) {
    status = co_await serve_access(file_system, request, attributes.layout.inode, mask);
    if (get_errno(status) != EACCES) break;
  }
  co_return status;
}

Task<Status> serve_conditional_lookup(FileSystem& file_system, FuseRequest& request,
                                      Location location, InodeId inode) {
  const StatusOr<LookupResult> result = co_await look_up_entry(file_system, request, location);
  LDFS_CO_RETURN_IF_ERROR(result.status());
  const Attributes& attributes = result->entry.attributes;
  // The kernel would move a directory's only entry to the conditional name.
  if (attributes.layout.inode != inode || attributes.is_directory())
    co_return make_error(ENOENT, "{:?} is not the file with inode {}", location.path, inode);
  co_return co_await reply_with_entry(file_system, request, std::move(location), *result);
}

}  // namespace

Status request_new_lookup_if_deleted(const Status& status) {
  return get_errno(status) == ENOENT ? make_status(ESTALE, get_message(status)) : status;
}

Task<Status> truncate_by_name(FileSystem& file_system, const FuseRequest& request, OpenFile& file,
                              uint64_t size, std::vector<PathSegment> path) {
  IoOptions options;
  if (!path.empty()) {
    options.verify_name = [&](TimePoint deadline) {
      return verify_name_unless_unlinked(file_system, file_system.make_context(request), path,
                                         deadline);
    };
  }
  co_return request_new_lookup_if_deleted(co_await file.truncate(size, std::move(options)));
}

Task<Status> serve_lookup(FileSystem& file_system, FuseRequest& request, Location location) {
  if (auto condition = preload::decode_conditional_name(location.path)) {
    location.path = std::move(condition->name);
    co_return co_await serve_conditional_lookup(file_system, request, location, condition->inode);
  }
  if (OpenGrants::is_grant(location.path)) {
    const User user = file_system.make_context(request).user.value_or(User{request.get_uid()});
    const StatusOr<Attributes> granted =
        file_system.get_open_grants().present_grant(location.path, request.get_thread_id(), user);
    LDFS_CO_RETURN_IF_ERROR(granted.status());
    file_system.get_namespace().add_token(*granted);
    request.reply_entry(*granted,
                        file_system.get_kernel_cache().get_last_size(granted->layout.inode));
    co_return OkStatus();
  }
  const StatusOr<LookupResult> result = co_await look_up_entry(file_system, request, location);
  NodeAliases& aliases = file_system.get_node_aliases();
  if (!result.ok()) {
    aliases.remove_name(location);
    file_system.get_path_walks().record_failed_lookup(request.get_thread_id(), location);
  }
  LDFS_CO_RETURN_IF_ERROR(result.status());
  const Attributes& attributes = result->entry.attributes;
  LDFS_CO_RETURN_IF_ERROR(co_await check_watch_permission(file_system, request, attributes));
  const StatusOr<uint64_t> alias =
      co_await aliases.choose_alias(request.get_thread_id(), location, attributes, result->call);
  LDFS_CO_RETURN_IF_ERROR(alias.status());
  if (*alias != 0) {
    request.reply_alias(attributes, *alias);
    co_return OkStatus();
  }
  co_return co_await reply_with_entry(file_system, request, std::move(location), *result);
}

Task<Status> serve_getattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                           std::optional<uint64_t> handle) {
  const bool is_size_query = handle.has_value();
  SizeReporter& sizes = file_system.get_sizes();
  const Future<StatusOr<uint64_t>> early_size(file_system.get_clock());
  std::optional<Capability> early_capability;
  uint64_t early_allocated_bytes = kMaxFileSize;
  TaskGroup early_query;
  StatusOr<LookupReply> entry;
  if (const auto open_inode = file_system.find_open_inode(inode)) {
    if (KernelCache& cache = file_system.get_kernel_cache();
        cache.is_own_thread(request.get_thread_id())) {
      request.reply_attributes(open_inode->attributes, cache.get_last_size(inode));
      co_return OkStatus();
    }
    entry = co_await look_up_open_inode(file_system, request, *open_inode, is_size_query);
  } else {
    early_capability = file_system.get_recent_lookups().find_capability(inode);
    if (early_capability)
      early_query.spawn(forward_result(
          sizes.query_size(*early_capability, Duration::max(), &early_allocated_bytes),
          early_size));
    entry = co_await file_system.get_namespace().look_up(file_system.make_context(request),
                                                         {.base = inode});
    // A descriptor or a working directory can outlive its directory.
    const Attributes* directory = file_system.get_kernel_cache().find_directory(inode);
    if (get_errno(entry.status()) == ENOENT && directory != nullptr) {
      entry = LookupReply{.attributes = *directory};
      entry->attributes.is_unlinked = true;
    }
  }
  LDFS_CO_RETURN_IF_ERROR(request_new_lookup_if_deleted(entry.status()));
  StatusOr<uint64_t> size = entry->attributes.link_target.size();
  uint64_t allocated_bytes = kMaxFileSize;
  // An open in the meantime may have given the kernel a later size.
  if (early_capability && !file_system.find_open_inode(inode)) {
    size = co_await early_size;
    allocated_bytes = early_allocated_bytes;
  } else if (entry->attributes.is_regular_file()) {
    size = co_await (is_size_query
                         ? sizes.query_size_for_seek(entry->capability, request.get_thread_id())
                         : sizes.query_size(entry->capability, Duration::max(), &allocated_bytes));
  }
  if (get_errno(size.status()) != ENOENT && file_system.find_open_inode(inode)) {
    co_await file_system.get_fortran_guard().handle_failure(request.get_thread_id(), size.status());
  }
  LDFS_CO_RETURN_IF_ERROR(request_new_lookup_if_deleted(size.status()));
  if (handle) {
    const std::shared_ptr<OpenFile> file = file_system.get_file(*handle);
    file->add_process_locks(request.get_thread_id());
    LDFS_CO_RETURN_IF_ERROR(co_await file->confirm_locks());
  } else if (!file_system.get_kernel_cache().is_own_thread(request.get_thread_id())) {
    // The kernel may discard this reply, and during a fallocate even return its cached size. An own
    // query of a file that has been opened meanwhile would wait for itself here.
    co_await file_system.get_kernel_cache().refresh_size(inode);
  }
  request.reply_attributes(entry->attributes, *size, allocated_bytes);
  co_return OkStatus();
}

Task<Status> serve_setattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                           struct stat values, int field_mask, std::optional<uint64_t> handle) {
  request.mark_as_setattr();
  const auto open_inode = file_system.find_open_inode(inode);
  const bool is_announced =
      open_inode && open_inode->truncate_guard.consume_announcement(request.get_thread_id());
  // chown(path, -1, -1) changes nothing, so it needs no permission.
  if (field_mask == 0) {
    if (open_inode) co_return co_await serve_own_setattr(file_system, request, inode);
    co_return co_await serve_getattr(file_system, request, inode, /*handle=*/std::nullopt);
  }
  if ((field_mask & FUSE_SET_ATTR_SIZE) == 0) {
    co_return request_new_lookup_if_deleted(co_await change_attributes(
        file_system, request, inode, convert_changes(values, field_mask)));
  }
  if (!handle) {  // Also for O_TRUNC.
    const Status status = co_await truncate_inode(file_system, request, inode, values.st_size);
    if (status.ok()) co_return status;  // The reply has freed the request.
    co_await file_system.get_fortran_guard().handle_query_failure(request.get_thread_id(), status);
    co_return status;
  }
  co_return co_await truncate_descriptor(file_system, request, file_system.get_file(*handle),
                                         values.st_size, is_announced);
}

Task<Status> serve_link(FileSystem& file_system, FuseRequest& request, InodeId inode,
                        Location target) {
  const StatusOr<LookupReply> entry = co_await file_system.get_namespace().link_entry(
      file_system.make_context(request), {.base = inode}, target);
  LDFS_CO_RETURN_IF_ERROR(request_new_lookup_if_deleted(entry.status()));
  // A repetition after EINTR would fail with EEXIST.
  request.ignore_signals();
  file_system.get_node_aliases().add_name(target, entry->attributes);
  update_open_inode(file_system, entry->attributes);
  LookupResult result{*entry};
  if (entry->attributes.is_regular_file())
    result.call = co_await identify_lookup(file_system, request.get_thread_id());
  co_return co_await reply_with_entry(file_system, request, std::move(target), result);
}

Task<Status> serve_access(FileSystem& file_system, FuseRequest& request, InodeId inode, int mask) {
  co_return request_new_lookup_if_deleted(co_await file_system.get_namespace().check_access(
      file_system.make_context(request), {.base = inode}, mask));
}

Task<Status> serve_readlink(FileSystem& file_system, FuseRequest& request, InodeId inode) {
  const StatusOr<LookupReply> entry = co_await file_system.get_namespace().look_up(
      file_system.make_context(request), {.base = inode});
  if (entry.ok()) request.reply_data(Buffer::copy_from(entry->attributes.link_target));
  co_return request_new_lookup_if_deleted(entry.status());
}

Task<Status> serve_statfs(FileSystem& file_system, FuseRequest& request) {
  // The mount of an overlayfs sends this request for each of its layers.
  const SystemCall call =
      co_await file_system.get_callers().read_system_call(request.get_thread_id());
  if (call.number != SYS_statfs && call.number != SYS_fstatfs)
    file_system.get_kernel_cache().record_possible_overlay();
  request.reply_space(co_await file_system.get_space_cache().query_space());
  co_return OkStatus();
}

}  // namespace ldfs
