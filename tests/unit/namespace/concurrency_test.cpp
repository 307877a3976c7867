#include "namespace/entries.h"
#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

TEST_F(NamespaceTest, SimultaneousOpensShareTransactions) {
  constexpr size_t kClientCount = 4000;
  std::vector<Task<StatusOr<OpenReply>>> opens;
  opens.reserve(kClientCount);
  for (size_t index = 0; index < kClientCount; ++index) {
    opens.push_back(add_client(index).open_file({}, {"/file"}, make_parameters(O_RDWR | O_CREAT)));
  }
  const auto replies = await_all(std::move(opens));
  EXPECT_LT(simulator_.get_database().get_transaction_count(), 60U);
  const InodeId inode = get_inode("/file");
  for (const auto& reply : replies) {
    ASSERT_TRUE(reply.ok()) << reply.status();
    EXPECT_EQ(reply->attributes.layout.inode, inode);
  }
  EXPECT_EQ(std::ranges::count_if(replies, [](const auto& reply) { return reply->is_created; }), 1);
}

Task<Status> create_and_unlink(NamespaceClient& client, std::string path) {
  const OpenParameters parameters{.can_write = true, .creates = true, .is_exclusive = true};
  LDFS_CO_RETURN_IF_ERROR((co_await client.open_file({}, {path}, parameters)).status());
  co_return co_await client.unlink_file({}, {path});
}

Task<> reopen_file(NamespaceClient& client, InodeId inode) {
  while (true) {
    const auto file = co_await client.open_file({}, {.base = inode}, {.can_write = true});
    if (file.ok()) (co_await client.mark_modified(file->capability, 1min)).IgnoreError();
  }
}

TEST_F(NamespaceTest, RenameAndUnlinkCompleteWhileClientsReopenTheFiles) {
  TaskGroup writers;
  for (const char* path : {"/source", "/target"}) {
    ASSERT_EQ(create_file(path), 0);
    const InodeId inode = get_inode(path);
    for (int index = 0; index < 8; ++index) writers.spawn(reopen_file(add_client(1), inode));
  }
  context_.timeout = 5s;
  EXPECT_EQ(rename_entry("/source", "/target"), 0);
  EXPECT_EQ(unlink_file("/target"), 0);
}

TEST_F(NamespaceTest, UnlinkOfAnInodeKeepsTheFileThatReplacedItAfterTheLookup) {
  ASSERT_EQ(create_file("/source"), 0);
  ASSERT_EQ(create_file("/target"), 0);
  const InodeId source_inode = get_inode("/source");
  const EntryVersion version = await_value(client_.look_up(context_, {"/target"})).get_version();
  ASSERT_EQ(rename_entry("/source", "/target"), 0);
  EXPECT_EQ(await_errno(client_.unlink_file(context_, {"/target"}, version, version.inode)),
            ENOENT);
  EXPECT_EQ(get_inode("/target"), source_inode);
  EXPECT_EQ(await_errno(client_.unlink_file(context_, {"/target"}, version, source_inode)), 0);
  EXPECT_EQ(look_up("/target"), ENOENT);
}

TEST_F(NamespaceTest, RenameSucceedsAfterConflictsWithAnotherManager) {
  ASSERT_EQ(create_file("/source"), 0);
  ASSERT_EQ(create_file("/target"), 0);
  const std::string key = make_key(KeyKind::kInode, get_inode("/target"));
  int conflict_count = 0;
  managers_[0].store.set_fault_selector([&](const Transaction& transaction) {
    if (!transaction.puts.empty()) {
      journal_.put_key(key, journal_.get_keys().at(key).value);
      // The next round of the election shows that the other manager leads.
      if (++conflict_count == 6) managers_[0].service.follow_leader("manager-1:1");
    }
    return TransactionFault::kNone;
  });
  EXPECT_EQ(rename_entry("/source", "/target"), 0);
}

TEST_F(NamespaceTest, CreatesAndUnlinksShareTransactions) {
  constexpr size_t kFileCount = 3000;
  std::vector<Task<Status>> tasks;
  for (size_t index = 0; index < kFileCount; ++index) {
    if (index % 3 == 0) add_client(index / 3);
    tasks.push_back(create_and_unlink(clients_.back(), std::to_string(index)));
  }
  for (const Status& status : await_all(std::move(tasks))) ASSERT_TRUE(status.ok()) << status;
  EXPECT_LT(simulator_.get_database().get_transaction_count(), kFileCount / 10);
  EXPECT_EQ(count_keys(KeyKind::kUnlinkedFile), kFileCount);
  EXPECT_LE(unlinked_inodes_.intervals.size(), 8U);
}

// Clients of all three managers race on a few names while transactions fail with unknown outcomes.
class RandomOperationTest : public testing::WithParamInterface<uint64_t>, public NamespaceTest {
 protected:
  RandomOperationTest() : NamespaceTest(GetParam()) {}

  Location draw_location() {
    SeededRandom& random = simulator_.get_random();
    Location location;
    for (uint64_t depth = random.draw_between(1, 3); depth > 0; --depth) {
      location.path += random.draw_choice({"/a", "/b"});
    }
    return location;
  }

  Task<Status> run_operation(NamespaceClient& client) {
    const uint64_t choice = simulator_.get_random().draw_below(3);
    const Location location = draw_location();
    if (choice == 0) {
      const auto created = co_await client.make_directory({}, location, 0755);
      if (created.ok()) EXPECT_TRUE(created_inodes_.insert(created->layout.inode).second);
      co_return created.status();
    }
    if (choice == 1) {
      co_return co_await client.rename_entry({}, location, draw_location(), /*replaces=*/false);
    }
    const Status status = co_await client.remove_directory({}, location);
    if (status.ok()) ++removal_count_;
    co_return status;
  }

  Task<Status> run_operations(NamespaceClient& client) {
    const std::set<int> expected_errors = {0, ENOENT, EEXIST, ENOTEMPTY, EINVAL, ESTALE};
    for (int count = 0; count < 100; ++count) {
      const Status status = co_await run_operation(client);
      if (!expected_errors.contains(get_errno(status))) co_return status;
    }
    co_return OkStatus();
  }

  size_t count_descendants(InodeId directory) {
    const ReadDirectoryReply page =
        await_value(client_.read_directory({}, {.base = directory}, ""));
    size_t count = 0;
    for (const DirectoryEntry& entry : page.entries) {
      EXPECT_TRUE(created_inodes_.contains(entry.attributes.layout.inode));
      count += 1 + count_descendants(entry.attributes.layout.inode);
    }
    return count;
  }

  std::set<InodeId> created_inodes_;
  size_t removal_count_ = 0;
};

TEST_P(RandomOperationTest, EveryInodeIsReachableOrDeletedOnce) {
  simulator_.get_database().get_options().unknown_outcome_probability = 0.01;
  simulator_.get_database().get_options().timeout = 20ms;
  std::vector<Task<Status>> tasks;
  while (tasks.size() < 9) tasks.push_back(run_operations(add_client(tasks.size())));
  for (const Status& status : await_all(std::move(tasks))) EXPECT_TRUE(status.ok()) << status;
  simulator_.run_for(1min);

  // A cycle, or an entry created in a removed directory, would be stored but unreachable.
  const size_t live_count = created_inodes_.size() - removal_count_;
  EXPECT_GT(removal_count_, 0U);
  EXPECT_EQ(count_descendants(kRootInode), live_count);
  EXPECT_EQ(count_keys(KeyKind::kEntry), live_count);
  EXPECT_EQ(count_keys(KeyKind::kInode), live_count);
  const NamespaceCounters counters = read_counters(journal_.get_cache()).value();
  EXPECT_EQ(counters.entry_count, live_count);
  EXPECT_EQ(counters.byte_count, live_count * compute_entry_size({kRootInode, "a"}, {}));
  EXPECT_EQ(count_keys(KeyKind::kDeletionRecord), removal_count_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOperationTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace ldfs
