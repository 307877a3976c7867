#include "manager/space_policy.h"

#include <absl/algorithm/container.h>

#include <map>

namespace ldfs {
namespace {

// Weights are computed for kGrowthFactor times the stored data, and stay until they are wrong for
// every amount between the other two factors. So the rotation of checkpoints moves no group.
constexpr double kMinGrowthFactor = 1.5;
constexpr double kGrowthFactor = 2;
constexpr double kMaxGrowthFactor = 8;
// One checkpoint can write this much to a server before a move could make room.
constexpr uint64_t kMinExpectedBytesPerServer = 64 * kGiB;
// The relative difference below which two weights count as equal.
constexpr double kWeightTolerance = 0.08;

bool accepts_data(const ServerView& server) {
  return server.is_answering() && server.mode == ServerMode::kActive;
}

// Spreads `total_bytes` as evenly as `capacities`, which are sorted, allow, and returns the load of
// the largest server.
double compute_max_load(const std::vector<double>& capacities, double total_bytes) {
  for (size_t index = 0; index < capacities.size(); ++index) {
    const double equal_share = total_bytes / static_cast<double>(capacities.size() - index);
    if (equal_share <= capacities[index]) return equal_share;
    total_bytes -= capacities[index];
  }
  return capacities.back();
}

class WeightCalculator {
 public:
  WeightCalculator(const std::vector<TargetServer>& servers, const ClusterView& view) {
    for (const TargetServer& server : servers) {
      if (!view[server.id].has_answered) continue;
      capacities_.push_back(static_cast<double>(view[server.id].heartbeat.capacity_bytes));
      live_bytes_ += view[server.id].get_live_bytes() + view[server.id].get_cell_bytes();
    }
    std::ranges::sort(capacities_);
  }

  // Returns the capacity from which a server has the full weight.
  double compute_full_capacity(double growth_factor) const {
    if (capacities_.empty()) return 0;
    const auto min_bytes = static_cast<double>(kMinExpectedBytesPerServer * capacities_.size());
    return compute_max_load(capacities_,
                            std::max(growth_factor * static_cast<double>(live_bytes_), min_bytes));
  }

 private:
  std::vector<double> capacities_;
  uint64_t live_bytes_ = 0;
};

// `server` has answered.
double compute_weight(const ServerView& server, double full_capacity) {
  const auto capacity = static_cast<double>(server.heartbeat.capacity_bytes);
  return capacity >= full_capacity ? kFullWeight
                                   : std::max(kFullWeight * capacity / full_capacity, 1.0);
}

}  // namespace

void assign_weights(std::vector<TargetServer>& servers,
                    const std::vector<TargetServer>& previous_servers, const ClusterView& view) {
  const WeightCalculator calculator(servers, view);
  const double min_full_capacity = calculator.compute_full_capacity(kMinGrowthFactor);
  const double max_full_capacity = calculator.compute_full_capacity(kMaxGrowthFactor);
  bool is_outdated = false;
  for (TargetServer& server : servers) {
    const auto previous =
        std::ranges::lower_bound(previous_servers, server.id, {}, &TargetServer::id);
    const bool is_new = previous == previous_servers.end() || previous->id != server.id;
    server.weight = is_new ? kFullWeight : previous->weight;
    if (!view[server.id].has_answered) continue;
    is_outdated |= server.weight * (1 - kWeightTolerance) >
                       compute_weight(view[server.id], min_full_capacity) ||
                   (server.weight + 1) * (1 + kWeightTolerance) <
                       compute_weight(view[server.id], max_full_capacity);
  }
  if (!is_outdated) return;
  const double full_capacity = calculator.compute_full_capacity(kGrowthFactor);
  for (TargetServer& server : servers) {
    if (!view[server.id].has_answered) continue;
    const double weight = compute_weight(view[server.id], full_capacity);
    const bool is_nearly_full_weight = weight >= kFullWeight * (1 - (kWeightTolerance / 2));
    server.weight = is_nearly_full_weight ? kFullWeight : static_cast<uint32_t>(weight);
  }
}

void mark_full_servers(ClusterView& view) {
  uint64_t capacity_bytes = 0;
  uint64_t live_bytes = 0;
  for (const ServerView& server : view) {
    if (!accepts_data(server)) continue;
    if (!server.heartbeat.is_full) capacity_bytes += server.heartbeat.capacity_bytes;
    live_bytes += server.get_live_bytes() + server.get_cell_bytes();
  }
  // Unless all data fits on the other servers, partial copies would fill them and free nothing.
  const bool has_space = live_bytes < capacity_bytes / 5 * 4;
  for (ServerView& server : view) {
    server.keeps_copies_while_full = !has_space && server.heartbeat.is_full;
  }
}

bool must_reclaim_extra_copies(GroupPlacement placement, const ClusterView& view,
                               uint32_t replicas) {
  if (placement.targets.size() < placement.groups.size() ||
      std::ranges::none_of(view, &ServerView::keeps_copies_while_full)) {
    return false;
  }
  return std::ranges::any_of(placement.groups, [&](const GroupEntry& group) {
    const auto is_blocked = [&](const Member& member) {
      const GroupReport* report = view[member.server].find_report(group);
      return report != nullptr && report->is_backfill_out_of_space;
    };
    return std::ranges::any_of(group.members, is_blocked) &&
           std::ranges::all_of(placement.targets[group.id],
                               [&](ServerId server) { return view[server].is_healthy(); }) &&
           count_copies(group, view, /*needs_proof=*/false) < replicas;
  });
}

uint64_t compute_backfill_space(const ServerView& server) {
  const uint64_t bytes = server.heartbeat.available_bytes + server.heartbeat.reclaimable_bytes;
  return bytes - std::min(bytes, server.heartbeat.capacity_bytes / 16);
}

// A failure domain stores at most one copy. So if the `count` largest ones store one each, the
// others must hold the remaining copies.
uint64_t compute_writable_bytes(const ClusterView& view, uint32_t replicas) {
  std::map<std::string_view, uint64_t> bytes_by_domain;
  for (const ServerView& server : view) {
    if (accepts_data(server))
      bytes_by_domain[server.failure_domain] += server.heartbeat.available_bytes;
  }
  std::vector<uint64_t> domain_bytes(replicas);  // The zeros stand for missing domains.
  for (const auto& [domain, bytes] : bytes_by_domain) domain_bytes.push_back(bytes);
  std::ranges::sort(domain_bytes, std::greater());
  uint64_t remaining_bytes = absl::c_accumulate(domain_bytes, uint64_t{0});
  uint64_t writable_bytes = remaining_bytes;
  for (uint32_t count = 0; count < replicas; ++count) {
    writable_bytes = std::min(writable_bytes, remaining_bytes / (replicas - count));
    remaining_bytes -= domain_bytes[count];
  }
  return writable_bytes;
}

}  // namespace ldfs
