#include "unit/client/scripted_cluster.h"

namespace ldfs {
namespace {

using namespace std::string_literals;

ReadFragment make_fragment(uint64_t offset, std::string_view bytes) {
  return {offset, make_payload(Buffer::copy_from(bytes))};
}

class ReadTest : public ScriptedClusterTest {
 public:
  Future<StatusOr<size_t>> start_read() { return start_task(client->read(file, buffer, 0, {})); }
  void answer_read(FileSize size, std::vector<ReadFragment> fragments = {}) {
    primary.wait_for_request<ReadRequest>().send_reply(
        {.file_size = size, .fragments = std::move(fragments)});
  }
  void answer_size(FileSize size) {
    primary.wait_for_request<GetSizeRequest>().send_reply({{{size}}});
  }

  // So that the primary gets every piece.
  void remove_backup() {
    routes.groups[0].servers = {0};
    start_client();
  }

  std::string buffer = "......";
};

TEST_F(ReadTest, HoleBelowTheSizeInTheReplyNeedsNoSizeQuery) {
  const auto result = start_read();
  answer_read({6}, {make_fragment(2, "ab")});
  EXPECT_EQ(wait_for_result(result).value(), 6);
  EXPECT_EQ(buffer, "\0\0ab\0\0"s);
}

TEST_F(ReadTest, ShortReadLeavesTheRestOfTheBuffer) {
  const auto result = start_read();
  answer_read({2}, {make_fragment(0, "ab")});
  answer_size({2});
  EXPECT_EQ(wait_for_result(result).value(), 2);
  EXPECT_EQ(buffer, "ab....");
}

TEST_F(ReadTest, WholePieceIsReadAgainIfTheSizeCoversItsHole) {
  const auto result = start_read();
  answer_read({2}, {make_fragment(0, "ab")});
  answer_size({3});
  answer_read({5}, {make_fragment(0, "vwxyz")});
  EXPECT_EQ(wait_for_result(result).value(), 5);
  EXPECT_EQ(buffer, "vwxyz.");
}

TEST_F(ReadTest, NewerTombstoneRepeatsTheSizeQuery) {
  const auto result = start_read();
  answer_read({0});
  answer_size({6});
  answer_read({0, {1, 4}});
  answer_size({0, {1, 4}});
  EXPECT_EQ(wait_for_result(result).value(), 0);
}

TEST_F(ReadTest, NewerTombstoneKeepsThePiecesWithoutHoles) {
  const auto result = start_task(client->read(file, buffer, kMiB - 3, {}));
  answer_read({2 * kMiB}, {make_fragment(kMiB - 3, "abc")});
  answer_read({3 * kMiB, {1, 5}}, {make_fragment(kMiB, "def")});
  EXPECT_EQ(wait_for_result(result).value(), 6);
  EXPECT_EQ(buffer, "abcdef");
}

TEST_F(ReadTest, PieceOfALongCallIsReadAgainWithANewTimeout) {
  remove_backup();
  buffer.resize(33 * kMiB);
  const auto result = start_task(client->read(file, buffer, 0, {3s}));
  simulator.run_for(2s);
  answer_read({0});
  for (int count = 1; count < 32; ++count) answer_read({buffer.size()});
  simulator.run_for(2s);
  answer_read({buffer.size()});
  answer_size({buffer.size()});
  answer_read({0});
  EXPECT_EQ(wait_for_result(result).value(), buffer.size());
}

TEST_F(ReadTest, TimeoutOfAPieceOfALongCallExcludesItsWaitForAGrant) {
  remove_backup();
  buffer.resize(33 * kMiB);
  primary.grants_all = false;
  const auto result = start_task(client->read(file, buffer, 0, {3s}));
  const auto grant_request = primary.wait_for_request<RequestGrant>();
  answer_read({buffer.size()});
  simulator.run_for(2s);
  primary.grants_all = true;
  grant_request.send_reply({grant_request.piece_count});
  simulator.run_for(2s);
  for (int count = 1; count < 33; ++count) answer_read({buffer.size()});
  EXPECT_EQ(wait_for_result(result).value(), buffer.size());
}

TEST_F(ReadTest, LongCallContinuesWhileItsPiecesArrive) {
  remove_backup();
  buffer.resize(33 * kMiB);
  const auto result = start_task(client->read(file, buffer, 0, {3s}));
  for (int count = 0; count < 33; ++count) {
    simulator.run_for(210ms);
    answer_read({buffer.size()});
  }
  EXPECT_EQ(wait_for_result(result).value(), buffer.size());
}

TEST_F(ReadTest, LongCallContinuesBehindItsGrantedPieces) {
  remove_backup();
  buffer.resize(33 * kMiB);
  const auto result = start_task(client->read(file, buffer, 0, {30s}));
  for (int count = 0; count < 33; ++count) {
    simulator.run_for(2100ms);
    ASSERT_FALSE(result.is_ready());
    answer_read({buffer.size()});
  }
  EXPECT_EQ(wait_for_result(result).value(), buffer.size());
}

TEST_F(ReadTest, LongCallContinuesWhileItsPiecesWaitForSingleGrants) {
  remove_backup();
  buffer.resize(33 * kMiB);
  primary.grants_all = false;
  const auto result = start_task(client->read(file, buffer, 0, {30s}));
  for (int count = 0; count < 33; ++count) {
    simulator.run_for(2100ms);
    ASSERT_FALSE(result.is_ready());
    if (count > 0) primary.wait_for_request<RequestGrant>().send_reply({1});
    answer_read({buffer.size()});
  }
  EXPECT_EQ(wait_for_result(result).value(), buffer.size());
}

TEST_F(ReadTest, LongCallTimesOutOneTimeoutAfterItsLastReply) {
  remove_backup();
  buffer.resize(33 * kMiB);
  const auto result = start_task(client->read(file, buffer, 0, {30s}));
  simulator.run_for(20s);
  answer_read({buffer.size()});
  simulator.run_for(29s);
  ASSERT_FALSE(result.is_ready());
  simulator.run_for(2s);
  ASSERT_TRUE(result.is_ready());
  EXPECT_EQ(get_errno(wait_for_result(result).status()), ETIMEDOUT);
}

TEST_F(ReadTest, PieceThatAWholeWindowHasOvertakenTimesOut) {
  remove_backup();
  buffer.resize(128 * kMiB);
  const auto result = start_task(client->read(file, buffer, 0, {30s}));
  const auto unanswered_request = primary.wait_for_request<ReadRequest>();
  // After the timeout, the call starts no piece, and waits for the 31 that are running.
  for (int count = 0; count < 100 && !result.is_ready(); ++count) {
    answer_read({buffer.size()});
    simulator.run_for(500ms);
  }
  ASSERT_TRUE(result.is_ready());
  EXPECT_EQ(get_errno(wait_for_result(result).status()), ETIMEDOUT);
}

// The pieces of these calls wait for a grant while another call's request is answered.
class QueuedReadTest : public ReadTest {
 public:
  static constexpr ServerTime kArrivalTime{3, 5s};

  QueuedReadTest() {
    remove_backup();
    primary.grants_all = false;
    start_bulk_read(0);
    // This slow reply makes every further piece wait for a grant.
    answer_read({kMiB});
    simulator.run_for(10ms);
  }

  void start_bulk_read(uint64_t offset) {
    start_task(client->read(file, buffers_.emplace_back(6, '.'), offset, {.is_bulk = true}));
    simulator.run_for(100ms);
  }
  // Grants one piece, answers it, and returns its `max_start_time`.
  std::optional<ServerTime> serve_piece() {
    primary.wait_for_request<RequestGrant>().send_reply({1});
    const auto request = primary.wait_for_request<ReadRequest>();
    request.send_reply({.file_size = {kMiB}, .arrival_time = kArrivalTime});
    simulator.run_for(10ms);
    return request.max_start_time;
  }

 private:
  std::deque<std::string> buffers_;
};

TEST_F(QueuedReadTest, PieceNamesOnlyTheArrivalOfARequestThatFollowedItsStart) {
  start_bulk_read(0);
  start_bulk_read(100);
  EXPECT_FALSE(serve_piece());
  start_bulk_read(200);
  const std::optional<ServerTime> time = serve_piece();
  EXPECT_EQ(time.value_or(ServerTime{}).time, kArrivalTime.time);
  EXPECT_EQ(time.value_or(ServerTime{}).clock_id, kArrivalTime.clock_id);
  serve_piece();
  start_bulk_read(300);
  EXPECT_FALSE(serve_piece());
}

TEST_F(QueuedReadTest, RequestThatALaterCallSharesNamesNoArrival) {
  start_bulk_read(0);
  start_bulk_read(100);
  serve_piece();
  start_bulk_read(100);
  EXPECT_FALSE(serve_piece());
}

TEST_F(ReadTest, CorruptFragmentsAreReadAgain) {
  const auto result = start_read();
  answer_read({6}, {{0, {1, Buffer::copy_from("abcdef")}}});
  answer_read({9}, {make_fragment(3, "abcdef")});
  answer_read({6}, {make_fragment(0, "uvwxyz")});
  EXPECT_EQ(wait_for_result(result).value(), 6);
  EXPECT_EQ(buffer, "uvwxyz");
}

TEST_F(ReadTest, ReplyWithoutItsDataIsReadAgainAsFragments) {
  buffer.assign(47'008, '.');
  const auto result = start_read();
  const auto first = primary.wait_for_request<ReadRequest>();
  EXPECT_TRUE(first.accepts_reply_data);
  first.send_reply({.file_size = {buffer.size()}, .data_size = 47'008});
  const auto second = primary.wait_for_request<ReadRequest>();
  EXPECT_FALSE(second.accepts_reply_data);
  second.send_reply({.file_size = {buffer.size()}, .fragments = {make_fragment(0, "ab")}});
  EXPECT_EQ(wait_for_result(result).value(), buffer.size());
  EXPECT_TRUE(buffer == "ab" + std::string(47'006, '\0'));
}

TEST_F(ReadTest, RestartAfterATruncateReplacesTheEarlierBytes) {
  const auto result = start_task(client->read(file, buffer, kMiB - 3, {}));
  answer_read({kMiB + 3}, {make_fragment(kMiB - 3, "old")});
  const FileSize truncated{.size = kMiB - 1, .newest_tombstone = {1, 5}};
  answer_read(truncated);
  answer_size(truncated);
  answer_read(truncated);
  EXPECT_EQ(wait_for_result(result).value(), 2);
  EXPECT_EQ(buffer.substr(0, 2), "\0\0"s);
  EXPECT_EQ(buffer.substr(3), "...");  // The first attempt has written 3 bytes.
}

TEST_F(ReadTest, SizeCallsShareOnlyAQueryThatIsNotSentYet) {
  const auto first = start_task(client->get_size(file, {}));
  const auto second = start_task(client->get_size(file, {}));
  const auto third = start_task(client->get_size(file, {}));
  answer_size({1});
  answer_size({2});
  EXPECT_EQ(wait_for_result(first).value(), 1);
  EXPECT_EQ(wait_for_result(second).value(), 2);
  EXPECT_EQ(wait_for_result(third).value(), 2);
}

TEST_F(ReadTest, SizeQueryIsSplitWhenOneOfItsGroupsMoves) {
  FileLayout& layout = file.capability.layout;
  layout.group_count = 3;
  layout.has_stripe_bound = true;
  while (locate_home_group(layout) != 2) ++layout.inode;
  routes.groups[1] = {1, ++routes.revision, 2, false, {0, 1}};
  routes.groups.push_back({2, routes.revision, 1, false, {0, 1}});
  start_client();
  const auto result = start_task(client->get_size(file, {}));
  primary.wait_for_request<GetSizeRequest>().send_reply({{{.stripe_bound = 3}}});
  const auto query = primary.wait_for_request<GetSizeRequest>();
  EXPECT_EQ(query.groups, (std::vector<GroupId>{0, 1}));
  fail_over();
  query.send_refusal(Refusal::kNotPrimary);
  answer_size({7, {1, 1}, 7});
  backup.wait_for_request<GetSizeRequest>().send_reply({{{.file_size = {9, {1, 1}, 9}}}});
  EXPECT_EQ(wait_for_result(result).value(), 9);
}

}  // namespace
}  // namespace ldfs
