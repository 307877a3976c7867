// The conversion of the keys that releases up to 0.4.0 have left in etcd.
#include "namespace/entries.h"
#include "namespace/legacy/legacy_format.h"
#include "namespace/legacy/legacy_namespace.h"
#include "namespace/unlinked_files.h"
#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

constexpr InodeId kDirectory = 2;
constexpr InodeId kFirstFile = 1000;
constexpr size_t kFileCount = 2500;
constexpr InodeId kUnlinkedFile = 900;
constexpr InodeId kNextInode = 70'000;

class LegacyTest : public NamespaceTest {
 protected:
  LegacyTest() {
    put_entry(0, "/", {{kRootInode}, S_IFDIR | 0755, kOwnerId});
    // As in release 0.2.0, the directories have no heights.
    for (InodeId inode = kDirectory; inode < kDirectory + kMaxDirectoryDepth; ++inode) {
      put_entry(inode - 1, "d", {{inode}, S_IFDIR | 0755, kOwnerId});
    }
    for (size_t index = 0; index < kFileCount; ++index) {
      put_entry(kDirectory, fmt::format("\xff{}", index),
                {{kFirstFile + index, 65536, 48},
                 S_IFREG | 0640 | legacy::kPendingRemovalFlag,
                 kOwnerId,
                 7,
                 1s,
                 2s,
                 3s,
                 "",
                 index * 1s});
    }
    put_entry(kRootInode, "link", {.layout = {500}, .mode = S_IFLNK | 0777, .link_target = "d/d"});
    put_entry(0, "unlinked/0000000000000384", {{kUnlinkedFile}, S_IFREG, 0, 0, 9s});
    put_key("namespace/times/0000000000000002", encode_stored_value(DirectoryTimes{5s, 6s}));
    put_key("namespace/removed_logs/0000000000000002", encode_stored_value(NumberList{4, 8}));
    put_key("namespace/inode_counter", encode_stored_value(kNextInode));
    for (const char* key : {"namespace/name/1", "namespace/session/1", "namespace/changes/1",
                            "namespace/deleted/0000000000000400"}) {
      put_key(key, "");
    }
  }

  void put_key(std::string key, std::string value) {
    database_.apply_transaction({.puts = {{std::move(key), std::move(value)}}});
  }
  void put_entry(InodeId parent, const std::string& name, const legacy::StoredAttributes& stored) {
    std::string value = encode_stored_value(stored);
    if (stored.modification_update_time == 0s) {
      value.resize(value.size() - sizeof(Duration));
    } else {
      value[0] = legacy::kTimedEntryVersion;
    }
    put_key(fmt::format("namespace/entry/{:016x}/{}", parent, name), value);
  }
  int import_namespace() { return await_errno(import_legacy_namespace(etcd_, cache_)); }

  // Fails the transaction after the next `count`, perhaps after it has run.
  void fail_after(int count) {
    etcd_.set_fault_selector([count](const Transaction& /*transaction*/) mutable {
      return count-- == 0 ? TransactionFault::kLoseReply : TransactionFault::kNone;
    });
  }

  KeyValueDatabase& database_ = simulator_.get_database();
  SimulatedKeyValueStore& etcd_ = managers_[0].store;
  MemoryCache& cache_ = journal_.get_cache();
};

TEST_F(LegacyTest, KeepsEveryNameAndAttribute) {
  ASSERT_EQ(import_namespace(), 0);
  EXPECT_EQ(get_attributes("/").mode, S_IFDIR | 0755U);
  for (const size_t index : {size_t{0}, kFileCount - 1}) {
    const Attributes file = get_attributes(fmt::format("/d/\xff{}", index));
    EXPECT_EQ(file.layout, (FileLayout{kFirstFile + index, 65536, 48, false}));
    EXPECT_EQ(std::tuple(file.mode, file.uid, file.gid), std::tuple(S_IFREG | 0640, kOwnerId, 7));
    EXPECT_EQ(std::tuple(file.access_time, file.modification_time, file.change_time,
                         file.modification_update_time),
              std::tuple(1s, 2s, 3s, index * 1s));
  }
  EXPECT_EQ(count_keys(KeyKind::kEntry), kFileCount + kMaxDirectoryDepth + 1);
  EXPECT_EQ(read_counters(cache_)->entry_count, count_keys(KeyKind::kEntry));
  EXPECT_EQ(get_inode("/link/"), kDirectory + 1);
  EXPECT_EQ(get_attributes("/d").modification_time, 5s);
  EXPECT_EQ(read_record<NumberList>(cache_, make_key(KeyKind::kRemovedLogs, kDirectory))->value,
            (NumberList{4, 8}));
  const auto unlinked = list_unlinked_files(NamespaceView(cache_, 1), 0, 10).value();
  ASSERT_EQ(unlinked.size(), 1U);
  EXPECT_EQ(std::pair(unlinked[0].inode, unlinked[0].access_time),
            std::pair(kUnlinkedFile, Duration(9s)));
  EXPECT_TRUE(await_value(client_.look_up({}, {.base = kUnlinkedFile})).attributes.is_unlinked);

  ASSERT_EQ(make_directory("/new"), 0);
  EXPECT_EQ(get_inode("/new"), kNextInode);
  EXPECT_EQ(rename_entry("/d", "/new/d"), ENAMETOOLONG);
  EXPECT_EQ(rename_entry("/d/d", "/new/d"), 0);
}

TEST_F(LegacyTest, InterruptedImportLeavesNoPosition) {
  for (int count = 0;; ++count) {
    fail_after(count);
    if (import_namespace() == 0) break;
    EXPECT_EQ(cache_.get_position(), std::nullopt);
  }
  EXPECT_EQ(cache_.get_position(), NamespacePosition{});
  EXPECT_EQ(count_keys(KeyKind::kEntry), kFileCount + kMaxDirectoryDepth + 1);
}

TEST_F(LegacyTest, InterruptedRemovalAllowsNoImportAndContinues) {
  for (int count = 0; await_value(has_legacy_namespace(etcd_)); ++count) {
    fail_after(count);
    await_errno(remove_legacy_namespace(etcd_));
    etcd_.set_fault_selector(nullptr);
    EXPECT_EQ(import_namespace(), ESTALE);
  }
  EXPECT_EQ(database_.get_entries().size(), 2U);
  EXPECT_TRUE(database_.get_entries().contains("namespace/deleted/0000000000000400"));
}

}  // namespace
}  // namespace ldfs
