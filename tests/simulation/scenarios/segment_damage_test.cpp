#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

enum class Damage : uint8_t { kDeleted, kTruncated, kFlippedBit, kBadBlock };

struct SegmentDamage : NamedVariant {
  Damage damage{};
  size_t member_index = 0;
  bool is_in_last_batch = false;
};

std::vector<SegmentDamage> list_segment_damages() {
  std::vector<SegmentDamage> variants;
  for (const auto& [damage, name] :
       {std::pair(Damage::kDeleted, "Deleted"), std::pair(Damage::kTruncated, "Truncated"),
        std::pair(Damage::kFlippedBit, "FlippedBit"), std::pair(Damage::kBadBlock, "BadBlock")}) {
    for (const size_t member_index : {0, 1}) {
      const std::string prefix = std::string(name) + (member_index == 0 ? "OnPrimary" : "OnBackup");
      variants.push_back({{prefix}, damage, member_index, false});
      variants.push_back({{prefix + "InLastBatch"}, damage, member_index, true});
    }
  }
  return variants;
}

// Returns whether some file of `disk` contains `payload`.
bool damage_payload(SimulatedDisk& disk, std::string_view payload, Damage damage) {
  for (const auto& [name, image] : SimulatedDisk::Directory(disk.get_files())) {
    const size_t offset = image->read(0, image->get_size()).view().find(payload);
    if (offset == std::string_view::npos) continue;
    switch (damage) {
      case Damage::kDeleted:
        disk.delete_file(name);
        break;
      case Damage::kTruncated:
        image->truncate(offset + payload.size() / 2);
        break;
      case Damage::kFlippedBit:
        image->flip_bit(offset + payload.size() / 2);
        break;
      case Damage::kBadBlock:
        image->add_bad_block(offset + payload.size() / 2);
        break;
    }
    return true;
  }
  return false;
}

using SegmentDamageTest = VariantScenario<SegmentDamage>;
LDFS_INSTANTIATE_VARIANTS(SegmentDamageTest, testing::ValuesIn(list_segment_damages()));

TEST_P(SegmentDamageTest, R12_DamagedSegmentIsRepaired) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& damaged = find_member(variant_.member_index);
  ServerNode& intact = find_member(1 - variant_.member_index);
  const ClientFile file = open_file();
  const Mutation v = write_range(file, kRange);
  if (!variant_.is_in_last_batch) {
    write_range(file, kNeighborRange);
    run_for(5 * options_.server.store.snapshot_interval);
  }
  damaged.kill();
  intact.kill();
  ASSERT_TRUE(damage_payload(damaged.get_disk(), make_content(v.tag, v.range), variant_.damage));
  damaged.start();
  intact.start();
  EXPECT_TRUE(is_stored(v));

  require_ok(cluster_->wait_until_healthy());
  require_ok(cluster_->scrub_servers().status());
  EXPECT_TRUE(are_replicas_equal());
  intact.kill();
  EXPECT_TRUE(is_stored(v));
}

using ScrubTest = RouteScenario;
LDFS_INSTANTIATE_ROUTES(ScrubTest);

TEST_P(ScrubTest, RepairThatCannotBeStoredIsNotCounted) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& damaged = find_member(1);
  ServerNode& intact = find_member(0);
  const ClientFile file = open_file();
  const Mutation write = write_range(file, kRange);
  write_range(file, {kStripeSize, kStripeSize + kMiB});
  run_for(5 * options_.server.store.snapshot_interval);
  damaged.kill();
  ASSERT_TRUE(damage_payload(damaged.get_disk(), make_content(write.tag, write.range),
                             Damage::kFlippedBit));
  // The stored data exceeds this capacity, so Store::install() fails with ENOSPC.
  damaged.get_options().store.capacity_bytes = kMiB;
  damaged.start();

  const Status status = cluster_->scrub_servers().status();
  EXPECT_EQ(get_errno(status), ENOSPC);
  EXPECT_THAT(get_message(status), testing::HasSubstr("cannot store a repaired extent"));
  EXPECT_EQ(get_probe_count("server.extent_repaired"), 0);
  EXPECT_TRUE(is_stored(write));

  damaged.get_options().store.capacity_bytes = options_.server.store.capacity_bytes;
  damaged.restart();
  require_ok(cluster_->wait_until_healthy());
  require_ok(cluster_->scrub_servers().status());
  EXPECT_EQ(get_probe_count("server.extent_repaired"), 1);
  EXPECT_TRUE(are_replicas_equal());
  intact.kill();
  EXPECT_TRUE(is_stored(write));
}

}  // namespace
}  // namespace ldfs
