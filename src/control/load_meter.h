// Derives each server's rate and replication delay from the primaries' reports on their backups.
#pragma once

#include <optional>
#include <span>

#include "control/cluster_view.h"
#include "control/control_options.h"

namespace ldfs {

// What a primary's forwarding of a byte to one backup costs it, if receiving the byte costs 1.
// It is 0 for a server that its disk limits, and 0.35 to 1 for one that its CPU limits.
inline constexpr double kForwardingCost = 0.5;

inline constexpr int kLateRoundMemory = 20;

inline Duration convert_to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

struct LoadSample {
  // The bytes that it takes in a second, and those that it forwards times kForwardingCost.
  // It includes backfill, which after a checkpoint shows whether a slow server has recovered.
  double rate = 0;
  // Since the previous round: the bytes of its clients and of its backfill, and those that it has
  // acknowledged as a backup.
  uint64_t completed_bytes = 0;
  // The part of its links' latency that is due to this server. 0 if it had no records.
  Duration delay{};
  Duration disk_stall_time{};  // Only a primary reports it.
  // Of all its links. If its network drops packets, a few retransmission timeouts dominate it.
  Duration mean_latency{};
  // The time that it needs for the bytes that wait in clients for its grants.
  Duration backlog_delay{};
  // The written bytes that wait for it in clients and in primaries, weighted as in `rate`.
  double waiting_bytes = 0;
  double queue_length = 0;  // The mean number of records within both delays.
  // Whether it has answered another server since the previous round.
  bool has_progress = false;
  bool is_awaited = false;  // By another server.
  // Whether its heartbeat has missed this round, and one of the last kLateRoundMemory.
  bool is_late = false;
  bool was_late = false;
  bool is_silent = false;  // See ServerView::silent_round_count.
};

// A link that had work since the primary's previous report. The link to itself is its disk.
struct LinkSample {
  ServerId primary = 0;
  ServerId backup = 0;
  // The mean of the acknowledged records, or 0 for confirmations alone. Unset without an answer.
  std::optional<Duration> latency;
  Duration stall_time{};
  uint64_t completed_bytes = 0;
};

class LoadMeter {
 public:
  // Call it once in each heartbeat round.
  void add_reports(const ClusterView& view);

  // Indexed by ServerId.
  std::span<const LoadSample> get_samples() const { return samples_; }
  // Of the servers that have reported in this round.
  std::span<const LinkSample> get_link_samples() const { return link_samples_; }
  // What clients write and read, in bytes a second for the average server.
  double get_client_rate() const { return client_rate_; }
  // What clients write, and what servers copy, in bytes a second for all servers together.
  double get_write_rate() const { return write_rate_; }
  double get_backfill_rate() const { return backfill_rate_; }
  bool is_busy(const ControlOptions& options) const {
    return client_rate_ >= options.busy_bytes_per_second;
  }
  // The bytes that wait for a grant or a backup, divided by the rate of all servers.
  Duration get_client_delay() const { return client_delay_; }

 private:
  // Between a primary's last two reports.
  struct Link {
    ServerId backup = 0;
    double bytes_per_second = 0;
    double records_per_second = 0;
    Duration latency{};
  };

  struct Reporter {
    BootId boot_id = 0;
    Duration report_time{};
    uint64_t read_bytes = 0;
    uint64_t submitted_bytes = 0;
    uint64_t backfilled_bytes = 0;
    uint64_t backlog_byte_microseconds = 0;
    std::vector<PeerReport> peers;
    std::vector<Link> links;
    double read_rate = 0;
    double submit_rate = 0;
    double backfill_rate = 0;
    double backlog_bytes = 0;
  };

  void add_report(ServerId id, const ServerView& server);
  void attribute_delays();

  // These three are indexed by ServerId.
  std::vector<Reporter> reporters_;
  std::vector<int> late_countdowns_;  // The rounds for which `was_late` stays set.
  std::vector<LoadSample> samples_;
  std::vector<LinkSample> link_samples_;
  double client_rate_ = 0;
  double write_rate_ = 0;
  double backfill_rate_ = 0;
  Duration client_delay_{};
};

}  // namespace ldfs
