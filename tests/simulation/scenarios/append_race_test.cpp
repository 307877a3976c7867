// Appends beside dead writers and other calls that change the size of the file.

#include "protocol/peer_messages.h"
#include "simulation/scenarios/resize_scenario.h"

namespace ldfs {
namespace {

// The length of a record follows from its byte, so that a cut one shows.
size_t get_record_length(char byte) { return size_t{257} * (byte - '0'); }

Task<Status> append_records(ClientFile file, char first_byte, int count) {
  for (char byte = first_byte; byte != first_byte + count; ++byte) {
    LDFS_CO_RETURN_IF_ERROR(
        co_await append_bytes(file, std::string(get_record_length(byte), byte), 60s));
  }
  co_return OkStatus();
}

class AppendRaceTest : public ResizeScenario {
 protected:
  // The record's first piece is durable, and its second one is held.
  HeldMessages& kill_writer_between_its_pieces() {
    HeldMessages& piece = hold_staged_piece(writer_, kStripeSize);
    start_append(writer_, 'a');
    wait_until_held(piece);
    run_for(10ms);
    writer_.client->lose_power();
    return piece;
  }
  // Runs `action` while the next request of `type` of an append is held.
  void delay_append(MessageType type, size_t length, absl::FunctionRef<void()> action) {
    HeldMessages& request = hold_request(writer_, type);
    const Mutation append = start_append(writer_, 'a', length);
    wait_until_held(request);
    action();
    request.release();
    EXPECT_EQ(wait_for_result(append), 0);
  }
  // The file ends with a stripe. All groups have prepared a truncate to 0, and its caller is paused
  // during `action` and an append. Returns the truncate's errno.
  int append_during_paused_truncate(Duration pause, absl::FunctionRef<void()> action) {
    write_bytes(std::string(2 * kStripeSize, 'o'), 0);
    HeldMessages& confirmation = hold_request(other_, MessageType::kConfirmResize);
    const Mutation truncate = start_truncate(other_, 0, kTimeout);
    wait_until_held(confirmation);
    other_.client->pause();
    action();
    const Mutation append = start_append(writer_, 'a');
    run_for(pause);
    confirmation.release();
    other_.client->resume();
    EXPECT_EQ(wait_for_result(append), 0);
    return wait_for_result(truncate);
  }
  void disconnect_from_home_primary() {
    const SimulatedHost& primary = find_primary_at(0).get_host();
    for (const NetworkFlow& flow : other_.client->get_host().list_flows_to(primary)) flow.reset();
  }
  WriteAtEndResult write_at_end(std::string_view bytes, uint64_t offset) {
    return get_simulator()
        .run_task(get_other_client().write_at_end(other_.handle, bytes, offset, {}))
        .value();
  }
};

TEST_F(AppendRaceTest, PieceOfADeadWriterReplacesNoPartOfALaterAppend) {
  HeldMessages& piece = hold_piece(other_, kStripeSize);
  start_write(other_, {kStripeSize, kStripeSize + 100});
  wait_until_held(piece);
  other_.client->lose_power();
  delay_append(MessageType::kConfirmResize, 2 * kPartSize, [&] {
    piece.release_without_reset();
    run_for(20ms);
  });
  EXPECT_EQ(read_runs(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, PausedWriteReplacesNoPartOfAYoungerAppend) {
  HeldMessages& piece = hold_piece(other_, kStripeSize);
  const Mutation write = start_write(other_, {kStripeSize, kStripeSize + 100});
  wait_until_held(piece);
  other_.client->pause();
  run_for(50ms);
  append_record(writer_, 'a');
  run_for(2s);
  piece.release();
  other_.client->resume();
  EXPECT_EQ(wait_for_result(write), ESTALE);
  EXPECT_EQ(read_runs(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, DelayedRecordFollowsAnExtensionAndTheAppendAfterIt) {
  delay_append(MessageType::kAppendRecord, 10, [&] {
    extend_file(kStripeSize + 100);
    append_record(other_, 'b', 10);
  });
  EXPECT_EQ(read_runs(), "15884*o 600*0 10*b 10*a");
}

TEST_F(AppendRaceTest, DelayedCrossingRecordFollowsAnExtensionAndTheAppendAfterIt) {
  delay_append(MessageType::kStageAppend, 2 * kPartSize, [&] {
    extend_file(kStripeSize + 100);
    append_record(other_, 'b', 10);
  });
  EXPECT_EQ(read_runs(), "15884*o 600*0 10*b 1000*a");
}

TEST_F(AppendRaceTest, DelayedCrossingRecordReplacesNoWriteBelowAnExtension) {
  delay_append(MessageType::kStageAppend, 2 * kPartSize, [&] {
    write_bytes("ww", kStripeSize);
    extend_file(kStripeSize + 700);
  });
  EXPECT_EQ(read_runs(), "15884*o 500*0 2*w 698*0 1000*a");
}

TEST_F(AppendRaceTest, DelayedRecordFollowsBothOfTwoWrites) {
  delay_append(MessageType::kAppendRecord, 10, [&] {
    write_bytes("w", kStripeSize + 100);
    write_bytes("w", kStripeSize - 100);
  });
  EXPECT_EQ(read_runs(), "15884*o 400*0 1*w 199*0 1*w 10*a");
}

TEST_F(AppendRaceTest, DelayedRecordFillsNoHoleThatAReadHasReturned) {
  delay_append(MessageType::kAppendRecord, 10, [&] {
    write_bytes("w", kStripeSize + 100);
    EXPECT_EQ(read_runs(), "15884*o 600*0 1*w");
  });
  EXPECT_EQ(read_runs(), "15884*o 600*0 1*w 10*a");
}

TEST_F(AppendRaceTest, DelayedRecordFillsNoHoleThatASeekHasReported) {
  truncate_file(other_, 8192);
  delay_append(MessageType::kAppendRecord, 10, [&] {
    write_bytes("w", kStripeSize + 100);
    Client& client = other_.client->get_unrecorded_client();
    EXPECT_EQ(get_simulator().run_task(client.seek(other_.handle, 8192, SEEK_DATA, {})).value(),
              kStripeSize);
  });
  EXPECT_EQ(read_runs(), "8192*o 8292*0 1*w 10*a");
}

TEST_F(AppendRaceTest, DelayedRecordFillsNoHoleThatAFormerPrimaryHasReturned) {
  delay_append(MessageType::kAppendRecord, 10, [&] {
    write_bytes("w", kStripeSize + 100);
    EXPECT_EQ(read_runs(), "15884*o 600*0 1*w");
    find_primary_at(0).restart();
  });
  EXPECT_EQ(read_runs(), "15884*o 600*0 1*w 10*a");
}

TEST_F(AppendRaceTest, ReadOfAHoleWaitsForAnOrderedRecord) {
  const ClientFile reader = open_file();
  // The far write must not wait behind the record on the same link.
  uint64_t far_offset = kStripeSize;
  while (&find_primary_at(far_offset) == &find_primary_at(0)) far_offset += kStripeSize;
  write_bytes("w", far_offset);  // This raises the stripe bound.
  truncate_file(other_, kStripeSize - kPartSize);
  // The truncate's tombstones may follow its return.
  const auto has_data = [](const ObservedMessage& message) {
    return message.decode_body<Append>().record.extent.kind == ExtentKind::kData;
  };
  HeldMessages& record =
      proxy_->hold_messages({.type = MessageType::kAppend, .predicate = has_data});
  const Mutation append = start_append(writer_, 'a', 10);
  wait_until_held(record);
  write_bytes("w", far_offset);
  EXPECT_EQ(get_errno(read_range(reader, {0, kStripeSize}, 50ms).status()), ETIMEDOUT);
  record.release();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_runs(), fmt::format("15884*o 10*a {}*0 1*w", far_offset - 15894));
}

// The query misses the far write in the home group, and finds the later one in another group.
TEST_F(AppendRaceTest, RecordFollowsBothOfTwoWritesDuringItsSizeQuery) {
  const FileLayout& layout = writer_.get_layout();
  uint64_t far_offset = uint64_t{kStripeSize} * layout.group_count;
  while (locate_group(layout, far_offset) != locate_home_group(layout)) far_offset += kStripeSize;
  write_bytes("w", kStripeSize);
  HeldMessages& reply = proxy_->hold_messages(
      {.type = MessageType::kGetSize, .is_reply = true, .destination = writer_.client});
  const Mutation append = start_append(writer_, 'a', 10);
  wait_until_held(reply);
  write_bytes("w", far_offset);
  write_bytes("w", kStripeSize + 1);
  reply.release();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_THAT(read_runs(), testing::EndsWith("*0 1*w 10*a"));
}

TEST_F(AppendRaceTest, DelayedRecordAtAStripeBoundaryLeavesNoHoleAfterATruncate) {
  append_record(writer_, 'o', kPartSize);
  delay_append(MessageType::kAppendRecord, 10, [&] { truncate_file(other_, 0); });
  EXPECT_EQ(read_runs(), "10*a");
}

// The truncate involves only the home group, so the second stripe's group never hears of it.
TEST_F(AppendRaceTest, RecordThatRaisesTheStripeBoundLeavesNoHoleAfterATruncate) {
  append_record(writer_, 'o', kPartSize);
  delay_append(MessageType::kRaiseStripeBound, 10, [&] { truncate_file(other_, 0); });
  EXPECT_EQ(read_runs(), "10*a");
}

TEST_F(AppendRaceTest, TruncateThatIsPausedFor30SecondsFailsBehindAnAppend) {
  EXPECT_EQ(append_during_paused_truncate(30s, [&] { run_for(1s); }), ESTALE);
  EXPECT_EQ(read_runs(), "32768*o 1000*a");
}

TEST_F(AppendRaceTest, TruncateLeavesNoHoleAfterAChangeOfPrimary) {
  const auto hand_over = [&] {
    const ServerNode* primary = &find_primary_at(0);
    const SetServerModeRequest drain{primary->get_name(), ServerMode::kDraining};
    require_ok(get_simulator().run_task(cluster_->call_manager(drain)).status());
    wait_until("the handover", [&] { return &find_primary_at(0) != primary; });
  };
  EXPECT_EQ(append_during_paused_truncate(200ms, hand_over), 0);
  EXPECT_THAT(read_runs(), testing::AnyOf("", "1000*a"));
}

TEST_F(AppendRaceTest, TruncateLeavesNoHoleAfterALostConnection) {
  EXPECT_EQ(append_during_paused_truncate(200ms, [&] { disconnect_from_home_primary(); }), 0);
  EXPECT_THAT(read_runs(), testing::AnyOf("", "1000*a"));
}

TEST_F(AppendRaceTest, DuplicateOfAFinishedTruncateDelaysAndCutsNoAppend) {
  HeldMessages& request = hold_request(other_, MessageType::kResize);
  const Mutation truncate = start_truncate(other_, 0, kTimeout);
  wait_until_held(request);
  request.reset_senders();
  ASSERT_EQ(wait_for_result(truncate), 0);
  append_record(writer_, 'a', 10);
  request.release_without_reset();
  run_for(20ms);
  EXPECT_EQ(wait_for_result(start_append(writer_, 'b', 10, 500ms)), 0);
  EXPECT_EQ(read_runs(), "10*a 10*b");
}

TEST_F(AppendRaceTest, DelayedExtensionCutsNoConcurrentWrite) {
  HeldMessages& request = hold_request(writer_, MessageType::kResize);
  const Mutation extension{.result = writer_.client->start_task(
                               writer_.client->extend_file(writer_, kStripeSize, kTimeout))};
  wait_until_held(request);
  write_bytes("ww", kStripeSize + 100);
  request.release();
  EXPECT_EQ(wait_for_result(extension), 0);
  EXPECT_EQ(read_runs(), "15884*o 600*0 2*w");
}

TEST_F(AppendRaceTest, CorruptStagedPieceIsSentAgain) {
  bool is_corrupted = false;
  proxy_->add_observer({MessageType::kStageAppend}, [&](ObservedMessage& message) {
    if (std::exchange(is_corrupted, true)) return;
    auto request = message.decode_body<StageAppendRequest>();
    request.payload.data = Buffer::copy_from(std::string(kPartSize, 'x'));
    message.body = encode_message(request);
  });
  append_record(writer_, 'a');
  EXPECT_TRUE(is_corrupted);
  EXPECT_EQ(read_runs(), "15884*o 1000*a");
}

TEST_F(AppendRaceTest, RecordOfADeadWriterIsAbsentAndItsLastPieceChangesNothing) {
  HeldMessages& piece = kill_writer_between_its_pieces();
  EXPECT_EQ(read_runs(), "15884*o");
  append_record(other_, 'b', 10);
  piece.release_without_reset();
  run_for(20ms);
  EXPECT_EQ(read_runs(), "15884*o 10*b");
}

TEST_F(AppendRaceTest, WriteFarPastTheEndUncoversNoPieceOfADeadWriter) {
  kill_writer_between_its_pieces();
  write_bytes("w", 40 * kStripeSize);
  EXPECT_EQ(read_runs(), "15884*o 639476*0 1*w");
}

TEST_F(AppendRaceTest, ExtensionUncoversNoPieceOfADeadWriter) {
  kill_writer_between_its_pieces();
  extend_file(kStripeSize + 700);
  EXPECT_EQ(read_runs(), "15884*o 1200*0");
}

TEST_F(AppendRaceTest, TruncateUncoversNoPieceOfADeadWriter) {
  kill_writer_between_its_pieces();
  truncate_file(other_, kStripeSize + 700);
  EXPECT_EQ(read_runs(), "15884*o 1200*0");
}

TEST_F(AppendRaceTest, FailoverUncoversNoPieceOfADeadWriter) {
  kill_writer_between_its_pieces();
  find_primary_at(0).lose_power();
  EXPECT_EQ(read_runs(), "15884*o");
}

TEST_F(AppendRaceTest, RecordsBehindThatOfADeadWriterFollowNoHole) {
  const ClientFile third = open_file();
  write_bytes("o", kStripeSize);
  truncate_file(other_, kStripeSize - kPartSize);
  // The three records join one transaction.
  HeldMessages& prepare = proxy_->hold_messages({.type = MessageType::kPrepareFile});
  const HeldMessages& confirmation = hold_request(writer_, MessageType::kConfirmResize);
  std::vector<Mutation> appends;
  std::vector<HeldMessages*> requests;
  for (const auto& [file, byte] : {std::pair{other_, 'b'}, {writer_, 'a'}, {third, 'c'}}) {
    requests.push_back(&hold_request(file, MessageType::kResize));
    appends.push_back(start_append(file, byte));
    wait_until_held(*requests.back());
  }
  for (HeldMessages* request : requests) {
    request->release();
    run_for(5ms);
  }
  prepare.release();
  wait_until_held(confirmation);
  writer_.client->lose_power();
  EXPECT_EQ(wait_for_result(appends[0]), 0);
  EXPECT_EQ(wait_for_result(appends[2]), 0);
  EXPECT_EQ(get_probe_count("client.resize_repeated"), 1);
  EXPECT_EQ(read_runs(), "15884*o 1000*b 1000*c");
}

TEST_F(AppendRaceTest, PieceOfATimedOutAppendReplacesNoLaterWrite) {
  HeldMessages& piece = hold_staged_piece(writer_, kStripeSize);
  EXPECT_EQ(wait_for_result(start_append(writer_, 'a', 2 * kPartSize, 100ms)), ETIMEDOUT);
  write_bytes("ww", kStripeSize);
  extend_file(kStripeSize + 700);
  piece.release_without_reset();
  append_record(writer_, 'b', 10);
  EXPECT_EQ(read_runs(), "15884*o 500*0 2*w 698*0 10*b");
}

TEST_F(AppendRaceTest, CrossingRecordWithoutSpaceIsAbsent) {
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
  // The first records may still fit.
  std::string contents(kStripeSize - kPartSize, 'o');
  int error_number = 0;
  while ((error_number = wait_for_result(start_append(writer_, 'a', kStripeSize))) == 0)
    contents.append(kStripeSize, 'a');
  EXPECT_EQ(error_number, ENOSPC);
  EXPECT_EQ(read_runs(), describe_runs(contents));

  truncate_file(filler, 0);
  run_for(30s);
  append_record(other_, 'c');
  EXPECT_EQ(read_runs(), describe_runs(contents) + " 1000*c");
}

TEST_F(AppendRaceTest, ExtensionFailsNoLateWriteButHidesNoYoungerTruncate) {
  for (const bool truncates : {false, true}) {
    HeldMessages& attempt = hold_piece(writer_, kStripeSize - 100);
    const Mutation write = start_write(writer_, {kStripeSize - 100, kStripeSize});
    wait_until_held(attempt);
    run_for(10ms);
    if (truncates) truncate_file(other_, 0);
    extend_file(kStripeSize - 200);
    writer_.client->pause();
    for (int count = 0; count < 1100; ++count) write_range(other_, {0, 1});
    writer_.client->resume();
    attempt.reset_senders();
    EXPECT_EQ(wait_for_result(write), truncates ? ESTALE : 0);
  }
}

TEST_F(AppendRaceTest, ContinuousTruncatesStarveNoAppend) {
  other_.client->get_host().set_extra_latency(50ms);
  std::optional<Mutation> append;
  for (int count = 0; count < 50; ++count) {
    start_truncate(other_, 0, kTimeout);
    run_for(50ms);
    if (count == 5) append = start_append(writer_, 'a', 10, 2s);
  }
  EXPECT_EQ(wait_for_result(append.value()), 0);
}

TEST_F(AppendRaceTest, WriteAtTheEndWritesOnlyThere) {
  constexpr uint64_t kSize = kStripeSize - kPartSize;
  const std::string bytes(2 * kPartSize, 'w');
  for (const uint64_t offset : {kSize - 1, kSize + 1}) {
    const WriteAtEndResult result = write_at_end(bytes, offset);
    EXPECT_EQ(result.byte_count, 0);
    EXPECT_EQ(result.file_size, kSize);
  }
  EXPECT_EQ(write_at_end(bytes, kSize).byte_count, bytes.size());
  EXPECT_EQ(write_at_end("xx", kSize + bytes.size()).file_size, kSize + bytes.size() + 2);
  EXPECT_EQ(read_runs(), "15884*o 1000*w 2*x");
}

TEST_F(AppendRaceTest, DelayedWriteAtTheEndStopsAfterATruncate) {
  const std::string bytes(2 * kPartSize, 'w');
  HeldMessages& request = hold_request(other_, MessageType::kResize);
  const auto result = other_.client->start_task(
      get_other_client().write_at_end(other_.handle, bytes, kStripeSize - kPartSize, {}));
  wait_until_held(request);
  truncate_file(writer_, 10);
  request.release();
  wait_until("the result", [&] { return result->has_value(); });
  EXPECT_EQ(result->value().value().byte_count, 0);
  EXPECT_EQ(read_runs(), "10*o");
}

TEST_F(AppendRaceTest, AppenderOfWholeStripesDoesNotBlockOthers) {
  truncate_file(other_, 0);
  append_record(writer_, 'a', kStripeSize);
  const Mutation append = start_append(other_, 'b', 9, 1s);
  while (!append.result->has_value()) {
    run_for(20ms);
    append_record(writer_, 'a', kStripeSize);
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

TEST_F(AppendRaceTest, AppendThatGetsEfbigChangesNothing) {
  constexpr uint64_t kSize = kMaxAppendOffset - kStripeSize;
  ASSERT_EQ(wait_for_result(start_truncate(other_, kSize, kTimeout)), 0);
  EXPECT_EQ(wait_for_result(start_append(writer_, 'a', size_t{4} * kStripeSize)), EFBIG);
  EXPECT_EQ(get_simulator().run_task(other_.client->get_size(other_, kTimeout)).value(), kSize);
}

}  // namespace
}  // namespace ldfs
