#include "replication/read_buffer.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

using namespace std::string_view_literals;

Extent make_extent(uint64_t offset, std::string_view bytes, uint64_t index) {
  return {1,
          {offset, offset + bytes.size()},
          {1, index},
          ExtentKind::kData,
          make_payload(Buffer::copy_from(bytes))};
}

TEST(ReadBufferTest, LeavesOutAFinalHole) {
  ReadBuffer buffer({10, 20});
  EXPECT_TRUE(buffer.make_reply({100}).fragments.empty());
  buffer.add_stored_extents({{make_extent(11, "ab", 1), make_extent(14, "c", 2)}});
  EXPECT_EQ(buffer.make_reply({100}).fragments.at(0).payload.data.view(), "\0ab\0c"sv);
}

TEST(ReadBufferTest, CommitsReplaceSlicesThatWereSelectedBeforeThem) {
  ReadBuffer buffer({10, 20});
  buffer.add_stored_extents({{make_extent(10, "aaaaa", 1)}});
  buffer.apply_commit({1, {12, kMaxFileSize}, {1, 3}, ExtentKind::kTombstone});
  buffer.apply_commit(make_extent(14, "xyz", 4));
  buffer.add_stored_extents({{make_extent(15, "bbbbb", 2)}});
  const ReadReply reply = buffer.make_reply({20});
  EXPECT_EQ(reply.fragments.at(0).payload.data.view(), "aa\0\0xyz"sv);
  EXPECT_EQ(reply.file_size.size, 17);
  EXPECT_EQ(reply.file_size.newest_tombstone, (Version{1, 3}));
  EXPECT_EQ(reply.file_size.truncated_size, 12);
}

TEST(ReadBufferTest, CommitsReplaceEncodedBytes) {
  ReadBuffer buffer({10, 20});
  buffer.add_stored_extents({{{1, {10, 15}, {1, 1}, ExtentKind::kEncoded}}});
  buffer.apply_commit(make_extent(12, "x", 3));
  buffer.apply_commit({1, {18, kMaxFileSize}, {1, 4}, ExtentKind::kTombstone});
  buffer.add_stored_extents({{{1, {15, 20}, {1, 2}, ExtentKind::kEncoded}}});
  const ReadReply reply = buffer.make_reply({20});
  EXPECT_EQ(reply.fragments.at(0).payload.data.view(), "\0\0x"sv);
  EXPECT_EQ(reply.encoded_ranges, (std::vector<ByteRange>{{10, 12}, {13, 18}}));
}

}  // namespace
}  // namespace ldfs
