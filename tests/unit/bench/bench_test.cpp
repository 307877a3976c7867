#include <gtest/gtest.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "bench/content.h"
#include "bench/process_group.h"
#include "bench/recorder.h"
#include "bench/workload.h"
#include "common/interval_set.h"

namespace ldfs::bench {
namespace {

std::string generate_content(uint64_t seed, uint64_t offset, size_t size) {
  std::string bytes(size, '\0');
  fill_content(seed, offset, bytes);
  return bytes;
}

TEST(BenchContentTest, IsIndependentOfRecordBoundaries) {
  const std::string whole = generate_content(1, 0, 100);
  for (size_t offset = 0; offset < 20; ++offset) {
    for (size_t size = 0; size < 60; ++size) {
      ASSERT_EQ(generate_content(1, offset, size), whole.substr(offset, size));
    }
  }
}

TEST(BenchContentTest, CountsChangedShiftedAndZeroedBytes) {
  std::string bytes = generate_content(1, 3, 10'000);
  EXPECT_EQ(count_wrong_bytes(1, 3, bytes, false), 0);
  EXPECT_GT(count_wrong_bytes(2, 3, bytes, false), 9'900);
  EXPECT_GT(count_wrong_bytes(1, 3 + 4 * kGiB, bytes, false), 9'900);
  bytes.back() ^= 1;
  bytes[4096] = 0;
  EXPECT_EQ(count_wrong_bytes(1, 3, bytes, false), 2);
  EXPECT_EQ(count_wrong_bytes(1, 3, bytes, true), 1);
}

void expect_exact_coverage(const Workload& workload) {
  IntervalSet<uint64_t> covered;
  for (uint32_t rank = 0; rank < workload.rank_count; ++rank) {
    RecordSequence records(workload, rank);
    while (const auto record = records.take_next_record()) {
      ASSERT_FALSE(record->empty() || covered.overlaps(*record));
      covered.insert(*record);
    }
  }
  EXPECT_EQ(covered.intervals, (std::vector<ByteRange>{{0, workload.get_content_size()}}));
}

TEST(BenchWorkloadTest, RanksCoverEveryByteOnce) {
  for (const Pattern pattern : {Pattern::kInterleaved, Pattern::kBlock, Pattern::kUneven,
                                Pattern::kMixed, Pattern::kFilePerWriter}) {
    for (const uint32_t rank_count : {1, 7, 16, 500}) {
      for (const uint64_t record_size : {1, 47, 47'008}) {
        expect_exact_coverage({pattern, rank_count, record_size * 407 / 2, record_size});
      }
    }
  }
}

TEST(BenchWorkloadTest, ZipfIsSkewedAndStaysInRange) {
  const Workload workload{Pattern::kZipf, 1, 100'000, 100};
  RecordSequence records(workload, 0);
  std::map<uint64_t, int> counts;
  for (int index = 0; index < 10'000; ++index) ++counts[records.take_next_record()->end];
  EXPECT_GT(counts.begin()->second, 1'000);
  EXPECT_GT(counts.size(), 500);
  EXPECT_LE(counts.rbegin()->first, workload.size);
}

// Rank r records the latencies 50 * r + 1 ... 50 * r + 50 ms, in a child process.
Result record_rank(uint32_t rank) {
  const Recorder recorder = Recorder::create({rank, rank + 1}).value();
  const auto record_latencies = [&](uint32_t) {
    recorder.mark_time();
    for (int step = 1; step <= 50; ++step) recorder.add_call(rank, 3, 10, (50 * rank + step) * 1ms);
  };
  EXPECT_EQ(run_process_group(1, record_latencies, [] {}), OkStatus());
  return parse_result_json(format_result_json(recorder.get_result())).value();
}

TEST(BenchResultTest, MergesPercentilesAndRejectsRepeatedRanks) {
  Result total = record_rank(0);
  ASSERT_EQ(merge_result(total, record_rank(1)), OkStatus());
  const auto object = nlohmann::json::parse(format_result_json(total));
  EXPECT_EQ(object["bytes"], 1000);
  EXPECT_EQ(object["records"], 300);
  uint64_t series_size = 0;
  for (const auto& [second, size] : total.bytes_by_unix_second) series_size += size;
  EXPECT_EQ(series_size, 1000);
  EXPECT_NEAR(object["p50_ms"], 50, 0.8);
  EXPECT_NEAR(object["p99_ms"], 99, 0.9);
  EXPECT_EQ(object["max_ms"], 100);
  EXPECT_EQ(get_errno(merge_result(total, record_rank(1))), EINVAL);
}

TEST(BenchResultTest, MidRunRateLeavesOutTheStartAndTheTail) {
  const Result result{
      .start_unix_ns = 100 * kSecondNs + kSecondNs / 2,
      .end_unix_ns = 105 * kSecondNs,
      .bytes = 100 * kMiB,
      .bytes_by_unix_second{{100, 5 * kMiB}, {101, 40 * kMiB}, {102, 40 * kMiB}, {104, 15 * kMiB}}};
  const auto object = nlohmann::json::parse(format_result_json(result));
  EXPECT_NEAR(object["mid_run_mib_per_second"], 40, 1e-6);
  EXPECT_EQ(object["mib_per_second_series"], nlohmann::json({10, 40, 40, 0, 15}));
}

TEST(BenchProcessGroupTest, ReportsKilledProcess) {
  const auto kill_second_process = [](uint32_t index) {
    if (index == 1) raise(SIGKILL);
  };
  EXPECT_EQ(get_errno(run_process_group(3, kill_second_process, [] {})), ECHILD);
}

}  // namespace
}  // namespace ldfs::bench
