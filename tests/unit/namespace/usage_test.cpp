#include <numeric>

#include "namespace/unlinked_files.h"
#include "namespace/usage/accounts.h"
#include "namespace/usage/usage_progress.h"
#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

class UsageTest : public NamespaceTest {
 protected:
  int set_limits(const std::string& path, QuotaLimits limits) {
    return await_errno(admin_.set_quota(
        {},
        {.location = {path}, .byte_limit = limits.byte_limit, .file_limit = limits.file_limit}));
  }
  void set_bytes(const std::string& path, uint64_t byte_count) {
    const InodeId inode = get_inode(path);
    ASSERT_EQ(await_errno(managers_.front().names.execute([&](NamespaceView& view) {
                AccountUpdate update(view);
                LDFS_RETURN_IF_ERROR(update.set_group_bytes(inode, {{{0, byte_count}}}));
                return update.write_changes();
              })),
              0);
  }
  Usage get_usage(const std::string& path) { return await_value(client_.get_usage({}, {path})); }
  std::vector<QuotaEntry> list_quotas(NamespaceClient& client) {
    std::vector<QuotaEntry> entries;
    ListQuotasRequest request;
    do {
      const ListQuotasReply page = await_value(client.get_channel().call(request, 1min));
      entries.insert(entries.end(), page.entries.begin(), page.entries.end());
      request.cursor = page.next_cursor;
    } while (!request.cursor.empty());
    return entries;
  }

  // Compares each directory's usage with its listing, and returns it.
  Usage check_tree(const std::string& path) {
    Usage expected;
    for (const auto& entry : await_value(client_.read_directory({}, {path}, "")).entries) {
      const std::string child = path + entry.name;
      const bool is_directory = entry.attributes.is_directory();
      Usage usage{.file_count = 1};
      if (!entry.attributes.is_symbolic_link())
        usage = is_directory ? check_tree(child + "/") : get_usage(child);
      expected.byte_count += usage.byte_count;
      expected.file_count += usage.file_count;
      expected.directory_count += usage.directory_count + (is_directory ? 1 : 0);
    }
    EXPECT_EQ(get_usage(path), expected) << path;
    return expected;
  }

  void change_randomly(int count) {
    auto& random = simulator_.get_random();
    const auto draw_path = [&] {
      std::string path;
      for (uint64_t depth = random.generate_uint64() % 3; depth < 3; ++depth)
        path += fmt::format("/{}", random.generate_uint64() % 3);
      return path;
    };
    for (; count > 0; --count) {
      const std::string path = draw_path();
      const uint64_t choice = random.generate_uint64() % 8;
      if (choice < 2) make_directory(path);
      if (choice == 2 && create_file(path) == 0) set_bytes(path, 1 + count);
      if (choice == 3) remove_directory(path);
      if (choice == 4) make_link(path, "/absent/target");
      if (choice == 5) unlink_file(path);
      if (choice > 5) rename_entry(path, draw_path());
      delete_unlinked_files();
    }
  }
  void delete_unlinked_files() {
    for (const Interval<InodeId>& inodes : std::exchange(unlinked_inodes_, {}).intervals) {
      for (InodeId inode = inodes.begin; inode < inodes.end; ++inode) {
        EXPECT_TRUE(await_value(managers_.front().names.execute(
            [inode](NamespaceView& view) { return delete_unlinked_file(view, inode); })));
      }
    }
  }

  NamespaceClient& admin_ = add_client(0, Role::kAdmin, 0);
};

TEST_F(UsageTest, TotalsFollowRandomChanges) {
  for (int round = 0; round < 20; ++round) {
    change_randomly(50);
    const Usage total = check_tree("/");
    EXPECT_EQ(list_quotas(admin_).at(0).usage, total);
    EXPECT_EQ(count_keys(KeyKind::kInodeAccount), total.count_inodes() + 1);
  }
}

TEST_F(UsageTest, CountsTheInodesOfAnEarlierReleaseAmidChanges) {
  change_randomly(300);
  ASSERT_EQ(await_errno(managers_.front().names.execute([](NamespaceView& view) {
              for (const KeyKind kind : {KeyKind::kUserAccount, KeyKind::kInodeAccount}) {
                const auto pairs = view.read_range(make_kind_range(kind, UINT32_MAX));
                for (const KeyValue& pair : pairs.value()) view.remove_key(pair.key);
              }
              return OkStatus();
            })),
            0);
  change_randomly(30);
  EXPECT_TRUE(await_value(managers_.front().names.execute(charge_next_inodes)));
  EXPECT_GT(check_tree("/").count_inodes(), 5);
}

TEST_F(UsageTest, FileLimitCountsAllInodesButNoLinks) {
  ASSERT_EQ(make_directory("/a"), 0);
  ASSERT_EQ(make_directory("/a/b"), 0);
  ASSERT_EQ(set_limits("/a", {.file_limit = 3}), 0);
  EXPECT_EQ(create_file("/a/b/old"), 0);
  EXPECT_EQ(create_file("/a/new"), 0);
  EXPECT_EQ(create_file("/a/b/file"), EDQUOT);
  EXPECT_EQ(make_directory("/a/c"), EDQUOT);
  EXPECT_EQ(make_link("/a/c", "b"), EDQUOT);
  EXPECT_EQ(await_errno(client_.link_entry({}, {"/a/new"}, {"/a/link"})), 0);
  EXPECT_EQ(open_file("/a/new", O_WRONLY | O_CREAT), 0);
  EXPECT_EQ(rename_entry("/a/new", "/a/b/old"), 0);
  EXPECT_EQ(create_file("/a/b/file"), 0);
}

TEST_F(UsageTest, MoveIsRefusedOnlyIfItRaisesAUsagePastItsLimit) {
  for (const char* path : {"/a", "/a/b", "/tree"}) ASSERT_EQ(make_directory(path), 0);
  for (const char* path : {"/a/file", "/tree/file"}) {
    ASSERT_EQ(create_file(path), 0);
    set_bytes(path, 100);
  }
  ASSERT_EQ(set_limits("/a", {.byte_limit = 150}), 0);
  EXPECT_EQ(rename_entry("/tree", "/a/b/tree"), EDQUOT);
  ASSERT_EQ(set_limits("/a", {.byte_limit = 1, .file_limit = 1}), 0);
  EXPECT_EQ(rename_entry("/a/file", "/a/b/file"), 0);
  EXPECT_EQ(rename_entry("/a/b", "/tree/b"), 0);
  EXPECT_EQ(get_usage("/a"), Usage{});
  EXPECT_EQ(get_usage("/tree"), (Usage{200, 2, 1}));
}

TEST_F(UsageTest, RemovalOfTheFirstLinkMovesTheChargePastAnyLimit) {
  ASSERT_EQ(make_directory("/a"), 0);
  ASSERT_EQ(create_file("/file"), 0);
  set_bytes("/file", 100);
  ASSERT_EQ(set_limits("/a", {.byte_limit = 1}), 0);
  ASSERT_EQ(await_errno(client_.link_entry({}, {"/file"}, {"/a/link"})), 0);
  EXPECT_EQ(get_usage("/"), (Usage{100, 1, 1}));
  EXPECT_EQ(unlink_file("/file"), 0);
  EXPECT_EQ(get_usage("/a"), (Usage{100, 1, 0}));
  EXPECT_EQ(create_file("/a/file"), EDQUOT);
}

TEST_F(UsageTest, RenameWithinADirectoryIgnoresTheLimitsAboveOtherLinks) {
  for (const char* path : {"/run", "/archive"}) ASSERT_EQ(make_directory(path), 0);
  for (const char* path : {"/run/state", "/run/new"}) ASSERT_EQ(create_file(path), 0);
  set_bytes("/run/state", 100);
  ASSERT_EQ(set_limits("/archive", {.byte_limit = 1}), 0);
  ASSERT_EQ(await_errno(client_.link_entry({}, {"/run/state"}, {"/archive/state"})), 0);
  EXPECT_EQ(rename_entry("/run/state", "/run/old"), 0);
  EXPECT_EQ(rename_entry("/archive/state", "/archive/old"), 0);
  EXPECT_EQ(get_usage("/run"), (Usage{100, 2, 0}));
  EXPECT_EQ(rename_entry("/run/new", "/run/old"), 0);
  EXPECT_EQ(get_usage("/archive"), (Usage{100, 1, 0}));
  EXPECT_EQ(unlink_file("/archive/old"), 0);
}

TEST_F(UsageTest, ChangeOfTheOwnerMovesTheCharge) {
  ASSERT_EQ(create_file("/file"), 0);
  set_bytes("/file", 100);
  ASSERT_EQ(await_errno(admin_.set_quota({}, {.uid = 5, .byte_limit = 1})), 0);
  ASSERT_EQ(await_errno(admin_.set_attributes({}, {"/file"}, {.uid = 5})), 0);
  const std::vector<QuotaEntry> entries = list_quotas(admin_);
  ASSERT_EQ(entries.size(), 1);
  EXPECT_EQ(entries[0].uid, 5);
  EXPECT_EQ(entries[0].usage, (Usage{100, 1, 0}));
}

TEST_F(UsageTest, RemovedDirectoryLeavesNoKeys) {
  ASSERT_EQ(make_directory("/a"), 0);
  ASSERT_EQ(make_directory("/a/b"), 0);
  ASSERT_EQ(create_file("/a/b/file"), 0);
  set_bytes("/a/b/file", 100);
  ASSERT_EQ(set_limits("/a", {.byte_limit = 1}), 0);
  ASSERT_EQ(unlink_file("/a/b/file"), 0);
  for (const char* path : {"/a/b", "/a"}) ASSERT_EQ(remove_directory(path), 0);
  EXPECT_EQ(get_usage("/"), (Usage{100, 0, 0}));
  delete_unlinked_files();
  for (const KeyKind kind :
       {KeyKind::kUserAccount, KeyKind::kInodeAccount, KeyKind::kQuota, KeyKind::kFullAccount}) {
    EXPECT_EQ(count_keys(kind), 0) << static_cast<char>(kind);
  }
}

TEST_F(UsageTest, ListsAllPagesAndShowsAUserOnlyItsOwnPart) {
  for (uint32_t uid = 0; uid < 200; ++uid) {
    const std::string path = fmt::format("/{}", uid);
    ASSERT_EQ(await_errno(admin_.make_directory({}, {path}, uid == 7 ? 0755 : 0700)), 0);
    ASSERT_EQ(set_limits(path, {.file_limit = 1}), 0);
    ASSERT_EQ(await_errno(admin_.set_quota({}, {.uid = uid, .byte_limit = 1})), 0);
  }
  EXPECT_EQ(list_quotas(admin_).size(), 400);
  NamespaceClient& user = add_client(0, Role::kUser, 150);
  const std::vector<QuotaEntry> entries = list_quotas(user);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].uid, 150);
  EXPECT_EQ(entries[1].path, "/7");
  EXPECT_EQ(await_errno(user.get_usage({}, {"/8"})), EACCES);
}

TEST(GroupRunsTest, MatchesAnArrayAndStaysShortForADenseFile) {
  constexpr GroupId kCount = 64;
  Simulator simulator(1);
  std::array<uint64_t, kCount> expected{};
  std::vector<uint64_t> runs;
  std::vector<GroupBytes> all_groups;
  for (int round = 0; round < 200; ++round) {
    std::vector<GroupBytes> updates;
    all_groups.clear();
    for (GroupId group = 0; group < kCount; ++group) {
      const uint64_t number = simulator.get_random().generate_uint64() % 16;
      if (number < 3) updates.push_back({group, expected.at(group) = number});
      all_groups.push_back({group, expected.at(group)});
    }
    runs = update_group_runs(runs, updates);
    ASSERT_EQ(runs, update_group_runs({}, all_groups));
    ASSERT_EQ(sum_group_runs(runs), std::reduce(expected.begin(), expected.end()));
  }
  for (GroupBytes& group : all_groups) group.byte_count = kMiB;
  EXPECT_EQ(update_group_runs(runs, all_groups), (std::vector<uint64_t>{0, kCount, kMiB}));
}

}  // namespace
}  // namespace ldfs
