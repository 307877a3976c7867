#include "runtime/io_ring.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "common/local_file.h"
#include "unit/temporary_directory.h"

namespace ldfs {
namespace {

// RWF_DSYNC has no visible effect, so RWF_APPEND shows that the flags reach the kernel.
TEST(IoRingTest, PassesFlagsOfWriteToKernel) {
  const TemporaryDirectory directory(testing::TempDir());
  const std::string path = directory.get_path() + "/file";
  const auto loop = EventLoop::create().value();
  const auto ring = IoRing::create(*loop);
  if (!ring.ok()) {
    const int error_number = get_errno(ring.status());
    ASSERT_TRUE(error_number == ENOSYS || error_number == EPERM || error_number == EINVAL)
        << ring.status();
    return;
  }
  const auto descriptor =
      std::make_shared<FileDescriptor>(open_local_file(path, O_WRONLY | O_CREAT).value());
  for (const char* text : {"ab", "cd"}) {
    EXPECT_EQ(loop->run_task((*ring)->run_transfer({.descriptor = descriptor,
                                                    .is_write = true,
                                                    .buffers = {Buffer::copy_from(text)},
                                                    .flags = RWF_DSYNC | RWF_APPEND})),
              2);
  }
  EXPECT_EQ(read_local_file(path).value(), "abcd");
}

}  // namespace
}  // namespace ldfs
