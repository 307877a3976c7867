// SEEK_DATA and SEEK_HOLE never put acknowledged data into a hole.

#include <unistd.h>

#include "simulation/scenarios/resize_scenario.h"

namespace ldfs {
namespace {

// The file has data in its first stripe, in kRecord and at kEndOffset.
class SeekTest : public ResizeScenario {
 protected:
  static constexpr ByteRange kRecord{5 * kStripeSize, (5 * kStripeSize) + kBlockSize};
  static constexpr uint64_t kEndOffset = uint64_t{1} << 40;

  void SetUp() override {
    ResizeScenario::SetUp();
    write_bytes("e", kEndOffset);
  }
  StatusOr<uint64_t> seek(uint64_t offset, int whence) {
    return get_simulator().run_task(get_other_client().seek(other_.handle, offset, whence, {}));
  }
  StatusOr<DataMap> map_record() {
    return get_simulator().run_task(get_other_client().map_data(other_.handle, kRecord, 20s));
  }
};

TEST_F(SeekTest, FindsTheEndOfDataThatSpansAllGroups) {
  const uint64_t size = 300 * kStripeSize;
  write_bytes(std::string(size, 'o'), 0);
  EXPECT_EQ(seek(0, SEEK_HOLE).value(), size);
  EXPECT_EQ(seek(size, SEEK_DATA).value(), kEndOffset);
  EXPECT_EQ(seek(kEndOffset, SEEK_HOLE).value(), kEndOffset + 1);
  EXPECT_EQ(get_errno(seek(kEndOffset + 1, SEEK_HOLE).status()), ENXIO);
}

TEST_F(SeekTest, TakesNoAnswerOfADeposedPrimary) {
  EXPECT_EQ(seek(kStripeSize, SEEK_DATA).value(), kEndOffset);
  const ServerNode& primary = find_primary_at(kRecord.begin);
  for (Node* node : cluster_->get_nodes()) {
    if (node != &primary && node != other_.client)
      get_network().partition(node->get_host(), primary.get_host());
  }
  write_range(writer_, kRecord);
  EXPECT_EQ(map_record().value().ranges, std::vector{kRecord});
  EXPECT_EQ(seek(kStripeSize, SEEK_DATA).value(), kRecord.begin);
}

TEST_F(SeekTest, FindsAnAppendWhoseOutcomeAGroupHasNotGot) {
  truncate_file(writer_, kRecord.begin - kPartSize);
  proxy_->hold_messages({.type = MessageType::kFinishFile});
  append_record(writer_, 'a', kPartSize + kBlockSize);
  EXPECT_EQ(map_record().value().ranges, std::vector{kRecord});
}

// Without a spare server, the backup cannot learn whether the record was acknowledged.
class LastCopySeekTest : public SeekTest {
 protected:
  LastCopySeekTest() { options_.server_count = 2; }
};

TEST_F(LastCopySeekTest, UndecidedRecordIsNoHole) {
  ServerNode& primary = find_primary_at(kRecord.begin);
  proxy_->hold_messages({.type = MessageType::kCommit, .source = &primary}, SIZE_MAX);
  write_range(writer_, kRecord);
  primary.lose_power();
  EXPECT_EQ(get_errno(map_record().status()), ETIMEDOUT);
  primary.start();
  EXPECT_EQ(map_record().value().ranges, std::vector{kRecord});
}

}  // namespace
}  // namespace ldfs
