#include "client/data/replica_selector.h"

#include "common/hash.h"

namespace ldfs {
namespace {

constexpr Duration kRefusalTime = 1s;
// The queues of an earlier restore say nothing about the next one.
constexpr Duration kEstimateLifetime = 5s;
// A primary keeps all reads unless its latency is above 3/2 of the backup's plus this margin.
// It exceeds the cost of a cache miss, since diverted reads waste read-ahead and cause more misses.
constexpr Duration kLatencyMargin = 5ms;
// The rest keeps the primary's latency up to date.
constexpr double kMaxBackupShare = 0.9;

}  // namespace

void ReplicaSelector::record_latency(ServerId server, Duration latency, TimePoint now) {
  if (server >= estimates_.size()) estimates_.resize(size_t{server} + 1);
  mean_latency_ += (latency - mean_latency_) / (mean_latency_ == 0s ? 1 : 16);
  // The estimate rises slowly and falls fast, so that the cache misses of a healthy server do not
  // divert its reads.
  const Duration average = get_latency(server, now);
  const Duration difference = std::min(latency, 2 * average + kLatencyMargin) - average;
  estimates_[server] = {average + (difference / (difference < 0s ? 2 : 8)),
                        now + kEstimateLifetime};
}

void ReplicaSelector::record_refusal(TimePoint now) { refusal_end_time_ = now + kRefusalTime; }

std::optional<ServerId> ReplicaSelector::select_backup(ServerId primary,
                                                       std::span<const ServerId> backups,
                                                       TimePoint now) {
  if (backups.empty()) return std::nullopt;
  const ServerId backup =
      std::ranges::min(backups, {}, [&](ServerId server) { return get_latency(server, now); });
  const std::chrono::duration<double> limit = get_latency(backup, now) * 3 / 2 + kLatencyMargin;
  if (get_latency(primary, now) <= limit) return std::nullopt;
  const double ratio = limit / get_latency(primary, now);
  const double draw = static_cast<double>(mix_bits(++draw_count_) % 1024) / 1024;
  if (draw >= std::min(1 - (ratio * ratio), kMaxBackupShare)) return std::nullopt;
  return backup;
}

Duration ReplicaSelector::get_latency(ServerId server, TimePoint now) const {
  return server < estimates_.size() && now < estimates_[server].expiry_time
             ? estimates_[server].latency
             : mean_latency_;
}

}  // namespace ldfs
