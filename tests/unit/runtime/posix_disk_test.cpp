#include "runtime/posix_disk.h"

#include <random>

#include "runtime/future.h"
#include "unit/temporary_directory.h"

namespace ldfs {
namespace {

class PosixDiskTest : public testing::TestWithParam<std::tuple<bool, DiskBackend>> {
 protected:
  TemporaryDirectory directory_{std::get<bool>(GetParam()) ? "/dev/shm" : testing::TempDir()};
  std::string path_ = directory_.get_path() + "/server/data/";
  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
  std::unique_ptr<Disk> disk_ =
      open_posix_disk(*loop_, path_, std::get<DiskBackend>(GetParam())).value();
  std::shared_ptr<File> file_ =
      loop_->run_task(disk_->open_file("first", OpenMode::kCreateIfMissing)).value();
};

std::string get_test_name(const testing::TestParamInfo<PosixDiskTest::ParamType>& test) {
  constexpr std::array kBackendNames{"IoUring", "Threads", "ZeroCopy"};
  return std::string(std::get<bool>(test.param) ? "Tmpfs" : "Disk") +
         kBackendNames.at(static_cast<size_t>(std::get<DiskBackend>(test.param)));
}

INSTANTIATE_TEST_SUITE_P(, PosixDiskTest,
                         testing::Combine(testing::Bool(), testing::Values(DiskBackend::kIoUring,
                                                                           DiskBackend::kThreads,
                                                                           DiskBackend::kZeroCopy)),
                         get_test_name);

TEST_P(PosixDiskTest, ReadIsShortOnlyAtEndOfFile) {
  Buffer data = Buffer::allocate_aligned(5 * kBlockSize);
  std::ranges::fill(data.span(), 'x');
  ASSERT_EQ(loop_->run_task(file_->write(kBlockSize, data, Durability::kSynced)), OkStatus());
  ASSERT_EQ(loop_->run_task(file_->sync()), OkStatus());
  EXPECT_TRUE(loop_->run_task(file_->read(kBlockSize, kMiB)).value() == data);
  EXPECT_TRUE(loop_->run_task(file_->read(kMiB, kBlockSize)).value().empty());
}

TEST_P(PosixDiskTest, GathersUnalignedPartsOfGrowingSize) {
  for (const size_t size : {size_t{117}, size_t{5 * kMiB}, size_t{47'008}}) {
    std::string expected = "a" + std::string(size, 'b');
    const Buffer padding = get_block_padding(expected.size());
    const std::vector parts{Buffer::copy_from("a"), Buffer(), Buffer::copy_from(expected.substr(1)),
                            padding};
    expected.append(padding.size(), '\0');
    ASSERT_EQ(loop_->run_task(file_->write_gathered(0, parts, Durability::kSynced)), OkStatus());
    EXPECT_TRUE(loop_->run_task(file_->read(0, expected.size())).value().view() == expected);
  }
}

// Each entry has a header and a payload, as in a log. There are more than IOV_MAX parts.
TEST_P(PosixDiskTest, GathersAlignedAndMisalignedPayloads) {
  Buffer source = Buffer::allocate(kMiB);
  std::ranges::generate(source.span(), std::minstd_rand(1));
  std::string expected;
  std::vector<Buffer> parts;
  const ZeroCopyRule rule = disk_->get_zero_copy_rule().value_or(kSectorZeroCopyRule);
  for (size_t index = 0; index < 600; ++index) {
    const Buffer payload = source.slice(index * 1001, rule.min_part_size + index);
    const size_t gap_size = rule.get_gap_size(payload, expected.size());
    parts.push_back(source.slice(index, gap_size + (index % 10 == 0 ? 1 : 0)));
    expected += parts.back().view();
    expected += parts.emplace_back(payload).view();
  }
  expected += parts.emplace_back(get_block_padding(expected.size())).view();
  ASSERT_EQ(loop_->run_task(file_->write_gathered(kBlockSize, parts, Durability::kSynced)),
            OkStatus());
  EXPECT_TRUE(loop_->run_task(file_->read(kBlockSize, expected.size())).value().view() == expected);
}

TEST_P(PosixDiskTest, CompletesMoreTransfersThanTheQueueHolds) {
  constexpr size_t kBlockCount = 1000;
  std::string expected;
  std::vector<std::vector<Buffer>> parts(kBlockCount);
  std::vector<Task<Status>> writes;
  for (size_t index = 0; index < kBlockCount; ++index) {
    const std::string block(kBlockSize, static_cast<char>(index));
    parts[index] = {Buffer::copy_from(block)};
    writes.push_back(file_->write_gathered(expected.size(), parts[index], Durability::kUnsynced));
    expected += block;
  }
  EXPECT_EQ(loop_->run_task(wait_for_all(loop_->get_runtime().clock, std::move(writes))),
            std::vector<Status>(kBlockCount));
  EXPECT_TRUE(loop_->run_task(file_->read(0, expected.size())).value().view() == expected);
}

TEST_P(PosixDiskTest, AllocatesRenamesListsAndRemoves) {
  ASSERT_EQ(loop_->run_task(file_->allocate(2 * kMiB)), OkStatus());
  ASSERT_EQ(loop_->run_task(file_->truncate(kMiB)), OkStatus());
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

// A mount over the directory has the same effect.
TEST_P(PosixDiskTest, ListsItsOwnDirectoryAfterThePathHasChanged) {
  std::filesystem::rename(directory_.get_path() + "/server", directory_.get_path() + "/moved");
  std::filesystem::create_directories(path_);
  for (int count = 0; count < 2; ++count) {
    const auto files = loop_->run_task(disk_->list_files()).value();
    ASSERT_EQ(files.size(), 1);
    EXPECT_EQ(files[0].name, "first");
  }
}

TEST_P(PosixDiskTest, DirectoryStaysLockedUntilLastFileIsClosed) {
  disk_.reset();
  EXPECT_EQ(get_errno(open_posix_disk(*loop_, path_).status()), EBUSY);
  file_.reset();
  EXPECT_EQ(open_posix_disk(*loop_, path_).status(), OkStatus());
}

}  // namespace
}  // namespace ldfs
