// A real etcd process, and the store of a manager that believes that it has peers.
#pragma once

#include <gmock/gmock.h>

#include "etcd/local_member.h"
#include "node/deployment.h"
#include "node/port_allocator.h"
#include "unit/temporary_directory.h"

namespace ldfs::etcd {

class EtcdFixture : public testing::Test {
 protected:
  void SetUp() override {
    member_.emplace(*loop_, options_, data_directory_, [] { return true; });
    ASSERT_EQ(start_member(), OkStatus());
    connect_store(options_.local.client_address);
  }

  HostAndPort allocate_address() {
    return {kLoopbackHost, allocate_loopback_ports(kManagerPortCount, runtime_.random).value()};
  }

  LauncherOptions create_deployment(const std::string& name) {
    const DeploymentPlan plan{
        .managers = {{allocate_address()}}, .servers = {{allocate_address()}}, .replicas = 1};
    EXPECT_EQ(write_deployment(directory_ / name, plan, runtime_.random).status(), OkStatus());
    return load_manager_config(directory_ / name / "manager-0" / kManagerConfigName)->launcher;
  }

  Status start_member(const std::vector<std::string>& flags = {}, Revision min_revision = 0) {
    member_->kill_process();
    LDFS_RETURN_IF_ERROR(member_->start_process(member_directory_, flags));
    return loop_->run_task(member_->verify_first_member(member_directory_, min_revision));
  }

  void connect_store(const std::string& address) {
    LauncherOptions options = options_;
    options.local.client_address = options.listen.client_address = address;
    options.peers.emplace_back();
    client_.emplace(*loop_, options, [this] { return allows_single_voter_; });
    store_ = create_store(options_.local.name);
  }

  std::unique_ptr<EtcdStore> create_store(const std::string& manager_name) {
    LauncherOptions options = options_;
    options.local.name = manager_name;
    return std::make_unique<EtcdStore>(
        runtime_.clock, *client_, options, member_->get_health(),
        EtcdStore::Hooks{.check_database = [] { return OkStatus(); },
                         .on_damage = [this](const Status& damage) { damage_ = damage; }});
  }

  TransactionResult execute_transaction(Transaction transaction) {
    return loop_->run_task(store_->execute(std::move(transaction))).value();
  }

  int get_transaction_errno(Transaction transaction) {
    return get_errno(loop_->run_task(store_->execute(std::move(transaction))).status());
  }

  TransactionResult execute_on_member(MemberTransaction transaction) {
    return loop_->run_task(client_->execute(std::move(transaction))).value();
  }

  Status verify_records() {
    return loop_->run_task(member_->get_contents().verify_records()).status();
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
  Runtime runtime_ = loop_->get_runtime();
  TemporaryDirectory temporary_directory_;
  std::filesystem::path directory_ = temporary_directory_.get_path();
  LauncherOptions options_ = create_deployment("cluster");
  DataDirectory data_directory_ = DataDirectory::open(directory_ / "data", 0, "manager-0").value();
  std::filesystem::path member_directory_ = data_directory_.prepare_next_member().value();
  std::optional<LocalMember> member_;
  bool allows_single_voter_ = true;
  std::optional<MemberClient> client_;
  std::unique_ptr<EtcdStore> store_;
  Status damage_;
};

}  // namespace ldfs::etcd
