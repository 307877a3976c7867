#include "fuse/compatibility/cached_size.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <random>
#include <utility>

#include "preload/kernel_io.h"

namespace ldfs {
namespace {

constexpr HandleUse kWriter{.can_write = true};
constexpr HandleUse kAppender{.can_write = true, .appends = true};

class CachedSizeTest : public testing::Test {
 protected:
  // Returns the size in the reply to a SETATTR request.
  uint64_t adjust_size(uint64_t file_size) {
    const uint64_t size = size_.choose_changed_size(file_size, use_);
    size_.record_reply(size);
    return size;
  }

  FileUse use_;
  CachedSize size_{CachedSize::make_first_sentinel(12345)};
};

TEST_F(CachedSizeTest, SentinelSeparatesAppendsFromPositionalWrites) {
  size_.record_reply(100);
  EXPECT_FALSE(size_.needs_adjustment(use_));
  use_.add_handle(1, kWriter);
  EXPECT_EQ(size_.classify_write(100), WriteKind::kUnknown);
  ASSERT_TRUE(size_.needs_adjustment(use_));
  const uint64_t sentinel = adjust_size(100);
  EXPECT_GE(sentinel, preload::kMinSentinel);
  EXPECT_FALSE(size_.needs_adjustment(use_));
  EXPECT_EQ(size_.classify_write(100), WriteKind::kPositional);
  EXPECT_EQ(size_.classify_write(sentinel), WriteKind::kAppend);

  size_.record_write(sentinel + 10, 10);
  EXPECT_EQ(size_.classify_write(sentinel + 10), WriteKind::kAppend);
  EXPECT_EQ(size_.classify_write(sentinel + 9), WriteKind::kInvalid);
  EXPECT_FALSE(size_.needs_adjustment(use_));

  size_.record_reply(110);  // As for lseek(SEEK_END).
  EXPECT_EQ(size_.classify_write(110), WriteKind::kUnknown);
  EXPECT_TRUE(size_.needs_adjustment(use_));
}

TEST_F(CachedSizeTest, AppenderEndsTheSentinelUntilItsRelease) {
  use_.add_handle(1, kWriter);
  adjust_size(100);
  use_.add_handle(2, kAppender);
  ASSERT_TRUE(size_.needs_adjustment(use_));
  EXPECT_EQ(adjust_size(100), 100);
  EXPECT_FALSE(size_.may_exceed(100));
  EXPECT_FALSE(size_.needs_adjustment(use_));
  EXPECT_TRUE(use_.remove_handle(2));
  EXPECT_TRUE(size_.needs_adjustment(use_));
}

TEST_F(CachedSizeTest, SizeLimitEndsTheSentinelAlsoAfterItsRelease) {
  use_.add_handle(1, kWriter);
  EXPECT_FALSE(use_.should_use_sentinel(preload::kMinSentinel));
  use_.add_handle(2, {.can_write = true, .has_size_limit = true});
  use_.remove_handle(2);
  EXPECT_EQ(adjust_size(100), 100);
}

TEST_F(CachedSizeTest, SentinelOfAReaderHasTheLowBitsOfTheFileSize) {
  use_.add_handle(1, {.can_read = true});
  EXPECT_EQ(adjust_size(100), 100);
  use_.request_sentinel();
  const uint64_t sentinel = adjust_size(100);
  EXPECT_EQ(static_cast<uint32_t>(sentinel), 100);
  size_.set_file_size(50);
  ASSERT_TRUE(size_.needs_adjustment(use_));
  const uint64_t next_sentinel = adjust_size(50);
  EXPECT_GT(next_sentinel, sentinel);
  EXPECT_EQ(static_cast<uint32_t>(next_sentinel), 50);
  use_.add_handle(2, kWriter);
  EXPECT_LT(static_cast<int32_t>(adjust_size(50)), 0);
}

TEST_F(CachedSizeTest, ReplyDuringANotificationMayUndoIt) {
  size_.record_reply(10);
  const uint64_t reply_count = size_.start_notification(20);
  size_.record_reply(15);
  size_.finish_notification(20, reply_count);
  EXPECT_FALSE(size_.is_at_least(20));
  size_.finish_notification(20, size_.start_notification(20));
  EXPECT_TRUE(size_.is_at_least(20));
}

// A model of the kernel's size, with a notification that takes effect at any later step.
class CachedSizeModelTest : public CachedSizeTest, public testing::WithParamInterface<bool> {
 protected:
  void run_step(uint64_t action, uint64_t value) {
    if (action < 2) {  // A reply that the kernel takes or discards.
      size_.record_reply(value);
      if (action == 0) kernel_size_ = value;
    } else if (action == 2) {
      kernel_size_ = adjust_size(value);
    } else if (action < 5) {  // A positional write, or an append.
      const uint64_t end = (action == 3 ? value : kernel_size_) + 5;
      size_.record_write(end, 5);
      kernel_size_ = std::max(kernel_size_, end);
    } else if (!notification_) {
      notification_ = {value, size_.start_notification(value)};
    } else {
      const auto [size, reply_count] = *std::exchange(notification_, std::nullopt);
      kernel_size_ = std::max(kernel_size_, size);
      size_.finish_notification(size, reply_count);
    }
  }

  uint64_t kernel_size_ = 0;
  std::optional<std::pair<uint64_t, uint64_t>> notification_;
};

TEST_P(CachedSizeModelTest, NoAppendPassesForAPositionalWrite) {
  use_.add_handle(1, GetParam() ? kAppender : kWriter);
  size_.record_reply(0);
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): tests are seeded.
  for (int step = 0; step < 100'000; ++step) {
    const uint64_t action = random() % 6;
    run_step(action, random() % 1000);
    const WriteKind kind = size_.classify_write(kernel_size_);
    ASSERT_TRUE(kind == WriteKind::kAppend || kind == WriteKind::kUnknown) << step;
    ASSERT_FALSE(size_.is_at_least(kernel_size_ + 1)) << step;
    ASSERT_TRUE(kernel_size_ == 0 || size_.may_exceed(kernel_size_ - 1)) << step;
  }
}

INSTANTIATE_TEST_SUITE_P(HasAppender, CachedSizeModelTest, testing::Bool());

}  // namespace
}  // namespace ldfs
