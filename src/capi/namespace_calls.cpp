#include "capi/handles.h"
#include "client/metadata/path_status.h"

struct ldfs_directory : ldfs::capi::Handle {
  std::string path;  // For error messages.
  ldfs::Location location;
  ldfs::ReadDirectoryReply page;
  size_t next_index = 0;
};

namespace ldfs::capi {
namespace {

constexpr Duration kOptionalLookupTimeout = 3s;

static_assert(sizeof(ldfs_directory_entry::name) == kMaxNameLength + 1);

int report_path_status(const Status& status, std::string_view verb, std::string_view path) {
  return report_status(add_context(status, fmt::format("cannot {} {:?}", verb, path)));
}

ldfs_attributes convert_status(const Attributes& attributes, uint64_t size) {
  return {.inode = attributes.layout.inode,
          .size = size,
          .mode = attributes.mode,
          .uid = attributes.uid,
          .gid = attributes.gid,
          .stripe_size = attributes.is_regular_file() ? attributes.layout.stripe_size : 0,
          .access_time_ns = attributes.access_time.count(),
          .modification_time_ns = attributes.modification_time.count(),
          .change_time_ns = attributes.change_time.count()};
}

Task<StatusOr<ldfs_attributes>> read_path_attributes(Client& session, Duration timeout,
                                                     std::string path, bool follows_last_link) {
  const auto status =
      co_await query_path_status(session, {timeout}, std::move(path), follows_last_link);
  LDFS_CO_RETURN_IF_ERROR(status.status());
  LDFS_CO_RETURN_IF_ERROR(status->size.status());
  co_return convert_status(status->attributes, *status->size);
}

// An open file needs neither a manager nor access to its path, so this falls back to the last
// known attributes.
Task<StatusOr<ldfs_attributes>> read_file_attributes(Client& session, IoOptions options,
                                                     FileHandle& file) {
  const TimePoint deadline = session.get_clock().now() + options.timeout;
  const auto entry = co_await session.get_namespace().look_up(
      {std::min(options.timeout / 2, kOptionalLookupTimeout)},
      {.base = file.capability.layout.inode, .base_token = file.attributes.token});
  if (entry.ok()) file.attributes = entry->attributes;
  options.timeout = deadline - session.get_clock().now();
  const auto size = co_await session.get_size(file, std::move(options));
  LDFS_CO_RETURN_IF_ERROR(size.status());
  co_return convert_status(file.attributes, *size);
}

Task<Status> change_mode(Client& session, Duration timeout, std::string path, mode_t mode) {
  co_return (co_await session.get_namespace().set_attributes({timeout}, {path}, {.mode = mode}))
      .status();
}

int stat_path(ldfs_client* client, const char* path, ldfs_attributes* attributes,
              bool follows_last_link) {
  if (!path || !attributes) return report_null_argument("path and attributes");
  const auto result = run_call(client, [&](Client& session, Duration timeout) {
    return read_path_attributes(session, timeout, path, follows_last_link);
  });
  if (result.ok()) *attributes = *result;
  return report_path_status(result.status(), "stat", path);
}

Status read_next_page(ldfs_directory& directory) {
  const std::vector<DirectoryEntry>& entries = directory.page.entries;
  auto page = run_call(&directory, [&](Client& session, Duration timeout) {
    return session.get_namespace().read_directory({timeout}, directory.location,
                                                  entries.empty() ? "" : entries.back().name);
  });
  LDFS_RETURN_IF_ERROR(page.status());
  directory.page = *std::move(page);
  directory.next_index = 0;
  return OkStatus();
}

}  // namespace

extern "C" {

int ldfs_stat(ldfs_client* client, const char* path, ldfs_attributes* attributes) {
  return stat_path(client, path, attributes, /*follows_last_link=*/true);
}

int ldfs_lstat(ldfs_client* client, const char* path, ldfs_attributes* attributes) {
  return stat_path(client, path, attributes, /*follows_last_link=*/false);
}

int ldfs_fstat(ldfs_file* file, ldfs_attributes* attributes) {
  if (!attributes) return report_null_argument("attributes");
  const auto result = run_file_call(file, [&](Client& session, const IoOptions& options) {
    return read_file_attributes(session, options, file->file);
  });
  if (result.ok()) *attributes = *result;
  return report_path_status(result.status(), "stat", file ? file->file.path : "");
}

int ldfs_chmod(ldfs_client* client, const char* path, mode_t mode) {
  if (!path) return report_null_argument("path");
  const auto result = run_call(client, [&](Client& session, Duration timeout) {
    return change_mode(session, timeout, path, mode);
  });
  return report_path_status(result, "change the mode of", path);
}

int ldfs_unlink(ldfs_client* client, const char* path) {
  if (!path) return report_null_argument("path");
  const Status status = run_call(client, [&](Client& session, Duration timeout) {
    return session.get_namespace().unlink_file({timeout}, {path});
  });
  return report_path_status(status, "unlink", path);
}

int ldfs_rename(ldfs_client* client, const char* old_path, const char* new_path) {
  if (!old_path || !new_path) return report_null_argument("old_path and new_path");
  const Status status = run_call(client, [&](Client& session, Duration timeout) {
    return session.get_namespace().rename_entry({timeout}, {old_path}, {new_path});
  });
  return report_path_status(status, fmt::format("rename {:?} to", std::string_view(old_path)),
                            new_path);
}

int ldfs_mkdir(ldfs_client* client, const char* path, mode_t mode) {
  if (!path) return report_null_argument("path");
  const auto result = run_call(client, [&](Client& session, Duration timeout) {
    return session.get_namespace().make_directory({timeout}, {path}, mode);
  });
  return report_path_status(result.status(), "create directory", path);
}

int ldfs_rmdir(ldfs_client* client, const char* path) {
  if (!path) return report_null_argument("path");
  const Status status = run_call(client, [&](Client& session, Duration timeout) {
    return session.get_namespace().remove_directory({timeout}, {path});
  });
  return report_path_status(status, "remove directory", path);
}

int ldfs_opendir(ldfs_client* client, const char* path, ldfs_directory** directory) {
  if (!path || !directory) return report_null_argument("path and directory");
  *directory = nullptr;
  const auto entry = run_call(client, [&](Client& session, Duration timeout) {
    return session.get_namespace().look_up({timeout}, {path});
  });
  if (!entry.ok()) return report_path_status(entry.status(), "open directory", path);
  auto opened = std::make_unique<ldfs_directory>(
      Handle{client->state}, path,
      Location{.base = entry->attributes.layout.inode, .base_token = entry->attributes.token});
  const Status status = read_next_page(*opened);
  if (status.ok()) *directory = opened.release();
  return report_path_status(status, "open directory", path);
}

int ldfs_readdir(ldfs_directory* directory, ldfs_directory_entry* entry) {
  if (!entry) return report_null_argument("entry");
  if (const auto state = get_state(directory); !state.ok()) return report_status(state.status());
  while (directory->next_index == directory->page.entries.size()) {
    if (!directory->page.has_more) return 0;
    const Status status = read_next_page(*directory);
    if (!status.ok()) return report_path_status(status, "read directory", directory->path);
  }
  const auto& [name, attributes] = directory->page.entries[directory->next_index++];
  *entry = {attributes.layout.inode, attributes.mode};
  name.copy(entry->name, kMaxNameLength);
  return 1;
}

int ldfs_closedir(ldfs_directory* directory) {
  if (!directory) return report_status(get_state(directory).status());
  delete directory;
  return 0;
}

}  // extern "C"
}  // namespace ldfs::capi
