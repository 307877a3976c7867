// A private file against other credentials, through the client and with hand-made requests.

#include <gmock/gmock.h>

#include "protocol/peer_messages.h"
#include "protocol/relay_messages.h"
#include "simulation/scenarios/scenario.h"
#include "transport/channel.h"

namespace ldfs {
namespace {

testing::Matcher<int> is_denied() { return testing::AnyOf(EACCES, EPERM); }

class AccessControlTest : public Scenario {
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
                     ResizeRequest{.capability = capability, .timeout = 1s});
  }

  Credential owner_credential_;
  Credential other_credential_;
  ClientFile file_;
  std::string content_;
};

TEST_F(AccessControlTest, OtherUserCannotOpenOrUseTheOwnersCapability) {
  EXPECT_EQ(get_errno(open_private_file(other_credential_, {.can_read = true}).status()), EACCES);
  EXPECT_EQ(get_errno(open_private_file(other_credential_, {.can_write = true}).status()), EACCES);
  EXPECT_EQ(send_read(owner_credential_, file_.get_capability()), 0);
  EXPECT_EQ(send_read(other_credential_, file_.get_capability()), EACCES);
  EXPECT_EQ(send_truncate(other_credential_, file_.get_capability()), EACCES);
}

TEST_F(AccessControlTest, ReadCapabilityDoesNotAllowWrites) {
  Capability capability =
      open_private_file(owner_credential_, {.can_read = true})->get_capability();
  EXPECT_EQ(send_truncate(owner_credential_, capability), EACCES);
  capability.can_write = true;
  EXPECT_EQ(send_truncate(owner_credential_, capability), EACCES);
}

TEST_F(AccessControlTest, InvalidCredentialsAreRefused) {
  Credential edited = other_credential_;
  edited.identity = owner_credential_.identity;
  const Credential foreign = issue_credential({.cluster_id = 47}, owner_credential_.identity);
  for (const Credential& credential : {Credential{}, edited, foreign}) {
    EXPECT_THAT(get_errno(open_private_file(credential, {.can_read = true}).status()), is_denied());
    EXPECT_THAT(send_read(credential, file_.get_capability()), is_denied());
    EXPECT_THAT(send_truncate(credential, file_.get_capability()), is_denied());
  }
}

TEST_F(AccessControlTest, ClientCredentialsCannotActAsServer) {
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

class CredentialQuotaTest : public Scenario {
 protected:
  CredentialQuotaTest() {
    options_.server.max_client_connections = 40;
    options_.manager.max_client_connections = 40;
    options_.manager.lease_limits = {.lease_count = 8, .open_file_count = 16, .lock_count = 8};
  }

  // Sends `request` on new connections, which stay open, and returns how many succeed.
  template <typename Request>
  size_t count_successes(const Node& node, const Credential& credential, const Request& request,
                         size_t call_count) {
    const Runtime runtime = get_simulator().add_process("caller").get_runtime();
    size_t success_count = 0;
    while (call_count-- > 0) {
      Channel& channel =
          channels_.emplace_back(runtime, get_node_address(node.get_name()), credential);
      success_count += get_simulator().run_task(channel.call(request, 1s)).ok() ? 1 : 0;
    }
    return success_count;
  }

  StatusOr<ClientFile> open_path(ClientNode& client, const std::string& path = kPath) {
    return get_simulator().run_task(
        client.open_file({path}, 5s, {.can_read = true, .creates = true}));
  }

  int take_lock(const ClientFile& file, uint64_t owner, LockMode mode = LockMode::kShared) {
    return get_errno(
        get_simulator().run_task(file.client->set_lock(file, {mode, false, owner}, kTimeout)));
  }

  std::deque<Channel> channels_;
};

TEST_F(CredentialQuotaTest, OneCredentialLeavesConnectionsToOthers) {
  start_cluster();
  const ClientFile file = open_file();
  const Credential greedy = cluster_->issue_credential(Role::kAdmin, 0);
  const ServerNode& server = find_member(0);
  const ManagerNode& manager = cluster_->get_managers().front();
  for (int round = 0; round < 2; ++round) {
    for (const size_t count : {count_successes(server, greedy, GetRoutesRequest{}, 50),
                               count_successes(manager, greedy, GetRoutesRequest{}, 50)}) {
      EXPECT_THAT(count, testing::AllOf(testing::Ge(25), testing::Le(30)));
    }
    write_range(open_file());
    channels_.clear();
    run_for(1s);
  }
}

TEST_F(CredentialQuotaTest, OneCredentialLeavesLeasesToOthers) {
  options_.manager_count = 3;
  start_cluster();
  run_for(2 * kDefaultLeaseDuration);
  const Credential greedy = cluster_->issue_credential(Role::kNode, 0);
  std::vector<ClientFile> files;
  StatusOr<ClientFile> file;
  while ((file = open_path(cluster_->add_client(greedy))).ok() && files.size() < 8) {
    files.push_back(*file);
  }
  EXPECT_EQ(get_errno(file.status()), EUSERS);
  EXPECT_EQ(files.size(), 5);  // The client that created kPath has a lease too.
  write_range(open_file());
}

TEST_F(CredentialQuotaTest, OneCredentialLeavesOpenFilesAndLocksToOthers) {
  start_cluster();
  const Credential greedy = cluster_->issue_credential(Role::kNode, 0);
  const std::array clients{&cluster_->add_client(greedy), &cluster_->add_client(greedy)};
  std::vector<ClientFile> files;
  for (size_t index = 0; index < 12; ++index) {
    files.push_back(open_path(*clients.at(index % 2), fmt::format("/{}", index)).value());
    EXPECT_EQ(take_lock(files.back(), 1), index < 6 ? 0 : ENOLCK);
  }
  EXPECT_EQ(get_errno(open_path(*clients[0]).status()), ENFILE);
  EXPECT_EQ(get_errno(open_path(*clients[0], "/new").status()), ENFILE);
  EXPECT_FALSE(get_simulator().run_task(clients[0]->get_namespace().look_up({}, {"/new"})).ok());
  const ClientFile other_file = open_file();
  EXPECT_EQ(take_lock(other_file, 1), 0);

  // The locks are reclaimed although they exceed the share that the other credential now leaves.
  for (ClientNode* client : clients) client->pause();
  cluster_->get_managers().front().restart();
  run_for(kDefaultLeaseDuration / 2);
  for (ClientNode* client : clients) client->resume();
  run_for(2 * kDefaultLeaseDuration);
  for (size_t index = 0; index < 6; ++index) {
    EXPECT_EQ(take_lock(files[index], 1, LockMode::kUnlocked), 0);
  }
  EXPECT_EQ(take_lock(files.back(), 1), 0);
  files.clear();
  run_for(1s);
  EXPECT_TRUE(open_path(*clients[0]).ok());
}

TEST_F(CredentialQuotaTest, RaceForTheLastOpenFileRefusesNoCreatedFile) {
  start_cluster();
  const Credential credential = cluster_->issue_credential(Role::kNode, 0);
  const std::array clients{&cluster_->add_client(credential), &cluster_->add_client(credential)};
  std::vector<ClientFile> files;
  files.reserve(12);
  for (size_t index = 0; index < 11; ++index) {
    files.push_back(open_path(*clients.at(index % 2), fmt::format("/{}", index)).value());
  }
  HeldMessages& opens = proxy_->hold_messages({.type = MessageType::kOpen, .source = clients[0]});
  const auto delayed_file = clients[0]->start_task(
      clients[0]->open_file({"/delayed"}, 5s, {.can_read = true, .creates = true}));
  wait_until_held(opens);
  files.push_back(open_path(*clients[1], "/accepted").value());
  opens.release();
  run_for(5s);
  EXPECT_EQ(get_errno(delayed_file->value().status()), 0);
  for (ClientNode* client : clients) {
    EXPECT_EQ(get_errno(open_path(*client, "/refused").status()), ENFILE);
  }
  EXPECT_FALSE(
      get_simulator().run_task(clients[0]->get_namespace().look_up({}, {"/refused"})).ok());
}

// N15. The correct count is 0.
TEST_F(CredentialQuotaTest, KnownFailureLargeRaceRefusesCreatedFiles) {
  start_cluster();
  const Credential credential = cluster_->issue_credential(Role::kNode, 0);
  const std::array clients{&cluster_->add_client(credential), &cluster_->add_client(credential)};
  HeldMessages& opens = proxy_->hold_messages({.type = MessageType::kOpen}, SIZE_MAX);
  const auto start_open = [](ClientNode& client, const std::string& path) {
    return client.start_task(client.open_file({path}, 5s, {.can_read = true, .creates = true}));
  };
  std::map<std::string, decltype(start_open(*clients[0], ""))> results;
  for (size_t index = 0; index < 16; ++index) {
    const std::string path = fmt::format("/{}", index);
    results[path] = start_open(*clients.at(index % 2), path);
  }
  run_for(500ms);
  opens.release();
  run_for(5s);
  const auto refused_file_count = std::ranges::count_if(results, [&](const auto& entry) {
    return get_errno(entry.second->value().status()) == ENFILE &&
           get_simulator().run_task(clients[0]->get_namespace().look_up({}, {entry.first})).ok();
  });
  EXPECT_GT(refused_file_count, 0);
}

TEST_F(CredentialQuotaTest, OneCredentialLeavesTunnelsToOthers) {
  start_cluster();
  const ServerNode& relay = cluster_->get_servers().front();
  const Credential greedy = cluster_->issue_credential(Role::kUser, 1000);
  EXPECT_EQ(count_successes(relay, greedy, OpenRelayRequest{1}, 10), 6);
  EXPECT_EQ(
      count_successes(relay, cluster_->issue_credential(Role::kNode, 0), OpenRelayRequest{1}, 1),
      1);
  channels_.clear();
  run_for(1s);
  EXPECT_EQ(count_successes(relay, greedy, OpenRelayRequest{1}, 10), 6);
}

TEST_F(AccessControlTest, ComparisonWithStoredBytesNeedsReadPermission) {
  for (const uint32_t mode : {0622U, 0666U}) {
    const Location location{fmt::format("/mode-{:o}", mode)};
    const auto open_for_writing = [&](const Credential& credential) {
      return get_simulator()
          .run_task(
              cluster_->add_client(credential)
                  .open_file(location, 5s, {.can_write = true, .creates = true, .mode = mode}))
          .value();
    };
    group_ = locate_group(open_for_writing(owner_credential_).get_layout(), 0);
    const WriteRequest request{.capability = open_for_writing(other_credential_).handle.capability,
                               .group = group_,
                               .range = {0, 1},
                               .request_number = 1,
                               .timeout = 1s,
                               .accepts_equal_bytes = true,
                               .payload = make_payload(Buffer::copy_from("x"))};
    EXPECT_EQ(call_node(find_member(0), other_credential_, request), mode == 0622 ? EACCES : 0);
  }
}

}  // namespace
}  // namespace ldfs
