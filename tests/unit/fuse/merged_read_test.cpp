#include "fuse/merged_read.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <array>

#include "runtime/future.h"
#include "simulator/simulator.h"

namespace ldfs {
namespace {

class MergedReadTest : public testing::Test {
 protected:
  using Results = std::vector<std::optional<uint64_t>>;
  static constexpr size_t kMemberCount = 3;
  static constexpr uint64_t kRecordSize = 100;

  // The members join in descending order of their offsets.
  void start_members() {
    const auto read = std::make_shared<MergedRead>(clock_);
    for (size_t index = kMemberCount; index-- > 0;) tasks_[index].spawn(run_member(read, index));
  }

  Task<> run_member(std::shared_ptr<MergedRead> read, size_t index) {
    const IoRange range{index * kRecordSize, record_};
    EarlyReply reply{[this] { ++sent_reply_count_; }};
    const auto function = [this](std::span<const IoRange> ranges, EarlyReply* early_reply) {
      return read_list(ranges, early_reply);
    };
    results_.push_back(co_await read->read_ranges({&range, 1}, &reply, function));
    EXPECT_EQ(reply.send_time.has_value(), sent_reply_count_ > 0);
  }

  Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> ranges, EarlyReply* early_reply) {
    for (const IoRange& range : ranges) offsets_.push_back(range.offset);
    early_reply_ = early_reply;
    const absl::Cleanup end_list = [this] { early_reply_ = nullptr; };
    co_return co_await list_result_;
  }

  void finish_list(StatusOr<uint64_t> result) {
    list_result_.set_value(std::move(result));
    simulator_.run_for(1ms);
  }

  Simulator simulator_{1};
  Clock& clock_ = simulator_.add_process("mount").get_clock();
  std::string record_ = std::string(kRecordSize, 'x');
  Future<StatusOr<uint64_t>> list_result_{clock_};
  std::vector<uint64_t> offsets_;
  EarlyReply* early_reply_ = nullptr;  // Set while the list runs.
  size_t sent_reply_count_ = 0;
  Results results_;  // In the order of joining.
  std::array<TaskGroup, kMemberCount> tasks_;
};

TEST_F(MergedReadTest, OneEarlyReplyAnswersAllMembers) {
  start_members();
  simulator_.run_for(1ms);
  EXPECT_EQ(offsets_, (std::vector<uint64_t>{0, 100, 200}));
  early_reply_->send();
  early_reply_->send_time = clock_.now();
  finish_list(kMaxFileSize);
  EXPECT_EQ(sent_reply_count_, kMemberCount);
  EXPECT_EQ(results_, Results(kMemberCount, kMaxFileSize));
}

TEST_F(MergedReadTest, EndOfFileCutsOnlyTheMembersThatReachIt) {
  start_members();
  finish_list(150);
  EXPECT_EQ(results_, (Results{150, 150, kMaxFileSize}));
}

TEST_F(MergedReadTest, ShortListOfOverlappingRangesLeavesEachMemberWithoutResult) {
  record_.resize(kRecordSize + 1);
  start_members();
  finish_list(150);
  EXPECT_EQ(results_, Results(kMemberCount));
}

TEST_F(MergedReadTest, FailureLeavesEachMemberWithoutResult) {
  start_members();
  finish_list(make_error(EIO, "all copies are lost"));
  EXPECT_EQ(results_, Results(kMemberCount));
}

TEST_F(MergedReadTest, CancelledMemberEndsTheListAtOnce) {
  start_members();
  simulator_.run_for(1ms);
  tasks_[1].cancel_all();
  EXPECT_EQ(early_reply_, nullptr);
  tasks_[2].cancel_all();
  simulator_.run_for(1ms);
  EXPECT_EQ(results_, Results(1));
}

TEST_F(MergedReadTest, MemberThatLeavesBeforeTheStartIsOmitted) {
  start_members();
  tasks_[2].cancel_all();
  finish_list(kMaxFileSize);
  EXPECT_EQ(offsets_, (std::vector<uint64_t>{0, 100}));
  EXPECT_EQ(results_, Results(2, kMaxFileSize));
}

}  // namespace
}  // namespace ldfs
