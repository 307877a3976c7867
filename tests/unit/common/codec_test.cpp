#include "common/codec.h"

#include <gtest/gtest.h>

#include "common/checksum.h"

namespace ldfs {
namespace {

struct OldItem {
  uint32_t id = 0;
};

struct NewItem {
  uint32_t id = 0;
  std::string label = "default";
};

struct OldMessage {
  std::vector<OldItem> items;
  std::optional<OldItem> selected_item;
  Version version;
};

struct NewMessage {
  std::vector<NewItem> items;
  std::optional<NewItem> selected_item;
  Version version;
  uint64_t limit = 7;
};

TEST(CodecTest, OldReceiverSkipsNewFieldsAtEveryDepth) {
  const NewMessage sent{{{1, "first"}, {2, "second"}}, NewItem{3, "third"}, {4, 5}, 6};
  const OldMessage received = decode<OldMessage>(encode_message(sent)).value();
  EXPECT_EQ(encode(received), encode(OldMessage{{{1}, {2}}, OldItem{3}, {4, 5}}));
}

TEST(CodecTest, NewReceiverUsesDefaultsForMissingFields) {
  const OldMessage sent{{{1}, {2}}, OldItem{3}, {4, 5}};
  const NewMessage received = decode<NewMessage>(encode_message(sent)).value();
  EXPECT_EQ(encode(received),
            encode(NewMessage{{{1, "default"}, {2, "default"}}, NewItem{3, "default"}, {4, 5}, 7}));
}

TEST(CodecTest, LimitsTheMemoryOfMissingFields) {
  struct EmptyItem {};
  struct EmptyItems {
    std::vector<EmptyItem> items;
  };
  constexpr size_t kCount = 100'000;
  const EmptyItems empty_items{std::vector<EmptyItem>(kCount)};
  EXPECT_EQ(get_errno(decode<NewMessage>(encode_message(empty_items)).status()), EBADMSG);
  const OldMessage old_items{std::vector<OldItem>(kCount)};
  EXPECT_EQ(decode<NewMessage>(encode_message(old_items)).value().items.size(), kCount);
}

TEST(CodecTest, StoredFormatRejectsMissingAndUnknownFields) {
  EXPECT_EQ(get_errno(decode<NewItem>(encode(OldItem{})).status()), EBADMSG);
  EXPECT_EQ(get_errno(decode<OldItem>(encode(NewItem{})).status()), EBADMSG);
}

TEST(CodecTest, RejectsPartialField) {
  const MessageBody body = encode_message(NewMessage{.version = {4, 5}});
  constexpr size_t kLimitSize = sizeof(NewMessage::limit);
  // Within `limit`, and between the two fields of `version`.
  for (const size_t removed_size : {size_t{1}, kLimitSize + sizeof(Version::index)}) {
    const MessageBody prefix(body.slice(0, body.size() - removed_size));
    EXPECT_EQ(get_errno(decode<NewMessage>(prefix).status()), EBADMSG);
  }
}

TEST(CodecTest, FieldCannotExtendPastItsStruct) {
  MessageBody body = encode_message(NewMessage{{{1, "first"}}});
  --body.data()[sizeof(uint32_t)];  // The size prefix of the first item.
  EXPECT_EQ(get_errno(decode<NewMessage>(body).status()), EBADMSG);
}

TEST(CodecTest, ArrayIsItsElementsWithoutAPrefix) {
  using Numbers = std::array<uint16_t, 2>;
  using Flags = std::array<bool, 2>;
  EXPECT_EQ(encode(Numbers{0x0201, 0x0403}), "\1\2\3\4");
  EXPECT_EQ(decode<Numbers>("\1\2\3\4").value(), (Numbers{0x0201, 0x0403}));
  EXPECT_EQ(get_errno(decode<Numbers>("\1\2\3").status()), EBADMSG);
  EXPECT_EQ(decode<Flags>("\1\1").value(), (Flags{true, true}));
  EXPECT_EQ(get_errno(decode<Flags>("\1\2").status()), EBADMSG);
}

struct ValueTypes {
  Version version;
  WriteId write_id;
  ByteRange range;
  Payload payload;
};

TEST(CodecTest, FixedLayoutsHaveNoPrefix) {
  EXPECT_EQ(encode_message(ValueTypes{}).size(), 12 + 24 + 16 + 8);
}

struct OldToken {
  uint32_t id = 0;
  ReceivedLayout received_layout;
};

struct NewToken {
  uint32_t id = 0;
  uint64_t limit = 7;
  ReceivedLayout received_layout;
};

TEST(CodecTest, ReceivedLayoutReproducesBytesOfOtherRelease) {
  const MessageBody new_body = encode_message(NewToken{1, 2});
  EXPECT_EQ(encode_message(decode<OldToken>(new_body).value()), new_body);
  const MessageBody old_body = encode_message(OldToken{1});
  const NewToken token = decode<NewToken>(old_body).value();
  EXPECT_EQ(token.limit, 7);
  EXPECT_EQ(encode_message(token), old_body);
}

}  // namespace
}  // namespace ldfs
