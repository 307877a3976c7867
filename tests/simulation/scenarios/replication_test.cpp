// R1-R10: the group starts with primary A and backup B; v and w are writes.

#include "common/system_inode.h"
#include "protocol/peer_messages.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class ReplicationTest : public Scenario {
 protected:
  void start_group() {
    start_cluster();
    a_ = &find_member(0);
    b_ = &find_member(1);
  }

  static void restart_on_snapshot(ServerNode& server, const DiskSnapshot& snapshot) {
    server.kill();
    server.get_disk().restore_snapshot(snapshot);
    server.start();
  }

  // Leaves a record of each range on A's disk alone, and kills the writer.
  void write_to_primary_only(const std::vector<ByteRange>& ranges) {
    const ClientFile file = open_file();
    const HeldMessages& records = proxy_->hold_messages(
        {.type = MessageType::kAppend, .source = a_, .destination = b_}, ranges.size());
    for (const ByteRange range : ranges) start_write(file, range);
    wait_until_held(records, ranges.size());
    file.client->kill();
    run_for(50ms);
  }

  void set_server_mode(const ServerNode& server, ServerMode mode) {
    const SetServerModeRequest request{server.get_name(), mode};
    require_ok(get_simulator().run_task(cluster_->call_manager(request)).status());
  }

  ServerNode* a_ = nullptr;
  ServerNode* b_ = nullptr;
};

TEST_F(ReplicationTest, R1_PrimaryRestartsOnOldDisk) {
  start_group();
  const DiskSnapshot before_v = a_->get_disk().take_snapshot();
  const ClientFile file = open_file();
  const Mutation v = write_range(file);
  restart_on_snapshot(*a_, before_v);

  EXPECT_EQ(read_range(file).value(), make_content(v.tag, v.range));
  require_ok(cluster_->wait_until_healthy());
  ASSERT_EQ(&find_member(0), a_);
  EXPECT_TRUE(is_stored(v));
}

TEST_F(ReplicationTest, R2_BackupThatLostItsSealConfirmsNoRead) {
  start_group();
  const ClientFile reader = open_file();
  write_range(reader);
  const DiskSnapshot before_seal = b_->get_disk().take_snapshot();
  cluster_->partition_nodes({a_, reader.client});
  wait_for_failover(*a_);
  const Mutation w = write_range(open_file());
  restart_on_snapshot(*b_, before_seal);
  // Only confirmations pass: any other request of B would tell A about the new epoch.
  HeldMessages& scans =
      proxy_->hold_messages({.type = MessageType::kScan, .destination = a_}, SIZE_MAX);
  // The reader would learn of it through a tunnel to B.
  proxy_->hold_messages({.type = MessageType::kOpenRelay}, SIZE_MAX);
  get_network().heal(a_->get_host(), b_->get_host());

  EXPECT_EQ(get_errno(read_range(reader, kRange, 10s).status()), ETIMEDOUT);
  EXPECT_GT(get_probe_count("server.confirmation_refused"), 0);
  scans.release();
  get_network().heal_all();
  EXPECT_TRUE(is_stored(w));
}

TEST_F(ReplicationTest, R3_PrimaryCrashesBeforeItsOwnWrite) {
  start_group();
  const ClientFile file = open_file();
  a_->get_disk().get_options() = {.min_latency = 1s};
  const DiskSnapshot before_v = a_->get_disk().take_snapshot();
  start_write(file, {0, kNeighborRange.end});
  wait_until("v on the backup", [&] { return b_->get_metrics().replicated_bytes > 0; });
  file.client->kill();
  a_->get_disk().get_options() = {};
  restart_on_snapshot(*a_, before_v);
  require_ok(cluster_->wait_until_healthy());
  ASSERT_EQ(&find_member(0), a_);
  const Mutation w = write_range(open_file());

  EXPECT_TRUE(are_replicas_equal());
  const std::string from_a = read_range(open_file(), {0, kStripeSize}).value();
  a_->kill();
  EXPECT_EQ(read_range(open_file(), {0, kStripeSize}).value(), from_a);
  EXPECT_TRUE(is_stored(w));
}

TEST_F(ReplicationTest, R4_PausedManagerCannotApplyItsEndIndex) {
  options_.manager_count = 3;
  start_group();
  auto& managers = cluster_->get_managers();
  ManagerNode& first_leader = *std::ranges::find_if(
      managers, [](const ManagerNode& manager) { return manager.get_metrics().status.is_leader; });
  // The first leader can seal only A, which has v. The other managers can seal only B.
  write_to_primary_only({{0, kNeighborRange.end}});
  for (const ManagerNode& manager : managers) {
    get_network().partition(manager.get_host(), (&manager == &first_leader ? b_ : a_)->get_host());
  }
  std::optional<uint64_t> first_end_index;
  proxy_->add_observer({.type = MessageType::kPrepare, .source = &first_leader},
                       [&](const ObservedMessage& message) {
                         for (const TailCopy& tail : message.decode_body<PrepareRequest>().tails) {
                           if (tail.group.id == group_) first_end_index = tail.end_index;
                         }
                       });
  wait_until("the first end index", [&] { return first_end_index.has_value(); });
  first_leader.pause();
  ASSERT_EQ(first_end_index, 1);
  wait_for_failover(*a_);
  ASSERT_EQ(load_group().epoch_ends.at(0).index, 0);
  const Mutation w = write_range(open_file());
  first_leader.resume();
  run_for(5s);
  get_network().heal_all();
  require_ok(cluster_->wait_until_healthy());

  EXPECT_TRUE(is_stored(w));
  EXPECT_EQ(read_range(open_file(), kNeighborRange).value(), "");
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(ReplicationTest, R5_OldDiskWithDiscardedRecordsIsNotTheLongestLog) {
  start_group();
  write_to_primary_only({kRange, kNeighborRange});
  const DiskSnapshot with_v = a_->get_disk().take_snapshot();
  a_->kill();
  wait_for_failover(*a_);
  ASSERT_EQ(load_group().epoch_ends.at(0).index, 0);
  const Mutation w = write_range(open_file());
  a_->start();
  require_ok(cluster_->wait_until_healthy());
  b_->restart();
  restart_on_snapshot(*a_, with_v);
  require_ok(cluster_->wait_until_healthy());

  EXPECT_TRUE(is_stored(w));
  EXPECT_EQ(read_range(open_file(), kNeighborRange).value(), "");
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(ReplicationTest, R6_TwoIncompleteCopiesAreMerged) {
  start_group();
  const ClientFile file = open_file();
  const Mutation v = write_range(file, kRange);
  b_->kill();
  wait_for_failover(*b_);
  const Mutation w = write_range(file, kNeighborRange);
  ASSERT_EQ(find_member(1).get_metrics().backfilled_bytes, 0);
  restart_on_snapshot(*a_, {});
  run_for(2s);
  b_->start();

  EXPECT_TRUE(is_stored(v));
  EXPECT_TRUE(is_stored(w));
}

TEST_F(ReplicationTest, R6_OneEpochIsMergedFromTwoCopies) {
  start_group();
  const ClientFile file = open_file();
  const Mutation v = write_range(file, kRange);
  write_to_primary_only({kNeighborRange});
  b_->kill();
  wait_for_failover(*b_);
  ASSERT_EQ(load_group().epoch_ends.at(0).index, 2);  // B has record 1, and the spare record 2.
  restart_on_snapshot(*a_, {});
  run_for(2s);
  // Without a further map change, which would make the servers close the epoch again.
  proxy_->add_observer(
      {.type = MessageType::kDeleteInodes, .is_reply = true, .source = b_},
      [this](const ObservedMessage&) { cluster_->get_managers().front().pause(); });
  const GroupEntry entry = load_group();
  b_->start();

  EXPECT_EQ(read_range(file).value(), make_content(v.tag, v.range));
  EXPECT_EQ(load_group().revision, entry.revision);
}

TEST_F(ReplicationTest, R7_RejoinedMemberIgnoresOldDeletion) {
  start_group();
  const Mutation v = write_range(open_file());
  const ServerId b_id = load_group().members.at(1).server;
  const auto excludes_b = [&](const GroupEntry& group) {
    return group.id == group_ && group.holders.empty() &&
           std::ranges::count(group.members, b_id, &Member::server) == 0;
  };
  HeldMessages& deletion = proxy_->hold_messages(
      {.type = MessageType::kUpdateMap,
       .destination = b_,
       .predicate = [&](const ObservedMessage& message) {
         return std::ranges::any_of(message.decode_body<UpdateMapRequest>().delta.groups,
                                    excludes_b);
       }});
  set_server_mode(*b_, ServerMode::kDraining);
  wait_until_held(deletion);
  deletion.reset_senders();
  set_server_mode(*b_, ServerMode::kActive);
  for (const ServerNode& server : cluster_->get_servers()) {
    if (&server != a_ && &server != b_) set_server_mode(server, ServerMode::kDraining);
  }
  wait_for_group([&](const GroupEntry& group) { return !excludes_b(group); });
  require_ok(cluster_->wait_until_healthy());
  const uint64_t backfilled_bytes = b_->get_metrics().backfilled_bytes;
  deletion.release_without_reset();
  run_for(1s);

  EXPECT_EQ(b_->get_metrics().backfilled_bytes, backfilled_bytes);
  restart_on_snapshot(*a_, {});
  EXPECT_TRUE(is_stored(v));
}

TEST_F(ReplicationTest, R8_EmptyDisksGiveEioUntilAnOriginalReturns) {
  check_options_->is_eio_allowed = true;
  start_group();
  const ClientFile file = open_file();
  const Mutation v = write_range(file);
  const DiskSnapshot original = b_->get_disk().take_snapshot();
  restart_on_snapshot(*a_, {});
  restart_on_snapshot(*b_, {});
  EXPECT_EQ(get_errno(read_range(file).status()), EIO);

  restart_on_snapshot(*b_, original);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(read_range(file).value(), make_content(v.tag, v.range));
}

TEST_F(ReplicationTest, R9_RestartedMemberAloneServesNothing) {
  start_group();
  const DiskSnapshot before_v = a_->get_disk().take_snapshot();
  const ClientFile file = open_file();
  const Mutation v = write_range(file);
  b_->kill();
  restart_on_snapshot(*a_, before_v);
  EXPECT_EQ(get_errno(read_range(file).status()), ETIMEDOUT);

  b_->start();
  EXPECT_TRUE(is_stored(v));
}

TEST_F(ReplicationTest, R10_OneOfTwoConfirmationsServesNoRead) {
  options_.server_count = 5;
  options_.manager.replicas = 3;
  start_group();
  const ClientFile reader = open_file();
  write_range(reader);
  cluster_->partition_nodes({a_, b_, reader.client});
  wait_for_failover(*a_);
  wait_for_failover(*b_);
  const Mutation w = write_range(open_file());
  bool has_b_confirmed = false;
  proxy_->add_observer({.type = MessageType::kConfirmEpochs, .is_reply = true, .source = b_},
                       [&](const ObservedMessage& message) {
                         has_b_confirmed |=
                             message.decode_body<ConfirmEpochsReply>().refused_groups.empty();
                       });

  EXPECT_EQ(get_errno(read_range(reader, kRange, 10s).status()), ETIMEDOUT);
  EXPECT_TRUE(has_b_confirmed);
  get_network().heal_all();
  EXPECT_EQ(read_range(reader).value(), make_content(w.tag, w.range));
}

TEST_F(ReplicationTest, CopiedTailSurvivesPowerLossWithoutSnapshot) {
  start_group();
  write_to_primary_only({kRange});
  ServerNode& spare = *std::ranges::find_if(
      cluster_->get_servers(), [&](const ServerNode& node) { return &node != a_ && &node != b_; });
  spare.get_disk().get_options() = {.min_latency = 500ms, .keep_probability = 0};
  const Duration start_time = get_simulator().now();
  b_->kill();
  wait_for_failover(*b_);
  EXPECT_LT(get_simulator().now() - start_time, 600ms);  // One disk write.
  ASSERT_EQ(load_group().epoch_ends.at(0).index, 1);
  const std::string expected = read_range(open_file()).value();
  ASSERT_EQ(expected.size(), kRange.size());

  spare.lose_power();
  spare.get_disk().get_options() = {};
  restart_on_snapshot(*a_, {});
  spare.start();
  EXPECT_EQ(read_range(open_file()).value(), expected);
}

TEST_F(ReplicationTest, RemovedServerIsNoSpare) {
  start_group();
  for (const ServerNode& server : cluster_->get_servers()) {
    if (&server == a_ || &server == b_) continue;
    set_server_mode(server, ServerMode::kDraining);
    run_for(2s);
    set_server_mode(server, ServerMode::kRemoved);
  }
  require_ok(cluster_->wait_until_healthy());
  b_->kill();

  EXPECT_EQ(wait_for_result(start_write(open_file(), kRange, 5s)), ETIMEDOUT);
}

// Partial copies may differ although their coverage overlaps.
TEST_F(ReplicationTest, ScrubDoesNotCompareDiscardedData) {
  start_group();
  write_range(open_file());
  a_->kill();
  wait_for_failover(*a_);
  write_range(open_file(), kNeighborRange);
  for (ServerNode* server : {a_, b_}) {
    server->kill();
    server->wipe_disk();
    server->start();
  }
  require_ok(cluster_->wait_for_status([&](const ClusterStatus& status) {
    get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{})).IgnoreError();
    return status.health == Health::kOk;
  }));
  size_t comparison_count = 0;
  proxy_->add_observer({.type = MessageType::kCompareExtents}, [&](const ObservedMessage& message) {
    comparison_count += std::ranges::count_if(message.decode_body<CompareExtentsRequest>().extents,
                                              std::not_fn(is_system_inode), &Extent::inode);
  });

  EXPECT_TRUE(are_replicas_equal());
  EXPECT_EQ(comparison_count, 0);
}

TEST_F(ReplicationTest, FailoverSkipsIdleSpareWithAHungDisk) {
  options_.server_count = 4;
  start_group();
  const ClientFile file = open_file();
  write_to_primary_only({kNeighborRange});
  ServerNode* hung_spare = nullptr;
  proxy_->add_observer({.type = MessageType::kFetchTail}, [&](const ObservedMessage& message) {
    if (hung_spare != nullptr) return;
    hung_spare = &cluster_->find_server(message.flow.get_source().get_name());
    hung_spare->get_disk().get_options() = {.min_latency = 1h, .max_latency = 1h};
  });
  const Duration start = get_simulator().now();
  b_->kill();
  const Mutation w = write_range(file);

  EXPECT_LE((get_simulator().now() - start) / 1ms, 2500);
  EXPECT_NE(hung_spare, nullptr);
  EXPECT_TRUE(is_stored(w));
}

TEST_F(ReplicationTest, FailoverWaitsForSparesThatAreAllSlow) {
  options_.server_count = 5;
  start_group();
  write_to_primary_only({kNeighborRange});
  for (const ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options() = {.min_latency = 2200ms, .max_latency = 2200ms};
  }
  b_->kill();
  wait_for_failover(*b_);

  EXPECT_EQ(get_probe_count("manager.spare_timed_out"), 1);
  EXPECT_EQ(get_probe_count("manager.read_only_epoch"), 0);
}

}  // namespace
}  // namespace ldfs
