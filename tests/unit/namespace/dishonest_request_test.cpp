#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

class DishonestRequestTest : public NamespaceTest {
 protected:
  NamespaceClient& user_ = add_client(0, Role::kUser, kOwnerId + 1);
};

TEST_F(DishonestRequestTest, ReusedRequestNumberDeletesNoOtherInode) {
  ASSERT_EQ(create_file("/private", 0600), 0);
  const EntryVersion other_version = await_value(user_.look_up({}, {"/private"})).get_version();
  await_value(user_.open_file({}, {"/own"}, make_parameters(O_RDWR | O_CREAT)));
  RemoveEntryRequest removal{.id = {.request_number = 100, .low_water_mark = 100},
                             .location = {"/own"},
                             .expected = await_value(user_.look_up({}, {"/own"})).get_version()};
  ManagerChannel& channel = user_.get_channel();
  ASSERT_TRUE(await_value(channel.call(removal, 1s)).is_applied);

  removal.id.is_resend = true;
  EXPECT_TRUE(await_value(channel.call(removal, 1s)).is_applied);
  removal.expected = other_version;
  EXPECT_EQ(await_errno(channel.call(removal, 1s)), EINVAL);
  const RenameRequest rename{.id = removal.id, .expected_target = other_version};
  EXPECT_EQ(await_errno(channel.call(rename, 1s)), EINVAL);
  EXPECT_FALSE(unlinked_inodes_.contains_value(other_version.inode));
}

TEST_F(DishonestRequestTest, ListingWithoutSearchPermissionHasNoAttributes) {
  ASSERT_EQ(make_directory("/directory", 0744), 0);
  ASSERT_EQ(make_link("/directory/link", "target"), 0);
  const ReadDirectoryReply page = await_value(user_.read_directory({}, {"/directory"}, ""));
  ASSERT_EQ(page.entries.size(), 1U);
  EXPECT_TRUE(page.entries[0].attributes.is_symbolic_link());
  EXPECT_EQ(page.entries[0].attributes.link_target, "");
  EXPECT_EQ(page.entries[0].attributes.uid, 0U);
}

TEST_F(DishonestRequestTest, RefusesMoreGroupsThanLinuxAllows) {
  context_.user = User{kOwnerId, std::vector<uint32_t>(kMaxUserGids + 1)};
  EXPECT_EQ(look_up("/"), EBADMSG);
}

}  // namespace
}  // namespace ldfs
