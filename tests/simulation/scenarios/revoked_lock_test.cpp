// The revocation of a lock holder's credential.

#include "protocol/revocation_messages.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using RevokedLockTest = Scenario;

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

TEST_F(RevokedLockTest, AppliedNamespaceChangeGetsNoEacces) {
  start_cluster();
  const Credential credential = cluster_->issue_credential(Role::kUser, 0);
  ClientNode& client = cluster_->add_client(credential);
  NamespaceClient& names = client.get_namespace();
  require_ok(get_simulator().run_task(names.make_directory({}, {"/first"}, 0755)).status());
  get_network().partition_one_way(cluster_->get_managers().front().get_host(), client.get_host());
  Status result;
  const auto store_result = [](Task<StatusOr<Attributes>> call, Status* output) -> Task<> {
    *output = (co_await call).status();
  };
  TaskGroup tasks;
  tasks.spawn(store_result(names.make_directory({kTimeout}, {"/second"}, 0755), &result));
  run_for(200ms);
  require_ok(get_simulator()
                 .run_task(cluster_->call_manager(
                     RevokeCredentialRequest{credential.identity.credential_id}))
                 .status());
  get_network().heal_all();
  run_for(10s);
  EXPECT_EQ(get_errno(result), EIO);
  EXPECT_EQ(
      get_errno(get_simulator().run_task(names.make_directory({}, {"/third"}, 0755)).status()),
      EACCES);
  ClientNode& other = cluster_->add_client(cluster_->issue_credential(Role::kUser, 0));
  EXPECT_TRUE(get_simulator().run_task(other.get_namespace().look_up({}, {"/second"})).ok());
}

// The credential is revoked between the create and the open's request of the parameter's type.
class RevokedCreateTest : public testing::WithParamInterface<MessageType>, public Scenario {};

TEST_P(RevokedCreateTest, GivesEioBeforeTheTimeout) {
  start_cluster();
  const Credential credential = cluster_->issue_credential(Role::kUser, 0);
  ClientNode& client = cluster_->add_client(credential);
  const auto follows_create = [](const ObservedMessage& message) {
    return message.type != MessageType::kUpdateLease ||
           !message.decode_body<UpdateLeaseRequest>().files.empty();
  };
  const HeldMessages& request =
      proxy_->hold_messages({.type = GetParam(), .source = &client, .predicate = follows_create});
  const auto result = client.start_task(client.create_file("/new", kStripeSize, kTimeout));
  wait_until_held(request);
  require_ok(get_simulator()
                 .run_task(cluster_->call_manager(
                     RevokeCredentialRequest{credential.identity.credential_id}))
                 .status());
  wait_until("the open returns", [&] { return result->has_value(); });
  EXPECT_EQ(get_errno(result->value().status()), EIO);
  EXPECT_TRUE(
      get_simulator().run_task(cluster_->add_client().get_namespace().look_up({}, {"/new"})).ok());
}

INSTANTIATE_TEST_SUITE_P(, RevokedCreateTest,
                         testing::Values(MessageType::kGetRoutes, MessageType::kUpdateLease));

}  // namespace
}  // namespace ldfs
