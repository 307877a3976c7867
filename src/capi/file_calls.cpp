#include <unistd.h>

#include "capi/handles.h"

namespace ldfs::capi {
namespace {

// O_TMPFILE includes O_DIRECTORY.
constexpr int kUnsupportedOpenFlags = O_PATH | O_TMPFILE;
constexpr Duration kCloseTimeout = 1s;

// The data is durable already, so closing succeeds while the managers are down.
Task<Status> close_file(Client& session, ldfs_file& file, Duration timeout) {
  Status status;
  if (file.write_time && file.file.capability.can_write) {
    status =
        (co_await session.get_namespace().mark_modified(file.file.capability, timeout,
                                                        /*clears_set_id=*/false, *file.write_time))
            .status();
  }
  co_await session.get_namespace().get_access_times().wait_for_update(
      std::exchange(file.access_time_reader, {}), timeout);
  file.file = {};
  if (get_errno(status) != ETIMEDOUT) co_await session.get_leases().flush_changes(timeout);
  co_return status;
}

int seek_file(ldfs_file* file, uint64_t offset, int whence, uint64_t* found_offset) {
  if (!found_offset)
    return report_null_argument(whence == SEEK_DATA ? "data_offset" : "hole_offset");
  const StatusOr<uint64_t> result =
      run_file_call(file, [&](Client& session, const IoOptions& options) {
        return session.seek(file->file, offset, whence, options);
      });
  if (result.ok()) *found_offset = *result;
  return report_status(result.status());
}

}  // namespace

extern "C" {

int ldfs_open(ldfs_client* client, const char* path, int flags, mode_t mode, ldfs_file** file) {
  return ldfs_open_striped(client, path, flags, mode, kDefaultStripeSize, file);
}

int ldfs_open_striped(ldfs_client* client, const char* path, int flags, mode_t mode,
                      uint32_t stripe_size, ldfs_file** file) {
  if (!path || !file) return report_null_argument("path and file");
  *file = nullptr;
  if ((flags & kUnsupportedOpenFlags) != 0) {
    return report_status(
        make_error(EINVAL, "cannot open {:?}: O_PATH, O_DIRECTORY and O_TMPFILE are not supported",
                   std::string_view(path)));
  }
  StatusOr<OpenParameters> parameters = make_open_parameters(flags, mode);
  if (!parameters.ok()) return report_status(parameters.status());
  parameters->stripe_size = stripe_size;
  const auto state = get_state(client);
  const Status status = state.ok() ? (*state)->lease_keeper.start() : state.status();
  if (!status.ok()) return report_status(status);
  const bool truncates = (flags & O_TRUNC) != 0;
  StatusOr<FileHandle> opened = run_call(client, [&](Client& session, Duration timeout) {
    return session.open_file({timeout}, {path}, *parameters, truncates);
  });
  if (!opened.ok()) return report_status(opened.status());
  opened->appends = (flags & O_APPEND) != 0;
  *file = new ldfs_file{{client->state}, std::move(*opened)};
  if (parameters->can_read && (flags & O_NOATIME) == 0)
    (*file)->access_time_reader = {(*file)->file.capability, (*file)->file.attributes};
  if (truncates) (*file)->write_time = (*state)->client.get_clock().now();
  return 0;
}

ssize_t ldfs_pwrite(ldfs_file* file, const void* buffer, size_t length, uint64_t offset) {
  if (!buffer && length > 0) return report_null_argument("buffer");
  const Status status = run_file_call(file, [&](Client& session, const IoOptions& options) {
    return run_change(
        session, *file,
        session.write(file->file, {static_cast<const char*>(buffer), length}, offset, options));
  });
  return status.ok() ? static_cast<ssize_t>(length) : report_status(status);
}

ssize_t ldfs_pread(ldfs_file* file, void* buffer, size_t length, uint64_t offset) {
  if (!buffer && length > 0) return report_null_argument("buffer");
  const StatusOr<size_t> size = run_file_call(file, [&](Client& session, const IoOptions& options) {
    session.get_namespace().get_access_times().record_read(file->access_time_reader);
    return session.read(file->file, {static_cast<char*>(buffer), length}, offset, options);
  });
  return size.ok() ? static_cast<ssize_t>(*size) : report_status(size.status());
}

int ldfs_ftruncate(ldfs_file* file, uint64_t size) {
  return report_status(run_file_call(file, [&](Client& session, const IoOptions& options) {
    return run_change(session, *file, session.truncate(file->file, size, options));
  }));
}

int ldfs_get_size(ldfs_file* file, uint64_t* size) {
  if (!size) return report_null_argument("size");
  const StatusOr<uint64_t> result =
      run_file_call(file, [&](Client& session, const IoOptions& options) {
        return session.get_size(file->file, options);
      });
  if (result.ok()) *size = *result;
  return report_status(result.status());
}

int ldfs_seek_data(ldfs_file* file, uint64_t offset, uint64_t* data_offset) {
  return seek_file(file, offset, SEEK_DATA, data_offset);
}

int ldfs_seek_hole(ldfs_file* file, uint64_t offset, uint64_t* hole_offset) {
  return seek_file(file, offset, SEEK_HOLE, hole_offset);
}

int ldfs_flock(ldfs_file* file, int operation) {
  const StatusOr<LockRequest> request = make_flock_request(operation);
  if (!request.ok()) return report_status(request.status());
  const Status status = run_call(file, [&](Client& session, Duration timeout) {
    if (request->mode != LockMode::kShared) {
      file->lock_loss.prepare_release(session.get_leases(), file->file.description->lock_keys,
                                      std::chrono::steady_clock::now());
    }
    return session.get_leases().set_lock(*file->file.description, *request, timeout);
  });
  return report_status(file ? add_context(status, fmt::format("flock {:?}", file->file.path))
                            : status);
}

int ldfs_close(ldfs_file* file) {
  if (!file) return report_status(get_state(file).status());
  // The child's copy of the client may be in the middle of another thread's change.
  if (file->is_inherited()) return 0;
  const std::unique_ptr<ldfs_file> owner(file);
  run_call(file, [&](Client& session, Duration timeout) {
    return close_file(session, *file, std::min(timeout, kCloseTimeout));
  }).IgnoreError();
  return 0;
}

}  // extern "C"
}  // namespace ldfs::capi
