// The first start on the namespace that an earlier release has left in etcd.

#include "namespace/etcd_format.h"
#include "namespace/legacy/legacy_format.h"
#include "simulation/harness/manager_loss.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr InodeId kDirectory = 2;
constexpr InodeId kFirstFile = 100;
constexpr size_t kFileCount = 3;

class MigrationTest : public Scenario {
 protected:
  // A step is a commit in etcd, or a write of the namespace to a manager or a server.
  void start_first_run() {
    proxy_.reset();
    options_.manager_count = 3;
    cluster_.emplace(options_);
    proxy_.emplace(get_network());
    put_entry(0, "/", {{kRootInode}, S_IFDIR | 0777});
    put_entry(kRootInode, "directory", {{kDirectory}, S_IFDIR | 0777});
    for (size_t index = 0; index < kFileCount; ++index) {
      put_entry(kDirectory, std::to_string(index), {{kFirstFile + index, 65536, 6}, S_IFREG});
    }
    put_key(legacy::kInodeCounterKey, encode_stored_value(kFirstFile + kFileCount));
    write_count_ = 0;
    for (const MessageType type : {MessageType::kWrite, MessageType::kWriteVoterCache}) {
      for (const bool is_reply : {false, true}) {
        proxy_->add_observer({.type = type, .is_reply = is_reply, .includes_journal_writes = true},
                             [this](const ObservedMessage& /*message*/) { ++write_count_; });
      }
    }
  }
  // Each takes over 600 bytes of metadata.
  void add_long_names(size_t count) {
    const InodeId first_inode = kFirstFile + kFileCount;
    for (InodeId inode = first_inode; inode < first_inode + count; ++inode)
      put_entry(kRootInode, fmt::format("{:0255}", inode), {{inode, 65536, 6}, S_IFREG});
    put_key(legacy::kInodeCounterKey, encode_stored_value(first_inode + count));
  }
  uint64_t count_steps() { return get_database().get_revision() + write_count_; }
  bool has_old_keys() {
    return get_database().get_entries().contains(std::string(legacy::kInodeCounterKey));
  }

  void expect_names() {
    NamespaceClient& names = cluster_->add_client().get_namespace();
    const auto listing = get_simulator().run_task(names.read_directory({}, {"/directory"}, ""));
    require_ok(listing.status());
    ASSERT_EQ(listing->entries.size(), kFileCount);
    for (size_t index = 0; index < kFileCount; ++index) {
      EXPECT_EQ(listing->entries[index].attributes.layout.inode, kFirstFile + index);
    }
  }

 private:
  KeyValueDatabase& get_database() { return get_simulator().get_database(); }
  void put_key(std::string_view key, std::string value) {
    get_database().apply_transaction({.puts = {{std::string(key), std::move(value)}}});
  }
  void put_entry(InodeId parent, const std::string& name, const legacy::StoredAttributes& stored) {
    std::string value = encode_stored_value(stored);
    value[0] = legacy::kTimedEntryVersion;
    put_key(fmt::format("namespace/entry/{:016x}/{}", parent, name), std::move(value));
  }

  uint64_t write_count_ = 0;
};

// The recovery shows that the servers had the names by the time that etcd lost them.
TEST_F(MigrationTest, PowerLossAfterEachStepLosesNoName) {
  start_first_run();
  wait_until("the end of the migration", [&] { return !has_old_keys(); });
  const uint64_t step_count = count_steps();
  for (uint64_t step = 0; step <= step_count && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step {} of {}", step, step_count));
    start_first_run();
    if (step <= count_steps()) continue;
    wait_until("the step", [&] { return count_steps() >= step; });
    for (Node* node : cluster_->get_nodes()) node->lose_power();
    for (Node* node : cluster_->get_nodes()) node->start();
    expect_names();
    wait_until("the end of the migration", [&] { return !has_old_keys(); });
    lose_manager_data(*cluster_);
    require_ok(recover_managers(*cluster_).status());
    expect_names();
  }
}

// N890
TEST_F(MigrationTest, UnlinkSucceedsWhileTheFirstSnapshotDoesNotFit) {
  options_.server.store.capacity_bytes = 2 * kMiB;
  start_first_run();
  add_long_names(5000);
  run_for(30s);
  NamespaceClient& names = cluster_->add_client().get_namespace();
  EXPECT_EQ(get_simulator().run_task(names.unlink_file({20s}, {"/directory/0"})), OkStatus());
  EXPECT_TRUE(has_old_keys());  // The first snapshot removes them.
}

}  // namespace
}  // namespace ldfs
