#include "unit/client/scripted_cluster.h"

namespace ldfs {
namespace {

class WriteTest : public ScriptedClusterTest {
 public:
  // Resets the connection of the first attempt after 100 ms, and returns the resent attempt.
  ReceivedRequest<WriteRequest> force_resend() {
    primary.wait_for_write();
    simulator.run_for(100ms);
    primary.reset_connections();
    return primary.wait_for_write();
  }
};

TEST_F(WriteTest, RequestNumbersAndFencesAreThoseOfTheStartOfTheCall) {
  const std::string data(40 * kMiB, 'x');
  const auto result = start_task(client->write(file, data, 0, {}));
  simulator.run_for(1s);
  EXPECT_EQ(primary.get_queued_count(MessageType::kWrite), 32);
  for (uint64_t number = 1; number <= 40; ++number) {
    const auto piece = primary.wait_for_write();
    EXPECT_EQ(piece.request_number, number);
    EXPECT_EQ(piece.low_water_mark, 1);
    EXPECT_EQ(piece.fence, (Version{1, number <= 32 ? 0U : 1U}));
    EXPECT_EQ(piece.timing.requests_fences, number <= 32);
    piece.send_reply({.fences = {{0, {1, number}}}, .requested_fences = {{0, {1, 1}}}});
    simulator.run_for(10ms);
  }
  EXPECT_EQ(wait_for_errno(result), 0);
  start_write();
  const auto next = primary.wait_for_write();
  EXPECT_EQ(next.fence, (Version{1, 40}));
  EXPECT_EQ(next.low_water_mark, 41);
}

TEST_F(WriteTest, ChecksumOfTheCallerAppliesOnlyToASinglePiece) {
  start_write({.checksum = 7});
  EXPECT_EQ(primary.wait_for_write().payload.checksum, 7);
  start_task(client->write(file, "data", kMiB - 2, {.checksum = 7}));
  const auto first_piece = primary.wait_for_write();
  EXPECT_TRUE(first_piece.payload.has_valid_checksum());
  first_piece.send_reply();
  EXPECT_TRUE(primary.wait_for_write().payload.has_valid_checksum());
}

TEST_F(WriteTest, ResendKeepsItsFenceAndRequestNumber) {
  start_write();
  primary.fence = {1, 9};
  const auto resent = force_resend();
  EXPECT_EQ(resent.fence, (Version{1, 0}));
  EXPECT_EQ(resent.request_number, 1);
  EXPECT_TRUE(resent.has_unanswered_attempt);
}

TEST_F(WriteTest, TimelyPieceReturnsItsTicketWithoutTheRetainedPayload) {
  start_write();
  primary.wait_for_write().send_reply({.conflict = Conflict{7, true, {0s}}});
  const auto ticketed = primary.wait_for_write();
  EXPECT_EQ(ticketed.ticket, 7);
  EXPECT_EQ(ticketed.payload_source, PayloadSource::kTicket);
  EXPECT_TRUE(ticketed.payload.data.empty());
  ticketed.send_reply({.conflict = Conflict{8, false, {0s}}});
  EXPECT_EQ(primary.wait_for_write().payload.data.view(), "data");
}

TEST_F(WriteTest, LatePieceOverwritesOnlyOlderCalls) {
  const auto result = start_write();
  force_resend().send_reply({.conflict = Conflict{.ticket = 7, .ages = {.age = 1s}}});
  const auto ticketed = primary.wait_for_write();
  EXPECT_EQ(ticketed.ticket, 7);
  ticketed.send_reply(
      {.conflict = Conflict{.ticket = 8, .ages = {.age = 1s, .recovered_age = 50ms}}});
  EXPECT_EQ(wait_for_errno(result), ESTALE);
}

TEST_F(WriteTest, RefusedPieceIsLateOnlyIfAFailoverMayHaveFollowedItsStart) {
  const auto result = start_write();
  for (const Refusal refusal : {Refusal::kBusy, Refusal::kNotPrimary, Refusal::kInterrupted}) {
    primary.wait_for_write().send_refusal(refusal);
  }
  primary.wait_for_write().send_reply({.conflict = Conflict{.ticket = 7, .ages = {.age = 0s}}});
  primary.wait_for_write().send_reply(
      {.conflict = Conflict{.ticket = 8, .ages = {.age = 0s}, .failover_age = 10s}});
  const auto ticketed = primary.wait_for_write();
  EXPECT_EQ(ticketed.ticket, 8);
  ticketed.send_reply({.conflict = Conflict{.ticket = 9, .ages = {.age = 0s}, .failover_age = 0s}});
  EXPECT_EQ(wait_for_errno(result), ESTALE);
}

TEST_F(WriteTest, OrderlyStopDoesNotMakeAPieceLate) {
  start_write();
  const auto attempt = primary.wait_for_write();
  attempt.connection->close_with_error(make_refusal(Refusal::kServerStopped, "stopped"));
  hand_over();
  backup.wait_for_write().send_reply({.conflict = Conflict{.ticket = 7, .ages = {.age = 0s}}});
  EXPECT_EQ(backup.wait_for_write().ticket, 7);
}

// The wait would make it a delayed piece.
TEST_F(WriteTest, TicketOfAStoppedServerDelaysNoResend) {
  start_write();
  primary.wait_for_write().send_reply({.conflict = Conflict{7}});
  primary.wait_for_write().connection->close_with_error(
      make_refusal(Refusal::kServerStopped, "stopped"));
  hand_over();
  backup.wait_for_write().send_reply({.conflict = Conflict{.ticket = 8, .ages = {.age = 0s}}});
  EXPECT_EQ(backup.wait_for_write().ticket, 8);
}

TEST_F(WriteTest, LatePiecePassesAYoungerTicketButNoNewerRecord) {
  start_write();
  force_resend().send_reply(
      {.conflict = Conflict{.ticket = 7, .ages = {.age = 1s}, .fence = {1, 5}, .ticket_age = 0s}});
  const auto resent = primary.wait_for_write();
  EXPECT_TRUE(resent.requires_fence);
  EXPECT_EQ(resent.fence, (Version{1, 5}));
}

TEST_F(WriteTest, DelayedPieceReplacesNoRecordThatMayBeSecondsYounger) {
  const auto result = start_write();
  const auto attempt = primary.wait_for_write();
  client_process.pause();
  simulator.run_for(15s);
  const Conflict conflict{.ticket = 7, .ages = {.recovered_age = 13s}, .fence = {1, 5}};
  attempt.send_reply({.conflict = conflict, .server_time = {.time = 15s}});
  client_process.resume();
  simulator.run_for(10ms);
  EXPECT_EQ(primary.get_queued_count(MessageType::kWrite), 0);
  EXPECT_EQ(wait_for_errno(result), ESTALE);
}

TEST_F(WriteTest, PieceStaysLateWhenItsRaisedFenceHidesTheFailover) {
  const auto result = start_write();
  primary.wait_for_write().send_reply(
      {.conflict = Conflict{.ticket = 7, .failover_age = 0s, .fence = {2, 5}, .ticket_age = 0s}});
  primary.wait_for_write().send_reply({.conflict = Conflict{.ticket = 8, .ages = {.age = 0s}}});
  simulator.run_for(10ms);
  ASSERT_TRUE(result.is_ready());
  EXPECT_EQ(wait_for_errno(result), ESTALE);
}

TEST_F(WriteTest, OrderlyRestartOfThePrimaryDoesNotMakeAPieceLate) {
  start_write();
  primary.wait_for_write().connection->close_with_error(
      make_refusal(Refusal::kServerStopped, "stopped"));
  primary.wait_for_write().send_reply({.conflict = Conflict{.ticket = 7, .ages = {.age = 0s}}});
  EXPECT_EQ(primary.wait_for_write().ticket, 7);
}

TEST_F(WriteTest, FailedConnectionAttemptAfterAnOrderlyStopDoesNotMakeAPieceLate) {
  start_write();
  primary.wait_for_write().connection->close_with_error(
      make_refusal(Refusal::kServerStopped, "stopped"));
  primary.process.pause();
  simulator.run_for(50ms);
  for (const NetworkFlow& flow :
       client_process.get_host().list_flows_to(primary.process.get_host()))
    flow.get_reverse().reset();
  simulator.run_for(50ms);
  primary.process.resume();
  primary.wait_for_write().send_reply(
      {.conflict = Conflict{.ticket = 7, .ages = {.tombstone_age = 0s}}});
  EXPECT_EQ(primary.wait_for_write().ticket, 7);
}

TEST_F(WriteTest, RefusalThatArrivesWithAnOrderlyStopDoesNotMakeAPieceLate) {
  start_write();
  const auto attempt = primary.wait_for_write();
  client_process.pause();
  attempt.send_refusal(Refusal::kNotPrimary);
  attempt.connection->close_with_error(make_refusal(Refusal::kServerStopped, "stopped"));
  hand_over();
  simulator.run_for(10ms);
  client_process.resume();
  backup.wait_for_write().send_reply(
      {.conflict = Conflict{.ticket = 7, .ages = {.tombstone_age = 0s}}});
  EXPECT_EQ(backup.wait_for_write().ticket, 7);
}

TEST_F(WriteTest, PieceFailsIfItsOwnWriteIdMayHaveExpired) {
  const auto result = start_write();
  primary.wait_for_write().send_refusal(Refusal::kInterrupted);
  primary.wait_for_write().send_reply(
      {.conflict = Conflict{.ticket = 7, .ages = {.age = 1h, .expired_age = 1h}}});
  const auto ticketed = primary.wait_for_write();
  EXPECT_EQ(ticketed.ticket, 7);
  ticketed.send_reply({.conflict = Conflict{.ticket = 8, .ages = {.age = 1h, .expired_age = 0s}}});
  EXPECT_EQ(wait_for_errno(result), ESTALE);
}

TEST_F(WriteTest, LatePieceAsksAgainAfterASlowReply) {
  start_write();
  const auto resent = force_resend();
  simulator.run_for(1s);
  // No earlier reply has a time on this clock.
  resent.send_reply(
      {.conflict = Conflict{.ticket = 7, .ages = {.age = 500ms}}, .server_time = {.clock_id = 1}});
  const auto repeated = primary.wait_for_write();
  EXPECT_EQ(repeated.ticket, 0);
  repeated.send_reply({.conflict = Conflict{.ticket = 8, .ages = {.age = 1500ms}}});
  EXPECT_EQ(primary.wait_for_write().ticket, 8);
}

TEST_F(WriteTest, FirstTransmissionWaitsForAnActivePrimaryAndReplacesOnlyProvablyOlderRecords) {
  primary.is_active = false;
  primary.reset_connections();
  simulator.run_for(1s);
  primary.process.pause();
  const auto result = start_write();
  simulator.run_for(1s);
  primary.process.resume();
  simulator.run_for(1s);
  primary.reset_connections();
  EXPECT_EQ(primary.get_queued_count(MessageType::kWrite), 0);
  primary.is_active = true;
  primary.wait_for_write().send_reply(
      {.conflict = Conflict{.ticket = 7, .ages = {.recovered_age = 1h}}});
  const auto ticketed = primary.wait_for_write();
  EXPECT_EQ(ticketed.ticket, 7);
  ticketed.send_reply({.conflict = Conflict{.ticket = 8, .ages = {.recovered_age = 0s}}});
  EXPECT_EQ(wait_for_errno(result), ESTALE);
}

TEST_F(WriteTest, UnansweredTicketExpiresBeforeAResendOrFailure) {
  for (const Duration timeout : {100ms, 60'000ms}) {
    const auto result = start_write({timeout});
    primary.wait_for_write().send_reply({.conflict = Conflict{7}});
    const Duration issue_time = simulator.now();
    primary.wait_for_write().connection->close();
    ASSERT_TRUE(simulator.run_until(
        [&] { return result.is_ready() || primary.get_queued_count(MessageType::kWrite) > 0; }));
    EXPECT_GE(simulator.now() - issue_time, kTicketLifetime);
  }
  EXPECT_EQ(primary.wait_for_write().ticket, 0);
}

TEST_F(WriteTest, DeadCallerSendsNeitherATicketNorAFirstAttempt) {
  bool is_alive = true;
  const IoOptions options{.is_caller_alive = [&] { return is_alive; }};
  const auto result = start_write(options);
  primary.wait_for_write().send_reply({.conflict = Conflict{7}});
  is_alive = false;
  EXPECT_EQ(wait_for_errno(result), ECANCELED);
  EXPECT_EQ(wait_for_errno(start_write(options)), ECANCELED);
  simulator.run_for(1s);
  EXPECT_EQ(primary.get_queued_count(MessageType::kWrite), 0);
}

TEST_F(WriteTest, TimedOutWriteNamesItsServerAndSendsNoMoreBytes) {
  primary.process.pause();
  const Duration start_time = simulator.now();
  const Status status = simulator.run_task(client->write(file, std::string(kMiB, 'x'), 0, {1s}));
  EXPECT_EQ(get_errno(status), ETIMEDOUT);
  EXPECT_LT(simulator.now() - start_time, 1001ms);
  EXPECT_TRUE(get_message(status).starts_with(
      R"(cannot write 1048576 bytes at offset 0 of "/file": group 0 on server "primary")"));
  primary.process.resume();
  simulator.run_for(1s);
  EXPECT_EQ(primary.get_queued_count(MessageType::kWrite), 0);
}

TEST_F(WriteTest, CancelledWriteResetsItsConnection) {
  start_write();
  const auto attempt = primary.wait_for_write();
  tasks.cancel_all();
  simulator.run_for(1ms);
  EXPECT_TRUE(attempt.connection->is_closed());
}

TEST_F(WriteTest, RepeatedChecksumErrorsGiveEio) {
  const auto result = start_write();
  for (const Refusal refusal : {Refusal::kCorruptPayload, Refusal::kBusy, Refusal::kCorruptPayload,
                                Refusal::kCorruptPayload}) {
    primary.wait_for_write().send_refusal(refusal);
  }
  EXPECT_EQ(wait_for_errno(result), EIO);
}

TEST_F(WriteTest, ExtendStartsATransactionOnlyForAShorterFile) {
  const auto result = start_task(client->extend(file, 100, {}));
  primary.wait_for_request<GetSizeRequest>().send_reply({{{.file_size = {10}}}});
  const auto request = primary.wait_for_request<ResizeRequest>();
  EXPECT_EQ(request.kind, ResizeKind::kExtend);
  EXPECT_EQ(request.size, 100);
  request.send_reply();
  EXPECT_EQ(wait_for_errno(result), 0);

  const auto second_result = start_task(client->extend(file, 100, {}));
  primary.wait_for_request<GetSizeRequest>().send_reply({{{.file_size = {100}}}});
  EXPECT_EQ(wait_for_errno(second_result), 0);
  EXPECT_EQ(primary.get_queued_count(MessageType::kResize), 0);
}

TEST_F(WriteTest, TruncateConfirmsNoProposalAfterItsCallerHasDied) {
  bool is_alive = true;
  const auto result =
      start_task(client->truncate(file, 0, {.is_caller_alive = [&] { return is_alive; }}));
  const auto request = primary.wait_for_request<ResizeRequest>();
  is_alive = false;
  request.send_reply({ResizeProposal{1}});
  EXPECT_EQ(wait_for_errno(result), ECANCELED);
  EXPECT_EQ(primary.get_queued_count(MessageType::kConfirmResize), 0);
}

}  // namespace
}  // namespace ldfs
