// `ldfs top`.
#include <unistd.h>

#include "activity/activity_summary.h"
#include "cli/admin/admin_session.h"
#include "cli/commands.h"
#include "cli/json_output.h"
#include "cli/table_output.h"
#include "common/units.h"
#include "protocol/data_messages.h"

namespace ldfs::cli {
namespace {

constexpr Duration kRequestTimeout = 3s;

struct TopArguments {
  Duration interval = 2s;
  uint32_t row_count = 10;
  bool is_single = false;
};

double round_figure(long double value) {
  return std::round(static_cast<double>(value) * 1000) / 1000;
}

void add_rates(Json& row, const std::string& prefix, const RequestRates& rates) {
  row[prefix + "_bytes_per_second"] = std::llround(rates.byte_count);
  row[prefix + "s_per_second"] = round_figure(rates.request_count);
  row[prefix + "_mean_ms"] =
      round_figure(rates.request_count == 0 ? 0 : rates.total_latency_ms / rates.request_count);
  row[prefix + "_max_ms"] = round_figure(rates.max_latency_ms);
}

// Builds the JSON object of one refresh.
class TopSampler {
 public:
  TopSampler(AdminSession& session, size_t row_count) : session_(session), row_count_(row_count) {}

  Task<StatusOr<Json>> take_sample() {
    const StatusOr<RouteDelta> routes = co_await session_.call_manager(GetRoutesRequest{});
    LDFS_CO_RETURN_IF_ERROR(routes.status());
    for (const ServerEntry& server : routes->servers) server_names_[server.id] = server.name;
    Json silent_servers = Json::array();
    ActivitySummary summary = summarize_activity(co_await fetch_activity(*routes, silent_servers));
    summary.checkpoints.resize(std::min(summary.checkpoints.size(), row_count_));

    Json sample{{"checkpoints", Json::array()}};
    for (const CheckpointSummary& checkpoint : summary.checkpoints) {
      const std::string path = co_await fetch_name(checkpoint.inode);
      const auto& [totals, start_time, end_time] = checkpoint.writes;
      sample["checkpoints"].push_back(
          {{"path", path},
           {"is_running", checkpoint.is_running},
           {"age_seconds", round_figure(-end_time / 1.0s)},
           {"seconds", round_figure((end_time - start_time) / 1.0s)},
           {"bytes", totals.byte_count},
           {"slowest_client", checkpoint.slowest_client},
           {"slowest_server", server_names_[checkpoint.slowest_server]},
           {"slowest_server_mean_ms", round_figure(checkpoint.slowest_server_latency / 1.0ms)}});
    }
    sample["files"] = co_await list_rows(summary.files, row_count_);
    sample["jobs"] = co_await list_rows(summary.jobs, row_count_);
    sample["users"] = co_await list_rows(summary.users, row_count_);
    sample["client_nodes"] = co_await list_rows(summary.client_nodes, row_count_);
    sample["servers"] = co_await list_rows(summary.servers, summary.servers.size());
    sample["silent_servers"] = silent_servers;
    co_return sample;
  }

 private:
  // `reply_age` is the time of the reply, since the clock's epoch.
  Task<StatusOr<ServerActivity>> fetch_server_activity(ServerEntry server) {
    auto reply = co_await session_.connect(server.address, Destination::make(server.id))
                     ->call(GetActivityRequest{}, kRequestTimeout);
    LDFS_CO_RETURN_IF_ERROR(reply.status());
    co_return ServerActivity{server.id, session_.get_clock().now().time_since_epoch(),
                             std::move(reply->bursts)};
  }

  Task<std::vector<ServerActivity>> fetch_activity(const RouteDelta& routes, Json& silent_servers) {
    std::vector<Task<StatusOr<ServerActivity>>> calls;
    calls.reserve(routes.servers.size());
    for (const ServerEntry& server : routes.servers) calls.push_back(fetch_server_activity(server));
    auto replies = co_await wait_for_all(session_.get_clock(), std::move(calls));
    std::vector<ServerActivity> servers;
    for (size_t index = 0; index < replies.size(); ++index) {
      if (!replies[index].ok()) {
        silent_servers.push_back(routes.servers[index].name);
        continue;
      }
      ServerActivity& server = servers.emplace_back(*std::move(replies[index]));
      server.reply_age = session_.get_clock().now().time_since_epoch() - server.reply_age;
    }
    co_return servers;
  }

  Task<std::string> fetch_name(InodeId inode) {
    if (inode == 0) co_return kOverflowName;
    const auto reply = co_await run_with_timeout(
        session_.get_clock(), session_.call_manager(GetPathRequest{inode}), kRequestTimeout,
        make_error(ETIMEDOUT, "no reply"));
    co_return reply.ok() ? reply->path : fmt::format("(inode {})", inode);
  }
  Task<std::string> fetch_name(ServerId server) { co_return server_names_[server]; }
  static Task<std::string> fetch_name(std::string name) { co_return name; }

  // Returns the `row_count` rows with the most bytes.
  template <typename Key>
  Task<Json> list_rows(const std::map<Key, IoRates>& table, size_t row_count) {
    std::vector<std::pair<Key, IoRates>> entries(table.begin(), table.end());
    std::ranges::sort(entries, {}, [](const auto& entry) {
      return std::pair(-entry.second.writes.byte_count - entry.second.reads.byte_count,
                       entry.first);
    });
    entries.resize(std::min(entries.size(), row_count));
    Json rows = Json::array();
    for (const auto& [key, rates] : entries) {
      const std::string name = co_await fetch_name(key);
      rows.push_back({{"name", name}});
      add_rates(rows.back(), "write", rates.writes);
      add_rates(rows.back(), "read", rates.reads);
    }
    co_return rows;
  }

  AdminSession& session_;
  size_t row_count_;
  std::map<ServerId, std::string> server_names_;
};

// Users choose these names, so control characters are escaped.
std::string format_name(const Json& name) {
  const std::string quoted = fmt::format("{:?}", name.get<std::string>());
  return quoted.substr(1, quoted.size() - 2);
}

std::string format_figure(const Json& value) { return fmt::format("{:.1f}", value.get<double>()); }

void print_rates(const std::string& title, const Json& rows) {
  Table table{{title, "WRITTEN/s", "WRITES/s", "MEAN ms", "MAX ms", "READ/s", "READS/s", "MEAN ms",
               "MAX ms"}};
  for (const Json& row : rows) {
    std::vector<std::string>& cells = table.emplace_back(1, format_name(row["name"]));
    for (const std::string prefix : {"write", "read"}) {
      cells.push_back(format_size(row[prefix + "_bytes_per_second"]));
      for (const char* suffix : {"s_per_second", "_mean_ms", "_max_ms"}) {
        cells.push_back(format_figure(row[prefix + suffix]));
      }
    }
  }
  fmt::print("\n");
  print_table(table);
}

void print_sample(Json sample, size_t row_count) {
  Table table{{"CHECKPOINT", "ENDED", "SECONDS", "SIZE", "SLOWEST SERVER", "SLOWEST CLIENT"}};
  for (const Json& row : sample["checkpoints"]) {
    table.push_back({format_name(row["path"]),
                     row["is_running"]
                         ? "running"
                         : fmt::format("{:.0f} s ago", row["age_seconds"].get<double>()),
                     format_figure(row["seconds"]), format_size(row["bytes"]),
                     fmt::format("{} ({} ms)", format_name(row["slowest_server"]),
                                 format_figure(row["slowest_server_mean_ms"])),
                     format_name(row["slowest_client"])});
  }
  print_table(table);
  print_rates("FILE", sample["files"]);
  print_rates("JOB", sample["jobs"]);
  print_rates("UID", sample["users"]);
  print_rates("CLIENT NODE", sample["client_nodes"]);
  // A checkpoint gives all servers the same rate, so latency selects the ones worth showing.
  auto& servers = sample["servers"].get_ref<Json::array_t&>();
  std::ranges::sort(servers, std::greater(), [](const Json& row) {
    return row["write_mean_ms"].get<double>() + row["read_mean_ms"].get<double>();
  });
  servers.resize(std::min(servers.size(), row_count));
  print_rates("SERVER", servers);
  for (const Json& name : sample["silent_servers"]) {
    fmt::print("{} does not answer\n", format_name(name));
  }
}

Task<Status> show_activity(AdminSession& session, bool is_json, TopArguments arguments) {
  if (session.get_role() != Role::kAdmin) {
    co_return make_error(EACCES, "only an admin credential may see all users' activity");
  }
  if (arguments.interval < 100ms) co_return make_usage_error("--interval must be at least 100ms");
  const bool repeats = !is_json && !arguments.is_single && isatty(STDOUT_FILENO) != 0;
  for (TopSampler sampler(session, arguments.row_count);;) {
    const StatusOr<Json> sample = co_await sampler.take_sample();
    LDFS_CO_RETURN_IF_ERROR(sample.status());
    if (repeats) fmt::print("\x1b[H\x1b[2J");  // Clears the screen.
    if (is_json) {
      print_json(*sample);
    } else {
      print_sample(*sample, arguments.row_count);
    }
    if (!repeats) co_return OkStatus();
    co_await sleep_for(session.get_clock(), arguments.interval);
  }
}

}  // namespace

void add_top_command(Command root) {
  Command top = root.add_command(
      "top", "Show recent checkpoints, and current I/O by file, job, user, client node and server",
      "ldfs top\nldfs top --json --rows 100");
  auto& arguments = top.create_arguments<TopArguments>();
  top.add_duration_option("--interval", &arguments.interval, "Between refreshes on a terminal");
  top.add_option("--rows", &arguments.row_count, "Of each table").set_range(1, 100'000);
  top.add_flag("--once", &arguments.is_single, "Print one report, also on a terminal");
  top.enable_json();
  top.set_action(make_admin_action([&arguments](AdminSession& session, bool is_json) {
    return show_activity(session, is_json, arguments);
  }));
}

}  // namespace ldfs::cli
