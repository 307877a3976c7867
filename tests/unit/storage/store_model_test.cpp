// Runs random operations against a store and a reference model, with crashes, power loss and
// corruption. Between crashes the two must agree exactly. After a crash the store must hold what it
// reported durable, and the extents that its coverage stands for; the model then adopts its state.
//
// LDFS_STORE_SEEDS=N runs N seeds in each shard.
#include <gtest/gtest.h>

#include <deque>

#include "unit/storage/group_model.h"
#include "unit/storage/store_harness.h"

namespace ldfs {
namespace {

constexpr GroupId kGroupCount = 2;
constexpr uint64_t kLiveInodeCount = 3;
constexpr uint64_t kShardCount = 16;

Interval<Version> make_version_interval(Version version) {
  return {version, {version.epoch, version.index + 1}};
}

WriteId make_write_id(Version version) { return {{version.epoch, version.index}, 1}; }

bool is_within(ByteRange range, const RangeList& ranges) {
  const size_t index = ranges.find_first_ending_after(range.begin);
  return index < ranges.size() && ranges[index].contains(range);
}

struct TrackedRecord {
  Record record;
  uint64_t sequence = 0;
};

struct TrackedGroup {
  GroupId id = 0;
  GroupModel model;
  Version last_version{1, 0};
  uint64_t commit_index = 0;
  std::map<Version, TrackedRecord> pending;
  // Every record that is committed in the cluster, without its payload.
  std::map<Version, Extent> history;
  // The versions that a recovery must find covered, and those that may also be pending.
  VersionSet synced_versions;
  std::set<Version> logged_versions;
};

class ModelRun : private StoreHarness {
 public:
  explicit ModelRun(uint64_t seed) : StoreHarness(seed), random_(seed) {
    options.segment_bytes = random_.draw_choice({16, 32, 256}) * kKiB;
    options.capacity_bytes = (random_.draw_choice({24, 40, 400}) * options.segment_bytes) +
                             (3 * kLiveInodeCount * kGroupCount * kCellCount * cell_size_);
    options.memory_budget_bytes = random_.draw_choice<uint64_t>({0, 16 * kKiB, kGiB});
    options.max_batch_bytes = random_.draw_choice<uint64_t>({1, 8 * kKiB, kMiB});
    options.max_page_extents = random_.draw_choice({4, 9, 32, 1024});
    options.snapshot_interval_bytes = random_.draw_choice({16 * kKiB, kGiB});
    options.snapshot_interval = random_.draw_choice<Duration>({2ms, 50ms, 1s});
    options.max_applied_entries = random_.draw_choice({10, 100'000});
    disk.get_options().max_latency = random_.draw_choice<Duration>({100us, 2ms, 30ms});
    if (seed % 3 != 0) options.max_index_additions = 40;
    if (seed % 2 == 1) disk.get_options().zero_copy_rule = kSectorZeroCopyRule;
    for (GroupId id = 0; id < kGroupCount; ++id) groups_.push_back({id, {cell_size_}});
    while (inodes_.size() < kLiveInodeCount) inodes_.push_back(next_inode_++);
  }

  void run_operations(int operation_count) {
    open_store();
    for (int count = 0; count < operation_count && !testing::Test::HasFailure(); ++count) {
      run_operation(random_.draw_element(groups_));
    }
    check_space_is_released();
  }

 private:
  void run_operation(TrackedGroup& group) {
    using Operation = void (ModelRun::*)(TrackedGroup&);
    static constexpr std::array<std::pair<uint64_t, Operation>, 11> kPercentages = {
        {{38, &ModelRun::append_record},
         {14, &ModelRun::commit_records},
         {14, &ModelRun::advance_time},
         {8, &ModelRun::check_read},
         {5, &ModelRun::check_newer_versions},
         {5, &ModelRun::start_background_read},
         {6, &ModelRun::install_old_extents},
         {3, &ModelRun::change_epoch},
         {2, &ModelRun::delete_data},
         {2, &ModelRun::sync_coverage},
         {3, &ModelRun::crash_and_recover}}};
    uint64_t choice = random_.draw_below(100);
    for (const auto& [percentage, operation] : kPercentages) {
      if (choice < percentage) {
        (this->*operation)(group);
        return;
      }
      choice -= percentage;
    }
  }

  ByteRange draw_range() {
    const uint64_t begin = random_.draw_below(kCellCount);
    const uint64_t length = random_.draw_between(1, random_.draw_choice({1, 2, 2, 4, 8, 100}));
    return {begin * cell_size_, std::min(begin + length, kCellCount) * cell_size_};
  }

  RangeList draw_ranges() {
    if (random_.draw_bool(0.7)) return draw_range();
    RangeListBuilder builder;
    const uint64_t max_length = random_.draw_choice({1, 3, 20});
    uint64_t begin = random_.draw_below(kCellCount);
    for (int count = random_.draw_choice({2, 5, 60}); count > 0 && begin < kCellCount; --count) {
      const uint64_t end = std::min(begin + random_.draw_between(1, max_length), kCellCount);
      builder.add_range({begin * cell_size_, end * cell_size_});
      begin = end + random_.draw_between(1, max_length);
    }
    return builder.build_list();
  }

  Extent draw_extent(Version version) {
    const InodeId inode = random_.draw_element(inodes_);
    if (random_.draw_bool(0.04)) return make_tombstone(inode, draw_range().begin, version);
    return make_list_extent(inode, draw_ranges(), version);
  }

  bool is_live(InodeId inode) const { return std::ranges::count(inodes_, inode) > 0; }

  void append_record(TrackedGroup& group) {
    const Version version{group.last_version.epoch, group.last_version.index + 1};
    const Record record{group.id, group.commit_index, make_write_id(version), 0,
                        draw_extent(version)};
    if (!wait_for_space(get_record_cost(record.extent))) return;
    group.last_version = version;
    group.pending[version] = {record, store->append(record)};
  }

  static void record_commit(TrackedGroup& group, Extent extent) {
    group.model.apply_extent(extent);
    extent.payload = {};
    group.history[extent.version] = extent;
  }

  void commit_records(TrackedGroup& group) {
    if (group.pending.empty()) return;
    const Version last = random_.draw_element(group.pending).first;
    while (!group.pending.empty() && group.pending.begin()->first <= last) {
      const auto node = group.pending.extract(group.pending.begin());
      wait_until_durable(node.mapped().sequence);
      record_commit(group, node.mapped().record.extent);
      group.logged_versions.insert(node.key());
    }
    group.commit_index = last.index;
    store->commit(group.id, last);
    EXPECT_EQ(store->get_commit_index(group.id, last.epoch), last.index);
    EXPECT_TRUE(store->get_coverage(group.id).contains_value(last));
  }

  void advance_time(TrackedGroup& /*group*/) {
    simulator.run_for(
        random_.draw_duration(0s, random_.draw_choice<Duration>({1ms, 1ms, 40ms, 3s})));
  }

  // Discards the pending records. They are then appended again, or the group misses an epoch.
  void change_epoch(TrackedGroup& group) {
    const Epoch epoch = group.last_version.epoch;
    if (random_.draw_bool(0.3)) {
      store->close_epoch(group.id, epoch, std::nullopt);
      for (auto& [version, tracked] : group.pending)
        tracked.sequence = store->append(tracked.record);
      return;
    }
    store->close_epoch(group.id, epoch, group.commit_index);
    EXPECT_TRUE(store->list_pending(group.id).empty());
    group.pending.clear();
    group.last_version = {epoch + 2, 0};
    group.commit_index = 0;
    for (uint64_t index = random_.draw_below(20); index > 0; --index) {
      const Extent extent = draw_extent({epoch + 1, index});
      (group.history[extent.version] = extent).payload = {};
    }
  }

  void install_old_extents(TrackedGroup& group) {
    if (group.history.empty()) return;
    std::vector<Extent> extents;
    for (uint64_t count = random_.draw_between(1, 5); count > 0; --count) {
      const auto age = random_.draw_below(std::min<size_t>(group.history.size(), 40));
      Extent extent = std::next(group.history.rbegin(), static_cast<int>(age))->second;
      if (extent.kind == ExtentKind::kData) {
        extent = make_list_extent(extent.inode, extent.get_ranges(), extent.version);
      }
      std::ranges::move(split_list(extent), std::back_inserter(extents));
    }
    uint64_t cost = 0;
    for (const Extent& extent : extents) cost += get_record_cost(extent);
    if (!wait_for_space(cost)) return;
    const Status status = install_extents(group.id, extents);
    ASSERT_TRUE(status.ok() || get_errno(status) == ENOSPC) << status;
    for (const Extent& extent : extents) {
      if (status.ok() || extent.kind == ExtentKind::kTombstone) group.model.apply_extent(extent);
      if (status.ok()) store->add_coverage(group.id, {{make_version_interval(extent.version)}});
    }
  }

  void delete_data(TrackedGroup& group) {
    if (random_.draw_bool(0.2)) {
      background_reads_.cancel_all();
      store->drop_group(group.id);
      group.model.files.clear();
      group.synced_versions = {};
      group.logged_versions.clear();
      return;
    }
    const InodeId inode = std::exchange(random_.draw_element(inodes_), next_inode_++);
    deleted_inodes_.insert({inode, inode + 1});
    store->delete_inodes(deleted_inodes_);
  }

  void sync_coverage(TrackedGroup& /*group*/) {
    sync_store();
    for (TrackedGroup& group : groups_) group.synced_versions = store->get_coverage(group.id);
  }

  void check_read(TrackedGroup& group) {
    const InodeId inode = random_.draw_element(inodes_);
    const RangeList ranges = draw_ranges();
    const RangeContents contents = read_range(
        group.id, inode, ranges, {.max_cost = random_.draw_choice({kKiB, 16 * kKiB, kGiB})});
    ByteRange remaining = ranges.get_bounds();
    uint64_t data_bytes = 0;
    for (const Extent& extent : contents.extents) {
      ASSERT_TRUE(has_expected_payload(extent) && remaining.contains(extent.range));
      ASSERT_TRUE(is_within(extent.range, ranges));
      for (const Cell& cell : group.model.get_cells(inode, extent.range)) {
        ASSERT_EQ(cell, (Cell{extent.version, true}));
      }
      remaining.begin = extent.range.end;
      data_bytes += extent.range.size();
    }
    EXPECT_EQ(data_bytes, group.model.count_data_bytes(inode, ranges));
    EXPECT_EQ(contents.file_size.size, group.model.get_file_size(inode).size);
    EXPECT_EQ(contents.file_size.newest_tombstone,
              group.model.get_file_size(inode).newest_tombstone);
  }

  // Overlaps with later overwrites, compaction and the reuse of segments.
  void start_background_read(TrackedGroup& group) {
    background_reads_.spawn(read_in_background(group.id));
  }

  Task<> read_in_background(GroupId group) {
    const auto contents =
        co_await store->read(group, random_.draw_element(inodes_), draw_ranges(), {});
    EXPECT_TRUE(contents.ok() && std::ranges::all_of(contents->extents, has_expected_payload));
  }

  void check_newer_versions(TrackedGroup& group) {
    if (group.history.empty()) return;
    const InodeId inode = random_.draw_element(inodes_);
    const Version fence = random_.draw_element(group.history).first;
    const bool is_truncate = random_.draw_bool(0.3);
    const RangeList ranges =
        is_truncate ? RangeList(draw_range().begin, kMaxFileSize) : draw_ranges();
    if (!store->find_newer_versions(group.id, inode, ranges, fence)) {
      ASSERT_TRUE(simulator.run_task(store->load_index(group.id, inode, ranges)).ok());
    }
    std::vector<Version> expected = group.model.find_newer_versions(inode, ranges, fence);
    if (is_truncate) {
      const std::vector<Version> all_versions = std::exchange(expected, {});
      for (const Cell& cell : group.model.get_cells(inode, ranges)) {
        if (cell.is_data && cell.version > (expected.empty() ? fence : expected.front()))
          expected = {cell.version};
      }
      // A page on disk may give the version of a tombstone, but never hides newer data.
      const auto versions = store->find_newer_versions(group.id, inode, ranges, fence).value();
      EXPECT_GE(versions, expected);
      EXPECT_LE(versions.size(), 1);
      EXPECT_TRUE(std::ranges::includes(all_versions, versions));
      // With all pages loaded, the result is exact.
      ASSERT_TRUE(simulator
                      .run_task(store->load_index(group.id, inode,
                                                  {ranges.get_bounds().begin, kMaxFileSize - 1}))
                      .ok());
    }
    EXPECT_EQ(store->find_newer_versions(group.id, inode, ranges, fence), expected);
  }

  void stop_abruptly() {
    random_.draw_bool() ? kill_store() : lose_power();
    background_reads_.cancel_all();
  }

  void corrupt_file() {
    const auto [name, image] = random_.draw_element(disk.get_files());
    if (image->get_size() == 0 || random_.draw_bool(0.25)) {
      disk.delete_file(name);
    } else if (random_.draw_bool(0.3)) {
      image->truncate(random_.draw_below(image->get_size()));
    } else {
      for (int count = 0; count < 3; ++count) {
        const uint64_t limit = std::min(image->get_size(), random_.draw_choice({kKiB / 4, kGiB}));
        image->flip_bit(random_.draw_below(limit), count);
      }
    }
  }

  void crash_and_recover(TrackedGroup& any_group) {
    for (TrackedGroup& group : groups_) {
      if (random_.draw_bool(0.2)) check_all_extents(group);
    }
    if (random_.draw_bool(0.2)) sync_coverage(any_group);
    stop_abruptly();
    const uint64_t last_durable_sequence = durable_sequence;
    const bool is_corrupted = random_.draw_bool(0.4);
    if (is_corrupted) corrupt_file();
    while (random_.draw_bool(0.3)) {
      TaskGroup opening;
      const Future<StatusOr<std::unique_ptr<Store>>> result(process.get_clock());
      opening.spawn(forward_result(start_opening(), result));
      simulator.run_for(random_.draw_duration(0s, 20 * disk.get_options().max_latency));
      stop_abruptly();
    }
    open_store();
    store->delete_inodes(deleted_inodes_);
    for (TrackedGroup& group : groups_) {
      EXPECT_TRUE(group.synced_versions.subtract(store->get_coverage(group.id)).empty());
      if (!is_corrupted) check_logged_records(group, last_durable_sequence);
      adopt_pending_records(group);
      adopt_extents(group, is_corrupted);
    }
    // The scans have scheduled the repair of damaged metadata, which must precede further damage.
    if (is_corrupted) sync_coverage(any_group);
  }

  void check_logged_records(const TrackedGroup& group, uint64_t last_durable_sequence) {
    for (const Version& version : group.logged_versions) {
      if (store->find_pending(group.id, version) != nullptr) continue;
      EXPECT_TRUE(store->get_coverage(group.id).contains_value(version));
      EXPECT_TRUE(store->find_applied(group.id, make_write_id(version)) == version ||
                  store->get_expired_version(group.id) >= version);
    }
    for (const auto& [version, tracked] : group.pending) {
      EXPECT_TRUE(tracked.sequence > last_durable_sequence ||
                  store->find_pending(group.id, version));
    }
  }

  // Ends each epoch as a failover would: after its contiguous run of records.
  void adopt_pending_records(TrackedGroup& group) {
    for (const Record* record : store->list_pending(group.id)) {
      EXPECT_TRUE(record->extent.kind == ExtentKind::kTombstone ||
                  has_expected_payload(record->extent));
    }
    for (const auto& [version, tracked] : std::exchange(group.pending, {})) {
      if (store->find_pending(group.id, version) == nullptr) break;
      record_commit(group, tracked.record.extent);
      group.logged_versions.insert(version);
    }
    for (Epoch epoch = 1; epoch <= group.last_version.epoch; ++epoch) {
      uint64_t end_index = 0;
      while (group.history.contains({epoch, end_index + 1})) ++end_index;
      store->close_epoch(group.id, epoch, end_index);
    }
    group.last_version = {group.last_version.epoch + 1, 0};
    group.commit_index = 0;
    std::erase_if(group.logged_versions, [&](Version version) {
      return !store->get_coverage(group.id).contains_value(version);
    });
  }

  void adopt_extents(TrackedGroup& group, bool is_corrupted) {
    group.model.files.clear();
    for (const Extent& extent : scan_group(group.id)) {
      const auto original = group.history.find(extent.version);
      ASSERT_NE(original, group.history.end());
      ASSERT_TRUE(is_within(extent.range, original->second.get_ranges()));
      group.model.apply_extent(extent);
      if (extent.kind != ExtentKind::kDamaged) continue;
      ASSERT_TRUE(is_corrupted && store->has_damage(group.id));
      const Extent repair = make_data_extent(extent.inode, extent.range, extent.version);
      while (!install_extents(group.id, {repair}).ok()) {
        ASSERT_TRUE(wait_for_space(get_record_cost(extent.range.size())));
      }
    }
    for (const auto& [version, extent] : group.history) {
      if (is_live(extent.inode) && store->get_coverage(group.id).contains_value(version)) {
        ASSERT_TRUE(group.model.includes_extent(extent));
      }
    }
    check_all_extents(group);
  }

  void check_all_extents(TrackedGroup& group) {
    GroupModel scanned{cell_size_};
    uint64_t data_bytes = 0;
    for (const Extent& extent : scan_group(group.id, random_.draw_choice({kKiB, kMiB}))) {
      ASSERT_TRUE(is_live(extent.inode));
      ASSERT_TRUE(extent.kind == ExtentKind::kTombstone || has_expected_payload(extent));
      scanned.apply_extent(extent);
      data_bytes += extent.payload.data.size();
    }
    uint64_t expected_bytes = 0;
    for (const InodeId inode : inodes_) {
      ASSERT_TRUE(scanned.files[inode] == group.model.files[inode]) << "inode " << inode;
      expected_bytes += group.model.count_data_bytes(inode, {0, kMaxFileSize});
    }
    EXPECT_EQ(data_bytes, expected_bytes);
    EXPECT_EQ(store->get_live_bytes(group.id), expected_bytes);
    EXPECT_FALSE(store->has_damage(group.id));
  }

  void check_space_is_released() {
    background_reads_.cancel_all();
    for (TrackedGroup& group : groups_) {
      check_all_extents(group);
      store->close_epoch(group.id, group.last_version.epoch, std::nullopt);
    }
    ASSERT_TRUE(simulator.run_until([&] { return !store->get_space().is_reclaiming; }));
    for (const TrackedGroup& group : groups_) store->drop_group(group.id);
    simulator.run_for(30s);
    EXPECT_TRUE(store->list_groups().empty());
    EXPECT_EQ(store->get_space().used_bytes, 0);
    EXPECT_FALSE(store->get_space().is_reclaiming);
    EXPECT_LE(disk.get_used_bytes(), (10 * options.segment_bytes) + (128 * kKiB));
  }

  SeededRandom random_;
  uint64_t cell_size_ = random_.draw_choice({1, 47, 470, 3001});
  std::deque<TrackedGroup> groups_;
  std::vector<InodeId> inodes_;
  InodeId next_inode_ = 1;
  InodeSet deleted_inodes_;
  TaskGroup background_reads_;
};

class StoreModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(StoreModelTest, AgreesWithModel) {
  const char* seed_count_text = secure_getenv("LDFS_STORE_SEEDS");
  const uint64_t seed_count = seed_count_text == nullptr ? 10 : std::stoull(seed_count_text);
  for (uint64_t index = 0; index < seed_count && !HasFailure(); ++index) {
    const uint64_t seed = (index * kShardCount) + GetParam();
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ModelRun(seed).run_operations(800);
  }
}

// This seed fills its disk with more index garbage than one round of compaction frees.
TEST(StoreModelRegressionTest, IndexGarbageIsReclaimed) { ModelRun(1008).run_operations(800); }

INSTANTIATE_TEST_SUITE_P(Shards, StoreModelTest, testing::Range<uint64_t>(0, kShardCount));

}  // namespace
}  // namespace ldfs
