#include <absl/synchronization/notification.h>
#include <fcntl.h>
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "common/local_file.h"
#include "runtime/io_ring.h"
#include "runtime/posix_disk.h"
#include "unit/temporary_directory.h"

namespace {

// If set, io_uring_submit() blocks until it is notified, as it does on a full device queue.
std::atomic<absl::Notification*> queue_has_space = nullptr;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap.
extern "C" int __real_io_uring_submit(io_uring* ring);
extern "C" int __wrap_io_uring_submit(io_uring* ring) {
  if (const absl::Notification* notification = queue_has_space) {
    EXPECT_TRUE(notification->WaitForNotificationWithTimeout(absl::Seconds(30)));
  }
  return __real_io_uring_submit(ring);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace ldfs {
namespace {

TEST(IoRingBlockingTest, LoopRunsWhileSubmissionBlocks) {
  const TemporaryDirectory directory(testing::TempDir());
  absl::Notification notification;
  const auto loop = EventLoop::create().value();
  const auto disk = open_posix_disk(*loop, directory.get_path()).value();
  const auto file = loop->run_task(disk->open_file("file", OpenMode::kCreateIfMissing)).value();
  queue_has_space = &notification;
  Timer timer(loop->get_runtime().clock);
  timer.start(100ms, [&] { notification.Notify(); });
  EXPECT_TRUE(loop->run_task(file->read(0, kBlockSize)).ok());
  queue_has_space = nullptr;
}

TEST(IoRingBlockingTest, RingRetainsLockOfDirectory) {
  const TemporaryDirectory directory(testing::TempDir());
  const auto loop = EventLoop::create().value();
  const bool uses_ring = IoRing::create(*loop).ok() && !is_on_tmpfs(directory.get_path());
  const auto disk = open_posix_disk(*loop, directory.get_path()).value();
  const FileDescriptor descriptor = open_local_file(directory.get_path(), O_RDONLY).value();
  struct flock lock{.l_type = F_WRLCK};
  ASSERT_EQ(fcntl(descriptor.get(), F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_type, uses_ring ? F_RDLCK : F_UNLCK);
}

TEST(IoRingBlockingTest, DiskOpensOnlyAfterPreviousRingHasEnded) {
  const TemporaryDirectory directory(testing::TempDir());
  const auto loop = EventLoop::create().value();
  FileDescriptor descriptor = open_local_file(directory.get_path(), O_RDONLY).value();
  struct flock lock{.l_type = F_RDLCK};
  ASSERT_EQ(fcntl(descriptor.get(), F_OFD_SETLK, &lock), 0);
  std::atomic<bool> has_ended = false;
  const std::jthread previous_ring([&] {
    std::this_thread::sleep_for(200ms);
    has_ended = true;
    descriptor = {};
  });
  EXPECT_TRUE(open_posix_disk(*loop, directory.get_path()).ok());
  EXPECT_TRUE(has_ended);
}

}  // namespace
}  // namespace ldfs
