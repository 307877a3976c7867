#include "activity/activity_summary.h"

namespace ldfs {
namespace {

constexpr uint64_t kMinCheckpointBytes = kMiB;
// A writer that has been silent for this long has finished.
constexpr Duration kWriterTimeout = 3s;

// Sorts `items`, and removes each that `try_merge` merges into its predecessor.
template <typename T>
void merge_neighbors(std::vector<T>& items, auto get_key, auto try_merge) {
  std::ranges::sort(items, {}, get_key);
  std::vector<T> merged;
  for (T& item : items) {
    if (merged.empty() || !try_merge(merged.back(), item)) merged.push_back(std::move(item));
  }
  items = std::move(merged);
}

void merge_clients(std::vector<ClientActivity>& clients) {
  const auto get_key = [](const ClientActivity& client) {
    return std::pair(client.session, client.uid);
  };
  merge_neighbors(clients, get_key, [&](ClientActivity& total, const ClientActivity& part) {
    if (get_key(total) != get_key(part)) return false;
    if (part.writes.end_time > total.writes.end_time) total.writer_pid = part.writer_pid;
    total.writes.add_span(part.writes);
    total.write_rates.add_rates(part.write_rates);
    total.read_rates.add_rates(part.read_rates);
    return true;
  });
}

std::string get_node_name(const ClientActivity& client) {
  return client.client_name.substr(0, client.client_name.rfind(':'));
}

std::string get_job_name(const ClientActivity& client) {
  return client.job_name.empty() ? std::to_string(client.uid) : client.job_name;
}

void add_client_rates(ActivitySummary& summary, ServerId server, InodeId inode,
                      const ClientActivity& client) {
  if (client.write_rates.request_count + client.read_rates.request_count == 0) return;
  const bool is_known = client.session != 0;
  for (IoRates* rates : {&summary.files[inode], &summary.servers[server],
                         &summary.jobs[is_known ? get_job_name(client) : kOverflowName],
                         &summary.users[is_known ? std::to_string(client.uid) : kOverflowName],
                         &summary.client_nodes[is_known ? get_node_name(client) : kOverflowName]}) {
    rates->writes.add_rates(client.write_rates);
    rates->reads.add_rates(client.read_rates);
  }
}

std::string find_slowest_client(const Burst& burst) {
  const auto get_rank = [&](const ClientActivity& client) {
    const WriteSpan& writes = client.writes;
    if (writes.end_time < -kWriterTimeout) return std::pair(0.0L, writes.end_time);
    const auto seconds = (writes.end_time - burst.writes.start_time) / 1.0s;
    return std::pair(seconds / std::max<uint64_t>(writes.totals.byte_count, 1), writes.end_time);
  };
  const ClientActivity& client = *std::ranges::max_element(burst.clients, {}, get_rank);
  if (client.session == 0) return kOverflowName;
  if (client.writer_pid == 0) return client.client_name;
  return get_node_name(client) + ":" + std::to_string(client.writer_pid);
}

// One server's part in a burst.
struct PrimaryActivity {
  ServerId server = 0;
  WriteSpan writes;
};

CheckpointSummary summarize_checkpoint(const Burst& burst,
                                       const std::vector<PrimaryActivity>& primaries) {
  struct Roles {
    RequestTotals primary;
    RequestTotals backup;
  };
  std::map<ServerId, Roles> servers;
  for (const auto& [server, writes] : primaries) {
    if (burst.writes.start_time <= writes.end_time && writes.end_time <= burst.writes.end_time) {
      servers[server].primary.add_totals(writes.totals);
    }
  }
  for (const auto& [server, records] : burst.backups) servers[server].backup.add_totals(records);
  const auto& [server, roles] = *std::ranges::max_element(servers, {}, [](const auto& entry) {
    return entry.second.primary.get_mean_latency() + entry.second.backup.get_mean_latency();
  });
  return {.inode = burst.inode,
          .writes = burst.writes,
          .is_running = burst.writes.end_time >= -kWriterTimeout,
          .slowest_client = find_slowest_client(burst),
          .slowest_server = server,
          .slowest_server_latency =
              std::max(roles.primary.get_mean_latency(), roles.backup.get_mean_latency())};
}

}  // namespace

std::vector<Burst> merge_bursts(std::vector<Burst> bursts) {
  const auto get_key = [](const Burst& burst) {
    return std::pair(burst.inode, burst.writes.start_time);
  };
  merge_neighbors(bursts, get_key, [](Burst& total, Burst& part) {
    if (total.inode != part.inode) return false;
    // A burst without writes sorts last.
    if (part.writes.totals.request_count != 0 &&
        part.writes.start_time - total.writes.end_time >= kBurstTimeout) {
      return false;
    }
    total.writes.add_span(part.writes);
    std::ranges::move(part.clients, std::back_inserter(total.clients));
    std::ranges::move(part.backups, std::back_inserter(total.backups));
    return true;
  });
  for (Burst& burst : bursts) merge_clients(burst.clients);
  return bursts;
}

ActivitySummary summarize_activity(std::vector<ServerActivity> servers) {
  ActivitySummary summary;
  std::vector<Burst> all_bursts;
  std::map<InodeId, std::vector<PrimaryActivity>> primaries;
  for (auto& [server, reply_age, bursts] : servers) {
    summary.servers.try_emplace(server);
    for (Burst& burst : bursts) {
      burst.writes.shift_times(-reply_age);
      for (ClientActivity& client : burst.clients) {
        client.writes.shift_times(-reply_age);
        add_client_rates(summary, server, burst.inode, client);
      }
      primaries[burst.inode].push_back({server, burst.writes});
      all_bursts.push_back(std::move(burst));
    }
  }
  for (const Burst& burst : merge_bursts(std::move(all_bursts))) {
    if (burst.inode == 0 || burst.writes.totals.byte_count < kMinCheckpointBytes) continue;
    summary.checkpoints.push_back(summarize_checkpoint(burst, primaries[burst.inode]));
  }
  std::ranges::sort(summary.checkpoints, std::greater(),
                    [](const CheckpointSummary& checkpoint) { return checkpoint.writes.end_time; });
  return summary;
}

}  // namespace ldfs
