// put and get. Each writes under a temporary name and renames, so a failure keeps the destination.
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/limits.h>
#include <sys/xattr.h>

#include <filesystem>

#include "cli/commands.h"
#include "cli/file/copy_pipeline.h"
#include "cli/file/file_session.h"
#include "cli/file/interrupt_watch.h"
#include "cli/file/local_stream.h"
#include "cli/tree/copy_target.h"
#include "cli/tree/local_tree.h"
#include "cli/tree/tree_transfer.h"
#include "common/local_file.h"
#include "protocol/acl.h"

namespace ldfs::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kPermissionBits = 0777;
constexpr uint32_t kDefaultMode = 0666;
constexpr Duration kCleanupTimeout = 5s;
constexpr int64_t kMaxJobCount = 1024;

struct TransferArguments {
  std::string local_path;
  std::string path;
  uint64_t stripe_size = kDefaultStripeSize;
  bool is_recursive = false;
  CopyOptions tree_options;

  bool has_tree_options() const { return is_recursive || tree_options != CopyOptions{}; }
  bool uses_standard_stream() const { return local_path == "-"; }
};

Task<Status> copy_recursively(const FileSession& session, const TransferArguments& arguments,
                              bool is_upload) {
  if (!arguments.is_recursive) co_return make_usage_error("--verify and --jobs need -r");
  if (arguments.uses_standard_stream())
    co_return make_usage_error("-r cannot copy a stream; write ./- for a file of that name");
  co_return co_await transfer_tree(
      session, {is_upload, arguments.local_path, arguments.path,
                static_cast<uint32_t>(arguments.stripe_size), arguments.tree_options});
}

std::string generate_temporary_path(const FileSession& session, fs::path target) {
  return target.replace_filename(
      fmt::format(".ldfs-partial-{:016x}", session.loop.get_runtime().random.generate_uint64()));
}

// Returns the attributes of `target` if it exists. It must then be writable.
Task<StatusOr<std::optional<Attributes>>> find_replaced_file(const FileSession& session,
                                                             std::string target) {
  const auto entry = co_await session.names.look_up(session.context, {target});
  if (get_errno(entry.status()) == ENOENT) co_return std::nullopt;
  if (!entry.ok()) co_return entry.status();
  LDFS_CO_RETURN_IF_ERROR(co_await session.names.check_access(session.context, {target}, W_OK));
  co_return entry->attributes;
}

// The steps of `put`.
struct Upload {
  Task<Status> create_file(OpenParameters parameters) {
    auto opened = co_await session.client.open_file(session.context, temporary, parameters);
    LDFS_CO_RETURN_IF_ERROR(opened.status());
    file = *opened;
    if (!replaced_file) co_return OkStatus();
    // It also sets the mode, which the umask or a default ACL may have changed.
    const std::string acl = encode_acl(compute_access_acl(*replaced_file));
    if (acl == encode_acl(compute_access_acl(file.attributes))) co_return OkStatus();
    co_return co_await session.names.set_extended_attribute(
        session.context,
        {.location = temporary, .name = std::string(kAccessAclName), .value = acl});
  }

  Task<Status> copy_from(LocalStream& source, uint64_t expected_size) const {
    const auto write_chunk = [&](uint64_t offset, const Buffer& data) {
      return session.client.write(file, data.view(), offset, session.io_options);
    };
    LDFS_CO_RETURN_IF_ERROR(co_await copy_chunks(session.loop.get_runtime().clock,
                                                 std::bind_front(&LocalStream::read, &source),
                                                 write_chunk, "put", expected_size));
    co_return (co_await session.names.mark_modified(file.capability, session.context.timeout))
        .status();
  }

  const FileSession& session;
  Location temporary;
  std::optional<Attributes> replaced_file;
  FileHandle file;
};

Task<Status> upload_file(const FileSession& session, LocalStream& source, uint64_t expected_size,
                         std::string target, OpenParameters parameters,
                         std::optional<Attributes> replaced_file) {
  InterruptWatch interrupts(session.loop);
  LDFS_CO_RETURN_IF_ERROR(interrupts.install_handlers());
  const Location temporary{generate_temporary_path(session, target)};
  Upload upload{session, temporary, std::move(replaced_file)};
  // A cancelled create or rename may still take effect, so these get time to finish.
  Status status = co_await interrupts.run_task(upload.create_file(parameters), kCleanupTimeout);
  const auto is_outcome_unknown = [](const Status& error) {
    return get_errno(error) == EINTR || get_errno(error) == ETIMEDOUT || get_errno(error) == EIO;
  };
  if (!upload.file.description && !is_outcome_unknown(status)) co_return status;
  if (status.ok()) status = co_await interrupts.run_task(upload.copy_from(source, expected_size));
  // A signal to a whole pipeline also ends the producer, which looks like the end of the source.
  if (status.ok()) status = interrupts.check_signals();
  bool may_be_renamed = false;
  if (status.ok()) {
    status = co_await interrupts.run_task(
        session.names.rename_entry(session.context, temporary, {target}), kCleanupTimeout);
    may_be_renamed = is_outcome_unknown(status);
  }
  if (status.ok()) co_return status;
  const Status removal = co_await session.names.unlink_file({kCleanupTimeout}, temporary);
  const bool is_missing = get_errno(removal) == ENOENT;
  if (removal.ok() || (is_missing && !may_be_renamed)) co_return status;
  if (is_missing) {
    co_return make_error(get_errno(status), "{}; the complete file has replaced the destination",
                         get_message(status));
  }
  co_return make_error(get_errno(status), "{}; the temporary file {:?} may remain{}",
                       get_message(status), temporary.path,
                       may_be_renamed ? ", or may have replaced the destination" : "");
}

Task<Status> put_file(const FileSession& session, const TransferArguments& arguments) {
  if (arguments.stripe_size < kMinStripeSize || arguments.stripe_size > kMaxStripeSize) {
    co_return make_usage_error("--stripe-size must be from 4KiB to 4MiB");
  }
  if (arguments.has_tree_options())
    co_return co_await copy_recursively(session, arguments, /*is_upload=*/true);
  const bool is_stdin = arguments.uses_standard_stream();
  auto file = is_stdin ? FileDescriptor(dup(STDIN_FILENO))
                       : open_local_file(arguments.local_path, O_RDONLY);
  if (!file.ok()) co_return file.status();
  struct stat attributes{};
  if (fstat(file->get(), &attributes) != 0) co_return make_system_error("stat the source");
  if (S_ISDIR(attributes.st_mode)) {
    co_return make_error(EISDIR, "{:?} is a directory; -r copies it", arguments.local_path);
  }
  const bool is_regular = S_ISREG(attributes.st_mode);

  const auto target = co_await resolve_target_path(session, arguments.local_path, arguments.path);
  if (!target.ok()) co_return target.status();
  if (is_stdin && *target != arguments.path) {
    co_return make_error(EISDIR, "{:?} is a directory", arguments.path);
  }
  const auto replaced_file = co_await find_replaced_file(session, *target);
  if (!replaced_file.ok()) co_return add_path_context(replaced_file.status(), *target);
  uint32_t mode = is_regular ? attributes.st_mode : kDefaultMode;
  if (const std::optional<Attributes>& replaced = *replaced_file) mode = replaced->mode;

  LocalStream source(session.loop, arguments.local_path, *std::move(file), is_regular && !is_stdin);
  const OpenParameters parameters{.can_write = true,
                                  .creates = true,
                                  .is_exclusive = true,
                                  .mode = mode & kPermissionBits,
                                  .stripe_size = static_cast<uint32_t>(arguments.stripe_size)};
  co_return add_context(co_await upload_file(session, source, attributes.st_size, *target,
                                             parameters, *replaced_file),
                        fmt::format("put {:?}", *target));
}

// A file in the cluster, up to the size that it had when it was opened.
struct Download {
  Task<StatusOr<Buffer>> read_chunk(uint64_t offset, size_t length) const {
    if (offset >= size) co_return Buffer();
    Buffer data = Buffer::allocate(std::min(length, size - offset));
    IoOptions options = session.io_options;
    options.ignores_lost_groups = has_lost_groups;
    const auto count = co_await session.client.read(file, data.span(), offset, std::move(options));
    if (!count.ok()) co_return count.status();
    if (*count == data.size()) co_return data;
    co_return make_error(EIO, "{:?} was truncated during the copy", file.path);
  }

  Task<Status> copy_to(std::string name, FileDescriptor descriptor, bool needs_sync = false) const {
    LocalStream destination(session.loop, std::move(name), std::move(descriptor));
    const Status status = co_await copy_chunks(
        session.loop.get_runtime().clock, std::bind_front(&Download::read_chunk, this),
        [&](uint64_t, const Buffer& data) { return destination.append(data); }, "get", size,
        has_lost_groups ? file.capability.layout.stripe_size : kMaxStripeSize);
    if (!status.ok() || !needs_sync) co_return status;
    co_return co_await destination.sync_file();
  }

  const FileSession& session;
  FileHandle file;
  uint64_t size;
  bool has_lost_groups = false;
};

// With an ACL, the group bits of a mode are its mask, so the mode alone could widen the access.
Status copy_replaced_acl(const std::string& target, const std::string& temporary) {
  const std::string name(kAccessAclName);
  std::string acl(XATTR_SIZE_MAX, '\0');
  ssize_t result = getxattr(target.c_str(), name.c_str(), acl.data(), acl.size());
  if (result >= 0) {
    result = setxattr(temporary.c_str(), name.c_str(), acl.data(), result, 0);
  } else if (errno == ENODATA) {
    result = removexattr(temporary.c_str(), name.c_str());  // It may have inherited one.
  }
  if (result == 0 || errno == ENODATA || errno == ENOENT || errno == ENOTSUP) return OkStatus();
  return make_system_error(fmt::format("keep the ACL of {:?}", target));
}

Task<Status> download_atomically(const Download& download, fs::path target, uint32_t mode) {
  InterruptWatch interrupts(download.session.loop);
  LDFS_CO_RETURN_IF_ERROR(interrupts.install_handlers());
  std::signal(SIGXFSZ, SIG_IGN);  // A write past RLIMIT_FSIZE then fails with EFBIG.
  const std::string temporary = generate_temporary_path(download.session, target);
  auto file = open_local_file(temporary, O_WRONLY | O_CREAT | O_EXCL);
  if (!file.ok()) co_return add_context(file.status(), fmt::format("write {:?}", target.string()));
  // Without the sync, a power loss could leave neither the old nor the new contents. Some file
  // systems also report failed writes only then.
  Status status =
      co_await interrupts.run_task(download.copy_to(target, *std::move(file), /*needs_sync=*/true));
  if (status.ok()) status = interrupts.check_signals();
  if (status.ok()) status = copy_replaced_acl(target, temporary);
  if (status.ok() &&
      (chmod(temporary.c_str(), mode) != 0 || rename(temporary.c_str(), target.c_str()) != 0)) {
    status = make_system_error(fmt::format("write {:?}", target.string()));
  }
  if (!status.ok()) unlink(temporary.c_str());
  co_return status.ok() ? sync_local_directory(split_path(target).first) : status;
}

// It always fails, because a lost group may have had stripes beyond the bytes that remain.
Task<Status> download_remaining_bytes(const FileSession& session, FileHandle file, int descriptor,
                                      Status size_error) {
  const auto size = co_await session.client.get_min_size(file, session.io_options.timeout);
  if (!size.ok()) co_return size.status();
  const Download download{session, std::move(file), *size, /*has_lost_groups=*/true};
  LDFS_CO_RETURN_IF_ERROR(co_await download.copy_to("-", FileDescriptor(dup(descriptor))));
  co_return make_error(EIO, "{}; wrote the first {} bytes, and the file may have had more",
                       get_message(size_error), *size);
}

// Returns N if `path` leads, through any symbolic links, to /proc/PID/fd/N of some process.
std::optional<int> find_descriptor_number(fs::path path) {
  std::error_code error;
  // A cycle of symbolic links fails exists().
  while (fs::exists(path, error) && fs::is_symlink(path, error)) {
    const fs::path directory = fs::canonical(fs::absolute(path, error).parent_path(), error);
    int descriptor = 0;
    if (directory.native().starts_with("/proc/") && directory.filename() == "fd" &&
        absl::SimpleAtoi(path.filename().string(), &descriptor)) {
      return descriptor;
    }
    if (error) break;
    path = directory / fs::read_symlink(path, error);
  }
  return std::nullopt;
}

// Returns the descriptor that `path` names. The file behind it must be neither replaced nor
// reopened.
std::optional<int> find_inherited_descriptor(const fs::path& path) {
  if (path == "-" || path == "/dev/stdout") return STDOUT_FILENO;
  if (path == "/dev/stderr") return STDERR_FILENO;
  const std::optional<int> descriptor = find_descriptor_number(path);
  struct stat named{};
  struct stat inherited{};
  // This program opens its own descriptors with FD_CLOEXEC.
  const bool is_inherited = descriptor && fcntl(*descriptor, F_GETFD) == 0 &&
                            stat(path.c_str(), &named) == 0 &&
                            fstat(*descriptor, &inherited) == 0 &&
                            named.st_dev == inherited.st_dev && named.st_ino == inherited.st_ino;
  return is_inherited ? descriptor : std::nullopt;
}

Task<Status> get_file(const FileSession& session, const TransferArguments& arguments) {
  if (arguments.has_tree_options())
    co_return co_await copy_recursively(session, arguments, /*is_upload=*/false);
  const auto file =
      co_await session.client.open_file(session.context, {arguments.path}, {.can_read = true});
  if (!file.ok()) co_return file.status();
  AccessTimes::Reader reader(file->capability, file->attributes);
  session.names.get_access_times().record_read(reader);
  const auto size = co_await session.client.get_size(*file, session.io_options);
  co_await session.names.get_access_times().wait_for_update(reader, kAccessTimeTimeout);
  const std::optional<int> stream = find_inherited_descriptor(arguments.local_path);
  if (get_errno(size.status()) == EIO) {
    if (stream) co_return co_await download_remaining_bytes(session, *file, *stream, size.status());
    co_return make_error(EIO, "{}; `ldfs get PATH -` writes the bytes that remain",
                         get_message(size.status()));
  }
  if (!size.ok()) co_return size.status();
  const Download download{session, *file, *size};
  if (stream)
    co_return co_await download.copy_to(arguments.local_path, FileDescriptor(dup(*stream)));

  // If the status of `target` is unavailable, creating the file reports the cause.
  std::error_code error;
  fs::path target = arguments.local_path;
  if (!target.has_filename() || fs::is_directory(target, error)) {
    target /= fs::path(arguments.path).filename();
  }
  const fs::file_status existing = fs::status(target, error);
  if (!fs::exists(existing)) {
    if (fs::is_symlink(target, error)) {
      co_return make_error(ENOENT, "{:?} is a dangling symbolic link", target.string());
    }
    const uint32_t mode = file->attributes.mode & ~session.context.umask & kPermissionBits;
    co_return co_await download_atomically(download, target, mode);
  }
  auto descriptor = open_local_file(target, O_WRONLY);
  if (!descriptor.ok()) co_return descriptor.status();
  if (!fs::is_regular_file(existing)) {
    co_return co_await download.copy_to(target, *std::move(descriptor));
  }
  if (find_descriptor_number(target)) {
    co_return make_error(EBADF, "{:?} is a descriptor that this process did not inherit",
                         target.string());
  }
  target = fs::canonical(target, error);
  if (error) co_return make_error(error.value(), "{:?}: {}", arguments.local_path, error.message());
  const uint32_t mode = static_cast<uint32_t>(existing.permissions()) & kPermissionBits;
  co_return co_await download_atomically(download, target, mode);
}

void add_tree_options(Command command, TransferArguments& arguments) {
  command.add_flag("-r,--recursive", &arguments.is_recursive,
                   "Copy a tree in parallel, with its modes, times, links, holes, ACLs and "
                   "attributes. SOURCE goes inside the destination, and SOURCE/. becomes it. A "
                   "repeated command resumes");
  command.add_flag("--verify", &arguments.tree_options.verifies,
                   "With -r, read each copy back and compare it, also those of an earlier command");
  command
      .add_option("-j,--jobs", &arguments.tree_options.job_count,
                  "With -r, the files or parts of files to copy at once")
      .set_range(1, kMaxJobCount);
}

}  // namespace

void add_transfer_commands(Command root) {
  Command put = root.add_command("put", "Copy a local file or tree into the cluster",
                                 "ldfs put state.bin /state\ntar -c input | ldfs put - /input.tar\n"
                                 "ldfs put -r --verify run-42 /runs    # makes /runs/run-42");
  auto& put_arguments = set_file_action(put, put_file);
  put.add_option("LOCAL", &put_arguments.local_path, "The source, or - for standard input")
      .set_required();
  put.add_option("PATH", &put_arguments.path, "The file to create or replace, or its directory")
      .set_required();
  put.add_size_option("--stripe-size", &put_arguments.stripe_size, "Stripe size of the new file");
  add_tree_options(put, put_arguments);

  Command get = root.add_command("get", "Copy a file or tree out of the cluster",
                                 "ldfs get /state state.bin\nldfs get /input.tar - | tar -x\n"
                                 "ldfs get -r --jobs 64 /run-42 /archive/run-42");
  auto& get_arguments = set_file_action(get, get_file);
  get.add_option("PATH", &get_arguments.path, "The source").set_required();
  get.add_option("LOCAL", &get_arguments.local_path,
                 "The file to create or replace, its directory, or - for standard output")
      .set_required();
  add_tree_options(get, get_arguments);
}

}  // namespace ldfs::cli
