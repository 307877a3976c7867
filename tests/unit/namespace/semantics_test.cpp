#include <absl/strings/escaping.h>

#include "common/pointer_log_name.h"
#include "namespace/deletion_record.h"
#include "namespace/removed_logs.h"
#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

TEST_F(NamespaceTest, EmptyPathNamesNoEntry) {
  EXPECT_EQ(look_up(""), ENOENT);
  EXPECT_EQ(set_attributes("", {.mode = 0}), ENOENT);
  EXPECT_EQ(await_errno(client_.look_up({}, {.base = kRootInode})), 0);
}

TEST_F(NamespaceTest, OpenFollowsFlags) {
  EXPECT_EQ(open_file("/file", O_RDWR), ENOENT);
  OpenParameters parameters = make_parameters(O_WRONLY | O_CREAT, 0640);
  parameters.stripe_size = 64 * kKiB;
  const OpenReply created = await_value(client_.open_file(context_, {"/file"}, parameters));
  EXPECT_TRUE(created.is_created);
  EXPECT_EQ(created.attributes.mode, S_IFREG | 0640U);
  EXPECT_EQ(created.capability.layout,
            (FileLayout{get_inode("file"), 64 * kKiB, kGroupCount, true}));
  EXPECT_FALSE(created.capability.can_read);
  EXPECT_TRUE(created.capability.can_write);
  EXPECT_FALSE(await_value(client_.open_file(context_, {"/file"}, parameters)).is_created);

  EXPECT_EQ(create_file("/file"), EEXIST);
  EXPECT_EQ(create_file("/file/child"), ENOTDIR);
  EXPECT_EQ(create_file("/missing/child"), ENOENT);
  EXPECT_EQ(create_file("/new/"), EISDIR);
  EXPECT_EQ(open_file("/file/", O_RDONLY), ENOTDIR);
  EXPECT_EQ(open_file("/", O_RDONLY), EISDIR);
  parameters.stripe_size = kMaxStripeSize + 1;
  EXPECT_EQ(await_errno(client_.open_file(context_, {"/other"}, parameters)), EINVAL);
}

TEST_F(NamespaceTest, ResolvesDotsAndSymbolicLinks) {
  ASSERT_EQ(make_directory("/a"), 0);
  ASSERT_EQ(make_directory("/a/b"), 0);
  ASSERT_EQ(create_file("/a/file"), 0);
  ASSERT_EQ(make_link("/relative", "a/b"), 0);
  ASSERT_EQ(make_link("/a/b/absolute", "/a/file"), 0);
  ASSERT_EQ(make_link("/loop", "loop"), 0);
  ASSERT_EQ(make_link("/dangling", "a/new"), 0);
  EXPECT_EQ(get_inode("/../relative/.././/file"), get_inode("/a/file"));
  EXPECT_EQ(get_inode("relative/absolute"), get_inode("/a/file"));
  EXPECT_EQ(look_up("/loop"), ELOOP);
  EXPECT_EQ(open_file("/a/b/absolute", O_RDONLY | O_NOFOLLOW), ELOOP);
  EXPECT_EQ(create_file("/dangling"), EEXIST);
  EXPECT_EQ(open_file("/dangling", O_RDWR | O_CREAT), 0);
  EXPECT_EQ(unlink_file("/dangling"), 0);
  EXPECT_EQ(look_up("/a/new"), 0);
}

TEST_F(NamespaceTest, RenameRespectsTheDepthLimit) {
  const auto make_chain = [this](const std::string& name, size_t length) {
    std::string path;
    while (length-- > 0) EXPECT_EQ(make_directory(path += "/" + name), 0);
    return path;
  };
  const std::string target = make_chain("a", kMaxDirectoryDepth - 3) + "/b";
  make_chain("b", 4);
  make_chain("c", 2);
  ASSERT_EQ(make_directory("/b/b/b/sibling"), 0);
  EXPECT_EQ(rename_entry("/b", target), ENAMETOOLONG);
  ASSERT_EQ(remove_directory("/b/b/b/b"), 0);
  EXPECT_EQ(rename_entry("/b", target), ENAMETOOLONG);
  ASSERT_EQ(rename_entry("/b/b/b/sibling", "/c/c"), 0);
  ASSERT_EQ(rename_entry("/c", "/b/b/c"), 0);
  EXPECT_EQ(rename_entry("/b", target), ENAMETOOLONG);
  ASSERT_EQ(rename_entry("/b/b/c", "/b/c"), 0);
  EXPECT_EQ(rename_entry("/b", target), 0);
  ASSERT_EQ(make_directory("/d"), 0);
  EXPECT_EQ(rename_entry("/a", "/d/a"), ENAMETOOLONG);
}

TEST_F(NamespaceTest, EnforcesLimits) {
  EXPECT_EQ(create_file(std::string(kMaxNameLength, 'n')), 0);
  EXPECT_EQ(create_file(std::string(kMaxNameLength + 1, 'n')), ENAMETOOLONG);
  EXPECT_EQ(look_up(std::string(kMaxPathLength, '/')), 0);
  EXPECT_EQ(look_up(std::string(kMaxPathLength + 1, '/')), ENAMETOOLONG);
  EXPECT_EQ(create_file(std::string("a\0b", 3)), EINVAL);
  std::string path;
  for (size_t depth = 1; depth <= kMaxDirectoryDepth; ++depth) {
    ASSERT_EQ(make_directory(path += "/d"), 0);
  }
  EXPECT_EQ(make_directory(path + "/d"), ENAMETOOLONG);
  ASSERT_EQ(create_file(path + "/file"), 0);
  EXPECT_EQ(
      await_errno(add_client(0, Role::kUser).look_up({}, {.base = get_inode(path + "/file")})), 0);
}

TEST_F(NamespaceTest, ReadsDirectoryInPages) {
  std::set<std::string> names = {"\x01", "\xff\xfe", "line\nbreak", "quote\""};
  while (names.size() < 2 * kDirectoryPageSize + 1) names.insert(std::to_string(names.size()));
  std::vector<Task<StatusOr<Attributes>>> creations;
  creations.reserve(names.size());
  for (const auto& name : names) creations.push_back(client_.make_directory({}, {name}, 0755));
  for (const auto& result : await_all(std::move(creations))) ASSERT_TRUE(result.ok());
  ASSERT_EQ(create_file("/\x01/nested"), 0);

  std::vector<std::string> listed;
  for (bool has_more = true; has_more;) {
    const ReadDirectoryReply page =
        await_value(client_.read_directory({}, {"/"}, listed.empty() ? "" : listed.back()));
    EXPECT_LE(page.entries.size(), kDirectoryPageSize);
    for (const DirectoryEntry& entry : page.entries) listed.push_back(entry.name);
    has_more = page.has_more;
  }
  EXPECT_EQ(listed, std::vector(names.begin(), names.end()));
}

TEST_F(NamespaceTest, RemovalLeavesOnlyDeletionRecordsAndUnlinkedFiles) {
  ASSERT_EQ(make_directory("/a"), 0);
  ASSERT_EQ(create_file("/a/file"), 0);
  ASSERT_EQ(make_link("/a/link", "file"), 0);
  const InodeId first_inode = get_inode("/a");
  EXPECT_EQ(remove_directory("/a"), ENOTEMPTY);
  EXPECT_EQ(remove_directory("/a/file"), ENOTDIR);
  EXPECT_EQ(remove_directory("/"), EINVAL);
  EXPECT_EQ(unlink_file("/a"), EISDIR);
  EXPECT_EQ(unlink_file("/a/file"), 0);
  EXPECT_EQ(unlink_file("/a/file"), ENOENT);
  EXPECT_EQ(unlink_file("/a/link"), 0);
  EXPECT_EQ(remove_directory("/a/"), 0);

  EXPECT_EQ(unlinked_inodes_, (InodeSet{{{first_inode + 1, first_inode + 2}}}));
  EXPECT_EQ(count_keys(KeyKind::kDeletionRecord), 2U);
  for (const KeyKind kind : {KeyKind::kUnlinkedFile, KeyKind::kInode}) {
    EXPECT_EQ(count_keys(kind), 1U);
    EXPECT_TRUE(journal_.get_keys().contains(make_key(kind, first_inode + 1)));
  }
  EXPECT_EQ(count_keys(KeyKind::kEntry), 0U);
  EXPECT_FALSE(journal_.get_keys().contains(make_key(KeyKind::kTimes, first_inode)));
  EXPECT_EQ(*parse_deletion_record_key(make_deletion_record_key(first_inode)), first_inode);
  EXPECT_FALSE(parse_deletion_record_key("namespace/deleted/1x").ok());
}

TEST_F(NamespaceTest, NoRemovedPointerLogIsReportedAsUnremoved) {
  ASSERT_EQ(make_directory("/a"), 0);
  // The even numbers from 2, out of order as with different clocks.
  constexpr size_t kLogCount = kMaxRemovedLogCount + 7;
  for (size_t index = 0; index < kLogCount; ++index) {
    for (const char* directory : {"", "/a/"}) {
      const size_t number = 2 + 2 * (index * 100 % kLogCount);
      const std::string path = fmt::format("{}{}{}-5", directory, kPointerLogPrefix, number);
      ASSERT_EQ(create_file(path), 0);
      ASSERT_EQ(unlink_file(path), 0);
    }
  }
  const auto query_log = [&](size_t number) {
    return look_up(fmt::format("{}{}-5{}", kPointerLogPrefix, number, kLogQuerySuffix));
  };
  for (size_t number = 2; number <= 2 * kLogCount; number += 2) {
    EXPECT_EQ(query_log(number), ENOENT) << number;
    const bool is_evicted = number <= 2 * (kLogCount - kMaxRemovedLogCount);
    EXPECT_EQ(query_log(number + 1), is_evicted ? ENOENT : kUnremovedLogError) << number;
  }
  EXPECT_EQ(count_keys(KeyKind::kRemovedLogs), 2U);
  EXPECT_EQ(remove_directory("/a"), 0);
  EXPECT_EQ(count_keys(KeyKind::kRemovedLogs), 1U);
}

TEST_F(NamespaceTest, RenameReplacesAndKeepsInode) {
  ASSERT_EQ(create_file("/old"), 0);
  ASSERT_EQ(create_file("/new"), 0);
  const InodeId old_inode = get_inode("/old");
  const InodeId new_inode = get_inode("/new");
  EXPECT_EQ(rename_entry("/new", "/./new"), 0);
  EXPECT_EQ(rename_entry("/new", "/old", /*replaces=*/false), EEXIST);
  EXPECT_EQ(rename_entry("/new", "/missing/old"), ENOENT);
  EXPECT_EQ(rename_entry("/new", "/old"), 0);
  EXPECT_EQ(look_up("/new"), ENOENT);
  EXPECT_EQ(get_inode("/old"), new_inode);
  EXPECT_EQ(await_errno(client_.look_up({}, {.base = new_inode})), 0);
  EXPECT_TRUE(await_value(client_.look_up({}, {.base = old_inode})).attributes.is_unlinked);
  EXPECT_EQ(unlinked_inodes_, (InodeSet{{{old_inode, old_inode + 1}}}));
}

TEST_F(NamespaceTest, UserCredentialCannotOpenAnUnlinkedFileByItsInode) {
  ASSERT_EQ(create_file("/file"), 0);
  const Location location{.base = get_inode("/file")};
  ASSERT_EQ(unlink_file("/file"), 0);
  NamespaceClient& other_user = add_client(0, Role::kUser, kOwnerId + 1);
  EXPECT_EQ(await_errno(other_user.look_up({}, location)), ENOENT);
  for (NamespaceClient* client : {&other_user, &add_client(0, Role::kUser)}) {
    EXPECT_EQ(await_errno(client->open_file({}, location, {.can_read = true})), ENOENT);
  }
}

TEST_F(NamespaceTest, RenamesDirectories) {
  for (const char* path : {"/a", "/a/b", "/empty", "/full"}) ASSERT_EQ(make_directory(path), 0);
  ASSERT_EQ(create_file("/full/file"), 0);
  EXPECT_EQ(rename_entry("/a", "/a/b/c"), EINVAL);
  EXPECT_EQ(rename_entry("/a", "/empty/."), EINVAL);
  EXPECT_EQ(rename_entry("/a/b", "/a"), ENOTEMPTY);
  EXPECT_EQ(rename_entry("/a", "/full"), ENOTEMPTY);
  EXPECT_EQ(rename_entry("/a", "/full/file"), ENOTDIR);
  EXPECT_EQ(rename_entry("/full/file", "/empty"), EISDIR);
  EXPECT_EQ(rename_entry("/a", "/empty"), 0);
  EXPECT_EQ(rename_entry("/empty", "/full/moved"), 0);
  EXPECT_EQ(get_inode("/full/moved/b/../.."), get_inode("/full"));
}

TEST_F(NamespaceTest, MaintainsTimes) {
  ASSERT_EQ(make_directory("/a"), 0);
  const Duration initial_time = get_attributes("/a").modification_time;
  const OpenReply file =
      await_value(client_.open_file({}, {"/a/file"}, make_parameters(O_RDWR | O_CREAT)));
  const Duration creation_time = get_attributes("/a").modification_time;
  EXPECT_GT(creation_time, initial_time);
  ASSERT_EQ(set_attributes("/a", {.mode = 0700}), 0);
  EXPECT_EQ(get_attributes("/a").modification_time, creation_time);
  ASSERT_EQ(set_attributes("/a", {.modification_time = TimeChange{false, 5s}}), 0);
  EXPECT_EQ(get_attributes("/a").modification_time, 5s);

  ASSERT_EQ(rename_entry("/a/file", "/moved"), 0);
  ASSERT_EQ(await_errno(client_.mark_modified(file.capability, 1s)), 0);
  EXPECT_GT(get_attributes("/moved").modification_time, file.attributes.modification_time);
}

TEST_F(NamespaceTest, InodeBoundarySeparatesFilesOfAllManagers) {
  const auto create_through = [this](size_t manager_index, const std::string& prefix) {
    return await_value(add_client(manager_index)
                           .make_directory({}, {prefix + std::to_string(manager_index)}, 0755))
        .layout.inode;
  };
  const InodeId highest =
      std::max({create_through(0, "old"), create_through(1, "old"), create_through(2, "old")});
  const InodeId boundary = await_value(managers_[1].service.allocate_inode_boundary());
  EXPECT_GT(boundary, highest);
  for (size_t index = 0; index < kManagerCount; ++index) {
    EXPECT_GT(create_through(index, "new"), boundary);
  }
}

TEST(RecordTest, KeepsItsStoredFormat) {
  const InodeRecord record{{{0, 4096, 3, true}, 1, 2, 3, 4ns, 5ns, 6ns, "t", false, 0, 7ns},
                           {8, "n"},
                           /*has_pending_removal=*/true};
  EXPECT_EQ(absl::BytesToHexString(encode_record(record)),
            "080110021803210400000000000000290500000000000000310600000000000000390700000000000000"
            "40802048035001580862016e6a01747001");
  EXPECT_EQ(absl::BytesToHexString(make_entry_key({258, "n"})), "4400000000000001026e");
}

TEST_F(NamespaceTest, RefusesValueOfNewerFormat) {
  ASSERT_EQ(create_file("/file"), 0);
  const std::string key = make_key(KeyKind::kInode, get_inode("/file"));
  const std::string value = journal_.get_keys().at(key).value;
  // An unknown field, a known one of another type, and one that is cut off.
  for (const char* suffix : {"\xf8\x7f\x01", "\x0a\x01x", "\x62\x09x"}) {
    journal_.put_key(key, value + suffix);
    EXPECT_EQ(open_file("/file", O_RDWR | O_CREAT), EIO);
    EXPECT_EQ(unlink_file("/file"), EIO);
  }
}

}  // namespace
}  // namespace ldfs
