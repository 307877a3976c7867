#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class FileUsageTest : public StoreFixture {
 public:
  // Applies all pages of the changes since the last call to `reported_bytes`. Returns their count.
  size_t collect_changes() {
    size_t count = 0;
    for (std::optional<InodeId> inode = 0; inode;) {
      const ChangedFiles page = get_checked_value(
          simulator.run_task(store->list_changed_files(kGroup, min_version, *inode, 7)));
      for (const FileBytes& file : page.files) reported_bytes[file.inode] = file.byte_count;
      count += page.files.size();
      inode = page.next_inode;
    }
    min_version = {1, last_index + 1};
    return count;
  }

  Version min_version;
  std::map<InodeId, uint64_t> reported_bytes;
};

TEST_F(FileUsageTest, ChangesAddUpToTheContents) {
  constexpr uint64_t kFileSize = 2000;
  options.max_page_extents = 8;
  open_store();
  const auto draw = [&](uint64_t count) {
    return simulator.get_random().generate_uint64() % count;
  };
  std::map<InodeId, std::vector<bool>> files;
  for (int round = 0; round < 200; ++round) {
    for (uint64_t count = draw(30); count > 0; --count) {
      const InodeId inode = 1 + (draw(2) == 0 ? draw(3) * 20 : draw(60));
      const uint64_t offset = draw(kFileSize - 20);
      const bool is_write = draw(20) != 0;
      const uint64_t end = is_write ? offset + 1 + draw(20) : kFileSize;
      std::vector<bool>& file = files.try_emplace(inode, kFileSize).first->second;
      for (uint64_t index = offset; index < end; ++index) file[index] = is_write;
      const Version version{1, ++last_index};
      append_extent(is_write ? make_data_extent(inode, {offset, end}, version)
                             : make_tombstone(inode, offset, version));
    }
    commit_all();
    if (draw(2) == 0) ASSERT_TRUE(simulator.run_task(store->sync()).ok());
    if (draw(10) == 0) {
      ASSERT_TRUE(simulator.run_task(store->sync()).ok());
      reopen_store();
    }
    if (draw(2) == 0) continue;
    collect_changes();
    for (const auto& [inode, file] : files)
      ASSERT_EQ(reported_bytes[inode], std::ranges::count(file, true)) << round << " " << inode;
  }
}

TEST_F(FileUsageTest, LoadsOnlyThePagesAtTheEndsOfAChangedFile) {
  options.max_page_extents = 16;
  open_store();
  for (InodeId inode = 100; inode < 3000; ++inode) append_data(inode, {0, 8});
  for (uint64_t index = 0; index < 3000; ++index) append_data(kInode, get_record_range(index, 8));
  commit_all();
  EXPECT_EQ(collect_changes(), 2901);
  const uint64_t all_page_bytes = store->get_page_memory_bytes();
  write_data(kInode, {kMiB, kMiB + 1});
  ASSERT_TRUE(simulator.run_task(store->sync()).ok());
  reopen_store();
  EXPECT_EQ(collect_changes(), 1);
  EXPECT_EQ(reported_bytes[kInode], 24'001);
  EXPECT_LT(store->get_page_memory_bytes(), all_page_bytes / 50);
}

TEST_F(FileUsageTest, CountIsAnUpperBoundWhileManyPagesAreDirty) {
  options.max_page_extents = 16;
  open_store();
  for (uint64_t index = 0; index < 300; ++index)
    append_data(kInode, get_record_range(2 * index, 8));
  commit_all();
  EXPECT_EQ(store->find_file_bytes(kGroup, kInode, 2), kMaxFileSize);
  ASSERT_TRUE(simulator.run_task(store->sync()).ok());
  EXPECT_EQ(store->find_file_bytes(kGroup, kInode, 2), 2400);
}

}  // namespace
}  // namespace ldfs
