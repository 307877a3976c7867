// mkdir, mv, rm and truncate.
#include <filesystem>

#include "cli/commands.h"
#include "cli/file/file_session.h"

namespace ldfs::cli {
namespace {

struct MkdirArguments {
  std::vector<std::string> paths;
  bool creates_parents = false;
};

struct MoveArguments {
  std::string source;
  std::string target;
  bool keeps_target = false;
};

struct RemoveArguments {
  std::vector<std::string> paths;
  bool is_recursive = false;
  bool ignores_missing = false;
};

struct TruncateArguments {
  std::string path;
  uint64_t size = 0;
};

Task<Status> make_directory(const FileSession& session, std::string path, bool may_exist) {
  const auto created = co_await session.names.make_directory(session.context, {path}, ACCESSPERMS);
  if (may_exist && get_errno(created.status()) == EEXIST) {
    const auto entry = co_await session.names.look_up(session.context, {path});
    if (entry.ok() && entry->attributes.is_directory()) co_return OkStatus();
  }
  co_return add_path_context(created.status(), path);
}

Task<Status> make_directories(const FileSession& session, const MkdirArguments& arguments) {
  for (const std::string& path : arguments.paths) {
    for (size_t end = path.find('/', 1); arguments.creates_parents && end != std::string::npos;
         end = path.find('/', end + 1)) {
      LDFS_CO_RETURN_IF_ERROR(
          co_await make_directory(session, path.substr(0, end), /*may_exist=*/true));
    }
    LDFS_CO_RETURN_IF_ERROR(co_await make_directory(session, path, arguments.creates_parents));
  }
  co_return OkStatus();
}

Task<Status> move_entry(const FileSession& session, const MoveArguments& arguments) {
  const auto target = co_await resolve_target_path(session, arguments.source, arguments.target);
  if (!target.ok()) co_return target.status();
  co_return co_await session.names.rename_entry(session.context, {arguments.source}, {*target},
                                                !arguments.keeps_target);
}

// Children are addressed through their directory's inode, so that replacing a directory with a
// symbolic link meanwhile cannot redirect the removal.
Task<Status> remove_tree(const FileSession& session, Location location, Attributes attributes) {
  if (!attributes.is_directory()) {
    co_return co_await session.names.unlink_file(session.context, location);
  }
  const InodeId inode = attributes.layout.inode;
  const auto children = co_await read_whole_directory(
      session.names, session.context, {.base = inode, .base_token = attributes.token});
  if (!children.ok()) co_return children.status();
  for (const DirectoryEntry& child : *children) {
    const Status status =
        co_await remove_tree(session, {child.name, inode, attributes.token}, child.attributes);
    if (get_errno(status) == ENOENT) continue;
    LDFS_CO_RETURN_IF_ERROR(add_context(status, fmt::format("in {:?}", location.path)));
  }
  co_return co_await session.names.remove_directory(session.context, location);
}

Task<Status> remove_path(const FileSession& session, std::string path, bool is_recursive) {
  // A trailing slash would follow a symbolic link.
  const Location location{path.substr(0, path.find_last_not_of('/') + 1)};
  const std::string name = std::filesystem::path(location.path).filename();
  if (name.empty() || name == "." || name == "..") {
    co_return make_error(EINVAL, "cannot remove {:?}: the path must end in a name", path);
  }
  const auto entry =
      co_await session.names.look_up(session.context, location, /*follows_last_link=*/false);
  if (!entry.ok()) co_return entry.status();
  if (!entry->attributes.is_directory()) {
    co_return co_await session.names.unlink_file(session.context, {path}, entry->get_version());
  }
  if (is_recursive) co_return co_await remove_tree(session, location, entry->attributes);
  co_return co_await session.names.remove_directory(session.context, location);
}

Task<Status> remove_paths(const FileSession& session, const RemoveArguments& arguments) {
  for (const std::string& path : arguments.paths) {
    const Status status = co_await remove_path(session, path, arguments.is_recursive);
    if (arguments.ignores_missing && get_errno(status) == ENOENT) continue;
    LDFS_CO_RETURN_IF_ERROR(add_path_context(status, path));
  }
  co_return OkStatus();
}

Task<Status> truncate_file(const FileSession& session, const TruncateArguments& arguments) {
  const auto file =
      co_await session.client.truncate_path(session.context, {arguments.path}, arguments.size);
  if (!file.ok()) co_return file.status();
  co_return (co_await session.names.mark_modified(file->capability, session.context.timeout))
      .status();
}

}  // namespace

void add_modification_commands(Command root) {
  Command mkdir = root.add_command("mkdir", "Create directories", "ldfs mkdir -p /climate/run-7");
  auto& mkdir_arguments = set_file_action(mkdir, make_directories);
  mkdir.add_option("PATH", &mkdir_arguments.paths, "The directories").set_required();
  mkdir.add_flag("-p,--parents", &mkdir_arguments.creates_parents,
                 "Create missing parents, and accept an existing directory");

  Command move = root.add_command("mv", "Rename a file or directory atomically",
                                  "ldfs mv /state.partial /state");
  auto& move_arguments = set_file_action(move, move_entry);
  move.add_option("SOURCE", &move_arguments.source, "The current path").set_required();
  move.add_option("TARGET", &move_arguments.target, "The new path, or its directory")
      .set_required();
  move.add_flag("-n,--no-clobber", &move_arguments.keeps_target, "Fail if the new path exists");

  Command remove = root.add_command("rm", "Remove files or empty directories",
                                    "ldfs rm /state-41 /state-42\nldfs rm -r /run-6");
  auto& remove_arguments = set_file_action(remove, remove_paths);
  remove.add_option("PATH", &remove_arguments.paths, "The entries to remove").set_required();
  remove.add_flag("-r,--recursive", &remove_arguments.is_recursive,
                  "Remove directories with their contents");
  remove.add_flag("-f,--force", &remove_arguments.ignores_missing, "Accept a missing path");

  Command truncate = root.add_command("truncate", "Shrink a file, or extend it with zeros",
                                      "ldfs truncate /state 4GiB");
  auto& truncate_arguments = set_file_action(truncate, truncate_file);
  truncate.add_option("PATH", &truncate_arguments.path, "An existing file").set_required();
  truncate.add_size_option("SIZE,-s,--size", &truncate_arguments.size, "The new size")
      .set_required();
}

}  // namespace ldfs::cli
