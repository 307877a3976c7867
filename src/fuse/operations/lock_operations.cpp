#include "fuse/operations/lock_operations.h"

#include "fuse/operations/file_operations.h"
#include "fuse/operations/page_operations.h"

namespace ldfs {
namespace {

// A blocking lock call has no timeout.
constexpr Duration kUnlimitedWait = std::chrono::years(10);

// ROMIO would take byte-range locks as permission to rewrite the gaps between its records.
StatusOr<LockMode> convert_lock(FileSystem& file_system, const FuseRequest& request,
                                const struct flock& lock) {
  if (lock.l_start != 0 || lock.l_len != 0) {
    return file_system.refuse_request(
        request, ENOLCK,
        fmt::format("a byte-range lock with l_start={} and l_len={}; both must be 0", lock.l_start,
                    lock.l_len));
  }
  if (lock.l_type == F_UNLCK) return LockMode::kUnlocked;
  return lock.l_type == F_RDLCK ? LockMode::kShared : LockMode::kExclusive;
}

uint64_t get_lock_owner(const FileSystem& file_system, const fuse_file_info& file) {
  return file_system.get_file(file.fh)->resolve_lock_owner(file.lock_owner);
}

// Sets `result` once the caller has got a fatal signal.
Task<> watch_caller(Clock& clock, FuseRequest& request, Future<Status> result) {
  constexpr Duration kPollInterval = 100ms;
  while (request.is_caller_alive()) co_await sleep_for(clock, kPollInterval);
  result.set_value(make_status(EINTR, "the caller got a fatal signal"));
}

// EINTR would deny a lock that has been granted, so only a fatal signal ends this.
Task<> refresh_mappings_after_lock(FileSystem& file_system, FuseRequest& request, InodeId inode) {
  request.ignore_signals();
  // Its error is ignored: without the servers, the mapping's page reads fail too.
  const Future<Status> result(file_system.get_clock());
  TaskGroup group;
  group.spawn(
      forward_result(refresh_mapped_file(file_system, file_system.find_open_inode(inode)), result));
  if (!result.is_ready()) group.spawn(watch_caller(file_system.get_clock(), request, result));
  (co_await result).IgnoreError();
}

Task<Status> set_lock(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                      LockRequest lock) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(handle);
  const bool blocks = lock.waits && lock.mode != LockMode::kUnlocked;
  if (blocks) request.interrupt_on_any_signal();
  // The upgrade of a flock lock releases it first.
  if (lock.mode == LockMode::kUnlocked ||
      (!lock.fcntl_owner && lock.mode == LockMode::kExclusive)) {
    file_system.prepare_unlock(handle, lock.fcntl_owner);
  }
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.get_leases().set_lock(
      file->get_description(), lock, blocks ? kUnlimitedWait : file_system.get_timeout()));
  file->get_inode().locking_handles.insert(handle);
  if (lock.fcntl_owner) {
    const LockKey key{file->get_capability().layout.inode, LockKind::kFcntl, *lock.fcntl_owner};
    file->get_inode().lock_process_ids[key] = read_process_id(request.get_thread_id());
    file->add_process_locks(request.get_thread_id());
  }
  if (lock.mode != LockMode::kUnlocked)
    co_await refresh_mappings_after_lock(file_system, request, file->get_layout().inode);
  co_return OkStatus();
}

}  // namespace

Task<Status> serve_flock(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                         int operation) {
  const StatusOr<LockRequest> lock = make_flock_request(operation);
  LDFS_CO_RETURN_IF_ERROR(lock.status());
  co_return co_await set_lock(file_system, request, handle, *lock);
}

Task<Status> serve_setlk(FileSystem& file_system, FuseRequest& request, fuse_file_info file,
                         struct flock lock, bool waits) {
  const StatusOr<LockMode> mode = convert_lock(file_system, request, lock);
  LDFS_CO_RETURN_IF_ERROR(mode.status());
  co_return co_await set_lock(file_system, request, file.fh,
                              {*mode, waits, get_lock_owner(file_system, file)});
}

Task<Status> serve_getlk(FileSystem& file_system, FuseRequest& request, fuse_file_info file,
                         struct flock lock) {
  const StatusOr<LockMode> mode = convert_lock(file_system, request, lock);
  LDFS_CO_RETURN_IF_ERROR(mode.status());
  const InodeId inode = file_system.get_file(file.fh)->get_capability().layout.inode;
  const StatusOr<LockMode> other_mode = co_await file_system.get_leases().test_lock(
      {inode, LockKind::kFcntl, get_lock_owner(file_system, file)}, file_system.get_timeout());
  LDFS_CO_RETURN_IF_ERROR(other_mode.status());
  lock.l_pid = 0;  // The holder may be on another node.
  lock.l_type = *other_mode == LockMode::kShared ? F_RDLCK : F_WRLCK;
  if (!are_conflicting(*mode, *other_mode)) lock.l_type = F_UNLCK;
  request.reply_lock(lock);
  co_return OkStatus();
}

Task<Status> serve_close(FileSystem& file_system, FuseRequest& request, fuse_file_info file) {
  const bool is_duplicate =
      file_system.get_file(file.fh)->take_duplicate_close(request.get_thread_id());
  const TimePoint start_time = file_system.get_clock().now();
  const Status status = co_await serve_flush(file_system, request, file.fh);
  const Duration timeout =
      file_system.has_waited_for_managers(start_time) ? 0s : file_system.get_timeout();
  // The kernel's owners are encrypted addresses, so 0 has no lock.
  const uint64_t lock_owner = is_duplicate ? 0 : get_lock_owner(file_system, file);
  file_system.prepare_unlock(file.fh, lock_owner);
  co_await file_system.get_leases().prepare_close(file_system.get_file(file.fh)->get_description(),
                                                  lock_owner, timeout);
  co_await file_system.get_kernel_cache().get_own_calls().record_close(file.fh,
                                                                       request.get_thread_id());
  co_return status;
}

}  // namespace ldfs
