// The requests that opens and size queries take, which depend on the stripe bound.

#include <set>

#include "simulation/scenarios/resize_scenario.h"

namespace ldfs {
namespace {

class StripeBoundTest : public ResizeScenario {
 protected:
  StripeBoundTest() { options_.manager.groups_per_server = 32; }

  // Returns how many groups a size query asks, and checks its result.
  size_t count_queried_groups(uint64_t expected_size) {
    const auto groups = std::make_shared<std::set<GroupId>>();
    const auto queries = std::make_shared<std::multiset<std::pair<const void*, GroupId>>>();
    proxy_->add_observer(
        {MessageType::kGetSize}, [groups, queries](const ObservedMessage& message) {
          for (const GroupId group : message.decode_body<GetSizeRequest>().groups) {
            groups->insert(group);
            queries->emplace(&message.flow.get_destination(), group);
          }
        });
    EXPECT_EQ(get_size(), expected_size);
    for (const auto& query : *queries)
      EXPECT_EQ(queries->count(query), 1) << "group " << query.second;
    return groups->size();
  }
  std::shared_ptr<size_t> count_requests(MessageType type) {
    auto count = std::make_shared<size_t>();
    proxy_->add_observer({type}, [count](const ObservedMessage& /*message*/) { ++*count; });
    return count;
  }
  // Extends the file to all groups, so that it ends in the home group. Returns its size.
  uint64_t extend_to_home_group() {
    const FileLayout& layout = writer_.get_layout();
    uint64_t offset = uint64_t{layout.group_count} * kStripeSize;
    write_bytes(std::string(offset, 'o'), 0);
    while (locate_group(layout, offset) != locate_home_group(layout)) offset += kStripeSize;
    write_bytes("e", offset);
    return offset + 1;
  }
};

TEST_F(StripeBoundTest, SizeQueryOfALargeFileTakesOneRequestToEachServer) {
  const uint64_t size = extend_to_home_group();
  const auto query_count = count_requests(MessageType::kGetSize);
  const auto confirmation_count = count_requests(MessageType::kConfirmEpochs);
  EXPECT_EQ(get_size(), size);
  EXPECT_EQ(*query_count, options_.server_count);
  EXPECT_EQ(*confirmation_count, 0);
}

TEST_F(StripeBoundTest, OpensShareEachQueryOfTheBoundThatFollowsTheirStart) {
  ClientNode& client = cluster_->add_client();
  const OpenReply opened =
      get_simulator()
          .run_task(client.get_namespace().open_file({}, {kPath}, {.can_write = true}))
          .value();
  const auto query_count = count_requests(MessageType::kRaiseStripeBound);
  const auto finish_open = [&](TimePoint start_time, bool truncates) {
    require_ok(get_simulator()
                   .run_task(client.get_unrecorded_client().finish_open(opened, start_time,
                                                                        kTimeout, truncates))
                   .status());
  };
  const TimePoint start_time = client.get_clock().now();
  finish_open(start_time, /*truncates=*/false);
  finish_open(start_time, /*truncates=*/false);
  finish_open(client.get_clock().now(), /*truncates=*/true);
  EXPECT_EQ(*query_count, 1);

  extend_to_home_group();
  finish_open(client.get_clock().now(), /*truncates=*/false);
  const FileLayout& layout = opened.capability.layout;
  EXPECT_EQ(client.get_unrecorded_client().get_stripe_bound(layout), layout.group_count);
}

class BusyHomeGroupTest : public StripeBoundTest {
 protected:
  BusyHomeGroupTest() {
    options_.server_count = 24;
    options_.manager.groups_per_server = 4;
  }

  // Returns the servers that `client` asks for routes from now on.
  std::shared_ptr<std::set<const SimulatedHost*>> record_route_sources(const ClientNode& client) {
    auto sources = std::make_shared<std::set<const SimulatedHost*>>();
    proxy_->add_observer({.type = MessageType::kGetRoutes, .source = &client},
                         [sources](const ObservedMessage& message) {
                           sources->insert(&message.flow.get_destination());
                         });
    return sources;
  }
};

TEST_F(BusyHomeGroupTest, OpensRepeatNoQueryOfTheBoundAndPollNoRoutes) {
  ClientNode& client = *other_.client;
  const auto sources = record_route_sources(client);
  const auto query_count = count_requests(MessageType::kRaiseStripeBound);
  proxy_->hold_messages({.type = MessageType::kRaiseStripeBound}, SIZE_MAX);
  for (int count = 0; count < 3; ++count)
    require_ok(get_simulator().run_task(client.create_file(kPath, kStripeSize, kTimeout)).status());
  EXPECT_EQ(*query_count, 1);
  EXPECT_TRUE(sources->empty());
}

TEST_F(BusyHomeGroupTest, SlowTruncatesReuseTheirSourcesOfRoutes) {
  ClientNode& client = *other_.client;
  const auto sources = record_route_sources(client);
  for (int count = 0; count < 10; ++count) {
    HeldMessages& request = proxy_->hold_messages({.type = MessageType::kResize});
    const auto status = client.start_task(client.truncate_file(other_, 0, kTimeout));
    run_for(290ms);
    request.release();
    wait_until("the truncate", [&] { return status->has_value(); });
    require_ok(status->value());
  }
  EXPECT_GE(sources->size(), 2);
  EXPECT_LE(sources->size(), 4);
}

TEST_F(StripeBoundTest, SizeQueryDiscardsAnswersThatPrecedeTheTruncateOfTheHomeGroup) {
  extend_to_home_group();
  HeldMessages& request = proxy_->hold_messages(
      {.type = MessageType::kGetSize, .source = other_.client, .destination = &find_primary_at(0)});
  const auto size = other_.client->start_task(other_.client->get_size(other_, kTimeout));
  wait_until_held(request);
  run_for(5ms);
  truncate_file(writer_, 5);
  run_for(5ms);
  request.release();
  wait_until("the size", [&] { return size->has_value(); });
  EXPECT_EQ(size->value().value(), 5);
  EXPECT_EQ(get_probe_count("client.size_query_overlapped_transaction"), 0);
}

TEST_F(StripeBoundTest, SizeQueryTakesNoAnswerOfADeposedPrimary) {
  const uint64_t size = extend_to_home_group();
  EXPECT_EQ(get_size(), size);
  const ServerNode& primary = find_primary_at(0);
  for (Node* node : cluster_->get_nodes()) {
    if (node != &primary && node != other_.client)
      get_network().partition(node->get_host(), primary.get_host());
  }
  write_range(writer_, {size, size + 1});
  EXPECT_EQ(get_size(), size + 1);
}

TEST_F(StripeBoundTest, WritePastARaisedBoundNeedsNoPrimaryOfTheHomeGroup) {
  const ClientFile early_file = open_file();
  extend_to_home_group();
  const ClientFile late_file = open_file();
  ServerNode& primary = find_primary_at(0);
  const auto is_primary = [&](const Member& member) { return &find_server(member) == &primary; };
  uint64_t offset = 100 * uint64_t{kStripeSize};
  while (std::ranges::any_of(load_group_at(offset).members, is_primary)) offset += kStripeSize;
  for (ManagerNode& manager : cluster_->get_managers()) manager.pause();
  primary.lose_power();

  const auto raise_count = count_requests(MessageType::kRaiseStripeBound);
  EXPECT_EQ(wait_for_result(start_write(late_file, {offset, offset + 10}, 1s)), 0);
  EXPECT_EQ(*raise_count, 0);
  EXPECT_EQ(wait_for_result(start_write(early_file, {offset + 10, offset + 20}, 1s)), 0);
  EXPECT_EQ(get_probe_count("client.stripe_bound_from_backup"), 1);
}

class LargeClusterOpenTest : public StripeBoundTest {
 protected:
  LargeClusterOpenTest() {
    options_.server_count = 12;
    options_.manager.groups_per_server = 8;
  }

  size_t count_fence_queries(Task<StatusOr<ClientFile>> open) {
    const auto count = count_requests(MessageType::kGetFences);
    require_ok(get_simulator().run_task(std::move(open)).status());
    return *count;
  }
};

class LargeMapTest : public Scenario {
 protected:
  LargeMapTest() { options_.manager.groups_per_server = 100; }
};

TEST_F(LargeMapTest, ClientFetchesTheMapFromAManagerOnlyIfNoServerAnswers) {
  start_cluster();
  size_t route_count = 0;
  proxy_->add_observer(
      {.type = MessageType::kGetRoutes, .is_reply = true, .source = &cluster_->get_managers()[0]},
      [&](const ObservedMessage& reply) {
        route_count += reply.decode_body<RouteDelta>().groups.size();
      });
  const ClientFile file = open_file();
  EXPECT_TRUE(is_stored(write_range(file)));
  EXPECT_EQ(route_count, 0);

  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  const auto opened =
      get_simulator().run_task(cluster_->add_client().open_file({kPath}, 2s, {.can_read = true}));
  require_ok(opened.status());
  EXPECT_EQ(route_count, file.get_layout().group_count);
}

TEST_F(LargeClusterOpenTest, OpenAsksOnlyServersThatMayHaveDataToOverwrite) {
  ClientNode& client = *other_.client;
  extend_to_home_group();
  require_ok(
      get_simulator().run_task(client.create_file("/small", kStripeSize, kTimeout)).status());
  EXPECT_EQ(count_fence_queries(client.open_file({"/small"}, kTimeout)), 1);
  EXPECT_EQ(count_fence_queries(client.open_file({kPath}, kTimeout)), options_.server_count);
  EXPECT_EQ(
      count_fence_queries(client.open_and_truncate({kPath}, other_.get_layout().inode, kTimeout)),
      0);
}

TEST_F(StripeBoundTest, SizeQueryAsksOnlyTheGroupsBelowTheBound) {
  const uint32_t group_count = writer_.get_layout().group_count;
  ASSERT_GT(group_count, 64);
  for (const auto& [size, expected_count] : {std::pair<uint64_t, size_t>{kStripeSize, 1},
                                             {kStripeSize + 1, 64},
                                             {64 * kStripeSize, 64},
                                             {(64 * kStripeSize) + 1, group_count}}) {
    write_range(writer_, {size - 1, size});
    EXPECT_EQ(count_queried_groups(size), expected_count);
  }
  EXPECT_EQ(get_probe_count("server.stripe_bound_raised"), 2);
}

TEST_F(StripeBoundTest, SparseFileKeepsItsSizeInTheHomeGroup) {
  truncate_file(writer_, kMiB);
  EXPECT_EQ(count_queried_groups(kMiB), 1);
  EXPECT_EQ(read_runs(), "15884*o 1032692*0");
  append_record(writer_, 'a', 10);
  EXPECT_EQ(read_runs(), "15884*o 1032692*0 10*a");
}

TEST_F(StripeBoundTest, WritePastTheBoundWaitsForARunningTruncate) {
  HeldMessages& confirmation = hold_request(other_, MessageType::kConfirmResize);
  const Mutation truncate = start_truncate(other_, 0, kTimeout);
  wait_until_held(confirmation);
  const Mutation write = start_write(writer_, {kStripeSize, kStripeSize + 10});
  run_for(20ms);
  EXPECT_FALSE(write.result->has_value());
  confirmation.release();
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(wait_for_result(write), 0);
  EXPECT_TRUE(is_stored(write));
  EXPECT_THAT(read_runs(), testing::StartsWith("16384*0 "));
}

}  // namespace
}  // namespace ldfs
