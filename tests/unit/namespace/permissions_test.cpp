#include <unistd.h>

#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

constexpr uint32_t kOtherId = 2000;

TEST_F(NamespaceTest, ChecksModeBitsOfEveryComponent) {
  ASSERT_EQ(make_directory("/private", 0710), 0);
  ASSERT_EQ(create_file("/private/file", 0646), 0);
  ASSERT_EQ(make_link("/link", "private/file"), 0);
  context_.user = User{kOtherId, {kOtherId}};
  EXPECT_EQ(look_up("/private/file"), EACCES);
  EXPECT_EQ(look_up("/private/missing"), EACCES);
  EXPECT_EQ(open_file("/link", O_RDONLY), EACCES);

  context_.user = User{kOtherId, {kOtherId, kOwnerId}};
  EXPECT_EQ(open_file("/link", O_RDONLY), 0);
  EXPECT_EQ(open_file("/link", O_WRONLY), EACCES);
  EXPECT_EQ(await_errno(client_.check_access(context_, {"/link"}, W_OK)), EACCES);
  EXPECT_EQ(await_errno(client_.read_directory(context_, {"/private"}, "")), EACCES);
  EXPECT_EQ(create_file("/private/new"), EACCES);
  EXPECT_EQ(unlink_file("/private/file"), EACCES);
  ASSERT_EQ(create_file("/own"), 0);
  EXPECT_EQ(rename_entry("/own", "/private/new"), EACCES);

  context_.user = User{0, {0}};
  EXPECT_EQ(unlink_file("/private/file"), 0);
}

TEST_F(NamespaceTest, FailsOnlyWhereTheResultDependsOnUnknownGroups) {
  ASSERT_EQ(create_file("/others_only", 0604), 0);
  ASSERT_EQ(create_file("/readable", 0664), 0);
  ASSERT_EQ(make_directory("/shared"), 0);
  ASSERT_EQ(set_attributes("/shared", {.mode = 02777}), 0);
  context_.user = User{kOtherId, {kOtherId}, /*has_unknown_gids=*/true};
  EXPECT_EQ(open_file("/others_only", O_RDONLY), EACCES);
  EXPECT_EQ(open_file("/readable", O_RDONLY), 0);
  EXPECT_EQ(open_file("/readable", O_WRONLY), EACCES);
  EXPECT_EQ(create_file("/shared/setgid", 02755), EPERM);
  ASSERT_EQ(create_file("/shared/file"), 0);
  EXPECT_EQ(set_attributes("/shared/file", {.mode = 02755}), EPERM);
  EXPECT_EQ(set_attributes("/shared/file", {.mode = 0755}), 0);
  EXPECT_EQ(make_directory("/shared/child", 02755), 0);

  context_.user = User{kOtherId, {kOwnerId}, /*has_unknown_gids=*/true};
  EXPECT_EQ(open_file("/readable", O_WRONLY), 0);
}

TEST_F(NamespaceTest, OnlyCreatorMayWriteReadOnlyFile) {
  EXPECT_EQ(open_file("/file", O_RDWR | O_CREAT, 0444), 0);
  EXPECT_EQ(open_file("/file", O_RDWR | O_CREAT, 0444), EACCES);
}

TEST_F(NamespaceTest, StickyBitProtectsEntries) {
  ASSERT_EQ(create_file("/file", 0666), 0);
  context_.user = User{kOtherId, {kOtherId}};
  ASSERT_EQ(create_file("/own"), 0);
  EXPECT_EQ(unlink_file("/file"), EPERM);
  EXPECT_EQ(rename_entry("/file", "/moved"), EPERM);
  EXPECT_EQ(rename_entry("/own", "/file"), EPERM);
  EXPECT_EQ(unlink_file("/own"), 0);
}

TEST_F(NamespaceTest, RestrictsAttributeChanges) {
  ASSERT_EQ(create_file("/file", 0664), 0);
  EXPECT_EQ(set_attributes("/file", {.uid = kOtherId}), EPERM);
  EXPECT_EQ(set_attributes("/file", {.gid = kOtherId}), EPERM);
  context_.user = User{kOtherId, {kOtherId}};
  EXPECT_EQ(set_attributes("/file", {.mode = 0666}), EPERM);
  EXPECT_EQ(set_attributes("/file", {.gid = kOtherId}), EPERM);
  EXPECT_EQ(set_attributes("/file", {.modification_time = TimeChange{}}), EACCES);
  context_.user = User{kOtherId, {kOwnerId}};
  EXPECT_EQ(set_attributes("/file", {.modification_time = TimeChange{}}), 0);
  EXPECT_EQ(set_attributes("/file", {.modification_time = TimeChange{false, 1s}}), EPERM);
  context_.user = User{0, {0}};
  EXPECT_EQ(set_attributes("/file", {.mode = S_IFDIR | 0600, .uid = kOtherId}), 0);
  EXPECT_EQ(get_attributes("/file").uid, kOtherId);
  EXPECT_EQ(get_attributes("/file").mode, S_IFREG | 0600U);
}

TEST_F(NamespaceTest, InheritsGroupOfSetgidDirectory) {
  ASSERT_EQ(make_directory("/shared"), 0);
  ASSERT_EQ(set_attributes("/shared", {.mode = 02777}), 0);
  context_.user = User{kOtherId, {kOtherId}};
  ASSERT_EQ(make_directory("/shared/child"), 0);
  EXPECT_EQ(get_attributes("/shared/child").gid, kOwnerId);
  EXPECT_EQ(get_attributes("/shared/child").mode, S_IFDIR | 02755U);
}

TEST_F(NamespaceTest, UserCredentialActsOnlyAsItself) {
  ASSERT_EQ(make_directory("/private", 0700), 0);
  ASSERT_EQ(create_file("/private/file", 0666), 0);
  NamespaceClient& other = add_client(0, Role::kUser, kOtherId);
  EXPECT_EQ(await_errno(other.look_up({.user = User{kOtherId, {kOtherId}}}, {"/"})), 0);
  EXPECT_EQ(await_errno(other.look_up({.user = User{kOwnerId, {kOtherId}}}, {"/"})), EACCES);
  EXPECT_EQ(await_errno(other.look_up({.user = User{kOtherId, {kOwnerId}}}, {"/"})), EACCES);
  const Location by_inode{.base = get_inode("/private/file")};
  EXPECT_EQ(await_errno(other.open_file({}, by_inode, make_parameters(O_RDONLY))), EACCES);
}

TEST_F(NamespaceTest, GuessedInodeReachesNothingInUnlistableDirectory) {
  ASSERT_EQ(make_directory("/drop", 0711), 0);
  ASSERT_EQ(make_directory("/drop/secret"), 0);
  ASSERT_EQ(create_file("/drop/secret/file"), 0);
  const InodeId directory = get_inode("/drop/secret");
  const Location file{.base = get_inode("/drop/secret/file")};
  NamespaceClient& other = add_client(0, Role::kUser, kOtherId);
  EXPECT_EQ(await_errno(other.open_file({}, file, make_parameters(O_RDONLY))), EACCES);
  EXPECT_EQ(await_errno(other.look_up({}, {"file", directory})), EACCES);
  EXPECT_EQ(await_errno(other.read_directory({}, {.base = directory}, "")), EACCES);

  // Neither another credential's token nor that of another inode is valid.
  NamespaceClient& informed = add_client(0, Role::kUser, kOtherId + 1);
  for (Attributes attributes : {await_value(informed.look_up({}, {"/drop/secret"})).attributes,
                                await_value(other.look_up({}, {"/drop"})).attributes}) {
    attributes.layout.inode = directory;
    other.add_token(attributes);
    EXPECT_EQ(await_errno(other.look_up({}, {.base = directory})), EACCES);
  }

  EXPECT_EQ(await_errno(informed.look_up({}, {"file", directory})), 0);
  EXPECT_EQ(await_errno(informed.open_file({}, file, make_parameters(O_RDONLY))), 0);
  ASSERT_EQ(set_attributes("/drop", {.mode = 0700}), 0);
  EXPECT_EQ(await_errno(informed.look_up({}, file)), EACCES);
}

// K44. The correct result of each lookup is 0.
TEST_F(NamespaceTest, TokenOfAnInodeInUseIsNotEvicted) {
  ASSERT_EQ(make_directory("/drop", 0711), 0);
  ASSERT_EQ(make_directory("/drop/secret"), 0);
  NamespaceClient& other = add_client(0, Role::kUser, kOtherId);
  Attributes attributes = await_value(other.look_up({}, {"/drop/secret"})).attributes;
  const Location directory{.base = attributes.layout.inode};
  EXPECT_EQ(await_errno(other.look_up({}, directory)), 0);

  bool is_in_use = true;
  other.retain_tokens([&](InodeId inode) { return is_in_use && inode == directory.base; });
  // The tokens of other lookups fill both generations of the cache.
  const auto fill_cache = [&] {
    for (int count = 0; count < 2 * 917'504; ++count) {
      ++attributes.layout.inode;
      other.add_token(attributes);
    }
  };
  fill_cache();
  EXPECT_EQ(await_errno(other.look_up({}, directory)), 0);

  is_in_use = false;
  fill_cache();
  EXPECT_EQ(await_errno(other.look_up({}, directory)), EACCES);
  EXPECT_EQ(
      await_errno(other.look_up({}, {.base = directory.base, .base_token = attributes.token})), 0);
  EXPECT_EQ(await_errno(other.look_up({}, {"/drop/secret"})), 0);
  EXPECT_EQ(await_errno(other.look_up({}, directory)), 0);
}

TEST_F(NamespaceTest, ErrorsNameNoEntryThatWasFoundByInode) {
  ASSERT_EQ(make_directory("/drop", 0711), 0);
  ASSERT_EQ(make_directory("/drop/directory", 0700), 0);
  ASSERT_EQ(create_file("/drop/file", 0600), 0);
  ASSERT_EQ(make_link("/drop/link", "file"), 0);
  NamespaceClient& other = add_client(0, Role::kUser, kOtherId);
  for (const std::string name : {"directory", "file", "link"}) {
    const InodeId inode =
        await_value(other.look_up({}, {"/drop/" + name}, false)).attributes.layout.inode;
    ASSERT_EQ(rename_entry("/drop/" + name, "/drop/secret-" + name), 0);
    for (const int flags : {O_RDONLY, O_RDWR | O_CREAT | O_EXCL}) {
      for (const char* path : {"", "child"}) {
        const Status error =
            simulator_.run_task(other.open_file({}, {path, inode}, make_parameters(flags)))
                .status();
        EXPECT_FALSE(error.ok());
        EXPECT_EQ(get_message(error).find("secret"), std::string::npos) << error;
      }
    }
  }
}

TEST_F(NamespaceTest, UsersCloseClearsOnlySetIdBitsFromBeforeTheOpen) {
  NamespaceClient& user = add_client(0, Role::kUser);
  const OpenParameters parameters = make_parameters(O_RDWR | O_CREAT);
  const Capability first = await_value(user.open_file({}, {"/file"}, parameters)).capability;
  ASSERT_EQ(set_attributes("/file", {.mode = 02755}), 0);
  EXPECT_EQ(await_value(user.mark_modified(first, 1s)).mode & ALLPERMS, 02755U);
  const Capability second = await_value(user.open_file({}, {"/file"}, parameters)).capability;
  EXPECT_EQ(await_value(user.mark_modified(second, 1s)).mode & ALLPERMS, 0755U);
}

TEST_F(NamespaceTest, LookupGrantsOnlySizeQueries) {
  const OpenReply file =
      await_value(client_.open_file({}, {"/file"}, make_parameters(O_RDWR | O_CREAT, 0600)));
  NamespaceClient& other = add_client(0, Role::kUser, kOtherId);
  Capability capability = await_value(other.look_up({}, {"/file"})).capability;
  const Identity identity{kClusterKey.cluster_id, 0, Role::kUser, kOtherId, {kOtherId}};
  EXPECT_TRUE(verify_capability(kClusterKey, identity, capability));
  EXPECT_FALSE(capability.can_read || capability.can_write);
  EXPECT_EQ(await_errno(other.mark_modified(capability, 1s)), EACCES);
  capability.can_write = true;
  EXPECT_EQ(await_errno(other.mark_modified(capability, 1s)), EACCES);
  EXPECT_EQ(await_errno(other.mark_modified(file.capability, 1s)), EACCES);
}

}  // namespace
}  // namespace ldfs
