// Known issues of expiring credentials and of capabilities.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using CredentialLimitTest = Scenario;

// N269. The write should succeed.
TEST_F(CredentialLimitTest, KnownFailureWrongClockOfThePrimaryFailsAWrite) {
  start_cluster();
  ServerNode& primary = find_member(0);
  const Duration expiry_time = primary.get_clock().get_wall_time().time_since_epoch() + 24h;
  ClientNode& client =
      cluster_->add_client(cluster_->issue_credential(Role::kUser, 0, expiry_time));
  const ClientFile file = get_simulator().run_task(client.open_file({kPath}, kTimeout)).value();
  primary.get_clock().step_wall_time(48h);
  run_for(2s);
  EXPECT_EQ(wait_for_result(start_write(file)), EIO);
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

}  // namespace
}  // namespace ldfs
