#include "replication/write_ages.h"

#include <gtest/gtest.h>

#include <random>

namespace ldfs {
namespace {

constexpr WriteId kCaller{{1, 1}, 10};
constexpr WriteId kOtherWriter{{2, 2}, 1};

TEST(WriteAgesTest, SeparatesReceivedRecoveredAndOwnRecords) {
  WriteAges ages;
  ages.set_recovery_time(TimePoint(1s));
  ages.add_record({2, 1}, kOtherWriter, TimePoint(2s), TimePoint(3s));
  ages.add_record({2, 2}, {kCaller.session, 9}, TimePoint(4s), TimePoint(4s));
  Conflict conflict;
  for (const Version version : {Version{1, 7}, Version{2, 1}, Version{2, 2}}) {
    ages.merge_into(conflict, version, kCaller, TimePoint(10s));
  }
  EXPECT_EQ(conflict.age, 8s);
  EXPECT_EQ(conflict.recovered_age, 9s);
}

TEST(WriteAgesTest, NeverOverstatesAnAgeAfterEviction) {
  std::mt19937_64 random(1);
  WriteAges ages;
  std::vector<TimePoint> start_times;
  TimePoint now(1h);
  for (uint64_t index = 0; index < 20'000; ++index) {
    now += 1ms * static_cast<int64_t>(random() % 40);
    start_times.push_back(now - 1ms * static_cast<int64_t>(random() % 500));
    ages.add_record({1, index}, kOtherWriter, start_times.back(), now);
  }
  for (uint64_t index = 0; index < start_times.size(); ++index) {
    Conflict conflict;
    ages.merge_into(conflict, {1, index}, kCaller, now);
    const Duration true_age = now - start_times[index];
    ASSERT_LE(conflict.age, true_age) << index;
    ASSERT_GE(conflict.age, std::min<Duration>(true_age - 1s, 100s)) << index;
  }
}

}  // namespace
}  // namespace ldfs
