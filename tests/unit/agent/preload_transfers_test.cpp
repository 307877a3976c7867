#include "agent/preload_transfers.h"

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
  FileLayout layout{.stripe_size = kDefaultStripeSize};
  Ranges written_ranges;
  uint64_t published_end_offset = 0;

  const FileLayout& get_layout() const override { return layout; }
  std::shared_ptr<CallStart> record_call_start() const override { return nullptr; }
  Task<StatusOr<size_t>> read(std::span<char> /*destination*/, uint64_t /*offset*/,
                              std::vector<DeferredCopy>* /*deferred_copies*/) override {
    co_return make_error(EBADF, "write-only");
  }
  Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> /*ranges*/,
                                     IoOptions /*options*/) override {
    co_return make_error(EBADF, "write-only");
  }
  Task<Status> write_list(std::span<const IoRange> ranges, IoOptions /*options*/) override {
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

struct PreloadTransfersTest : testing::Test {
  std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  std::shared_ptr<std::vector<char>> slot =
      std::make_shared<std::vector<char>>(preload::kSlotStride);
  PreloadRegion region{loop->get_runtime().clock, {slot, slot->data()}};
  RecordingFile file;

  StatusOr<TransferOutcome> write_slot(preload::Transfer transfer) {
    transfer.operation = preload::Operation::kWrite;
    return loop->run_task(run_transfer(region, file, transfer, [] { return true; }));
  }

  StatusOr<TransferOutcome> write_list(const std::vector<preload::ListRange>& ranges) {
    std::memcpy(slot->data(), ranges.data(), std::span(ranges).size_bytes());
    return write_slot({.range_count = ranges.size()});
  }
};

TEST_F(PreloadTransfersTest, RangeBeyondTheSlotEndsAtAStripeBoundary) {
  const auto outcome = write_slot({.offset = 5, .remaining_length = 3 * preload::kSlotSize});
  EXPECT_EQ(outcome.value().result, (preload::kSlotSize - 5) | preload::kIsIncomplete);
  EXPECT_EQ(file.written_ranges, (Ranges{{5, preload::kSlotSize - 5}}));
  EXPECT_EQ(file.published_end_offset, preload::kSlotSize);
}

TEST_F(PreloadTransfersTest, ListPublishesItsHighestEndOffset) {
  EXPECT_EQ(write_list({{100, 7}, {900, 0}, {20, 3}}).value().result, 10U);
  EXPECT_EQ(file.written_ranges, (Ranges{{100, 7}, {900, 0}, {20, 3}}));
  EXPECT_EQ(file.published_end_offset, 107U);
}

TEST_F(PreloadTransfersTest, ListBeyondTheSlotWritesNothing) {
  EXPECT_EQ(get_errno(write_list({{0, 1}, {10, preload::kSlotSize - 32}}).status()), EINVAL);
  EXPECT_TRUE(file.written_ranges.empty());
}

}  // namespace
}  // namespace ldfs
