// Truncates as transactions: each step is interrupted by a failure of a caller, server or link.

#include "simulation/scenarios/resize_scenario.h"

namespace ldfs {
namespace {

// The file has data in all groups.
class TransactionTest : public ResizeScenario {
 protected:
  static constexpr uint64_t kSize = uint64_t{40} * kStripeSize;
  static constexpr const char* kOldRuns = "655360*o";

  void SetUp() override {
    ResizeScenario::SetUp();
    write_bytes(std::string(kSize, 'o'), 0);
  }

  // Returns the offset of a stripe whose primary is not that of the home group.
  uint64_t find_remote_stripe() {
    uint64_t offset = kStripeSize;
    while (&find_primary_at(offset) == &find_primary_at(0)) offset += kStripeSize;
    return offset;
  }
  HeldMessages& hold_reply(const ClientFile& file, MessageType type) {
    return proxy_->hold_messages({.type = type, .is_reply = true, .destination = file.client});
  }
  // Returns a counter of the requests of `type` from now on.
  const size_t& count_requests(MessageType type) {
    size_t& count = request_counts_.emplace_back();
    proxy_->add_observer({type}, [&count](const ObservedMessage& /*message*/) { ++count; });
    return count;
  }

 private:
  std::deque<size_t> request_counts_;
};

struct Step : NamedVariant {
  MessageType type{};
  bool is_reply = false;
  bool is_decided = false;  // When that message is sent.
};

class InterruptedTransactionTest : public testing::WithParamInterface<Step>,
                                   public TransactionTest {
 protected:
  Mutation run_truncate_until_step() {
    held_ = &proxy_->hold_messages({.type = GetParam().type, .is_reply = GetParam().is_reply});
    Mutation truncate = start_truncate(writer_, 0, kTimeout);
    wait_until_held(*held_);
    return truncate;
  }

  HeldMessages* held_ = nullptr;
};

LDFS_INSTANTIATE_VARIANTS(
    InterruptedTransactionTest,
    testing::Values(Step{{"Request"}, MessageType::kResize},
                    Step{{"Prepare"}, MessageType::kPrepareFile},
                    Step{{"PrepareReply"}, MessageType::kPrepareFile, true},
                    Step{{"Proposal"}, MessageType::kResize, true},
                    Step{{"Confirmation"}, MessageType::kConfirmResize},
                    Step{{"Finish"}, MessageType::kFinishFile, false, true},
                    Step{{"FinishReply"}, MessageType::kFinishFile, true, true},
                    Step{{"Result"}, MessageType::kConfirmResize, true, true}));

TEST_P(InterruptedTransactionTest, DeadCallerTruncatesAllStripesOrNoneAndCutsNoLaterWrite) {
  run_truncate_until_step();
  writer_.client->lose_power();
  EXPECT_EQ(read_runs(), GetParam().is_decided ? "" : kOldRuns);
  write_bytes("w", 0);
  held_->release_without_reset();
  run_for(2s);
  EXPECT_EQ(read_runs(), GetParam().is_decided ? "1*w" : "1*w 655359*o");
}

TEST_P(InterruptedTransactionTest, DeadCallerAndCoordinatorLeaveAllStripesOrNone) {
  run_truncate_until_step();
  writer_.client->lose_power();
  find_primary_at(0).lose_power();
  EXPECT_EQ(read_runs(), GetParam().is_decided ? "" : kOldRuns);
}

TEST_P(InterruptedTransactionTest, PowerLossOfAllNodesLeavesAllStripesOrNone) {
  run_truncate_until_step();
  writer_.client->lose_power();
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  for (ServerNode& server : cluster_->get_servers()) server.start();
  EXPECT_EQ(read_runs(), GetParam().is_decided ? "" : kOldRuns);
}

TEST_P(InterruptedTransactionTest, TruncateSurvivesTheLossOfItsCoordinator) {
  const Mutation truncate = run_truncate_until_step();
  find_primary_at(0).lose_power();
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(read_runs(), "");
}

TEST_P(InterruptedTransactionTest, TruncateSurvivesTheLossOfAnotherPrimary) {
  ServerNode& primary = find_primary_at(find_remote_stripe());
  const Mutation truncate = run_truncate_until_step();
  primary.lose_power();
  run_for(100ms);
  held_->release();
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(read_runs(), "");
}

TEST_F(TransactionTest, ResendAfterAFailoverAndLaterTransactionsCutsNoLaterWrite) {
  const HeldMessages& reply = hold_reply(writer_, MessageType::kConfirmResize);
  const Mutation truncate = start_truncate(writer_, 0, kTimeout);
  wait_until_held(reply);
  writer_.client->pause();
  find_primary_at(0).lose_power();
  truncate_file(other_, 10);
  append_record(other_, 'a', kStripeSize);
  writer_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(read_runs(), "10*0 16384*a");
}

TEST_F(TransactionTest, DeposedCoordinatorDecidesNothing) {
  HeldMessages& confirmation = hold_request(writer_, MessageType::kConfirmResize);
  start_truncate(writer_, 0, kTimeout);
  wait_until_held(confirmation);
  ServerNode& coordinator = find_primary_at(0);
  coordinator.pause();
  confirmation.release();
  writer_.client->lose_power();
  EXPECT_EQ(read_runs(), kOldRuns);
  coordinator.resume();
  run_for(2s);
  EXPECT_EQ(read_runs(), kOldRuns);
}

TEST_F(TransactionTest, PausedCallerDelaysOthersBrieflyAndTakesEffectOnceAfterThem) {
  HeldMessages& proposal = hold_reply(writer_, MessageType::kResize);
  const Mutation truncate = start_truncate(writer_, 100, kTimeout);
  wait_until_held(proposal);
  writer_.client->pause();
  const Duration start_time = get_simulator().now();
  truncate_file(other_, 0);
  append_record(other_, 'a', 10);
  EXPECT_LT(get_simulator().now() - start_time, 300ms);
  run_for(30s);
  EXPECT_EQ(read_runs(), "10*a");
  proposal.release();
  writer_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(read_runs(), "10*a 90*0");
}

TEST_F(TransactionTest, DelayedRequestCutsNoYoungerWrite) {
  HeldMessages& request = hold_request(writer_, MessageType::kResize);
  const Mutation truncate = start_truncate(writer_, 0, kTimeout);
  wait_until_held(request);
  writer_.client->pause();
  run_for(1100ms);
  write_bytes("w", kSize);
  request.release();
  writer_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_EQ(get_probe_count("client.slow_proposal_declined"), 1);
  EXPECT_EQ(read_runs(), "655360*o 1*w");
}

// The write's resend is the only evidence of its age.
TEST_F(TransactionTest, PausedTruncateCutsNoYoungerWriteThatIsResentAfterARestart) {
  const Mutation truncate = start_truncate(writer_, 0, kTimeout);
  writer_.client->pause();
  run_for(2s);
  HeldMessages& reply = hold_reply(other_, MessageType::kWrite);
  const Mutation write = start_write(other_, {kSize, kSize + 1});
  wait_until_held(reply);
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  ASSERT_EQ(wait_for_result(write), 0);
  writer_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_EQ(get_size(), kSize + 1);
}

TEST_F(TransactionTest, OnlyThoseOfTwoPausedTruncatesThatCutAYoungerWriteFail) {
  const Mutation low_truncate = start_truncate(writer_, 10, kTimeout);
  const Mutation high_truncate = start_truncate(writer_, 1000, kTimeout);
  writer_.client->pause();
  run_for(2s);
  write_bytes("w", 100);
  writer_.client->resume();
  EXPECT_EQ(wait_for_result(low_truncate), ESTALE);
  EXPECT_EQ(wait_for_result(high_truncate), 0);
  EXPECT_EQ(read_runs(), "100*o 1*w 899*o");
}

TEST_F(TransactionTest, TruncateThatTimesOutExtendsNoRewrittenFile) {
  HeldMessages& confirmation = hold_request(writer_, MessageType::kConfirmResize);
  EXPECT_EQ(wait_for_result(start_truncate(writer_, 2 * kSize, 100ms)), ETIMEDOUT);
  truncate_file(other_, 0);
  append_record(other_, 'a', 10);
  confirmation.release_without_reset();
  run_for(1s);
  EXPECT_EQ(read_runs(), "10*a");
}

TEST_F(TransactionTest, SlowCallerSucceeds) {
  writer_.client->get_host().set_extra_latency(400ms);
  truncate_file(writer_, 10);
  EXPECT_GT(get_probe_count("client.resize_repeated"), 0);
  EXPECT_EQ(read_runs(), "10*o");
}

TEST_F(TransactionTest, TruncateTakesADetourAroundABrokenLinkBetweenPrimaries) {
  // The managers avoid a link that replication needs, so only the transaction's requests are lost.
  proxy_->hold_messages({.type = MessageType::kPrepareFile,
                         .source = &find_primary_at(0),
                         .destination = &find_primary_at(find_remote_stripe())},
                        SIZE_MAX);
  ASSERT_EQ(wait_for_result(start_truncate(writer_, 0, 2s)), 0);
  EXPECT_GT(get_probe_count("server.transaction_detour"), 0);
  EXPECT_EQ(read_runs(), "");
}

class LargeClusterTransactionTest : public TransactionTest {
 protected:
  LargeClusterTransactionTest() { options_.server_count = 6; }
};

TEST_F(LargeClusterTransactionTest, UnavailableGroupFailsTheTruncateAndHoldsTheOthersOnce) {
  const GroupEntry home = load_group_at(0);
  uint64_t offset = kStripeSize;
  const auto shares_server = [&](const Member& member) {
    return std::ranges::count(home.members, member) > 0;
  };
  while (offset < kSize && std::ranges::any_of(load_group_at(offset).members, shares_server))
    offset += kStripeSize;
  ASSERT_LT(offset, kSize);
  std::vector<ServerNode*> servers;
  for (const Member& member : load_group_at(offset).members)
    servers.push_back(&find_server(member));
  for (ServerNode* server : servers) server->lose_power();

  const Mutation truncate = start_truncate(writer_, 0, 20s);
  run_for(5s);
  while (!truncate.result->has_value()) {
    ASSERT_EQ(read_range(other_, {0, 10}, 100ms).value(), std::string(10, 'o'));
    run_for(100ms);
  }
  EXPECT_EQ(wait_for_result(truncate), ETIMEDOUT);
  for (ServerNode* server : servers) server->start();
  EXPECT_EQ(read_runs(), kOldRuns);
}

TEST_F(TransactionTest, RanksTruncateAndSetTheSizeDuringAFailoverInFewTransactions) {
  constexpr int kRanksPerClient = 40;
  const auto run_rank = [](ClientFile file) -> Task<Status> {
    Client& client = file.client->get_unrecorded_client();
    LDFS_CO_RETURN_IF_ERROR(co_await client.truncate(file.handle, 0, {}));
    co_return co_await client.truncate(file.handle, 1000, {});
  };
  std::vector<ClientFile> files;
  while (files.size() < 100) files.push_back(open_file());
  const size_t& prepare_count = count_requests(MessageType::kPrepareFile);
  std::vector<Mutation> ranks;
  for (const ClientFile& file : files) {
    for (int count = 0; count < kRanksPerClient; ++count)
      ranks.push_back({.result = file.client->start_task(run_rank(file))});
    run_for(100us);
  }
  find_primary_at(0).lose_power();
  for (const Mutation& rank : ranks) ASSERT_EQ(wait_for_result(rank), 0);
  EXPECT_LT(prepare_count, 100 * writer_.get_layout().group_count);
  EXPECT_EQ(read_runs(), "1000*0");
}

TEST_F(TransactionTest, SizeQueryThatOverlapsATransactionReturnsItsResult) {
  truncate_file(other_, 10);
  // It does not know the stripe bound, so it asks the home group first.
  const ClientFile reader =
      get_simulator()
          .run_task(cluster_->add_client().open_file({kPath}, kTimeout, {.can_read = true}))
          .value();
  HeldMessages& reply = hold_reply(reader, MessageType::kGetSize);
  const auto size = reader.client->start_task(reader.client->get_size(reader, kTimeout));
  wait_until_held(reply);
  truncate_file(writer_, 5);
  reply.release();
  wait_until("the size", [&] { return size->has_value(); });
  EXPECT_EQ(size->value().value(), 5);
  EXPECT_EQ(get_probe_count("client.size_query_overlapped_transaction"), 1);
}

TEST_F(TransactionTest, TruncatesOfAnEmptyFileJoinOneTransactionThatEndsForAWrite) {
  const uint64_t offset = find_remote_stripe();
  truncate_file(writer_, 0);
  const size_t& prepare_count = count_requests(MessageType::kPrepareFile);
  const Mutation first = start_truncate(other_, 0, kTimeout);
  for (int count = 0; count < 50; ++count) truncate_file(writer_, 0);
  EXPECT_EQ(wait_for_result(first), 0);
  EXPECT_LT(prepare_count, 2 * writer_.get_layout().group_count);

  write_bytes("w", offset);
  EXPECT_EQ(get_size(), offset + 1);
  truncate_file(writer_, 0);
  EXPECT_EQ(get_size(), 0);
}

TEST_F(TransactionTest, TruncateThatJoinsATransactionKeepsAFailedWriteOut) {
  const uint64_t offset = find_remote_stripe();
  truncate_file(writer_, 0);
  const ClientFile dead_writer = open_file();
  HeldMessages& attempt = hold_piece(dead_writer, offset);
  start_write(dead_writer, {offset, offset + 10});
  wait_until_held(attempt);
  dead_writer.client->lose_power();
  const Mutation first = start_truncate(other_, 0, kTimeout);
  for (int count = 0; count < 5; ++count) truncate_file(writer_, 0);
  EXPECT_GT(get_probe_count("server.truncate_joined_transaction"), 0);
  attempt.release_without_reset();
  run_for(1s);
  EXPECT_EQ(get_size(), 0);
}

TEST_F(TransactionTest, ResentWriteDoesNotFollowALaterTruncateThatHasJoinedATransaction) {
  for (const uint64_t offset : {uint64_t{0}, find_remote_stripe()}) {
    const ClientFile late_writer = open_file();
    truncate_file(writer_, 0);
    const Mutation first = start_truncate(other_, 0, kTimeout);
    for (int count = 0; count < 5; ++count) truncate_file(writer_, 0);
    HeldMessages& attempt = hold_piece(late_writer, offset);
    const Mutation write = start_write(late_writer, {offset, offset + 10});
    for (const Duration end = get_simulator().now() + 30ms; get_simulator().now() < end;)
      truncate_file(writer_, 0);
    attempt.reset_senders();
    EXPECT_EQ(wait_for_result(write), ESTALE);
    EXPECT_EQ(get_size(), 0);
  }
}

TEST_F(TransactionTest, TruncateIntoTheLastStripeSucceeds) {
  for (const uint64_t size : {kMaxFileSize - kStripeSize - 100, kMaxFileSize - 1}) {
    truncate_file(other_, size);
    EXPECT_EQ(get_size(), size);
  }
}

TEST_F(LargeClusterTransactionTest, PreparedStateSurvivesTheReplacementOfAllMembers) {
  const uint64_t offset = find_remote_stripe();
  const HeldMessages& finish = proxy_->hold_messages({.type = MessageType::kFinishFile}, SIZE_MAX);
  start_truncate(writer_, 0, kTimeout);
  wait_until_held(finish);
  writer_.client->lose_power();
  run_for(5s);
  for (const Member& member : load_group_at(offset).members) {
    const SetServerModeRequest drain{find_server(member).get_name(), ServerMode::kDraining};
    require_ok(get_simulator().run_task(cluster_->call_manager(drain)).status());
    wait_until("the drain", [&] {
      return std::ranges::count(list_copy_servers(load_group_at(offset)), member.server) == 0;
    });
  }
  EXPECT_EQ(read_range(other_, {offset, offset + 10}).value(), "");
  EXPECT_GT(get_probe_count("server.transaction_outcome_fetched"), 0);
}

}  // namespace
}  // namespace ldfs
