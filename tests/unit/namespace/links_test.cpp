// Hard links and extended attributes.
#include "namespace/entries.h"
#include "namespace/unlinked_files.h"
#include "protocol/activity_messages.h"
#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

class LinkTest : public NamespaceTest {
 protected:
  LinkTest() { EXPECT_EQ(create_file("/file"), 0); }

  int link_entry(const std::string& source, const std::string& target) {
    return await_errno(client_.link_entry(context_, {source}, {target}));
  }
  int set_attribute(const std::string& path, SetExtendedAttributeRequest request) {
    request.location = {path};
    return await_errno(client_.set_extended_attribute(context_, std::move(request)));
  }
  StatusOr<std::string> read_attributes(const std::string& path, std::optional<std::string> name) {
    return simulator_.run_task(client_.read_extended_attributes(context_, {path}, std::move(name)));
  }
  uint64_t count_bytes() { return read_counters(journal_.get_cache())->byte_count; }
};

TEST_F(LinkTest, FileIsUnlinkedOnlyWithItsLastName) {
  const InodeId inode = get_inode("/file");
  std::vector<std::string> paths{"/file"};
  SeededRandom& random = simulator_.get_random();
  for (int step = 0; !paths.empty(); ++step) {
    EXPECT_TRUE(unlinked_inodes_.empty());
    std::swap(paths.back(), paths[random.draw_below(paths.size())]);
    const Attributes attributes = get_attributes(paths.back());
    ASSERT_EQ(attributes.layout.inode, inode);
    ASSERT_EQ(attributes.extra_link_count + 1, paths.size());
    const std::string new_path = fmt::format("/{}", step);
    const uint64_t choice = step < 10 ? 0 : random.draw_between(step < 200 ? 0 : 2, 4);
    if (choice <= 1) {
      ASSERT_EQ(link_entry(paths.back(), new_path), 0);
      paths.push_back(new_path);
    } else if (choice == 2) {
      ASSERT_EQ(rename_entry(std::exchange(paths.back(), new_path), new_path), 0);
    } else if (choice == 3 || paths.size() == 1) {
      ASSERT_EQ(unlink_file(paths.back()), 0);
      paths.pop_back();
    } else {
      ASSERT_EQ(rename_entry(paths.back(), paths.front()), 0);  // Both names stay.
    }
  }
  EXPECT_EQ(unlinked_inodes_, (InodeSet{{{inode, inode + 1}}}));
  EXPECT_EQ(count_keys(KeyKind::kEntry) + count_keys(KeyKind::kLink) + count_bytes(), 0U);
  EXPECT_EQ(await_errno(client_.link_entry({}, {.base = inode}, {"/again"})), ENOENT);
}

TEST_F(LinkTest, ReplacedNameLeavesTheOtherLink) {
  const InodeId inode = get_inode("/file");
  managers_[0].inject_commit_fault(TransactionFault::kLoseReply);
  ASSERT_EQ(link_entry("/file", "/step-1"), 0);
  ASSERT_EQ(create_file("/partial"), 0);
  ASSERT_EQ(rename_entry("/partial", "/file"), 0);
  EXPECT_TRUE(unlinked_inodes_.empty());
  EXPECT_EQ(get_attributes("/step-1").extra_link_count, 0U);
  NamespaceClient& admin = add_client(0, Role::kAdmin, 0);
  EXPECT_EQ(await_value(admin.get_channel().call(GetPathRequest{inode}, 1s)).path, "/step-1");
}

TEST_F(LinkTest, RefusesWhatLinuxRefuses) {
  ASSERT_EQ(make_directory("/directory"), 0);
  EXPECT_EQ(link_entry("/directory", "/new"), EPERM);
  EXPECT_EQ(link_entry("/file", "/directory"), EEXIST);
  EXPECT_EQ(link_entry("/absent", "/new"), ENOENT);
  ASSERT_EQ(create_file("/shared", 0666), 0);
  ASSERT_EQ(create_file("/setuid", 04666), 0);
  context_.user = User{kOwnerId + 1, {kOwnerId + 1}};
  EXPECT_EQ(link_entry("/file", "/new"), EPERM);
  EXPECT_EQ(link_entry("/setuid", "/new"), EPERM);
  EXPECT_EQ(link_entry("/shared", "/directory/new"), EACCES);
  std::vector<Task<StatusOr<LookupReply>>> calls;
  while (calls.size() < kMaxLinkCount - 1) {
    calls.push_back(client_.link_entry(context_, {"/shared"}, {std::to_string(calls.size())}));
  }
  for (const auto& reply : await_all(std::move(calls))) ASSERT_EQ(reply.status(), OkStatus());
  EXPECT_EQ(link_entry("/shared", "/new"), EMLINK);
}

TEST_F(LinkTest, UserReachesAnInodeThroughAnyPermittedLink) {
  ASSERT_EQ(make_directory("/private", 0700), 0);
  ASSERT_EQ(rename_entry("/file", "/private/file"), 0);
  const Location location{.base = get_inode("/private/file")};
  NamespaceClient& user = add_client(0, Role::kUser, kOwnerId + 1);
  ASSERT_EQ(link_entry("/private/file", "/private/other"), 0);
  EXPECT_EQ(await_errno(user.look_up({}, location)), EACCES);
  ASSERT_EQ(link_entry("/private/file", "/public"), 0);
  EXPECT_EQ(await_errno(user.look_up({}, location)), 0);
}

TEST_F(LinkTest, ExtendedAttributesFollowTheirFlagsAndLimits) {
  const std::string value(64 * kKiB, '\0');
  EXPECT_EQ(set_attribute("/file", {.name = "user.a", .value = "", .must_exist = true}), ENODATA);
  managers_[0].inject_commit_fault(TransactionFault::kLoseReply);
  EXPECT_EQ(set_attribute("/file", {.name = "user.a", .value = "", .must_not_exist = true}), 0);
  EXPECT_EQ(set_attribute("/file", {.name = "user.a", .value = "", .must_not_exist = true}),
            EEXIST);
  EXPECT_EQ(set_attribute("/file", {.name = "user.b", .value = value}), 0);
  EXPECT_EQ(set_attribute("/file", {.name = "user.b", .value = value}), 0);
  EXPECT_EQ(set_attribute("/file", {.name = "user.a", .value = std::string(kKiB, 'x')}), ENOSPC);
  EXPECT_EQ(set_attribute("/file", {.name = "trusted.a", .value = ""}), EOPNOTSUPP);
  EXPECT_EQ(set_attribute("/file", {.name = "user.", .value = ""}), EINVAL);
  ASSERT_EQ(rename_entry("/file", "/moved"), 0);
  EXPECT_EQ(read_attributes("/moved", "user.a").value(), "");
  EXPECT_EQ(read_attributes("/moved", "user.b").value(), value);
  EXPECT_EQ(read_attributes("/moved", {}).value(), std::string("user.a\0user.b\0", 14));
  EXPECT_EQ(set_attribute("/moved", {.name = "user.a"}), 0);
  EXPECT_EQ(set_attribute("/moved", {.name = "user.a"}), ENODATA);
  EXPECT_EQ(get_errno(read_attributes("/moved", "user.a").status()), ENODATA);
}

TEST_F(LinkTest, ExtendedAttributesNeedPermission) {
  ASSERT_EQ(create_file("/private", 0600), 0);
  ASSERT_EQ(make_link("/link", "file"), 0);
  EXPECT_EQ(set_attribute("/link", {.name = "user.a", .value = ""}), EPERM);
  context_.user = User{kOwnerId + 1, {kOwnerId + 1}};
  EXPECT_EQ(set_attribute("/file", {.name = "user.a", .value = ""}), EACCES);
  EXPECT_EQ(set_attribute("/", {.name = "user.a", .value = ""}), EPERM);
  EXPECT_EQ(get_errno(read_attributes("/private", "user.a").status()), EACCES);
}

TEST_F(LinkTest, ExtendedAttributesEndWithTheirInode) {
  const InodeId inode = get_inode("/file");
  ASSERT_EQ(make_directory("/directory"), 0);
  for (const char* path : {"/file", "/directory"}) {
    ASSERT_EQ(set_attribute(path, {.name = "user.a", .value = "value"}), 0);
  }
  ASSERT_EQ(remove_directory("/directory"), 0);
  ASSERT_EQ(unlink_file("/file"), 0);
  EXPECT_EQ(count_keys(KeyKind::kExtendedAttribute), 1U);
  EXPECT_TRUE(await_value(managers_[0].names.execute(
      [&](NamespaceView& view) { return delete_unlinked_file(view, inode); })));
  EXPECT_EQ(count_keys(KeyKind::kExtendedAttribute) + count_bytes(), 0U);
}

}  // namespace
}  // namespace ldfs
