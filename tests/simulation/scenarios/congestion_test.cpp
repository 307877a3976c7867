// Overlapping writers on connections that are only delayed. A held flow stands for TCP's loss
// recovery. Only a delayed call that another one has overtaken may fail.

#include "protocol/layout.h"
#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

// Three retransmission timeouts.
constexpr Duration kRecoveryTime = 1400ms;

// Call B starts after call A, and covers the same bytes.
class DelayedWriteTest : public Scenario {
 protected:
  void SetUp() override {
    check_options_ = check::CheckOptions{.has_failures = false};
    start_cluster();
  }
};

TEST_F(DelayedWriteTest, OvertakenAttemptKeepsItsConnectionUntilItIsDelayed) {
  const ClientFile file_a = open_file();
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(attempt);
  run_for(10ms);
  const Mutation b = write_range(open_file());
  run_for(450ms);
  EXPECT_GT(get_probe_count("server.resend_reservation_refused"), 0);
  EXPECT_EQ(get_probe_count("client.connection_replaced"), 0);
  run_for(kRecoveryTime - 450ms);
  attempt.release();

  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedWriteTest, YoungerCallWaitsForADelayedResend) {
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  HeldMessages& attempts = proxy_->hold_messages(match_attempts(file_a), 2);
  const Mutation a = start_write(file_a);
  wait_until_held(attempts, 2);
  const Mutation b = start_write(file_b);
  write_range(file_b, kNeighborRange);
  run_for(kRecoveryTime);
  EXPECT_FALSE(b.result->has_value());
  attempts.release();

  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_EQ(wait_for_result(b), 0);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedWriteTest, ReservationEndsWithItsClient) {
  const ClientFile file_a = open_file();
  HeldMessages& attempts = proxy_->hold_messages(match_attempts(file_a), 2);
  start_write(file_a);
  wait_until_held(attempts, 2);
  ASSERT_EQ(get_probe_count("server.resend_reserved"), 1);
  file_a.client->kill();
  attempts.messages.back().flow.reset();

  const Mutation b = start_write(open_file(), kRange, 100ms);
  EXPECT_EQ(wait_for_result(b), 0);
  attempts.release_without_reset();
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedWriteTest, OverlappingCallsOfOneClientBothSucceed) {
  const ClientFile file = open_file();
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file));
  const Mutation a = start_write(file);
  wait_until_held(attempt);
  const Mutation b = start_write(file);
  run_for(kRecoveryTime);
  attempt.release();

  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_EQ(wait_for_result(b), 0);
}

TEST_F(DelayedWriteTest, HandoverBetweenTheReservationAndTheResendKeepsTheYoungerWrite) {
  const ClientFile file_a = open_file();
  HeldMessages& attempts = proxy_->hold_messages(match_attempts(file_a), 2);
  const Mutation a = start_write(file_a);
  wait_until_held(attempts, 2);
  const Mutation b = start_write(open_file());
  const SetServerModeRequest drain{find_member(0).get_name(), ServerMode::kDraining};
  require_ok(get_simulator().run_task(cluster_->call_manager(drain)).status());
  EXPECT_EQ(wait_for_result(b), 0);
  attempts.release();

  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedWriteTest, ShortageOfReadMemoryClosesNoDelayedWritersConnection) {
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_options().read_memory_bytes = kKiB;
    server.restart();
  }
  require_ok(cluster_->wait_until_healthy());
  get_network().get_options().buffer_size = 2 * kKiB;
  constexpr ByteRange kStripe{0, kStripeSize};
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  write_range(file_a, kStripe);
  HeldMessages& reply = proxy_->hold_messages(
      {.type = MessageType::kRead, .is_reply = true, .destination = file_a.client});
  std::vector<PendingResult<StatusOr<std::string>>> reads;
  const auto start_read = [&](const ClientFile& file) {
    reads.push_back(file.client->start_task(file.client->read_range(file, kStripe, kTimeout)));
  };
  start_read(file_a);
  start_read(file_a);
  wait_until_held(reply);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a));
  const auto resend_count = std::make_shared<int>();
  proxy_->add_observer(match_attempts(file_a), [resend_count](const ObservedMessage& message) {
    if (message.decode_body<WriteRequest>().has_unanswered_attempt) ++*resend_count;
  });
  const Mutation a = start_write(file_a);
  wait_until_held(attempt);
  run_for(10ms);
  const Mutation b = write_range(file_b);
  start_read(file_b);
  run_for(kRecoveryTime);
  EXPECT_GT(get_probe_count("server.read_waits_for_memory"), 0);
  reply.release();
  attempt.release();

  EXPECT_EQ(wait_for_result(a), ESTALE);  // It is delayed, and B has overtaken it.
  EXPECT_TRUE(is_stored(b));
  EXPECT_EQ(*resend_count, 0);
  for (const auto& read : reads) wait_until("a read ends", [&] { return read->has_value(); });
}

TEST_F(DelayedWriteTest, StoppingServerWaitsUntilItsCloseReasonHasArrived) {
  get_network().get_options().discard_on_close_probability = 1;
  const ClientFile file_a = open_file();
  ServerNode& primary = find_member(0);
  const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(attempt);
  run_for(2 * kOvertakingWindow);
  const Mutation b = write_range(open_file());
  file_a.client->get_host().set_extra_latency(700ms);
  const Duration stop_time = get_simulator().now();
  primary.request_stop();
  wait_until("the exit", [&] { return primary.get_exit_status().has_value(); });
  file_a.client->get_host().set_extra_latency(0s);

  EXPECT_GE(get_simulator().now() - stop_time, 2 * 700ms);  // The client has answered the reason.
  EXPECT_EQ(wait_for_result(a), ESTALE);  // It is delayed, and B has overtaken it.
  EXPECT_TRUE(is_stored(b));
}

// Call B overtakes call A, and starts inside its window, so that A may still succeed. Each
// known failure has a control without its trigger, and its correct result is that of the control.
class ShortDelayTest : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    file_a_ = open_file();
    file_b_ = open_file();
  }

  // Returns the errno of A, whose connection is held during `delay`.
  int run_overtaken_write(absl::FunctionRef<void()> delay) {
    HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
    const Mutation a = start_write(file_a_);
    wait_until_held(attempt);
    run_for(kOvertakingWindow / 2);
    write_range(file_b_);
    delay();
    attempt.release();
    return wait_for_result(a);
  }

  // Returns the errno of A, which starts 850 ms after its connection has stalled with read replies.
  int run_write_behind_stalled_reads(bool has_earlier_write) {
    for (ServerNode& server : cluster_->get_servers()) {
      server.get_options().read_memory_bytes = kKiB;
      server.restart();
    }
    require_ok(cluster_->wait_until_healthy());
    get_network().get_options().buffer_size = 2 * kKiB;
    constexpr ByteRange kStripe{0, kStripeSize};
    file_b_ = open_file();
    write_range(file_b_, kStripe);
    file_a_ = open_file();
    if (has_earlier_write) write_range(file_a_);
    HeldMessages& reply = proxy_->hold_messages(
        {.type = MessageType::kRead, .is_reply = true, .destination = file_a_.client});
    std::vector<PendingResult<StatusOr<std::string>>> reads;
    const auto start_read = [&](const ClientFile& file) {
      reads.push_back(file.client->start_task(file.client->read_range(file, kStripe, kTimeout)));
    };
    start_read(file_a_);
    start_read(file_a_);
    wait_until_held(reply);
    Mutation a;
    // The probes are delayed too, so the client does not replace the connection.
    HeldMessages& probes = proxy_->hold_messages(
        {.type = MessageType::kGetFences, .source = file_a_.client}, SIZE_MAX);
    HeldMessages& tunnels = proxy_->hold_messages(
        {.type = MessageType::kOpenRelay, .source = file_a_.client}, SIZE_MAX);
    run_overtaken_write([&] {
      start_read(file_b_);
      run_for(840ms);
      a = start_write(file_a_, kNeighborRange);
      run_for(kOvertakingWindow / 2);
      write_range(file_b_, kNeighborRange);
      run_for(400ms);
      reply.release();
      probes.release();
      tunnels.release();
    });
    for (const auto& read : reads) wait_until("a read ends", [&] { return read->has_value(); });
    return wait_for_result(a);
  }

  ClientFile file_a_;
  ClientFile file_b_;
};

TEST_F(ShortDelayTest, OvertakenWriteSucceeds) {
  EXPECT_EQ(run_overtaken_write([&] { run_for(400ms); }), 0);
}

// K24.
TEST_F(ShortDelayTest, KnownFailureShortSilenceOfThePrimaryFailsAnOvertakenWrite) {
  const ServerNode& primary = find_member(0);
  const auto silence_primary = [&] {
    for (const ManagerNode& manager : cluster_->get_managers())
      get_network().partition(manager.get_host(), primary.get_host());
    for (const ServerNode& server : cluster_->get_servers()) {
      if (&server != &primary) get_network().partition(server.get_host(), primary.get_host());
    }
    run_for(400ms);
    get_network().heal_all();
  };
  EXPECT_EQ(run_overtaken_write(silence_primary), ESTALE);
  EXPECT_GT(get_probe_count("manager.silent_server_suspected"), 0);
}

// K25.
TEST_F(ShortDelayTest, KnownFailureTimeoutOfAnotherWriteFailsAnOvertakenWrite) {
  Mutation other_write;
  const auto time_out_other_write = [&] {
    other_write = start_write(file_a_, kNeighborRange, 100ms);
    run_for(400ms);
  };
  EXPECT_EQ(run_overtaken_write(time_out_other_write), ESTALE);
  EXPECT_EQ(wait_for_result(other_write), ETIMEDOUT);
}

TEST_F(ShortDelayTest, ShortageOfReadMemoryFailsNoWriteOfAKnownWriter) {
  EXPECT_EQ(run_write_behind_stalled_reads(/*has_earlier_write=*/true), 0);
  EXPECT_EQ(get_probe_count("server.stalled_reader_closed"), 0);
}

// K26.
TEST_F(ShortDelayTest, KnownFailureShortageOfReadMemoryFailsAWriteOfANewWriter) {
  EXPECT_EQ(run_write_behind_stalled_reads(/*has_earlier_write=*/false), ESTALE);
  EXPECT_GT(get_probe_count("server.stalled_reader_closed"), 0);
}

using BrokenLinkTest = Scenario;

TEST_F(BrokenLinkTest, OvertakenWriteDoesNotBlockItsConnection) {
  start_cluster();
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  write_range(file_a);
  get_network().partition(file_a.client->get_host(), find_member(0).get_host());
  const Mutation a = start_write(file_a);
  const Mutation disjoint_write = start_write(file_a, kNeighborRange);
  run_for(10ms);
  const Mutation b = write_range(file_b);
  run_for(1s);
  EXPECT_TRUE(a.result->has_value());
  EXPECT_TRUE(disjoint_write.result->has_value());

  EXPECT_GT(get_probe_count("server.resend_reservation_refused"), 0);
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_EQ(wait_for_result(disjoint_write), 0);
  EXPECT_TRUE(is_stored(b));
}

class TunnelTest : public LoadScenario {
 protected:
  // Breaks a link for the duration of one write, and returns the server that relays it.
  ServerNode& open_tunnel(const ClientFile& file) {
    proxy_->add_observer({.type = MessageType::kOpenRelay}, [this](const ObservedMessage& message) {
      for (ServerNode& server : cluster_->get_servers()) {
        if (&server.get_host() == &message.flow.get_destination()) relay_ = &server;
      }
    });
    // Only the two servers outside the group can relay.
    for (const size_t index : {0, 1})
      get_network().partition(file.client->get_host(), find_member(index).get_host());
    write_range(file);
    get_network().heal_all();
    LDFS_CHECK(relay_ != nullptr);
    return *relay_;
  }

 private:
  ServerNode* relay_ = nullptr;
};

TEST_F(TunnelTest, ResumedServerGetsNoTunnel) {
  options_.manager.replicas = 1;  // No other server can take over.
  start_cluster();
  const ClientFile file = open_file();
  ServerNode& primary = find_member(0);
  primary.pause();
  const auto read = file.client->start_task(file.client->read_range(file, kRange, kTimeout));
  run_for(600ms);
  ASSERT_GT(get_probe_count("server.tunnel_opened"), 0);
  const std::vector<NetworkFlow> flows = file.client->get_host().list_flows_to(primary.get_host());
  for (const NetworkFlow& flow : flows) flow.get_reverse().hold();
  primary.resume();
  run_for(10ms);
  for (const NetworkFlow& flow : flows) flow.get_reverse().release();

  wait_until("the read ends", [&] { return read->has_value(); });
  EXPECT_EQ(get_probe_count("client.connection_replaced"), 0);
}

TEST_F(TunnelTest, StopOfAFormerRelayFailsNoOverlappingWrite) {
  start_cluster();
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  ServerNode& relay = open_tunnel(file_a);
  for (int count = 0; count < 100; ++count) {
    write_range(file_a);
    run_for(20ms);
  }
  proxy_->hold_messages({.type = MessageType::kWriteRelay, .source = file_a.client});
  const Mutation a = start_write(file_a);
  run_for(10ms);
  write_range(file_b);
  relay.request_stop();
  EXPECT_EQ(wait_for_result(a), 0);
}

TEST_F(TunnelTest, WriteIsLateOnceItsRelayHasFailedOver) {
  start_cluster();
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  open_tunnel(file_a).pause();
  const Mutation a = start_write(file_a, kRange, 5s);
  run_for(50ms);
  const Mutation b = write_range(file_b);

  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

class RequestMemoryTest : public Scenario {
 protected:
  RequestMemoryTest() {
    check_options_ = check::CheckOptions{.has_failures = false};
    options_.server.request_memory_bytes = 8 * kKiB;
    options_.manager.groups_per_server = 4;
  }

  // Returns `count` stripes after the first, in whose groups `server` is the member at `index`.
  std::vector<ByteRange> find_stripes(const ClientFile& file, ServerId server, size_t index,
                                      size_t count) {
    const ClusterMap map = cluster_->load_map();
    std::vector<ByteRange> stripes;
    for (uint64_t offset = kStripeSize; stripes.size() < count; offset += kStripeSize) {
      const GroupEntry& group = map.get_groups().at(locate_group(file.get_layout(), offset));
      if (group.members.at(index).server == server)
        stripes.push_back({offset, offset + kStripeSize});
    }
    return stripes;
  }
};

// Each write waits for the memory of one write of another client.
TEST_F(RequestMemoryTest, SeriesOfShortWaitsFailsOnlyTheOvertakenWrite) {
  start_cluster();
  const ClientFile file_a = open_file();
  const ClientFile other_file = open_file();
  const ServerId server = load_group().members.front().server;
  SimulatedDiskOptions& disk = find_member(0).get_disk().get_options();
  disk.min_latency = disk.max_latency = 20ms;
  std::vector<Mutation> writes;
  for (const ByteRange& stripe : find_stripes(file_a, server, 0, 40))
    writes.push_back(start_write(other_file, stripe));
  run_for(5ms);
  for (const ByteRange& stripe : find_stripes(file_a, server, 1, 40))
    writes.push_back(start_write(file_a, stripe));
  run_for(1ms);
  const Mutation a = start_write(file_a);
  run_for(1ms);
  const Mutation b = write_range(open_file());

  for (const Mutation& write : writes) EXPECT_EQ(wait_for_result(write), 0);
  const int result = wait_for_result(a);
  EXPECT_TRUE(result == 0 || (result == ESTALE && is_stored(b))) << result;
  EXPECT_GT(get_probe_count("transport.wait_for_memory"), 20);
  EXPECT_EQ(get_probe_count("client.connection_replaced"), 0);
  EXPECT_EQ(get_probe_count("server.resend_reservation_refused"), 0);
}

using CongestedLoadTest = LoadScenario;

TEST_F(CongestedLoadTest, LostPacketsOfAHeartbeatAndOfOneProbeCauseNoFailover) {
  start_load();
  const ServerNode& server = get_server(1);
  const auto list_flows = [&] { return find_leader().get_host().list_flows_to(server.get_host()); };
  const std::vector<NetworkFlow> initial_flows = list_flows();
  HeldMessages& heartbeat =
      proxy_->hold_messages({.type = MessageType::kHeartbeat, .destination = &server});
  wait_until_held(heartbeat);
  wait_until("a probe", [&] { return list_flows().size() > initial_flows.size(); });
  list_flows().back().hold();
  // No other server gets an acknowledgement from it either.
  for (const ServerNode& other : cluster_->get_servers()) {
    if (&other != &server) get_network().partition(other.get_host(), server.get_host());
  }
  run_for(350ms);
  heartbeat.release();
  get_network().heal_all();

  finish_load();
  EXPECT_EQ(get_probe_count("manager.silent_server_suspected"), 0);
}

TEST_F(CongestedLoadTest, CappedNetworkThatDropsPacketsFailsOnlyOvertakenWrites) {
  allow_overtaken_writes(26);
  range_count_ = 64;
  start_load(32, 0s, 4 * kMiB);
  ServerNode& server = get_server(1);
  server.get_host().set_receive_rate(kMiB);
  server.get_host().set_send_rate(kMiB);
  SeededRandom& random = get_simulator().get_random();
  for (const ClientNode& client : cluster_->get_clients()) {
    run_for(20ms);
    for (const NetworkFlow& flow : client.get_host().list_flows_to(server.get_host())) {
      const NetworkFlow delayed = random.draw_bool() ? flow : flow.get_reverse();
      delayed.hold();
      get_simulator().get_events().schedule(kRecoveryTime, [delayed] { delayed.release(); });
    }
  }
  finish_load();
  EXPECT_GT(get_probe_count("server.resend_reservation_refused"), 0);
}

using RouteSourceTest = Scenario;

TEST_F(RouteSourceTest, IoThreadAsksFurtherServersOnlyDuringAStall) {
  options_.server_count = 16;
  options_.client.serves_some_primaries = true;
  start_cluster();
  const ClientFile file = open_file();
  std::set<const ServerNode*> sources;
  for (const ServerNode& server : cluster_->get_servers()) {
    proxy_->add_observer(
        {.type = MessageType::kGetRoutes, .source = file.client, .destination = &server},
        [&](const ObservedMessage& /*message*/) { sources.insert(&server); });
  }
  for (int count = 0; count < 20; ++count) {
    write_range(file);
    run_for(100ms);
  }
  EXPECT_LE(sources.size(), 1);

  HeldMessages& replies = proxy_->hold_messages(match_write_replies(file), SIZE_MAX);
  const Mutation write = start_write(file);
  run_for(4s);
  EXPECT_GT(sources.size(), 1);
  EXPECT_LE(sources.size(), kSmallClusterSize);
  replies.release();
  EXPECT_EQ(wait_for_result(write), 0);
}

}  // namespace
}  // namespace ldfs
