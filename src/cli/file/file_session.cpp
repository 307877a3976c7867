#include "cli/file/file_session.h"

#include <filesystem>

#include "cli/loop_action.h"

namespace ldfs::cli {
namespace {

uint32_t read_umask() {
  const mode_t mask = umask(0);
  umask(mask);
  return mask;
}

}  // namespace

Action make_file_action(std::function<Task<Status>(const FileSession&)> create_task) {
  return make_loop_action(
      [create_task = std::move(create_task)](EventLoop& loop, const GlobalOptions& options) {
        const auto config = load_client_config(options.config_path);
        if (!config.ok()) return config.status();
        Client client(loop.get_runtime(), {.config = *config, .accepts_unverified_reads = true});
        const FileSession session{.loop = loop,
                                  .config = *config,
                                  .client = client,
                                  .names = client.get_namespace(),
                                  .context = {.timeout = config->timeout, .umask = read_umask()},
                                  .io_options = {config->timeout},
                                  .is_json = options.is_json};
        Status status = loop.run_task(create_task(session));
        loop.run_task(client.get_leases().end_lease());
        return status;
      });
}

Task<StatusOr<std::string>> resolve_target_path(const FileSession& session, std::string source,
                                                std::string target) {
  const auto entry = co_await session.names.look_up(session.context, {target});
  if (!entry.ok() && get_errno(entry.status()) != ENOENT) {
    co_return add_path_context(entry.status(), target);
  }
  const bool is_directory = entry.ok() ? entry->attributes.is_directory() : target.ends_with('/');
  if (!is_directory) co_return target;
  source.erase(source.find_last_not_of('/') + 1);
  co_return (target / std::filesystem::path(source).filename()).string();
}

Task<StatusOr<std::vector<DirectoryEntry>>> read_whole_directory(NamespaceClient& names,
                                                                 CallContext context,
                                                                 Location location) {
  std::vector<DirectoryEntry> entries;
  while (true) {
    auto page = co_await names.read_directory(context, location,
                                              entries.empty() ? "" : entries.back().name);
    if (!page.ok()) co_return page.status();
    std::ranges::move(page->entries, std::back_inserter(entries));
    if (!page->has_more) co_return entries;
  }
}

Status add_path_context(const Status& status, const std::string& path) {
  return add_context(status, fmt::format("{:?}", path));
}

}  // namespace ldfs::cli
