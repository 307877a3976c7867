#include "activity/activity_table.h"

namespace ldfs {
namespace {

// Rates cover the current window and the one before it.
constexpr Duration kWindowLength = 2s;
constexpr Duration kExpiryInterval = 1s;

RequestRates compute_rates(const RequestTotals& totals, Duration period) {
  const auto divide = [&](double value) { return static_cast<float>(value / (period / 1.0s)); };
  return {divide(static_cast<double>(totals.request_count)),
          divide(static_cast<double>(totals.byte_count)),
          divide(static_cast<double>(totals.total_latency / 1.0ms)),
          static_cast<float>(totals.max_latency / 1.0ms)};
}

}  // namespace

void ActivityTable::add_request(const ServedRequest& request, TimePoint now) {
  auto& clients = touch_file(request.inode, now).clients;
  auto position = clients.find({request.session, request.uid});
  if (position == clients.end()) {
    const size_t previous_count = clients.size();
    position =
        client_count_ < kMaxClientCount
            ? clients.insert({{request.session, request.uid}, {std::string(request.client_name)}})
                  .first
            : clients.try_emplace({0, 0}).first;
    client_count_ += clients.size() - previous_count;
  }
  Client& client = position->second;
  if (client.job_name != request.job_name) client.job_name = request.job_name;
  const Duration latency = now - request.arrival_time;
  const RequestTotals totals{1, request.byte_count, latency, latency};
  const int64_t window_number = now.time_since_epoch() / kWindowLength;
  Window& window = client.windows.at(window_number % 2);
  if (window.number != window_number) window = {window_number};
  (request.is_write ? window.writes : window.reads).add_totals(totals);
  if (!request.is_write) return;
  client.writer_pid = request.opener_pid;
  client.writes.add_span({totals, request.arrival_time.time_since_epoch(), now.time_since_epoch()});
}

void ActivityTable::add_backup_latency(InodeId inode, ServerId backup, Duration latency,
                                       TimePoint now) {
  touch_file(inode, now).backups[backup].add_totals({1, 0, latency, latency});
}

std::vector<Burst> ActivityTable::list_bursts(TimePoint now) {
  end_idle_bursts(now);
  std::vector<Burst> bursts = ended_bursts_;
  for (const auto& [inode, file] : files_) bursts.push_back(describe_file(inode, file, now));
  for (Burst& burst : bursts) {
    burst.writes.shift_times(-now.time_since_epoch());
    for (ClientActivity& client : burst.clients) client.writes.shift_times(-now.time_since_epoch());
  }
  return bursts;
}

ActivityTable::File& ActivityTable::touch_file(InodeId inode, TimePoint now) {
  if (now >= next_expiry_time_) end_idle_bursts(now);
  File& file = files_[files_.size() < kMaxFileCount || files_.contains(inode) ? inode : 0];
  file.last_time = now;
  return file;
}

void ActivityTable::end_idle_bursts(TimePoint now) {
  next_expiry_time_ = now + kExpiryInterval;
  absl::erase_if(files_, [&](const auto& entry) {
    const auto& [inode, file] = entry;
    if (now - file.last_time < kBurstTimeout) return false;
    client_count_ -= file.clients.size();
    Burst burst = describe_file(inode, file, now);
    if (inode == 0 || burst.writes.totals.byte_count == 0) return true;
    burst.clients = std::vector{std::ranges::max(
        burst.clients, {}, [](const ClientActivity& client) { return client.writes.end_time; })};
    ended_bursts_.push_back(std::move(burst));
    return true;
  });
  if (ended_bursts_.size() <= kMaxEndedBurstCount) return;
  // By size over age, so that many small files do not displace the last checkpoints.
  std::ranges::sort(ended_bursts_, std::greater(), [&](const Burst& burst) {
    return burst.writes.totals.byte_count /
           ((now.time_since_epoch() - burst.writes.end_time) / 1.0s);
  });
  ended_bursts_.resize(kMaxEndedBurstCount);
}

Burst ActivityTable::describe_file(InodeId inode, const File& file, TimePoint now) {
  const int64_t first_window_number = (now.time_since_epoch() / kWindowLength) - 1;
  const Duration period = now.time_since_epoch() - first_window_number * kWindowLength;
  Burst burst{inode};
  for (const auto& [key, client] : file.clients) {
    burst.writes.add_span(client.writes);
    burst.clients.push_back({key.first, key.second, client.name, client.writes});
    burst.clients.back().writer_pid = client.writer_pid;
    burst.clients.back().job_name = client.job_name;
    for (const Window& window : client.windows) {
      if (window.number < first_window_number) continue;
      burst.clients.back().write_rates.add_rates(compute_rates(window.writes, period));
      burst.clients.back().read_rates.add_rates(compute_rates(window.reads, period));
    }
  }
  for (const auto& [server, records] : file.backups) burst.backups.push_back({server, records});
  return burst;
}

}  // namespace ldfs
