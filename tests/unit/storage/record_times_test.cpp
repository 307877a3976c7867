#include "common/codec.h"
#include "storage/log/log_reader.h"
#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class StoredTimesTest : public StoreFixture {
 public:
  static constexpr Duration kCallTime = 3ms;

  StoredTimesTest() {
    options.clock_id = 1;
    open_store();
  }

  TimePoint read_clock() { return process.get_clock().now(); }
  MeasuredTimes write_record() {
    const Duration now = read_clock().time_since_epoch();
    const MeasuredTimes times{options.clock_id, now - kCallTime, now};
    last_sequence = store->append(
        {.group = kGroup, .extent = make_data_extent(kInode, {0, 10}, {1, ++last_index})}, 0s,
        times);
    commit_all();
    return times;
  }
  Duration get_min_age(uint64_t index) {
    const std::vector<StoredTimes> times = store->list_record_times(kGroup);
    const auto entry =
        std::ranges::lower_bound(times, Version{1, index}, {}, &StoredTimes::version);
    return entry == times.end() ? 0s : read_clock() - entry->max_receive_time;
  }
  void reboot_host(Duration downtime) {
    lose_power();
    simulator.run_for(downtime);
    process.get_clock().change_origin();
    ++options.clock_id;
    open_store();
    last_sequence = 0;
  }
};

TEST_F(StoredTimesTest, LogHasTheTimesOfEachDurableRecord) {
  const MeasuredTimes times = write_record();
  reopen_store();
  const StoredTimes stored = store->list_record_times(kGroup).back();
  EXPECT_EQ(stored.version, (Version{1, 1}));
  EXPECT_EQ(stored.measured, times);
  EXPECT_EQ(stored.max_start_time, TimePoint(times.start_time));
}

TEST_F(StoredTimesTest, SnapshotsKeepBoundedEntriesThatOverstateNoAge) {
  std::vector<TimePoint> times;
  while (times.size() < 3000) {
    times.emplace_back(write_record().receive_time);
    simulator.run_for(10ms);
  }
  sync_store();
  reopen_store();
  EXPECT_LE(store->list_record_times(kGroup).size(), 256);
  for (uint64_t index = 1; index <= times.size(); ++index) {
    const Duration age = read_clock() - times[index - 1];
    ASSERT_LE(get_min_age(index), age) << index;
    ASSERT_GE(get_min_age(index), age * 9 / 10) << index;
  }
}

TEST_F(StoredTimesTest, RebootsKeepAboutHalfOfAnIdleTimeAndAddNoDowntime) {
  write_record();
  simulator.run_for(100s);
  for (int count = 0; count < 2; ++count) {
    reboot_host(1h);
    EXPECT_GE(get_min_age(1), 45s);
    EXPECT_LE(get_min_age(1), 111s);
    simulator.run_for(10s);
  }
}

TEST_F(StoredTimesTest, ReadingOfTheEarlierClockAddsTheDowntime) {
  const MeasuredTimes times = write_record();
  reboot_host(100s);
  EXPECT_FALSE(store->record_clock_reading(99, times.receive_time + 100s));
  EXPECT_TRUE(store->record_clock_reading(times.clock_id, times.receive_time + 100s));
  EXPECT_FALSE(store->record_clock_reading(times.clock_id, times.receive_time + 50s));
  sync_store();
  reopen_store();
  EXPECT_GE(get_min_age(1), 99s);
  EXPECT_LE(get_min_age(1), 101s);
}

TEST(LogFormatTest, ReadsHeadersWithAndWithoutTimesAtTheEndOfAWindow) {
  using storage::kLogHeaderSize;
  using storage::kMinLogHeaderSize;
  const storage::SegmentPosition position{storage::make_segment_id(1, storage::SegmentKind::kLog),
                                          0};
  const Record record{.extent = make_tombstone(7, 0, {1, 1})};
  const storage::LogEntry entry{
      .record = storage::make_record_header(record, {}),
      .part = {.chunk = {.segment = position.segment, .offset = kLogHeaderSize}},
      .times = {1, 2s, 3s}};
  std::string header(kLogHeaderSize, '\0');
  storage::encode_log_header(entry, 5, header.data());
  std::string old_header = header.substr(0, kMinLogHeaderSize - sizeof(uint32_t));
  old_header.at(104) = 0;  // The flag in the highest byte of the body offset.
  old_header += encode(compute_crc32c(old_header));
  // The bytes that follow the old header look like the times and the checksum of a new one.
  std::string extended_header = old_header + std::string(20, 'x');
  extended_header += encode(compute_crc32c(extended_header));

  std::vector<MeasuredTimes> times;
  const auto parse_window = [&](std::string_view bytes) {
    return storage::parse_log_window(
        Buffer::copy_from(bytes), 5, position,
        [&](const storage::LogEntry& found, bool /*is_intact*/) { times.push_back(found.times); });
  };
  EXPECT_EQ(parse_window(header.substr(0, kLogHeaderSize - 1)), 0);
  EXPECT_EQ(parse_window(header), kLogHeaderSize);
  EXPECT_EQ(parse_window(old_header), kMinLogHeaderSize);
  EXPECT_EQ(parse_window(extended_header), kMinLogHeaderSize);
  EXPECT_EQ(times, (std::vector<MeasuredTimes>{entry.times, {}, {}}));
}

}  // namespace
}  // namespace ldfs
