// A private file against other credentials, through the client and with hand-made requests.

#include <gmock/gmock.h>

#include "protocol/peer_messages.h"
#include "simulation/scenarios/scenario.h"
#include "transport/channel.h"

namespace ldfs {
namespace {

testing::Matcher<int> is_denied() { return testing::AnyOf(EACCES, EPERM); }

class AccessControlTest : public RouteScenario {
 protected:
  static constexpr const char* kPrivatePath = "/private";

  void SetUp() override {
    start_cluster();
    owner_credential_ = cluster_->issue_credential(Role::kUser, 1000);
    other_credential_ = cluster_->issue_credential(Role::kUser, 1001);
    file_ = open_private_file(owner_credential_,
                              {.can_read = true, .can_write = true, .creates = true, .mode = 0600})
                .value();
    group_ = locate_group(file_.get_layout(), kRange.begin);
    content_ = make_content(write_range(file_).tag, kRange);
  }

  void TearDown() override {
    EXPECT_EQ(read_range(file_).value(), content_);
    Scenario::TearDown();
  }

  StatusOr<ClientFile> open_private_file(const Credential& credential, OpenParameters parameters) {
    ClientNode& client = cluster_->add_client(credential);
    return get_simulator().run_task(client.open_file({kPrivatePath}, 5s, parameters));
  }

  // Returns the errno.
  template <typename Request>
  int call_node(const Node& node, const Credential& credential, const Request& request) {
    Channel channel(get_simulator().add_process("caller").get_runtime(),
                    get_node_address(node.get_name()), credential);
    return get_errno(get_simulator().run_task(channel.call(request, 5s)).status());
  }

  int send_read(const Credential& credential, const Capability& capability) {
    return call_node(find_member(0), credential, ReadRequest{capability, kRange, 1s});
  }

  int send_truncate(const Credential& credential, const Capability& capability) {
    return call_node(find_member(0), credential,
                     WriteRequest{.capability = capability,
                                  .group = group_,
                                  .range = {0, kMaxFileSize},
                                  .is_truncate = true,
                                  .request_number = 1,
                                  .fence = {UINT32_MAX, 0},
                                  .timeout = 1s});
  }

  Credential owner_credential_;
  Credential other_credential_;
  ClientFile file_;
  std::string content_;
};
LDFS_INSTANTIATE_ROUTES(AccessControlTest);

TEST_P(AccessControlTest, OtherUserCannotOpenOrUseTheOwnersCapability) {
  EXPECT_EQ(get_errno(open_private_file(other_credential_, {.can_read = true}).status()), EACCES);
  EXPECT_EQ(get_errno(open_private_file(other_credential_, {.can_write = true}).status()), EACCES);
  EXPECT_EQ(send_read(owner_credential_, file_.get_capability()), 0);
  EXPECT_EQ(send_read(other_credential_, file_.get_capability()), EACCES);
  EXPECT_EQ(send_truncate(other_credential_, file_.get_capability()), EACCES);
}

TEST_P(AccessControlTest, ReadCapabilityDoesNotAllowWrites) {
  Capability capability =
      open_private_file(owner_credential_, {.can_read = true})->get_capability();
  EXPECT_EQ(send_truncate(owner_credential_, capability), EACCES);
  capability.can_write = true;
  EXPECT_EQ(send_truncate(owner_credential_, capability), EACCES);
}

TEST_P(AccessControlTest, InvalidCredentialsAreRefused) {
  Credential edited = other_credential_;
  edited.identity = owner_credential_.identity;
  const Credential foreign = issue_credential({.cluster_id = 47}, owner_credential_.identity);
  for (const Credential& credential : {Credential{}, edited, foreign}) {
    EXPECT_THAT(get_errno(open_private_file(credential, {.can_read = true}).status()), is_denied());
    EXPECT_THAT(send_read(credential, file_.get_capability()), is_denied());
    EXPECT_THAT(send_truncate(credential, file_.get_capability()), is_denied());
  }
}

TEST_P(AccessControlTest, ClientCredentialsCannotActAsServer) {
  const ServerNode& server = find_member(0);
  const ManagerNode& manager = cluster_->get_managers().front();
  const GroupEntry group = load_group();
  const InodeId inode = file_.get_layout().inode;
  for (const Role role : {Role::kUser, Role::kNode, Role::kAdmin}) {
    const Credential credential = cluster_->issue_credential(role, 1001);
    EXPECT_THAT(call_node(server, credential, ScanRequest{group}), is_denied());
    EXPECT_THAT(call_node(server, credential, SealRequest{{group}}), is_denied());
    EXPECT_THAT(call_node(server, credential, UpdateMapRequest{}), is_denied());
    EXPECT_THAT(call_node(server, credential, DeleteInodesRequest{{{{inode, inode + 1}}}}),
                is_denied());
    EXPECT_THAT(call_node(manager, credential, RegisterServerRequest{"new", "new:1", "new"}),
                is_denied());
  }
  const SetServerModeRequest drain{server.get_name(), ServerMode::kDraining};
  EXPECT_THAT(call_node(manager, other_credential_, drain), is_denied());
}

}  // namespace
}  // namespace ldfs
