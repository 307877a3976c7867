// W11-W14, and the results of calls that span stripes.

#include <gmock/gmock.h>

#include "protocol/journal_messages.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using ClientBehaviorTest = Scenario;

struct ResultCounts {
  size_t success_count = 0;
  size_t failure_count = 0;
};

Task<> write_repeatedly(ClientFile file, ByteRange range, Duration timeout, Duration interval,
                        HistoryRecorder& recorder, ResultCounts& counts) {
  while (true) {
    const Status status =
        co_await file.client->write_range(file, range, recorder.allocate_tag(), timeout);
    ++(status.ok() ? counts.success_count : counts.failure_count);
    co_await sleep_for(file.client->get_clock(), interval);
  }
}

TEST_F(ClientBehaviorTest, W11_ReadAtEndOfFileNeverReturnsZerosForAppend) {
  start_cluster();
  const ClientFile writer = open_file();
  write_range(writer, kRange);
  const ClientFile reader = open_file();
  HeldMessages& queries =
      proxy_->hold_messages({.type = MessageType::kGetSize, .source = reader.client}, SIZE_MAX);
  const auto result =
      reader.client->start_task(reader.client->read_range(reader, kNeighborRange, kTimeout));
  wait_until_held(queries);
  const Mutation append = write_range(writer, kNeighborRange);
  ASSERT_FALSE(result->has_value());
  queries.release();
  wait_until("the read", [&] { return result->has_value(); });

  EXPECT_THAT((*result)->value(), testing::AnyOf("", make_content(append.tag, append.range)));
}

TEST_F(ClientBehaviorTest, ReadAcrossTruncateNeverPadsToTheOldSize) {
  options_.server_count = options_.manager.replicas = options_.manager.groups_per_server = 1;
  options_.client.call_window_bytes = 1;  // One piece at a time.
  start_cluster();
  const ClientFile writer = open_file();
  const Mutation write = write_range(writer, {0, 2 * kStripeSize});
  const ClientFile reader = open_file();
  HeldMessages& first_reply = proxy_->hold_messages({.type = MessageType::kRead, .is_reply = true});
  const auto result =
      reader.client->start_task(reader.client->read_range(reader, write.range, kTimeout));
  wait_until_held(first_reply);
  ASSERT_EQ(wait_for_result(start_truncate(writer, kStripeSize + 1, kTimeout)), 0);
  first_reply.release();
  wait_until("the read", [&] { return result->has_value(); });

  EXPECT_EQ((*result)->value().size(), kStripeSize + 1);
}

struct LateRemoval : NamedVariant {
  bool is_rename = false;
  bool is_held_at_voters = false;  // Otherwise the client's request is held.
};

using LateRemovalTest = VariantScenario<LateRemoval>;
LDFS_INSTANTIATE_VARIANTS(LateRemovalTest,
                          testing::Values(LateRemoval{{"UnlinkRequest"}, false, false},
                                          LateRemoval{{"UnlinkTransaction"}, false, true},
                                          LateRemoval{{"RenameRequest"}, true, false},
                                          LateRemoval{{"RenameTransaction"}, true, true}));

TEST_P(LateRemovalTest, W12_TimedOutRemovalKeepsReopenedFile) {
  options_.manager_count = 3;
  start_cluster();
  const ClientFile file = open_file();
  ClientNode& client = *file.client;
  require_ok(get_simulator().run_task(client.create_file("/new", kStripeSize, kTimeout)).status());
  ManagerNode& leader = *std::ranges::find_if(
      cluster_->get_managers(),
      [](const ManagerNode& manager) { return manager.get_metrics().status.is_leader; });
  HeldMessages& requests =
      variant_.is_held_at_voters
          ? proxy_->hold_messages({.type = MessageType::kVote,
                                   .source = &leader,
                                   .predicate =
                                       [](const ObservedMessage& message) {
                                         return !message.decode_body<VoteRequest>().frames.empty();
                                       }},
                                  SIZE_MAX)
          : proxy_->hold_messages(
                {.type = variant_.is_rename ? MessageType::kRename : MessageType::kRemoveEntry},
                SIZE_MAX);
  const InodeId inode = file.get_layout().inode;
  const Status status =
      get_simulator().run_task(variant_.is_rename ? client.replace_file("/new", kPath, inode, 1s)
                                                  : client.unlink_file(kPath, inode, 1s));
  ASSERT_EQ(get_errno(status), ETIMEDOUT);
  ASSERT_GT(requests.messages.size(), 0);
  if (variant_.is_held_at_voters) leader.pause();  // Its successor lacks the frame.
  const Mutation write = write_range(open_file());
  requests.release_without_reset();
  leader.resume();
  run_for(10s);

  EXPECT_TRUE(is_stored(write));
}

TEST_F(ClientBehaviorTest, W13_ContendingClientsAllMakeProgress) {
  start_cluster();
  std::array<ResultCounts, 32> counts{};
  std::vector<ClientFile> files(counts.size());
  std::ranges::generate(files, [this] { return open_file(); });
  const SimulatedNetworkOptions& network = get_network().get_options();
  files.front().client->get_host().set_extra_latency(
      9 * (network.min_latency + network.max_latency) / 2);
  ClientNode& stopping_client = *files.back().client;
  proxy_->add_observer(match_write_replies(files.back()), [&](const ObservedMessage& message) {
    if (message.decode_body<WriteReply>().conflict) stopping_client.pause();
  });
  for (size_t index = 0; index < files.size(); ++index) {
    files[index].client->spawn_task(write_repeatedly(files[index], kRange, kTimeout, 0s,
                                                     cluster_->get_recorder(), counts.at(index)));
  }
  wait_until("a ticket", [&] { return stopping_client.get_process().is_paused(); });
  counts = {};
  run_for(1s);

  for (size_t index = 0; index + 1 < files.size(); ++index) {
    EXPECT_GE(counts.at(index).success_count, 2) << "client index " << index;
    EXPECT_EQ(counts.at(index).failure_count, 0) << "client index " << index;
  }
  EXPECT_TRUE(read_range(open_file()).ok());
}

// ClientNode overwrites each buffer on return, with bytes that the checker reports as corrupt.
TEST_F(ClientBehaviorTest, W14_ReusedBufferIsNeverStored) {
  start_cluster();
  get_network().get_options().buffer_size = 4 * kKiB;  // Calls fail with their payload half sent.
  constexpr ByteRange kLargeRange{100, 3 * kStripeSize};
  const ClientFile writer = open_file();
  const ClientFile reader = open_file();
  ResultCounts counts;
  for (const Duration timeout : {Duration(500us), Duration(3ms), Duration(100ms)}) {
    writer.client->spawn_task(
        write_repeatedly(writer, kLargeRange, timeout, 50ms, cluster_->get_recorder(), counts));
  }
  for (int step = 0; step < 200; ++step) {
    if (step % 20 == 0)
      get_simulator().get_random().draw_element(cluster_->get_servers()).restart();
    require_ok(read_range(reader, kLargeRange).status());
    run_for(20ms);
  }

  EXPECT_GT(counts.success_count, 0);
  EXPECT_GT(counts.failure_count, 0);
}

TEST_F(ClientBehaviorTest, WriteOverUnavailableStripeFailsAndKeepsOtherBytes) {
  options_.server_count = 6;
  start_cluster();
  const ClientFile file = open_file();
  const Mutation original = write_range(file, {0, 8 * kStripeSize});
  const std::array members{&find_member(0), &find_member(1)};
  for (ServerNode* member : members) member->kill();
  constexpr ByteRange kFailedRange{100, 8 * kStripeSize - 100};
  EXPECT_EQ(wait_for_result(start_write(file, kFailedRange, 3s)), ETIMEDOUT);
  for (ServerNode* member : members) member->start();

  EXPECT_TRUE(is_stored({original.tag, {0, kFailedRange.begin}}));
  EXPECT_TRUE(is_stored({original.tag, {kFailedRange.end, original.range.end}}));
}

TEST_F(ClientBehaviorTest, RecordsAcrossPageAndStripeBoundariesSurvivePowerLoss) {
  start_cluster();
  const ClientFile file = open_file();
  std::vector<Mutation> writes;
  for (const uint64_t size : {1, 47, 4'700, 47'008, 5 << 20}) {
    const uint64_t offset = (writes.size() + 1) * 4 * kStripeSize - 1;
    writes.push_back(write_range(file, {offset, offset + size}));
  }
  for (Node* node : cluster_->get_nodes()) node->lose_power();
  for (Node* node : cluster_->get_nodes()) node->start();

  for (const Mutation& write : writes) EXPECT_TRUE(is_stored(write));
}

}  // namespace
}  // namespace ldfs
