// Planned moves under overlapping writers.

#include "protocol/revocation_messages.h"
#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

// The parameter selects saturated networks, whose queues outlast the clients' stall threshold.
class HandoverTest : public LoadScenario, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    range_count_ = GetParam() ? 256 : 4;
    options_.server.store.capacity_bytes = kGiB;
    options_.server.store.snapshot_interval = 1000s;
    if (!GetParam()) {
      start_load(16, 10ms);
      return;
    }
    // A write that these queues delay may be overtaken.
    allow_overtaken_writes(10);
    start_load(128, 0s, 2 * kMiB);
    for (const ServerNode& server : cluster_->get_servers()) {
      server.get_disk().get_options().bytes_per_second = kGiB;
      server.get_host().set_receive_rate(kMiB);
    }
    longest_write_ms_ = 0;
    run_for(500ms);
  }

  void check_handovers() {
    finish_load();
    EXPECT_GT(get_probe_count("server.conflict"), 0);
    EXPECT_GT(get_probe_count("client.redirected"), 0);
    EXPECT_EQ(get_probe_count("client.former_primary_abandoned"), 0);
    EXPECT_EQ(get_probe_count("client.connection_replaced"), 0);
    EXPECT_EQ(get_probe_count("server.duplicate_write"), 0);
    EXPECT_LE(longest_write_ms_, GetParam() ? 3000 : 50);  // Saturated queues hold 250 ms or more.
    require_ok(cluster_->wait_until_healthy());
    EXPECT_TRUE(are_replicas_equal());
  }
};
INSTANTIATE_TEST_SUITE_P(, HandoverTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Saturated" : "Light"; });

TEST_P(HandoverTest, DrainFailsNoOverlappingWrite) {
  EXPECT_EQ(set_mode(get_server(1), ServerMode::kDraining), 0);
  run_for(2s);
  check_handovers();
}

TEST_P(HandoverTest, AddedServersFailNoOverlappingWrite) {
  cluster_->add_server();
  cluster_->add_server();
  run_for(4s);
  check_handovers();
}

TEST_P(HandoverTest, RollingRestartFailsNoOverlappingWrite) {
  if (GetParam()) allow_overtaken_writes(30);
  for (size_t index = 0; index < 2; ++index) {
    ServerNode& server = get_server(index);
    server.request_stop();
    wait_until("the exit", [&] { return server.get_exit_status().has_value(); });
    run_for(200ms);
    server.start();
    run_for(1500ms);
  }
  check_handovers();
}

using SaturatedHandoverTest = HandoverTest;
INSTANTIATE_TEST_SUITE_P(, SaturatedHandoverTest, testing::Values(true),
                         [](const auto& /*info*/) { return "Saturated"; });

// N27, K29. The correct result is no ESTALE. One handover can have none, so they are repeated.
// The history check must explain each ESTALE.
TEST_P(SaturatedHandoverTest, KnownFailureHandoversFailOverlappingWrites) {
  const uint64_t initial_count = get_stale_write_count();
  for (size_t round = 0; round < 20 && get_stale_write_count() == initial_count; ++round) {
    ASSERT_EQ(set_mode(get_server(round % 4), ServerMode::kDraining), 0);
    run_for(2s);
    ASSERT_EQ(set_mode(get_server(round % 4), ServerMode::kActive), 0);
  }
  EXPECT_GT(get_stale_write_count(), initial_count);
  allow_overtaken_writes();
  finish_load();
  EXPECT_EQ(get_probe_count("client.former_primary_abandoned"), 0);
}

// An expected failure (N155). Most restarts delay no write for that long, so they are repeated.
TEST_P(SaturatedHandoverTest, KnownFailureRollingRestartDelaysAWriteByOver3Seconds) {
  allow_overtaken_writes();
  for (size_t round = 0; round < 60 && longest_write_ms_ <= 3000; ++round) {
    ServerNode& server = get_server(round % 4);
    server.request_stop();
    wait_until("the exit", [&] { return server.get_exit_status().has_value(); });
    run_for(200ms);
    server.start();
    run_for(1500ms);
    require_ok(cluster_->wait_for_status(
        [](const ClusterStatus& status) { return status.groups.degraded == 0; }));
  }
  finish_load();
  EXPECT_GT(longest_write_ms_, 3000);
}

using AgeCopyTest = LoadScenario;

// Its conflicts wait for those ages.
TEST_F(AgeCopyTest, NewPrimaryCopiesSeveralGroupsFromOneSourceAtOnce) {
  options_.topology.shard_count = 1;
  options_.manager.groups_per_server = 32;
  start_cluster();
  ServerNode& server = get_server(0);
  server.request_stop();
  wait_until("the exit", [&] { return server.get_exit_status().has_value(); });
  std::map<std::string, int> request_counts;  // Unanswered, by source.
  int max_request_count = 0;
  proxy_->add_observer(
      {.type = MessageType::kFetchAges, .source = &server}, [&](const ObservedMessage& message) {
        const int count = ++request_counts[message.flow.get_destination().get_name()];
        max_request_count = std::max(max_request_count, count);
      });
  proxy_->add_observer({.type = MessageType::kFetchAges, .is_reply = true, .destination = &server},
                       [&](const ObservedMessage& message) {
                         --request_counts[message.flow.get_source().get_name()];
                       });
  server.get_host().set_extra_latency(20ms);
  server.start();
  run_for(3s);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_GT(max_request_count, 1);
}

// A is sent to a primary that has moved, and B starts after A and is ordered before it.
class StaleRouteTest : public LoadScenario {
 protected:
  void SetUp() override { start_cluster(); }

  // Only `server` then rejects the credentials that expire within 48 h.
  void advance_cluster_time(const ServerNode& server) {
    proxy_->add_observer({.type = MessageType::kSyncRevocations, .destination = &server},
                         [](ObservedMessage& message) {
                           auto request = message.decode_body<SyncRevocationsRequest>();
                           if (request.times.cluster_time) *request.times.cluster_time += 48h;
                           message.body = encode_message(request);
                         });
    run_for(3s);
  }

  void check_overtaken_write_succeeds(const ClientFile& file_a) {
    const ClientFile file_b = open_file();
    MessageFilter filter = match_attempts(file_a);
    filter.destination = &find_member(0);
    HeldMessages& attempt = proxy_->hold_messages(filter);
    const Mutation a = start_write(file_a);
    wait_until_held(attempt);
    write_range(file_b);
    attempt.release();
    EXPECT_EQ(wait_for_result(a), 0);
    EXPECT_TRUE(is_stored(a));
  }
};

TEST_F(StaleRouteTest, StoppedPrimaryDoesNotMakeAPieceLate) {
  const ClientFile file_a = open_file();
  ServerNode& primary = find_member(0);
  primary.request_stop();
  wait_until("the exit", [&] { return primary.get_exit_status().has_value(); });
  check_overtaken_write_succeeds(file_a);
}

TEST_F(StaleRouteTest, FailoverBeforeTheCallDoesNotMakeAPieceLate) {
  const ClientFile file_a = open_file();
  ServerNode& primary = find_member(0);
  primary.kill();
  wait_for_failover(primary);
  run_for(1s);
  check_overtaken_write_succeeds(file_a);
}

TEST_F(StaleRouteTest, WrongClockOfAnotherServerFailsNoWriteThatWaitsForAFailover) {
  open_file();
  ServerNode& primary = find_member(0);
  const Duration expiry_time = primary.get_clock().get_wall_time().time_since_epoch() + 24h;
  ClientNode& client =
      cluster_->add_client(cluster_->issue_credential(Role::kUser, 0, expiry_time));
  const ClientFile file =
      get_simulator().run_task(client.open_file({kPath}, kTimeout, {.can_write = true})).value();
  const auto other = std::ranges::find_if(cluster_->get_servers(), [&](const ServerNode& server) {
    return &server != &primary && &server != &find_member(1);
  });
  other->get_clock().step_wall_time(48h);
  advance_cluster_time(*other);
  run_for(2s);
  primary.kill();
  EXPECT_EQ(wait_for_result(start_write(file)), 0);

  for (ServerNode& server : cluster_->get_servers()) server.get_clock().step_wall_time(48h);
  run_for(2s);
  find_member(0).kill();
  for (int count = 0; count < 2; ++count) EXPECT_EQ(wait_for_result(start_write(file)), EIO);
}

TEST_F(StaleRouteTest, WrongClockOfAnotherServerEndsNoWaitOfAnUnconnectedClient) {
  open_file();
  ServerNode& primary = find_member(0);
  const Duration expiry_time = primary.get_clock().get_wall_time().time_since_epoch() + 24h;
  const auto other = std::ranges::find_if(cluster_->get_servers(), [&](const ServerNode& server) {
    return &server != &primary && &server != &find_member(1);
  });
  other->get_clock().step_wall_time(48h);
  advance_cluster_time(*other);
  std::vector<ClientFile> files;  // Each client asks a random server for routes first.
  for (int count = 0; count < 16; ++count) {
    ClientNode& client =
        cluster_->add_client(cluster_->issue_credential(Role::kUser, 0, expiry_time));
    files.push_back(
        get_simulator().run_task(client.open_file({kPath}, kTimeout, {.can_read = true})).value());
  }
  ServerNode& backup = find_member(1);
  primary.kill();
  backup.kill();
  std::vector<PendingResult<StatusOr<std::string>>> reads;
  reads.reserve(files.size());
  for (const ClientFile& file : files)
    reads.push_back(file.client->start_task(file.client->read_range(file, kRange, 1s)));
  for (const auto& read : reads) {
    wait_until("the result of a read", [&] { return read->has_value(); });
    EXPECT_EQ(get_errno((*read)->status()), ETIMEDOUT);
  }
}

using ManagerClockTest = LoadScenario;

TEST_F(ManagerClockTest, WrongClockOfOneManagerFailsNoOpen) {
  options_.manager_count = 3;
  start_cluster();
  open_file();
  ManagerNode& manager = cluster_->get_managers().front();
  const Duration expiry_time = manager.get_clock().get_wall_time().time_since_epoch() + 24h;
  manager.get_clock().step_wall_time(48h);
  ClientNode& client =
      cluster_->add_client(cluster_->issue_credential(Role::kUser, 0, expiry_time));
  const auto open_for_reading = [&] {
    return get_errno(
        get_simulator().run_task(client.open_file({kPath}, kTimeout, {.can_read = true})).status());
  };
  EXPECT_EQ(open_for_reading(), 0);
  for (ManagerNode& other : cluster_->get_managers()) other.get_clock().step_wall_time(48h);
  run_for(2s);
  EXPECT_EQ(open_for_reading(), EACCES);
}

// N269. The servers' clocks agree that the credential is valid, so the open should succeed.
TEST_F(ManagerClockTest, KnownFailureWrongClockOfTheSoleManagerFailsAnOpen) {
  options_.manager_count = 1;
  start_cluster();
  ManagerNode& manager = cluster_->get_managers().front();
  const Duration expiry_time = manager.get_clock().get_wall_time().time_since_epoch() + 24h;
  ClientNode& client =
      cluster_->add_client(cluster_->issue_credential(Role::kUser, 0, expiry_time));
  const auto open_for_reading = [&] {
    return get_errno(
        get_simulator().run_task(client.open_file({kPath}, kTimeout, {.can_read = true})).status());
  };
  ASSERT_EQ(open_for_reading(), 0);
  manager.get_clock().step_wall_time(48h);
  run_for(2s);
  EXPECT_EQ(open_for_reading(), EACCES);
}

TEST_F(StaleRouteTest, PowerLossAfterTheLastHandoverDelaysAWriteByLessThanASecond) {
  const ClientFile file = open_file();
  ServerNode& primary = find_member(0);
  file.client->pause();  // It keeps its routes.
  ASSERT_EQ(set_mode(primary, ServerMode::kDraining), 0);
  run_for(2s);
  primary.lose_power();
  file.client->resume();
  const Duration start_time = get_simulator().now();
  write_range(file);
  EXPECT_LT(get_simulator().now() - start_time, 1s);
}

TEST_F(StaleRouteTest, AttemptThatAStoppingServerNeverReadsIsNotLost) {
  const ClientFile file_a = open_file();
  const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(attempt);
  write_range(open_file());
  find_member(0).request_stop();
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_TRUE(is_stored(a));
}

}  // namespace
}  // namespace ldfs
