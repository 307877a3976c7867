#include "common/file_register.h"
#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class EncodedExtentTest : public StoreFixture {
 public:
  static constexpr uint64_t kSmallRecordSize = 1000;
  static constexpr uint64_t kFileSize = 100 * kSmallRecordSize;

  // Writes the file, its register, and then the first record again.
  void write_encoded_file() {
    options.max_page_extents = 8;
    open_store();
    write_file(kInode, kFileSize, kSmallRecordSize);
    write_file(kInode + 1, kSmallRecordSize);
    shadow_version = {1, ++last_index};
    append_extent(make_tombstone(make_register_inode(kInode, FileRegister::kShadow),
                                 encode_register_value(1), shadow_version));
    write_data(kInode, {0, kSmallRecordSize});
  }
  void free_payloads(bool includes_all_files) {
    ASSERT_TRUE(simulator.run_task(store->free_encoded_payloads(kGroup, includes_all_files)).ok());
  }
  void sync_and_reopen() {
    ASSERT_TRUE(simulator.run_task(store->sync()).ok());
    reopen_store();
  }
  void expect_only_new_payload() {
    EXPECT_EQ(store->get_live_bytes(kGroup), 2 * kSmallRecordSize);
    EXPECT_FALSE(store->has_damage(kGroup));
    EXPECT_EQ(simulator.run_task(store->count_file_bytes(kGroup, kInode, SIZE_MAX)).value(),
              kFileSize);
    const RangeContents contents = read_range(kGroup, kInode, {0, kFileSize});
    EXPECT_EQ(contents.file_size.size, kFileSize);
    ASSERT_EQ(contents.extents.size(), kFileSize / kSmallRecordSize);
    EXPECT_TRUE(has_expected_payload(contents.extents.front()));
    for (uint64_t index = 1; index < contents.extents.size(); ++index) {
      EXPECT_EQ(contents.extents[index].kind, ExtentKind::kEncoded);
      EXPECT_EQ(contents.extents[index].version, (Version{1, index + 1}));
    }
  }

  Version shadow_version;
};

TEST_F(EncodedExtentTest, OlderExtentsKeepTheirVersionsAndLoseTheirPayload) {
  write_encoded_file();
  free_payloads(/*includes_all_files=*/false);
  expect_only_new_payload();
  sync_and_reopen();
  expect_only_new_payload();
  delete_file(kInode);
  sync_and_reopen();
  EXPECT_EQ(store->get_live_bytes(kGroup), kSmallRecordSize);
}

TEST_F(EncodedExtentTest, PassOverAllFilesFindsARegisterFromBeforeTheRestart) {
  write_encoded_file();
  sync_and_reopen();
  free_payloads(/*includes_all_files=*/true);
  expect_only_new_payload();
}

TEST_F(EncodedExtentTest, InstalledEncodedExtentReplacesDataButNotTheReverse) {
  write_encoded_file();
  const ByteRange range = get_record_range(1, kSmallRecordSize);
  for (const Extent& extent : {Extent{kInode, range, {1, 2}, ExtentKind::kEncoded},
                               make_data_extent(kInode, range, {1, 2}),
                               Extent{kInode, range, {1, 2}, ExtentKind::kDamaged}}) {
    ASSERT_TRUE(simulator.run_task(store->install(kGroup, {extent}, 0)).ok());
    EXPECT_EQ(read_range(kGroup, kInode, range).extents.at(0).kind, ExtentKind::kEncoded);
  }
}

TEST_F(EncodedExtentTest, ShadowIsNeededUntilItsLastByteIsReplaced) {
  write_encoded_file();
  const auto needs_shadow = [&] {
    return simulator.run_task(store->has_extent_below(kGroup, kInode, shadow_version)).value();
  };
  write_file(kInode, kFileSize - 1, kSmallRecordSize);
  EXPECT_TRUE(needs_shadow());
  write_data(kInode, {kFileSize - 1, kFileSize});
  EXPECT_FALSE(needs_shadow());
}

}  // namespace
}  // namespace ldfs
