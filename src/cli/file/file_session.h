#pragma once

#include "cli/command.h"
#include "client/client.h"
#include "runtime/event_loop.h"

namespace ldfs::cli {

// How long a command waits for the update of an access time.
inline constexpr Duration kAccessTimeTimeout = 1s;

// What a file command needs to reach the cluster.
struct FileSession {
  EventLoop& loop;
  const ClientConfig& config;
  Client& client;
  NamespaceClient& names;
  CallContext context;
  IoOptions io_options;
  bool is_json = false;
};

// Returns an action that loads the client configuration and runs the task to completion.
Action make_file_action(std::function<Task<Status>(const FileSession&)> create_task);

// Sets the action of `command` to `run`, and returns the arguments that it will get.
template <typename Arguments>
Arguments& set_file_action(Command command,
                           Task<Status> (*run)(const FileSession&, const Arguments&)) {
  auto& arguments = command.create_arguments<Arguments>();
  command.set_action(make_file_action(
      [&arguments, run](const FileSession& session) { return run(session, arguments); }));
  return arguments;
}

// As cp and mv do, returns `target`/NAME if `target` is a directory or ends in a slash, where NAME
// is the last component of `source`. Otherwise returns `target`.
Task<StatusOr<std::string>> resolve_target_path(const FileSession& session, std::string source,
                                                std::string target);

Task<StatusOr<std::vector<DirectoryEntry>>> read_whole_directory(NamespaceClient& names,
                                                                 CallContext context,
                                                                 Location location);

// Prefixes an error of the namespace, which names only the component that failed.
Status add_path_context(const Status& status, const std::string& path);

}  // namespace ldfs::cli
