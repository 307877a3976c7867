#include "manager/parity/code_planner.h"

#include <set>

#include "common/hash.h"

namespace ldfs {
namespace {

// A server then has about 40 positions, so that a rebuild spreads over the cluster.
constexpr uint32_t kSetsPerServer = 4;

}  // namespace

// The loss of `replicas` - 1 failure domains must leave every set readable.
CodePlanner::CodePlanner(const ClusterView& view, uint32_t replicas,
                         const std::vector<TargetServer>& weights)
    : max_cells_per_domain_(replicas > 2 ? 1 : kParityCellCount) {
  std::map<std::string_view, uint32_t> hosts;
  std::map<std::string_view, uint32_t> domains;
  for (const ServerView& server : view) {
    servers_.push_back(
        {.host = hosts.try_emplace(server.address, hosts.size()).first->second,
         .domain = domains.try_emplace(server.failure_domain, domains.size()).first->second,
         .is_eligible = server.mode == ServerMode::kActive});
  }
  for (const TargetServer& server : weights) servers_.at(server.id).weight = server.weight;
}

uint32_t CodePlanner::count_placeable_cells() const {
  std::set<uint32_t> hosts;
  std::map<uint32_t, uint32_t> counts_by_domain;
  uint32_t count = 0;
  for (const Server& server : servers_) {
    if (server.is_eligible && hosts.insert(server.host).second &&
        ++counts_by_domain[server.domain] <= max_cells_per_domain_) {
      ++count;
    }
  }
  return count;
}

StatusOr<uint32_t> CodePlanner::select_code() const {
  const uint32_t count = count_placeable_cells();
  for (uint32_t id = kDataCellCounts.size(); id-- > 0;) {
    if (kDataCellCounts.at(id) + kParityCellCount <= count) return id;
  }
  return make_error(EOPNOTSUPP,
                    "the cluster is too small for parity: it needs active servers on {} hosts, of "
                    "which at most {} count in each failure domain, and has {}",
                    kDataCellCounts.front() + kParityCellCount, max_cells_per_domain_, count);
}

CodeTable CodePlanner::create_table(uint32_t code_id) {
  CodeTable table{.id = code_id};
  load_table(table);
  const auto set_count = std::min<uint32_t>(
      kSetsPerServer * std::ranges::count_if(servers_, &Server::is_eligible), kMaxCodeSetCount);
  std::vector<uint32_t> parity_counts(servers_.size());
  for (uint32_t set_index = 0; set_index < set_count; ++set_index) {
    std::vector<ServerId> set;
    while (set.size() < table.get_cell_count()) {
      const std::optional<ServerId> server = select_server(set, set.size());
      if (!server) return {.id = code_id};  // The disks of a host are in several domains.
      ++servers_[set.emplace_back(*server)].position_count;
    }
    // Only data cells are read, so the parity must be spread as well.
    std::ranges::sort(set, std::greater(), [&](ServerId server) {
      return std::pair(static_cast<double>(parity_counts[server]) / servers_[server].position_count,
                       server);
    });
    for (const ServerId server : std::span(set).last(kParityCellCount)) ++parity_counts[server];
    table.servers.insert(table.servers.end(), set.begin(), set.end());
  }
  return table;
}

void CodePlanner::load_table(const CodeTable& table) {
  for (Server& server : servers_) server.position_count = 0;
  for (const ServerId server : table.servers) ++servers_.at(server).position_count;
}

uint32_t CodePlanner::count_in_domain(std::span<const ServerId> set, size_t index,
                                      ServerId server) const {
  uint32_t count = 0;
  for (size_t other = 0; other < set.size(); ++other) {
    if (other != index && servers_[set[other]].domain == servers_[server].domain) ++count;
  }
  return count;
}

bool CodePlanner::can_replace(std::span<const ServerId> set, size_t index, ServerId server) const {
  for (size_t other = 0; other < set.size(); ++other) {
    if (other != index && servers_[set[other]].host == servers_[server].host) return false;
  }
  return count_in_domain(set, index, server) < max_cells_per_domain_;
}

bool CodePlanner::is_set_spread(std::span<const ServerId> set) const {
  for (size_t index = 0; index < set.size(); ++index) {
    if (!can_replace(set, index, set[index])) return false;
  }
  return true;
}

double CodePlanner::get_load(ServerId server, uint32_t added_count) const {
  return static_cast<double>(servers_[server].position_count + added_count) /
         servers_[server].weight;
}

std::optional<ServerId> CodePlanner::select_server(std::span<const ServerId> set,
                                                   size_t index) const {
  // It breaks ties, so that each server shares sets with many others.
  uint64_t seed = index;
  for (const ServerId server : set)
    seed = mix_bits(seed + server + servers_[server].position_count);
  std::optional<ServerId> best_server;
  std::tuple<uint32_t, double, uint64_t> best_cost;
  for (ServerId server = 0; server < servers_.size(); ++server) {
    if (!servers_[server].is_eligible || (index < set.size() && server == set[index]) ||
        !can_replace(set, index, server)) {
      continue;
    }
    const std::tuple cost(count_in_domain(set, index, server), get_load(server, 1),
                          mix_bits(seed + server));
    if (best_server && cost >= best_cost) continue;
    best_server = server;
    best_cost = cost;
  }
  return best_server;
}

std::optional<ServerId> CodePlanner::select_replacement(std::span<const ServerId> set, size_t index,
                                                        bool is_optional) const {
  const std::optional<ServerId> server = select_server(set, index);
  if (!server || !is_optional) return server;
  // The margin of one position keeps a new table as it is.
  const bool is_better =
      std::pair(count_in_domain(set, index, *server), get_load(*server, 2)) <
      std::pair(count_in_domain(set, index, set[index]), get_load(set[index], 0));
  return is_better ? server : std::nullopt;
}

void CodePlanner::record_move(ServerId source, ServerId target) {
  --servers_[source].position_count;
  ++servers_[target].position_count;
}

}  // namespace ldfs
