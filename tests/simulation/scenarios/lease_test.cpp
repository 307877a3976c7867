// Unlinked open files and locks while clients and managers die, pause and are cut off.

#include "lease/expiry_marker.h"
#include "simulation/harness/manager_loss.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using enum LockMode;

constexpr Duration kLease = kDefaultLeaseDuration;

class LeaseTest : public Scenario {
 protected:
  void SetUp() override {
    options_.manager_count = 3;
    start_cluster();
    holder_ = open_file();
    other_ = open_file();
  }

  static PendingResult<Status> start_lock(const ClientFile& file, LockRequest request) {
    return file.client->start_task(file.client->set_lock(file, request, 5 * kLease));
  }
  int wait_for_errno(const PendingResult<Status>& result) {
    return wait_for_result({.result = result});
  }
  int try_lock(const ClientFile& file, LockMode mode) {
    return wait_for_errno(start_lock(file, {mode}));
  }
  int wait_for_lock(const ClientFile& file) {
    return wait_for_errno(start_lock(file, {kExclusive, true}));
  }

  void prepare_close(const ClientFile& file) {
    get_simulator().run_task(file.client->get_unrecorded_client().get_leases().prepare_close(
        *file.handle.description, /*fcntl_owner=*/0, kTimeout));
  }

  // Leaves `other_` with only a capability, with which it observes the deletion.
  void unlink_file() {
    other_ = {other_.client, {other_.get_capability()}};
    require_ok(get_simulator().run_task(
        other_.client->unlink_file(kPath, other_.get_layout().inode, kTimeout)));
  }
  bool is_deleted() { return get_errno(read_range(other_).status()) == ENOENT; }

  ManagerNode& find_leader() {
    return *std::ranges::find_if(cluster_->get_managers(), [](const ManagerNode& manager) {
      return manager.is_running() && manager.get_metrics().status.is_leader;
    });
  }
  // Restarts the managers.
  void set_lease_duration(Duration duration) {
    for (ManagerNode& manager : cluster_->get_managers()) {
      manager.kill();
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the next start reads the options.
      const_cast<ManagerOptions&>(manager.get_options()).lease_duration = duration;
    }
    for (ManagerNode& manager : cluster_->get_managers()) manager.start();
  }
  void partition_from_managers(const Node& node) {
    for (const ManagerNode& manager : cluster_->get_managers()) {
      get_network().partition(node.get_host(), manager.get_host());
    }
  }

  ClientFile holder_;
  ClientFile other_;
};

TEST_F(LeaseTest, NonblockingRequestWaitsForTheDelayedReleaseAfterAClose) {
  check_options_.reset();  // The history has no closes.
  ASSERT_EQ(try_lock(holder_, kShared), 0);
  prepare_close(holder_);
  ClientNode& holder = *holder_.client;
  holder.pause();
  holder_ = {};
  const PendingResult<Status> result = start_lock(other_, {kExclusive});
  run_for(2s);
  holder.resume();
  EXPECT_EQ(wait_for_errno(result), 0);
}

TEST_F(LeaseTest, NonblockingRequestFailsSoonAfterACloseThatKeepsTheLock) {
  ASSERT_EQ(try_lock(holder_, kShared), 0);
  prepare_close(holder_);
  const PendingResult<Status> result = start_lock(other_, {kExclusive});
  run_for(500ms);
  ASSERT_TRUE(result->has_value());
  EXPECT_EQ(wait_for_errno(result), EAGAIN);
  EXPECT_GT(get_probe_count("client.lock_close_awaited"), 0);
}

TEST_F(LeaseTest, UnlinkedFileIsDeletedAtItsLastClose) {
  unlink_file();
  run_for(3 * kLease);
  write_range(holder_);
  holder_ = {};
  run_for(50ms);
  EXPECT_TRUE(is_deleted());
}

TEST_F(LeaseTest, ClosedFileIsDeletedAtOnce) {
  holder_ = {};
  unlink_file();
  run_for(50ms);
  EXPECT_TRUE(is_deleted());
}

TEST_F(LeaseTest, FileOfADeadClientIsDeletedAfterItsLease) {
  holder_.client->lose_power();
  unlink_file();
  run_for(kLease - 1s);
  EXPECT_FALSE(is_deleted());
  run_for(3s);
  EXPECT_TRUE(is_deleted());
}

TEST_F(LeaseTest, OpenThatADeletionOvertakesFails) {
  ClientNode& client = cluster_->add_client();
  HeldMessages& updates =
      proxy_->hold_messages({.type = MessageType::kUpdateLease, .source = &client});
  const auto file = client.start_task(client.open_file({kPath}, kTimeout));
  wait_until_held(updates);
  holder_ = {};
  unlink_file();
  run_for(50ms);
  updates.release();
  wait_until("the open returns", [&] { return file->has_value(); });
  EXPECT_EQ(get_errno(file->value().status()), ENOENT);
}

class UnlinkDuringCreateTest : public LeaseTest {
 protected:
  // Returns the result of an exclusive create whose registration is delayed past an unlink.
  StatusOr<FileHandle> create_file(Duration delay) {
    check_options_.reset();
    ClientNode& creator = *holder_.client;
    HeldMessages& updates =
        proxy_->hold_messages({.type = MessageType::kUpdateLease, .source = &creator}, SIZE_MAX);
    const auto file = creator.start_task(creator.get_unrecorded_client().open_file(
        {}, {"/new"}, {.can_write = true, .creates = true, .is_exclusive = true}));
    wait_until_held(updates);
    require_ok(get_simulator().run_task(other_.client->get_namespace().unlink_file({}, {"/new"})));
    run_for(delay);
    updates.release();
    wait_until("the open returns", [&] { return file->has_value(); });
    const auto entry = get_simulator().run_task(creator.get_namespace().look_up({}, {"/new"}));
    EXPECT_EQ(get_errno(entry.status()), ENOENT);
    return file->value();
  }
};

TEST_F(UnlinkDuringCreateTest, CreatorGetsTheUnlinkedFile) {
  const StatusOr<FileHandle> file = create_file(1s);
  ASSERT_EQ(file.status(), OkStatus());
  run_for(kLease);
  Client& client = holder_.client->get_unrecorded_client();
  EXPECT_EQ(get_simulator().run_task(client.write(*file, "data", 0, {})), OkStatus());
}

TEST_F(UnlinkDuringCreateTest, LateCreatorDoesNotCreateAgain) {
  EXPECT_EQ(get_errno(create_file(8s).status()), ETIMEDOUT);
}

TEST_F(LeaseTest, LockedUnlinkedFileWorksThroughAnOutageOfAllManagers) {
  run_for(2s);  // The leader reads the expiry marker once the groups exist.
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  const ClientFile competitor = open_file();
  unlink_file();
  for (ManagerNode& manager : cluster_->get_managers()) manager.lose_power();
  run_for(5 * kLease);
  write_range(holder_);
  for (ManagerNode& manager : cluster_->get_managers()) manager.start();
  EXPECT_EQ(try_lock(competitor, kShared), EAGAIN);
  run_for(2 * kLease);
  write_range(holder_);
  EXPECT_EQ(try_lock(holder_, kUnlocked), 0);
  EXPECT_EQ(get_probe_count("client.lease_lost"), 0);
}

TEST_F(LeaseTest, LockSurvivesTheRecoveryOfTheManagers) {
  run_for(1min);
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  lose_manager_data(*cluster_);
  run_for(2 * kLease);
  require_ok(recover_managers(*cluster_).status());
  run_for(kLease / 2);
  find_leader().kill();
  EXPECT_EQ(try_lock(other_, kExclusive), EAGAIN);
  run_for(2 * kLease);
  write_range(holder_);
  EXPECT_EQ(try_lock(holder_, kUnlocked), 0);
  EXPECT_EQ(try_lock(other_, kExclusive), 0);
}

TEST_F(LeaseTest, RecoveryOfTheManagersRestoresNoExpiredLock) {
  run_for(1min);
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  holder_.client->pause();
  ASSERT_EQ(wait_for_lock(other_), 0);
  write_range(other_);
  ASSERT_EQ(try_lock(other_, kUnlocked), 0);
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  holder_.client->resume();
  EXPECT_EQ(wait_for_result(start_write(holder_)), ENOLCK);
}

TEST_F(LeaseTest, RecoveryWaitsForTheLongestEarlierLease) {
  set_lease_duration(3 * kLease);
  holder_ = open_file();
  run_for(kLease);
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  partition_from_managers(*holder_.client);
  set_lease_duration(kLease);
  for (int recovery_count = 0; recovery_count < 2; ++recovery_count) {
    run_for(3s);
    lose_manager_data(*cluster_);
    require_ok(recover_managers(*cluster_).status());
  }
  ASSERT_EQ(wait_for_lock(other_), 0);
  EXPECT_NE(wait_for_result(start_write(holder_, kRange, 5s)), 0);
}

TEST_F(LeaseTest, AdoptedLeaseKeepsTheLongestEarlierDuration) {
  set_lease_duration(3 * kLease);
  holder_ = open_file();
  run_for(2 * kLease);
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  set_lease_duration(kLease);
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  run_for(4 * kLease);
  partition_from_managers(*holder_.client);
  run_for(2 * kLease);
  EXPECT_EQ(try_lock(other_, kExclusive), EAGAIN);
  ASSERT_EQ(wait_for_lock(other_), 0);
  EXPECT_NE(wait_for_result(start_write(holder_, kRange, 5s)), 0);
}

TEST_F(LeaseTest, HolderReliesOnNoDurationThatTheRecordLacks) {
  run_for(kLease);
  HeldMessages& records =
      proxy_->hold_messages({.type = MessageType::kRaiseStoreRevision}, SIZE_MAX);
  set_lease_duration(30 * kLease);
  holder_ = open_file();
  run_for(kLease);
  const auto lock = start_lock(holder_, {kExclusive});
  run_for(2s);
  ASSERT_FALSE(lock->has_value());
  records.release();
  ASSERT_EQ(wait_for_errno(lock), 0);
  write_range(holder_);
  partition_from_managers(*holder_.client);
  set_lease_duration(kLease);
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  const auto next_lock =
      other_.client->start_task(other_.client->set_lock(other_, {kExclusive, true}, 35 * kLease));
  ASSERT_TRUE(get_simulator().run_until([&] { return next_lock->has_value(); }, 36 * kLease));
  ASSERT_EQ(wait_for_errno(next_lock), 0);
  EXPECT_NE(wait_for_result(start_write(holder_, kRange, 5s)), 0);
}

// The recovery knows only the short duration, so it waits no longer than that.
TEST_F(LeaseTest, RecoveryFromAnOutdatedRecordGivesNoSecondHolder) {
  run_for(kLease);
  HeldMessages& records =
      proxy_->hold_messages({.type = MessageType::kRaiseStoreRevision}, SIZE_MAX);
  set_lease_duration(30 * kLease);
  holder_ = open_file();
  run_for(kLease);
  const auto lock = start_lock(holder_, {kExclusive});
  run_for(2s);
  ASSERT_FALSE(records.messages.empty());
  partition_from_managers(*holder_.client);
  set_lease_duration(kLease);
  lose_manager_data(*cluster_);
  records.max_count = 0;  // The held records never arrive.
  require_ok(recover_managers(*cluster_).status());
  ASSERT_EQ(wait_for_lock(other_), 0);
  EXPECT_NE(wait_for_errno(lock), 0);
  write_range(other_);
}

TEST_F(LeaseTest, RecoveryWithoutACopyGivesNoSecondHolder) {
  write_range(holder_);
  set_lease_duration(30 * kLease);
  holder_ = open_file();
  run_for(kLease);
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  write_range(holder_);
  partition_from_managers(*holder_.client);
  set_lease_duration(kLease);
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) {
    server.kill();
    for (const auto& [name, image] : server.get_disk().get_files()) {
      if (name.ends_with("recovery.managers")) image->truncate(0);
    }
    server.start();
  }
  require_ok(recover_managers(*cluster_).status());
  ASSERT_EQ(wait_for_lock(other_), 0);
  EXPECT_NE(wait_for_result(start_write(holder_, kRange, 5s)), 0);
}

TEST_F(LeaseTest, BackupThatLacksTheLeaseOfAHolderIsRefused) {
  run_for(2 * kLease);
  const KeyValueDatabase backup = get_simulator().get_database();
  const ClientFile holder = open_file();
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  require_ok(restart_managers_from(*cluster_, backup));
  EXPECT_NE(wait_for_lock(other_), 0);
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  EXPECT_EQ(try_lock(other_, kExclusive), EAGAIN);
  write_range(holder);
}

TEST_F(LeaseTest, BackupThatLacksTheLeaseOfAReaderKeepsItsFile) {
  holder_ = {};
  run_for(2 * kLease);
  const KeyValueDatabase backup = get_simulator().get_database();
  const ClientFile reader = open_file();
  reader.client->pause();
  require_ok(restart_managers_from(*cluster_, backup));
  unlink_file();
  run_for(6s);
  find_leader().restart();
  run_for(6s);
  EXPECT_FALSE(is_deleted());
  reader.client->resume();
  run_for(2 * kLease);
  EXPECT_FALSE(is_deleted());
  reader.client->kill();
  run_for(2 * kLease);
  EXPECT_TRUE(is_deleted());
}

TEST_F(LeaseTest, DeadClientsLeaseExpiresDuringLeaderChanges) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  const ClientFile waiter = open_file();
  holder_.client->lose_power();
  const auto result = start_lock(waiter, {kExclusive, true});
  for (int count = 0; count < 5; ++count) {
    find_leader().restart();
    run_for(12s);
  }
  ASSERT_TRUE(result->has_value());
  EXPECT_EQ(wait_for_errno(result), 0);
}

TEST_F(LeaseTest, SpaceReturnsDuringLeaderChanges) {
  holder_.client->lose_power();
  unlink_file();
  for (int count = 0; count < 4; ++count) {
    find_leader().restart();
    run_for(12s);
  }
  EXPECT_TRUE(is_deleted());
}

TEST_F(LeaseTest, ReclaimResetsTheSilenceOfEarlierTerms) {
  unlink_file();
  for (int count = 0; count < 3; ++count) {
    holder_.client->pause();
    find_leader().restart();
    run_for(17s);
    holder_.client->resume();
    run_for(2s);
  }
  EXPECT_GE(get_probe_count("lease.silence_cleared"), 3);
  EXPECT_FALSE(is_deleted());
}

TEST_F(LeaseTest, BackupRestoresNoSilence) {
  unlink_file();
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  holder_.client->pause();
  find_leader().restart();
  wait_until("the silence is recorded",
             [&] { return get_probe_count("lease.silence_recorded") >= 3; });
  run_for(1s);
  const KeyValueDatabase backup = get_simulator().get_database();
  holder_.client->resume();
  run_for(2s);
  holder_.client->pause();
  require_ok(restart_managers_from(*cluster_, backup));
  run_for(15s);
  EXPECT_EQ(get_probe_count("lease.expired"), 0);
}

TEST_F(LeaseTest, FirstLockWaitsUntilServersHaveRecordedIt) {
  run_for(2 * kLease);
  HeldMessages& frames = proxy_->hold_messages({.type = MessageType::kRaiseStoreRevision}, 100);
  const auto lock = start_lock(holder_, {kExclusive});
  run_for(2s);
  ASSERT_FALSE(lock->has_value());
  // The next leader finds the lease among those that may have locks.
  find_leader().restart();
  run_for(4s);
  ASSERT_FALSE(lock->has_value());
  frames.release();
  EXPECT_EQ(wait_for_errno(lock), 0);
}

TEST_F(LeaseTest, FirstLockDoesNotWaitForTheNamespaceJournal) {
  run_for(2 * kLease);
  HeldMessages& writes = proxy_->hold_messages(
      {.type = MessageType::kWrite, .includes_journal_writes = true}, SIZE_MAX);
  const auto change = other_.client->start_task(
      other_.client->get_namespace().make_directory({kTimeout}, {"/directory"}, 0755));
  wait_until_held(writes);
  const auto lock = start_lock(holder_, {kExclusive});
  run_for(1s);
  EXPECT_TRUE(lock->has_value());
  EXPECT_FALSE(change->has_value());
  EXPECT_EQ(wait_for_errno(lock), 0);
}

TEST_F(LeaseTest, FirstLockWaitsWhileNoServerCanRecordIt) {
  run_for(2 * kLease);
  const KeyValueDatabase backup = get_simulator().get_database();
  const ClientFile holder = open_file();
  for (const ServerNode& server : cluster_->get_servers()) partition_from_managers(server);
  ASSERT_EQ(try_lock(holder, kExclusive), ETIMEDOUT);
  holder.client->pause();
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  require_ok(restart_managers_from(*cluster_, backup));
  get_network().heal_all();
  EXPECT_EQ(wait_for_lock(other_), 0);
}

TEST_F(LeaseTest, FirstLockWorksOnFullFileSystems) {
  run_for(2 * kLease);
  const KeyValueDatabase backup = get_simulator().get_database();
  const ClientFile holder = open_file();
  for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  require_ok(restart_managers_from(*cluster_, backup));
  EXPECT_NE(wait_for_lock(other_), 0);
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().capacity = SimulatedDiskOptions().capacity;
  }
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
}

// Each of the two servers is a quorum by itself.
class TwoServerLeaseTest : public LeaseTest {
 protected:
  TwoServerLeaseTest() { options_.server_count = 2; }
};

TEST_F(TwoServerLeaseTest, BackupGrantsNoLockThatOnlyTheAbsentServerHasRecorded) {
  run_for(2 * kLease);
  const KeyValueDatabase backup = get_simulator().get_database();
  const ClientFile holder = open_file();
  ServerNode& first = cluster_->get_servers().front();
  ServerNode& second = cluster_->get_servers().back();
  partition_from_managers(second);
  ASSERT_EQ(try_lock(holder, kExclusive), 0);
  holder.client->pause();
  first.kill();
  require_ok(restart_managers_from(*cluster_, backup));
  get_network().heal_all();
  EXPECT_EQ(wait_for_lock(other_), ETIMEDOUT);
  first.start();
  EXPECT_NE(wait_for_lock(other_), 0);
}

TEST_F(LeaseTest, UpgradeReportsTheLossOfTheSharedLock) {
  ASSERT_EQ(try_lock(holder_, kShared), 0);
  holder_.client->pause();
  ASSERT_EQ(wait_for_lock(other_), 0);
  ASSERT_EQ(try_lock(other_, kUnlocked), 0);
  holder_.client->resume();
  EXPECT_EQ(try_lock(holder_, kExclusive), ENOLCK);
  EXPECT_EQ(try_lock(holder_, kUnlocked), ENOLCK);
  EXPECT_EQ(try_lock(holder_, kExclusive), 0);
}

TEST_F(LeaseTest, BackupRestoresNoExpiredLock) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  ASSERT_EQ(try_lock(other_, kExclusive), EAGAIN);
  run_for(2 * kLease);
  const KeyValueDatabase backup = get_simulator().get_database();
  holder_.client->pause();
  ASSERT_EQ(wait_for_lock(other_), 0);
  write_range(other_);
  ASSERT_EQ(try_lock(other_, kUnlocked), 0);
  require_ok(restart_managers_from(*cluster_, backup));
  holder_.client->resume();
  EXPECT_NE(wait_for_result(start_write(holder_, kRange, 10s)), 0);
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
}

// K46. The correct result is 0.
TEST_F(LeaseTest, KnownFailureLockOfADeadClientStaysWhileGroupZeroIsNotWritable) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  ASSERT_EQ(try_lock(other_, kExclusive), EAGAIN);  // A first request needs the servers.
  holder_.client->lose_power();
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  run_for(3 * kLease);
  EXPECT_EQ(try_lock(other_, kExclusive), EAGAIN);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  EXPECT_EQ(wait_for_lock(other_), 0);
}

// K46. The correct result is 0.
TEST_F(LeaseTest, KnownFailureRecoveryTakesALiveLockIfAnotherWasExpiring) {
  run_for(1min);
  ASSERT_EQ(try_lock(other_, kShared), 0);
  other_.client->lose_power();
  run_for(kLease / 2 - 2s);
  ASSERT_EQ(try_lock(holder_, kShared), 0);
  holder_.client->pause();  // It misses only the renewal that has the changed marker.
  run_for(5s);
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  holder_.client->resume();
  run_for(kLease / 2);
  EXPECT_EQ(wait_for_result(start_write(holder_)), ENOLCK);
}

TEST_F(LeaseTest, PauseOfAllManagersExpiresNoLease) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  for (ManagerNode& manager : cluster_->get_managers()) manager.pause();
  run_for(3 * kLease);
  for (ManagerNode& manager : cluster_->get_managers()) manager.resume();
  EXPECT_EQ(try_lock(other_, kExclusive), EAGAIN);
  run_for(2 * kLease);
  EXPECT_EQ(get_probe_count("lease.expired"), 0);
}

TEST_F(LeaseTest, NewLeaderWaitsForTheReclaimOfAPausedHolder) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  holder_.client->pause();
  find_leader().kill();
  const auto result = start_lock(other_, {kExclusive});
  run_for(kLease / 2);
  EXPECT_FALSE(result->has_value());
  holder_.client->resume();
  EXPECT_EQ(wait_for_errno(result), EAGAIN);
  write_range(holder_);
}

TEST_F(LeaseTest, PausedHolderGetsErrorsUntilItUnlocks) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  holder_.client->pause();
  ASSERT_EQ(wait_for_lock(other_), 0);
  holder_.client->resume();

  EXPECT_EQ(wait_for_result(start_write(holder_)), ENOLCK);
  EXPECT_EQ(get_errno(read_range(holder_).status()), ENOLCK);
  EXPECT_EQ(try_lock(holder_, kUnlocked), ENOLCK);
  EXPECT_EQ(read_range(holder_).value(), "");
  EXPECT_EQ(try_lock(holder_, kExclusive), EAGAIN);
}

TEST_F(LeaseTest, DelayedWriteOfAPausedHolderReplacesNothing) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  HeldMessages& attempts = proxy_->hold_messages(match_attempts(holder_));
  const Mutation late_write = start_write(holder_);
  wait_until_held(attempts);
  holder_.client->pause();
  ASSERT_EQ(wait_for_lock(other_), 0);
  const Mutation write = write_range(other_);
  attempts.release();
  run_for(10ms);
  holder_.client->resume();

  EXPECT_EQ(wait_for_result(late_write), ENOLCK);
  EXPECT_TRUE(is_stored(write));
}

TEST_F(LeaseTest, HolderThatReachesOnlyServersStopsBeforeItsLockPasses) {
  run_for(2s);
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  partition_from_managers(*holder_.client);
  const auto result = start_lock(other_, {kExclusive, true});
  wait_until("the lock passes", [&] { return result->has_value(); });
  ASSERT_EQ(wait_for_errno(result), 0);
  EXPECT_GT(get_probe_count("client.locks_confirmed_by_marker"), 0);

  EXPECT_EQ(wait_for_result(start_write(holder_)), ETIMEDOUT);
  EXPECT_EQ(read_range(other_).value(), "");
}

TEST_F(LeaseTest, LockStaysWhileTheDisksOfTheExpiryMarkerMayReturn) {
  check_options_.reset();  // The data is lost.
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  holder_.client->pause();
  for (ServerNode& server : cluster_->get_servers()) {
    server.kill();
    server.wipe_disk();
    server.start();
  }
  run_for(3 * kLease);
  EXPECT_EQ(try_lock(other_, kExclusive), EAGAIN);
  require_ok(get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{})).status());
  EXPECT_EQ(wait_for_lock(other_), 0);
}

TEST_F(LeaseTest, HolderKeepsItsMarkerIfANewLeaderHasNotReadIt) {
  run_for(2s);
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  for (const ManagerNode& manager : cluster_->get_managers()) {
    proxy_->hold_messages({.type = MessageType::kGetSize, .source = &manager}, SIZE_MAX);
  }
  find_leader().kill();
  run_for(kLease / 2);
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  run_for(2 * kLease);
  write_range(holder_);
}

TEST_F(LeaseTest, HolderGetsAMarkerThatTheLeaderReadsLate) {
  HeldMessages& reads = proxy_->hold_messages({.type = MessageType::kGetSize}, SIZE_MAX);
  find_leader().restart();
  const auto lock = start_lock(holder_, {kExclusive, true});
  ASSERT_EQ(wait_for_errno(lock), 0);
  wait_until_held(reads);
  reads.release();
  run_for(3s);
  for (ManagerNode& manager : cluster_->get_managers()) manager.pause();
  run_for(2 * kLease);
  EXPECT_EQ(wait_for_result(start_write(holder_, kRange, 5s)), 0);
  for (ManagerNode& manager : cluster_->get_managers()) manager.resume();
}

TEST_F(LeaseTest, FormerLeaderRestoresNoMarker) {
  const ManagerOptions& options = find_leader().get_options();
  const auto make_marker = [&](const ClientNode& node) {
    return ExpiryMarker(node.get_process().get_runtime(), options.cluster_key,
                        {options.listen_address}, [] { return false; });
  };
  ExpiryMarker former = make_marker(*holder_.client);
  ExpiryMarker current = make_marker(*other_.client);
  HeldMessages& replies = proxy_->hold_messages(
      {.type = MessageType::kConfirmResize, .is_reply = true, .destination = holder_.client},
      SIZE_MAX);
  TaskGroup tasks;
  tasks.spawn(former.change_value());
  wait_until_held(replies);
  get_simulator().run_task(current.read_value());
  const std::optional<uint64_t> revoked_value = current.get_value();
  get_simulator().run_task(current.change_value());
  run_for(1min);
  replies.release();
  wait_until("the former leader has changed the marker", [&] { return tasks.empty(); });
  get_simulator().run_task(current.read_value());
  EXPECT_NE(current.get_value(), revoked_value);
}

TEST_F(LeaseTest, CloseOfADescriptionKeepsTheLockOfAReusedOwnerId) {
  check_options_.reset();  // The history has no closes.
  const LockRequest request{.mode = kExclusive, .fcntl_owner = 1};
  ASSERT_EQ(wait_for_errno(start_lock(holder_, request)), 0);
  const auto reopened = get_simulator().run_task(holder_.client->open_file({kPath}, kTimeout));
  require_ok(reopened.status());
  ASSERT_EQ(wait_for_errno(start_lock(*reopened, request)), 0);
  holder_ = {};
  run_for(1s);
  EXPECT_EQ(wait_for_errno(start_lock(other_, request)), EAGAIN);
}

class ShortLeaseTest : public LeaseTest {
 protected:
  ShortLeaseTest() { options_.manager.lease_duration = kMinLeaseDuration; }
};

TEST_F(ShortLeaseTest, PartitionOfTheClientsFollowerExpiresNoLease) {
  ManagerNode& follower = cluster_->get_managers().front();
  follower.kill();
  run_for(kLease);
  follower.start();
  run_for(kLease);
  std::vector<ClientFile> files;
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(try_lock(files.emplace_back(open_file()), kShared), 0);
    run_for(kMinRenewalInterval / 10);
  }
  get_network().partition(follower.get_host(), find_leader().get_host());
  run_for(kLease);
  EXPECT_EQ(get_probe_count("client.lock_lost"), 0);
}

TEST_F(LeaseTest, WaitersGetTheLockInArrivalOrder) {
  const ClientFile third = open_file();
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  const auto first_result = start_lock(third, {kExclusive, true});
  run_for(10ms);
  const auto second_result = start_lock(other_, {kExclusive, true});
  run_for(kLease);
  ASSERT_EQ(try_lock(holder_, kUnlocked), 0);
  run_for(50ms);
  EXPECT_EQ(*first_result, OkStatus());
  EXPECT_FALSE(second_result->has_value());
  ASSERT_EQ(try_lock(third, kUnlocked), 0);
  EXPECT_EQ(wait_for_errno(second_result), 0);
}

TEST_F(LeaseTest, WaitersKeepTheirOrderAcrossLeaderChanges) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  std::vector<std::pair<ClientFile, PendingResult<Status>>> waiters;
  for (int count = 0; count < 8; ++count) {
    const ClientFile file = open_file();
    waiters.emplace_back(file, start_lock(file, {kExclusive, true}));
    run_for(100ms);
    if (count % 3 != 2) continue;
    find_leader().restart();
    run_for(10s);
  }
  ASSERT_EQ(try_lock(holder_, kUnlocked), 0);
  for (const auto& [file, result] : waiters) {
    run_for(100ms);
    ASSERT_EQ(*result, OkStatus());
    ASSERT_EQ(try_lock(file, kUnlocked), 0);
  }
}

TEST_F(LeaseTest, NonblockingUpgradeCausesNoDeadlock) {
  for (const ClientFile& file : {holder_, other_}) {
    ASSERT_EQ(wait_for_errno(start_lock(file, {kShared, false, 1})), 0);
  }
  const auto attempt = start_lock(other_, {kExclusive, false, 1});
  run_for(10ms);
  const auto upgrade = start_lock(holder_, {kExclusive, true, 1});
  EXPECT_EQ(wait_for_errno(attempt), EAGAIN);
  ASSERT_EQ(wait_for_errno(start_lock(other_, {kUnlocked, false, 1})), 0);
  EXPECT_EQ(wait_for_errno(upgrade), 0);
}

TEST_F(LeaseTest, LockedWriteOutlastsAPauseOfAllNodes) {
  ASSERT_EQ(try_lock(holder_, kExclusive), 0);
  for (ManagerNode& manager : cluster_->get_managers()) manager.pause();
  for (ServerNode& server : cluster_->get_servers()) server.pause();
  const Mutation write = start_write(holder_);
  run_for(kLease + 5s);
  for (ServerNode& server : cluster_->get_servers()) server.resume();
  for (ManagerNode& manager : cluster_->get_managers()) manager.resume();
  EXPECT_EQ(wait_for_result(write), 0);
}

TEST_F(LeaseTest, HandoverWithinAClientSendsOnlyTheLocksThatChange) {
  constexpr uint64_t kWaiterCount = 200;
  ASSERT_EQ(wait_for_errno(start_lock(holder_, {kExclusive, false, 0})), 0);
  std::vector<PendingResult<Status>> results;
  for (uint64_t owner = 1; owner <= kWaiterCount; ++owner) {
    results.push_back(start_lock(holder_, {kExclusive, true, owner}));
  }
  run_for(1s);
  size_t update_count = 0;
  proxy_->add_observer({.type = MessageType::kUpdateLease, .source = holder_.client},
                       [&](const ObservedMessage& message) {
                         update_count += message.decode_body<UpdateLeaseRequest>().locks.size();
                       });
  for (uint64_t owner = 0; owner < kWaiterCount; ++owner) {
    ASSERT_EQ(wait_for_errno(start_lock(holder_, {kUnlocked, false, owner})), 0);
    ASSERT_EQ(wait_for_errno(results[owner]), 0);
  }
  EXPECT_LE(update_count, 3 * kWaiterCount);
}

TEST_F(LeaseTest, SecondUpgradeOfAnFcntlLockIsADeadlock) {
  for (const ClientFile& file : {holder_, other_}) {
    ASSERT_EQ(wait_for_errno(start_lock(file, {kShared, false, 1})), 0);
  }
  const auto upgrade = start_lock(holder_, {kExclusive, true, 1});
  run_for(10ms);
  EXPECT_EQ(wait_for_errno(start_lock(other_, {kExclusive, true, 1})), EDEADLK);
  run_for(1s);
  EXPECT_FALSE(upgrade->has_value());
  ASSERT_EQ(wait_for_errno(start_lock(other_, {kUnlocked, false, 1})), 0);
  EXPECT_EQ(wait_for_errno(upgrade), 0);
}

TEST_F(LeaseTest, ForgedCapabilityNeitherLocksNorKeepsAFile) {
  LeaseClient& leases = cluster_->add_client().get_unrecorded_client().get_leases();
  const auto description =
      leases.add_description(holder_.get_capability(), /*is_created=*/false).value();
  EXPECT_EQ(get_errno(get_simulator().run_task(leases.set_lock(*description, {kShared}, kTimeout))),
            ENOLCK);
  holder_ = {};
  unlink_file();
  run_for(50ms);
  EXPECT_TRUE(is_deleted());
}

TEST_F(LeaseTest, ReclaimTakesSeveralRequestsForManyLocks) {
  std::vector<PendingResult<Status>> results;
  for (uint64_t owner = 0; owner <= kMaxLeaseUpdateCount; ++owner) {
    results.push_back(start_lock(holder_, {kShared, false, owner}));
  }
  for (const auto& result : results) ASSERT_EQ(wait_for_errno(result), 0);
  find_leader().kill();
  EXPECT_EQ(wait_for_errno(start_lock(other_, {kExclusive, false, 1})), EAGAIN);
  EXPECT_EQ(get_probe_count("lease.lock_reclaimed"), results.size());
}

}  // namespace
}  // namespace ldfs
