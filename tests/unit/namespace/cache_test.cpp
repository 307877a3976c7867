// One suite for both implementations of NamespaceCache, with the overlay and the snapshot format.
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "namespace/cache/memory_cache.h"
#include "namespace/cache/namespace_overlay.h"
#include "namespace/cache/snapshot_format.h"
#include "rocks/rocks_cache.h"
#include "simulator/seeded_random.h"
#include "unit/temporary_directory.h"

namespace ldfs {
namespace {

using Model = std::map<std::string, std::pair<std::string, Revision>>;

Model read_contents(const NamespaceReader& reader, const KeyRange& range = {"", "", UINT16_MAX}) {
  Model model;
  const std::vector<KeyValue> entries = reader.read_range(range).value();
  for (const auto& [key, value, revision] : entries) model[key] = {value, revision};
  return model;
}

std::string encode_snapshot(NamespaceCache& cache) {
  SnapshotEncoder encoder(cache.open_view(), cache.get_position().value());
  std::string bytes;
  while (!encoder.is_finished()) bytes += encoder.encode_next_block().value();
  return bytes;
}

enum class CacheKind : uint8_t { kMemory, kRocks };

class CacheTest : public testing::TestWithParam<CacheKind> {
 protected:
  CacheTest() { reopen_cache(); }

  void reopen_cache() {
    cache_.reset();
    if (GetParam() == CacheKind::kRocks) {
      cache_ = RocksCache::open(*loop_, get_cache_path()).value();
    } else {
      cache_ = std::make_unique<MemoryCache>(loop_->get_runtime().clock, contents_);
    }
  }
  std::filesystem::path get_cache_path() const {
    return std::filesystem::path(directory_.get_path()) / "namespace";
  }

  std::string draw_key() {
    std::string key(random_.draw_between(1, 3), ' ');
    for (char& byte : key) byte = random_.draw_choice({'\0', 'a', '\x80', '\xff'});
    return random_.draw_choice({"K",
                                "\xff"
                                "0"}) +
           key;
  }

  // Also applies them to the model.
  WriteSet draw_writes() {
    WriteSet writes;
    ++revision_;
    for (uint64_t count = random_.draw_between(1, 8); count > 0; --count) {
      const std::string key = draw_key();
      if (random_.draw_below(2) == 0) {
        writes[key].reset();
        model_.erase(key);
      } else {
        model_[key] = {writes[key].emplace(random_.draw_below(3), 'v'), revision_};
      }
    }
    return writes;
  }

  void apply_writes(const WriteSet& writes, Revision revision) {
    std::vector<KeyValue> changes;
    for (const auto& [key, value] : writes) {
      changes.push_back({key, value.value_or(""), value ? revision : 0});
    }
    ASSERT_EQ(cache_->apply_changes(changes, {{.revision = revision}}), OkStatus());
  }

  void expect_model(const NamespaceReader& reader) {
    EXPECT_EQ(read_contents(reader), model_);
    const std::string key = draw_key();
    const VersionedValue contents = reader.read_key(key).value();
    EXPECT_EQ(std::pair(contents.value, contents.revision),
              model_.contains(key) ? model_[key] : Model::mapped_type());
    const KeyRange range{key, draw_key(), static_cast<uint32_t>(random_.draw_between(1, 5))};
    Model expected;
    for (auto next = model_.lower_bound(key);
         next != model_.end() && next->first < range.end && expected.size() < range.limit; ++next) {
      expected.insert(*next);
    }
    EXPECT_EQ(read_contents(reader, range), expected);
  }

  void store_many_keys() {
    WriteSet writes{{"Large", std::string(kMiB / 2, 'x')}, {"Larger", std::string(kMiB / 2, 'y')}};
    for (int index = 0; index < 9000; ++index) writes[fmt::format("M{}", index)] = "value";
    apply_writes(writes, 7);
  }

  SeededRandom random_{1};
  TemporaryDirectory directory_;
  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
  MemoryCacheContents contents_;
  std::unique_ptr<NamespaceCache> cache_;
  Model model_;
  Revision revision_ = kInitialNamespaceRevision;
};

TEST_P(CacheTest, OverlayAndCacheMatchAMap) {
  NamespaceOverlay overlay(*cache_);
  std::deque<std::pair<WriteSet, Revision>> pending;
  for (int step = 0; step < 1000; ++step) {
    WriteSet writes = draw_writes();
    overlay.add_writes(writes, revision_);
    pending.emplace_back(std::move(writes), revision_);
    for (; !pending.empty() && random_.draw_below(2) == 0; pending.pop_front()) {
      apply_writes(pending.front().first, pending.front().second);
      overlay.remove_writes_through(pending.front().second);
    }
    expect_model(overlay);
    if (pending.empty()) expect_model(*cache_);
  }
}

TEST_P(CacheTest, KeepsSyncedContentsAndPosition) {
  EXPECT_EQ(cache_->get_position(), std::nullopt);
  for (int step = 0; step < 20; ++step) {
    const WriteSet writes = draw_writes();
    apply_writes(writes, revision_);
  }
  ASSERT_EQ(loop_->run_task(cache_->sync()), OkStatus());
  contents_.simulate_power_loss(0);
  reopen_cache();
  expect_model(*cache_);
  EXPECT_EQ(cache_->get_position(), NamespacePosition{.revision = revision_});
  ASSERT_EQ(cache_->apply_changes({}, std::nullopt), OkStatus());
  reopen_cache();
  EXPECT_EQ(cache_->get_position(), std::nullopt);
}

TEST_P(CacheTest, ViewIgnoresLaterChangesAndFailsAfterAClear) {
  apply_writes({{"A", "1"}, {"B", "2"}}, 2);
  const std::unique_ptr<NamespaceReader> view = cache_->open_view();
  apply_writes({{"A", std::nullopt}, {"C", "3"}}, 3);
  EXPECT_EQ(read_contents(*view), (Model{{"A", {"1", 2}}, {"B", {"2", 2}}}));
  ASSERT_EQ(cache_->clear_contents(), OkStatus());
  EXPECT_EQ(get_errno(view->read_key("B").status()), ESTALE);
  EXPECT_EQ(cache_->get_position(), std::nullopt);
  reopen_cache();
  EXPECT_EQ(read_contents(*cache_), Model());
}

TEST_P(CacheTest, LoadsASnapshotInPartsOfAnySize) {
  store_many_keys();
  const Model expected = read_contents(*cache_);
  const std::string bytes = encode_snapshot(*cache_);
  apply_writes({{"Obsolete", ""}}, 8);
  SnapshotLoader loader(*cache_);
  for (std::string_view remainder = bytes; !remainder.empty();) {
    EXPECT_FALSE(loader.is_finished());
    EXPECT_TRUE(!cache_->get_position() || cache_->read_key("Obsolete")->revision == 8);
    const std::string_view part = remainder.substr(0, random_.draw_choice({1, 7, 100'000}));
    ASSERT_EQ(loader.add_bytes(part), OkStatus());
    remainder.remove_prefix(part.size());
  }
  EXPECT_TRUE(loader.is_finished());
  EXPECT_EQ(read_contents(*cache_), expected);
  EXPECT_EQ(cache_->get_position(), NamespacePosition{.revision = 7});
}

TEST_P(CacheTest, DamagedSnapshotGivesNoPosition) {
  store_many_keys();
  const std::string bytes = encode_snapshot(*cache_);
  ASSERT_EQ(cache_->clear_contents(), OkStatus());
  for (const size_t offset : {size_t{3}, size_t{5}, bytes.size() / 2, bytes.size() - 1}) {
    std::string damaged = bytes;
    damaged[offset] ^= 1;
    EXPECT_EQ(get_errno(SnapshotLoader(*cache_).add_bytes(damaged)), EBADMSG) << offset;
    EXPECT_EQ(cache_->get_position(), std::nullopt);
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, CacheTest, testing::Values(CacheKind::kMemory, CacheKind::kRocks));

using RocksCacheTest = CacheTest;

// A cache may be old or empty, but a position never comes with wrong contents.
TEST_P(RocksCacheTest, DamagedFileGivesNoWrongContents) {
  for (const std::string_view name : {"CURRENT", "MANIFEST", ".sst", ".log"}) {
    ASSERT_EQ(cache_->clear_contents(), OkStatus());
    apply_writes({{"A", "1"}}, 2);
    reopen_cache();  // Moves the log into a table.
    apply_writes({{"B", "2"}}, 3);
    cache_.reset();
    for (const std::filesystem::path& path :
         std::filesystem::directory_iterator(get_cache_path())) {
      if (path.filename().string().find(name) == std::string::npos) continue;
      std::fstream(path, std::ios::in | std::ios::out).seekp(9).put('?');
    }
    reopen_cache();
    const auto entries = cache_->read_range({"", "", 10});
    if (!entries.ok()) continue;
    const Revision revision = cache_->get_position().value_or(NamespacePosition{}).revision;
    EXPECT_EQ(entries->size(), revision - kInitialNamespaceRevision) << name;
  }
}

// The row cache holds no value of this size.
TEST_P(RocksCacheTest, ReadsChangesThatWaitForASync) {
  const std::string value(kKiB, 'x');
  apply_writes({{"A", value}, {"B", value}}, 2);
  ASSERT_EQ(loop_->run_task(cache_->sync()), OkStatus());
  apply_writes({{"A", value + "1"}, {"B", std::nullopt}}, 3);
  apply_writes({{"A", value + "2"}}, 4);
  EXPECT_EQ(cache_->read_key("A")->value, value + "2");
  EXPECT_EQ(cache_->read_key("B")->revision, 0);
}

TEST_P(RocksCacheTest, ConcurrentReadIsVoidOnlyAfterAChangeOfItsKeys) {
  apply_writes({{"A", "1"}, {"B", "1"}}, 2);
  const auto try_read = [&](const std::string& changed_key, bool reads_range) {
    return cache_->try_read_concurrently([&](const NamespaceReader& reader) {
      apply_writes({{changed_key, "2"}}, ++revision_);
      std::ignore = reads_range ? reader.read_range({"A", "B", 1}).ok() : reader.read_key("A").ok();
    });
  };
  EXPECT_FALSE(try_read("A", /*reads_range=*/false));
  EXPECT_FALSE(try_read("A", /*reads_range=*/true));
  // One of them shares the bucket of "A" in at most one of 500,000 runs.
  EXPECT_TRUE(try_read("B", /*reads_range=*/false) || try_read("C", /*reads_range=*/false));
}

// Each batch gives all keys its revision.
TEST_P(RocksCacheTest, ConcurrentReadsSeeWholeBatchesAndNoOutdatedOne) {
  const WriteSet writes{{"A", "1"}, {"Large", std::string(kKiB, 'x')}, {"Z", "1"}};
  std::atomic<Revision> applied_revision = 2;
  std::atomic<int> valid_read_count = 0;
  apply_writes(writes, applied_revision);
  const auto read_keys = [&](const std::stop_token& stop, bool reads_range) {
    while (!stop.stop_requested()) {
      const Revision min_revision = applied_revision;
      std::set<Revision> revisions;
      const bool is_valid = cache_->try_read_concurrently([&](const NamespaceReader& reader) {
        for (const auto& [key, value] : writes) {
          revisions.insert(reader.read_key(key).value_or(VersionedValue{}).revision);
        }
        if (!reads_range) return;
        const auto entries = reader.read_range({"A", "B", 1});
        if (entries.ok()) revisions.insert(entries->at(0).revision);
      });
      if (!is_valid) continue;
      ASSERT_EQ(revisions.size(), 1);
      ASSERT_GE(*revisions.begin(), min_revision);
      ++valid_read_count;
    }
  };
  const std::jthread key_reader(read_keys, false);
  const std::jthread range_reader(read_keys, true);
  for (Revision revision = 3; revision < 5000 && !HasFailure(); ++revision) {
    apply_writes(writes, revision);
    applied_revision = revision;
    // Without a pause, nearly every read would be void.
    for (const int count = valid_read_count;
         revision % 50 == 0 && valid_read_count == count && !HasFailure();)
      std::this_thread::yield();
    if (revision % 500 == 0) ASSERT_EQ(loop_->run_task(cache_->sync()), OkStatus());
  }
}

INSTANTIATE_TEST_SUITE_P(Rocks, RocksCacheTest, testing::Values(CacheKind::kRocks));

}  // namespace
}  // namespace ldfs
