#include "common/status.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace ldfs {
namespace {

// N945. Only the reference count orders the thread's reads before the deallocation, so
// ThreadSanitizer reports a race unless it sees that count.
TEST(StatusTest, LastCopyIsFreedAfterAnotherThreadHasReadItsOwn) {
  const std::string message = "the connection was closed by its peer";
  Status status = make_status(ECONNRESET, message);
  std::atomic<bool> is_released = false;
  std::string read_message;
  std::thread reader([&, copy = status]() mutable {
    read_message = get_message(add_context(copy, "call"));
    copy = OkStatus();
    is_released.store(true, std::memory_order_relaxed);
  });
  while (!is_released.load(std::memory_order_relaxed)) std::this_thread::yield();
  status = OkStatus();
  reader.join();
  EXPECT_EQ(read_message, "call: " + message);
}

}  // namespace
}  // namespace ldfs
