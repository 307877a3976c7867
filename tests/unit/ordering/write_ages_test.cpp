#include "ordering/write_ages.h"

#include <gtest/gtest.h>

#include <random>

namespace ldfs {
namespace {

constexpr WriteId kCaller{{1, 1}, 10};
constexpr WriteId kOtherWriter{{2, 2}, 1};

TEST(WriteAgesTest, SeparatesReceivedRecoveredAndOwnRecords) {
  WriteAges ages;
  ages.add_bounds({{{2, 0}}}, TimePoint(1s));
  ages.add_record({2, 1}, kOtherWriter, TimePoint(2s), TimePoint(3s));
  ages.add_record({2, 2}, {kCaller.session, 9}, TimePoint(4s), TimePoint(4s));
  ConflictAges conflict;
  for (const Version version : {Version{1, 7}, Version{2, 1}, Version{2, 2}}) {
    ages.merge_into(conflict, version, kCaller, TimePoint(10s));
  }
  EXPECT_EQ(conflict.age, 8s - 2ms);  // Less the drift of the clocks.
  EXPECT_EQ(conflict.age_error, 2ms);
  EXPECT_EQ(conflict.recovered_age, 9s - 18ms);
}

TEST(WriteAgesTest, BoundsEachAgeFromBothSidesAfterEviction) {
  std::mt19937_64 random(1);
  WriteAges ages;
  std::vector<TimePoint> start_times;
  std::vector<TimePoint> order_times;
  TimePoint now(1h);
  for (uint64_t index = 0; index < 20'000; ++index) {
    now += 1ms * static_cast<int64_t>(random() % 40);
    start_times.push_back(now - 1ms * static_cast<int64_t>(random() % 500));
    order_times.push_back(now);
    ages.add_record({1, index}, kOtherWriter, start_times.back(), now);
  }
  for (uint64_t index = 0; index < start_times.size(); ++index) {
    ConflictAges conflict;
    ages.merge_into(conflict, {1, index}, kCaller, now);
    const Duration true_age = now - start_times[index];
    ASSERT_LE(conflict.age, true_age) << index;
    const Duration order_age = now - order_times[index];
    ASSERT_GE(conflict.age, order_age - 2ms - order_age / 200) << index;
    ASSERT_GE(conflict.age.value_or(0s) + conflict.age_error, order_age) << index;
  }
  EXPECT_LT(ages.list_entries(now).ranges.size(), 2000);
}

TEST(WriteAgesTest, BoundsKeepFourFifthsOfEachAgeThroughManyEpochChanges) {
  std::mt19937_64 random(1);
  WriteAges ages;
  std::vector<std::pair<Version, TimePoint>> records;
  TimePoint now(1h);
  for (Epoch epoch = 1; epoch <= 200; ++epoch) {
    for (uint64_t index = 1; index <= 50; ++index) {
      now += 1ms * static_cast<int64_t>(random() % 40);
      records.emplace_back(Version{epoch, index}, now);
      ages.add_record(records.back().first, kOtherWriter, now, now);
    }
    const std::vector<AgeBound> bounds = std::exchange(ages, WriteAges()).list_bounds(now);
    ASSERT_LE(bounds.size(), 100);
    ages.add_bounds(bounds, now);
  }
  for (const auto& [version, order_time] : records) {
    ConflictAges conflict;
    ages.merge_into(conflict, version, kCaller, now);
    ASSERT_LE(conflict.age, now - order_time);
    ASSERT_GE(conflict.age, (now - order_time) * 4 / 5 - 1ms);
  }
}

TEST(WriteAgesTest, CopiedEntriesGiveTheAgesOfTheirSource) {
  WriteAges source;
  WriteAges copy;
  const auto add_records = [](WriteAges& ages, int64_t begin, int64_t end) {
    for (int64_t index = begin; index < end; ++index) {
      const TimePoint time(10ms * index);
      ages.add_record({1, static_cast<uint64_t>(index)}, kOtherWriter, time - 1s, time);
    }
  };
  const TimePoint now(40s);
  add_records(source, 1, 4000);
  add_records(copy, 1, 1500);  // From an earlier membership.
  copy.add_entries(source.list_entries(now - 300ms), now, 300ms);
  add_records(copy, 3990, 4000);
  for (int64_t index = 1; index < 4000; ++index) {
    const Version version{1, static_cast<uint64_t>(index)};
    ConflictAges expected;
    ConflictAges actual;
    source.merge_into(expected, version, kCaller, now);
    copy.merge_into(actual, version, kCaller, now);
    const Duration max_error = 300ms + (now - TimePoint(10ms * index - 1s)) / 100;
    ASSERT_GE(actual.age, expected.age.value_or(0s) - max_error) << index;
    ASSERT_GE(actual.age.value_or(0s) + actual.age_error, now - TimePoint(10ms * index)) << index;
    ASSERT_LE(actual.age, now - TimePoint(10ms * index - 1s)) << index;
    const Version fence = copy.find_version_at(TimePoint(10ms * index));
    ASSERT_LE(fence, version);
    ASSERT_GE(fence.index + (max_error / 10ms), version.index);
  }
}

TEST(WriteAgesTest, CopiesOfCopiesKeepTheMeasuredTimes) {
  WriteAges source(1);
  for (int64_t index = 1; index <= 2000; ++index) {
    const TimePoint time(10ms * index);
    source.add_record({1, static_cast<uint64_t>(index)}, kOtherWriter, time, time);
  }
  WriteAges first_copy(2);
  first_copy.add_entries(source.list_entries(TimePoint(20s)), TimePoint(1h), 1s);
  first_copy.add_record({2, 1}, kOtherWriter, TimePoint(2h), TimePoint(2h));
  WriteAges copy(3);
  copy.add_entries(first_copy.list_entries(TimePoint(2h)), TimePoint(5h), 1s);
  for (int64_t index = 1; index <= 2000; ++index) {
    ConflictAges ages;
    copy.merge_into(ages, {1, static_cast<uint64_t>(index)}, kCaller, TimePoint(5h));
    copy.merge_into(ages, {2, 1}, kCaller, TimePoint(5h));
    ASSERT_EQ(ages.max_start_times.size(), 2);
    ASSERT_EQ(ages.max_start_times[0].clock_id, 1);
    ASSERT_GE(ages.max_start_times[0].time, 10ms * index);
    ASSERT_EQ(ages.max_start_times[1].clock_id, 2);
    ASSERT_EQ(ages.max_start_times[1].time, 2h);
    if (index > 1000) ASSERT_EQ(ages.max_start_times[0].time, 10ms * index);
  }
}

TEST(WriteAgesTest, RecordWithoutABoundHasAgeZero) {
  WriteAges ages;
  ages.add_bounds({{{1, 5}, 1s}}, TimePoint(2s));
  EXPECT_EQ(ages.get_order_age({1, 4}, TimePoint(3s)), 2s - 4ms);
  EXPECT_EQ(ages.get_order_age({1, 5}, TimePoint(3s)), 0s);
}

}  // namespace
}  // namespace ldfs
