// Manager 0, which the clients use, follows manager 1.

#include <gmock/gmock.h>

#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

class ForwardingTest : public NamespaceTest {
 protected:
  ForwardingTest() {
    set_leader(1);
    managers_[0].store.set_fault_selector([this](const Transaction& transaction) {
      if (!transaction.puts.empty() || !transaction.removals.empty()) ++follower_write_count_;
      return TransactionFault::kNone;
    });
  }
  void TearDown() override { EXPECT_EQ(follower_write_count_, 0); }

  void set_leader(size_t leader_index) {
    for (size_t index = 0; index < kManagerCount; ++index) {
      NamespaceService& service = managers_[index].service;
      if (index == leader_index) {
        service.take_lead();
      } else {
        service.follow_leader(fmt::format("manager-{}:1", leader_index));
      }
    }
  }
  Task<> set_leader_later(size_t leader_index) {
    co_await sleep_for(client_process_.get_clock(), 1s);
    set_leader(leader_index);
  }
  void partition_from_leader(SimulatedProcess& process) {
    simulator_.get_network().partition(process.get_host(), managers_[1].process.get_host());
  }

  int follower_write_count_ = 0;
  TaskGroup tasks_;
};

TEST_F(ForwardingTest, ClientNeedsNoLinkToTheLeader) {
  partition_from_leader(client_process_);
  context_.timeout = 400ms;
  ASSERT_EQ(make_directory("/directory"), 0);
  ASSERT_EQ(create_file("/file"), 0);
  EXPECT_EQ(create_file("/file"), EEXIST);
  ASSERT_EQ(set_attributes("/file", {.mode = 0600}), 0);
  ASSERT_EQ(rename_entry("/file", "/directory/file"), 0);
  EXPECT_EQ(get_attributes("/directory/file").mode & ALLPERMS, 0600U);
  EXPECT_EQ(unlink_file("/directory/file"), 0);
}

TEST_F(ForwardingTest, ClientMovesToTheLeaderAfterItsSecondRequest) {
  ASSERT_EQ(create_file("/file"), 0);
  simulator_.run_for(1s);
  EXPECT_EQ(managers_[1].connections.size(), 1);  // That of manager 0.
  ASSERT_EQ(look_up("/file"), 0);
  simulator_.run_for(1s);
  partition_from_leader(managers_[0].process);
  context_.timeout = 100ms;
  EXPECT_EQ(look_up("/file"), 0);
}

TEST_F(ForwardingTest, CallAtASilentFollowerIsResentAfterAMoveToTheLeader) {
  ASSERT_EQ(create_file("/file"), 0);
  ASSERT_EQ(look_up("/file"), 0);
  simulator_.get_network().partition(client_process_.get_host(), managers_[0].process.get_host());
  context_.timeout = 1s;
  EXPECT_EQ(create_file("/second"), 0);
  EXPECT_THAT(managers_[2].connections, testing::IsEmpty());
}

TEST_F(ForwardingTest, LeaderUsesTheIdentityOfTheClient) {
  ASSERT_EQ(make_directory("/private", 0700), 0);
  NamespaceClient& user = add_client(0, Role::kUser, kOwnerId + 1);
  EXPECT_EQ(await_errno(user.make_directory({}, {"/private/new"}, 0700)), EACCES);
  EXPECT_EQ(await_value(user.make_directory({}, {"/new"}, 0700)).uid, kOwnerId + 1);
}

TEST_F(ForwardingTest, LookupsWaitForALeader) {
  ASSERT_EQ(create_file("/file"), 0);
  for (TestManager& manager : managers_) manager.service.follow_leader("");
  context_.timeout = 500ms;
  EXPECT_EQ(open_file("/file", O_RDONLY), ETIMEDOUT);
  tasks_.spawn(set_leader_later(2));
  context_.timeout = 1200ms;
  EXPECT_EQ(open_file("/file", O_RDONLY), 0);
}

TEST_F(ForwardingTest, ClientLeavesAFollowerThatCannotReachTheLeader) {
  ASSERT_EQ(create_file("/first"), 0);
  partition_from_leader(managers_[0].process);
  context_.timeout = 6s;
  EXPECT_EQ(create_file("/second"), 0);
}

TEST_F(ForwardingTest, NextLeaderReturnsTheResultThatTheFormerCommitted) {
  ASSERT_EQ(create_file("/first"), 0);
  simulator_.get_network().partition_one_way(managers_[1].process.get_host(),
                                             managers_[0].process.get_host());
  tasks_.spawn(set_leader_later(2));
  context_.timeout = 2s;
  EXPECT_EQ(create_file("/second"), 0);
}

TEST_F(ForwardingTest, ChangeHasNoEffectAtTheLeaderAfterItsTimeout) {
  ASSERT_EQ(create_file("/file"), 0);
  managers_[1].inject_commit_fault(TransactionFault::kHold);
  ASSERT_EQ(await_errno(client_.set_attributes({1s}, {"/file"}, {.mode = 0666})), ETIMEDOUT);
  managers_[2].service.take_lead();
  ASSERT_EQ(await_errno(add_client(2).set_attributes({}, {"/file"}, {.mode = 0600})), 0);
  managers_[1].store.release_transactions();
  simulator_.run_for(1s);
  EXPECT_EQ(get_attributes("/file").mode & ALLPERMS, 0600U);
}

}  // namespace
}  // namespace ldfs
