// Lists of ranges, and reads of many extents. The history check verifies the bytes of every read.

#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class ListIoTest : public Scenario {
 protected:
  static constexpr ByteRange kStripe{0, kStripeSize};

  // The lists of ranks 0 to 3 tile `bounds`.
  static std::vector<ByteRange> make_rank_ranges(uint64_t rank, ByteRange bounds = kStripe) {
    std::vector<ByteRange> ranges;
    for (uint64_t offset = bounds.begin + (16 * rank); offset < bounds.end; offset += 64) {
      ranges.push_back({offset, offset + 16});
    }
    return ranges;
  }

  Mutation start_list(const ClientFile& file, std::vector<ByteRange> ranges,
                      Duration timeout = kTimeout) {
    return {.result = file.client->start_task(
                write_list(cluster_->get_recorder(), file, std::move(ranges), timeout))};
  }

  void write_ranks(const ClientFile& file, uint64_t rank_count) {
    for (uint64_t rank = 0; rank < rank_count; ++rank) {
      ASSERT_EQ(wait_for_result(start_list(file, make_rank_ranges(rank))), 0);
    }
  }

  const size_t& count_messages(MessageType type) {
    size_t& count = counts_[type];
    proxy_->add_observer({.type = type}, [&count](ObservedMessage& /*message*/) { ++count; });
    return count;
  }

  // Starts a read of a stripe of 1,024 extents, and returns after its first slices.
  PendingResult<StatusOr<std::string>> start_sliced_read() {
    options_.server.read_slice_cost = kKiB;
    options_.server.store.memory_budget_bytes = 0;
    start_cluster();
    writer_ = open_file();
    write_ranks(writer_, 4);
    for (ServerNode& server : cluster_->get_servers())
      server.get_disk().get_options().max_latency = 2ms;
    const ClientFile reader = open_file();
    auto result = reader.client->start_task(reader.client->read_range(reader, kStripe, kTimeout));
    run_for(100ms);
    return result;
  }

  ClientFile writer_;

 private:
  std::map<MessageType, size_t> counts_;
};

TEST_F(ListIoTest, ListOfRecordsStartsNoReadAhead) {
  constexpr uint64_t kRecordSize = kStripeSize / 4;
  start_cluster();
  const ClientFile file = open_file();
  std::vector<ByteRange> ranges;
  for (uint64_t offset = 0; offset < 32 * kStripe.end; offset += kRecordSize) {
    write_range(file, {offset, offset + kRecordSize});
    if (offset % kStripeSize == 0) ranges.push_back({offset, offset + kRecordSize});
  }
  const auto count_read_bytes = [&] {
    uint64_t count = 0;
    for (const ServerNode& server : cluster_->get_servers()) {
      count += server.get_disk().get_statistics().read_bytes;
    }
    return count;
  };
  const uint64_t initial_count = count_read_bytes();
  require_ok(get_simulator().run_task(read_list(file, ranges, kTimeout)));
  run_for(10ms);
  EXPECT_LE(count_read_bytes() - initial_count, (ranges.size() + 4) * (kRecordSize + kBlockSize));
}

TEST_F(ListIoTest, CommitsOfManyGroupsAreSpreadOverLoopIterations) {
  constexpr uint64_t kStripeCount = 48;
  options_.server.store = {.capacity_bytes = 256 * kMiB, .memory_budget_bytes = 64 * kMiB};
  start_cluster();
  check_options_.reset();  // The list is not recorded.
  const ClientFile file = open_file();
  std::string bytes = make_content(1, {0, kStripeCount * kStripeSize});
  std::vector<IoRange> ranges;
  for (uint64_t offset = 0; offset < bytes.size(); offset += 4) {
    ranges.push_back({offset, std::span(bytes).subspan(offset, 2)});
    std::fill_n(&bytes[offset + 2], 2, '\0');
  }
  bytes.resize(bytes.size() - 2);
  require_ok(get_simulator().run_task(
      file.client->get_unrecorded_client().write_list(file.handle, ranges, {kTimeout})));
  // Each server commits 8 times kMaxListRanges, as primary or backup.
  EXPECT_GE(get_probe_count("server.commit_deferred"), options_.server_count);
  EXPECT_GT(get_probe_count("server.list_waits_for_commits"), 0);
  EXPECT_TRUE(read_range(file, {0, bytes.size()}).value() == bytes);
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(ListIoTest, StripeTakesOneRequestAndOneRecord) {
  start_cluster();
  const ClientFile file = open_file();
  const size_t& write_count = count_messages(MessageType::kWrite);
  const size_t& record_count = count_messages(MessageType::kAppend);
  const size_t& read_count = count_messages(MessageType::kRead);
  const std::vector<ByteRange> ranges = make_rank_ranges(1, {0, 3 * kStripe.end});
  ASSERT_EQ(wait_for_result(start_list(file, ranges)), 0);
  require_ok(get_simulator().run_task(read_list(file, ranges, kTimeout)));
  EXPECT_EQ(write_count, 3);
  EXPECT_EQ(record_count, 3 + 1);  // One raises the stripe bound.
  EXPECT_EQ(read_count, 3);
}

TEST_F(ListIoTest, InterleavedListsDoNotConflict) {
  start_cluster();
  const std::array files{open_file(), open_file(), open_file()};
  std::vector<Mutation> lists;
  lists.reserve(files.size());
  for (const ClientFile& file : files)
    lists.push_back(start_list(file, make_rank_ranges(lists.size())));
  for (const Mutation& list : lists) EXPECT_EQ(wait_for_result(list), 0);
  EXPECT_EQ(get_probe_count("server.conflict"), 0);
  EXPECT_EQ(read_range(files[0], kStripe).value().size(), kStripeSize - 16);
}

TEST_F(ListIoTest, LateListThatOverlapsInOneByteWritesNothing) {
  start_cluster();
  const ClientFile file = open_file();
  HeldMessages& held = proxy_->hold_messages(match_attempts(file));
  EXPECT_EQ(wait_for_result(start_list(file, make_rank_ranges(0), 200ms)), ETIMEDOUT);
  const Mutation newer = write_range(open_file(), {6400 + 15, 6400 + 40});
  held.release_without_reset();
  run_for(1s);
  EXPECT_EQ(get_probe_count("server.conflict"), 1);
  EXPECT_EQ(read_range(file, kStripe).value(),
            std::string(newer.range.begin, '\0') + make_content(newer.tag, newer.range));
}

TEST_F(ListIoTest, ResendAfterFailoverKeepsNewerBytes) {
  start_cluster();
  const ClientFile file = open_file();
  const HeldMessages& reply = proxy_->hold_messages(match_write_replies(file));
  const Mutation list = start_list(file, make_rank_ranges(0));
  wait_until_held(reply);
  const Mutation newer = write_range(open_file());
  find_member(0).kill();
  EXPECT_EQ(wait_for_result(list), 0);
  EXPECT_EQ(get_probe_count("server.duplicate_write"), 1);
  EXPECT_TRUE(is_stored(newer));
  EXPECT_EQ(read_range(file, kStripe).value().size(), kStripeSize - 48);
}

TEST_F(ListIoTest, MalformedTableIsRefused) {
  start_cluster();
  const ClientFile file = open_file();
  proxy_->add_observer(match_attempts(file), [](ObservedMessage& message) {
    auto request = message.decode_body<WriteRequest>();
    request.range_table = {
        make_payload(Buffer::copy_from(encode(std::array{0U, 0U, 10U, 5U, 0U, 35U})))};
    message.body = encode_message(request);
  });
  EXPECT_EQ(wait_for_result(start_list(file, {{0, 10}, {20, 30}})), EINVAL);
  EXPECT_EQ(read_range(file, kStripe).value(), "");
}

TEST_F(ListIoTest, LargeTableThatIsCorruptedInTransitIsResent) {
  start_cluster();
  const ClientFile file = open_file();
  const std::vector<ByteRange> ranges = make_rank_ranges(0);
  std::set<MessageType> corrupted_types;
  for (const MessageType type : {MessageType::kWrite, MessageType::kAppend, MessageType::kRead}) {
    proxy_->add_observer({.type = type}, [&](ObservedMessage& message) {
      if (!corrupted_types.insert(message.type).second) return;
      // The table stays well-formed.
      const size_t offset = message.body.view().find(encode(std::array{64U, 0U, 32U}));
      std::ranges::copy(encode(std::array{65U, 0U, 32U}), message.body.data() + offset);
    });
  }
  ASSERT_EQ(wait_for_result(start_list(file, ranges)), 0);
  require_ok(get_simulator().run_task(read_list(file, ranges, kTimeout)));
  EXPECT_EQ(corrupted_types.size(), 3);
  EXPECT_EQ(read_range(file, {80, 81}).value(), std::string(1, '\0'));
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(ListIoTest, ScrubRepairsAllExtentsOfAChunkTogether) {
  options_.server_count = 2;
  start_cluster();
  const ClientFile file = open_file();
  write_ranks(file, 2);
  run_for(1500ms);
  const std::string first_range = read_range(file, make_rank_ranges(0).front()).value();
  ServerNode& intact = find_member(0);
  for (const auto& [name, image] : find_member(1).get_disk().get_files()) {
    const size_t offset = image->read(0, image->get_size()).view().find(first_range);
    if (name.ends_with(".log") && offset != std::string::npos) image->flip_bit(offset + 1);
  }
  const size_t& fetch_count = count_messages(MessageType::kFetchRange);
  const ScrubReply reply = cluster_->scrub_servers().value();
  EXPECT_EQ(reply.repaired_bytes, kStripeSize / 4);
  EXPECT_EQ(reply.mismatched_bytes + reply.unrecoverable_bytes, 0);
  EXPECT_EQ(fetch_count, 1);
  intact.kill();
  EXPECT_EQ(read_range(file, kStripe).value().size(), kStripeSize - 32);
}

TEST_F(ListIoTest, SlicedReadIncludesAllOfAConcurrentWrite) {
  const auto read = start_sliced_read();
  const Mutation write = write_range(writer_, {1, kStripeSize - 1});
  ASSERT_FALSE(read->has_value());
  wait_until("the read ends", [&] { return read->has_value(); });
  EXPECT_EQ(read->value().value().substr(1, kStripeSize - 2), make_content(write.tag, write.range));
}

TEST_F(ListIoTest, SlicedReadIncludesAConcurrentTruncateAndList) {
  const auto read = start_sliced_read();
  ASSERT_EQ(wait_for_result(start_truncate(writer_, 40, kTimeout)), 0);
  ASSERT_EQ(wait_for_result(start_list(writer_, make_rank_ranges(3))), 0);
  wait_until("the read ends", [&] { return read->has_value(); });
  EXPECT_GE(get_probe_count("server.commit_during_sliced_read"), 1);
  EXPECT_TRUE(read_range(writer_, kStripe).value().starts_with(read->value().value()));
}

TEST_F(ListIoTest, StoppedReadersNeitherKeepMemoryNorBlockOthers) {
  constexpr ByteRange kFileRange{0, 64 * kStripe.end};
  options_.server.read_memory_bytes = 256 * kKiB;
  start_cluster();
  const Mutation write = write_range(open_file(), kFileRange);
  get_network().get_options().buffer_size = 8 * kKiB;
  std::vector<ClientFile> readers(40);
  std::ranges::generate(readers, [&] { return open_file(); });
  std::vector<PendingResult<StatusOr<std::string>>> reads;
  for (const ClientFile& reader : readers) {
    HeldMessages& reply = proxy_->hold_messages(
        {.type = MessageType::kRead, .is_reply = true, .destination = reader.client});
    reads.push_back(
        reader.client->start_task(reader.client->read_range(reader, kFileRange, 10min)));
    wait_until_held(reply);
    reader.client->pause();
    reply.release();
  }
  EXPECT_TRUE(is_stored(write));
  EXPECT_GT(get_probe_count("server.stalled_reader_closed"), 0);
  uint64_t read_bytes = 0;
  for (const ServerNode& server : cluster_->get_servers())
    read_bytes += server.get_metrics().read_bytes;
  EXPECT_LT(read_bytes, readers.size() * kFileRange.size() * 3 / 4);

  for (const ClientFile& reader : readers) reader.client->resume();
  for (const auto& read : reads) {
    wait_until("the read ends", [&] { return read->has_value(); });
    EXPECT_TRUE(read->value().ok());
  }
}

}  // namespace
}  // namespace ldfs
