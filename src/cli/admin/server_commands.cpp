// `ldfs server drain`, `remove`, `resume` and `accept-data-loss`.
#include <absl/algorithm/container.h>

#include "cli/admin/admin_session.h"
#include "cli/commands.h"
#include "cli/progress_line.h"
#include "common/units.h"

namespace ldfs::cli {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kRemovalRetryTime = 5s;
constexpr Duration kFirstWarningDelay = 5s;

struct ModeArguments {
  std::vector<std::string> names;
  ServerMode mode = ServerMode::kActive;
  bool accepts_data_loss = false;
  bool skips_wait = false;
};

uint32_t count_remaining_groups(const ClusterStatus& status, const ModeArguments& arguments) {
  uint32_t count = 0;
  for (const ServerStatus& server : status.servers) {
    if (!absl::c_linear_search(arguments.names, server.name)) continue;
    count += server.member_count + server.holder_count + server.cell_position_count;
  }
  return count;
}

// While no group leaves the servers, it prints the cluster's problems at doubling intervals.
Task<> wait_until_empty(AdminSession& session, const ModeArguments& arguments) {
  Clock& clock = session.get_clock();
  std::optional<ProgressLine> progress;
  uint32_t previous_count = 0;
  TimePoint progress_time = clock.now();
  Duration warning_delay = kFirstWarningDelay;
  while (true) {
    const ClusterReport report = co_await session.fetch_report();
    const ClusterStatus& status = report.status;
    const uint32_t group_count = count_remaining_groups(status, arguments);
    if (!status.servers.empty() && group_count == 0) co_return;
    if (std::exchange(previous_count, group_count) != group_count) {
      progress_time = clock.now();
      warning_delay = kFirstWarningDelay;
    } else if (clock.now() - progress_time >= warning_delay) {
      warning_delay *= 2;
      progress.reset();
      if (!report.error.ok()) fmt::print(stderr, "warning: {}\n", get_message(report.error));
      for (const auto& [description, remedy] : status.problems) {
        fmt::print(stderr, "problem:  {}\nremedy:   {}\n", description, remedy);
      }
    }
    if (!progress) progress.emplace("draining");
    progress->show_text(fmt::format("{} groups left, {} being copied, health {}", group_count,
                                    format_size(status.backfill_remaining_bytes),
                                    get_name(status.health)));
    co_await sleep_for(clock, kPollInterval);
  }
}

Task<Status> accept_data_loss(AdminSession& session, std::vector<std::string> server_names) {
  const auto reply = co_await session.call_manager(AcceptDataLossRequest{std::move(server_names)});
  if (!reply.ok()) co_return reply.status();
  if (reply->group_count + reply->remaining_group_count + reply->code_set_count == 0) {
    fmt::print("no group is known to be lost; nothing was discarded\n");
  }
  if (reply->group_count != 0) {
    fmt::print(
        "{} groups restarted empty; their stripes of existing files read as EIO, and the sizes of "
        "all existing files are unknown\n",
        reply->group_count);
  }
  if (reply->code_set_count != 0) {
    fmt::print(
        "{} code sets lack too many cells; their lost stripes of encoded files read as EIO\n",
        reply->code_set_count);
  }
  if (reply->remaining_group_count != 0) {
    fmt::print(
        "{} groups stay lost, because the previous disk of another server may have their data; "
        "start that server on it, or run `ldfs server accept-data-loss`\n",
        reply->remaining_group_count);
  }
  co_return OkStatus();
}

// Just after an epoch change, the manager does not know yet that the other copies are complete.
Task<Status> set_mode(AdminSession& session, SetServerModeRequest request) {
  const TimePoint deadline = session.get_clock().now() + kRemovalRetryTime;
  while (true) {
    const Status status = (co_await session.call_manager(request)).status();
    if (get_errno(status) != EBUSY || request.mode != ServerMode::kRemoved ||
        session.get_clock().now() >= deadline) {
      co_return status;
    }
    co_await sleep_for(session.get_clock(), kPollInterval);
  }
}

Task<> restore_modes(AdminSession& session, std::vector<SetServerModeRequest> requests) {
  for (const SetServerModeRequest& request : requests) {
    if ((co_await set_mode(session, request)).ok()) {
      fmt::print("server {} is {}\n", request.name, get_name(request.mode));
    }
  }
}

Task<Status> set_modes(AdminSession& session, const ModeArguments& arguments) {
  std::vector<ServerStatus> servers;
  if (arguments.mode == ServerMode::kDraining && arguments.names.size() > 1) {
    servers = (co_await session.fetch_report()).status.servers;
  }
  std::vector<SetServerModeRequest> undo_requests;  // A refused drain drains none of its servers.
  for (const std::string& name : arguments.names) {
    const SetServerModeRequest request{name, arguments.mode, arguments.accepts_data_loss};
    if (const Status status = co_await set_mode(session, request); !status.ok()) {
      co_await restore_modes(session, std::move(undo_requests));
      co_return status;
    }
    const auto server = std::ranges::find(servers, name, &ServerStatus::name);
    if (server != servers.end() && server->mode == ServerMode::kActive) {
      undo_requests.push_back({name, ServerMode::kActive});
    }
    fmt::print("server {} is {}\n", name, get_name(arguments.mode));
  }
  if (arguments.accepts_data_loss) {
    LDFS_CO_RETURN_IF_ERROR(co_await accept_data_loss(session, arguments.names));
  } else if (arguments.mode == ServerMode::kDraining && !arguments.skips_wait) {
    co_await wait_until_empty(session, arguments);
  }
  co_return OkStatus();
}

// Removes the servers that are down first, because a drain may be waiting for them.
Task<Status> remove_servers(AdminSession& session, const ModeArguments& arguments) {
  if (arguments.accepts_data_loss) co_return co_await set_modes(session, arguments);
  const ClusterReport report = co_await session.fetch_report();
  ModeArguments stopped = arguments;
  ModeArguments running{.mode = ServerMode::kDraining};
  for (const ServerStatus& server : report.status.servers) {
    if (server.state == ServerState::kDown || server.mode == ServerMode::kRemoved) continue;
    if (std::erase(stopped.names, server.name) != 0) running.names.push_back(server.name);
  }
  LDFS_CO_RETURN_IF_ERROR(co_await set_modes(session, stopped));
  LDFS_CO_RETURN_IF_ERROR(co_await set_modes(session, running));
  running.mode = ServerMode::kRemoved;
  co_return co_await set_modes(session, running);
}

void define_mode_command(Command command, ServerMode mode) {
  auto& arguments = command.create_arguments<ModeArguments>();
  arguments.mode = mode;
  command.add_option("NAME", &arguments.names, "Servers, as `ldfs status` names them")
      .set_required();
  if (mode == ServerMode::kDraining) {
    command.add_flag("--no-wait", &arguments.skips_wait, "Return before the data has moved");
  }
  if (mode == ServerMode::kRemoved) {
    command.add_flag("--accept-data-loss", &arguments.accepts_data_loss,
                     "Give up the data of which the server has the only copy");
  }
  command.set_action(make_admin_action([&arguments](AdminSession& session, bool /*is_json*/) {
    return (arguments.mode == ServerMode::kRemoved ? remove_servers : set_modes)(session,
                                                                                 arguments);
  }));
}

}  // namespace

void add_server_commands(Command root) {
  Command server = root.get_command("server");
  define_mode_command(server.add_command("drain", "Move all data off servers, and wait for that",
                                         "ldfs server drain server-6 server-7"),
                      ServerMode::kDraining);
  define_mode_command(
      server.add_command("remove", "Take servers out of the cluster; no group waits for them",
                         "ldfs server remove server-7"),
      ServerMode::kRemoved);
  define_mode_command(
      server.add_command("resume", "Undo a drain or a removal", "ldfs server resume server-7"),
      ServerMode::kActive);
  server
      .add_command("accept-data-loss", "Restart the groups whose data is lost, empty",
                   "ldfs server accept-data-loss")
      .set_action(make_admin_action(
          [](AdminSession& session, bool /*is_json*/) { return accept_data_loss(session, {}); }));
}

}  // namespace ldfs::cli
