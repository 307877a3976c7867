#include "fuse/operations/directory_operations.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include "fuse/operations/attribute_operations.h"
#include "preload/conditional_name.h"

namespace ldfs {
namespace {

// Also covers a failed or interrupted change, which may have been applied.
auto invalidate_lookups_on_exit(FileSystem& file_system, const Location& location) {
  return absl::Cleanup([&file_system, &location] {
    file_system.get_recent_replies().invalidate_lookups(location, file_system.get_clock().now());
  });
}

// For a request that removes or replaces the name `location`. The result must last until the reply.
auto start_removal(FileSystem& file_system, const FuseRequest& request, const Location& location) {
  UnfinishedRemovals& removals = file_system.get_kernel_cache().get_removals();
  const InodeId inode = file_system.get_node_aliases().find_inode(location);
  if (inode != 0 && !file_system.get_kernel_cache().find_directory(inode))
    removals.start_removal(inode, request.get_thread_id());
  return absl::Cleanup([&removals, inode] { removals.record_reply(inode); });
}

// After a removal, the kernel refuses all calls in the directory that it has looked up, even if
// another node has moved that one. Returns 0 for any other entry.
InodeId find_cached_directory(FileSystem& file_system, const Location& location) {
  const InodeId inode = file_system.get_node_aliases().find_inode(location);
  return file_system.get_kernel_cache().find_directory(inode) ? inode : 0;
}

// The kernel has just looked up both names.
std::optional<RenameVersions> find_rename_versions(FileSystem& file_system, const Location& source,
                                                   const Location& target) {
  const RecentLookups& lookups = file_system.get_recent_lookups();
  const NodeAliases& names = file_system.get_node_aliases();
  const RenameVersions versions{lookups.find_version(source), names.find_inode(target) == 0
                                                                  ? EntryVersion{}
                                                                  : lookups.find_version(target)};
  const auto is_known = [&](const Location& location, EntryVersion version) {
    return version.inode == names.find_inode(location) &&
           (version.inode == 0 || version.revision != 0);
  };
  if (versions.source.inode == 0 || !is_known(source, versions.source) ||
      !is_known(target, versions.target))
    return std::nullopt;
  return versions;
}

}  // namespace

Task<Status> serve_mkdir(FileSystem& file_system, FuseRequest& request, Location location,
                         mode_t mode) {
  const StatusOr<Attributes> attributes = co_await file_system.get_namespace().make_directory(
      file_system.make_context(request), location, mode);
  LDFS_CO_RETURN_IF_ERROR(attributes.status());
  file_system.get_node_aliases().add_name(location, *attributes);
  request.reply_entry(*attributes, /*size=*/0);
  co_return OkStatus();
}

// The kernel would open a FIFO or socket without a request, so nobody would check its permissions.
Task<Status> serve_mknod(FileSystem& file_system, FuseRequest& request, Location location,
                         mode_t mode) {
  if (!S_ISREG(mode)) co_return make_error(EPERM, "mknod mode {:#o} is not a regular file", mode);
  const StatusOr<OpenReply> created = co_await file_system.get_namespace().open_file(
      file_system.make_context(request), location,
      {.creates = true, .is_exclusive = true, .mode = mode});
  LDFS_CO_RETURN_IF_ERROR(created.status());
  file_system.get_node_aliases().add_name(location, created->attributes);
  request.reply_entry(created->attributes, /*size=*/0);
  co_return OkStatus();
}

Task<Status> serve_symlink(FileSystem& file_system, FuseRequest& request, Location location,
                           std::string link_target) {
  const StatusOr<Attributes> attributes = co_await file_system.get_namespace().make_symbolic_link(
      file_system.make_context(request), location, std::move(link_target));
  LDFS_CO_RETURN_IF_ERROR(attributes.status());
  file_system.get_node_aliases().add_name(location, *attributes);
  request.reply_entry(*attributes, attributes->link_target.size());
  co_return OkStatus();
}

Task<Status> serve_unlink(FileSystem& file_system, FuseRequest& request, Location location) {
  // flang deletes a file whose open has failed, and PnetCDF does so before it creates one.
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.check_opener(request, O_WRONLY));
  const auto condition = preload::decode_conditional_name(location.path);
  if (condition) location.path = condition->name;
  const EntryVersion version = file_system.get_recent_lookups().find_version(location);
  const auto invalidation = invalidate_lookups_on_exit(file_system, location);
  const auto removal = start_removal(file_system, request, location);
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.get_namespace().unlink_file(
      file_system.make_context(request), location, version, condition ? condition->inode : 0));
  // The kernel drops only the name that it was given.
  if (!condition) file_system.get_node_aliases().remove_name(location);
  co_return OkStatus();
}

Task<Status> serve_rmdir(FileSystem& file_system, FuseRequest& request, Location location) {
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.get_namespace().remove_directory(
      file_system.make_context(request), location, find_cached_directory(file_system, location)));
  file_system.get_node_aliases().remove_name(location);
  co_return OkStatus();
}

Task<Status> serve_rename(FileSystem& file_system, FuseRequest& request, Location source,
                          Location target, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE) {
    co_return make_error(EINVAL, "rename flags {:#x} are not supported", flags);
  }
  const auto source_invalidation = invalidate_lookups_on_exit(file_system, source);
  const auto target_invalidation = invalidate_lookups_on_exit(file_system, target);
  const auto removal = start_removal(file_system, request, target);
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.get_namespace().rename_entry(
      file_system.make_context(request), source, target, flags == 0,
      find_cached_directory(file_system, target),
      find_rename_versions(file_system, source, target)));
  file_system.get_node_aliases().record_rename(source, target);
  co_return OkStatus();
}

Task<Status> serve_opendir(FileSystem& file_system, FuseRequest& request, InodeId inode) {
  LDFS_CO_RETURN_IF_ERROR(co_await serve_access(file_system, request, inode, R_OK));
  const uint64_t handle = file_system.add_directory(file_system.make_context(request), inode);
  if (!request.reply_open(handle, /*has_direct_io=*/false)) file_system.remove_directory(handle);
  co_return OkStatus();
}

Task<Status> serve_readdir(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                           off_t offset, size_t max_size) {
  const auto entries = co_await file_system.get_directory(handle).read_entries(offset);
  LDFS_CO_RETURN_IF_ERROR(entries.status());
  std::string buffer;
  for (const ListedEntry& entry : *entries) {
    if (!request.append_directory_entry(buffer, max_size, entry,
                                        static_cast<off_t>(entry.next_position)))
      break;
  }
  request.reply_data(Buffer::copy_from(buffer));
  co_return OkStatus();
}

}  // namespace ldfs
