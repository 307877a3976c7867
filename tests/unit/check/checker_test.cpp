// Hand-built histories: one that breaks each promise, and the nearest one that does not.
#include "check/checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "check/log_content.h"
#include "check/race_check.h"

namespace ldfs::check {
namespace {

using enum ViolationKind;
using Times = Interval<int>;

constexpr uint32_t kStripeSize = 1000;
constexpr uint64_t kHole = 0;
constexpr uint64_t kA = 1;
constexpr uint64_t kB = 2;
constexpr uint64_t kC = 3;

// The bytes of the write `tag`, or zeros, up to the offset `end`.
struct Fragment {
  uint64_t tag = kHole;
  uint64_t end = 0;
};

std::string make_bytes(uint64_t offset, const std::vector<Fragment>& fragments) {
  std::string bytes;
  for (const auto& [tag, end] : fragments) {
    const size_t index = bytes.size();
    bytes.resize(end - offset);
    if (tag != kHole) fill_content(tag, offset + index, std::span(bytes).subspan(index));
  }
  return bytes;
}

class CheckerTest : public testing::Test {
 protected:
  Operation& add_call(OperationKind kind, Times times, int error = 0) {
    return history_.operations.emplace_back(Operation{.kind = kind,
                                                      .inode = 1,
                                                      .start = times.begin * 1s,
                                                      .end = times.end * 1s,
                                                      .error = error});
  }

  Operation& add_write(Times times, uint64_t tag, ByteRange range, int error = 0) {
    Operation& write = add_call(OperationKind::kWrite, times, error);
    write.tag = tag;
    write.range = range;
    return write;
  }

  Operation& add_read(Times times, ByteRange range, const std::vector<Fragment>& fragments) {
    Operation& read = add_call(OperationKind::kRead, times);
    read.range = range;
    read.content = summarize_content(range.begin, make_bytes(range.begin, fragments));
    return read;
  }

  void add_truncate(Times times, uint64_t size, int error = 0) {
    add_call(OperationKind::kTruncate, times, error).size = size;
  }

  void add_size(Times times, uint64_t size) {
    add_call(OperationKind::kGetSize, times).size = size;
  }

  std::string get_report() const { return describe_violations(check_history(history_, options_)); }

  // Expects that the last call, and only it, causes a violation. Then removes that call.
  void expect_violation(ViolationKind expected) {
    EXPECT_THAT(check_history(history_, options_),
                testing::ElementsAre(testing::Field(&Violation::kind, expected)))
        << "expected " << get_violation_name(expected) << ", got:\n"
        << get_report();
    history_.operations.pop_back();
    EXPECT_EQ(get_report(), "");
  }

  History history_{.stripe_sizes = {{1, kStripeSize}, {2, kStripeSize}}};
  CheckOptions options_;
};

TEST_F(CheckerTest, P1AcknowledgedBytesMustNotBeMissing) {
  add_write({1, 2}, kA, {0, 2500});
  add_read({3, 4}, {0, 2500}, {{kA, 1000}, {kHole, 2000}, {kA, 2500}});
  expect_violation(kLostWrite);
  add_read({3, 4}, {0, 2500}, {{kA, 2000}});
  expect_violation(kLostWrite);
  add_size({3, 4}, 2000);
  expect_violation(kLostWrite);
}

TEST_F(CheckerTest, P1EveryFlippedBitIsDetected) {
  add_write({1, 2}, kA, {3, 43});
  for (size_t bit = 0; bit < 320; ++bit) {
    std::string bytes = make_bytes(3, {{kA, 43}});
    bytes[bit / 8] ^= 1 << (bit % 8);
    add_read({3, 4}, {3, 43}, {}).content = summarize_content(3, bytes);
    expect_violation(kCorruptData);
  }
}

TEST_F(CheckerTest, P2WriteMustStayInItsRange) {
  add_truncate({0, 0}, 200);
  add_write({1, 2}, kA, {0, 100}, ETIMEDOUT);
  add_read({3, 4}, {0, 200}, {{kA, 101}, {kHole, 200}});
  expect_violation(kOutOfRange);
}

TEST_F(CheckerTest, P2PageReadModifyWriteIsDetected) {
  add_write({1, 2}, kA, {0, 200});
  add_write({3, 6}, kB, {0, 100});
  add_write({4, 5}, kC, {100, 200});
  add_read({7, 8}, {0, 200}, {{kB, 100}, {kA, 200}});
  expect_violation(kStaleRead);
}

TEST_F(CheckerTest, P2BytesMustNotComeFromAnotherFile) {
  add_write({1, 2}, kA, {0, 100}).inode = 2;
  add_truncate({3, 4}, 100);
  add_read({5, 6}, {0, 100}, {{kA, 100}});
  expect_violation(kForeignData);
}

TEST_F(CheckerTest, P3ReadAfterAcknowledgementMustNotReturnOlderBytes) {
  add_write({1, 2}, kA, {0, 100});
  add_write({3, 4}, kB, {40, 60});
  add_read({4, 5}, {0, 100}, {{kA, 100}});
  add_read({5, 6}, {0, 100}, {{kA, 100}});
  EXPECT_EQ(get_report(),
            "stale read (P3): bytes [40, 60) come from client 0, inode 1: write [0, 100) with tag "
            "0x1 from 1.000000 s to 2.000000 s: success\n"
            "  observed by client 0, inode 1: read [0, 100) from 5.000000 s to 6.000000 s: 100 "
            "bytes\n"
            "  allowed source: client 0, inode 1: write [40, 60) with tag 0x2 from 3.000000 s to "
            "4.000000 s: success\n");
  expect_violation(kStaleRead);
}

TEST_F(CheckerTest, P3RetryMustNotBringBackOlderBytes) {
  add_write({1, 10}, kA, {0, 100});
  add_read({2, 3}, {0, 100}, {{kA, 100}});
  add_write({4, 5}, kB, {0, 100});
  add_read({11, 12}, {0, 100}, {{kA, 100}});
  expect_violation(kNotLinearizable);
}

TEST_F(CheckerTest, P3TruncatedBytesMustNotReturn) {
  add_write({1, 2}, kA, {0, 100});
  add_truncate({3, 4}, 50);
  add_truncate({5, 6}, 100);
  add_read({7, 8}, {0, 100}, {{kA, 50}, {kHole, 100}});
  add_read({7, 8}, {0, 100}, {{kA, 100}});
  expect_violation(kResurrectedData);
}

TEST_F(CheckerTest, P4FailedWriteMayApplyAnyOfItsPiecesLate) {
  add_write({1, 2}, kA, {0, 2000});
  add_write({3, 4}, kB, {500, 1500}, ETIMEDOUT);
  add_read({5, 6}, {0, 2000}, {{kA, 2000}});
  add_read({7, 8}, {0, 2000}, {{kA, 1000}, {kB, 1500}, {kA, 2000}});
  add_read({9, 10}, {0, 2000}, {{kA, 2000}});
  expect_violation(kNotLinearizable);
}

TEST_F(CheckerTest, P4RejectedWriteMustNotApply) {
  for (const int error : {EINVAL, EBADF, EFBIG, EACCES}) {
    add_write({1, 2}, error, {0, 100}, error);
    add_read({3, 4}, {0, 100}, {{static_cast<uint64_t>(error), 100}});
    expect_violation(kRejectedWrite);
  }
}

TEST_F(CheckerTest, P4CallMustReturnByItsTimeout) {
  for (const Duration elapsed : {6000ms, 6001ms}) {
    Operation& write = add_write({1, 9}, elapsed.count(), {0, 100}, ETIMEDOUT);
    write.timeout = 5s;
    write.elapsed = elapsed;
  }
  expect_violation(kTimeoutExceeded);
}

TEST_F(CheckerTest, P5FailedWriteMustNotReplaceALaterOne) {
  add_write({1, 2}, kA, {0, 100}, ETIMEDOUT);
  add_write({3, 4}, kB, {0, 100});
  add_read({5, 6}, {0, 100}, {{kA, 100}});
  expect_violation(kLateWrite);
}

TEST_F(CheckerTest, P5AppliesOnlyIfTheClientIsKnownToBeDead) {
  add_write({1, 2}, kA, {0, 100}, kNoResult).end = kNever;
  add_write({1, 2}, kC, {100, 200}, kNoResult);
  add_write({3, 4}, kB, {0, 200});
  add_read({5, 6}, {0, 100}, {{kA, 100}});
  add_read({5, 6}, {100, 200}, {{kC, 200}});
  expect_violation(kLateWrite);
}

TEST_F(CheckerTest, P3RetryAfterAFailoverReplacesOnlyCallsThatStartedBeforeIt) {
  history_.retried_pieces.emplace(get_pattern(kA), RetriedPiece{{0, 200}, 4s});
  add_write({1, 9}, kA, {0, 1200});
  add_write({2, 3}, kB, {0, 100});
  add_write({5, 6}, kC, {100, 1200});
  add_read({10, 11}, {0, 100}, {{kA, 100}});
  add_read({10, 11}, {1000, 1200}, {{kA, 1200}});
  add_read({10, 11}, {100, 200}, {{kA, 200}});
  expect_violation(kStaleRetry);
}

TEST_F(CheckerTest, P3WriteThatWasPassedByMoreThanTheMaxDelayIsARetry) {
  options_.max_delay = 2s;
  add_write({1, 10}, kA, {0, 300}).elapsed = 9s;
  add_write({2, 5}, kB, {0, 100});
  add_write({5, 9}, kC, {100, 200});
  add_write({4, 7}, kC + 1, {200, 300});
  add_read({11, 12}, {0, 200}, {{kA, 200}});
  add_read({11, 12}, {200, 300}, {{kA, 300}});
  history_.operations.front().elapsed = 5s;  // Its client was paused.
  EXPECT_EQ(get_report(), "");
  history_.operations.front().elapsed = 9s;
  expect_violation(kStaleRetry);
}

TEST_F(CheckerTest, P3PausedWriteReplacesNoWriteThatFollowedItsStartInTheLibrary) {
  options_.max_delay = 1s;
  add_write({1, 10}, kA, {0, 100}).max_start = 9s;  // The pause preceded the call.
  add_write({4, 5}, kB, {0, 100});
  add_read({11, 12}, {0, 100}, {{kA, 100}});
  EXPECT_EQ(get_report(), "");
  history_.operations.front().max_start = 1s;
  expect_violation(kStaleRetry);
}

TEST_F(CheckerTest, P3PausedWriteThatFailsReplacesNoYoungerWrite) {
  options_.max_delay = 1s;
  add_write({1, 10}, kA, {0, 100}, ETIMEDOUT).max_start = 1s;
  add_write({4, 5}, kB, {0, 100});
  add_read({11, 12}, {0, 100}, {{kA, 100}});
  expect_violation(kStaleRetry);
}

TEST_F(CheckerTest, P3PausedTruncateCutsNoYoungerWrite) {
  options_.max_delay = 1s;
  add_truncate({1, 10}, 0);
  history_.operations.front().max_start = 1s;
  add_write({4, 5}, kB, {0, 100});
  add_read({11, 12}, {0, 100}, {});
  expect_violation(kStaleRetry);
  add_truncate({6, 7}, 0);
  add_read({11, 12}, {0, 100}, {});
  EXPECT_EQ(get_report(), "");
}

TEST_F(CheckerTest, P3WriteReplacesNoWriteThatStartedAfterItsWindow) {
  options_.replica_count = 2;
  add_write({1, 11}, kA, {0, 200});
  add_write({1, 3}, kB, {0, 100}).start = 1600ms;
  add_write({1, 3}, kC, {100, 200}).start = 1601ms;
  add_read({12, 13}, {0, 200}, {{kA, 200}});
  history_.server_start_times = {4s, 5s};  // A restart of all members excuses nothing.
  expect_violation(kStaleRetry);
  add_truncate({4, 5}, 100);
  add_read({12, 13}, {0, 200}, {{kA, 200}});
  EXPECT_EQ(get_report(), "");
}

TEST_F(CheckerTest, P3WindowIsNarrowAfterAFastWriteToTheSamePrimary) {
  options_.replica_count = 2;
  Operation& fast_write = add_write({0, 1}, kC, {500, 600});
  fast_write.start = 999ms;
  fast_write.description = 1;
  add_write({2, 3}, kA, {0, 100}).description = 1;
  add_write({2, 3}, kB, {0, 100}).start = 2070ms;
  add_read({4, 5}, {0, 100}, {{kA, 100}});
  history_.epoch_change_times = {1500ms};
  EXPECT_EQ(get_report(), "");
  history_.epoch_change_times = {500ms};
  expect_violation(kStaleRetry);
}

TEST_F(CheckerTest, P4OverwriteAfterAnOpenAndEqualHeadersNeverGetEstale) {
  options_.replica_count = 2;
  history_.server_start_times = {1s, 5s};
  add_write({1, 2}, kA, {0, 100});
  add_write({4, 9}, kB, {0, 100});
  add_write({4, 9}, kC, {100, 200});
  add_write({4, 9}, kB, {0, 100}, ESTALE).open_start = 2s;
  add_write({4, 9}, kB, {0, 100}, ESTALE).open_start = 3s;
  expect_violation(kNeedlessEstale);
  history_.server_start_times = {5s, 6s};
  add_write({4, 9}, kB, {0, 100}, ESTALE).open_start = 3s;
  expect_violation(kNeedlessEstale);
}

TEST_F(CheckerTest, P4OverwriteLacksAClockOnlyIfAllMembersRebootAndTheLeaderChanges) {
  options_.replica_count = 2;
  const auto add_refused_write = [&](ByteRange range) {
    add_write({24, 29}, kB, range, ESTALE).open_start = 23s;
  };
  add_write({1, 2}, kA, {100, 200});
  add_write({21, 22}, kC, {0, 100});
  history_.server_reboots = {{24s, 25s}, {24s, 26s}};
  history_.leader_change_times = {20s};
  add_refused_write({0, 100});
  expect_violation(kNeedlessEstale);
  history_.leader_change_times = {27s};
  add_refused_write({100, 200});
  expect_violation(kNeedlessEstale);
  add_refused_write({200, 300});
  expect_violation(kNeedlessEstale);
  history_.server_reboots = {{22s, 23500ms}, {24s, 26s}};
  add_refused_write({0, 100});
  expect_violation(kNeedlessEstale);
  history_.server_reboots = {{24s, 25s}, {24s, 26s}};
  add_refused_write({0, 100});
  EXPECT_EQ(get_report(), "");
}

TEST_F(CheckerTest, P4ResizeGetsEstaleOnlyIfItWouldCutAConcurrentWrite) {
  add_write({1, 2}, kA, {0, 100});
  add_truncate({1, 2}, 99, ESTALE);
  add_write({0, 0}, kB, {0, 100}, ETIMEDOUT);
  add_truncate({3, 4}, 99, ESTALE);
  for (const OperationKind kind : {OperationKind::kTruncate, OperationKind::kExtend}) {
    add_call(kind, {1, 2}, ESTALE).size = 100;
    expect_violation(kNeedlessEstale);
  }
}

TEST_F(CheckerTest, P4ForgottenWriteGetsEstaleOnlyIfItsBytesWereReplaced) {
  options_.replica_count = 2;
  options_.has_short_applied_table = true;
  add_truncate({1, 2}, 1000, ESTALE);
  add_write({3, 9}, kA, {0, 100}, ESTALE).open_start = 2s;
  add_write({4, 5}, kB, {0, 100});
  EXPECT_EQ(get_report(), "");
  add_write({3, 9}, kC, {100, 200}, ESTALE).open_start = 2s;
  expect_violation(kNeedlessEstale);
}

TEST_F(CheckerTest, P4EstaleNeedsAFailure) {
  add_write({1, 2}, kA, {0, 100}, ESTALE);
  EXPECT_EQ(get_report(), "");
  options_.has_failures = false;
  expect_violation(kNeedlessEstale);
}

class EstaleCheckTest : public CheckerTest {
 protected:
  // Whether `other` explains the ESTALE of a write of [100, 200) from 10 s to 20 s.
  bool is_explained_by(Operation other) {
    options_.has_failures = false;
    history_.operations.clear();
    add_write({10, 20}, kA, {100, 200}, ESTALE).elapsed = 10s;
    other.elapsed = other.end - other.start;
    history_.operations.push_back(other);
    return get_report().find("write [100, 200) with tag 0x1 ") == std::string::npos;
  }

  Operation make_write(Times times, ByteRange range, int error = 0) {
    return add_write(times, kB, range, error);
  }
  Operation make_truncate(uint64_t size) {
    add_truncate({11, 12}, size);
    return history_.operations.back();
  }
};

TEST_F(EstaleCheckTest, OtherCallMustOverlap) {
  EXPECT_TRUE(is_explained_by(make_write({11, 12}, {199, 300})));
  EXPECT_FALSE(is_explained_by(make_write({11, 12}, {200, 300})));
  EXPECT_TRUE(is_explained_by(make_truncate(199)));
  EXPECT_FALSE(is_explained_by(make_truncate(200)));
}

TEST_F(EstaleCheckTest, OtherCallMustBeConcurrent) {
  EXPECT_TRUE(is_explained_by(make_write({10, 30}, {100, 200})));
  EXPECT_TRUE(is_explained_by(make_write({9, 15}, {100, 200})));
  EXPECT_FALSE(is_explained_by(make_write({8, 9}, {100, 200})));
  EXPECT_FALSE(is_explained_by(make_write({21, 22}, {100, 200})));
}

TEST_F(EstaleCheckTest, OtherCallMustPossiblyBeApplied) {
  EXPECT_TRUE(is_explained_by(make_write({11, 12}, {100, 200}, ETIMEDOUT)));
  EXPECT_FALSE(is_explained_by(make_write({11, 12}, {100, 200}, EFBIG)));
  EXPECT_FALSE(is_explained_by(make_write({11, 12}, {100, 200}, ESTALE)));
  EXPECT_TRUE(is_explained_by(make_write({11, 12}, {100, 2 * kStripeSize}, ESTALE)));
}

TEST_F(EstaleCheckTest, CallMustBeDelayed) {
  ASSERT_TRUE(is_explained_by(make_write({10, 11}, {100, 200})));
  history_.operations.front().end = 10009ms;
  EXPECT_THAT(get_report(), testing::HasSubstr("needless ESTALE"));
}

TEST_F(EstaleCheckTest, OtherCallMustHaveOtherBytes) {
  Operation other = make_write({11, 12}, {100, 200});
  other.tag = kA;
  EXPECT_FALSE(is_explained_by(other));
}

TEST_F(EstaleCheckTest, OvertakenRangeOfTheSameListExplainsNothing) {
  ASSERT_TRUE(is_explained_by(make_write({11, 12}, {100, 200})));
  add_write({10, 20}, kC, {300, 400}, ESTALE);
  expect_violation(kNeedlessEstale);
}

TEST_F(CheckerTest, P5LateWriteIsDetectedOutsideTheOverlap) {
  add_truncate({0, 0}, 200);
  add_write({1, 2}, kA, {0, 200}, ESTALE);
  add_write({3, 4}, kB, {0, 100});
  add_read({5, 6}, {100, 200}, {{kHole, 200}});
  add_read({7, 8}, {100, 200}, {{kA, 200}});
  EXPECT_THAT(get_report(), testing::HasSubstr("#0 failed before #1 started"));
  expect_violation(kLateWrite);
}

TEST_F(CheckerTest, P5FailedTruncateMustNotRemoveALaterWrite) {
  add_truncate({1, 2}, 0, ETIMEDOUT);
  add_write({3, 4}, kA, {0, 100});
  add_read({5, 6}, {0, 100}, {});
  expect_violation(kLostWrite);
}

TEST_F(CheckerTest, P6PieceMustNotBeTorn) {
  add_write({1, 2}, kA, {0, 50});
  add_write({1, 2}, kB, {50, 100});
  add_write({3, 9}, kC, {0, 100});
  add_read({4, 5}, {0, 100}, {{kC, 70}, {kB, 100}});
  expect_violation(kNotLinearizable);
  add_read({4, 5}, {0, 100}, {{kC, 50}, {kB, 100}});
  expect_violation(kNotLinearizable);
}

TEST_F(CheckerTest, P6PieceMustBeVisibleToLaterReadersOfOtherBytes) {
  add_write({1, 2}, kA, {0, 2000});
  add_write({3, 20}, kB, {0, 2000});
  add_read({4, 5}, {0, 50}, {{kB, 50}});
  add_read({6, 7}, {1000, 1050}, {{kA, 1050}});
  add_read({6, 7}, {950, 1000}, {{kA, 1000}});
  expect_violation(kNotLinearizable);
}

TEST_F(CheckerTest, P6ConcurrentReadersMustAgreeOnTheOrderOfPieces) {
  add_truncate({0, 0}, 100);
  add_write({1, 9}, kA, {0, 50});
  add_write({1, 9}, kB, {50, 100});
  add_read({1, 9}, {0, 100}, {{kA, 50}, {kHole, 100}});
  add_read({1, 9}, {0, 100}, {{kHole, 50}, {kB, 100}});
  expect_violation(kNotLinearizable);
}

TEST_F(CheckerTest, P6TruncateThatOneStripeShowsAppliesToAll) {
  for (const int error : {0, ETIMEDOUT, kNoResult}) {
    history_.operations.clear();
    add_write({1, 2}, kA, {0, 2000});
    add_truncate({3, 20}, 0, error);
    add_write({3, 20}, kB, {5000, 5001});
    add_read({4, 5}, {0, 1000}, {{kHole, 1000}});
    add_read({5, 6}, {1000, 2000}, {{kA, 2000}});
    add_read({6, 7}, {1000, 2000}, {{kA, 2000}});
    expect_violation(kPartialTruncate);
  }
}

TEST_F(CheckerTest, P6OldSizeMustNotFollowATruncatedStripe) {
  add_write({1, 2}, kA, {0, 2000});
  add_truncate({3, 4}, 0, kNoResult);
  add_read({5, 6}, {0, 3000}, {{kHole, 1000}, {kA, 2000}});
  expect_violation(kWrongSize);
  add_read({5, 6}, {0, 1000}, {});
  add_size({7, 8}, 2000);
  expect_violation(kNotLinearizable);
}

TEST_F(CheckerTest, P6ConcurrentTruncatesHaveOneOrder) {
  add_truncate({1, 2}, 5000);
  add_truncate({1, 2}, 3000);
  add_size({3, 4}, 3000);
  add_size({5, 6}, 5000);
  expect_violation(kPartialTruncate);
}

TEST_F(CheckerTest, P5FailedResizeMustNotReplaceALaterSize) {
  for (const OperationKind kind : {OperationKind::kTruncate, OperationKind::kExtend}) {
    history_.operations.clear();
    add_call(kind, {1, 2}, ETIMEDOUT).size = 5000;
    add_truncate({3, 4}, 100);
    add_size({5, 6}, 5000);
    expect_violation(kWrongSize);
  }
}

TEST_F(CheckerTest, ExtensionRaisesTheSizeAndChangesNoByte) {
  add_write({1, 2}, kA, {0, 100});
  add_call(OperationKind::kExtend, {3, 4}).size = 50;
  add_call(OperationKind::kExtend, {3, 4}).size = 3000;
  add_read({5, 6}, {0, 4000}, {{kA, 100}, {kHole, 3000}});
  add_size({5, 6}, 100);
  expect_violation(kWrongSize);
  add_read({5, 6}, {0, 100}, {{kA, 50}, {kHole, 100}});
  expect_violation(kLostWrite);
}

TEST_F(CheckerTest, P7AndP8LostDataMustReadAsEio) {
  add_truncate({0, 0}, 100);
  add_write({1, 2}, kA, {0, 100});
  add_read({3, 4}, {0, 100}, {}).error = EIO;
  expect_violation(kUnreadableData);
  options_.is_eio_allowed = true;
  add_read({3, 4}, {0, 100}, {}).error = EIO;
  add_read({5, 6}, {0, 100}, {{kHole, 100}});
  expect_violation(kLostWrite);
}

TEST_F(CheckerTest, SizeMustComeFromACurrentWriteOrTruncate) {
  add_write({1, 2}, kA, {0, 100});
  add_truncate({3, 4}, 5000);
  add_size({5, 6}, 5000);
  add_size({5, 6}, 100);
  expect_violation(kWrongSize);
  add_truncate({7, 8}, 50);
  for (const uint64_t size : {70, 100, 5000}) {
    add_size({9, 10}, size);
    expect_violation(kWrongSize);
  }
  add_read({9, 10}, {0, 100}, {{kA, 50}, {kHole, 100}});
  expect_violation(kWrongSize);
}

TEST_F(CheckerTest, SizeMustNotShrinkDuringAnAppend) {
  add_write({1, 9}, kA, {0, 1500});
  add_size({2, 3}, 1000);
  add_size({4, 5}, 0);
  expect_violation(kNotLinearizable);
}

TEST_F(CheckerTest, ReadDuringAnAppendMustNotReturnZeros) {
  add_write({1, 2}, kA, {0, 100});
  add_write({3, 6}, kB, {100, 200});
  add_read({4, 5}, {0, 200}, {{kA, 100}});
  add_read({4, 5}, {0, 200}, {{kA, 100}, {kB, 200}});
  for (const uint64_t end : {150, 200, 300}) {
    add_read({4, 5}, {0, end}, {{kA, 100}, {kHole, std::min<uint64_t>(end, 200)}});
    expect_violation(kWrongSize);
  }
}

TEST_F(CheckerTest, FileMustExistExactlyUntilItsUnlink) {
  add_call(OperationKind::kUnlink, {1, 2}, ETIMEDOUT);
  add_call(OperationKind::kOpen, {3, 4});
  add_write({5, 6}, kA, {0, 100}, ENOENT);
  expect_violation(kUnreadableData);
  add_call(OperationKind::kUnlink, {6, 7});
  add_write({5, 6}, kA, {0, 100}, ENOENT);
  add_call(OperationKind::kOpen, {8, 9});
  expect_violation(kResurrectedData);
}

TEST_F(CheckerTest, P8PathMustKeepItsFileUntilAnUnlink) {
  history_.inodes_by_path["/checkpoint"] = {1, 2};
  EXPECT_THAT(get_report(), testing::HasSubstr("\"/checkpoint\" led to inodes 1 and 2"));
  add_call(OperationKind::kUnlink, {1, 2}, ETIMEDOUT);
  EXPECT_EQ(get_report(), "");
}

TEST_F(CheckerTest, OpenFileMayVanishOnlyAfterALeaseCanHaveExpired) {
  add_call(OperationKind::kUnlink, {1, 2});
  add_call(OperationKind::kGetSize, {3, 4}, ENOENT).open_start = 0s;
  expect_violation(kOpenFileDeleted);
  add_call(OperationKind::kGetSize, {30, 31}, ENOENT).open_start = 0s;
  EXPECT_EQ(get_report(), "");
}

TEST_F(CheckerTest, LogHasEachRecordOnceWholeAndInOrder) {
  add_write({1, 2}, kA, {0, 50}).kind = OperationKind::kAppend;
  add_write({3, 4}, kB, {0, 50}).kind = OperationKind::kAppend;
  add_write({3, 4}, kC, {0, 50}, ETIMEDOUT).kind = OperationKind::kAppend;
  const auto add_log_read = [this](const std::string& bytes) {
    Operation& read = add_call(OperationKind::kReadLog, {5, 6});
    read.range = {0, 1000};
    read.content = summarize_log(bytes);
  };
  const std::string a = make_log_record(kA, 50);
  const std::string b = make_log_record(kB, 50);
  const std::string c = make_log_record(kC, 50);
  for (const std::string& log : {a, b + a, a + b + b, a + b.substr(0, 30), a + c.substr(0, 30) + b,
                                 a + b + '\0', a + b + c.substr(0, 30)}) {
    add_log_read(log);
    expect_violation(kBrokenLog);
  }
  add_log_read(a + b + c.substr(0, 30));
  history_.operations.back().range.end = 130;
  for (const std::string& log : {a + b, a + b + c}) add_log_read(log);
  add_log_read(a + c + b);
  expect_violation(kBrokenLog);
}

TEST_F(CheckerTest, SizeOfALogIsTheEndOfARecordAndNeverShrinks) {
  for (uint64_t tag = 1; tag <= kMaxRaceMutationCount + 1; ++tag)
    add_write({1, 20}, tag, {0, 50}, ETIMEDOUT).kind = OperationKind::kAppend;
  Operation& read = add_call(OperationKind::kReadLog, {30, 31});
  read.range = {0, 1000};
  read.content = summarize_log(make_log_record(kA, 50) + make_log_record(kB, 50));
  add_size({2, 3}, 50);
  for (const uint64_t size : {70, 0}) {
    add_size({4, 5}, size);
    expect_violation(kBrokenLog);
  }
  add_write({32, 33}, 100, {0, 50}).kind = OperationKind::kAppend;
  add_size({34, 35}, 150);
  add_size({34, 35}, 100);
  expect_violation(kBrokenLog);
}

TEST_F(CheckerTest, AppendBesideOtherCallsLandsWholeAtTheEnd) {
  const auto add_file_read = [this](const std::string& bytes) {
    add_read({10, 11}, {0, 5000}, {}).content = summarize_content(0, bytes);
  };
  add_write({1, 2}, kA, {0, 900});
  add_write({3, 4}, kB, {0, 200}, kNoResult).kind = OperationKind::kAppend;
  add_truncate({3, 4}, 950, ETIMEDOUT);
  add_write({5, 6}, kC, {2000, 2100});
  const std::string prefix = make_bytes(0, {{kA, 900}});
  const std::string record = make_log_record(kB, 200);
  const auto complete_file = [](const std::string& bytes) {
    return bytes + make_bytes(bytes.size(), {{kHole, 2000}, {kC, 2100}});
  };
  for (const std::string& bytes :
       {complete_file(prefix), complete_file(prefix + record), complete_file(prefix) + record,
        complete_file(prefix + record.substr(0, 50))}) {
    add_file_read(bytes);
    EXPECT_EQ(get_report(), "");
    history_.operations.pop_back();
  }
  for (const std::string& bytes :
       {prefix + record.substr(0, 100), prefix + std::string(100, '\0') + record}) {
    add_file_read(complete_file(bytes));
    expect_violation(kNotLinearizable);
  }
}

TEST_F(CheckerTest, OnlyAHolderGetsEnolck) {
  add_write({1, 2}, kA, {0, 100}, ENOLCK).description = 1;
  expect_violation(kConflictingLocks);
}

TEST_F(CheckerTest, HolderOfALostLockNeitherSucceedsNorWrites) {
  const auto add_lock = [this](Times times, uint64_t description) {
    Operation& lock = add_call(OperationKind::kLock, times);
    lock.size = 1;
    lock.description = description;
  };
  add_lock({1, 2}, 1);
  add_write({3, 40}, kA, {0, 100}, ENOLCK).description = 1;
  add_lock({4, 30}, 2);
  add_write({31, 32}, kB, {0, 100}).description = 2;
  add_write({41, 42}, kC, {0, 100}, ENOLCK).description = 1;
  add_call(OperationKind::kUnlock, {43, 44}).description = 1;
  expect_violation(kConflictingLocks);
  for (const uint64_t tag : {kA, kC}) {
    add_read({50, 51}, {0, 100}, {{tag, 100}});
    expect_violation(kLateWrite);
  }
}

}  // namespace
}  // namespace ldfs::check
