#include "manager/target_table.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace ldfs {
namespace {

TargetParameters make_parameters(uint32_t server_count, uint32_t replicas = 2,
                                 uint32_t servers_per_domain = 1) {
  TargetParameters parameters{.replicas = replicas, .groups_per_server = 16};
  for (ServerId id = 0; id < server_count; ++id) {
    parameters.servers.push_back({id, std::to_string(id / servers_per_domain)});
  }
  return parameters;
}

int compute_spread(const std::vector<int>& counts) {
  return std::ranges::max(counts) - std::ranges::min(counts);
}

void expect_balanced_prefixes(const TargetTable& table) {
  for (const uint32_t group_count : table.group_counts) {
    std::vector<int> member_counts(table.parameters.servers.size());
    std::vector<int> primary_counts(member_counts.size());
    for (GroupId group = 0; group < group_count; ++group) {
      std::set<std::string> domains;
      for (const ServerId server : table.groups[group]) {
        ++member_counts.at(server);
        domains.insert(table.parameters.servers[server].failure_domain);
      }
      ASSERT_EQ(domains.size(), table.parameters.replicas);
      ++primary_counts[table.groups[group].front()];
    }
    EXPECT_LE(compute_spread(member_counts), 1) << "prefix " << group_count;
    // A few added groups may not include the servers that lack a primary role.
    EXPECT_LE(compute_spread(primary_counts), group_count == table.group_counts.front() ? 1 : 2)
        << "prefix " << group_count;
  }
}

size_t count_adjacent_equal_primaries(const TargetTable& table) {
  size_t count = 0;
  for (size_t group = 1; group < table.groups.size(); ++group) {
    if (table.groups[group].front() == table.groups[group - 1].front()) ++count;
  }
  return count;
}

int get_max_shared_group_count(const TargetTable& table) {
  std::map<std::pair<ServerId, ServerId>, int> counts;
  int maximum = 0;
  for (const std::vector<ServerId>& servers : table.groups) {
    maximum = std::max(maximum, ++counts[std::minmax(servers[0], servers[1])]);
  }
  return maximum;
}

size_t count_moved_copies(const TargetTable& before, const TargetTable& after) {
  size_t count = 0;
  for (size_t group = 0; group < before.groups.size(); ++group) {
    for (const ServerId server : before.groups[group]) {
      if (std::ranges::count(after.groups[group], server) == 0) ++count;
    }
  }
  return count;
}

TEST(TargetTableTest, NewTablesAreBalanced) {
  for (uint32_t replicas = 1; replicas <= kMaxReplicas; ++replicas) {
    for (const uint32_t server_count : {2, 3, 4, 5, 7, 8, 13, 64, 256}) {
      if (server_count < replicas) continue;
      SCOPED_TRACE(testing::Message() << server_count << " servers, " << replicas << " replicas");
      const TargetTable table = balance_targets({}, make_parameters(server_count, replicas));
      EXPECT_EQ(table.groups.size(), 16 * server_count);
      expect_balanced_prefixes(table);
      EXPECT_EQ(count_adjacent_equal_primaries(table), 0);
    }
  }
}

TEST(TargetTableTest, PartnersDiffer) {
  for (const uint32_t server_count : {4, 8, 16, 64, 256}) {
    const TargetTable table = balance_targets({}, make_parameters(server_count));
    const auto minimum = static_cast<int>((32 + server_count - 2) / (server_count - 1));
    EXPECT_LE(get_max_shared_group_count(table), minimum) << server_count << " servers";
  }
}

// The partners of a failed rack's servers are the sources of its rebuild, and its new primaries.
TEST(TargetTableTest, EveryServerGetsAnEqualShareOfAFailedRack) {
  for (const uint32_t server_count : {64, 128, 256}) {
    constexpr int kRackCount = 8;
    const uint32_t rack_size = server_count / kRackCount;
    const TargetTable table = balance_targets({}, make_parameters(server_count, 2, rack_size));
    std::map<std::pair<ServerId, uint32_t>, int> source_counts;
    std::map<std::pair<ServerId, uint32_t>, int> promotion_counts;
    for (const std::vector<ServerId>& servers : table.groups) {
      ASSERT_LE((++source_counts[{servers[0], servers[1] / rack_size}]), 5);  // 32 / 7 on average.
      ASSERT_LE((++source_counts[{servers[1], servers[0] / rack_size}]), 5);
      ASSERT_LE((++promotion_counts[{servers[1], servers[0] / rack_size}]), 4);
    }
  }
}

TEST(TargetTableTest, PartnersDifferInUnequalRacks) {
  TargetParameters parameters = make_parameters(100);
  for (TargetServer& server : parameters.servers)
    server.failure_domain = std::to_string(server.id % 7);
  const TargetTable table = balance_targets({}, parameters);
  expect_balanced_prefixes(table);
  EXPECT_EQ(get_max_shared_group_count(table), 1);
}

TEST(TargetTableTest, CopiesLieInDifferentFailureDomains) {
  expect_balanced_prefixes(balance_targets({}, make_parameters(12, 2, 6)));
  expect_balanced_prefixes(balance_targets({}, make_parameters(12, 2, 4)));
  expect_balanced_prefixes(balance_targets({}, make_parameters(64, 3, 8)));
}

TEST(TargetTableTest, SmallFailureDomainTakesOneCopyOfEveryGroup) {
  const TargetTable table = balance_targets({}, make_parameters(5, 2, 4));
  for (const std::vector<ServerId>& servers : table.groups) {
    EXPECT_EQ(std::ranges::count(servers, 4), 1);
  }
}

TEST(TargetTableTest, TooFewFailureDomainsGiveShortGroups) {
  const TargetTable table =
      balance_targets(balance_targets({}, make_parameters(2)), make_parameters(1));
  EXPECT_EQ(table.groups, std::vector<std::vector<ServerId>>(32, {0}));
}

TEST(TargetTableTest, GrowthMovesOnlyTheShareOfTheNewServers) {
  for (const auto& [old_count, new_count] : {std::pair(4U, 8U), {4, 5}, {64, 65}, {128, 256}}) {
    SCOPED_TRACE(testing::Message() << old_count << " to " << new_count);
    const TargetTable before = balance_targets({}, make_parameters(old_count));
    const TargetTable after = balance_targets(before, make_parameters(new_count));
    EXPECT_EQ(after.group_counts, (std::vector{16 * old_count, 16 * new_count}));
    expect_balanced_prefixes(after);
    EXPECT_EQ(count_moved_copies(before, after),
              (new_count - old_count) * (32 * old_count / new_count));
  }
}

TEST(TargetTableTest, ShrinkingMovesLittleMoreThanTheRemovedCopies) {
  const TargetTable before =
      balance_targets(balance_targets({}, make_parameters(4)), make_parameters(8));
  const TargetTable after = balance_targets(before, make_parameters(4));
  expect_balanced_prefixes(after);
  EXPECT_LE(count_moved_copies(before, after), (4 * 32) + 4);
}

TEST(TargetTableTest, EveryPrefixStaysBalancedThroughManyChanges) {
  TargetTable table;
  for (const uint32_t server_count : {3, 4, 5, 6, 7, 8, 7, 6, 5, 4, 16, 2}) {
    SCOPED_TRACE(server_count);
    table = balance_targets(table, make_parameters(server_count));
    expect_balanced_prefixes(table);
    EXPECT_LE(count_adjacent_equal_primaries(table), table.group_counts.size());
    EXPECT_EQ(balance_targets(table, table.parameters).groups, table.groups);
  }
}

}  // namespace
}  // namespace ldfs
