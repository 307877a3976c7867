#include "agent/preload_queue.h"

#include <gtest/gtest.h>

#include <cstring>
#include <memory>
#include <utility>
#include <vector>

#include "runtime/event_loop.h"

namespace ldfs {
namespace {

using Ranges = std::vector<std::pair<uint64_t, size_t>>;

// Records the offsets and lengths of its writes.
struct RecordingFile final : AgentFile {
  FileLayout layout{.inode = 7, .stripe_size = kDefaultStripeSize, .group_count = 16};
  Ranges written_ranges;
  uint64_t published_end_offset = 0;

  const FileLayout& get_layout() const override { return layout; }
  void finish_submissions(bool /*is_write*/) override {}
  std::shared_ptr<SplitCall> record_call_start(bool /*may_overlap*/) const override {
    return nullptr;
  }
  Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> /*ranges*/, IoOptions /*options*/,
                                     EarlyReply* /*early_reply*/) override {
    co_return make_error(EBADF, "write-only");
  }
  Task<Status> write_list(std::span<const IoRange> ranges, IoOptions options, SplitCall* /*call*/,
                          EarlyReply* /*early_reply*/) override {
    if (!options.is_caller_alive()) co_return make_error(ECANCELED, "the caller is dead");
    for (const IoRange& range : ranges)
      written_ranges.emplace_back(range.offset, range.bytes.size());
    co_return OkStatus();
  }
  Task<StatusOr<uint64_t>> append(std::string_view /*data*/, LivenessCheck /*check*/) override {
    co_return make_error(EBADF, "positional only");
  }
  Task<> publish_end_offset(uint64_t end_offset) override {
    published_end_offset = end_offset;
    co_return;
  }
};

struct PreloadQueueTest : testing::Test {
  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  std::vector<char> slot = std::vector<char>(preload::kSlotStride);
  preload::QueueControl& control = preload::get_queue_control(slot.data());
  PreloadQueue queue{loop->get_runtime().clock, slot.data()};
  std::shared_ptr<RecordingFile> file = std::make_shared<RecordingFile>();
  preload::QueueStep step{.inode = 7, .operation = preload::Operation::kWrite, .starts_call = 1};

  // Returns the errno of transfer 200.
  int64_t submit_transfer(preload::Submission submission) {
    control.submissions[200] = submission;
    step.submitted.set(200);
    const preload::QueueProgress progress =
        loop->run_task(queue.run_step(file, step, [] { return true; })).value();
    EXPECT_TRUE(progress.error_number != 0 || progress.completed == step.submitted);
    return progress.error_number;
  }

  int64_t write_list(const std::vector<preload::QueuedRange>& ranges) {
    std::memcpy(slot.data(), ranges.data(), std::span(ranges).size_bytes());
    return submit_transfer({.range_count = static_cast<uint32_t>(ranges.size())});
  }
};

TEST_F(PreloadQueueTest, ListPublishesItsHighestEndOffsetAndTheLayout) {
  EXPECT_EQ(write_list({{100, 7}, {20, 3}}), 0);
  EXPECT_EQ(file->written_ranges, (Ranges{{100, 7}, {20, 3}}));
  EXPECT_EQ(file->published_end_offset, 107U);
  EXPECT_EQ(control.layout.inode, 7U);
  EXPECT_EQ(control.layout.group_count, 16U);
}

TEST_F(PreloadQueueTest, TransferBeyondTheQueueWritesNothing) {
  EXPECT_EQ(write_list({{0, 1}, {10, preload::kQueueCapacity - 32}}), EINVAL);
  EXPECT_EQ(submit_transfer({.position = preload::kQueueCapacity - 8, .range_count = 1}), EINVAL);
  EXPECT_EQ(submit_transfer({.position = UINT32_MAX, .range_count = 1}), EINVAL);
  EXPECT_EQ(submit_transfer({.range_count = preload::kMaxQueuedRanges + 1}), EINVAL);
  EXPECT_EQ(submit_transfer({.range_count = 0}), EINVAL);
  EXPECT_TRUE(file->written_ranges.empty());
  EXPECT_EQ(write_list({{0, 1}, {10, preload::kQueueCapacity - 33}}), 0);
}

TEST_F(PreloadQueueTest, ConcurrentCallWithoutAnOwnerCountsAsDead) {
  step.kind = preload::CallKind::kConcurrent;
  EXPECT_EQ(write_list({{0, 1}}), ECANCELED);
  EXPECT_TRUE(file->written_ranges.empty());
}

TEST_F(PreloadQueueTest, LaterStepMustHaveTheInodeOfTheFirst) {
  EXPECT_EQ(write_list({{0, 1}}), 0);
  step.starts_call = 0;
  step.inode = file->layout.inode = 8;
  EXPECT_EQ(write_list({{1, 1}}), EINVAL);
}

}  // namespace
}  // namespace ldfs
