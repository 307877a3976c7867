// Expiring credentials beside wrong clocks, and the known issues of access control.

#include "protocol/revocation_messages.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using CredentialLimitTest = Scenario;

class CredentialClockTest : public Scenario {
 protected:
  ClientFile open_with_expiring_credential(Duration lifetime = 24h) {
    start_cluster();
    open_file();
    const Duration expiry_time =
        cluster_->get_servers().front().get_clock().get_wall_time().time_since_epoch() + lifetime;
    ClientNode& client =
        cluster_->add_client(cluster_->issue_credential(Role::kUser, 0, expiry_time));
    return get_simulator().run_task(client.open_file({kPath}, kTimeout)).value();
  }
};

TEST_F(CredentialClockTest, WrongClockOfThePrimaryFailsNoWrite) {
  const ClientFile file = open_with_expiring_credential();
  find_member(0).get_clock().step_wall_time(48h);
  run_for(3s);
  EXPECT_EQ(wait_for_result(start_write(file)), 0);

  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  run_for(3s);
  EXPECT_EQ(wait_for_result(start_write(file)), 0);
}

TEST_F(CredentialClockTest, WrongClockOfARestartedSoleServerFailsNoWrite) {
  options_.server_count = 1;
  options_.manager.replicas = 1;
  const ClientFile file = open_with_expiring_credential();
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  cluster_->get_servers().front().restart();
  cluster_->get_servers().front().get_clock().step_wall_time(48h);
  const Mutation write = start_write(file);
  run_for(2s);
  for (ManagerNode& manager : cluster_->get_managers()) manager.start();
  EXPECT_EQ(wait_for_result(write), 0);
}

TEST_F(CredentialClockTest, WrongClockOfASoleManagerFailsNoWrite) {
  options_.manager_count = 1;
  const ClientFile file = open_with_expiring_credential();
  ManagerNode& manager = cluster_->get_managers().front();
  manager.restart();
  manager.get_clock().step_wall_time(48h);
  run_for(5s);
  EXPECT_EQ(wait_for_result(start_write(file)), 0);
}

TEST_F(CredentialClockTest, LateClocksOfThePrimaryAndAManagerProlongNoCredential) {
  options_.server_count = 4;
  options_.manager_count = 1;
  const ClientFile file = open_with_expiring_credential();
  const ServerNode& primary = find_member(0);
  for (ServerNode& server : cluster_->get_servers()) {
    if (&server != &primary) server.get_clock().step_wall_time(48h);
  }
  run_for(3s);
  EXPECT_EQ(wait_for_result(start_write(file)), EIO);
}

// N925: as if the manager's last message had waited for a paused server.
TEST_F(CredentialClockTest, DelayedTimeProlongsNoCredential) {
  const ClientFile file = open_with_expiring_credential(/*lifetime=*/13s);
  run_for(3s);  // The manager knows the servers' clocks.
  HeldMessages& request = proxy_->hold_messages(
      {.type = MessageType::kSyncRevocations, .destination = &find_member(0)});
  wait_until_held(request);
  for (ManagerNode& manager : cluster_->get_managers()) manager.pause();
  run_for(8s);
  request.release();
  run_for(4s);
  EXPECT_EQ(wait_for_result(start_write(file)), EIO);
  for (ManagerNode& manager : cluster_->get_managers()) manager.resume();
}

// N928: as if the server had registered while the manager knew only fast clocks.
TEST_F(CredentialClockTest, MajorityCorrectsTheTimeOfAServerWithAFastClock) {
  options_.server_count = 4;
  start_cluster();
  open_file();
  ServerNode& primary = find_member(0);
  ManagerNode& manager = cluster_->get_managers().front();
  for (ServerNode& server : cluster_->get_servers()) server.get_clock().step_wall_time(48h);
  manager.get_clock().step_wall_time(48h);
  run_for(4s);
  for (ServerNode& server : cluster_->get_servers()) {
    if (&server != &primary) server.get_clock().step_wall_time(-48h);
  }
  manager.get_clock().step_wall_time(-48h);
  run_for(4s);
  ClientNode& client = cluster_->add_client(cluster_->issue_credential(
      Role::kUser, 0, manager.get_clock().get_wall_time().time_since_epoch() + 24h));
  const auto new_file = get_simulator().run_task(client.open_file({kPath}, kTimeout));
  EXPECT_EQ(wait_for_result(start_write(new_file.value())), 0);
}

// X6. The last read should fail, because the user has closed the file.
TEST_F(CredentialLimitTest, KnownFailureCapabilityOutlivesItsCloseAndAChmod) {
  start_cluster();
  const ClientFile owner = open_file();
  write_range(owner);
  ClientNode& user = cluster_->add_client(cluster_->issue_credential(Role::kUser, 2002));
  ClientFile file =
      get_simulator().run_task(user.open_file({kPath}, kTimeout, {.can_read = true})).value();
  file = {&user, {file.get_capability()}};
  require_ok(get_simulator()
                 .run_task(owner.client->get_namespace().set_attributes({}, {kPath}, {0600}))
                 .status());
  run_for(3 * kDefaultLeaseDuration);
  EXPECT_EQ(read_range(file).status(), OkStatus());
}

// X3. The bytes on the network should not show the file's contents.
TEST_F(CredentialLimitTest, KnownFailureWriteIsSentUnencrypted) {
  start_cluster();
  const ClientFile file = open_file();
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file));
  const Mutation write = start_write(file);
  wait_until_held(attempt);
  const std::string_view body = attempt.messages.front().body.view();
  EXPECT_NE(body.find(make_content(write.tag, write.range)), std::string_view::npos);
  attempt.release();
  EXPECT_EQ(wait_for_result(write), 0);
}

// X7. The last read should fail, because the revocation has returned.
TEST_F(CredentialLimitTest, KnownFailureServersThatMissARevocationAcceptTheCredential) {
  options_.server_count = 6;
  start_cluster();
  write_range(open_file());
  const Credential credential = cluster_->issue_credential(Role::kUser, 0);
  ClientNode& client = cluster_->add_client(credential);
  const ClientFile file = get_simulator().run_task(client.open_file({kPath}, kTimeout)).value();
  require_ok(read_range(file).status());
  for (const ManagerNode& manager : cluster_->get_managers()) {
    for (const size_t index : {0, 1})
      get_network().partition(manager.get_host(), find_member(index).get_host());
  }
  const auto reply = get_simulator().run_task(
      cluster_->call_manager(RevokeCredentialRequest{credential.identity.credential_id}));
  require_ok(reply.status());
  EXPECT_EQ(read_range(file).status(), OkStatus());
}

}  // namespace
}  // namespace ldfs
