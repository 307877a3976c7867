#include "recorder/history_loader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace ldfs::check {
namespace {

constexpr LogId kClientId = 100;
constexpr LogId kSupervisorId = 200;

std::string encode_log(const std::vector<LogEntry>& entries) {
  std::string bytes;
  for (const LogEntry& entry : entries) bytes += encode_log_entry(entry);
  return bytes;
}

// The reference clock is 100 s ahead.
ClockSample make_sample(Duration local_time) {
  return {1, local_time, local_time + 100s, local_time};
}

// A client that planned three writes and logged the result of the first.
std::string make_client_log(bool is_list = false) {
  const PlannedCall write{OperationKind::kWrite, 0, 10};
  return encode_log({LogHeader{.id = kClientId}, make_sample(1s),
                     OpenResult{"/file", 7, kMinStripeSize, 1s, 2s},
                     Plan{7, {write, write, write}, is_list}, make_sample(3s), CallResult{3s, 4s}});
}

StatusOr<History> merge_with_supervisor(const std::string& client_log,
                                        const std::vector<LogEntry>& supervisor_entries) {
  return merge_logs({{kClientId, Buffer::copy_from(client_log)},
                     {kSupervisorId, Buffer::copy_from(encode_log(supervisor_entries))}});
}

TEST(HistoryLoaderTest, KilledClientHasOneCallWithoutResultThatEndsAtItsExit) {
  const std::string log = make_client_log();
  const History history =
      merge_with_supervisor(log, {ProcessExit{kClientId, log.size()}, make_sample(5s)}).value();
  ASSERT_EQ(history.operations.size(), 3);
  EXPECT_EQ(
      describe_operation(history.operations[1]),
      "client 0, inode 7: write [0, 10) with tag 0x64 from 103.000000 s to 104.001000 s: success");
  EXPECT_EQ(describe_operation(history.operations[2]),
            "client 0, inode 7: write [0, 10) with tag 0x65 from 103.999000 s to 105.000000 s: no "
            "result");
}

TEST(HistoryLoaderTest, EveryCallOfAKilledClientsListMayHaveRunFromTheStartOfTheList) {
  const std::string log = make_client_log(/*is_list=*/true);
  const History history =
      merge_with_supervisor(log, {ProcessExit{kClientId, log.size()}, make_sample(9s)}).value();
  ASSERT_EQ(history.operations.size(), 4);
  for (const Operation& write : std::span(history.operations).subspan(2)) {
    EXPECT_EQ(write.start, history.operations[1].start);
    EXPECT_EQ(write.error, kNoResult);
  }
}

TEST(HistoryLoaderTest, AfterAPowerLossEveryPlannedCallMayHaveRunUntilTheRestart) {
  const ClockSample sample_after_reboot{1, 50s, 900s, 50s};
  const History history =
      merge_with_supervisor(make_client_log(), {ProcessExit{kClientId}, sample_after_reboot})
          .value();
  ASSERT_EQ(history.operations.size(), 4);
  for (const Operation& write : std::span(history.operations).subspan(1))
    EXPECT_EQ(write.end, 900s);
}

TEST(HistoryLoaderTest, CallsOfAClientThatMayBeAliveNeverEnd) {
  EXPECT_EQ(merge_with_supervisor(make_client_log(), {}).value().operations.back().end, kNever);
}

TEST(HistoryLoaderTest, EveryPrefixOfALogIsValid) {
  const std::string log = make_client_log();
  for (size_t size = 0; size < log.size(); ++size) {
    EXPECT_TRUE(merge_with_supervisor(log.substr(0, size), {}).ok()) << size;
  }
}

TEST(HistoryLoaderTest, DamagedLogIsRefused) {
  std::string log = make_client_log();
  log[20] ^= 1;
  EXPECT_EQ(get_message(merge_with_supervisor(log, {}).status()),
            "0000000000000064.history: damaged entry at byte 0");
}

TEST(HistoryLoaderTest, DifferentReferenceClocksAreRefused) {
  EXPECT_THAT(get_message(merge_with_supervisor(make_client_log(), {ClockSample{2}}).status()),
              testing::HasSubstr("2 different reference clocks"));
}

}  // namespace
}  // namespace ldfs::check
