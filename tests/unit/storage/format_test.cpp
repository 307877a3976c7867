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

}  // namespace
}  // namespace ldfs
