// W1-W10: calls A and B cover the same bytes, and B starts after A.

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using testing::Values;

constexpr Duration kShortTimeout = 200ms;
// Longer than the delivery and processing of a released message.
constexpr Duration kDeliveryTime = 50ms;

class WriteOrderingTest : public Scenario {
  void SetUp() override { start_cluster(); }
};

struct PrimaryChange : NamedVariant {
  bool restarts_group = false;  // Otherwise the backup takes over.
  Duration wall_clock_step{};
};

class PrimaryChangeTest : public VariantScenario<PrimaryChange> {
 protected:
  void SetUp() override { start_cluster(); }

  void replace_primary() {
    ServerNode& primary = find_member(0);
    ServerNode& backup = find_member(1);
    for (ServerNode& server : cluster_->get_servers()) {
      server.get_clock().step_wall_time(variant_.wall_clock_step);
    }
    for (ClientNode& client : cluster_->get_clients()) {
      client.get_clock().step_wall_time(-variant_.wall_clock_step);
    }
    if (variant_.restarts_group) {
      primary.restart();
      backup.restart();
    } else {
      primary.kill();
    }
  }
};
LDFS_INSTANTIATE_VARIANTS(PrimaryChangeTest,
                          Values(PrimaryChange{{"Restart"}, true},
                                 PrimaryChange{{"RestartClocksForward"}, true, 5h},
                                 PrimaryChange{{"RestartClocksBackward"}, true, -5h},
                                 PrimaryChange{{"Failover"}, false},
                                 PrimaryChange{{"FailoverClocksForward"}, false, 5h},
                                 PrimaryChange{{"FailoverClocksBackward"}, false, -5h}));

TEST_P(PrimaryChangeTest, W1_ResendOfAppliedWriteSucceedsWithoutEffect) {
  const ClientFile file_a = open_file();
  const HeldMessages& reply = proxy_->hold_messages(match_write_replies(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(reply);
  const Mutation b = write_range(open_file());
  ASSERT_FALSE(a.result->has_value());
  replace_primary();

  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_EQ(get_probe_count("server.duplicate_write"), 1);
  EXPECT_TRUE(is_stored(b));
}

class ExpiredEntryTest : public PrimaryChangeTest {
 protected:
  ExpiredEntryTest() { options_.server.store.applied_entry_lifetime = 1s; }

  // A is applied, B replaces it, and both entries expire before `change_primary` and A's resend.
  void check_resend_is_refused(absl::FunctionRef<void()> change_primary) {
    const ClientFile file_a = open_file();
    const HeldMessages& reply = proxy_->hold_messages(match_write_replies(file_a));
    const Mutation a = start_write(file_a);
    wait_until_held(reply);
    const Mutation b = write_range(open_file());
    file_a.client->pause();
    run_for(5s);
    change_primary();
    file_a.client->resume();

    EXPECT_EQ(wait_for_result(a), ESTALE);
    EXPECT_EQ(get_probe_count("server.write_id_expired"), 1);
    EXPECT_TRUE(is_stored(b));
  }
};
LDFS_INSTANTIATE_VARIANTS(ExpiredEntryTest, Values(PrimaryChange{{"Restart"}, true},
                                                   PrimaryChange{{"Failover"}, false}));

TEST_P(ExpiredEntryTest, W1_ResendFailsWithEstale) {
  check_resend_is_refused([&] { replace_primary(); });
}

TEST_P(ExpiredEntryTest, ResendOfAnIdleAppenderSucceeds) {
  const ClientFile file = open_file();
  write_range(open_file());
  run_for(10s);
  const HeldMessages& attempt = proxy_->hold_messages({MessageType::kAppendRecord});
  const auto append =
      file.client->start_task(file.client->get_unrecorded_client().append(file.handle, "a", {}));
  wait_until_held(attempt);
  replace_primary();

  wait_until("the append", [&] { return append->has_value(); });
  EXPECT_EQ(*append, StatusOr<uint64_t>(kRange.end + 1));
}

TEST_P(ExpiredEntryTest, ResendOfASoleWriterSucceeds) {
  const ClientFile file = open_file();
  const HeldMessages& reply = proxy_->hold_messages(match_write_replies(file));
  const Mutation write = start_write(file);
  wait_until_held(reply);
  file.client->pause();
  run_for(5s);
  replace_primary();
  file.client->resume();

  EXPECT_EQ(wait_for_result(write), 0);
  EXPECT_GT(get_probe_count("server.write_id_expired"), 0);
  EXPECT_TRUE(is_stored(write));
}

// An expected failure (K28). The record is stored, so the append should succeed.
TEST_P(ExpiredEntryTest, KnownFailureResendOfAStoredAppendFails) {
  check_options_.reset();  // The append is not recorded.
  const ClientFile file = open_file();
  const HeldMessages& reply =
      proxy_->hold_messages({.type = MessageType::kAppendRecord, .is_reply = true});
  const auto append =
      file.client->start_task(file.client->get_unrecorded_client().append(file.handle, "a", {}));
  wait_until_held(reply);
  file.client->pause();
  run_for(5s);
  replace_primary();
  file.client->resume();

  wait_until("the append", [&] { return append->has_value(); });
  EXPECT_EQ(get_errno(append->value_or(0).status()), ESTALE);
  EXPECT_EQ(read_range(file, {0, 10}).value(), "a");
}

// An expected failure (N960). The extension has replaced no byte, so the write should succeed.
TEST_P(ExpiredEntryTest, KnownFailureResendAfterAnExtensionFails) {
  check_options_.reset();
  const ClientFile file = open_file();
  const ClientFile extender = open_file();
  const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file));
  const Mutation write = start_write(file, {100, 200});
  wait_until_held(attempt);
  file.client->pause();
  require_ok(get_simulator().run_task(extender.client->extend_file(extender, 50, kTimeout)));
  write_range(extender, {0, 10});
  run_for(5s);
  replace_primary();
  file.client->resume();

  EXPECT_EQ(wait_for_result(write), ESTALE);
  EXPECT_GT(get_probe_count("server.write_id_expired"), 0);
}

TEST_P(ExpiredEntryTest, W1_BackfilledPrimaryKnowsTheExpiredVersion) {
  check_resend_is_refused([&] {
    ServerNode& primary = find_member(0);
    replace_primary();
    primary.kill();
    primary.wipe_disk();
    primary.start();
    require_ok(cluster_->wait_until_healthy());
    ASSERT_EQ(&find_member(0), &primary);
  });
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(WriteOrderingTest, W1_BackfilledPrimaryKnowsAppliedWrites) {
  const ClientFile file_a = open_file();
  const HeldMessages& reply = proxy_->hold_messages(match_write_replies(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(reply);
  const Mutation b = write_range(open_file());
  file_a.client->pause();
  ServerNode& primary = find_member(0);
  primary.kill();
  primary.wipe_disk();
  primary.start();
  require_ok(cluster_->wait_until_healthy());
  ASSERT_EQ(&find_member(0), &primary);
  file_a.client->resume();

  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_EQ(get_probe_count("server.duplicate_write"), 1);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(WriteOrderingTest, W2_HeldResendFailsWithEstale) {
  const ClientFile file_a = open_file();
  HeldMessages& attempts = proxy_->hold_messages(match_attempts(file_a), 2);
  const Mutation a = start_write(file_a);
  wait_until_held(attempts, 2);
  const Mutation b = write_range(open_file());
  attempts.release_without_reset();
  run_for(kDeliveryTime);
  EXPECT_EQ(get_probe_count("server.conflict"), 2);
  attempts.release();

  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

struct FailedCall : NamedVariant {
  bool is_killed = false;  // Otherwise A times out.
  bool is_ticketed = false;
  bool is_a_truncate = false;
  bool is_b_truncate = false;
};

std::vector<FailedCall> list_failed_calls() {
  std::vector<FailedCall> variants;
  for (const bool is_killed : {false, true}) {
    for (const bool is_ticketed : {false, true}) {
      const std::string prefix =
          std::string(is_killed ? "Killed" : "TimedOut") + (is_ticketed ? "Ticketed" : "");
      variants.push_back({{prefix + "WriteThenWrite"}, is_killed, is_ticketed, false, false});
      variants.push_back({{prefix + "TruncateThenWrite"}, is_killed, is_ticketed, true, false});
      variants.push_back({{prefix + "WriteThenTruncate"}, is_killed, is_ticketed, false, true});
    }
  }
  return variants;
}

using FailedCallTest = VariantScenario<FailedCall>;
LDFS_INSTANTIATE_VARIANTS(FailedCallTest, testing::ValuesIn(list_failed_calls()));

TEST_P(FailedCallTest, W3_FailedCallNeverReplacesLaterOne) {
  start_cluster();
  const ClientFile file_a = open_file();
  if (variant_.is_ticketed) write_range(open_file());
  // A truncate's confirmation corresponds to a ticketed attempt. It needs none for an empty file.
  const MessageFilter truncate_filter{
      .type = variant_.is_ticketed ? MessageType::kConfirmResize : MessageType::kResize,
      .source = file_a.client};
  HeldMessages& attempt = proxy_->hold_messages(
      variant_.is_a_truncate ? truncate_filter : match_attempts(file_a, variant_.is_ticketed));
  const Mutation a = variant_.is_a_truncate ? start_truncate(file_a, 0, kShortTimeout)
                                            : start_write(file_a, kRange, kShortTimeout);
  wait_until_held(attempt);
  if (variant_.is_killed) {
    file_a.client->kill();
  } else {
    ASSERT_EQ(wait_for_result(a), ETIMEDOUT);
  }
  const ClientFile file_b = open_file();
  const Mutation b =
      variant_.is_b_truncate ? start_truncate(file_b, 0, kTimeout) : start_write(file_b);
  ASSERT_EQ(wait_for_result(b), 0);
  const char* const truncate_probe =
      variant_.is_ticketed ? "server.transaction_decision_looked_up" : "server.confirmation_missed";
  const char* const probe = variant_.is_a_truncate ? truncate_probe : "server.conflict";
  const uint64_t refusal_count = get_probe_count(probe);
  attempt.release_without_reset();
  run_for(variant_.is_a_truncate ? 1s : kDeliveryTime);

  EXPECT_GT(get_probe_count(probe), refusal_count);
  EXPECT_EQ(read_range(file_b).value(), variant_.is_b_truncate ? "" : make_content(b.tag, kRange));
}

TEST_F(WriteOrderingTest, W4_FailedWriteWithFreshFenceCancelsTicket) {
  const ClientFile file_b = open_file();
  write_range(open_file());
  const ClientFile file_a = open_file();
  HeldMessages& attempt_a = proxy_->hold_messages(match_attempts(file_a));
  ASSERT_EQ(wait_for_result(start_write(file_a, kRange, kShortTimeout)), ETIMEDOUT);
  HeldMessages& attempt_b = proxy_->hold_messages(match_attempts(file_b, /*needs_ticket=*/true));
  const Mutation b = start_write(file_b);
  wait_until_held(attempt_b);
  run_for(kDeliveryTime);  // B's ticket loses its priority, and stays valid.
  attempt_a.release_without_reset();
  run_for(kDeliveryTime);
  EXPECT_EQ(get_probe_count("server.ticket_cancelled"), 1);
  attempt_b.release();

  EXPECT_EQ(wait_for_result(b), 0);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(WriteOrderingTest, W5_AttemptOfPrunedWriteIsRefused) {
  const ClientFile file_a = open_file();
  write_range(open_file());
  run_for(1s);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a, /*needs_ticket=*/true));
  const Mutation a = start_write(file_a);
  wait_until_held(attempt);
  attempt.reset_senders();
  ASSERT_EQ(wait_for_result(a), 0);
  ASSERT_EQ(get_probe_count("server.conflict"), 2);
  write_range(file_a, kNeighborRange);  // Its low-water mark prunes A from the applied table.
  const Mutation b = write_range(open_file());
  attempt.release_without_reset();
  run_for(kDeliveryTime);

  EXPECT_EQ(get_probe_count("server.conflict"), 3);
  EXPECT_EQ(get_probe_count("server.duplicate_write"), 0);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(WriteOrderingTest, W6_LateWriteYieldsToYoungerTicket) {
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  write_range(open_file());
  run_for(1s);
  const HeldMessages& first_attempt_a = proxy_->hold_messages(match_attempts(file_a));
  const Mutation a = start_write(file_a);
  run_for(kDeliveryTime);
  HeldMessages& attempt_b = proxy_->hold_messages(match_attempts(file_b, /*needs_ticket=*/true));
  const Mutation b = start_write(file_b);
  wait_until_held(attempt_b);
  HeldMessages& reply_a = proxy_->hold_messages(match_write_replies(file_a));
  first_attempt_a.reset_senders();
  wait_until_held(reply_a);
  attempt_b.release();
  ASSERT_EQ(wait_for_result(b), 0);
  ASSERT_EQ(get_probe_count("server.conflict"), 2) << "B must commit with its first ticket";
  reply_a.release();

  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

TEST_P(PrimaryChangeTest, W7_RedirectedWriteFailsWithEstale) {
  const ClientFile file_a = open_file();
  const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(attempt);
  const Mutation b = write_range(open_file());
  replace_primary();

  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(b));
}

struct PrimaryPause : NamedVariant {
  Duration duration{};  // After the end of B.
};

using FormerPrimaryTest = VariantScenario<PrimaryPause>;
LDFS_INSTANTIATE_VARIANTS(FormerPrimaryTest,
                          Values(PrimaryPause{{"Short"}, 0s}, PrimaryPause{{"Long"}, 20s}));

TEST_P(FormerPrimaryTest, W7_WriteThatAResumedPrimaryRedirectsFailsWithEstale) {
  start_cluster();
  const ClientFile file_a = open_file();
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(attempt);
  file_a.client->pause();  // It would otherwise reset the connection.
  ServerNode& primary = find_member(0);
  primary.pause();
  wait_for_failover(primary);
  const Mutation b = write_range(open_file());
  run_for(variant_.duration);
  // The former primary stays incomplete, so its role does not return.
  proxy_->hold_messages({.type = MessageType::kScan}, SIZE_MAX);
  primary.resume();
  run_for(kDeliveryTime);
  attempt.release();
  run_for(kDeliveryTime);
  const uint64_t journal_redirection_count = get_probe_count("client.redirected");
  file_a.client->resume();

  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_EQ(get_probe_count("client.redirected"), journal_redirection_count + 1);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(WriteOrderingTest, W8_TicketedAttemptOfFailedCallIsRefused) {
  const ClientFile file_a = open_file();
  HeldMessages& first_attempt = proxy_->hold_messages(match_attempts(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(first_attempt);
  const Mutation b = write_range(open_file());
  HeldMessages& ticketed = proxy_->hold_messages(match_attempts(file_a, /*needs_ticket=*/true));
  first_attempt.release();
  wait_until_held(ticketed);
  ticketed.reset_senders();
  ASSERT_EQ(wait_for_result(a), ESTALE);
  const uint64_t conflict_count = get_probe_count("server.conflict");
  ticketed.release_without_reset();
  run_for(kDeliveryTime);

  EXPECT_EQ(get_probe_count("server.conflict"), conflict_count + 1);
  EXPECT_TRUE(is_stored(b));
}

TEST_F(WriteOrderingTest, W8_TicketExpiresBeforeItsCallTimesOut) {
  const ClientFile file_a = open_file();
  const Mutation b = write_range(open_file());
  HeldMessages& ticketed = proxy_->hold_messages(match_attempts(file_a, /*needs_ticket=*/true));
  ASSERT_EQ(wait_for_result(start_write(file_a, kRange, kShortTimeout)), ETIMEDOUT);
  ticketed.release_without_reset();
  run_for(kDeliveryTime);

  EXPECT_EQ(get_probe_count("server.conflict"), 2);
  EXPECT_TRUE(is_stored(b));
}

struct ServerPause : NamedVariant {
  Duration duration{};  // After the start of B.
  bool is_reset_held = false;
};

using ServerPauseTest = VariantScenario<ServerPause>;
LDFS_INSTANTIATE_VARIANTS(ServerPauseTest, Values(ServerPause{{"Short"}, 200ms, false},
                                                  ServerPause{{"ShortResetHeld"}, 200ms, true},
                                                  ServerPause{{"Long"}, 20s, false},
                                                  ServerPause{{"LongResetHeld"}, 20s, true}));

TEST_P(ServerPauseTest, W9_WriteThatWaitedForPausedServerSucceeds) {
  options_.manager.replicas = 1;  // No other server can take over.
  start_cluster();
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  ServerNode& primary = find_member(0);
  primary.pause();
  const Mutation a = start_write(file_a, kRange, kShortTimeout);
  run_for(kDeliveryTime);
  if (variant_.is_reset_held) {
    for (const auto& flow : file_a.client->get_host().list_flows_to(primary.get_host()))
      flow.hold();
  }
  ASSERT_EQ(wait_for_result(a), ETIMEDOUT);
  const Mutation b = start_write(file_b);
  run_for(variant_.duration);
  ASSERT_FALSE(b.result->has_value());
  primary.resume();

  const int error = wait_for_result(b);
  EXPECT_THAT(error, testing::AnyOf(0, variant_.is_reset_held ? ESTALE : 0));
  EXPECT_TRUE(is_stored(error == 0 ? b : a));
}

TEST_F(WriteOrderingTest, W10_OverwriteSurvivesOutageOfWholeGroup) {
  write_range(open_file());
  const std::array members{&find_member(0), &find_member(1)};
  for (ServerNode* member : members) member->kill();
  const Mutation overwrite = start_write(open_file());
  run_for(5s);
  ASSERT_FALSE(overwrite.result->has_value());
  for (ServerNode* member : members) member->start();

  EXPECT_EQ(wait_for_result(overwrite), 0);
  EXPECT_GE(get_probe_count("server.conflict"), 1);
  EXPECT_TRUE(is_stored(overwrite));
}

}  // namespace
}  // namespace ldfs
