// Requests that have ranges from several stripes of one group.

#include "common/payload_chunks.h"
#include "protocol/layout.h"
#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class GroupRequestTest : public Scenario {
 protected:
  static constexpr uint64_t kRecordSize = 4700;
  static constexpr size_t kRecordCount = 4;

  void SetUp() override {
    start_cluster();
    file_ = open_file();
    // Raises the stripe bound.
    write_range(file_, {find_stripe(kRecordCount), find_stripe(kRecordCount) + 1});
  }

  // Returns the offset of a stripe of `group_`. Those of two indexes are 8 GiB apart.
  uint64_t find_stripe(size_t index) const {
    uint64_t offset = index * 8 * kGiB;
    while (locate_group(file_.get_layout(), offset) != group_) offset += kStripeSize;
    return offset;
  }

  // The lists of ranks 0 to 2 have adjacent records in the same stripes.
  std::vector<ByteRange> make_records(uint64_t rank) const {
    std::vector<ByteRange> ranges;
    for (size_t index = 0; index < kRecordCount; ++index) {
      const uint64_t offset = find_stripe(index) + (rank * kRecordSize);
      ranges.push_back({offset, offset + kRecordSize});
    }
    return ranges;
  }

  Mutation start_list(const ClientFile& file, std::vector<ByteRange> ranges,
                      Duration timeout = kTimeout) {
    return {.result = file.client->start_task(
                write_list(cluster_->get_recorder(), file, std::move(ranges), timeout))};
  }

  // An unrecorded list of `file_` that writes `bytes_` to each of `ranges`.
  Mutation start_bytes(const std::vector<ByteRange>& ranges, const IoOptions& options) {
    check_options_.reset();
    for (const ByteRange range : ranges) ranges_.push_back(make_write_range(bytes_, range.begin));
    return {.result = file_.client->start_task(
                file_.client->get_unrecorded_client().write_list(file_.handle, ranges_, options))};
  }

  // Makes the next call of `file_` wait for a connection, and then late.
  void reset_connection() {
    for (const NetworkFlow& flow :
         file_.client->get_host().list_flows_to(find_member(0).get_host()))
      flow.reset();
    run_for(10ms);
  }

  int get_range_errno(size_t index) const { return get_errno(errors_.find_error(ranges_[index])); }

  ClientFile file_;
  const std::string bytes_ = std::string(kRecordSize, 'x');
  std::vector<IoRange> ranges_;
  RangeErrors errors_;
};

TEST_F(GroupRequestTest, InterleavedListsTakeOneRequestEachAndDoNotConflict) {
  const std::array files{open_file(), open_file(), open_file()};
  size_t request_count = 0;
  proxy_->add_observer({.type = MessageType::kWrite},
                       [&](ObservedMessage& /*message*/) { ++request_count; });
  std::vector<Mutation> lists;
  lists.reserve(files.size());
  for (const ClientFile& file : files)
    lists.push_back(start_list(file, make_records(lists.size())));
  for (const Mutation& list : lists) EXPECT_EQ(wait_for_result(list), 0);
  EXPECT_EQ(request_count, files.size());
  EXPECT_EQ(get_probe_count("server.conflict"), 0);
  find_member(0).kill();
  for (uint64_t rank = 0; rank < files.size(); ++rank)
    require_ok(get_simulator().run_task(read_list(file_, make_records(rank), kTimeout)));
}

TEST_F(GroupRequestTest, LargePayloadThatIsCorruptedInTransitIsRefusedAndResent) {
  std::vector<ByteRange> ranges;
  while (ranges.size() * kStripeSize <= kMaxPayloadChunkSize) {
    const uint64_t offset = find_stripe(ranges.size());
    ranges.push_back({offset, offset + kStripeSize});
  }
  size_t request_count = 0;
  proxy_->add_observer({.type = MessageType::kWrite}, [&](ObservedMessage& message) {
    if (request_count++ % 2 == 0) message.body.data()[message.body.size() / 2] ^= 1;
  });
  size_t forward_count = 0;
  proxy_->add_observer({.type = MessageType::kAppend},
                       [&](ObservedMessage& /*message*/) { ++forward_count; });
  // The connections of these clients are on different loops of the primary.
  constexpr size_t kClientCount = 8;
  for (size_t count = 0; count < kClientCount; ++count)
    ASSERT_EQ(wait_for_result(start_list(open_file(), ranges)), 0);
  EXPECT_EQ(request_count, 2 * kClientCount);
  EXPECT_EQ(forward_count, kClientCount);
  EXPECT_GT(get_probe_count("server.payload_verified_by_frontend"), 0);
  require_ok(get_simulator().run_task(read_list(file_, ranges, kTimeout)));
}

TEST_F(GroupRequestTest, RequestForThePayloadOfATicketMustHaveNoneOfItsOwn) {
  proxy_->add_observer({.type = MessageType::kWrite}, [](ObservedMessage& message) {
    auto request = message.decode_body<WriteRequest>();
    request.payload_source = PayloadSource::kTicket;
    message.body = encode_message(request);
  });
  EXPECT_EQ(wait_for_result(start_list(file_, {{find_stripe(0), find_stripe(0) + 10}})), EINVAL);
}

TEST_F(GroupRequestTest, LateRequestPassesYoungerWritesBetweenItsRanges) {
  reset_connection();
  const Mutation list = start_list(file_, make_records(1));
  file_.client->pause();
  run_for(2s);
  for (const uint64_t rank : {0, 2})
    ASSERT_EQ(wait_for_result(start_list(open_file(), make_records(rank))), 0);
  file_.client->resume();
  EXPECT_EQ(wait_for_result(list), 0);
  EXPECT_EQ(get_probe_count("server.conflict"), 0);
  require_ok(get_simulator().run_task(read_list(file_, make_records(1), kTimeout)));
}

TEST_F(GroupRequestTest, LateRequestFailsOnlyItsOvertakenRange) {
  const std::vector<ByteRange> records = make_records(0);
  const ClientFile other_file = open_file();
  write_range(other_file, records[0]);
  reset_connection();
  const Mutation list = start_bytes(records, {.range_errors = &errors_});
  file_.client->pause();
  run_for(2s);
  const Mutation younger = write_range(other_file, {records[1].end - 8, records[1].end + 8});
  require_ok(get_simulator().run_task(other_file.client->get_unrecorded_client().write(
      other_file.handle, bytes_, records[2].begin, {})));
  file_.client->resume();
  EXPECT_EQ(wait_for_result(list), 0);
  EXPECT_TRUE(is_stored(younger));
  for (size_t index = 0; index < kRecordCount; ++index) {
    EXPECT_EQ(get_range_errno(index), index == 1 ? ESTALE : 0) << index;
    EXPECT_EQ(read_range(file_, records[index]).value() == bytes_, index != 1) << index;
  }
}

TEST_F(GroupRequestTest, ListWithoutRangeErrorsWritesItsOtherRangesAndFails) {
  const std::vector<ByteRange> records = make_records(0);
  reset_connection();
  const Mutation list = start_bytes(records, {});
  file_.client->pause();
  run_for(2s);
  const Mutation younger = write_range(open_file(), records[1]);
  file_.client->resume();
  EXPECT_EQ(wait_for_result(list), ESTALE);
  EXPECT_TRUE(is_stored(younger));
  EXPECT_TRUE(read_range(file_, records[2]).value() == bytes_);
}

TEST_F(GroupRequestTest, ResendAfterFailoverKeepsNewerBytes) {
  const HeldMessages& reply = proxy_->hold_messages(match_write_replies(file_));
  const Mutation list = start_list(file_, make_records(0));
  wait_until_held(reply);
  const Mutation newer = write_range(open_file(), make_records(0)[2]);
  find_member(0).kill();
  EXPECT_EQ(wait_for_result(list), 0);
  EXPECT_EQ(get_probe_count("server.duplicate_write"), 1);
  EXPECT_TRUE(is_stored(newer));
  require_ok(get_simulator().run_task(read_list(file_, make_records(0), kTimeout)));
}

TEST_F(GroupRequestTest, FailedRequestReplacesNoLaterWriteOfItsLastRange) {
  HeldMessages& held = proxy_->hold_messages(match_attempts(file_));
  EXPECT_EQ(wait_for_result(start_list(file_, make_records(0), 200ms)), ETIMEDOUT);
  const Mutation newer = write_range(open_file(), make_records(0).back());
  held.release_without_reset();
  run_for(1s);
  EXPECT_EQ(get_probe_count("server.conflict"), 1);
  EXPECT_TRUE(is_stored(newer));
}

TEST_F(GroupRequestTest, WrongChecksumFailsOnlyItsRequest) {
  std::vector<ByteRange> records = make_records(0);
  const uint64_t offset = kStripeSize;
  ASSERT_NE(locate_group(file_.get_layout(), offset), group_);
  ranges_.push_back(make_write_range(bytes_, offset));
  ranges_.back().checksum = compute_crc32c(bytes_) + 1;
  EXPECT_EQ(wait_for_result(start_bytes(records, {.range_errors = &errors_})), 0);
  for (size_t index = 0; index < ranges_.size(); ++index)
    EXPECT_EQ(get_range_errno(index), index == 0 ? EIO : 0) << index;
}

TEST_F(GroupRequestTest, RangeOfAnotherGroupOrAcrossStripesIsRefused) {
  ByteRange second_range;
  proxy_->add_observer(match_attempts(file_), [&](ObservedMessage& message) {
    auto request = message.decode_body<WriteRequest>();
    RangeListBuilder builder;
    builder.add_range({0, 10});
    builder.add_range(second_range);
    request.range = builder.build_list().get_bounds();
    request.range_table = builder.build_list().get_table();
    message.body = encode_message(request);
  });
  for (const uint64_t offset : {uint64_t{kStripeSize}, find_stripe(1) + kStripeSize - 5}) {
    second_range = {offset, offset + 10};
    EXPECT_EQ(wait_for_result(start_list(file_, {{0, 10}, {20, 30}})), EINVAL) << offset;
  }
}

}  // namespace
}  // namespace ldfs
