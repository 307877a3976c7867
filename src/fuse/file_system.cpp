#include "fuse/file_system.h"

#include <fcntl.h>

#include "common/log.h"
#include "common/units.h"
#include "config/job_name.h"
#include "fuse/compatibility/caller.h"
#include "preload/mpi_environment.h"

namespace ldfs {
namespace {

// An optional call waits long enough for a failover between managers. After one has timed out,
// those of the next kOutageDuration wait only briefly.
constexpr Duration kOptionalCallTimeout = 3s;
constexpr Duration kOptionalCallTimeoutInOutage = 100ms;
constexpr Duration kOutageDuration = 30s;
// The kernel releases a handle in the background, after close() or exit().
constexpr Duration kMaxReleaseDelay = 500ms;

}  // namespace

FileSystem::FileSystem(EventLoop& loop, ClientPool& clients, const ClientConfig& config, int device,
                       std::string mount_point)
    : clock_(loop.get_runtime().clock),
      clients_(clients),
      device_(device),
      role_(config.credential.identity.role),
      timeout_(config.timeout),
      callers_(loop, device, mount_point),
      kernel_cache_(loop, callers_, device, mount_point),
      fortran_guard_(loop, device),
      mpi_rank_guard_(loop, device, callers_),
      splice_guard_(loop, device, std::move(mount_point)),
      client_(clients.get_main_client()),
      sizes_(clock_, client_, kernel_cache_, timeout_),
      space_cache_(clock_, get_namespace().get_channel()),
      preload_regions_(loop),
      open_grants_(clock_, config.credential.secret) {
  get_namespace().retain_tokens([this](InodeId inode) {
    return kernel_cache_.has_reference(inode) || kernel_cache_.find_directory(inode) != nullptr;
  });
}

CallContext FileSystem::make_context(const FuseRequest& request) const {
  if (role_ == Role::kUser) return {timeout_, std::nullopt, request.get_umask()};
  return {timeout_, request.read_user(), request.get_umask()};
}

Task<> FileSystem::shut_down() {
  clients_.get_threads().revoke_early_replies();
  operations_.cancel_all();
  preload_regions_.detach_processes();
  co_await get_leases().end_lease();
  co_await kernel_cache_.stop_notifications();
}

Task<Status> FileSystem::check_opener(const FuseRequest& request, int flags) {
  if (!preload::can_open_change_file(flags)) co_return OkStatus();
  // This outlasts a page fault of the caller's process that times out.
  const Status status = co_await mpi_rank_guard_.check_writer(
      request.get_thread_id(), timeout_ + CallerReader::kReadTimeout);
  co_return status.ok() ? status : refuse_request(request, get_errno(status), get_message(status));
}

// A program that opens many small files would otherwise read its environment for each of them.
Task<std::string> FileSystem::read_job_name(pid_t thread_id, uint32_t process_id) {
  if (last_job_.process_id != process_id || clock_.now() >= last_job_.expiry_time) {
    const std::string environment =
        (co_await callers_.read_file(thread_id, "environ")).value_or("");
    last_job_ = {process_id, clock_.now() + kJobNameLifetime, find_job_name([&](const char* name) {
                   return find_variable(environment, name).value_or("");
                 })};
  }
  co_return last_job_.name;
}

Task<StatusOr<RecentReplies::Entry<OpenReply>>> FileSystem::request_open(const FuseRequest& request,
                                                                         Location location,
                                                                         OpenParameters parameters,
                                                                         SystemCall call) {
  const pid_t thread_id = request.get_thread_id();
  const CallContext context = make_context(request);
  const OpenRequest open{{}, context.user, location, parameters};
  if (is_creating_open(call) &&
      recent_replies_.find_reply(open, thread_id, TimePoint::min()) != nullptr) {
    const TimePoint start_time = co_await callers_.read_open_start_time(thread_id, call);
    if (const auto* recent = recent_replies_.find_reply(open, thread_id, start_time))
      co_return *recent;
  }
  const TimePoint request_time = clock_.now();
  if (parameters.creates)
    LDFS_CO_RETURN_IF_ERROR(co_await get_leases().check_open_limits(request_time + timeout_));
  const StatusOr<OpenReply> opened =
      co_await get_namespace().open_file(context, std::move(location), parameters);
  LDFS_CO_RETURN_IF_ERROR(opened.status());
  const RecentReplies::Entry<OpenReply> entry{*opened, request_time, clock_.now()};
  if (is_creating_open(call)) recent_replies_.add_reply(open, entry);
  co_return entry;
}

Task<StatusOr<OpenResult>> FileSystem::open_file(const FuseRequest& request, Location location,
                                                 OpenParameters parameters, int flags,
                                                 SystemCall call) {
  TimePoint start_time = clock_.now();
  OpenReply opened;
  const std::optional<OpenReply> granted =
      open_grants_.redeem_grant(request.get_thread_id(), request.get_uid(), location, parameters);
  if (granted) {
    opened = *granted;
    // So the node's ranks share their fence queries.
    start_time = std::max(open_grants_.get_first_redemption_time(), start_time - timeout_ / 2);
  } else {
    auto entry = co_await request_open(request, std::move(location), parameters, call);
    LDFS_CO_RETURN_IF_ERROR(entry.status());
    opened = std::move(entry->reply);
    start_time = entry->request_time;
  }
  const uint32_t process_id = read_process_id(request.get_thread_id());
  if (parameters.can_write) opened.capability.opener_pid = process_id;
  opened.capability.job_name = co_await read_job_name(request.get_thread_id(), process_id);
  StatusOr<OpenResult> result = co_await add_file(opened, start_time, (flags & O_TRUNC) != 0);
  if (!result.ok()) co_return result;
  result->is_granted = granted.has_value();
  if (!granted) result->request_time = start_time;
  get_file(result->handle)->set_opener_process_id(static_cast<pid_t>(process_id));
  if (parameters.can_read && (flags & O_NOATIME) == 0)
    get_file(result->handle)->enable_access_times();
  const Capability& capability = result->capability;
  kernel_cache_.record_open(
      capability.layout.inode, result->handle,
      {.can_read = capability.can_read,
       .can_write = capability.can_write,
       .appends = (flags & O_APPEND) != 0,
       .has_size_limit = capability.can_write && has_file_size_limit(request.get_thread_id())});
  if (parameters.can_write && request.get_uid() != 0) {
    get_file(result->handle)->get_inode().has_unprivileged_writer = true;
  }
  co_return result;
}

Task<StatusOr<OpenResult>> FileSystem::add_file(OpenReply opened, TimePoint start_time,
                                                bool truncates) {
  const StatusOr<FileHandle> file =
      co_await client_.finish_open(opened, start_time, timeout_, truncates);
  // On ESTALE the kernel looks the path up again.
  if (get_errno(file.status()) == ENOENT) co_return make_status(ESTALE, get_message(file.status()));
  LDFS_CO_RETURN_IF_ERROR(file.status());
  std::shared_ptr<OpenInode>& inode = open_inodes_[opened.attributes.layout.inode];
  if (!inode) inode = std::make_shared<OpenInode>(opened.attributes, opened.capability);
  ++inode->handle_count;
  inode->is_created = opened.is_created;
  files_.emplace(next_handle_, std::make_shared<OpenFile>(
                                   MountContext{clock_, clients_, kernel_cache_, device_, timeout_},
                                   *file, inode));
  co_return OpenResult{std::move(opened), next_handle_++};
}

Task<Status> FileSystem::check_write_exclusion(const OpenInode& inode) {
  const InodeId number = inode.attributes.layout.inode;
  for (Duration delay = 1ms; !inode.executing_handles.empty() && kernel_cache_.has_writer(number);
       delay *= 2) {
    if (delay > kMaxReleaseDelay)
      co_return make_error(ETXTBSY, "inode {} would be both executed and written", number);
    co_await sleep_for(clock_, delay);
  }
  co_return OkStatus();
}

uint64_t FileSystem::add_mapping_handle(uint64_t handle) {
  const std::shared_ptr<OpenFile> file = get_file(handle);
  ++file->get_inode().handle_count;
  ++file->get_inode().mapping_handle_count;
  mapped_handles_.insert(handle);
  return files_.emplace(kMappingHandleBase + next_handle_++, file).first->first;
}

void FileSystem::remove_file(uint64_t handle) {
  OpenInode& inode = get_file(handle)->get_inode();
  std::erase_if(inode.announced_mappings,
                [&](const auto& entry) { return entry.second == handle; });
  if (is_mapping_handle(handle)) --inode.mapping_handle_count;
  inode.executing_handles.erase(handle);
  absl::erase_if(inode.truncating_opens,
                 [&](const auto& entry) { return entry.second.handle == handle; });
  inode.locking_handles.erase(handle);
  kernel_cache_.get_own_calls().remove_handle(handle);
  if (mapped_handles_.erase(handle) != 0) get_file(handle)->retire_lock_owners();
  if (--inode.handle_count == 0) {
    kernel_cache_.record_last_release(inode.attributes.layout.inode);
    splice_guard_.remove_inode(inode.attributes.layout.inode);
    open_inodes_.erase(inode.attributes.layout.inode);
  } else {
    kernel_cache_.record_release(inode.attributes.layout.inode, handle);
  }
  files_.erase(handle);
}

std::shared_ptr<OpenInode> FileSystem::find_open_inode(InodeId inode) const {
  const auto found = open_inodes_.find(inode);
  return found == open_inodes_.end() ? nullptr : found->second;
}

void FileSystem::prepare_unlock(uint64_t handle, std::optional<uint64_t> fcntl_owner) {
  const std::shared_ptr<OpenFile> file = get_file(handle);
  const LockKey key{file->get_capability().layout.inode,
                    fcntl_owner ? LockKind::kFcntl : LockKind::kFlock,
                    fcntl_owner.value_or(file->get_description().number)};
  const LockClient& locks = get_leases().get_locks();
  if (!locks.has_lock(key) || locks.are_locks_valid({key})) return;
  for (const auto& entry : files_) entry.second->prepare_unlock(key);
}

std::vector<std::shared_ptr<OpenFile>> FileSystem::find_locked_files(InodeId inode) const {
  std::vector<std::shared_ptr<OpenFile>> files;
  const std::shared_ptr<OpenInode> open_inode = find_open_inode(inode);
  if (!open_inode) return files;
  for (const uint64_t handle : open_inode->locking_handles) files.push_back(get_file(handle));
  return files;
}

uint64_t FileSystem::add_directory(CallContext context, InodeId inode) {
  directories_.emplace(
      next_handle_, std::make_unique<DirectoryStream>(get_namespace(), std::move(context), inode));
  return next_handle_++;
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
  const Duration timeout = get_optional_call_timeout();
  const StatusOr<Attributes> attributes = co_await get_namespace().mark_modified(
      file->get_capability(), timeout, inode.has_unprivileged_writer, inode.change_time);
  record_optional_call(attributes.status());
  if (get_errno(attributes.status()) == ETIMEDOUT) {
    log_warning("the managers did not confirm a modification time within {}",
                format_duration(timeout));
  }
  // The next call repeats a failed update, because the servers' reports can miss a write.
  if (!attributes.ok()) co_return;
  inode.attributes = *attributes;
  inode.marked_change_count = std::max(inode.marked_change_count, change_count);
}

Status FileSystem::refuse_request(const FuseRequest& request, int error_number,
                                  const std::string& reason) {
  if (should_log_refusal(error_number))
    log_warning("thread {}: refused {}", request.get_thread_id(), reason);
  return make_status(error_number, reason);
}

void FileSystem::log_unknown_groups(const FuseRequest& request, const Status& status) {
  const int error_number = get_errno(status);
  if (request.get_groups_status().ok() || (error_number != EACCES && error_number != EPERM) ||
      !should_log_refusal(EACCES)) {
    return;
  }
  log_warning(
      "{}; the caller's supplementary groups are unknown ({}); run the mount in the host's pid "
      "namespace, and with CAP_SYS_PTRACE if /proc has the option hidepid",
      get_message(status), get_message(request.get_groups_status()));
}

bool FileSystem::should_log_refusal(int error_number) {
  TimePoint& next_time =
      next_refusal_log_times_.try_emplace(error_number, TimePoint::min()).first->second;
  if (clock_.now() < next_time) return false;
  next_time = clock_.now() + 1s;
  return true;
}

bool FileSystem::has_waited_for_managers(TimePoint start_time) const {
  const TimePoint now = clock_.now();
  return now < managers_presumed_down_until_ && now - start_time >= kOptionalCallTimeout;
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
