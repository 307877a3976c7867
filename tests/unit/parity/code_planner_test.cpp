#include "manager/parity/code_planner.h"

#include <gtest/gtest.h>

#include <set>

#include "manager/recovery/history_guard.h"
#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

struct Topology {
  uint32_t host_count = 0;
  uint32_t disks_per_host = 1;
  uint32_t domain_count = 0;
  uint32_t replicas = 2;
};

ClusterView make_cluster(const Topology& topology) {
  ClusterView view = make_view(topology.host_count * topology.disks_per_host);
  for (size_t id = 0; id < view.size(); ++id) {
    view[id].address = std::to_string(id % topology.host_count);
    view[id].failure_domain = std::to_string(id % topology.host_count % topology.domain_count);
  }
  return view;
}

// Returns 0 for a refusal.
uint32_t select_data_cell_count(const Topology& topology) {
  const auto code_id = CodePlanner(make_cluster(topology), topology.replicas, {}).select_code();
  if (code_id.ok()) return kDataCellCounts.at(*code_id);
  EXPECT_EQ(get_errno(code_id.status()), EOPNOTSUPP);
  return 0;
}

TEST(CodePlannerTest, CodeFollowsFromHostsAndDomains) {
  EXPECT_EQ(select_data_cell_count({10, 1, 10}), 8);
  EXPECT_EQ(select_data_cell_count({10, 1, 5}), 8);
  EXPECT_EQ(select_data_cell_count({9, 4, 9}), 4);
  EXPECT_EQ(select_data_cell_count({40, 1, 4}), 4);
  EXPECT_EQ(select_data_cell_count({6, 1, 3}), 4);
  EXPECT_EQ(select_data_cell_count({5, 4, 5}), 0);
  EXPECT_EQ(select_data_cell_count({40, 1, 2}), 0);
  EXPECT_EQ(select_data_cell_count({40, 1, 9, 3}), 4);
  EXPECT_EQ(select_data_cell_count({40, 1, 5, 3}), 0);
}

TEST(CodePlannerTest, TableKeepsTheRulesAndIsBalanced) {
  for (const Topology& topology : {Topology{12, 1, 12}, {6, 2, 3}, {20, 3, 5}, {60, 3, 12, 3}}) {
    const ClusterView view = make_cluster(topology);
    CodePlanner planner(view, topology.replicas, {});
    const CodeTable table = planner.create_table(planner.select_code().value());
    const size_t max_per_domain = topology.domain_count >= table.get_cell_count() ? 1 : 2;
    std::vector<int> position_counts(view.size());
    std::vector<int> parity_counts(view.size());
    for (uint32_t set_index = 0; set_index < table.count_sets(); ++set_index) {
      const std::span<const ServerId> set = table.get_set(set_index);
      std::set<std::string> hosts;
      std::map<std::string, size_t> counts_by_domain;
      for (size_t index = 0; index < set.size(); ++index) {
        EXPECT_TRUE(hosts.insert(view[set[index]].address).second);
        EXPECT_LE(++counts_by_domain[view[set[index]].failure_domain], max_per_domain);
        EXPECT_EQ(planner.select_replacement(set, index, /*is_optional=*/true), std::nullopt);
        ++position_counts[set[index]];
      }
      for (const ServerId server : set.last(kParityCellCount)) ++parity_counts[server];
    }
    EXPECT_LE(std::ranges::max(position_counts) - std::ranges::min(position_counts), 2);
    EXPECT_LE(std::ranges::max(parity_counts) - std::ranges::min(parity_counts), 4);
  }
}

TEST(CodePlannerTest, ReplacementKeepsTheDomainRule) {
  const ClusterView view = make_cluster({7, 1, 3});  // Servers 0, 3 and 6 share a domain.
  const CodePlanner planner(view, 2, {});
  const std::vector<ServerId> set{0, 1, 2, 3, 4, 5};
  EXPECT_EQ(planner.select_replacement(set, 3, /*is_optional=*/false), 6);
  EXPECT_EQ(planner.select_replacement(set, 4, /*is_optional=*/false), std::nullopt);
}

TEST(ServerQuorumTest, EachQuorumHasAServerOfEachRecordingSet) {
  constexpr uint32_t kServerCount = 7;
  for (const bool has_table : {false, true}) {
    PlacementState state;
    for (ServerId id = 0; id < kServerCount; ++id) {
      state.servers.push_back(
          {{.id = id, .address = std::to_string(id), .failure_domain = std::to_string(id % 3)}});
    }
    if (has_table) state.map.apply_delta({.code_tables = {{0, 1, {0, 1, 2, 3, 4, 5}}}});
    const auto make_predicate = [](uint32_t mask) {
      return [mask](ServerId id) { return ((mask >> id) & 1U) != 0; };
    };
    EXPECT_EQ(is_quorum(state, 2, make_predicate(0b1111100)), has_table);
    EXPECT_FALSE(is_quorum(state, 2, make_predicate(0b1111000)));
    for (uint32_t quorum = 0; quorum < 1U << kServerCount; ++quorum) {
      if (!is_quorum(state, 2, make_predicate(quorum))) continue;
      EXPECT_FALSE(intersects_every_quorum(state, 2, make_predicate(~quorum))) << quorum;
    }
  }
}

}  // namespace
}  // namespace ldfs
