// Servers with several disks and shards.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class MultipleDiskTest : public Scenario {
 protected:
  MultipleDiskTest() { options_.topology = {.loop_count = 2, .disk_count = 2}; }

  static ByteRange get_stripe(uint64_t index) {
    return {index * kStripeSize, (index + 1) * kStripeSize};
  }

  // Returns the first `count` stripes of `file` whose groups satisfy `is_selected`.
  static std::vector<ByteRange> select_stripes(
      const ClusterMap& map, const ClientFile& file, size_t count,
      absl::FunctionRef<bool(const GroupEntry&)> is_selected) {
    std::vector<ByteRange> stripes;
    for (uint64_t index = 0; stripes.size() < count && index < 100 * count; ++index) {
      const GroupId group = locate_group(file.get_layout(), get_stripe(index).begin);
      if (is_selected(map.get_groups()[group])) stripes.push_back(get_stripe(index));
    }
    EXPECT_EQ(stripes.size(), count);
    return stripes;
  }

  static ServerId find_id(const ClusterMap& map, const std::string& name) {
    return std::ranges::find(map.get_servers(), name, &ServerEntry::name)->id;
  }
};

TEST_F(MultipleDiskTest, ClientHasOneConnectionToEachHost) {
  start_cluster();
  std::set<uint64_t> flow_ids;
  proxy_->add_observer({.type = MessageType::kWrite}, [&](const ObservedMessage& message) {
    flow_ids.insert(message.flow.get_id());
  });
  EXPECT_TRUE(is_stored(write_range(open_file(), {0, 24 * kStripeSize})));
  EXPECT_EQ(cluster_->load_map().get_servers().size(), 6);
  EXPECT_EQ(flow_ids.size(), 3);
}

TEST_F(MultipleDiskTest, FailedDiskFailsNoWriteAndKeepsTheConnection) {
  start_cluster();
  const ClientFile file = open_file();
  const ServerNode& host = cluster_->get_servers().front();
  std::vector<Mutation> writes;
  for (uint64_t index = 0; index < 200; ++index) {
    if (index == 50) host.get_disk(1).get_options().write_error_probability = 1;
    writes.push_back(start_write(file, get_stripe(index)));
    run_for(100us);
  }
  for (const Mutation& write : writes) ASSERT_EQ(wait_for_result(write), 0);
  EXPECT_EQ(host.get_metrics().failed_disk_count, 1);
  EXPECT_EQ(get_probe_count("client.former_primary_abandoned"), 0);

  const uint64_t written_bytes = host.get_metrics().written_bytes;
  write_range(file, {200 * kStripeSize, 224 * kStripeSize});
  EXPECT_GT(host.get_metrics().written_bytes, written_bytes);
  for (const Mutation& write : writes) {
    ASSERT_EQ(read_range(file, write.range).value(), make_content(write.tag, write.range));
  }
}

TEST_F(MultipleDiskTest, StalledDiskDoesNotBlockTheOtherDiskOfItsHost) {
  options_.manager.replicas = 1;
  options_.server.request_memory_bytes = 256 * kKiB;
  start_cluster();
  const ClientFile file = open_file();
  const ClusterMap map = cluster_->load_map();
  const auto select_on = [&](const std::string& name, size_t count) {
    return select_stripes(map, file, count, [&](const GroupEntry& group) {
      return group.members.front().server == find_id(map, name);
    });
  };
  // Raises the stripe bound, whose group may be on the disk that stalls.
  write_range(file, select_on("server-0.1", 100).back());
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  SimulatedDiskOptions& disk = cluster_->get_servers().front().get_disk(0).get_options();
  const SimulatedDiskOptions healthy_disk =
      std::exchange(disk, {.min_latency = 10s, .max_latency = 10s});

  std::vector<Mutation> stalled_writes;
  for (const ByteRange range : select_on("server-0", 100))
    stalled_writes.push_back(start_write(file, range));
  run_for(100ms);
  for (const ByteRange range : select_on("server-0.1", 20))
    ASSERT_EQ(wait_for_result(start_write(file, range, 1s)), 0);
  EXPECT_GT(get_probe_count("server.disk_memory_limit"), 0);
  disk = healthy_disk;
  for (const Mutation& write : stalled_writes) ASSERT_EQ(wait_for_result(write), 0);
}

TEST_F(MultipleDiskTest, ShardsCountFreeSpaceOnceAndOneCanTakeIt) {
  constexpr uint64_t kFileSystemBytes = 16 * kMiB;
  options_.topology = {.shard_count = 4};
  options_.server_count = options_.manager.replicas = 1;
  options_.server.store.capacity_bytes = 0;
  start_cluster();
  ServerNode& server = find_member(0);
  server.get_disk().get_options().capacity = kFileSystemBytes;
  server.restart();
  require_ok(cluster_->wait_until_healthy());
  run_for(3s);
  EXPECT_LE(server.get_metrics().capacity_bytes, kFileSystemBytes);
  const uint64_t available_bytes = server.get_metrics().available_bytes;
  EXPECT_GT(available_bytes, kFileSystemBytes * 3 / 4);

  const ClientFile file = open_file();
  const size_t stripe_count =
      available_bytes * 3 / 4 / kStripeSize;  // A fifth of each batch is padding.
  for (const ByteRange range :
       select_stripes(cluster_->load_map(), file, stripe_count,
                      [&](const GroupEntry& group) { return group.id == group_; })) {
    write_range(file, range);
  }
}

TEST_F(MultipleDiskTest, DiskThatLosesAShardIsRefilled) {
  start_cluster();
  const Mutation checkpoint = write_range(open_file(), {0, 24 * kStripeSize});
  ServerNode& server = cluster_->get_servers()[0];
  server.kill();
  for (const auto& [name, image] : SimulatedDisk::Directory(server.get_disk().get_files())) {
    if (name.starts_with(get_shard_name(1, 2))) server.get_disk().delete_file(name);
  }
  server.start();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(are_replicas_equal());
  cluster_->get_servers()[1].kill();
  EXPECT_TRUE(is_stored(checkpoint));
}

}  // namespace
}  // namespace ldfs
