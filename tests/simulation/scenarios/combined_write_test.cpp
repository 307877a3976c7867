// Pieces of several calls of one client that share a request.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class CombinedWriteTest : public Scenario {
 protected:
  static constexpr size_t kRankCount = 8;
  static constexpr uint64_t kRecordSize = 1000;

  void SetUp() override {
    start_cluster();
    node_ = open_file();
    other_node_ = open_file();
  }

  // All records lie in the stripe of kRange.
  static ByteRange get_record(size_t rank) {
    return {kRange.begin + (rank * kRecordSize), kRange.begin + ((rank + 1) * kRecordSize)};
  }

  // The first rank needs no grant, so its piece is sent alone.
  void start_rank(Duration timeout = kTimeout) {
    const uint64_t tag = cluster_->get_recorder().allocate_tag();
    const ByteRange range = get_record(writes_.size());
    writes_.push_back({.tag = tag,
                       .range = range,
                       .result = node_.client->start_task(node_.client->write_range(
                           node_, range, tag, timeout, is_bulk_, has_neighbors_))});
  }
  void start_ranks() {
    while (writes_.size() < kRankCount) start_rank();
  }

  HeldMessages& hold_combined_request() {
    return proxy_->hold_messages(
        {.type = MessageType::kWrite, .predicate = [](const ObservedMessage& message) {
           return message.decode_body<WriteRequest>().piece_count > 1;
         }});
  }

  void expect_stored_except(size_t excluded_rank) {
    for (size_t rank = 0; rank < kRankCount; ++rank) {
      if (rank == excluded_rank) continue;
      EXPECT_EQ(wait_for_result(writes_[rank]), 0) << rank;
      EXPECT_TRUE(is_stored(writes_[rank])) << rank;
    }
  }

  bool is_bulk_ = true;
  bool has_neighbors_ = false;
  ClientFile node_;
  ClientFile other_node_;
  std::vector<Mutation> writes_;
};

TEST_F(CombinedWriteTest, NeighboringRecordsBecomeOneRecord) {
  std::vector<ByteRange> ranges;
  proxy_->add_observer({.type = MessageType::kWrite}, [&](ObservedMessage& message) {
    const auto request = message.decode_body<WriteRequest>();
    EXPECT_TRUE(request.range_table.empty());
    ranges.push_back(request.range);
  });
  start_ranks();
  expect_stored_except(kRankCount);
  const ByteRange others{get_record(1).begin, get_record(kRankCount - 1).end};
  EXPECT_EQ(ranges, (std::vector{get_record(0), others}));
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(CombinedWriteTest, WriteReplacesOnlyTheOlderPieceOfACombinedRequest) {
  const ClientFile third_node = open_file();
  HeldMessages& grant = proxy_->hold_messages({.type = MessageType::kRequestGrant});
  start_rank();
  start_rank();
  wait_until_held(grant);
  run_for(30ms);
  HeldMessages& first_attempt = proxy_->hold_messages(match_attempts(other_node_));
  HeldMessages& second_attempt = proxy_->hold_messages(match_attempts(third_node));
  const Mutation over_older = start_write(other_node_, get_record(1));
  const Mutation over_younger = start_write(third_node, get_record(2));
  run_for(30ms);
  start_rank();
  grant.release();
  ASSERT_EQ(wait_for_result(writes_.back()), 0);
  ASSERT_EQ(get_probe_count("client.pieces_combined"), 1);
  first_attempt.release();
  second_attempt.release();
  EXPECT_EQ(wait_for_result(over_older), 0);
  EXPECT_EQ(wait_for_result(over_younger), ESTALE);
  EXPECT_TRUE(is_stored(over_older));
  EXPECT_TRUE(is_stored(writes_.back()));
}

TEST_F(CombinedWriteTest, SingleRecordsWithNeighborsShareARequestWithoutAGrant) {
  proxy_->hold_messages({.type = MessageType::kRequestGrant});
  std::vector<uint32_t> piece_counts;
  proxy_->add_observer({.type = MessageType::kWrite}, [&](ObservedMessage& message) {
    piece_counts.push_back(message.decode_body<WriteRequest>().piece_count);
  });
  is_bulk_ = false;
  has_neighbors_ = true;
  start_ranks();
  expect_stored_except(kRankCount);
  EXPECT_EQ(piece_counts, std::vector<uint32_t>{kRankCount});
}

TEST_F(CombinedWriteTest, ResendsAfterALostReplyUndoNoYoungerWrite) {
  HeldMessages& request = hold_combined_request();
  start_ranks();
  wait_until_held(request);
  ASSERT_EQ(wait_for_result(writes_[0]), 0);
  node_.client->pause();
  const HeldMessages& reply = proxy_->hold_messages(match_write_replies(node_));
  request.release();
  wait_until_held(reply);
  run_for(50ms);
  const Mutation younger = write_range(other_node_, get_record(3));
  find_member(0).kill();
  node_.client->resume();
  expect_stored_except(3);
  EXPECT_EQ(wait_for_result(writes_[3]), 0);
  EXPECT_TRUE(is_stored(younger));
  EXPECT_EQ(get_probe_count("server.duplicate_write"), kRankCount - 1);
}

TEST_F(CombinedWriteTest, DelayedRequestIsRefusedAfterItsPiecesWereResent) {
  HeldMessages& request = hold_combined_request();
  start_ranks();
  wait_until_held(request);
  request.reset_senders();
  expect_stored_except(kRankCount);
  const Mutation younger = write_range(other_node_, get_record(3));
  request.release_without_reset();
  run_for(1s);
  EXPECT_EQ(get_probe_count("server.combined_request_refused"), 1);
  EXPECT_TRUE(is_stored(younger));
}

TEST_F(CombinedWriteTest, OnlyTheOvertakenPieceFails) {
  HeldMessages& request = hold_combined_request();
  start_ranks();
  wait_until_held(request);
  run_for(50ms);
  const Mutation younger = write_range(other_node_, get_record(3));
  request.release();
  expect_stored_except(3);
  EXPECT_EQ(wait_for_result(writes_[3]), ESTALE);
  EXPECT_TRUE(is_stored(younger));
}

TEST_F(CombinedWriteTest, TimeoutOfOnePieceFailsNoOther) {
  const HeldMessages& request = hold_combined_request();
  start_rank();
  start_rank(100ms);
  start_ranks();
  wait_until_held(request);
  EXPECT_EQ(wait_for_result(writes_[1]), ETIMEDOUT);
  expect_stored_except(1);
}

// Between the starts of two ranks, another client's call starts, whose attempt is delayed.
TEST_F(CombinedWriteTest, RecordIsAsYoungAsItsYoungestCall) {
  HeldMessages& grant =
      proxy_->hold_messages({.type = MessageType::kRequestGrant, .source = node_.client});
  HeldMessages& delayed_attempt = proxy_->hold_messages(match_attempts(other_node_));
  HeldMessages& first_attempt = proxy_->hold_messages(match_attempts(node_));
  start_rank();
  start_rank();
  wait_until_held(first_attempt);
  const Mutation older = start_write(other_node_, get_record(2));
  wait_until_held(delayed_attempt);
  run_for(30ms);
  start_ranks();
  run_for(1ms);
  first_attempt.release();
  grant.release();
  expect_stored_except(kRankCount);
  EXPECT_EQ(get_probe_count("client.pieces_combined"), 1);
  delayed_attempt.release();
  EXPECT_EQ(wait_for_result(older), ESTALE);
  EXPECT_TRUE(is_stored(writes_[2]));
}

}  // namespace
}  // namespace ldfs
