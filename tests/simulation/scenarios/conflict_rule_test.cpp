// Both sides of the conflict rule: an overtaken write fails, and a checkpoint never does.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

Task<Status> write_header(ClientFile file, std::string header) {
  co_return co_await file.client->get_unrecorded_client().write(file.handle, header, 0, {});
}

// Call B starts after call A, and covers the same bytes.
class OvertakenWriteTest : public Scenario {
 protected:
  void SetUp() override {
    check_options_ = check::CheckOptions{.has_failures = false};
    start_cluster();
    file_a_ = open_file();
    file_b_ = open_file();
  }

  // Returns the errno of A, whose packets are lost while B starts after `delay` and is read back.
  int run_packet_loss(ByteRange range, Duration delay, Duration loss_duration) {
    std::vector<NetworkFlow> flows;
    for (const ServerNode& server : cluster_->get_servers()) {
      for (const NetworkFlow& flow : file_a_.client->get_host().list_flows_to(server.get_host()))
        flows.push_back(flow);
    }
    for (const NetworkFlow& flow : flows) flow.hold();
    const Duration end_time = get_simulator().now() + loss_duration;
    const Mutation a = start_write(file_a_, range);
    run_for(delay);
    const Mutation b = write_range(file_b_, range);
    EXPECT_EQ(read_range(file_b_, range).value(), make_content(b.tag, range));
    run_for(end_time - get_simulator().now());
    for (const NetworkFlow& flow : flows) flow.release();
    const int error = wait_for_result(a);
    EXPECT_TRUE(is_stored(error == 0 ? a : b));
    return error;
  }

  ClientFile file_a_;
  ClientFile file_b_;
};

TEST_F(OvertakenWriteTest, PacketLossOf70MillisecondsBringsBackNoOlderBytes) {
  EXPECT_EQ(run_packet_loss(kRange, 20ms, 70ms), ESTALE);
  EXPECT_EQ(run_packet_loss({0, 8 * uint64_t{kStripeSize}}, 20ms, 70ms), ESTALE);  // Bulk pieces.
}

TEST_F(OvertakenWriteTest, OldClockSampleIsRenewedBeforeTheDecision) {
  run_for(50s);
  EXPECT_EQ(run_packet_loss(kRange, 20ms, 70ms), ESTALE);
  EXPECT_GT(get_probe_count("client.age_comparison_repeated"), 0);
}

// N562. A stall of the client's thread suffices, before any server can know of the call.
TEST_F(OvertakenWriteTest, KnownFailureSchedulingDelayFailsAnOverlappingWrite) {
  const Mutation a = start_write(file_a_);
  file_a_.client->pause();
  run_for(2 * kOvertakingWindow);
  const Mutation b = write_range(file_b_);
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(OvertakenWriteTest, CallsThatStartTogetherBothSucceed) {
  EXPECT_EQ(run_packet_loss(kRange, kOvertakingWindow / 2, 70ms), 0);
}

TEST_F(OvertakenWriteTest, EqualBytesThatCannotBeStoredGetTheirOwnError) {
  check_options_.reset();  // The calls repeat their bytes, so they are not recorded.
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a{.result = file_a_.client->start_task(write_header(file_a_, "header"))};
  wait_until_held(attempt);
  run_for(2 * kOvertakingWindow);
  require_ok(get_simulator().run_task(write_header(file_b_, "header")));
  MessageFilter filter = match_attempts(file_a_);
  filter.predicate = [](const ObservedMessage& message) {
    return message.decode_body<WriteRequest>().accepts_equal_bytes;
  };
  proxy_->hold_messages(filter, SIZE_MAX);
  attempt.release();
  EXPECT_EQ(wait_for_result(a), ETIMEDOUT);
}

// N962. The younger call's record is damaged on the primary before the older call arrives.
class DamagedHeaderTest : public OvertakenWriteTest {
 protected:
  static constexpr std::string_view kHeader = "the header of the younger call";

  // Returns the errno of the older call.
  int write_overtaken_header(std::string_view header, bool fails_first_repair = false) {
    check_options_.reset();  // The calls are not recorded.
    HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
    const Mutation a{.result =
                         file_a_.client->start_task(write_header(file_a_, std::string(header)))};
    wait_until_held(attempt);
    run_for(2 * kOvertakingWindow);
    require_ok(get_simulator().run_task(write_header(file_b_, std::string(kHeader))));
    for (const auto& [name, image] : find_member(0).get_disk().get_files()) {
      const size_t offset = image->read(0, image->get_size()).view().find(kHeader);
      if (offset != std::string_view::npos) image->flip_bit(offset, 0);
    }
    attempt.release();
    if (fails_first_repair) {
      const HeldMessages& fetch = proxy_->hold_messages({.type = MessageType::kFetchRange});
      wait_until_held(fetch);
      fetch.reset_senders();
    }
    const int error = wait_for_result(a);
    EXPECT_EQ(get_probe_count("server.compared_extent_damaged"), fails_first_repair ? 2 : 1);
    EXPECT_EQ(read_range(file_b_, {0, kHeader.size()}).value(), kHeader);
    return error;
  }
};

TEST_F(DamagedHeaderTest, EqualBytesSucceed) { EXPECT_EQ(write_overtaken_header(kHeader), 0); }

TEST_F(DamagedHeaderTest, EqualBytesSucceedAfterAFailedRepair) {
  EXPECT_EQ(write_overtaken_header(kHeader, /*fails_first_repair=*/true), 0);
}

TEST_F(DamagedHeaderTest, BytesThatEqualOnlyTheDamagedCopyAreRefused) {
  std::string header(kHeader);
  header[0] ^= 1;
  EXPECT_EQ(write_overtaken_header(header), ESTALE);
}

TEST_F(OvertakenWriteTest, BusyGroupHidesNoYoungerWrite) {
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_);
  wait_until_held(attempt);
  file_a_.client->pause();
  write_range(file_b_, kNeighborRange);
  run_for(20ms);
  const Mutation b = write_range(file_b_);
  // B loses its exact entry in WriteAges.
  for (int count = 0; count < 1100; ++count) start_write(file_b_, {3000U + count, 3001U + count});
  run_for(1s);
  attempt.release();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(OvertakenWriteTest, SlowFenceQueryHidesNoYoungerWrite) {
  for (const NetworkFlow& flow :
       file_a_.client->get_host().list_flows_to(find_member(0).get_host()))
    flow.reset();
  run_for(10ms);
  HeldMessages& query =
      proxy_->hold_messages({.type = MessageType::kGetFences, .source = file_a_.client});
  const Mutation a = start_write(file_a_);
  wait_until_held(query);
  run_for(20ms);
  const Mutation b = write_range(file_b_);
  query.release();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(OvertakenWriteTest, ClientWithOnlySlowMessagesHasABoundedError) {
  run_for(600s);  // The samples of the open no longer bound the server's clock.
  file_a_.client->get_host().set_extra_latency(1500ms);
  const Mutation a = start_write(file_a_);
  run_for(kMaxClockError + 200ms);
  const Mutation b = write_range(file_b_);
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

// The writer's fence is older than the record that it replaces.
class DisjointOverwriteTest : public OvertakenWriteTest {
 protected:
  int overwrite_in_outage(void (Node::*stop)(), bool reopens) {
    check_options_ = check::CheckOptions{};
    write_range(file_b_);
    const std::array members{&find_member(0), &find_member(1)};
    for (ServerNode* member : members) (member->*stop)();
    run_for(10ms);
    if (reopens)
      file_a_ = get_simulator().run_task(file_a_.client->open_file({kPath}, kTimeout)).value();
    const Mutation a = start_write(file_a_);
    run_for(5s);
    for (ServerNode* member : members) member->start();
    return wait_for_result(a);
  }
};

TEST_F(DisjointOverwriteTest, StartsAfterAllMembersAreKilled) {
  EXPECT_EQ(overwrite_in_outage(&Node::kill, /*reopens=*/false), 0);
}

TEST_F(DisjointOverwriteTest, ReopensAfterAllMembersHaveLostPower) {
  EXPECT_EQ(overwrite_in_outage(&Node::lose_power, /*reopens=*/true), 0);
}

TEST_F(DisjointOverwriteTest, StartsWhileThePrimaryWaitsForAnotherMember) {
  check_options_ = check::CheckOptions{};
  write_range(file_b_);
  ServerNode& primary = find_member(0);
  ServerNode& backup = find_member(1);
  primary.kill();
  backup.kill();
  primary.start();
  run_for(500ms);
  const Mutation a = start_write(open_file());
  run_for(100ms);
  primary.restart();  // It loses the time of its first restart.
  backup.start();
  EXPECT_EQ(wait_for_result(a), 0);
}

// N930. Only the managers' readings of the members' first clocks show that the record is older.
TEST_F(DisjointOverwriteTest, OutlastsARebootAndASecondRestartOfEachMember) {
  check_options_ = check::CheckOptions{};
  write_range(file_b_);
  const std::array members{&find_member(0), &find_member(1)};
  for (ServerNode* member : members) member->lose_power();
  run_for(2s);
  const Mutation a = start_write(open_file());
  run_for(5s);
  for (ServerNode* member : members) {
    const uint64_t link_count = get_probe_count("server.previous_clock_linked");
    member->start();
    wait_until("the reading",
               [&] { return get_probe_count("server.previous_clock_linked") > link_count; });
    run_for(5ms);
    member->kill();  // No snapshot has the reading yet.
  }
  for (ServerNode* member : members) member->start();
  EXPECT_EQ(wait_for_result(a), 0);
}

TEST_F(DisjointOverwriteTest, FollowsAWriteDirectlyWithOnlySlowMessages) {
  run_for(600s);  // The samples of the open no longer bound the server's clock.
  file_a_.client->get_host().set_extra_latency(300ms);
  write_range(file_b_);
  EXPECT_TRUE(is_stored(write_range(file_a_)));
  EXPECT_GT(get_probe_count("client.age_comparison_repeated"), 0);
}

TEST_F(DisjointOverwriteTest, LastsFiveMinutesBesideAWriterOfOtherBytes) {
  write_range(file_b_);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_, kRange, 1h);
  wait_until_held(attempt);
  file_a_.client->pause();
  const Duration end_time = get_simulator().now() + 300s;
  while (get_simulator().now() < end_time) {
    write_range(file_b_, {2000, 2001});
    run_for(100ms);
  }
  attempt.release();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_GT(get_probe_count("server.conflict"), 0);
}

struct CheckpointVariant : NamedVariant {
  void (Node::*inject)() = nullptr;
  bool truncates = false;
};

// Ranks fill a file over saturated links. Directly after a barrier, without another open, each
// overwrites the records of its neighbor.
class SaturatedCheckpointTest : public LoadScenario,
                                public testing::WithParamInterface<CheckpointVariant> {
 protected:
  static constexpr uint64_t kRankCount = 96;
  static constexpr uint64_t kRecordCount = 8 * kRankCount;
  static constexpr uint64_t kRecordSize = 6000;

  void SetUp() override {
    options_.server.store.snapshot_interval = 1000s;
    start_cluster();
    for (const ServerNode& server : cluster_->get_servers()) {
      server.get_host().set_receive_rate(kMiB / 2);
      server.get_host().set_send_rate(kMiB / 4);
    }
    while (files_.size() < kRankCount) files_.push_back(open_file());
  }

  // The second pass descends, so it starts with the newest records.
  Task<Status> write_records(ClientFile file, uint64_t rank, bool descends) {
    for (uint64_t count = rank; count < kRecordCount; count += kRankCount) {
      const uint64_t offset = (descends ? kRecordCount - 1 - count : count) * kRecordSize;
      const Duration start_time = get_simulator().now();
      LDFS_CO_RETURN_IF_ERROR(co_await file.client->write_range(
          file, {offset, offset + kRecordSize}, cluster_->get_recorder().allocate_tag(), kTimeout));
      longest_write_ms_ = std::max(longest_write_ms_, (get_simulator().now() - start_time) / 1ms);
    }
    co_return OkStatus();
  }

  void start_pass(bool descends) {
    ranks_.clear();
    for (const ClientFile& file : files_)
      ranks_.push_back(file.client->start_task(write_records(file, ranks_.size(), descends)));
  }

  void finish_pass() {
    for (const PendingResult<Status>& rank : ranks_) {
      wait_until("a rank", [&] { return rank->has_value(); });
      require_ok(rank->value_or(OkStatus()));
    }
  }

  void inject_fault() {
    SeededRandom& random = get_simulator().get_random();
    run_for(random.draw_duration(0s, 200ms));
    if (GetParam().inject != nullptr) (get_server(random.draw_between(0, 3)).*GetParam().inject)();
  }

  std::vector<ClientFile> files_;
  std::vector<PendingResult<Status>> ranks_;
};
LDFS_INSTANTIATE_VARIANTS(
    SaturatedCheckpointTest,
    testing::Values(CheckpointVariant{{"NoFault"}}, CheckpointVariant{{"Kill"}, &Node::kill},
                    CheckpointVariant{{"Pause"}, &Node::pause},
                    CheckpointVariant{{"Restart"}, &Node::restart},
                    CheckpointVariant{{"TruncatePause"}, &Node::pause, true}));

TEST_P(SaturatedCheckpointTest, OverwriteDirectlyAfterABarrierSucceeds) {
  start_pass(/*descends=*/false);
  finish_pass();
  if (GetParam().truncates)
    ASSERT_EQ(wait_for_result(start_truncate(files_.front(), 0, kTimeout)), 0);
  start_pass(/*descends=*/true);
  inject_fault();
  finish_pass();
  EXPECT_GT(longest_write_ms_, kTicketLifetime / 1ms);
  EXPECT_GT(get_probe_count("server.conflict"), 0);
  require_ok(read_range(files_.front(), {0, kRecordCount * kRecordSize}).status());
}

// The headers differ in length, and replace a longer one. The slow ranks are overtaken.
TEST_P(SaturatedCheckpointTest, RanksThatWriteTheSameHeaderSucceed) {
  check_options_.reset();  // The calls repeat their bytes, so they are not recorded.
  write_range(files_.front(), {0, 2 * kRecordSize});
  if (GetParam().truncates)
    ASSERT_EQ(wait_for_result(start_truncate(files_.front(), 0, kTimeout)), 0);
  for (const ClientFile& file : files_) {
    if (ranks_.size() % 4 == 0) file.client->get_host().set_extra_latency(100ms);
    const std::string header(kRecordSize - ranks_.size(), 'h');
    ranks_.push_back(file.client->start_task(write_header(file, header)));
    run_for(2ms);
  }
  inject_fault();
  finish_pass();
  EXPECT_GT(get_probe_count("client.stale_write_refused"), 0);
  EXPECT_EQ(read_range(files_.front(), {0, kRecordSize}).value(), std::string(kRecordSize, 'h'));
}

}  // namespace
}  // namespace ldfs
