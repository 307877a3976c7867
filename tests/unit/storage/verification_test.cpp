#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class VerificationTest : public StoreFixture {
 protected:
  VerificationTest() { open_store(); }
};

TEST_F(VerificationTest, RewritesAllMetadataFromMemory) {
  write_file(kInode, kMiB);
  sync_store();
  for (const char* kind : {".index", "checkpoint-", "identity"}) {
    for (const std::string& name : list_files(kind)) {
      FileImage& image = *disk.get_files().at(name);
      for (uint64_t offset = 24; offset < image.get_size(); offset += 8) image.flip_bit(offset);
    }
  }
  EXPECT_GT(get_checked_value(simulator.run_task(store->verify_metadata(kGroup))), 0);
  scan_group(kGroup);
  ASSERT_TRUE(simulator.run_task(store->sync_repairs()).ok());
  reopen_store();
  EXPECT_TRUE(has_full_coverage());
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), kMiB);
}

TEST_F(VerificationTest, FindsNoDamageDuringSnapshots) {
  TaskGroup syncs;
  for (uint64_t number = 0; number < 200; ++number) {
    write_data(kInode, get_record_range(number));
    const Future<StatusOr<uint64_t>> result(process.get_clock());
    syncs.spawn(forward_result(store->verify_metadata(kGroup), result));
    simulator.run_for(number * 25us);
    sync_store();
    const auto await_result = [](Future<StatusOr<uint64_t>> future) -> Task<uint64_t> {
      co_return get_checked_value(co_await future);
    };
    ASSERT_EQ(simulator.run_task(await_result(result)), 0);
  }
}

TEST_F(VerificationTest, ScanPageBoundsTheLengthOfLostExtents) {
  std::vector<Extent> extents;
  for (uint64_t index = 1; index <= 100; ++index) {
    extents.push_back({kInode, get_record_range(index, kMiB), {1, index}, ExtentKind::kDamaged});
  }
  ASSERT_TRUE(install_extents(kGroup, extents).ok());
  const auto page = simulator.run_task(store->scan(kGroup, get_all_versions(), {}, 4 * kMiB));
  EXPECT_EQ(get_checked_value(page).extents.size(), 4);
}

TEST_F(VerificationTest, IdleDiskThatFailsOnlyWritesIsReported) {
  write_file(kInode, kMiB);
  simulator.run_for(1min);
  disk.get_options().error_number = EIO;
  disk.get_options().write_error_probability = 1;
  simulator.run_for(15s);
  EXPECT_EQ(get_errno(failure), EIO);
}

}  // namespace
}  // namespace ldfs
