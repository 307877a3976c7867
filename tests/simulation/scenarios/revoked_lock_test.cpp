// The revocation of a lock holder's credential.

#include "protocol/revocation_messages.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class RevokedLockTest : public Scenario {
 protected:
  RevokedLockTest() : Scenario(PayloadRoute::kForward) {}
};

TEST_F(RevokedLockTest, AppliedWriteGetsNoEacces) {
  start_cluster();
  const Credential credential = cluster_->issue_credential(Role::kUser, 0);
  ClientNode& client = cluster_->add_client(credential);
  const ClientFile file = get_simulator().run_task(client.open_file({kPath}, kTimeout)).value();
  require_ok(get_simulator().run_task(client.set_lock(file, {LockMode::kExclusive}, kTimeout)));
  write_range(file);
  for (const ServerNode& server : cluster_->get_servers()) {
    get_network().partition_one_way(server.get_host(), client.get_host());
  }
  const Mutation write = start_write(file);
  run_for(1s);
  require_ok(get_simulator()
                 .run_task(cluster_->call_manager(
                     RevokeCredentialRequest{credential.identity.credential_id}))
                 .status());
  EXPECT_EQ(wait_for_result(write), EIO);
  EXPECT_TRUE(is_stored(write));
}

}  // namespace
}  // namespace ldfs
