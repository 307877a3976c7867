#include <absl/strings/escaping.h>

#include <fstream>

#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

using FormatTest = StoreFixture;

// Each line is one block: file name, file size, offset, and hexadecimal bytes up to the last that
// is not zero. Never regenerate the fixture: it stands for the disks of existing installations.
DiskSnapshot load_fixture() {
  DiskSnapshot snapshot;
  std::ifstream input(LDFS_FORMAT_FIXTURE);
  std::string name;
  uint64_t size = 0;
  uint64_t offset = 0;
  for (std::string digits; input >> name >> size >> offset >> digits;) {
    std::string block = absl::HexStringToBytes(digits);
    block.resize(kBlockSize);
    snapshot[name].extend(size);
    snapshot[name].write(offset, block, Durability::kSynced);
  }
  return snapshot;
}

TEST_F(FormatTest, OpensVersion1) {
  disk.restore_snapshot(load_fixture());
  open_store();
  EXPECT_EQ(store->get_map_revision(), 9);
  EXPECT_EQ(store->get_coverage(kGroup), (VersionSet{{{{1, 0}, {1, 4}}}}));
  EXPECT_EQ(count_intact_bytes(kInode, {0, 100}), 30);
  EXPECT_EQ(read_range(kGroup, kInode, {0, 1}).file_size.newest_tombstone, (Version{1, 2}));
  EXPECT_EQ(store->find_applied(kGroup, {{1, 1}, 3}), (Version{1, 3}));
  EXPECT_TRUE(has_expected_payload(store->list_pending(kGroup).at(0)->extent));
}

TEST_F(FormatTest, UpgradeSurvivesPowerLossAndMarksEveryRootFile) {
  for (Duration delay{}; delay < 5ms; delay += 20us) {
    lose_power();
    disk.restore_snapshot(load_fixture());
    {
      TaskGroup opening;
      opening.spawn(forward_result(start_opening(),
                                   Future<StatusOr<std::unique_ptr<Store>>>(process.get_clock())));
      simulator.run_for(delay);
      lose_power();
    }
    open_store();
    ASSERT_EQ(count_intact_bytes(kInode, {0, 100}), 30);
    for (const auto& [name, image] : disk.get_files()) {
      if (name.starts_with("segment-")) continue;
      ASSERT_EQ(image->read(0, kBlockSize).view().substr(0, 9), "ldfsdisk\5") << name;
    }
  }
}

TEST_F(FormatTest, ListMergesIntoPageOfVersion1) {
  disk.restore_snapshot(load_fixture());
  open_store();
  wait_until_durable(
      append_extent(make_list_extent(kInode, make_strided_list({200, 205}, 10, 8), {2, 1})));
  store->commit(kGroup, {2, 1});
  simulator.run_for(5s);
  reopen_store();
  EXPECT_EQ(count_intact_bytes(kInode, {0, 300}), 30 + 40);
}

}  // namespace
}  // namespace ldfs
