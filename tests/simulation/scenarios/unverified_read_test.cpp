#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr ByteRange kIntactRecord{0, 47'008};
constexpr ByteRange kDamagedRecord{100'000, 147'008};
constexpr std::string_view kForeignBytes = "the bytes of another user's file";

// The primary has lost a write, so a record has another file's bytes. The history check compares
// the result of each read.
class UnverifiedReadTest : public Scenario {
 protected:
  UnverifiedReadTest() {
    options_.server_count = 2;
    options_.server.store.segment_bytes = kMiB;  // So that each record is one chunk.
    options_.server.store.capacity_bytes = 256 * kMiB;
    options_.client.accepts_unverified_reads = true;
    start_cluster();
    file_ = get_simulator()
                .run_task(cluster_->add_client().create_file("/large", kMiB, kTimeout))
                .value();
    group_ = locate_group(file_.get_layout(), 0);
    write_range(file_, kIntactRecord);
    const Mutation write = write_range(file_, kDamagedRecord);
    content_ = make_content(write.tag, write.range);
    damage_member(0);
    proxy_->add_observer({.type = MessageType::kRead},
                         [this](ObservedMessage&) { ++request_count_; });
    for (const MessageType type : {MessageType::kReplyData, MessageType::kRead}) {
      proxy_->add_observer({.type = type, .is_reply = type == MessageType::kRead},
                           [this](ObservedMessage& message) {
                             has_sent_foreign_bytes_ |=
                                 message.body.view().find(kForeignBytes) != std::string_view::npos;
                           });
    }
  }

  void damage_member(size_t index) {
    for (const auto& [name, image] : find_member(index).get_disk().get_files()) {
      const size_t offset = image->read(0, image->get_size()).view().find(content_);
      if (offset == std::string_view::npos) continue;
      for (size_t bit = 0; bit < 8 * kForeignBytes.size(); ++bit) {
        const int difference = content_[bit / 8] ^ kForeignBytes[bit / 8];
        if ((difference & (1 << (bit % 8))) != 0) image->flip_bit(offset + (bit / 8), bit % 8);
      }
      return;
    }
    FAIL() << "member " << index << " does not store the record";
  }
  void open_on_new_client(Role role) {
    ClientNode& client = cluster_->add_client(cluster_->issue_credential(role, 0));
    file_ = get_simulator().run_task(client.open_file({"/large"}, kTimeout)).value();
  }
  Status read_ranges(std::vector<ByteRange> ranges) {
    return get_simulator().run_task(read_list(file_, std::move(ranges), kTimeout));
  }
  void expect_repaired_primary() {
    EXPECT_EQ(get_probe_count("server.repair_on_read"), 1);
    run_for(5 * options_.server.store.snapshot_interval);
    find_member(1).kill();
    EXPECT_TRUE(read_range(file_, kDamagedRecord).value() == content_);
  }

  ClientFile file_;
  std::string content_;
  int request_count_ = 0;
  bool has_sent_foreign_bytes_ = false;
};

TEST_F(UnverifiedReadTest, R12_ClientAsksForRepairOfWholeChunks) {
  require_ok(read_ranges({kIntactRecord, kDamagedRecord}));
  EXPECT_TRUE(has_sent_foreign_bytes_);
  EXPECT_EQ(request_count_, 2);
  expect_repaired_primary();
}

TEST_F(UnverifiedReadTest, UserCredentialGetsNoUnverifiedBytesEvenIfItAsks) {
  open_on_new_client(Role::kUser);
  require_ok(read_ranges({kIntactRecord, kDamagedRecord}));
  EXPECT_FALSE(has_sent_foreign_bytes_);
  expect_repaired_primary();
}

TEST_F(UnverifiedReadTest, NodeWithDefaultOptionsGetsNoUnverifiedBytes) {
  cluster_->get_client_options() = {};
  open_on_new_client(Role::kNode);
  require_ok(read_ranges({kIntactRecord, kDamagedRecord}));
  EXPECT_FALSE(has_sent_foreign_bytes_);
  expect_repaired_primary();
}

TEST_F(UnverifiedReadTest, R12_ServerVerifiesPartOfChunk) {
  require_ok(read_ranges({kIntactRecord, {kDamagedRecord.begin, kDamagedRecord.end - 1}}));
  EXPECT_FALSE(has_sent_foreign_bytes_);
  expect_repaired_primary();
}

TEST_F(UnverifiedReadTest, UnverifiedChunkIsNotCachedForOtherClients) {
  HeldMessages& held = proxy_->hold_messages({.type = MessageType::kReplyData});
  const auto result =
      file_.client->start_task(read_list(file_, {kIntactRecord, kDamagedRecord}, kTimeout));
  wait_until_held(held);
  has_sent_foreign_bytes_ = false;
  open_on_new_client(Role::kUser);
  require_ok(read_ranges({{kDamagedRecord.begin, kDamagedRecord.begin + 100}}));
  EXPECT_FALSE(has_sent_foreign_bytes_);
  held.release();
  wait_until("the first read ends", [&] { return result->has_value(); });
}

TEST_F(UnverifiedReadTest, R12_ReadFailsIfAllCopiesAreDamaged) {
  check_options_.reset();  // The loss of all copies is outside the fault model.
  damage_member(1);
  EXPECT_EQ(get_errno(read_ranges({kIntactRecord, kDamagedRecord})), EIO);
}

TEST_F(UnverifiedReadTest, ListOfWholeChunksKeepsItsHoles) {
  const ByteRange third_record{200'000, 247'008};
  write_range(file_, third_record);
  require_ok(read_ranges({{0, 50'000}, {60'000, 70'000}, {199'000, third_record.end}}));
  EXPECT_EQ(request_count_, 1);
}

TEST_F(UnverifiedReadTest, RangesMayShareTheirMemory) {
  const ByteRange third_record{200'000, 247'008};
  const Mutation write = write_range(file_, third_record);
  std::string memory(third_record.size(), '-');
  const std::array<IoRange, 2> ranges{
      {{kIntactRecord.begin, memory}, {third_record.begin, memory}}};
  Client& client = file_.client->get_unrecorded_client();
  require_ok(get_simulator().run_task(client.read_list(file_.handle, ranges, {})).status());
  EXPECT_TRUE(memory == make_content(write.tag, third_record));
}

}  // namespace
}  // namespace ldfs
