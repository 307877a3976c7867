#include "client/data/pieces.h"
#include "protocol/grant_messages.h"
#include "unit/client/scripted_cluster.h"

namespace ldfs {
namespace {

class GrantTest : public ScriptedClusterTest {
 public:
  GrantTest() { primary.grants_all = false; }

  Future<Status> start_bulk_write(IoOptions options = {}) {
    return start_task(client->write(file, data, 0, std::move(options)));
  }
  size_t count_queued_writes() {
    simulator.run_for(10ms);
    return primary.get_queued_count(MessageType::kWrite);
  }

  const std::string data = std::string(5 * kMiB, 'x');
};

TEST_F(GrantTest, OnlyTheFirstPieceGoesWithoutAGrant) {
  const auto result = start_bulk_write();
  const auto request = primary.wait_for_request<RequestGrant>();
  EXPECT_EQ(request.piece_count, 4);
  EXPECT_EQ(request.byte_count, 4 * kMiB);
  EXPECT_EQ(count_queued_writes(), 1);
  request.send_reply({3});
  const auto next_request = primary.wait_for_request<RequestGrant>();
  EXPECT_EQ(next_request.piece_count, 1);
  EXPECT_EQ(count_queued_writes(), 4);
  next_request.send_reply({1});
  for (uint64_t number = 1; number <= 5; ++number) {
    const auto piece = primary.wait_for_write();
    EXPECT_EQ(piece.request_number, number);
    piece.send_reply();
  }
  EXPECT_EQ(wait_for_errno(result), 0);
}

TEST_F(GrantTest, ShortBatchNeedsNoGrantAfterAPromptReplyAndEveryPieceAfterASlowOne) {
  const auto count_ungranted = [&](Duration reply_delay) {
    std::vector<Future<Status>> results(3, Future<Status>(client_process.get_clock()));
    for (Future<Status>& result : results) result = start_write({.is_bulk = true});
    const size_t count = count_queued_writes();
    simulator.run_for(reply_delay);
    if (count < results.size()) primary.wait_for_request<RequestGrant>().send_reply({3});
    for (const Future<Status>& result : results) {
      primary.wait_for_write().send_reply();
      EXPECT_EQ(wait_for_errno(result), 0);
    }
    return count;
  };
  EXPECT_EQ(count_ungranted(0ms), 1);
  EXPECT_EQ(count_ungranted(100ms), 3);
  EXPECT_EQ(count_ungranted(100ms), 0);
  simulator.run_for(10s);
  EXPECT_EQ(count_ungranted(0ms), 1);
}

TEST_F(GrantTest, LoneWritePassesTheWaitingPieces) {
  start_bulk_write();
  primary.wait_for_write();
  start_write();
  EXPECT_EQ(primary.wait_for_write().payload.data.view(), "data");
}

TEST_F(GrantTest, LargeLoneWriteWaitsForAGrant) {
  const std::string_view piece = std::string_view(data).substr(0, kMinBulkWriteBytes);
  start_task(client->write(file, piece, 0, {}));
  start_task(client->write(file, piece, piece.size(), {}));
  EXPECT_EQ(primary.wait_for_request<RequestGrant>().byte_count, piece.size());
  EXPECT_EQ(count_queued_writes(), 1);
}

TEST_F(GrantTest, PieceWithTheEarliestDeadlineGoesFirst) {
  start_bulk_write({.timeout = 20s});
  primary.wait_for_write();
  const auto request = primary.wait_for_request<RequestGrant>();
  start_write({.timeout = 10s, .is_bulk = true});
  simulator.run_for(10ms);
  request.send_reply({1});
  EXPECT_EQ(primary.wait_for_write().payload.data.view(), "data");
}

TEST_F(GrantTest, TicketedAttemptNeedsNoGrant) {
  start_bulk_write();
  primary.wait_for_write().send_reply({.conflict = Conflict{7, true, {0s}}});
  EXPECT_EQ(primary.wait_for_write().ticket, 7);
}

TEST_F(GrantTest, CallerIsCheckedAfterTheGrant) {
  bool is_alive = true;
  const auto result = start_bulk_write({.is_caller_alive = [&] { return is_alive; }});
  primary.wait_for_write().send_reply();
  is_alive = false;
  primary.wait_for_request<RequestGrant>().send_reply({4});
  EXPECT_EQ(wait_for_errno(result), ECANCELED);
  EXPECT_EQ(count_queued_writes(), 0);
}

TEST_F(GrantTest, WaitEndsAtTheDeadlineAndStartsNoRoutePolls) {
  const auto start_time = simulator.now();
  const auto result = start_bulk_write({.timeout = 5s});
  primary.wait_for_write().send_reply();
  const auto request = primary.wait_for_request<RequestGrant>();
  const size_t frame_count = primary.frame_count + backup.frame_count;
  simulator.run_for(4900ms);
  EXPECT_EQ(primary.frame_count + backup.frame_count, frame_count);
  EXPECT_EQ(wait_for_errno(result), ETIMEDOUT);
  EXPECT_LT(simulator.now() - start_time, 5010ms);
  request.send_reply({4});
  EXPECT_EQ(count_queued_writes(), 0);
}

TEST_F(GrantTest, UsualDurationOfBulkPiecesStartsNoRoutePolls) {
  const auto count_frames = [&](int write_count) {
    const size_t initial_count = primary.frame_count + backup.frame_count;
    for (int index = 0; index < write_count; ++index) {
      const auto result = start_write({.is_bulk = true});
      const auto piece = primary.wait_for_write();
      simulator.run_for(200ms);
      piece.send_reply();
      EXPECT_EQ(wait_for_errno(result), 0);
    }
    return primary.frame_count + backup.frame_count - initial_count;
  };
  primary.grants_all = true;
  // A RequestGrant and a write each.
  EXPECT_GT(count_frames(100), 200);
  EXPECT_EQ(count_frames(10), 20);
}

TEST_F(GrantTest, WaitingPiecesFollowTheFailoverOfASilentServer) {
  start_bulk_write();
  primary.wait_for_write().send_reply();
  primary.wait_for_request<RequestGrant>();
  simulator.run_for(10ms);
  primary.process.pause();
  fail_over();
  simulator.run_for(500ms);
  EXPECT_EQ(backup.get_queued_count(MessageType::kWrite), 4);
}

TEST_F(GrantTest, NoBatchGoesToAServerThatHasHandedItsGroupOver) {
  start_bulk_write();
  primary.wait_for_write().send_reply();
  const auto request = primary.wait_for_request<RequestGrant>();
  simulator.run_for(10ms);
  hand_over();
  request.send_reply({.piece_count = 4, .handover_revision = routes.revision});
  EXPECT_EQ(count_queued_writes(), 0);
  simulator.run_for(10ms);
  EXPECT_EQ(backup.get_queued_count(MessageType::kWrite), 4);
}

TEST_F(GrantTest, NoticeMovesTheWaitingPiecesBeforeTheirTurn) {
  start_bulk_write();
  primary.wait_for_write().send_reply();
  const auto request = primary.wait_for_request<RequestGrant>();
  simulator.run_for(10ms);
  hand_over();
  request.connection->send(HandoverNotice{routes.revision});
  simulator.run_for(10ms);
  EXPECT_EQ(backup.get_queued_count(MessageType::kWrite), 4);
}

TEST_F(GrantTest, TimeoutOfAPieceStartsWhenItEntersTheWindow) {
  primary.grants_all = true;
  const std::string large_data(33 * kMiB, 'x');
  const auto result = start_task(client->write(file, large_data, 0, {.timeout = 5s}));
  simulator.run_for(4s);
  for (int count = 0; count < 32; ++count) primary.wait_for_write().send_reply();
  const auto last_piece = primary.wait_for_write();
  EXPECT_GT(last_piece.timing.elapsed, 4s);
  simulator.run_for(4s);
  last_piece.send_reply();
  EXPECT_EQ(wait_for_errno(result), 0);
}

// The calls of many ranks share a link that carries one piece in kPieceTime.
class SaturatedLinkTest : public GrantTest {
 public:
  static constexpr size_t kCallCount = 20;
  static constexpr Duration kPieceTime = 800ms;
  static constexpr Duration kTimeout = 5s;

  // Each call has `piece_count` pieces.
  void start_writes(uint64_t piece_count) {
    const std::string_view bytes = std::string_view(data).substr(0, kMiB);
    for (uint64_t index = 0; index < kCallCount; ++index) {
      const uint64_t offset = (2 * index * kMiB) + ((piece_count - 1) * kMiB / 2);
      results.push_back(start_task(client->write(file, bytes, offset, {kTimeout})));
    }
  }
  // The first piece needs no grant.
  void serve_writes(size_t piece_count) {
    for (size_t index = 0; index < piece_count && count_failures() == 0; ++index) {
      if (index > 0) primary.wait_for_request<RequestGrant>().send_reply({1});
      const auto piece = primary.wait_for_write();
      simulator.run_for(kPieceTime);
      piece.send_reply();
      simulator.run_for(1ms);
    }
  }
  // Removes the finished calls from `results`.
  size_t count_failures() {
    std::erase_if(results, [&](const Future<Status>& result) {
      if (!result.is_ready()) return false;
      if (wait_for_errno(result) != 0) ++failure_count;
      return true;
    });
    return failure_count;
  }

  size_t failure_count = 0;
  std::vector<Future<Status>> results;
};

TEST_F(SaturatedLinkTest, WritesContinueWhileThoseBeforeThemFinish) {
  start_writes(1);
  serve_writes(kCallCount);
  EXPECT_EQ(count_failures(), 0);
  EXPECT_TRUE(results.empty());
}

TEST_F(SaturatedLinkTest, WritesOfTwoPiecesContinue) {
  start_writes(2);
  serve_writes(2 * kCallCount);
  EXPECT_EQ(count_failures(), 0);
  EXPECT_TRUE(results.empty());
}

TEST_F(SaturatedLinkTest, ResendsContinueWhileThoseBeforeThemFinish) {
  start_writes(1);
  primary.wait_for_request<RequestGrant>().send_reply({kCallCount});
  simulator.run_for(100ms);
  for (size_t index = 0; index < kCallCount; ++index)
    primary.wait_for_write().send_refusal(Refusal::kBusy);
  for (size_t index = 0; index < kCallCount; ++index) {
    simulator.run_for(kPieceTime);
    ASSERT_EQ(count_failures(), 0);
    primary.wait_for_request<RequestGrant>().send_reply({1});
    primary.wait_for_write().send_reply();
  }
  simulator.run_for(10ms);
  EXPECT_EQ(count_failures(), 0);
  EXPECT_TRUE(results.empty());
}

TEST_F(SaturatedLinkTest, AllWaitingWritesFailOneTimeoutAfterTheLastSuccess) {
  start_writes(1);
  serve_writes(10);
  simulator.run_for(kTimeout - 100ms);
  EXPECT_EQ(count_failures(), 0);
  simulator.run_for(200ms);
  EXPECT_EQ(count_failures(), kCallCount - 10);
}

TEST_F(SaturatedLinkTest, ReadsContinueWhileThoseBeforeThemFinish) {
  routes.groups[0].servers = {0};
  start_client();
  primary.grants_all = true;
  std::string buffer(kCallCount * kMiB, '.');
  std::vector<Future<StatusOr<size_t>>> reads;
  reads.reserve(kCallCount);
  for (uint64_t index = 0; index < kCallCount; ++index) {
    reads.push_back(start_task(client->read(file, std::span(buffer).subspan(index * kMiB, kMiB),
                                            index * kMiB, {.timeout = kTimeout, .is_bulk = true})));
  }
  for (size_t index = 0; index < kCallCount; ++index) {
    simulator.run_for(kPieceTime);
    ASSERT_FALSE(reads[index].is_ready());
    primary.wait_for_request<ReadRequest>().send_reply({.file_size = {buffer.size()}});
  }
  for (const auto& read : reads) EXPECT_EQ(wait_for_result(read).value(), kMiB);
}

// N946: with a timeout of 5 s, the first piece succeeds after 4 s, and the last one gets no reply.
class SoleCallTest : public GrantTest {
 public:
  static constexpr Duration kTimeout = 5s;

  void expect_timeout(const auto& result, const auto& first_piece, const auto& reply) {
    simulator.run_for(start_time + 4s - simulator.now());
    first_piece.send_reply(reply);
    simulator.run_for(900ms);
    EXPECT_FALSE(result.is_ready());
    simulator.run_for(200ms);
    EXPECT_TRUE(result.is_ready());
  }

  const Duration start_time = simulator.now();
};

TEST_F(SoleCallTest, OwnPiecesDoNotExtendTheTimeoutOfAWrite) {
  const auto result = start_bulk_write({.timeout = kTimeout});
  expect_timeout(result, primary.wait_for_write(), WriteReply{});
  EXPECT_EQ(wait_for_errno(result), ETIMEDOUT);
}

TEST_F(SoleCallTest, TwoPiecesOfAShortWriteShareOneTimeout) {
  const auto result = start_task(client->write(file, "data", kMiB - 2, {kTimeout}));
  expect_timeout(result, primary.wait_for_write(), WriteReply{});
  EXPECT_EQ(wait_for_errno(result), ETIMEDOUT);
}

TEST_F(SoleCallTest, OwnPiecesDoNotExtendTheTimeoutOfARead) {
  std::string buffer(5 * kMiB, '.');
  const auto result = start_task(client->read(file, std::span(buffer), 0, {kTimeout}));
  expect_timeout(result, primary.wait_for_request<ReadRequest>(),
                 ReadReply{.file_size = {buffer.size()}});
  EXPECT_EQ(get_errno(wait_for_result(result).status()), ETIMEDOUT);
}

// N929: a server with a fast disk grants more than the client's link carries in one timeout.
TEST_F(SaturatedLinkTest, KnownFailureGrantedWritesTimeOutBehindEachOther) {
  primary.grants_all = true;
  start_writes(1);
  for (size_t index = 0; index < kCallCount && count_failures() == 0; ++index) {
    primary.wait_for_write().send_reply();
    simulator.run_for(kPieceTime);
  }
  EXPECT_GT(count_failures(), 0);
}

// N912: these pieces need no grant, so they wait in the socket. They should all succeed.
TEST_F(SaturatedLinkTest, KnownFailureShortWritesTimeOutBehindEachOther) {
  for (uint64_t index = 0; index < kCallCount; ++index)
    results.push_back(start_task(client->write(file, "data", index * kMiB, {kTimeout})));
  for (size_t index = 0; index < kCallCount && count_failures() == 0; ++index) {
    primary.wait_for_write().send_reply();
    simulator.run_for(kPieceTime);
  }
  EXPECT_GT(count_failures(), 0);
}

}  // namespace
}  // namespace ldfs
