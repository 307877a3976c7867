// The system tests compare the rules with those of the kernel, which sends no invalid ACL.
#include "protocol/acl.h"

#include <linux/posix_acl.h>

#include "namespace/entries.h"
#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

constexpr uint32_t kOtherId = 2000;

class AclTest : public NamespaceTest {
 protected:
  static Acl make_acl(uint16_t group_permissions, size_t group_count = 1) {
    Acl acl{{ACL_USER_OBJ, 7}, {ACL_GROUP_OBJ, 5}, {ACL_MASK, 7}, {ACL_OTHER, 4}};
    acl.insert(acl.begin() + 2, group_count, {ACL_GROUP, group_permissions, kOtherId + 1});
    return acl;
  }
  int set_acl(const std::string& path, std::string bytes, std::string_view name = kAccessAclName) {
    return await_errno(client_.set_extended_attribute(
        context_, {.location = {path}, .name = std::string(name), .value = std::move(bytes)}));
  }
};

TEST_F(AclTest, RefusesInvalidAcls) {
  ASSERT_EQ(create_file("/file", 0600), 0);
  const Acl valid = make_acl(4);
  for (size_t index = 0; index < valid.size(); ++index) {
    Acl acl = valid;
    std::swap(acl[index], acl[(index + 1) % acl.size()]);
    EXPECT_EQ(set_acl("/file", encode_acl(acl)), EINVAL) << index;
    if (valid[index].tag == ACL_GROUP) continue;
    acl = valid;
    acl.erase(acl.begin() + static_cast<ptrdiff_t>(index));
    EXPECT_EQ(set_acl("/file", encode_acl(acl)), EINVAL) << index;
  }
  EXPECT_EQ(set_acl("/file", encode_acl(make_acl(8))), EINVAL);
  EXPECT_EQ(set_acl("/file", encode_acl(valid) + "x"), EINVAL);
  EXPECT_EQ(set_acl("/file", encode_acl(make_acl(4, kMaxAclEntries - 3))), ENOSPC);
  EXPECT_EQ(set_acl("/file", encode_acl(valid), kDefaultAclName), EACCES);
  context_.user = User{kOtherId, {kOtherId}};
  EXPECT_EQ(set_acl("/file", encode_acl(valid)), EPERM);
  EXPECT_EQ(get_attributes("/file").mode, S_IFREG | 0600U);
}

TEST_F(AclTest, UnknownGroupsGetOnlyWhatEveryEntryGrants) {
  ASSERT_EQ(create_file("/granted"), 0);
  ASSERT_EQ(create_file("/denied"), 0);
  ASSERT_EQ(set_acl("/granted", encode_acl(make_acl(6))), 0);
  ASSERT_EQ(set_acl("/denied", encode_acl(make_acl(0))), 0);
  context_.user = User{kOtherId, {kOtherId}, /*has_unknown_gids=*/true};
  EXPECT_EQ(open_file("/granted", O_RDONLY), 0);
  EXPECT_EQ(open_file("/granted", O_WRONLY), EACCES);
  EXPECT_EQ(open_file("/denied", O_RDONLY), EACCES);
}

TEST_F(AclTest, CountsAgainstTheMetadataLimitUntilRemoved) {
  const std::string acl = encode_acl(make_acl(4, kMaxAclEntries - 4));
  ASSERT_EQ(make_directory("/run"), 0);
  ASSERT_EQ(set_acl("/run", acl, kDefaultAclName), 0);
  ASSERT_EQ(make_directory("/run/step"), 0);
  EXPECT_GT(read_counters(journal_.get_cache())->byte_count, 3 * acl.size());
  ASSERT_EQ(remove_directory("/run/step"), 0);
  ASSERT_EQ(remove_directory("/run"), 0);
  EXPECT_EQ(read_counters(journal_.get_cache())->byte_count, 0U);
}

}  // namespace
}  // namespace ldfs
