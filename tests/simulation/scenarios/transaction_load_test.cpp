// Transactions in large numbers, on slow links and on full disks. All times are virtual.

#include "simulation/scenarios/resize_scenario.h"

namespace ldfs {
namespace {

class TransactionLoadTest : public ResizeScenario {
 protected:
  // A file with a byte at this offset has the highest stripe bound.
  static constexpr uint64_t kFarOffset = uint64_t{100} * kStripeSize;

  TransactionLoadTest() {
    options_.server_count = 4;
    options_.manager.groups_per_server = 8;
  }

  static Mutation start_write_at(const ClientFile& file, std::string bytes, uint64_t offset) {
    const auto write = [](ClientFile file, std::string bytes, uint64_t offset) -> Task<Status> {
      co_return co_await file.client->get_unrecorded_client().write(file.handle, bytes, offset,
                                                                    {kTimeout});
    };
    return {.result = file.client->start_task(write(file, std::move(bytes), offset))};
  }

  std::vector<ClientFile> create_sparse_files(size_t count, uint32_t stripe_size = kStripeSize) {
    std::vector<ClientFile> files;
    std::vector<Mutation> writes;
    while (files.size() < count) {
      const std::string path = fmt::format("/rank-{}", ++file_count_);
      files.push_back(get_simulator()
                          .run_task(writer_.client->create_file(path, stripe_size, kTimeout))
                          .value());
      writes.push_back(start_write_at(files.back(), "x", kFarOffset));
    }
    EXPECT_EQ(count_failures(writes), 0);
    return files;
  }

  static std::vector<Mutation> start_truncates(const std::vector<ClientFile>& files,
                                               uint64_t size = 0) {
    std::vector<Mutation> truncates;
    truncates.reserve(files.size());
    for (const ClientFile& file : files) truncates.push_back(start_truncate(file, size, kTimeout));
    return truncates;
  }

  size_t count_failures(const std::vector<Mutation>& calls) {
    return std::ranges::count_if(calls,
                                 [&](const Mutation& call) { return wait_for_result(call) != 0; });
  }

  // Returns a counter of the requests of `type` from now on.
  const size_t& count_requests(MessageType type) {
    size_t& count = request_counts_.emplace_back();
    proxy_->add_observer({type}, [&count](const ObservedMessage& /*message*/) { ++count; });
    return count;
  }

  uint32_t get_group_count() const { return writer_.get_layout().group_count; }

 private:
  size_t file_count_ = 0;
  std::deque<size_t> request_counts_;
};

// N401, N480
TEST_F(TransactionLoadTest, ThousandsOfConcurrentTruncatesOnSlowLinksAreNotRepeated) {
  const std::vector<ClientFile> files = create_sparse_files(2000);
  for (const ServerNode& server : cluster_->get_servers()) server.get_host().set_receive_rate(kMiB);
  const size_t& prepare_count = count_requests(MessageType::kPrepareFile);
  EXPECT_EQ(count_failures(start_truncates(files)), 0);
  EXPECT_LT(prepare_count, files.size() * get_group_count() * 11 / 10);
}

TEST_F(TransactionLoadTest, ConcurrentTruncatesSurviveTheLossOfAServer) {
  const std::vector<ClientFile> files = create_sparse_files(500);
  for (const ServerNode& server : cluster_->get_servers()) server.get_host().set_receive_rate(kMiB);
  const std::vector<Mutation> truncates = start_truncates(files);
  run_for(1s);
  cluster_->get_servers()[1].lose_power();
  EXPECT_EQ(count_failures(truncates), 0);
}

// N485
TEST_F(TransactionLoadTest, TruncateAndAppendFinishOnDelayedLinks) {
  write_bytes("w", kFarOffset);
  for (const ServerNode& server : cluster_->get_servers())
    server.get_host().set_extra_latency(100ms);
  truncate_file(writer_, kStripeSize - kPartSize);
  append_record(writer_, 'a');
  EXPECT_EQ(get_probe_count("server.transaction_aborted"), 0);
  EXPECT_EQ(get_probe_count("server.transaction_link_reset"), 0);
  EXPECT_EQ(read_runs(), "15884*o 1000*a");
}

// N486
TEST_F(TransactionLoadTest, AllShardsOfAProcessShareOneConnectionToEachPeer) {
  std::set<uint64_t> flows;
  proxy_->add_observer({MessageType::kPrepareFile}, [&](const ObservedMessage& message) {
    flows.insert(message.flow.get_id());
  });
  EXPECT_EQ(count_failures(start_truncates(create_sparse_files(100))), 0);
  EXPECT_LE(flows.size(), options_.server_count * options_.server_count);
}

// N422, N481
TEST_F(TransactionLoadTest, AppendOnASlowLinkIsSentAtMostTwice) {
  const ClientFile log =
      get_simulator().run_task(writer_.client->create_file("/log", kMiB, kTimeout)).value();
  append_record(log, 'o', 100);
  get_network().get_options().buffer_size = 16 * kKiB;  // Keepalives then wait for only 30 ms.
  log.client->get_host().set_send_rate(kMiB / 2);
  const size_t& piece_count = count_requests(MessageType::kStageAppend);
  append_record(log, 'a', kMiB);
  EXPECT_LE(piece_count, 4);
  EXPECT_EQ(describe_runs(read_range(log, {0, 2 * kMiB}).value()), "100*o 1048576*a");
}

// N923: a shard admits the same number of prepares, however long another job's queues delay them.
TEST_F(TransactionLoadTest, KnownFailureThousandsOfTruncatesTimeOutOnDelayedLinks) {
  const std::vector<ClientFile> files = create_sparse_files(700);
  for (const ServerNode& server : cluster_->get_servers())
    server.get_host().set_extra_latency(400ms);
  EXPECT_GT(count_failures(start_truncates(files)), 0);
}

class SlowLinkAppendTest : public TransactionLoadTest {
 protected:
  SlowLinkAppendTest() { options_.server.store.capacity_bytes = 128 * kMiB; }
};

// N924: positional writes of the same records take about 13 s.
TEST_F(SlowLinkAppendTest, KnownFailureConcurrentLongAppendsTimeOut) {
  constexpr size_t kRankCount = 16;
  std::vector<ClientFile> files;
  while (files.size() < kRankCount) {
    files.push_back(get_simulator()
                        .run_task(cluster_->add_client().create_file("/log", kMiB, kTimeout))
                        .value());
  }
  for (const ServerNode& server : cluster_->get_servers())
    server.get_host().set_receive_rate(900 * kKiB);
  std::vector<Mutation> appends;
  appends.reserve(kRankCount);
  for (const ClientFile& file : files) appends.push_back(start_append(file, 'a', kMiB - 1));
  EXPECT_GT(count_failures(appends), 0);
}

// N482
TEST_F(TransactionLoadTest, TruncatesDoNotStarveASlowWriter) {
  writer_.client->get_host().set_extra_latency(75ms);
  const Mutation write = start_write_at(writer_, "w", 0);
  while (!write.result->has_value()) truncate_file(other_, 0);
  EXPECT_THAT(wait_for_result(write), testing::AnyOf(0, ESTALE));
}

// N482: if the truncates keep cancelling its ticket, the write gets ESTALE after 0.5 s.
TEST_F(TransactionLoadTest, ConcurrentTruncatesDoNotStarveASlowWriter) {
  constexpr size_t kRankCount = 4;
  std::vector<ClientFile> files;
  while (files.size() < kRankCount) files.push_back(open_file());
  truncate_file(writer_, 0);
  writer_.client->get_host().set_extra_latency(25ms);
  std::vector<Mutation> truncates = start_truncates(files);
  const Mutation write = start_write_at(writer_, "w", 0);
  for (; !write.result->has_value(); run_for(1ms)) {
    for (size_t rank = 0; rank < kRankCount; ++rank) {
      if (truncates[rank].result->has_value())
        truncates[rank] = start_truncate(files[rank], 0, kTimeout);
    }
  }
  EXPECT_EQ(wait_for_result(write), 0);
}

class SmallIndexCacheTest : public TransactionLoadTest {
 protected:
  SmallIndexCacheTest() {
    options_.server.store.memory_budget_bytes = kKiB;
    options_.server.store.max_page_extents = 4;
  }
};

// N403: the cache evicts each page sooner than the disk reads another one.
TEST_F(SmallIndexCacheTest, ReadAndWriteLoadTheFileAndItsRegistersTogether) {
  for (const ClientFile& file : create_sparse_files(200))
    ASSERT_EQ(count_failures(start_truncates({file})), 0);
  run_for(5s);
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  require_ok(cluster_->wait_until_healthy());
  for (ServerNode& server : cluster_->get_servers())
    server.get_disk().get_options() = {.min_latency = 30ms, .max_latency = 30ms};
  EXPECT_EQ(read_range(other_, {0, 10}, 5s).status(), OkStatus());
  write_bytes("w", 0);
}

// N403: each read needs two evicted pages of one group.
TEST_F(SmallIndexCacheTest, EvictedFilesAreReadableOnSlowDisks) {
  const std::vector<ClientFile> files = create_sparse_files(200);
  ASSERT_EQ(count_failures(start_truncates(files, kFarOffset + 1)), 0);
  run_for(1min);
  for (ServerNode& server : cluster_->get_servers())
    server.get_disk().get_options() = {.min_latency = 30ms, .max_latency = 30ms};
  for (const ClientFile& file : files)
    ASSERT_EQ(read_range(file, {kFarOffset, kFarOffset + 2}, 5s).status(), OkStatus());
}

class ReadOnlyClusterTransactionTest : public TransactionLoadTest {
 protected:
  ReadOnlyClusterTransactionTest() { options_.server_count = 2; }
};

// X9
TEST_F(ReadOnlyClusterTransactionTest, FileWhoseCoordinatorFailedEarlierIsReadable) {
  write_bytes("w", kFarOffset);
  const HeldMessages& confirmation = hold_request(writer_, MessageType::kConfirmResize);
  start_truncate(writer_, 0, kTimeout);
  wait_until_held(confirmation);
  writer_.client->lose_power();
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  run_for(1min);
  cluster_->get_servers().front().kill();
  EXPECT_EQ(read_runs(), "15884*o 1622516*0 1*w");
}

// X9: the groups have had no time to end the transaction.
TEST_F(ReadOnlyClusterTransactionTest, KnownFailureFileWhoseCoordinatorFailsLastIsUnreadable) {
  write_bytes("w", kFarOffset);
  const HeldMessages& confirmation = hold_request(writer_, MessageType::kConfirmResize);
  start_truncate(writer_, 0, kTimeout);
  wait_until_held(confirmation);
  writer_.client->lose_power();
  find_primary_at(0).kill();
  EXPECT_EQ(get_errno(read_range(other_, {0, 10}, 5s).status()), ETIMEDOUT);
}

class MultipleDiskTransactionTest : public TransactionLoadTest {
 protected:
  MultipleDiskTransactionTest() {
    options_.server_count = 3;
    options_.topology.disk_count = 4;
    options_.manager.groups_per_server = 4;
  }
};

// N424
TEST_F(MultipleDiskTransactionTest, DetourLeadsThroughAThirdProcess) {
  const std::vector<ClientFile> files = create_sparse_files(12);
  std::deque<ServerNode>& servers = cluster_->get_servers();
  proxy_->hold_messages(
      {.type = MessageType::kPrepareFile, .source = &servers[0], .destination = &servers[1]},
      SIZE_MAX);
  for (const ClientFile& file : files) ASSERT_EQ(wait_for_result(start_truncate(file, 0, 1s)), 0);
  EXPECT_GT(get_probe_count("server.transaction_detour"), 0);
}

// N404
TEST_F(MultipleDiskTransactionTest, DetourEndsWithTheSilenceOfItsLink) {
  const std::vector<ClientFile> files = create_sparse_files(12);
  HeldMessages& prepares = proxy_->hold_messages(
      {.type = MessageType::kPrepareFile, .destination = &cluster_->get_servers()[1]}, SIZE_MAX);
  const std::vector<Mutation> truncates = start_truncates(files);
  run_for(600ms);
  prepares.release();
  ASSERT_EQ(count_failures(truncates), 0);
  run_for(1s);
  const size_t& prepare_count = count_requests(MessageType::kPrepareFile);
  ASSERT_EQ(count_failures(start_truncates(files, 1)), 0);
  EXPECT_EQ(prepare_count, files.size() * (get_group_count() - 1));
}

class FullClusterTransactionTest : public TransactionLoadTest {
 protected:
  static constexpr uint64_t kRecordSize = 64 * kKiB;

  FullClusterTransactionTest() {
    options_.server_count = 3;
    options_.topology.shard_count = 1;
  }

  // Writes `filler_` until ENOSPC.
  void fill_cluster() {
    filler_ = create_sparse_files(1).front();
    const std::string record(kRecordSize, 'f');
    while (wait_for_result(start_write_at(filler_, record, filled_bytes_)) == 0)
      filled_bytes_ += kRecordSize;
  }

  void expect_filler_is_readable_and_can_be_truncated() {
    run_for(10s);
    EXPECT_EQ(read_range(filler_, {0, filled_bytes_}).status(), OkStatus());
    truncate_file(filler_, 0);
    EXPECT_EQ(wait_for_result(start_write_at(filler_, std::string(kMiB, 'f'), 0)), 0);
  }

  // Lets the next write succeed, and leaves all servers short of space.
  void free_some_space() {
    truncate_file(filler_, filled_bytes_ - (3 * kRecordSize));
    run_for(5s);
  }

  // The file of `writer_` gets the highest bound. Returns an offset in a group without its data.
  uint64_t make_file_sparse() {
    write_bytes("w", kFarOffset);
    const FileLayout& layout = writer_.get_layout();
    uint64_t offset = kStripeSize;
    while (locate_group(layout, offset) == locate_group(layout, kFarOffset)) offset += kStripeSize;
    return offset;
  }

  ClientFile filler_;
  uint64_t filled_bytes_ = 0;
};

// N483, N541: a mount adds the garbage to the available bytes before it refuses a fallocate.
TEST_F(FullClusterTransactionTest, TruncatedDataCountsAsUsedUntilItIsAvailable) {
  filler_ = create_sparse_files(1).front();
  for (uint64_t offset = 0; offset < 12 * kMiB; offset += kMiB)
    ASSERT_EQ(wait_for_result(start_write_at(filler_, std::string(kMiB, 'f'), offset)), 0);
  const auto query_total_bytes = [&] {
    const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
    return status.value().used_bytes + status.value().available_bytes;
  };
  const uint64_t total_bytes = query_total_bytes();
  truncate_file(filler_, 0);
  for (int count = 0; count < 100; ++count, run_for(20ms))
    ASSERT_GT(query_total_bytes(), total_bytes * 9 / 10);
}

// N402, N484
TEST_F(FullClusterTransactionTest, TruncatesOfSparseFilesSucceedAndLeaveOtherFilesReadable) {
  const std::vector<ClientFile> files = create_sparse_files(500);
  fill_cluster();
  EXPECT_EQ(count_failures(start_truncates(files)), 0);
  EXPECT_GT(get_probe_count("server.truncate_marked"), 0);
  expect_filler_is_readable_and_can_be_truncated();
}

TEST_F(FullClusterTransactionTest, TruncatesThatFreeNothingLeaveTheReserveForOneThatDoes) {
  const std::vector<ClientFile> files = create_sparse_files(1000);
  fill_cluster();
  std::set<int> results;
  for (const Mutation& truncate : start_truncates(files, 2 * kFarOffset))
    results.insert(wait_for_result(truncate));
  EXPECT_EQ(results, (std::set{0, ENOSPC}));
  for (const ClientFile& file : files)
    ASSERT_EQ(read_range(file, {kFarOffset, kFarOffset + 1}).value(), "x");
  expect_filler_is_readable_and_can_be_truncated();
}

// N811
TEST_F(FullClusterTransactionTest, TruncatesThatCutFewBytesLeaveTheReserveForALargeOne) {
  const std::vector<ClientFile> files = create_sparse_files(600, kMiB);
  const std::string record(24 * kKiB, 'r');
  for (const ClientFile& file : files)
    ASSERT_EQ(wait_for_result(start_write_at(file, record, kFarOffset)), 0);
  fill_cluster();
  std::set<int> results;
  for (const ClientFile& file : files) {
    results.insert(wait_for_result(start_truncate(file, kFarOffset + record.size() - 8, kTimeout)));
    if (results.contains(ENOSPC)) break;
  }
  EXPECT_EQ(results, (std::set{0, ENOSPC}));
  for (const ClientFile& file : files)
    ASSERT_EQ(read_range(file, {kFarOffset, kFarOffset + 1}).status(), OkStatus());
  expect_filler_is_readable_and_can_be_truncated();
}

TEST_F(FullClusterTransactionTest, MarkerKeepsAFailedWriteOut) {
  const uint64_t offset = make_file_sparse();
  fill_cluster();
  free_some_space();
  const ClientFile dead_writer = open_file();
  HeldMessages& attempt = hold_piece(dead_writer, offset);
  start_write(dead_writer, {offset, offset + 10});
  wait_until_held(attempt);
  dead_writer.client->lose_power();
  truncate_file(writer_, 0);
  ASSERT_GT(get_probe_count("server.truncate_marked"), 0);
  attempt.release_without_reset();
  run_for(1s);
  EXPECT_EQ(get_size(), 0);
  write_bytes("w", offset);
  EXPECT_EQ(get_size(), offset + 1);
}

TEST_F(FullClusterTransactionTest, MarkerRefusesAnOlderWriteAfterAFailover) {
  const uint64_t offset = make_file_sparse();
  fill_cluster();
  free_some_space();
  const ClientFile late_writer = open_file();
  const HeldMessages& attempt = hold_piece(late_writer, offset);
  const Mutation write = start_write(late_writer, {offset, offset + 10});
  wait_until_held(attempt);
  late_writer.client->pause();
  run_for(2s);
  truncate_file(writer_, 0);
  ASSERT_GT(get_probe_count("server.truncate_marked"), 0);
  find_primary_at(offset).restart();
  late_writer.client->resume();
  EXPECT_EQ(wait_for_result(write), ESTALE);
  EXPECT_EQ(get_size(), 0);
}

// N304
TEST_F(FullClusterTransactionTest, DelayedMarkerOfAFailedTruncateRefusesNoLaterWrite) {
  const uint64_t offset = make_file_sparse();
  fill_cluster();
  free_some_space();
  const ClientFile later_writer = open_file();
  HeldMessages& markers = proxy_->hold_messages({.type = MessageType::kMarkTruncate}, SIZE_MAX);
  const Mutation truncate = start_truncate(writer_, 0, 100ms);
  wait_until_held(markers);
  ASSERT_EQ(wait_for_result(truncate), ETIMEDOUT);
  HeldMessages& attempt = hold_piece(later_writer, offset);
  const Mutation write = start_write(later_writer, {offset, offset + 10});
  wait_until_held(attempt);
  later_writer.client->pause();
  run_for(750ms);
  markers.release();
  run_for(100ms);
  ASSERT_GT(get_probe_count("server.truncate_marked"), 0);
  attempt.release();
  later_writer.client->resume();
  EXPECT_EQ(wait_for_result(write), 0);
}

// N304. The marker's start time is on the primary's previous clock. The write should succeed.
TEST_F(FullClusterTransactionTest, KnownFailureDelayedMarkerRefusesALaterWriteAfterAReboot) {
  uint64_t offset = make_file_sparse();
  const FileLayout& layout = writer_.get_layout();
  while (&find_primary_at(offset) == &find_primary_at(0) ||
         locate_group(layout, offset) == locate_group(layout, kFarOffset)) {
    offset += kStripeSize;
  }
  fill_cluster();
  free_some_space();
  HeldMessages& markers = proxy_->hold_messages({.type = MessageType::kMarkTruncate}, SIZE_MAX);
  const Mutation truncate = start_truncate(writer_, 0, 100ms);
  wait_until_held(markers);
  ASSERT_EQ(wait_for_result(truncate), ETIMEDOUT);
  ServerNode& primary = find_primary_at(offset);
  primary.lose_power();
  primary.start();
  run_for(300ms);
  const ClientFile later_writer = open_file();
  HeldMessages& attempt = hold_piece(later_writer, offset);
  const Mutation write = start_write(later_writer, {offset, offset + 10});
  wait_until_held(attempt);
  later_writer.client->pause();
  run_for(750ms);
  markers.release();
  run_for(100ms);
  ASSERT_GT(get_probe_count("server.truncate_marked"), 0);
  attempt.release();
  later_writer.client->resume();
  EXPECT_EQ(wait_for_result(write), ESTALE);
}

// N610
class ForeignMarkerTest : public FullClusterTransactionTest {
 protected:
  // Returns the result of a write that is delayed past the truncates of other files, and past
  // `restart` of its group's members.
  int run_delayed_write(absl::FunctionRef<void()> restart, bool truncates_own_file = false) {
    const uint64_t offset = make_file_sparse();
    group_ = locate_group(writer_.get_layout(), offset);
    const std::vector<ClientFile> other_files = create_sparse_files(3);
    fill_cluster();
    free_some_space();
    const ClientFile late_writer = open_file();
    const HeldMessages& attempt = hold_piece(late_writer, offset);
    const Mutation write = start_write(late_writer, {offset, offset + 10});
    wait_until_held(attempt);
    late_writer.client->pause();
    run_for(2s);
    if (truncates_own_file) truncate_file(writer_, 0);
    EXPECT_EQ(count_failures(start_truncates(other_files)), 0);
    EXPECT_GT(get_probe_count("server.truncate_marked"), 0);
    restart();
    late_writer.client->resume();
    return wait_for_result(write);
  }
};

TEST_F(ForeignMarkerTest, RefusesNoWriteAfterAFailover) {
  EXPECT_EQ(run_delayed_write([&] { find_member(0).restart(); }), 0);
}

TEST_F(ForeignMarkerTest, HidesNoMarkerOfTheWrittenFileAfterAFailover) {
  EXPECT_EQ(run_delayed_write([&] { find_member(0).restart(); }, /*truncates_own_file=*/true),
            ESTALE);
  EXPECT_EQ(get_size(), 0);
}

// The correct result is success.
TEST_F(ForeignMarkerTest, KnownFailureRefusesAWriteAfterARestartOfAllMembers) {
  const auto restart_servers = [&] {
    for (ServerNode& server : cluster_->get_servers()) server.restart();
  };
  EXPECT_EQ(run_delayed_write(restart_servers), ESTALE);
}

TEST_F(FullClusterTransactionTest, WriteBetweenThePlanAndTheMarkerIsCut) {
  const uint64_t offset = make_file_sparse();
  fill_cluster();
  free_some_space();
  HeldMessages& prepare = proxy_->hold_messages({.type = MessageType::kPrepareFile});
  const Mutation truncate = start_truncate(writer_, 0, kTimeout);
  wait_until_held(prepare);
  write_bytes("w", offset);
  prepare.release();
  ASSERT_EQ(wait_for_result(truncate), 0);
  EXPECT_GT(get_probe_count("server.unused_group_was_written"), 0);
  EXPECT_EQ(get_size(), 0);
}

TEST_F(FullClusterTransactionTest, ReadOfAnUnusedGroupReturnsNoZerosPastALaterEnd) {
  const uint64_t offset = make_file_sparse();
  fill_cluster();
  free_some_space();
  size_t read_count = 0;
  HeldMessages& second_read = proxy_->hold_messages(
      {.type = MessageType::kRead,
       .source = writer_.client,
       .predicate = [&](const ObservedMessage& message) {
         return message.decode_body<ReadRequest>().fills_holes && ++read_count == 1;
       }});
  const auto bytes = writer_.client->start_task(
      writer_.client->read_range(writer_, {offset, offset + 1000}, kTimeout));
  wait_until_held(second_read);
  truncate_file(other_, 0);
  ASSERT_GT(get_probe_count("server.truncate_marked"), 0);
  write_bytes(std::string(10, 'w'), offset);
  second_read.release();
  wait_until("the read", [&] { return bytes->has_value(); });
  EXPECT_THAT(describe_runs(bytes->value().value()), testing::AnyOf("1000*0", "", "10*w"));
}

// N812: the unused group answers the size query after the truncate, and the others before it.
TEST_F(FullClusterTransactionTest, SizeQueryAcrossAMarkerAddsNoZerosToLaterData) {
  uint64_t offset = make_file_sparse();
  while (&find_primary_at(offset) == &find_primary_at(0) ||
         &find_primary_at(offset) == &find_primary_at(kFarOffset)) {
    offset += kStripeSize;
  }
  fill_cluster();
  free_some_space();
  const ClientFile reader = open_file();
  require_ok(get_simulator().run_task(reader.client->get_size(reader, kTimeout)).status());
  HeldMessages& size_query = proxy_->hold_messages({.type = MessageType::kGetSize,
                                                    .source = reader.client,
                                                    .destination = &find_primary_at(offset)});
  const auto bytes =
      reader.client->start_task(reader.client->read_range(reader, {offset, offset + 16}, kTimeout));
  wait_until_held(size_query);
  run_for(10ms);
  truncate_file(writer_, 0);
  ASSERT_GT(get_probe_count("server.truncate_marked"), 0);
  write_bytes("wwww", offset);
  size_query.release();
  wait_until("the read", [&] { return bytes->has_value(); });
  EXPECT_THAT(describe_runs(bytes->value().value()), testing::AnyOf("16*0", "", "4*w"));
}

}  // namespace
}  // namespace ldfs
