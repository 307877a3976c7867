#include "unit/client/scripted_cluster.h"

namespace ldfs {
namespace {

using RoutingTest = ScriptedClusterTest;

TEST_F(RoutingTest, BusyServerGetsNoResend) {
  const auto result = start_write();
  const auto attempt = primary.wait_for_write();
  simulator.run_for(20s);
  client_process.pause();
  simulator.run_for(20s);
  client_process.resume();
  simulator.run_for(1s);
  attempt.send_reply();
  EXPECT_EQ(wait_for_errno(result), 0);
  EXPECT_EQ(primary.get_queued_count(MessageType::kWrite), 0);
}

TEST_F(RoutingTest, SilentConnectionIsReplacedOnceANewOneAnswers) {
  client_process.get_host().list_flows_to(primary.process.get_host()).front().hold();
  start_write();
  const auto resent = primary.wait_for_write();
  EXPECT_TRUE(resent.has_unanswered_attempt);
  EXPECT_GE(resent.timing.elapsed, 2 * ClientOptions{}.stall_threshold);
  EXPECT_LT(resent.timing.elapsed, 3 * ClientOptions{}.stall_threshold);
}

// A ReserveResendRequest as a server decodes it.
struct ReservationBody {
  static constexpr MessageType kType = ReserveResendRequest::kType;
  using Reply = ReserveResendReply;

  WriteRequest write;
};

class ReservationTest : public ScriptedClusterTest {
 public:
  // Returns the reservation for a write whose connection is silent.
  ReceivedRequest<ReservationBody> hold_write() {
    primary.reserves_all = false;
    client_process.get_host().list_flows_to(primary.process.get_host()).front().hold();
    result = start_write();
    return primary.wait_for_request<ReservationBody>();
  }

  Future<Status> result{client_process.get_clock()};
};

TEST_F(ReservationTest, ReservedResendIsNotLate) {
  hold_write().send_reply({.age = 1h});
  primary.wait_for_write().send_reply(
      {.conflict = Conflict{.ticket = 7, .ages = {.tombstone_age = 0s}}});
  EXPECT_EQ(primary.wait_for_write().ticket, 7);
}

TEST_F(ReservationTest, ResendIsLateAfterItsReservationHasExpired) {
  hold_write().send_reply();
  const auto resent = primary.wait_for_write();
  simulator.run_for(kResendReservationLifetime);
  resent.send_reply({.conflict = Conflict{.ticket = 7, .ages = {.tombstone_age = 0s}}});
  EXPECT_EQ(wait_for_errno(result), ESTALE);
}

TEST_F(ReservationTest, RedirectedReservationIsRepeatedOnTheSameConnection) {
  const auto first = hold_write();
  first.send_refusal(Refusal::kNotPrimary);
  const auto second = primary.wait_for_request<ReservationBody>();
  EXPECT_EQ(second.connection, first.connection);
  second.send_reply();
  EXPECT_LT(primary.wait_for_write().timing.elapsed, 450ms);
}

TEST_F(ReservationTest, ResendIsLateIfThePrimarySaysSo) {
  hold_write().send_reply({.is_late = true});
  primary.wait_for_write().send_reply(
      {.conflict = Conflict{.ticket = 7, .ages = {.tombstone_age = 0s}}});
  EXPECT_EQ(wait_for_errno(result), ESTALE);
}

TEST_F(ReservationTest, OverlappedWriteKeepsItsConnectionUntilTheKeepaliveTimeout) {
  hold_write().send_refusal(Refusal::kConditionFailed);
  const auto second = primary.wait_for_request<ReservationBody>();
  second.send_reply({.age = second.write.timing.elapsed});
  EXPECT_GE(primary.wait_for_write().timing.elapsed, ClientOptions{}.keepalive_timeout);
  EXPECT_TRUE(second.connection->is_closed());
}

TEST_F(ReservationTest, OverlappedWriteWaitsLongerForAFormerPrimary) {
  backup.reserves_all = false;
  start_write();
  const auto attempt = primary.wait_for_write();
  hand_over();
  backup.wait_for_request<ReservationBody>().send_refusal(Refusal::kConditionFailed);
  simulator.run_for(10s);
  attempt.send_refusal(Refusal::kNotPrimary);
  EXPECT_FALSE(backup.wait_for_write().has_unanswered_attempt);
}

TEST_F(RoutingTest, PausedServerGetsAResendOnlyAfterTheKeepaliveTimeout) {
  for (const Duration excess : {-1s, 1s}) {
    primary.process.pause();
    const auto result = start_write();
    simulator.run_for(ClientOptions{}.keepalive_timeout + excess);
    primary.process.resume();
    const auto attempt = primary.wait_for_write();
    EXPECT_EQ(attempt.has_unanswered_attempt, excess > 0s);
    attempt.send_reply();
    EXPECT_EQ(wait_for_errno(result), 0);
  }
}

TEST_F(RoutingTest, FailoverFromAPausedPrimaryNeedsOnlyRoundTripsAndNoManager) {
  const size_t manager_frame_count = manager.frame_count;
  primary.process.pause();
  start_write();
  simulator.run_for(1530ms);
  fail_over();
  EXPECT_LT(backup.wait_for_write().timing.elapsed, 1532ms);
  EXPECT_EQ(manager.frame_count, manager_frame_count);
}

TEST_F(RoutingTest, CallsWithShortTimeoutsFindTheNewPrimary) {
  primary.process.pause();
  fail_over();
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(wait_for_errno(start_write({50ms})), ETIMEDOUT);
  }
  EXPECT_GT(backup.get_queued_count(MessageType::kWrite), 0);
}

TEST_F(RoutingTest, InterruptedAttemptCountsAsUnansweredAndKeepsItsConnection) {
  manager.process.pause();
  fail_over();
  start_write();
  const auto attempt = primary.wait_for_write();
  attempt.send_refusal(Refusal::kInterrupted);
  EXPECT_TRUE(backup.wait_for_write().has_unanswered_attempt);
  EXPECT_FALSE(attempt.connection->is_closed());
}

TEST_F(RoutingTest, FormerPrimaryGetsTimeToAnswerAfterAHandover) {
  start_write();
  const auto attempt = primary.wait_for_write();
  hand_over();
  simulator.run_for(2s);
  primary.process.pause();
  simulator.run_for(800ms);
  primary.process.resume();
  attempt.send_refusal(Refusal::kNotPrimary);
  EXPECT_FALSE(backup.wait_for_write().has_unanswered_attempt);
  EXPECT_FALSE(attempt.connection->is_closed());
}

TEST_F(RoutingTest, EarlierIdleTimeDoesNotCountAsSilenceInAHandover) {
  simulator.run_for(5s);
  primary.process.pause();
  start_write();
  simulator.run_for(200ms);
  hand_over();
  simulator.run_for(200ms);
  primary.process.resume();
  primary.wait_for_write().send_refusal(Refusal::kNotPrimary);
  EXPECT_FALSE(backup.wait_for_write().has_unanswered_attempt);
}

TEST_F(RoutingTest, NewPrimaryKeepsAConnectionThatWasIdleBeforeItsLastRequest) {
  simulator.run_for(5s);
  primary.process.pause();
  start_write();
  simulator.run_for(200ms);
  routes.groups[1] = {1, ++routes.revision, 2, false, {0, 1}};
  backup.routes_changed.notify_all();
  simulator.run_for(200ms);
  primary.process.resume();
  EXPECT_FALSE(primary.wait_for_write().has_unanswered_attempt);
}

TEST_F(RoutingTest, FormerPrimaryIsAbandonedOnceAnotherOfItsGroupsFailsOver) {
  routes.groups[1] = {1, ++routes.revision, 2, false, {0, 1}};
  start_write();
  primary.wait_for_write();
  primary.process.pause();
  hand_over();
  simulator.run_for(2s);
  EXPECT_EQ(backup.get_queued_count(MessageType::kWrite), 0);
  routes.groups[1] = {1, ++routes.revision, 3, false, {1}, /*failover_epoch=*/3};
  backup.routes_changed.notify_all();
  EXPECT_LT(backup.wait_for_write().timing.elapsed, 2010ms);
}

TEST_F(RoutingTest, FormerPrimaryThatAnswersOnlyKeepalivesIsAbandoned) {
  start_write();
  primary.wait_for_write();
  hand_over();
  EXPECT_LT(backup.wait_for_write().timing.elapsed, 6s);
}

TEST_F(RoutingTest, ManagersAreAskedWhenNoKnownServerAnswers) {
  primary.process.pause();
  backup.process.pause();
  routes.servers.push_back({2, ++routes.revision, "new", "manager:1"});
  routes.groups[0] = {0, routes.revision, 2, false, {2}, /*failover_epoch=*/2};
  start_write();
  EXPECT_LT(manager.wait_for_write().timing.elapsed, 2s);
}

TEST_F(RoutingTest, LostGroupGivesEioUntilItReturns) {
  routes.groups[0] = {0, ++routes.revision, 1, true, {0}};
  start_client();
  EXPECT_EQ(wait_for_errno(start_write()), EIO);
  simulator.run_for(10s);
  fail_over();
  const auto result = start_write();
  backup.wait_for_write().send_reply();
  EXPECT_EQ(wait_for_errno(result), 0);
}

TEST_F(RoutingTest, IdleClientSendsNothing) {
  EXPECT_EQ(wait_for_errno(start_write({1s})), ETIMEDOUT);
  simulator.run_for(1s);
  const uint64_t sent_bytes = client_process.get_host().get_sent_bytes();
  simulator.run_for(15min);
  EXPECT_EQ(client_process.get_host().get_sent_bytes(), sent_bytes);
  start_write();
  EXPECT_LT(primary.wait_for_write().timing.elapsed, 5ms);
}

}  // namespace
}  // namespace ldfs
