#include "manager/load_meter.h"

#include <utility>

namespace ldfs {
namespace {

constexpr Duration kMinWindowDuration = 35ms;
constexpr Duration kMaxWindowDuration = 500ms;
constexpr Duration kAveragingTime = kMaxWindowDuration;
constexpr Duration kMinPauseDuration = 110ms;
constexpr Duration kPauseRecoveryTime = 600ms;
constexpr uint64_t kWindowRecordsPerServer = 24;
// With fewer records in a window, a server has no sample.
constexpr uint64_t kMinSampleRecordCount = 2;

// Returns the lower median, which one slow partner out of two does not raise.
Duration compute_median(std::vector<Duration> values) {
  const auto middle = values.begin() + ((std::ssize(values) - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

struct ServerLinks {
  uint64_t record_count = 0;
  Duration total_latency{};
  std::vector<Duration> latencies_as_backup;
  std::vector<Duration> latencies_as_primary;

  std::optional<LoadSample> compute_sample() const {
    if (record_count < kMinSampleRecordCount || latencies_as_backup.empty()) return std::nullopt;
    Duration latency = compute_median(latencies_as_backup);
    // A server that sends slowly sees all of its backups as slow.
    if (latencies_as_primary.size() > 1) {
      latency = std::max(latency, compute_median(latencies_as_primary));
    }
    return LoadSample{.latency = latency, .total_latency = total_latency};
  }
};

}  // namespace

std::optional<LoadWindow> LoadMeter::add_reports(const ClusterView& view, TimePoint now) {
  servers_.resize(view.size());
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    if (!view[primary].is_answering()) continue;
    const HeartbeatReply& heartbeat = view[primary].heartbeat;
    detect_pause(servers_[primary], view[primary].heartbeat_time, now);
    if (std::exchange(servers_[primary].read_bytes, heartbeat.read_bytes) != heartbeat.read_bytes ||
        heartbeat.waiting_client_count != 0) {
      activity_time_ = now;
    }
    for (const PeerReport& report : heartbeat.peers) {
      if (report.server >= view.size()) continue;
      if (report.stall_time > 0s) activity_time_ = now;
      Link& link = servers_[primary].links[report.server];
      // The first report has the totals since the primary started.
      const PeerReport last = std::exchange(link.last_report, report).value_or(report);
      if (report.record_count <= last.record_count || report.total_latency < last.total_latency) {
        continue;
      }
      link.record_count += report.record_count - last.record_count;
      link.total_latency += report.total_latency - last.total_latency;
      window_record_count_ += report.record_count - last.record_count;
      activity_time_ = servers_[report.server].progress_time = now;
    }
  }
  const Duration elapsed = now - window_start_;
  const bool has_enough_records = window_record_count_ >= kWindowRecordsPerServer * view.size() &&
                                  elapsed >= std::max(kMinWindowDuration, median_latency_);
  if (!has_enough_records && elapsed < kMaxWindowDuration) return std::nullopt;
  return end_window(now);
}

// A pause stops both heartbeats and acknowledgements. Pauses in quick succession count as load.
void LoadMeter::detect_pause(MeteredServer& server, TimePoint heartbeat_time, TimePoint now) {
  if (now < std::max(heartbeat_time, server.progress_time) + kMinPauseDuration) return;
  if (server.heartbeat_time != heartbeat_time && now < server.recovery_time + kPauseRecoveryTime)
    return;
  server.heartbeat_time = heartbeat_time;
  server.recovery_time = now + kPauseRecoveryTime;
}

LoadWindow LoadMeter::end_window(TimePoint now) {
  std::vector<ServerLinks> links_by_server(servers_.size());
  for (ServerId primary = 0; primary < servers_.size(); ++primary) {
    for (auto& [backup, link] : servers_[primary].links) {
      if (link.record_count == 0) continue;
      for (const ServerId server : {primary, backup}) {
        links_by_server[server].record_count += link.record_count;
        links_by_server[server].total_latency += link.total_latency;
      }
      const Duration latency = link.total_latency / link.record_count;
      links_by_server[backup].latencies_as_backup.push_back(latency);
      links_by_server[primary].latencies_as_primary.push_back(latency);
      link = {.last_report = link.last_report};
    }
  }
  const Duration duration = now - std::exchange(window_start_, now);
  LoadWindow window{.records_per_second =
                        static_cast<double>(std::exchange(window_record_count_, 0)) /
                        std::chrono::duration<double>(duration).count()};
  for (const ServerLinks& links : links_by_server) window.samples.push_back(links.compute_sample());
  for (const ServerLinks& links : links_by_server) {
    window.mean_queue_length += std::chrono::duration<double>(links.total_latency) / (2 * duration);
  }
  update_latencies(window, duration);
  return window;
}

void LoadMeter::update_latencies(LoadWindow& window, Duration duration) {
  const auto update_average = [&](Duration& average, Duration value) {
    average +=
        (value - average) * (std::min(duration, kAveragingTime) / 1ms) / (kAveragingTime / 1ms);
  };
  std::vector<Duration> latencies;
  Duration sum{};
  for (const std::optional<LoadSample>& sample : window.samples) {
    if (sample) sum += latencies.emplace_back(sample->latency);
  }
  const int64_t count = std::ssize(latencies);
  if (count != 0) {
    median_latency_ = compute_median(std::move(latencies));
    update_average(mean_latency_, sum / count);
  }
  for (ServerId server = 0; server < servers_.size(); ++server) {
    std::optional<LoadSample>& sample = window.samples[server];
    update_average(servers_[server].latency, sample ? sample->latency : mean_latency_);
    if (!sample) continue;
    // The writers that queue at one server are missing at the others, whose latency then says
    // nothing about the size of that queue. The mean over all servers does.
    sample->reference_latency = count == 1 ? sample->latency
                                           : std::max((sum - sample->latency) / (count - 1),
                                                      mean_latency_ * (count - 2) / count);
  }
}

}  // namespace ldfs
