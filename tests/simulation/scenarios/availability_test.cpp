// What keeps working without managers or servers.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class AvailabilityTest : public Scenario {
 protected:
  // Has a stripe in every group.
  static constexpr ByteRange kCheckpointRange{0, 16 * kStripeSize};
};

TEST_F(AvailabilityTest, OpenFilesWorkWithAllManagersDown) {
  options_.manager_count = 3;
  start_cluster();
  const ClientFile writer = open_file();
  const ClientFile reader = open_file();
  for (ManagerNode& manager : cluster_->get_managers()) manager.lose_power();
  run_for(20min);
  for (const NetworkFlow& flow : writer.client->get_host().list_flows()) flow.reset();

  const Mutation write = write_range(writer, kCheckpointRange);
  EXPECT_EQ(read_range(reader, write.range).value(), make_content(write.tag, write.range));
  EXPECT_EQ(wait_for_result(start_truncate(writer, 47, kTimeout)), 0);
  EXPECT_EQ(get_simulator().run_task(reader.client->get_size(reader, kTimeout)).value(), 47);
}

TEST_F(AvailabilityTest, PoweredOffManagerDelaysRegistrationByOneShortTimeout) {
  options_.manager_count = 3;
  start_cluster();
  std::deque<ManagerNode>& managers = cluster_->get_managers();
  managers[0].lose_power();
  for (const Duration outage : {40s, 45s, 50s}) {
    for (const size_t index : {1, 2}) managers[index].kill();
    for (ServerNode& server : cluster_->get_servers()) server.restart();
    run_for(outage);
    for (const size_t index : {1, 2}) managers[index].start();
    ASSERT_EQ(cluster_->wait_for_status(
                  [](const ClusterStatus& status) {
                    return std::ranges::count(status.servers, ServerState::kUp,
                                              &ServerStatus::state) == 3;
                  },
                  8s),
              OkStatus());
  }
}

TEST_F(AvailabilityTest, RestoreWorksAndRedundancyReturnsWithOneServerGone) {
  options_.server_count = 4;
  start_cluster();
  const Mutation checkpoint = write_range(open_file(), kCheckpointRange);
  ServerNode& backup = find_member(1);
  find_member(0).lose_power();
  EXPECT_TRUE(is_stored(checkpoint));

  require_ok(cluster_->wait_for_status(
      [](const ClusterStatus& status) { return status.health == Health::kOk; }));
  backup.lose_power();
  EXPECT_TRUE(is_stored(checkpoint));
}

TEST_F(AvailabilityTest, RestoreWorksWithoutSpareAndAfterLossOfTheSurvivor) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& absent = find_member(0);
  ServerNode& remaining_member = find_member(1);
  const ClientFile file = open_file();
  const Mutation checkpoint = write_range(file, kCheckpointRange);
  run_for(10ms);
  absent.lose_power();
  EXPECT_TRUE(is_stored(checkpoint));
  EXPECT_FALSE(load_group().is_writable());
  EXPECT_EQ(wait_for_result(start_write(file, kRange, 5s)), ETIMEDOUT);

  remaining_member.kill();
  remaining_member.get_disk().wipe();
  remaining_member.start();
  run_for(5s);
  absent.start();
  EXPECT_TRUE(is_stored(checkpoint));
  EXPECT_TRUE(is_stored(write_range(file)));
}

}  // namespace
}  // namespace ldfs
