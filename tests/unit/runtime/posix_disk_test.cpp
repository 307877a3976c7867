#include "runtime/posix_disk.h"

#include "unit/temporary_directory.h"

namespace ldfs {
namespace {

class PosixDiskTest : public testing::TestWithParam<bool> {
 protected:
  TemporaryDirectory directory_{GetParam() ? "/dev/shm" : testing::TempDir()};
  std::string path_ = directory_.get_path() + "/server/data/";
  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
  std::unique_ptr<Disk> disk_ = open_posix_disk(*loop_, path_).value();
  std::shared_ptr<File> file_ =
      loop_->run_task(disk_->open_file("first", OpenMode::kCreateIfMissing)).value();
};

INSTANTIATE_TEST_SUITE_P(, PosixDiskTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Tmpfs" : "Disk"; });

TEST_P(PosixDiskTest, ReadIsShortOnlyAtEndOfFile) {
  Buffer data = Buffer::allocate_aligned(5 * kBlockSize);
  std::ranges::fill(data.span(), 'x');
  ASSERT_EQ(loop_->run_task(file_->write(kBlockSize, data, Durability::kSynced)), OkStatus());
  ASSERT_EQ(loop_->run_task(file_->sync()), OkStatus());
  EXPECT_TRUE(loop_->run_task(file_->read(kBlockSize, kMiB)).value() == data);
  EXPECT_TRUE(loop_->run_task(file_->read(kMiB, kBlockSize)).value().empty());
}

TEST_P(PosixDiskTest, AllocatesRenamesListsAndRemoves) {
  ASSERT_EQ(loop_->run_task(file_->allocate(kMiB)), OkStatus());
  ASSERT_EQ(loop_->run_task(disk_->rename_file("first", "second")), OkStatus());
  ASSERT_EQ(loop_->run_task(disk_->sync_directory()), OkStatus());
  std::filesystem::create_directory(path_ + "lost+found");
  const auto files = loop_->run_task(disk_->list_files()).value();
  ASSERT_EQ(files.size(), 1);
  EXPECT_EQ(files[0].name, "second");
  EXPECT_EQ(files[0].size, kMiB);
  ASSERT_EQ(loop_->run_task(disk_->remove_file("second")), OkStatus());
  const auto reopened = loop_->run_task(disk_->open_file("second", OpenMode::kExisting));
  EXPECT_EQ(get_errno(reopened.status()), ENOENT);
  EXPECT_GT(loop_->run_task(disk_->get_free_bytes()).value(), 0);
}

TEST_P(PosixDiskTest, DirectoryStaysLockedUntilLastFileIsClosed) {
  disk_.reset();
  EXPECT_EQ(get_errno(open_posix_disk(*loop_, path_).status()), EBUSY);
  file_.reset();
  EXPECT_EQ(open_posix_disk(*loop_, path_).status(), OkStatus());
}

}  // namespace
}  // namespace ldfs
