#include "control/load_meter.h"

#include <algorithm>
#include <utility>

namespace ldfs {
namespace {

// A server's own queue delays all of its links, and a partner's only one of them.
Duration compute_lower_quartile(std::vector<Duration>& values) {
  if (values.empty()) return {};
  const auto quartile = values.begin() + ((std::ssize(values) - 1) / 4);
  std::ranges::nth_element(values, quartile);
  return *quartile;
}

}  // namespace

void LoadMeter::add_reports(const ClusterView& view) {
  reporters_.resize(view.size());
  late_countdowns_.resize(view.size());
  samples_.assign(view.size(), {});
  link_samples_.clear();
  double total_rate = 0;
  double read_rate = 0;
  write_rate_ = backfill_rate_ = 0;
  double waiting_bytes = 0;
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    const Reporter& reporter = reporters_[primary];
    const bool is_late =
        view[primary].is_answering() && view[primary].heartbeat.report_time == reporter.report_time;
    int& countdown = late_countdowns_[primary];
    countdown = is_late ? kLateRoundMemory : std::max(countdown - 1, 0);
    samples_[primary].is_late = is_late;
    samples_[primary].was_late = countdown > 0;
    add_report(primary, view[primary]);
    samples_[primary].is_silent = view[primary].silent_round_count != 0;
    samples_[primary].rate += reporter.submit_rate + reporter.backfill_rate;
    total_rate += reporter.read_rate + reporter.submit_rate;
    read_rate += reporter.read_rate;
    write_rate_ += reporter.submit_rate;
    backfill_rate_ += reporter.backfill_rate;
    waiting_bytes += reporter.backlog_bytes;
    for (const Link& link : reporter.links) {
      samples_[primary].rate += link.bytes_per_second * kForwardingCost;
      samples_[link.backup].rate += link.bytes_per_second;
      total_rate += link.bytes_per_second;
      waiting_bytes += link.bytes_per_second * convert_to_seconds(link.latency);
    }
  }
  client_rate_ = total_rate / static_cast<double>(std::max<size_t>(view.size(), 1));
  // Bounded, even if nothing has moved in this round.
  client_delay_ = convert_to_duration(waiting_bytes / (total_rate + kMiB));
  for (LoadSample& sample : samples_) sample.is_silent &= !sample.has_progress;
  // A reported backlog includes reads, which no move of a role relieves.
  for (ServerId id = 0; write_rate_ > read_rate && id < view.size(); ++id)
    samples_[id].waiting_bytes = reporters_[id].backlog_bytes * (1 + kForwardingCost);
  attribute_delays();
}

void LoadMeter::add_report(ServerId id, const ServerView& server) {
  Reporter& reporter = reporters_[id];
  const HeartbeatReply& heartbeat = server.heartbeat;
  if (!server.is_answering()) {
    reporter = {};
    return;
  }
  if (heartbeat.report_time == reporter.report_time) return;
  const Reporter last = std::exchange(
      reporter, {heartbeat.sender.boot_id, heartbeat.report_time, heartbeat.read_bytes,
                 heartbeat.submitted_bytes, heartbeat.backfilled_bytes,
                 heartbeat.backlog_byte_microseconds, heartbeat.peers});
  std::ranges::sort(reporter.peers, {}, &PeerReport::server);
  if (last.boot_id != reporter.boot_id) return;
  const double seconds = convert_to_seconds(reporter.report_time - last.report_time);
  reporter.read_rate = static_cast<double>(reporter.read_bytes - last.read_bytes) / seconds;
  uint64_t forwarded_bytes = 0;
  reporter.submit_rate =
      static_cast<double>(reporter.submitted_bytes - last.submitted_bytes) / seconds;
  reporter.backfill_rate =
      static_cast<double>(reporter.backfilled_bytes - last.backfilled_bytes) / seconds;
  reporter.backlog_bytes =
      static_cast<double>(reporter.backlog_byte_microseconds - last.backlog_byte_microseconds) /
      (seconds * std::micro::den);
  for (const PeerReport& peer : reporter.peers) {
    if (peer.server >= samples_.size()) continue;
    const auto found = std::ranges::lower_bound(last.peers, peer.server, {}, &PeerReport::server);
    const PeerReport base =
        found != last.peers.end() && found->server == peer.server ? *found : PeerReport{};
    LinkSample link{.primary = id, .backup = peer.server, .stall_time = peer.stall_time};
    if (peer.record_count > base.record_count) {
      const uint64_t record_count = peer.record_count - base.record_count;
      link.completed_bytes = peer.byte_count - base.byte_count;
      link.latency = (peer.total_latency - base.total_latency) / record_count;
      reporter.links.push_back({peer.server, static_cast<double>(link.completed_bytes) / seconds,
                                static_cast<double>(record_count) / seconds, *link.latency});
      forwarded_bytes += link.completed_bytes;
      samples_[peer.server].completed_bytes += link.completed_bytes;
    } else if (peer.confirmation_count > base.confirmation_count) {
      link.latency = 0s;
    }
    samples_[peer.server].has_progress |= link.latency.has_value();
    samples_[peer.server].is_awaited |= peer.stall_time > 0s;
    if (link.latency || link.stall_time > 0s) link_samples_.push_back(link);
  }
  samples_[id].disk_stall_time = server.get_disk_stall_time(id);
  // After a handover it spends its time on writes that it refuses.
  samples_[id].completed_bytes +=
      (reporter.read_bytes - last.read_bytes) +
      (reporter.backfilled_bytes - last.backfilled_bytes) +
      std::max(forwarded_bytes, reporter.submitted_bytes - last.submitted_bytes);
}

// A link's latency is the backup's delay in receiving and storing, plus the primary's in sending.
void LoadMeter::attribute_delays() {
  std::vector<std::vector<Duration>> latencies_by_backup(samples_.size());
  std::vector<double> record_rates(samples_.size());
  std::vector<double> unacknowledged_counts(samples_.size());
  for (ServerId primary = 0; primary < samples_.size(); ++primary) {
    for (const Link& link : reporters_[primary].links) {
      latencies_by_backup[link.backup].push_back(link.latency);
      for (const ServerId server : {primary, link.backup}) {
        record_rates[server] += link.records_per_second;
        unacknowledged_counts[server] += link.records_per_second * convert_to_seconds(link.latency);
      }
    }
  }
  std::vector<Duration> backup_delays(samples_.size());
  std::ranges::transform(latencies_by_backup, backup_delays.begin(), compute_lower_quartile);
  std::vector<Duration> remainders;
  for (ServerId server = 0; server < samples_.size(); ++server) {
    remainders.clear();
    for (const Link& link : reporters_[server].links) {
      remainders.push_back(link.latency - backup_delays[link.backup]);
    }
    LoadSample& sample = samples_[server];
    const Duration primary_delay = std::max(compute_lower_quartile(remainders), Duration());
    sample.delay = std::max(backup_delays[server], primary_delay);
    for (const Link& link : reporters_[server].links) {
      sample.waiting_bytes +=
          link.bytes_per_second * convert_to_seconds(std::min(link.latency, primary_delay));
      samples_[link.backup].waiting_bytes +=
          link.bytes_per_second *
          convert_to_seconds(std::max(link.latency - primary_delay, Duration()));
    }
  }
  for (ServerId server = 0; server < samples_.size(); ++server) {
    LoadSample& sample = samples_[server];
    if (sample.delay == 0s) continue;
    sample.mean_latency = convert_to_duration(unacknowledged_counts[server] / record_rates[server]);
    sample.backlog_delay = convert_to_duration(reporters_[server].backlog_bytes /
                                               (1 + sample.rate + reporters_[server].read_rate));
    sample.queue_length =
        record_rates[server] * convert_to_seconds(sample.delay + sample.backlog_delay);
  }
}

}  // namespace ldfs
