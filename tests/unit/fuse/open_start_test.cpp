#include "fuse/compatibility/open_start.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>

#include "preload/announced_open.h"
#include "runtime/event_loop.h"

namespace ldfs {
namespace {

using preload::AnnouncedOpen;

constexpr const char* kPath = "file";

struct Stack {
  std::optional<TimePoint> read_start_time(const char* path = kPath) const {
    return read_announced_start_time(getpid(), reinterpret_cast<uintptr_t>(this),
                                     reinterpret_cast<uintptr_t>(path));
  }

  std::array<char, 256> inner_frames{};
  std::optional<AnnouncedOpen> announcement;
  std::array<char, preload::OpenAnnouncement::kMaxStackDistance> outer_frames{};
};

TEST(OpenStartTest, AnnouncementHasTimeOfMountsClock) {
  const auto loop = EventLoop::create().value();
  const Clock& clock = loop->get_runtime().clock;
  Stack stack;
  const TimePoint min_time = clock.now();
  stack.announcement.emplace(kPath);
  const TimePoint max_time = clock.now();
  EXPECT_GE(stack.read_start_time(), min_time);
  EXPECT_LE(stack.read_start_time(), max_time);
}

TEST(OpenStartTest, AnnouncementAppliesToOnePathUntilItsScopeEnds) {
  Stack stack;
  stack.announcement.emplace(kPath);
  EXPECT_EQ(stack.read_start_time("other"), std::nullopt);
  stack.announcement.reset();
  EXPECT_EQ(stack.read_start_time(), std::nullopt);
}

}  // namespace
}  // namespace ldfs
