#include "capi/handles.h"

namespace ldfs::capi {
namespace {

// O_TMPFILE includes O_DIRECTORY.
constexpr int kUnsupportedOpenFlags = O_APPEND | O_PATH | O_TMPFILE;
constexpr Duration kMarkModifiedTimeout = 1s;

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
    return report_status(make_error(
        EINVAL, "cannot open {:?}: O_APPEND, O_PATH, O_DIRECTORY and O_TMPFILE are not supported",
        std::string_view(path)));
  }
  StatusOr<OpenParameters> parameters = make_open_parameters(flags, mode);
  if (!parameters.ok()) return report_status(parameters.status());
  parameters->stripe_size = stripe_size;
  const bool truncates = (flags & O_TRUNC) != 0;
  StatusOr<FileHandle> opened = run_call(client, [&](Client& session, Duration timeout) {
    return session.open_file({timeout}, {path}, *parameters, truncates);
  });
  if (opened.ok()) *file = new ldfs_file{{client->state}, std::move(*opened), truncates};
  return report_status(opened.status());
}

ssize_t ldfs_pwrite(ldfs_file* file, const void* buffer, size_t length, uint64_t offset) {
  if (!buffer && length > 0) return report_null_argument("buffer");
  const Status status = run_call(file, [&](Client& session, Duration timeout) {
    file->is_modified = true;
    return session.write(file->file, {static_cast<const char*>(buffer), length}, offset, {timeout});
  });
  return status.ok() ? static_cast<ssize_t>(length) : report_status(status);
}

ssize_t ldfs_pread(ldfs_file* file, void* buffer, size_t length, uint64_t offset) {
  if (!buffer && length > 0) return report_null_argument("buffer");
  const StatusOr<size_t> size = run_call(file, [&](Client& session, Duration timeout) {
    return session.read(file->file, {static_cast<char*>(buffer), length}, offset, {timeout});
  });
  return size.ok() ? static_cast<ssize_t>(*size) : report_status(size.status());
}

int ldfs_ftruncate(ldfs_file* file, uint64_t size) {
  return report_status(run_call(file, [&](Client& session, Duration timeout) {
    file->is_modified = true;
    return session.truncate(file->file, size, {timeout});
  }));
}

int ldfs_get_size(ldfs_file* file, uint64_t* size) {
  if (!size) return report_null_argument("size");
  const StatusOr<uint64_t> result = run_call(file, [&](Client& session, Duration timeout) {
    return session.get_size(file->file, {timeout});
  });
  if (result.ok()) *size = *result;
  return report_status(result.status());
}

int ldfs_close(ldfs_file* file) {
  if (!file) return report_status(get_state(file).status());
  const std::unique_ptr<ldfs_file> owner(file);
  if (file->is_modified && file->file.capability.can_write) {
    // The data is durable already, so closing succeeds while the managers are down.
    run_call(file, [&](Client& session, Duration timeout) {
      return session.get_namespace().mark_modified(file->file.capability,
                                                   std::min(timeout, kMarkModifiedTimeout));
    }).IgnoreError();
  }
  return 0;
}

}  // extern "C"
}  // namespace ldfs::capi
