#include "cli/commands.h"
#include "fuse/mount.h"

namespace ldfs::cli {

void add_mount_command(Command root) {
  Command command = root.add_command("mount", "Mount the file system on a local directory",
                                     "ldfs mount /mnt/ldfs\nfusermount3 -u /mnt/ldfs");
  auto& options = command.create_arguments<MountOptions>();
  command.add_option("MOUNTPOINT", &options.mount_point, "An existing directory").set_required();
  command.add_flag("-f,--foreground", &options.is_foreground,
                   "Do not detach, and log to standard error instead of syslog");
  command.add_flag("--allow-other", &options.allows_other_users,
                   "Serve all local users (the default for root with a node or admin credential)");
  auto& timeout = command.create_arguments<Duration>();
  timeout = ClientConfig().timeout;
  const Option timeout_option =
      command.add_duration_option("--timeout", &timeout, "Replaces the configuration's timeout");
  auto& thread_count = command.create_arguments<uint32_t>();
  const Option thread_option = command.add_option("--io-threads", &thread_count,
                                                  "Always use this many I/O threads, each with its "
                                                  "own connections (default: up to 8, by load)");
  command.set_action([&options, &timeout, timeout_option, &thread_count,
                      thread_option](const GlobalOptions& global_options) {
    StatusOr<ClientConfig> config = load_client_config(global_options.config_path);
    LDFS_RETURN_IF_ERROR(config.status());
    if (timeout_option.is_given()) config->timeout = timeout;
    if (thread_option.is_given()) options.io_thread_count = thread_count;
    return run_mount(*config, options);
  });
}

}  // namespace ldfs::cli
