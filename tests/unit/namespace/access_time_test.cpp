#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

class AccessTimeTest : public NamespaceTest {
 protected:
  AccessTimeTest() { EXPECT_EQ(create_file("/file"), 0); }

  AccessTimes::Reader open_reader(NamespaceClient& client) {
    const OpenReply opened = await_value(client.open_file(context_, {"/file"}, {.can_read = true}));
    return {opened.capability, opened.attributes};
  }
  // Returns the revision of the inode's key afterwards.
  Revision read_file(NamespaceClient& client, AccessTimes::Reader& reader) {
    client.get_access_times().record_read(reader);
    simulator_.run_task(client.get_access_times().wait_for_update(reader, 1min));
    return journal_.get_keys().at(make_key(KeyKind::kInode, get_inode("/file"))).revision;
  }
};

TEST_F(AccessTimeTest, AllRanksOfARestoreCauseOneChange) {
  const Attributes created = get_attributes("/file");
  std::vector<std::pair<NamespaceClient*, AccessTimes::Reader>> ranks;
  for (size_t index = 0; index < 30; ++index) {
    NamespaceClient& client = add_client(index);
    ranks.emplace_back(&client, open_reader(client));
  }
  const Revision revision = read_file(*ranks[0].first, ranks[0].second);
  for (auto& [client, reader] : ranks) EXPECT_EQ(read_file(*client, reader), revision);
  EXPECT_GT(get_attributes("/file").access_time, created.access_time);
  EXPECT_EQ(get_attributes("/file").change_time, created.change_time);
}

TEST_F(AccessTimeTest, FileThatStaysOpenIsUpdatedDaily) {
  AccessTimes::Reader reader = open_reader(client_);
  const Revision revision = read_file(client_, reader);
  const Duration access_time = get_attributes("/file").access_time;
  simulator_.run_for(23h);
  EXPECT_EQ(read_file(client_, reader), revision);
  simulator_.run_for(2h);
  read_file(client_, reader);
  EXPECT_GT(get_attributes("/file").access_time, access_time + 24h);
}

TEST_F(AccessTimeTest, DelayedUpdateKeepsAnExplicitTime) {
  AccessTimes::Reader reader = open_reader(client_);
  ASSERT_EQ(set_attributes("/file", {.access_time = TimeChange{false, 5s}}), 0);
  read_file(client_, reader);
  EXPECT_EQ(get_attributes("/file").access_time, 5s);
}

TEST_F(AccessTimeTest, NeedsAReadCapability) {
  const OpenReply opened = await_value(client_.open_file(context_, {"/file"}, {.can_write = true}));
  const MarkAccessedRequest request{opened.capability, opened.attributes.access_time};
  EXPECT_EQ(await_errno(client_.get_channel().call(request, 1min)), EACCES);
}

}  // namespace
}  // namespace ldfs
