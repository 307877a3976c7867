// `ldfs du` and `ldfs quota`.
#include "cli/commands.h"
#include "cli/file/file_session.h"
#include "cli/json_output.h"
#include "cli/table_output.h"
#include "common/units.h"

namespace ldfs::cli {
namespace {

struct UsageArguments {
  std::string path = "/";
};

struct QuotaArguments {
  uint32_t uid = 0;
  std::string path;
  QuotaLimits limits;
  std::optional<Option> uid_option, path_option, bytes_option, files_option;
};

// Returns whether the usage includes all earlier writes.
Task<StatusOr<bool>> sync_usage(const FileSession& session) {
  const auto reply =
      co_await session.names.get_channel().call(SyncUsageRequest{}, session.context.timeout);
  LDFS_CO_RETURN_IF_ERROR(reply.status());
  if (!reply->is_current) {
    fmt::print(stderr,
               "ldfs: warning: the usage lags, because a count is in progress or a group is "
               "unavailable; see `ldfs status`\n");
  }
  co_return reply->is_current;
}

Json convert_to_json(Json object, const Usage& usage) {
  object["used_bytes"] = usage.byte_count;
  object["file_count"] = usage.file_count;
  object["directory_count"] = usage.directory_count;
  return object;
}

Task<Status> print_usage(const FileSession& session, const UsageArguments& arguments) {
  const StatusOr<bool> is_current = co_await sync_usage(session);
  LDFS_CO_RETURN_IF_ERROR(is_current.status());
  const StatusOr<Usage> usage = co_await session.names.get_usage(session.context, {arguments.path});
  if (!usage.ok()) co_return add_path_context(usage.status(), arguments.path);
  if (session.is_json) {
    print_json(convert_to_json({{"path", arguments.path}, {"is_current", *is_current}}, *usage));
  } else {
    print_table({{"USED", "FILES", "DIRECTORIES", "PATH"},
                 {format_size(usage->byte_count), std::to_string(usage->file_count),
                  std::to_string(usage->directory_count), format_name(arguments.path)}});
  }
  co_return OkStatus();
}

Task<Status> set_quota(const FileSession& session, SetQuotaRequest request) {
  const Status status = co_await session.names.set_quota(session.context, request);
  if (!status.ok())
    co_return request.uid ? status : add_path_context(status, request.location.path);
  co_return (co_await sync_usage(session)).status();
}

Status run_set_command(const QuotaArguments& arguments, const GlobalOptions& options) {
  SetQuotaRequest request{.location = {arguments.path}};
  if (arguments.uid_option.value().is_given()) request.uid = arguments.uid;
  if (arguments.bytes_option.value().is_given()) request.byte_limit = arguments.limits.byte_limit;
  if (arguments.files_option.value().is_given()) request.file_limit = arguments.limits.file_limit;
  if (request.uid.has_value() == arguments.path_option.value().is_given())
    return make_usage_error("give either --user or --directory");
  if (!request.byte_limit && !request.file_limit)
    return make_usage_error("give --bytes, --files or both");
  return make_file_action(
      [&request](const FileSession& session) { return set_quota(session, request); })(options);
}

void print_quotas_as_json(const std::vector<QuotaEntry>& entries, bool is_current) {
  Json result{{"is_current", is_current}, {"users", Json::array()}, {"directories", Json::array()}};
  for (const QuotaEntry& entry : entries) {
    Json object = convert_to_json(
        entry.uid ? Json{{"uid", *entry.uid}} : Json{{"path", entry.path}, {"inode", entry.inode}},
        entry.usage);
    object["byte_limit"] = entry.limits.byte_limit;
    object["file_limit"] = entry.limits.file_limit;
    result[entry.uid ? "users" : "directories"].push_back(std::move(object));
  }
  print_json(result);
}

void print_quota_table(const std::vector<QuotaEntry>& entries) {
  Table rows{{"USED", "LIMIT", "FILES", "DIRECTORIES", "LIMIT", "STATE", "USER OR DIRECTORY"}};
  for (const auto& [uid, inode, path, usage, limits] : entries) {
    const auto [byte_limit, file_limit] = limits;
    const bool is_full = (byte_limit != 0 && usage.byte_count >= byte_limit) ||
                         (file_limit != 0 && usage.count_inodes() >= file_limit);
    rows.push_back({format_size(usage.byte_count), byte_limit == 0 ? "-" : format_size(byte_limit),
                    std::to_string(usage.file_count), std::to_string(usage.directory_count),
                    file_limit == 0 ? "-" : std::to_string(file_limit), is_full ? "full" : "ok",
                    uid ? fmt::format("uid {}", *uid)
                        : fmt::format("{} (inode {})", format_name(path), inode)});
  }
  print_table(rows);
}

Task<Status> print_quotas(const FileSession& session) {
  const StatusOr<bool> is_current = co_await sync_usage(session);
  LDFS_CO_RETURN_IF_ERROR(is_current.status());
  std::vector<QuotaEntry> entries;
  ListQuotasRequest request;
  do {
    auto page = co_await session.names.get_channel().call(request, session.context.timeout);
    LDFS_CO_RETURN_IF_ERROR(page.status());
    std::ranges::move(page->entries, std::back_inserter(entries));
    request.cursor = std::move(page->next_cursor);
  } while (!request.cursor.empty());
  std::ranges::sort(entries, {},
                    [](const QuotaEntry& entry) { return std::tie(entry.path, entry.uid); });
  if (session.is_json) {
    print_quotas_as_json(entries, *is_current);
  } else {
    print_quota_table(entries);
  }
  co_return OkStatus();
}

}  // namespace

void add_usage_commands(Command root) {
  Command usage =
      root.add_command("du", "Show the bytes and files below a directory", "ldfs du /run-7");
  usage.add_option("PATH", &set_file_action(usage, print_usage).path, "A directory or file");
  usage.enable_json();

  constexpr const char* kSetExample =
      "ldfs quota set --user 1000 --bytes 50TB --files 1000000\n"
      "ldfs quota set --directory /projects/climate --bytes 0";
  Command quota = root.add_command("quota", "Limit the bytes and files of users and directories",
                                   "ldfs quota show");
  Command set = quota.add_command("set", "Set or remove limits", kSetExample);
  auto& arguments = set.create_arguments<QuotaArguments>();
  arguments.uid_option =
      set.add_option("--user", &arguments.uid, "Limit this user's files").set_value_name("UID");
  arguments.path_option =
      set.add_option("--directory", &arguments.path, "Limit this tree").set_value_name("PATH");
  arguments.bytes_option = set.add_size_option("--bytes", &arguments.limits.byte_limit,
                                               "Of one copy, without holes; 0 removes the limit");
  arguments.files_option = set.add_option("--files", &arguments.limits.file_limit,
                                          "Of files and directories; 0 removes the limit");
  set.set_action(
      [&arguments](const GlobalOptions& options) { return run_set_command(arguments, options); });

  Command show = quota.add_command("show", "Show the usage and limits of users and directories",
                                   "ldfs quota show --json");
  show.set_action(make_file_action(print_quotas));
  show.enable_json();
}

}  // namespace ldfs::cli
