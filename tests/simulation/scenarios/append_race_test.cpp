// Appends that cross the end of a stripe, beside other calls that change the size of the file.

#include <gmock/gmock.h>

#include "protocol/grant_messages.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr size_t kPartSize = 500;  // Of a crossing record, in each of its two stripes.

// For example "3*a 2*0", where 0 is a zero byte.
std::string describe_runs(std::string_view bytes) {
  std::string runs;
  while (!bytes.empty()) {
    const size_t count = std::min(bytes.find_first_not_of(bytes.front()), bytes.size());
    runs += fmt::format("{}{}*{}", runs.empty() ? "" : " ", count, std::max(bytes.front(), '0'));
    bytes.remove_prefix(count);
  }
  return runs;
}

Task<Status> append_bytes(ClientFile file, std::string bytes, Duration timeout) {
  co_return (co_await file.client->get_unrecorded_client().append(file.handle, bytes, {timeout}))
      .status();
}

// The length of a record follows from its byte, so that a cut one shows.
size_t get_record_length(char byte) { return size_t{257} * (byte - '0'); }

Task<Status> append_records(ClientFile file, char first_byte, int count) {
  for (char byte = first_byte; byte != first_byte + count; ++byte) {
    LDFS_CO_RETURN_IF_ERROR(
        co_await append_bytes(file, std::string(get_record_length(byte), byte), 60s));
  }
  co_return OkStatus();
}

class AppendRaceTest : public Scenario {
 protected:
  void SetUp() override {
    check_options_.reset();  // The appends are not recorded.
    start_cluster();
    writer_ = open_file();
    other_ = open_file();
    ASSERT_EQ(wait_for_result(start_append(writer_, 'o', kStripeSize - kPartSize)), 0);
  }

  static Mutation start_append(const ClientFile& file, char byte, size_t length = 2 * kPartSize,
                               Duration timeout = kTimeout) {
    return {.result =
                file.client->start_task(append_bytes(file, std::string(length, byte), timeout))};
  }
  // Holds the first request of `file` with data that starts at `offset`.
  HeldMessages& hold_data(const ClientFile& file, uint64_t offset) {
    MessageFilter filter{.type = MessageType::kWrite, .source = file.client};
    filter.predicate = [offset](const ObservedMessage& message) {
      const auto request = message.decode_body<WriteRequest>();
      return !request.is_truncate && request.range.begin == offset;
    };
    return proxy_->hold_messages(filter);
  }
  void kill_writer_before_its_copy() {
    const HeldMessages& copy = hold_data(writer_, kStripeSize);
    start_append(writer_, 'a');
    wait_until_held(copy);
    writer_.client->lose_power();
  }
  // Returns the offset of the overhang.
  uint64_t kill_writer_before_its_copy_to_another_server() {
    uint64_t offset = size_;
    for (; &find_primary_at(offset - 1) == &find_primary_at(offset); offset += kStripeSize)
      EXPECT_EQ(wait_for_result(start_append(writer_, 'o', kStripeSize)), 0);
    const HeldMessages& copy = hold_data(writer_, offset);
    start_append(writer_, 'a');
    wait_until_held(copy);
    writer_.client->lose_power();
    return offset;
  }
  void kill_truncate_after_its_tombstones(uint64_t size) {
    MessageFilter filter{.type = MessageType::kWrite, .source = other_.client};
    filter.predicate = [](const ObservedMessage& message) {
      return message.decode_body<WriteRequest>().truncate_signal == TruncateSignal::kFinish;
    };
    const HeldMessages& signal = proxy_->hold_messages(filter);
    start_truncate(other_, size, kTimeout);
    wait_until_held(signal);
    other_.client->lose_power();
  }
  // The truncate reaches the first stripe's group 200 ms after the second one's.
  void append_during_truncate() {
    HeldMessages& attempt = proxy_->hold_messages(match_attempts(other_, /*needs_ticket=*/true));
    const Mutation truncate = start_truncate(other_, 0, kTimeout);
    wait_until_held(attempt);
    run_for(20ms);
    const Mutation append = start_append(writer_, 'a');
    run_for(180ms);
    attempt.release();
    EXPECT_EQ(wait_for_result(truncate), 0);
    EXPECT_EQ(wait_for_result(append), 0);
  }
  ServerNode& find_primary_at(uint64_t offset) {
    const ClusterMap map = cluster_->load_map();
    const GroupId group = locate_group(writer_.get_layout(), offset);
    const ServerId server = map.get_groups().at(group).members.front().server;
    return cluster_->find_server(map.get_servers().at(server).name);
  }
  // The file ends with a stripe. A truncate reaches the next stripe's group, and is paused before
  // it reaches that stripe's. Returns its errno.
  int append_during_paused_truncate(Duration pause, absl::FunctionRef<void()> before_append) {
    while (&find_primary_at(size_ - 1) == &find_primary_at(size_)) size_ += kStripeSize;
    const auto old_size = get_simulator().run_task(writer_.client->get_size(writer_, kTimeout));
    EXPECT_EQ(wait_for_result(start_append(writer_, 'o', size_ - old_size.value())), 0);
    group_ = locate_group(writer_.get_layout(), size_ - 1);
    HeldMessages& attempt = proxy_->hold_messages(match_attempts(other_, /*needs_ticket=*/true));
    const Mutation truncate = start_truncate(other_, 0, kTimeout);
    wait_until_held(attempt);
    run_for(20ms);
    other_.client->pause();
    before_append();
    const Mutation append = start_append(writer_, 'a');
    run_for(pause);
    attempt.release();
    other_.client->resume();
    EXPECT_EQ(wait_for_result(append), 0);
    return wait_for_result(truncate);
  }
  void disconnect_from_last_primary() {
    const SimulatedHost& primary = find_primary_at(size_).get_host();
    for (const NetworkFlow& flow : other_.client->get_host().list_flows_to(primary)) flow.reset();
  }
  // In a later stripe of the first stripe's group.
  ByteRange get_far_range() const {
    const uint64_t offset = uint64_t{kStripeSize} * other_.get_layout().group_count;
    return {offset, offset + 1};
  }
  std::string read_runs_of_first_records() {
    return describe_runs(read_range(open_file(), {0, kStripeSize + kPartSize}).value());
  }
  Client& get_other_client() const { return other_.client->get_unrecorded_client(); }
  void extend_file(uint64_t size) {
    require_ok(get_simulator().run_task(get_other_client().extend(other_.handle, size, {})));
  }
  std::string read_runs() { return describe_runs(read_range(open_file(), {0, kMiB}).value()); }

  ClientFile writer_;
  ClientFile other_;
  uint64_t size_ = kStripeSize;  // The end of the file's last stripe.
};

TEST_F(AppendRaceTest, PieceOfADeadWriterReplacesNoPartOfALaterAppend) {
  HeldMessages& piece = hold_data(other_, kStripeSize);
  start_write(other_, {kStripeSize, kStripeSize + 100});
  wait_until_held(piece);
  other_.client->lose_power();
  HeldMessages& copy = hold_data(writer_, kStripeSize);
  const Mutation append = start_append(writer_, 'a');
  wait_until_held(copy);
  piece.release_without_reset();
  run_for(20ms);
  copy.release();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_runs(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, ExtensionCutsNoDelayedAppend) {
  HeldMessages& record = hold_data(writer_, kStripeSize - kPartSize);
  const Mutation append = start_append(writer_, 'a');
  wait_until_held(record);
  extend_file(kStripeSize + 100);
  record.release();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_runs(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, DelayedAppendFollowsTheAppendAfterAnExtension) {
  HeldMessages& record = hold_data(writer_, kStripeSize - kPartSize);
  const Mutation append = start_append(writer_, 'a');
  wait_until_held(record);
  extend_file(kStripeSize + 100);
  EXPECT_EQ(wait_for_result(start_append(other_, 'b', 10)), 0);
  record.release();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_runs(), "15884*o 600*0 10*b 1000*a");
}

TEST_F(AppendRaceTest, OverhangOfADeadWriterIsMergedAroundALaterWrite) {
  kill_writer_before_its_copy();
  require_ok(get_simulator().run_task(
      get_other_client().write(other_.handle, "ww", kStripeSize + 100, {})));
  EXPECT_EQ(wait_for_result(start_append(other_, 'b', 10)), 0);
  EXPECT_EQ(read_runs(), "15884*o 600*a 2*w 398*a 10*b");
}

TEST_F(AppendRaceTest, ExtendingTruncateKeepsTheRecordOfADeadWriterWhole) {
  kill_writer_before_its_copy();
  EXPECT_EQ(wait_for_result(start_truncate(other_, kStripeSize + 700, kTimeout)), 0);
  EXPECT_EQ(read_runs(), "15884*o 1000*a 200*0");
}

TEST_F(AppendRaceTest, TruncateCopiesTheOverhangOfADeadWriterOverNoLaterWrite) {
  kill_writer_before_its_copy();
  require_ok(
      get_simulator().run_task(get_other_client().write(other_.handle, "ww", kStripeSize, {})));
  EXPECT_EQ(wait_for_result(start_truncate(other_, kStripeSize + 700, kTimeout)), 0);
  EXPECT_EQ(read_runs(), "15884*o 500*a 2*w 498*a 200*0");
}

TEST_F(AppendRaceTest, TruncateIntoTheLastStripeSucceeds) {
  for (const uint64_t size : {kMaxFileSize - kStripeSize - 100, kMaxFileSize - 100})
    EXPECT_EQ(wait_for_result(start_truncate(other_, size, kTimeout)), 0);
}

TEST_F(AppendRaceTest, ExtensionFailsNoLateWriteButHidesNoYoungerTruncate) {
  for (const bool truncates : {false, true}) {
    HeldMessages& attempt = hold_data(writer_, kStripeSize - 100);
    const Mutation write = start_write(writer_, {kStripeSize - 100, kStripeSize});
    wait_until_held(attempt);
    run_for(10ms);
    if (truncates) ASSERT_EQ(wait_for_result(start_truncate(other_, 0, kTimeout)), 0);
    extend_file(kStripeSize - 200);
    writer_.client->pause();
    for (int count = 0; count < 1100; ++count) write_range(other_, {0, 1});
    writer_.client->resume();
    attempt.reset_senders();
    EXPECT_EQ(wait_for_result(write), truncates ? ESTALE : 0);
  }
}

TEST_F(AppendRaceTest, ExtensionKeepsTheRecordOfADeadWriterWhole) {
  kill_writer_before_its_copy();
  extend_file(kStripeSize + 700);
  EXPECT_EQ(read_runs(), "15884*o 1000*a 200*0");
}

TEST_F(AppendRaceTest, CrossingAppendWaitsForAPartlyAppliedTruncate) {
  append_during_truncate();
  EXPECT_THAT(read_runs(), testing::AnyOf("", "1000*a"));
}

TEST_F(AppendRaceTest, AppendAtAStripeBoundaryWaitsForAPartlyAppliedTruncate) {
  ASSERT_EQ(wait_for_result(start_append(writer_, 'o', kPartSize)), 0);
  append_during_truncate();
  EXPECT_THAT(read_runs(), testing::AnyOf("", "1000*a"));
}

TEST_F(AppendRaceTest, TruncateThatIsPausedFor30SecondsFailsBehindAnAppend) {
  EXPECT_EQ(append_during_paused_truncate(30s, [] {}), ESTALE);
  EXPECT_THAT(read_runs(), testing::EndsWith("*o 1000*a"));
}

TEST_F(AppendRaceTest, TruncateLeavesNoHoleAfterAChangeOfPrimary) {
  const auto hand_over = [&] {
    const ServerNode* primary = &find_primary_at(size_);
    const SetServerModeRequest drain{primary->get_name(), ServerMode::kDraining};
    require_ok(get_simulator().run_task(cluster_->call_manager(drain)).status());
    wait_until("the handover", [&] { return &find_primary_at(size_) != primary; });
  };
  EXPECT_EQ(append_during_paused_truncate(200ms, hand_over), 0);
  EXPECT_EQ(read_runs(), "1000*a");
}

TEST_F(AppendRaceTest, TruncateLeavesNoHoleAfterALostConnection) {
  EXPECT_EQ(append_during_paused_truncate(200ms, [&] { disconnect_from_last_primary(); }), 0);
  EXPECT_EQ(read_runs(), "1000*a");
}

TEST_F(AppendRaceTest, TruncateFailsIfAnAppendHasUsedTheOldSize) {
  EXPECT_EQ(append_during_paused_truncate(3s, [&] { disconnect_from_last_primary(); }), ESTALE);
  EXPECT_THAT(read_runs(), testing::EndsWith("*o 1000*a"));
}

// An expected failure (N22). The correct result is all the old bytes before the record, or none.
TEST_F(AppendRaceTest, KnownFailureFailedTruncateLeavesAHoleBeforeLaterAppends) {
  ASSERT_EQ(wait_for_result(start_append(writer_, 'o', size_t{20} * kStripeSize)), 0);
  size_ += uint64_t{20} * kStripeSize;
  EXPECT_EQ(append_during_paused_truncate(3s, [&] { disconnect_from_last_primary(); }), ESTALE);
  EXPECT_THAT(read_runs(), testing::HasSubstr("*0 "));
}

TEST_F(AppendRaceTest, WriteFarPastTheEndKeepsTheRecordOfADeadWriterWhole) {
  kill_writer_before_its_copy();
  write_range(other_, get_far_range());
  EXPECT_EQ(read_runs_of_first_records(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, WriteFarPastTheEndKeepsAnUncommittedRecordWhole) {
  HeldMessages& record = hold_data(writer_, kStripeSize - kPartSize);
  start_append(writer_, 'a');
  wait_until_held(record);
  find_member(1).pause();
  record.release();
  run_for(5ms);
  writer_.client->lose_power();
  const Mutation write = start_write(other_, get_far_range());
  run_for(5ms);
  find_member(1).resume();
  EXPECT_EQ(wait_for_result(write), 0);
  EXPECT_EQ(read_runs_of_first_records(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, SecondDeadWriterKeepsTheRecordOfTheFirstWhole) {
  kill_writer_before_its_copy();
  const HeldMessages& copy = hold_data(other_, kStripeSize);
  start_write(other_, get_far_range());
  wait_until_held(copy);
  other_.client->lose_power();
  EXPECT_EQ(wait_for_result(start_append(open_file(), 'b', 10)), 0);
  EXPECT_EQ(read_runs_of_first_records(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, DeadTruncateKeepsTheRecordOfADeadWriterWhole) {
  kill_writer_before_its_copy();
  kill_truncate_after_its_tombstones(kStripeSize + 700);
  EXPECT_EQ(wait_for_result(start_append(open_file(), 'b', 10)), 0);
  EXPECT_EQ(read_runs(), "15884*o 1000*a 200*0 10*b");
}

TEST_F(AppendRaceTest, DeadTruncateInsideTheRecordOfADeadWriterLeavesNoHole) {
  kill_writer_before_its_copy();
  kill_truncate_after_its_tombstones(kStripeSize + 100);
  EXPECT_EQ(read_runs(), "15884*o 600*a");
}

TEST_F(AppendRaceTest, DelayedTruncateDoesNotConflictWithItsCopyOfAnOverhang) {
  kill_writer_before_its_copy();
  HeldMessages& copy = hold_data(other_, kStripeSize);
  const Mutation truncate = start_truncate(other_, kStripeSize + 100, kTimeout);
  wait_until_held(copy);
  other_.client->pause();
  run_for(2s);
  copy.release();
  other_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(read_runs(), "15884*o 600*a");
}

// An expected failure (N23). The correct result has the whole record.
TEST_F(AppendRaceTest, KnownFailureDeadTruncateLeavesTheRecordOfAConcurrentDeadWriterPartial) {
  HeldMessages& reply = proxy_->hold_messages(
      {.type = MessageType::kGetSize, .is_reply = true, .destination = other_.client});
  start_truncate(other_, kStripeSize + 700, kTimeout);
  wait_until_held(reply);
  other_.client->pause();
  reply.release();
  run_for(5ms);
  kill_writer_before_its_copy();
  const HeldMessages& copy = hold_data(other_, kStripeSize);
  other_.client->resume();
  wait_until_held(copy);
  other_.client->lose_power();
  EXPECT_EQ(wait_for_result(start_append(open_file(), 'b', 10)), 0);
  EXPECT_EQ(read_runs_of_first_records(), "15884*o 500*a 500*0");
}

TEST_F(AppendRaceTest, LongWriteDoesNotConflictWithItsCopyOfAnOverhang) {
  // The first pieces of a write need no grant.
  ASSERT_EQ(wait_for_result(start_append(writer_, 'o', size_t{100} * kStripeSize)), 0);
  size_ += uint64_t{100} * kStripeSize;
  const uint64_t offset = kill_writer_before_its_copy_to_another_server();
  bool delays_grants = true;
  proxy_->add_observer(
      {.type = MessageType::kRequestGrant, .is_reply = true, .source = &find_primary_at(offset)},
      [&](ObservedMessage& message) {
        if (delays_grants) message.body = encode_message(Grant{.piece_count = 0});
      });
  const Mutation write = start_write(other_, {0, offset + get_far_range().end});
  other_.client->pause();
  run_for(1s);
  other_.client->resume();
  run_for(100ms);
  delays_grants = false;
  EXPECT_EQ(wait_for_result(write), 0);
  EXPECT_TRUE(is_stored(write));
}

TEST_F(AppendRaceTest, PausedWriteReplacesNoOverhangOfAYoungerAppend) {
  HeldMessages& piece = hold_data(other_, kStripeSize);
  const Mutation write = start_write(other_, {kStripeSize, kStripeSize + 100});
  wait_until_held(piece);
  other_.client->pause();
  run_for(50ms);
  ASSERT_EQ(wait_for_result(start_append(writer_, 'a')), 0);
  run_for(2s);
  piece.release();
  other_.client->resume();
  EXPECT_EQ(wait_for_result(write), ESTALE);
  EXPECT_EQ(read_runs(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, TruncateFailsIfAnAppendHasUsedTheOldSizeOfASparseFile) {
  ASSERT_EQ(wait_for_result(start_truncate(writer_, 0, kTimeout)), 0);
  while (&find_primary_at(size_ - 1) == &find_primary_at(size_)) size_ += kStripeSize;
  ASSERT_EQ(wait_for_result(start_truncate(writer_, size_, kTimeout)), 0);
  EXPECT_EQ(append_during_paused_truncate(3s, [&] { disconnect_from_last_primary(); }), ESTALE);
}

// An expected failure (K45). An append should not wait for truncates that start after it.
TEST_F(AppendRaceTest, KnownFailureContinuousTruncatesStarveAnAppend) {
  other_.client->get_host().set_extra_latency(50ms);
  std::optional<Mutation> append;
  for (int count = 0; count < 50; ++count) {
    start_truncate(other_, 0, kTimeout);
    run_for(50ms);
    if (count == 5) append = start_append(writer_, 'a', 10, 2s);
  }
  EXPECT_EQ(wait_for_result(append.value()), ETIMEDOUT);
}

TEST_F(AppendRaceTest, EqualTruncatesThatKeepAnOverhangDoNotConflict) {
  kill_writer_before_its_copy();
  const Mutation truncate = start_truncate(other_, kStripeSize + 100, kTimeout);
  other_.client->pause();
  run_for(2s);
  EXPECT_EQ(wait_for_result(start_truncate(open_file(), kStripeSize + 100, kTimeout)), 0);
  other_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(wait_for_result(start_append(other_, 'b', 10)), 0);
  EXPECT_EQ(read_runs(), "15884*o 600*a 10*b");
}

TEST_F(AppendRaceTest, CorruptReplyWithAnOverhangIsRequestedAgain) {
  bool is_corrupted = false;
  proxy_->add_observer({.type = MessageType::kReadOverhang, .is_reply = true},
                       [&](ObservedMessage& message) {
                         if (std::exchange(is_corrupted, true)) return;
                         auto reply = message.decode_body<ReadOverhangReply>();
                         reply.payload.data = Buffer::copy_from(std::string(kPartSize, 'x'));
                         message.body = encode_message(reply);
                       });
  EXPECT_EQ(wait_for_result(start_append(writer_, 'a')), 0);
  EXPECT_TRUE(is_corrupted);
  EXPECT_EQ(read_runs(), "15884*o 1000*a");
}

// An expected failure (N290). The record should precede both writes, or follow the far one.
TEST_F(AppendRaceTest, KnownFailureDelayedAppendFollowsOnlyTheLaterOfTwoWrites) {
  HeldMessages& record = hold_data(writer_, kStripeSize - kPartSize);
  const Mutation append = start_append(writer_, 'a', 10);
  wait_until_held(record);
  for (const uint64_t offset : {kStripeSize + 100, kStripeSize - 100})
    require_ok(get_simulator().run_task(get_other_client().write(other_.handle, "w", offset, {})));
  record.release();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_runs(), "15884*o 400*0 1*w 10*a 189*0 1*w");
}

TEST_F(AppendRaceTest, PausedTruncateExtendsARewrittenFile) {
  const Mutation truncate = start_truncate(other_, kStripeSize + 10, kTimeout);
  other_.client->pause();
  run_for(2s);
  ASSERT_EQ(wait_for_result(start_truncate(writer_, 0, kTimeout)), 0);
  ASSERT_EQ(wait_for_result(start_append(writer_, 'a', 10)), 0);
  other_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_EQ(read_runs(), "10*a 16384*0");
}

TEST_F(AppendRaceTest, TruncateFailsIfAnOlderOverhangIsCopiedPastIt) {
  const uint64_t offset = kill_writer_before_its_copy_to_another_server();
  run_for(1s);
  group_ = locate_group(writer_.get_layout(), offset - 1);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(other_, /*needs_ticket=*/true));
  const Mutation truncate = start_truncate(other_, 0, kTimeout);
  wait_until_held(attempt);
  run_for(20ms);
  other_.client->pause();
  run_for(25s);

  const ClientFile appender = open_file();
  MessageFilter filter{.type = MessageType::kWrite, .source = appender.client};
  filter.predicate = [offset](const ObservedMessage& message) {
    return message.decode_body<WriteRequest>().range == ByteRange{offset, kMaxFileSize};
  };
  const HeldMessages& removal = proxy_->hold_messages(filter);
  start_append(appender, 'b');
  wait_until_held(removal);
  appender.client->lose_power();
  attempt.release();
  other_.client->resume();
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_THAT(read_runs(), testing::EndsWith("*o 1000*a"));
}

// An expected failure (N236). The correct result has only the first 500 bytes of the record.
TEST_F(AppendRaceTest, KnownFailureDeadTruncateBringsBackAReplacedOverhang) {
  MessageFilter filter = match_attempts(writer_);
  filter.predicate = [](const ObservedMessage& message) {
    return message.decode_body<WriteRequest>().range == ByteRange{kStripeSize, kMaxFileSize};
  };
  const HeldMessages& removal = proxy_->hold_messages(filter);
  start_append(writer_, 'a');
  wait_until_held(removal);
  writer_.client->lose_power();
  require_ok(
      get_simulator().run_task(get_other_client().write(other_.handle, "ww", kStripeSize, {})));
  // As if the client died before it sent the tombstone of the first stripe's group.
  proxy_->add_observer(match_attempts(other_), [](ObservedMessage& message) {
    auto request = message.decode_body<WriteRequest>();
    if (request.range.begin == 0) request.truncate_signal = TruncateSignal::kFinish;
    message.body = encode_message(request);
  });
  ASSERT_EQ(wait_for_result(start_truncate(other_, 0, kTimeout)), 0);
  EXPECT_EQ(wait_for_result(start_append(open_file(), 'b', 10)), 0);
  EXPECT_EQ(read_runs(), "15884*o 1000*a 10*b");
}

TEST_F(AppendRaceTest, TruncateFailsIfAWriteAtTheEndHasUsedTheOldSize) {
  const std::string bytes(10, 'w');
  const auto write_at_end = [&] {
    disconnect_from_last_primary();
    const auto result =
        get_simulator().run_task(writer_.client->get_unrecorded_client().write_at_end(
            writer_.handle, bytes, size_, HolePolicy::kFill, {}));
    EXPECT_EQ(result.value().byte_count, bytes.size());
  };
  EXPECT_EQ(append_during_paused_truncate(1s, write_at_end), ESTALE);
  EXPECT_THAT(read_runs(), testing::EndsWith("*o 10*w 1000*a"));
}

TEST_F(AppendRaceTest, WriteAtTheEndFillsOnlyHolesBelowABarrier) {
  const auto write_at_end = [&](uint64_t offset) {
    return get_simulator()
        .run_task(
            get_other_client().write_at_end(other_.handle, "ww", offset, HolePolicy::kFill, {}))
        .value()
        .byte_count;
  };
  ASSERT_EQ(wait_for_result(start_truncate(other_, 0, kTimeout)), 0);
  require_ok(
      get_simulator().run_task(get_other_client().write(other_.handle, "o", kStripeSize - 1, {})));
  EXPECT_EQ(write_at_end(kStripeSize), 2);
  EXPECT_EQ(write_at_end(0), 2);
  EXPECT_EQ(write_at_end(kStripeSize - 2), 0);
  EXPECT_EQ(read_runs(), "2*w 16381*0 1*o 2*w");
}

TEST_F(AppendRaceTest, DuplicateOfAFinishedTruncateDelaysNoAppend) {
  other_ = open_file();
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(other_));
  const Mutation truncate = start_truncate(other_, 0, kTimeout);
  wait_until_held(attempt);
  attempt.reset_senders();
  ASSERT_EQ(wait_for_result(truncate), 0);
  run_for(20ms);
  attempt.release_without_reset();
  run_for(20ms);
  EXPECT_EQ(wait_for_result(start_append(writer_, 'a', 10, 500ms)), 0);
}

TEST_F(AppendRaceTest, OverhangOfATimedOutAppendReplacesNoLaterWrite) {
  HeldMessages& copy = hold_data(writer_, kStripeSize);
  EXPECT_EQ(wait_for_result(start_append(writer_, 'a', 2 * kPartSize, 100ms)), ETIMEDOUT);
  require_ok(
      get_simulator().run_task(get_other_client().write(other_.handle, "ww", kStripeSize, {})));
  extend_file(kStripeSize + 700);
  copy.release_without_reset();
  EXPECT_EQ(wait_for_result(start_append(writer_, 'b', 10)), 0);
  EXPECT_EQ(read_runs(), "15884*o 500*a 2*w 498*a 200*0 10*b");
}

TEST_F(AppendRaceTest, AppendWhoseCopyFindsNoSpaceIsCompletedLater) {
  constexpr size_t kLength = kStripeSize;
  HeldMessages& copy = hold_data(writer_, kStripeSize);
  const Mutation append = start_append(writer_, 'a', kLength, 10min);
  wait_until_held(copy);
  writer_.client->pause();
  const ClientFile filler =
      get_simulator()
          .run_task(other_.client->open_file(
              {"/filler"}, kTimeout,
              {.can_write = true, .creates = true, .stripe_size = kStripeSize}))
          .value();
  uint64_t offset = 0;
  for (uint32_t failure_count = 0; failure_count < filler.get_layout().group_count;
       offset += kStripeSize) {
    const int error_number =
        wait_for_result(start_write(filler, {offset, offset + kStripeSize / 2}));
    failure_count = error_number == 0 ? 0 : failure_count + 1;
  }
  copy.release();
  writer_.client->resume();
  ASSERT_EQ(wait_for_result(append), ENOSPC);
  EXPECT_EQ(wait_for_result(start_append(other_, 'b', 10)), ENOSPC);
  EXPECT_EQ(read_runs(), "15884*o 500*a");

  ASSERT_EQ(wait_for_result(start_truncate(filler, 0, kTimeout)), 0);
  run_for(30s);
  EXPECT_EQ(wait_for_result(start_append(other_, 'c', 10)), 0);
  EXPECT_EQ(read_runs(), "15884*o 16384*a 10*c");
}

TEST_F(AppendRaceTest, DelayedAppendReplacesNoWriteBelowAnExtension) {
  HeldMessages& record = hold_data(writer_, kStripeSize - kPartSize);
  const Mutation append = start_append(writer_, 'a');
  wait_until_held(record);
  require_ok(
      get_simulator().run_task(get_other_client().write(other_.handle, "ww", kStripeSize, {})));
  extend_file(kStripeSize + 700);
  record.release();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_runs(), "15884*o 500*a 2*w 498*a 200*0");
}

TEST_F(AppendRaceTest, AppenderOfWholeStripesDoesNotBlockOthers) {
  ASSERT_EQ(wait_for_result(start_truncate(other_, 0, kTimeout)), 0);
  ASSERT_EQ(wait_for_result(start_append(writer_, 'a', kStripeSize)), 0);
  const Mutation append = start_append(other_, 'b', 9, 1s);
  while (!append.result->has_value()) {
    run_for(20ms);
    ASSERT_EQ(wait_for_result(start_append(writer_, 'a', kStripeSize)), 0);
  }
  EXPECT_EQ(wait_for_result(append), 0);
}

TEST_F(AppendRaceTest, RandomTruncatesAndExtensionsCutNoRecord) {
  constexpr int kRecordCount = 15;  // Of each appender in each round.
  const std::vector<ClientFile> files{writer_, open_file(), open_file(), open_file()};
  SeededRandom& random = get_simulator().get_random();
  get_network().get_options().max_latency = 3ms;
  for (int round = 0; round < 12; ++round) {
    const bool truncates = round % 2 == 0;
    ASSERT_EQ(wait_for_result(start_truncate(other_, 0, kTimeout)), 0);
    std::vector<Mutation> appenders;
    for (const ClientFile& file : files) {
      const auto byte = static_cast<char>('1' + (appenders.size() * kRecordCount));
      appenders.push_back(
          {.result = file.client->start_task(append_records(file, byte, kRecordCount))});
    }
    for (int count = 0; count < 5; ++count) {
      run_for(random.draw_duration(0s, 100ms));
      if (truncates) {
        ASSERT_EQ(read_range(other_, {0, kMiB}).value().find('\0'), std::string::npos);
        ASSERT_EQ(wait_for_result(start_truncate(other_, 0, kTimeout)), 0);
      } else {
        const auto size = get_simulator().run_task(other_.client->get_size(other_, kTimeout));
        extend_file(size.value() + random.draw_between(1, kStripeSize));
      }
    }
    for (const Mutation& appender : appenders) ASSERT_EQ(wait_for_result(appender), 0);
    const std::string bytes = read_range(other_, {0, kMiB}).value();
    for (char byte = '1'; byte != '1' + (4 * kRecordCount); ++byte) {
      if (truncates && bytes.find(byte) == std::string::npos) continue;
      ASSERT_NE(bytes.find(std::string(get_record_length(byte), byte)), std::string::npos)
          << "record " << byte << " in " << describe_runs(bytes);
    }
  }
}

TEST_F(AppendRaceTest, TimeoutAppliesToEachRecord) {
  const Duration start_time = get_simulator().now();
  EXPECT_EQ(wait_for_result(start_append(writer_, 'a', size_t{200} * kStripeSize, 100ms)), 0);
  EXPECT_GT(get_simulator().now() - start_time, 100ms);
}

TEST_F(AppendRaceTest, OutageDoesNotLengthenTheWaitForAnOverhang) {
  kill_writer_before_its_copy();
  const Mutation append = start_append(other_, 'b', 10, 12s);
  other_.client->pause();
  run_for(10s);
  other_.client->resume();
  EXPECT_EQ(wait_for_result(append), 0);
}

TEST_F(AppendRaceTest, AppendThatGetsEfbigChangesNothing) {
  constexpr uint64_t kSize = kMaxAppendOffset - kStripeSize;
  ASSERT_EQ(wait_for_result(start_truncate(other_, kSize, kTimeout)), 0);
  EXPECT_EQ(wait_for_result(start_append(writer_, 'a', size_t{4} * kStripeSize)), EFBIG);
  EXPECT_EQ(get_simulator().run_task(other_.client->get_size(other_, kTimeout)).value(), kSize);
}

}  // namespace
}  // namespace ldfs
