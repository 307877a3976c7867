// Pieces whose round trips take longer than a ticket's lifetime, without any failure.

#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr Duration kQueueTime = 700ms;

class DelayedPieceTest : public Scenario {
 protected:
  static constexpr ByteRange kLongRange{0, 100 * uint64_t{kStripeSize}};

  void SetUp() override {
    check_options_ = check::CheckOptions{.has_failures = false};
    start_cluster();
    file_a_ = open_file();
    file_b_ = open_file();
  }

  // Its write of kLongRange takes 4 s.
  ClientFile open_file_with_small_window() {
    cluster_->get_client_options().call_window_bytes = 1;
    const ClientFile file = open_file();
    file.client->get_host().set_extra_latency(20ms);
    return file;
  }

  static Task<Status> open_with_truncate(Client& client) {
    co_return (
        co_await client.open_file({kTimeout}, {kPath}, {.can_write = true}, /*truncates=*/true))
        .status();
  }

  void disconnect_from_primary(const ClientFile& file) {
    for (const NetworkFlow& flow : file.client->get_host().list_flows_to(find_member(0).get_host()))
      flow.reset();
    run_for(10ms);
  }

  // Pauses A, whose write `a` waits for `message`, while B writes `range`.
  void verify_pause(const Mutation& a, HeldMessages& message, ByteRange range) {
    file_a_.client->pause();
    message.release();
    run_for(2s);
    const Mutation b = write_range(file_b_, range);
    run_for(5s);
    file_a_.client->resume();
    EXPECT_EQ(wait_for_result(a), ESTALE);
    EXPECT_TRUE(is_stored(b));
  }

  void verify_pause_in_fence_query() {
    HeldMessages& query = proxy_->hold_messages(
        {.type = MessageType::kGetFences, .is_reply = true, .destination = file_a_.client});
    const Mutation a = start_write(file_a_);
    wait_until_held(query);
    verify_pause(a, query, kRange);
  }

  // The last data record loses its exact entry in WriteAges.
  void verify_overwrite_in_a_busy_group() {
    file_a_.client->get_host().set_extra_latency(kQueueTime);
    const Mutation a = start_write(file_a_);
    for (int count = 0; count < 1100; ++count) start_write(file_b_, {2000U + count, 2001U + count});
    EXPECT_EQ(wait_for_result(a), 0);
    EXPECT_TRUE(is_stored(a));
  }

  // Returns the errno of a truncate that starts 0.5 s after the last write of the bytes that it
  // cuts, and is paused for 40 s. Writes below the new size keep the group busy.
  int run_paused_truncate(bool restarts_primary) {
    const auto write_for = [this](Duration duration) {
      const Duration end_time = get_simulator().now() + duration;
      while (get_simulator().now() < end_time) {
        write_range(file_b_, {0, 1});
        run_for(200ms);
      }
    };
    constexpr uint64_t kSize = kStripeSize + 1;
    uint64_t offset = 2 * uint64_t{kStripeSize};
    while (locate_group(file_b_.get_layout(), offset) != group_) offset += kStripeSize;
    write_for(2s);
    const ClientFile file = open_file();
    file.client->pause();  // It does not learn the new fence.
    write_range(file_b_, {offset, offset + 50});
    write_for(500ms);
    file.client->resume();
    const Mutation truncate = start_truncate(file, kSize, kTimeout);
    file.client->pause();
    write_for(35s);
    if (restarts_primary) {
      ServerNode& primary = find_member(0);
      primary.kill();
      wait_for_failover(primary);
      primary.start();
      // A backfill of the journal's group may wait behind a held request for the ages.
      wait_for_group([&](const GroupEntry& group) {
        return &find_member(0) == &primary && group.holders.empty();
      });
    }
    write_for(5s);
    file.client->resume();
    return wait_for_result(truncate);
  }

  ClientFile file_a_;
  ClientFile file_b_;
};

TEST_F(DelayedPieceTest, SoleWriterOverwritesAnOldRecordBehindALongQueue) {
  write_range(file_b_);
  file_a_.client->pause();  // It does not learn the new fence.
  run_for(10s);
  file_a_.client->get_host().set_extra_latency(kQueueTime);
  file_a_.client->resume();
  EXPECT_TRUE(is_stored(write_range(file_a_)));
  EXPECT_GT(get_probe_count("client.fence_raised"), 0);
}

TEST_F(DelayedPieceTest, SoleWriterDirectlyAfterATruncateSucceedsBehindALongQueue) {
  ASSERT_EQ(wait_for_result(start_truncate(file_b_, 0, kTimeout)), 0);
  verify_overwrite_in_a_busy_group();
}

TEST_F(DelayedPieceTest, SoleWriterDirectlyAfterAWriteSucceedsBehindALongQueue) {
  write_range(file_b_);
  verify_overwrite_in_a_busy_group();
  EXPECT_GT(get_probe_count("client.fence_raised"), 0);
}

TEST_F(DelayedPieceTest, ResendBehindAStandingQueueReplacesNoYoungerWrite) {
  file_a_.client->get_host().set_extra_latency(kQueueTime);
  const Mutation a = start_write(file_a_);
  run_for(kQueueTime / 2);
  const Mutation b = write_range(file_b_);
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, OlderCallFromTheSameQueueFailsNoWrite) {
  for (const ClientFile& file : {file_a_, file_b_})
    file.client->get_host().set_extra_latency(kQueueTime);
  const Mutation a = start_write(file_a_);
  run_for(50ms);
  const Mutation b = start_write(file_b_);
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_EQ(wait_for_result(b), 0);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, TicketOfAYoungerCallFailsNoWrite) {
  write_range(open_file());
  file_a_.client->get_host().set_extra_latency(kQueueTime);
  const Mutation a = start_write(file_a_);
  run_for(kQueueTime / 2);
  HeldMessages& conflict = proxy_->hold_messages(match_write_replies(file_b_));
  const Mutation b = start_write(file_b_);
  wait_until_held(conflict);
  file_b_.client->pause();
  conflict.release();
  EXPECT_EQ(wait_for_result(a), 0);
  file_b_.client->resume();
  EXPECT_EQ(wait_for_result(b), 0);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, OvertakenRangeFailsNoOtherRangeOfItsPiece) {
  file_a_.client->get_host().set_extra_latency(kQueueTime);
  const auto list = file_a_.client->start_task(write_list(cluster_->get_recorder(), file_a_,
                                                          {{0, 100},
                                                           {100, 200},
                                                           {200, 300},
                                                           {400, 500},
                                                           {kStripeSize, kStripeSize + 100},
                                                           {kStripeSize + 100, kStripeSize + 200}},
                                                          kTimeout));
  run_for(kQueueTime / 2);
  write_range(file_b_, {150, 160});
  write_range(file_b_, {kStripeSize + 90, kStripeSize + 110});
  wait_until("the list", [&] { return list->has_value(); });

  std::vector<int> errors;
  for (const check::Operation& call : cluster_->get_recorder().get_history().operations) {
    if (call.range.size() == 100) errors.push_back(call.error);
  }
  EXPECT_EQ(errors, (std::vector{0, ESTALE, 0, 0, ESTALE, ESTALE}));
  require_ok(read_range(file_b_, {0, 500}).status());  // For the check of the history.
}

TEST_F(DelayedPieceTest, SecondPieceOfAPausedRecordReplacesNoYoungerWrite) {
  HeldMessages& reply = proxy_->hold_messages(
      {.type = MessageType::kWrite, .is_reply = true, .destination = file_a_.client});
  const Mutation a = start_write(file_a_, {kStripeSize - 100, kStripeSize + 100});
  wait_until_held(reply);
  file_a_.client->pause();
  reply.release();
  run_for(2s);
  write_range(file_b_, {kStripeSize, kStripeSize + 50});
  run_for(3s);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), ESTALE);
}

TEST_F(DelayedPieceTest, TruncatePausedBeforeItsRequestCutsNoYoungerWrite) {
  const Mutation truncate = start_truncate(file_a_, kStripeSize + 1, kTimeout);
  file_a_.client->pause();
  run_for(2s);
  const Mutation b = write_range(file_b_, {2 * kStripeSize, 2 * kStripeSize + 50});
  run_for(3s);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, TruncatePausedAcrossARestartOfAllServersCutsNoYoungerWrite) {
  check_options_ = check::CheckOptions{};
  for (void (Node::*stop)() : {&Node::kill, &Node::lose_power}) {
    const Mutation truncate = start_truncate(file_a_, 0, kTimeout);
    file_a_.client->pause();
    run_for(2s);
    const Mutation b = write_range(file_b_);
    run_for(3s);
    for (ServerNode& server : cluster_->get_servers()) (server.*stop)();
    for (ServerNode& server : cluster_->get_servers()) server.start();
    run_for(5s);
    file_a_.client->resume();
    EXPECT_EQ(wait_for_result(truncate), ESTALE);
    EXPECT_TRUE(is_stored(b));
  }
}

// The group measures the age of the write long after the coordinator has asked for it.
TEST_F(DelayedPieceTest, SlowQueryOfAgesHidesNoYoungerWriteFromATruncate) {
  uint64_t offset = kStripeSize;
  const auto get_primary = [&](uint64_t position) {
    const GroupId group = locate_group(file_b_.get_layout(), position);
    return cluster_->load_map().get_groups().at(group).members.front().server;
  };
  while (get_primary(offset) == get_primary(0)) offset += kStripeSize;
  const ByteRange range{offset, offset + 50};
  write_range(file_b_, range);
  const Mutation truncate = start_truncate(file_a_, 0, kTimeout);
  file_a_.client->pause();
  run_for(1100ms);
  const Mutation b = write_range(file_b_, range);
  HeldMessages& queries = proxy_->hold_messages({.type = MessageType::kGetDataAge}, SIZE_MAX);
  file_a_.client->resume();
  wait_until_held(queries);
  run_for(700ms);
  queries.release();
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, TruncateWithOnlySlowRequestsCutsNoYoungerWrite) {
  write_range(file_b_);
  file_a_.client->get_host().set_extra_latency(1500ms);
  const Mutation truncate = start_truncate(file_a_, 0, kTimeout);
  run_for(1200ms);
  const Mutation b = write_range(file_b_);
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, PausedTruncateCutsAnOlderWriteThatIsOrderedAfterItsStart) {
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_b_));
  const Mutation b = start_write(file_b_);
  wait_until_held(attempt);
  file_b_.client->pause();
  run_for(500ms);
  const Mutation truncate = start_truncate(file_a_, 0, kTimeout);
  file_a_.client->pause();
  run_for(1500ms);
  attempt.release();
  file_b_.client->resume();
  ASSERT_EQ(wait_for_result(b), 0);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), 0);
}

TEST_F(DelayedPieceTest, OlderTruncateThatIsPreparedLaterFailsNoLateWrite) {
  check_options_ = check::CheckOptions{};
  write_range(file_b_);
  const Mutation truncate = start_truncate(file_b_, 0, kTimeout);
  file_b_.client->pause();
  run_for(100ms);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_);
  wait_until_held(attempt);
  file_a_.client->pause();
  run_for(1s);
  file_b_.client->resume();
  ASSERT_EQ(wait_for_result(truncate), 0);
  attempt.reset_senders();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_TRUE(is_stored(a));
}

TEST_F(DelayedPieceTest, SecondPieceCountsTheWaitOfTheFirstForItsPrimary) {
  const ByteRange record{kStripeSize - 100, kStripeSize + 100};
  run_for(61s);  // The first piece must confirm its idle connection.
  HeldMessages& query = proxy_->hold_messages(
      {.type = MessageType::kGetFences, .is_reply = true, .destination = file_a_.client});
  const Mutation a = start_write(file_a_, record);
  wait_until_held(query);
  file_a_.client->pause();
  query.release();
  run_for(2s);
  const Mutation b = write_range(file_b_, {kStripeSize, kStripeSize + 50});
  run_for(3s);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, ResendWithinATicketsLifetimeReplacesNoYoungerWrite) {
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_);
  wait_until_held(attempt);
  run_for(10ms);
  const Mutation b = write_range(file_b_);
  attempt.release();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, WritePausedInItsFenceQueryReplacesNoYoungerWrite) {
  run_for(61s);  // The piece must confirm its idle connection.
  verify_pause_in_fence_query();
}

TEST_F(DelayedPieceTest, WritePausedOnANewConnectionReplacesNoYoungerWrite) {
  disconnect_from_primary(file_a_);
  verify_pause_in_fence_query();
}

TEST_F(DelayedPieceTest, RestartHidesNoYoungerWriteFromAFirstTransmission) {
  check_options_ = check::CheckOptions{};
  for (const size_t restart_count : {1, 2}) {
    file_a_ = open_file();
    disconnect_from_primary(file_a_);
    const Mutation a = start_write(file_a_);
    file_a_.client->pause();
    run_for(2s);
    const Mutation b = write_range(file_b_);
    run_for(2s);
    const std::array members{&find_member(0), &find_member(1)};
    for (ServerNode* member : std::span(members).first(restart_count)) member->restart();
    run_for(1s);
    require_ok(cluster_->wait_until_healthy());
    file_a_.client->resume();
    EXPECT_EQ(wait_for_result(a), ESTALE);
    EXPECT_TRUE(is_stored(b));
  }
}

TEST_F(DelayedPieceTest, WriteThatCannotConnectReplacesNoYoungerWrite) {
  disconnect_from_primary(file_a_);
  for (const ServerNode& server : cluster_->get_servers())
    get_network().partition(file_a_.client->get_host(), server.get_host());
  const Mutation a = start_write(file_a_);
  run_for(2s);
  const Mutation b = write_range(file_b_);
  get_network().heal_all();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, WritePausedAfterARefusalReplacesNoYoungerWrite) {
  ServerNode& primary = find_member(0);
  file_a_.client->pause();  // It keeps its routes.
  const SetServerModeRequest drain{primary.get_name(), ServerMode::kDraining};
  require_ok(get_simulator().run_task(cluster_->call_manager(drain)).status());
  wait_for_failover(primary);
  file_a_.client->resume();
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_);
  wait_until_held(attempt);
  verify_pause(a, attempt, kRange);
  EXPECT_GT(get_probe_count("client.redirected"), 0);
}

TEST_F(DelayedPieceTest, PieceThatWaitsForAGrantReplacesNoYoungerWrite) {
  HeldMessages& grant = proxy_->hold_messages(
      {.type = MessageType::kRequestGrant, .is_reply = true, .destination = file_a_.client});
  const Mutation a = start_write(file_a_, kLongRange);
  wait_until_held(grant);
  verify_pause(a, grant, {kLongRange.end - 100, kLongRange.end});
}

TEST_F(DelayedPieceTest, PieceOutsideTheWindowReplacesNoYoungerWrite) {
  file_a_ = open_file_with_small_window();
  const Mutation a = start_write(file_a_, kLongRange);
  run_for(1s);
  const Mutation b = write_range(file_b_, {kLongRange.end - 100, kLongRange.end});
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, OverlappingListReplacesItsOwnRecordButNoYoungerWrite) {
  for (const ClientFile& younger_file : {file_b_, file_a_}) {
    file_a_.client->get_host().set_extra_latency(20ms);
    // Each range overlaps the previous one and is a run of its own, so the list takes 4 s.
    std::vector<ByteRange> ranges(100, {kNeighborRange.end - 10, kNeighborRange.end});
    ranges[25] = kNeighborRange;
    ranges.insert(ranges.end(), {kNeighborRange, {kRange.begin, kRange.end + 1}});
    const auto list =
        file_a_.client->start_task(write_list(cluster_->get_recorder(), file_a_, ranges, kTimeout));
    run_for(2s);
    // The list's record loses its exact entry in WriteAges.
    for (int count = 0; count < 1100; ++count) start_write(file_b_, {3000U + count, 3001U + count});
    run_for(1s);
    const Mutation younger = write_range(younger_file);
    ASSERT_FALSE(list->has_value());
    EXPECT_EQ(wait_for_result({.result = list}), ESTALE);
    EXPECT_TRUE(is_stored(younger));
  }
}

TEST_F(DelayedPieceTest, ExtensionFailsNoPausedWriteDirectlyAfterATruncate) {
  check_options_.reset();  // The extension is not recorded.
  const auto other_file = get_simulator().run_task(
      file_b_.client->open_file({"/other"}, kTimeout, {.can_write = true, .creates = true}));
  ASSERT_EQ(wait_for_result(start_truncate(file_b_, 0, kTimeout)), 0);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_);
  wait_until_held(attempt);
  file_a_.client->pause();
  run_for(2s);
  require_ok(get_simulator().run_task(
      file_b_.client->get_unrecorded_client().extend(file_b_.handle, kRange.begin, {})));
  for (int count = 0; count < 1100; ++count)
    ASSERT_EQ(wait_for_result(start_truncate(other_file.value(), 0, kTimeout)), 0);
  run_for(15s);
  attempt.release();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
}

TEST_F(DelayedPieceTest, RestartedPrimaryReportsNoConflictBeforeItHasTheAges) {
  check_options_ = check::CheckOptions{};
  HeldMessages& ages = proxy_->hold_messages({.type = MessageType::kFetchAges}, SIZE_MAX);
  proxy_->add_observer({.type = MessageType::kResize}, [&](const ObservedMessage& /*message*/) {
    get_simulator().get_events().schedule(50ms, [&] { ages.release(); });
  });
  EXPECT_EQ(run_paused_truncate(/*restarts_primary=*/true), 0);
}

TEST_F(DelayedPieceTest, LongCallReplacesNoYoungerLongCall) {
  file_a_ = open_file_with_small_window();
  const Mutation a = start_write(file_a_, kLongRange);
  run_for(300ms);
  const Mutation b = write_range(file_b_, kLongRange);
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, LongOverwriteWithOldFencesConflictsOnceOnEachShard) {
  file_a_ = open_file_with_small_window();
  write_range(file_b_, kLongRange);
  write_range(file_a_, kLongRange);
  EXPECT_LE(get_probe_count("server.conflict"),
            options_.server_count * options_.topology.shard_count);
}

TEST_F(DelayedPieceTest, FailoverFailsNoWriteDirectlyAfterATruncate) {
  check_options_ = check::CheckOptions{};
  for (const ByteRange range : {kRange, kLongRange}) {
    write_range(file_a_);
    ASSERT_EQ(wait_for_result(start_truncate(file_b_, 0, kTimeout)), 0);
    ServerNode& primary = find_member(0);
    primary.pause();
    const Mutation a = start_write(file_a_, range);
    file_a_.client->pause();
    run_for(20s);
    primary.restart();
    file_a_.client->resume();
    EXPECT_EQ(wait_for_result(a), 0);
    EXPECT_TRUE(is_stored(a));
    require_ok(cluster_->wait_until_healthy());
  }
}

// An expected failure (N16). After a younger write, the correct result is ESTALE.
TEST_F(DelayedPieceTest, KnownFailureDelayedOpenTruncatesAYoungerWrite) {
  check_options_.reset();  // The truncate is not recorded.
  for (const bool has_younger_write : {false, true}) {
    for (ClientNode* client : {file_a_.client, &cluster_->add_client()}) {
      write_range(file_b_);
      const auto open = client->start_task(open_with_truncate(client->get_unrecorded_client()));
      client->pause();
      run_for(3s);
      if (has_younger_write) write_range(file_b_);
      client->resume();
      EXPECT_EQ(wait_for_result({.result = open}), 0);
      EXPECT_EQ(read_range(file_b_).value(), "");
    }
  }
}

class LongOverwriteTest : public DelayedPieceTest {
 protected:
  LongOverwriteTest() { options_.server.store.capacity_bytes = 128 * kMiB; }
};

TEST_F(LongOverwriteTest, FailoverFailsNoCallDirectlyAfterAnotherClientsWrite) {
  check_options_ = check::CheckOptions{};
  write_range(file_b_);
  const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_, {0, 16 * kMiB});
  wait_until_held(attempt);
  file_a_.client->pause();
  run_for(20s);
  find_member(0).kill();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
}

TEST_F(DelayedPieceTest, FailoverFailsNoOverwriteDirectlyAfterAnotherClientsWrite) {
  check_options_ = check::CheckOptions{};
  write_range(file_b_);
  ServerNode& primary = find_member(0);
  primary.pause();
  const Mutation a = start_write(file_a_);
  file_a_.client->pause();
  run_for(20s);
  primary.kill();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
}

TEST_F(DelayedPieceTest, SlowServerReportsTheSameTimeForARecord) {
  write_range(open_file(), {kRange.begin, kNeighborRange.end});
  std::vector<Duration> order_times;
  proxy_->add_observer(
      {.type = MessageType::kWrite, .is_reply = true}, [&](const ObservedMessage& message) {
        const auto reply = message.decode_body<WriteReply>();
        if (reply.conflict)
          order_times.push_back(reply.server_time.time - reply.conflict->ages.age.value_or(0s));
      });
  write_range(file_a_);
  find_member(0).get_clock().set_reading_duration(1us);
  write_range(file_b_, kNeighborRange);
  ASSERT_EQ(order_times.size(), 2);
  EXPECT_EQ(order_times.front(), order_times.back());
}

TEST_F(DelayedPieceTest, RestartOfThePrimaryFailsNoPausedTruncateOfOlderData) {
  check_options_ = check::CheckOptions{};
  EXPECT_EQ(run_paused_truncate(/*restarts_primary=*/false), 0);
  EXPECT_EQ(run_paused_truncate(/*restarts_primary=*/true), 0);
}

TEST_F(DelayedPieceTest, RestartedPrimaryKnowsThatALaterRecordIsFromAnOlderCall) {
  std::vector<Mutation> writes;
  for (const ClientFile& file : {file_b_, file_a_}) {
    disconnect_from_primary(file);
    writes.push_back(start_write(file));
    file.client->pause();
    run_for(2s);
  }
  file_b_.client->resume();
  ASSERT_EQ(wait_for_result(writes.front()), 0);
  ServerNode& primary = find_member(0);
  primary.restart();
  run_for(1s);
  require_ok(cluster_->wait_until_healthy());
  ASSERT_EQ(&find_member(0), &primary);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(writes.back()), 0);
}

TEST_F(DelayedPieceTest, RaisedFenceOfADeadWriterReplacesNoLaterWrite) {
  write_range(file_b_);
  file_a_.client->get_host().set_extra_latency(kQueueTime);
  MessageFilter filter = match_attempts(file_a_);
  filter.predicate = [this](const ObservedMessage& /*message*/) {
    return get_probe_count("client.fence_raised") > 0;
  };
  HeldMessages& resend = proxy_->hold_messages(filter);
  start_write(file_a_);
  wait_until_held(resend);
  file_a_.client->lose_power();
  const Mutation b = write_range(file_b_);
  resend.release_without_reset();
  run_for(2s);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, PausedTruncateCutsNoYoungerWrite) {
  write_range(file_b_);
  HeldMessages& proposal = proxy_->hold_messages(
      {.type = MessageType::kResize, .is_reply = true, .destination = file_a_.client});
  const Mutation truncate = start_truncate(file_a_, 0, kTimeout);
  wait_until_held(proposal);
  file_a_.client->pause();
  proposal.release();
  run_for(1s);
  const Mutation b = write_range(file_b_);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(DelayedPieceTest, LateTruncateFindsAYoungerWriteBeforeTheRecordOfAnOlderOne) {
  check_options_ = check::CheckOptions{};
  const ClientFile file_c = open_file();
  const Mutation older = start_write(file_c, kNeighborRange);
  file_c.client->pause();
  run_for(50ms);
  HeldMessages& attempt = proxy_->hold_messages({.type = MessageType::kResize});
  // As if the older call had been refused, and were resent now.
  proxy_->add_observer(match_attempts(file_c), [](ObservedMessage& message) {
    auto request = message.decode_body<WriteRequest>();
    request.timing.elapsed = 1s;
    message.body = encode_message(request);
  });
  const Mutation truncate = start_truncate(file_a_, 0, kTimeout);
  wait_until_held(attempt);
  run_for(10ms);
  const Mutation younger = write_range(file_b_);
  file_c.client->resume();
  ASSERT_EQ(wait_for_result(older), 0);
  attempt.reset_senders();
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_TRUE(is_stored(younger));
}

TEST_F(DelayedPieceTest, OlderTruncateHidesNoYoungerEqualOne) {
  HeldMessages& tombstone = proxy_->hold_messages({.type = MessageType::kResize});
  const Mutation older_truncate = start_truncate(file_b_, 0, kTimeout);
  wait_until_held(tombstone);
  file_b_.client->pause();
  run_for(2s);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_);
  wait_until_held(attempt);
  file_a_.client->pause();
  run_for(2s);
  ASSERT_EQ(wait_for_result(start_truncate(open_file(), 0, kTimeout)), 0);
  tombstone.release();
  file_b_.client->resume();
  ASSERT_EQ(wait_for_result(older_truncate), 0);
  attempt.release();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_EQ(read_range(file_b_).value(), "");
}

TEST_F(DelayedPieceTest, RebootOfAllMembersHidesNoYoungerWriteFromANewConnection) {
  check_options_ = check::CheckOptions{};
  disconnect_from_primary(file_a_);
  const Mutation a = start_write(file_a_);
  file_a_.client->pause();
  run_for(2s);
  const Mutation b = write_range(file_b_);
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_for(5s);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

// The calls repeat their bytes, so they are not recorded.
class EqualBytesTest : public DelayedPieceTest {
 protected:
  void SetUp() override {
    DelayedPieceTest::SetUp();
    check_options_.reset();
  }

  static Task<Status> write_bytes(ClientFile file, std::string bytes, uint64_t offset) {
    co_return co_await file.client->get_unrecorded_client().write(file.handle, bytes, offset, {});
  }
  static Mutation start_bytes(const ClientFile& file, std::string bytes, uint64_t offset = 0) {
    return {.result = file.client->start_task(write_bytes(file, std::move(bytes), offset))};
  }
  // Returns after 2 s, in which the call has sent nothing.
  Mutation start_paused_write(const ClientFile& file, std::string bytes) {
    disconnect_from_primary(file);
    const Mutation write = start_bytes(file, std::move(bytes));
    file.client->pause();
    run_for(2s);
    return write;
  }
  int resume_write(const ClientFile& file, const Mutation& write) {
    file.client->resume();
    return wait_for_result(write);
  }
  std::string read_bytes() { return read_range(open_file(), {0, 100}).value(); }
};

TEST_F(EqualBytesTest, OvertakenLongCallSucceeds) {
  const std::string bytes(kLongRange.size(), 'x');
  const Mutation a = start_bytes(open_file_with_small_window(), bytes);
  run_for(1s);
  EXPECT_EQ(wait_for_result(start_bytes(file_b_, bytes)), 0);
  EXPECT_EQ(wait_for_result(a), 0);
}

TEST_F(EqualBytesTest, OnlyTheBytesOfYoungerWritesMustBeEqual) {
  for (const std::string last_bytes : {"ef", "eF"}) {
    ASSERT_EQ(wait_for_result(start_bytes(file_a_, "......")), 0);
    const Mutation a = start_paused_write(file_a_, "abcdef");
    ASSERT_EQ(wait_for_result(start_bytes(file_b_, "bc", 1)), 0);
    ASSERT_EQ(wait_for_result(start_bytes(file_b_, last_bytes + "g", 4)), 0);
    EXPECT_EQ(resume_write(file_a_, a), last_bytes == "ef" ? 0 : ESTALE);
    EXPECT_EQ(read_bytes(), last_bytes == "ef" ? "abcdefg" : ".bc.eFg");
  }
}

TEST_F(EqualBytesTest, OlderBytesAboveTheFenceAreNotCompared) {
  ASSERT_EQ(wait_for_result(start_bytes(file_b_, "....")), 0);
  const Mutation a = start_paused_write(file_a_, "abcd");
  ASSERT_EQ(wait_for_result(start_bytes(file_b_, "ab")), 0);
  EXPECT_EQ(resume_write(file_a_, a), 0);
  EXPECT_EQ(read_bytes(), "abcd");
}

TEST_F(EqualBytesTest, UncommittedRecordIsCompared) {
  for (const std::string last_bytes : {"ab", "aB"}) {
    const Mutation a = start_paused_write(file_a_, "ab");
    ASSERT_EQ(wait_for_result(start_bytes(file_b_, "ab")), 0);
    find_member(1).pause();
    const Mutation b = start_bytes(file_b_, last_bytes);
    run_for(5ms);
    file_a_.client->resume();
    run_for(40ms);
    find_member(1).resume();
    EXPECT_EQ(wait_for_result(b), 0);
    EXPECT_EQ(wait_for_result(a), last_bytes == "ab" ? 0 : ESTALE);
    EXPECT_EQ(read_bytes(), last_bytes);
  }
}

TEST_F(EqualBytesTest, ZerosDoNotUndoAYoungerTruncate) {
  const Mutation a = start_paused_write(file_a_, std::string(4, '\0'));
  ASSERT_EQ(wait_for_result(start_truncate(file_b_, 0, kTimeout)), 0);
  ASSERT_EQ(wait_for_result(start_bytes(file_b_, std::string(2, '\0'))), 0);
  EXPECT_EQ(resume_write(file_a_, a), ESTALE);
  EXPECT_EQ(read_bytes().size(), 2);
}

TEST_F(EqualBytesTest, RecordHidesNoYoungerWriteFromAThirdCall) {
  const ClientFile file_c = open_file();
  const Mutation a = start_paused_write(file_a_, "same");
  const Mutation c = start_paused_write(file_c, "else");
  ASSERT_EQ(wait_for_result(start_bytes(file_b_, "same")), 0);
  EXPECT_EQ(resume_write(file_a_, a), 0);
  EXPECT_EQ(resume_write(file_c, c), ESTALE);
  EXPECT_EQ(read_bytes(), "same");
}

TEST_F(EqualBytesTest, RangesOfAListAreCompared) {
  for (const std::string younger_bytes : {"b.cd.e", "b.cD.e"}) {
    ASSERT_EQ(wait_for_result(start_bytes(file_a_, "...........")), 0);
    disconnect_from_primary(file_a_);
    const std::array ranges{make_write_range("ab", 0), make_write_range("cd", 3),
                            make_write_range("ef", 6), make_write_range("gh", 9)};
    RangeErrors errors;
    const Mutation a{
        .result = file_a_.client->start_task(file_a_.client->get_unrecorded_client().write_list(
            file_a_.handle, ranges, {.range_errors = &errors}))};
    file_a_.client->pause();
    run_for(2s);
    ASSERT_EQ(wait_for_result(start_bytes(file_b_, younger_bytes, 1)), 0);
    EXPECT_EQ(resume_write(file_a_, a), 0);
    const bool is_equal = younger_bytes == "b.cd.e";
    EXPECT_EQ(get_errno(errors.find_error(ranges[1])), is_equal ? 0 : ESTALE);
    EXPECT_TRUE(errors.find_error(ranges[0]).ok() && errors.find_error(ranges[2]).ok());
    EXPECT_EQ(read_bytes(), is_equal ? "ab.cd.ef.gh" : "ab.cD.ef.gh");
  }
}

TEST_F(EqualBytesTest, AdjacentRangesOfAListFailSeparately) {
  disconnect_from_primary(file_a_);
  const std::array ranges{make_write_range("ab", 0), make_write_range("cd", 2),
                          make_write_range("ef", 4), make_write_range("gh", 6)};
  RangeErrors errors;
  const Mutation a{
      .result = file_a_.client->start_task(file_a_.client->get_unrecorded_client().write_list(
          file_a_.handle, ranges, {.range_errors = &errors}))};
  file_a_.client->pause();
  run_for(2s);
  ASSERT_EQ(wait_for_result(start_bytes(file_b_, "bCdefgh", 1)), 0);
  ASSERT_EQ(wait_for_result(start_truncate(file_b_, 7, kTimeout)), 0);
  EXPECT_EQ(resume_write(file_a_, a), 0);
  for (size_t index = 0; index < ranges.size(); ++index)
    EXPECT_EQ(get_errno(errors.find_error(ranges[index])), index % 2 == 1 ? ESTALE : 0) << index;
  EXPECT_EQ(read_bytes(), "abCdefg");
}

// An expected failure (N213). The last range equals the stored byte, so it should succeed.
TEST_F(EqualBytesTest, KnownFailureRangesFailTogetherUnderContinuousWrites) {
  disconnect_from_primary(file_a_);
  const std::string bytes(100, 'x');
  std::vector<IoRange> ranges;
  while (ranges.size() < bytes.size())
    ranges.push_back(
        make_write_range(std::string_view(bytes).substr(ranges.size(), 1), ranges.size()));
  RangeErrors errors;
  const Mutation a{
      .result = file_a_.client->start_task(file_a_.client->get_unrecorded_client().write_list(
          file_a_.handle, ranges, {.range_errors = &errors}))};
  file_a_.client->pause();
  run_for(2s);
  ASSERT_EQ(wait_for_result(start_bytes(file_b_, bytes)), 0);
  file_a_.client->get_host().set_extra_latency(10ms);
  file_a_.client->resume();
  for (uint64_t offset = 0; offset < bytes.size() - 1; ++offset) {
    ASSERT_EQ(wait_for_result(start_bytes(file_b_, "y", offset)), 0);
    run_for(5ms);
  }
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_EQ(get_errno(errors.find_error(ranges.back())), ESTALE);
}

TEST_F(DelayedPieceTest, PausedTruncatePassesYoungerSizeChangesButNoWriteBelowThem) {
  check_options_.reset();  // The extension is not recorded.
  for (const bool writes : {false, true}) {
    write_range(file_b_);
    run_for(100ms);
    const Mutation truncate = start_truncate(file_a_, kStripeSize + 1, kTimeout);
    file_a_.client->pause();
    run_for(2s);
    if (writes) write_range(file_b_, {2 * kStripeSize, 2 * kStripeSize + 50});
    for (const uint64_t size : {kMiB + 1, kMiB})
      ASSERT_EQ(wait_for_result(start_truncate(file_b_, size, kTimeout)), 0);
    require_ok(get_simulator().run_task(
        file_b_.client->get_unrecorded_client().extend(file_b_.handle, 2 * kMiB, {})));
    file_a_.client->resume();
    EXPECT_EQ(wait_for_result(truncate), writes ? ESTALE : 0);
  }
}

TEST_F(DelayedPieceTest, PausedTruncatePassesASizeChangeAfterAHandover) {
  check_options_ = check::CheckOptions{};
  const Mutation truncate = start_truncate(file_a_, kStripeSize + 1, kTimeout);
  file_a_.client->pause();
  run_for(2s);
  ASSERT_EQ(wait_for_result(start_truncate(file_b_, kMiB, kTimeout)), 0);
  ServerNode& primary = find_member(0);
  const SetServerModeRequest drain{primary.get_name(), ServerMode::kDraining};
  require_ok(get_simulator().run_task(cluster_->call_manager(drain)).status());
  wait_for_failover(primary);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), 0);
}

TEST_F(DelayedPieceTest, EqualTruncatesDoNotConflict) {
  std::vector<Mutation> truncates;
  for (int count = 0; count < 100; ++count) {
    truncates.push_back(start_truncate(file_a_, kMiB, kTimeout));
    truncates.push_back(start_truncate(file_b_, kMiB, kTimeout));
  }
  for (const Mutation& truncate : truncates) EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(get_probe_count("server.conflict"), 0);
}

TEST_F(DelayedPieceTest, RepeatedTruncateStopsThePieceOfADeadWriter) {
  ASSERT_EQ(wait_for_result(start_truncate(file_a_, 0, kTimeout)), 0);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  start_write(file_a_);
  wait_until_held(attempt);
  file_a_.client->lose_power();
  ASSERT_EQ(wait_for_result(start_truncate(file_b_, 0, kTimeout)), 0);
  attempt.release_without_reset();
  run_for(1s);
  EXPECT_EQ(read_range(file_b_).value(), "");
}

}  // namespace
}  // namespace ldfs
