// Appended and sequentially written logs, with records that cross the end of a stripe.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class AppendTest : public Scenario {
 protected:
  static constexpr uint32_t kRecordSize = 1000;
  static constexpr uint32_t kFirstSize = kStripeSize - (kRecordSize / 2);

  void SetUp() override {
    start_cluster();
    writer_ = open_file();
    other_ = open_file();
  }

  static Mutation start_append(const ClientFile& file, uint32_t length = kRecordSize) {
    return {.result = file.client->start_task(file.client->append_record(file, length, kTimeout))};
  }
  void append_record(const ClientFile& file, uint32_t length = kRecordSize) {
    ASSERT_EQ(wait_for_result(start_append(file, length)), 0);
  }
  // Returns the size. The check of the history verifies the records.
  uint64_t read_log() { return read_range(other_, {0, kMiB}).value().size(); }
  HeldMessages& hold_second_stripe() {
    MessageFilter filter{.type = MessageType::kWrite, .source = writer_.client};
    filter.predicate = [](const ObservedMessage& message) {
      return message.decode_body<WriteRequest>().range.begin == kStripeSize;
    };
    return proxy_->hold_messages(filter);
  }

  HeldMessages& hold_requests(MessageType type) {
    return proxy_->hold_messages({.type = type, .source = writer_.client});
  }
  HeldMessages& hold_replies(MessageType type) {
    return proxy_->hold_messages({.type = type, .is_reply = true, .destination = writer_.client});
  }

  ClientFile writer_;
  ClientFile other_;
};

TEST_F(AppendTest, ConcurrentRecordsOfUpToAStripeStayWhole) {
  std::vector<ClientFile> files;
  while (files.size() < 64) files.push_back(open_file());
  std::vector<Mutation> appends;
  uint64_t expected_size = 0;
  for (const ClientFile& file : files) {
    const uint32_t length = appends.size() % 4 == 0 ? kStripeSize : kRecordSize;
    appends.push_back(start_append(file, length));
    expected_size += length;
  }
  for (const Mutation& append : appends) EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_log(), expected_size);
}

Task<Status> append_until(ClientFile file, Duration duration, Duration timeout) {
  Clock& clock = file.client->get_process().get_clock();
  const std::string record(file.get_layout().stripe_size / 3, 'x');
  for (const TimePoint start_time = clock.now(); clock.now() - start_time < duration;) {
    const auto end =
        co_await file.client->get_unrecorded_client().append(file.handle, record, {timeout});
    LDFS_CO_RETURN_IF_ERROR(end.status());
  }
  co_return OkStatus();
}

// In arrival order, an append would wait for about a tenth of its timeout.
TEST_F(AppendTest, NoAppenderStarves) {
  std::vector<ClientFile> files;
  while (files.size() < 48) files.push_back(open_file());
  check_options_.reset();  // The appends are not recorded.
  std::vector<Mutation> results;
  results.reserve(files.size());
  for (const ClientFile& file : files) {
    results.push_back({.result = file.client->start_task(append_until(file, 600ms, 500ms))});
  }
  for (const Mutation& result : results) EXPECT_EQ(wait_for_result(result), 0);
}

struct AppendOrder {
  uint64_t started_count = 0;
  std::vector<uint64_t> finished_indexes;  // Each append's start index, in the order of completion.
};

Task<Status> record_append_order(ClientFile file, int append_count,
                                 std::shared_ptr<AppendOrder> order) {
  const std::string record(file.get_layout().stripe_size / 3, 'x');
  while (append_count-- > 0) {
    const uint64_t index = order->started_count++;
    const auto end =
        co_await file.client->get_unrecorded_client().append(file.handle, record, {60s});
    LDFS_CO_RETURN_IF_ERROR(end.status());
    order->finished_indexes.push_back(index);
  }
  co_return OkStatus();
}

class AppendOrderTest : public AppendTest {
 protected:
  static constexpr size_t kClientCount = 48;

  // Returns the highest number of younger appends that finish before one append.
  size_t measure_max_overtaking_count() {
    std::vector<ClientFile> files;
    while (files.size() < kClientCount) files.push_back(open_file());
    check_options_.reset();  // The appends are not recorded.
    const auto order = std::make_shared<AppendOrder>();
    std::vector<Mutation> results;
    results.reserve(files.size());
    for (const ClientFile& file : files) {
      results.push_back({.result = file.client->start_task(record_append_order(file, 10, order))});
    }
    for (const Mutation& result : results) EXPECT_EQ(wait_for_result(result), 0);

    size_t max_overtaking_count = 0;
    const std::vector<uint64_t>& indexes = order->finished_indexes;
    for (auto next = indexes.begin(); next != indexes.end(); ++next) {
      const size_t count =
          std::count_if(indexes.begin(), next, [&](uint64_t index) { return index > *next; });
      max_overtaking_count = std::max(max_overtaking_count, count);
    }
    return max_overtaking_count;
  }
};

// Another client can overtake an append on its way to the queue, and within its transaction.
TEST_F(AppendOrderTest, AppendsAreServedInAboutArrivalOrder) {
  EXPECT_LE(measure_max_overtaking_count(), 2 * kClientCount);
}

// K45. No append should overtake another.
TEST_F(AppendOrderTest, KnownFailureYoungerAppendsOvertakeAnOlderOne) {
  EXPECT_GT(measure_max_overtaking_count(), kClientCount / 4);
}

TEST_F(AppendTest, ClientWithoutTheRightToReadAppendsAfterADeadWriter) {
  append_record(writer_, kFirstSize);
  const HeldMessages& confirmation = hold_requests(MessageType::kConfirmResize);
  start_append(writer_);
  wait_until_held(confirmation);
  writer_.client->lose_power();
  EXPECT_EQ(read_log(), kFirstSize);

  ClientNode& client = cluster_->add_client();
  append_record(
      get_simulator().run_task(client.open_file({kPath}, kTimeout, {.can_write = true})).value());
  EXPECT_EQ(read_log(), kFirstSize + kRecordSize);
}

TEST_F(AppendTest, PausedWriterAppendsOnceAfterOthers) {
  append_record(writer_, kFirstSize);
  HeldMessages& confirmation = hold_requests(MessageType::kConfirmResize);
  const Mutation append = start_append(writer_);
  wait_until_held(confirmation);
  writer_.client->pause();
  for (int count = 0; count < 10; ++count) append_record(other_, kStripeSize);
  confirmation.release();
  writer_.client->resume();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_log(), kFirstSize + kRecordSize + (10 * kStripeSize));
}

TEST_F(AppendTest, ResendAfterALostReplyAppendsOnce) {
  append_record(writer_, kFirstSize);
  const HeldMessages& replies = hold_replies(MessageType::kConfirmResize);
  const Mutation append = start_append(writer_);
  wait_until_held(replies);
  find_member(0).kill();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(get_probe_count("server.transaction_decision_looked_up"), 1);
  EXPECT_EQ(read_log(), kFirstSize + kRecordSize);
}

TEST_F(AppendTest, ResendAfterALostReplyReturnsTheEndOfItsOwnRecord) {
  HeldMessages& attempts = hold_requests(MessageType::kAppendRecord);
  const HeldMessages& replies = hold_replies(MessageType::kAppendRecord);
  const Mutation append = start_append(writer_);
  wait_until_held(attempts);
  append_record(other_, 777);
  attempts.release();
  wait_until_held(replies);
  append_record(other_, 555);
  find_member(0).kill();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(get_probe_count("server.duplicate_write"), 1);
  EXPECT_EQ(writer_.client->get_last_append_end(), 777 + kRecordSize);
  EXPECT_EQ(other_.client->get_last_append_end(), 777 + kRecordSize + 555);
}

TEST_F(AppendTest, ResendReturnsTheEndOfItsRecordAfterATruncateHasCutIt) {
  check_options_.reset();  // The checker's logs are never truncated.
  HeldMessages& attempts = hold_requests(MessageType::kAppendRecord);
  const HeldMessages& replies = hold_replies(MessageType::kAppendRecord);
  const Mutation append = start_append(writer_);
  wait_until_held(attempts);
  append_record(other_, 777);
  attempts.release();
  wait_until_held(replies);
  ASSERT_EQ(wait_for_result(start_truncate(other_, 0, kTimeout)), 0);
  find_member(0).kill();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(writer_.client->get_last_append_end(), 777 + kRecordSize);
}

TEST_F(AppendTest, AttemptThatArrivesAfterItsIdIsForgottenAppendsNothing) {
  HeldMessages& attempts = hold_requests(MessageType::kAppendRecord);
  const Mutation append = start_append(writer_);
  wait_until_held(attempts);
  attempts.reset_senders();
  ASSERT_EQ(wait_for_result(append), 0);
  append_record(writer_);
  attempts.release_without_reset();
  run_for(1s);
  EXPECT_EQ(get_probe_count("server.append_refused"), 1);
  EXPECT_EQ(read_log(), 2 * kRecordSize);
}

TEST_F(AppendTest, AppendThatATruncateOvertakesLeavesNoHole) {
  check_options_.reset();  // The checker's logs are never truncated.
  append_record(writer_);
  HeldMessages& attempts = hold_requests(MessageType::kAppendRecord);
  const Mutation append = start_append(writer_);
  wait_until_held(attempts);
  ASSERT_EQ(wait_for_result(start_truncate(other_, 0, kTimeout)), 0);
  attempts.release();
  EXPECT_EQ(wait_for_result(append), 0);
  EXPECT_EQ(read_log(), kRecordSize);
}

TEST_F(AppendTest, EachWriteOfUpToAStripeOrdersItsPieces) {
  write_range(writer_, {0, kFirstSize});
  for (const uint64_t gap_size : {0, 1}) {
    HeldMessages& second_piece = hold_second_stripe();
    HeldMessages& first_piece = proxy_->hold_messages(match_attempts(writer_));
    const Mutation write =
        start_write(writer_, {kFirstSize + gap_size, kFirstSize + kRecordSize + gap_size});
    wait_until_held(first_piece);
    run_for(10ms);
    EXPECT_TRUE(second_piece.messages.empty());
    first_piece.release();
    wait_until_held(second_piece);
    second_piece.release();
    EXPECT_EQ(wait_for_result(write), 0);
  }
}

}  // namespace
}  // namespace ldfs
