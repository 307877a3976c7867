// The choice of replicas for large reads, and requests that identical reads share. The times are
// those of the simulated links.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class ReadSchedulingTest : public Scenario {
 protected:
  static constexpr uint64_t kPieceSize = 256 * kKiB;
  static constexpr uint64_t kLinkRate = 10 * kMiB;
  using PendingRead = PendingResult<StatusOr<std::string>>;

  ReadSchedulingTest() {
    options_.server.store.segment_bytes = kMiB;
    options_.server.store.capacity_bytes = 256 * kMiB;
    start_cluster();
    file_ = get_simulator()
                .run_task(cluster_->add_client().create_file("/large", kMiB, kTimeout))
                .value();
    group_ = locate_group(file_.get_layout(), 0);
    write_range(file_, {0, kMiB});
    run_for(1s);  // The backup learns of the commit.
    for (const size_t index : {0, 1}) {
      find_member(index).get_host().set_send_rate(kLinkRate);
      proxy_->add_observer({.type = MessageType::kRead, .destination = &find_member(index)},
                           [this, index](ObservedMessage&) { ++request_counts_.at(index); });
    }
  }

  PendingRead start_read(uint64_t offset, Duration timeout = kTimeout) const {
    return file_.client->start_task(
        file_.client->read_range(file_, {offset, offset + kPieceSize}, timeout));
  }
  // Their offsets are `step` bytes apart.
  std::vector<PendingRead> start_reads(size_t count, uint64_t step) const {
    std::vector<PendingRead> reads(count);
    for (size_t index = 0; index < count; ++index) reads[index] = start_read(index * step);
    return reads;
  }
  void wait_for_reads(const std::vector<PendingRead>& reads) {
    for (const PendingRead& read : reads) {
      wait_until("a read ends", [&] { return read->has_value(); });
      require_ok((*read)->status());
    }
  }

  ClientFile file_;
  std::array<int, 2> request_counts_{};  // Of the primary and of the backup.
};

TEST_F(ReadSchedulingTest, HotStripeUsesBothCopies) {
  wait_for_reads(start_reads(60, 1));
  EXPECT_NEAR(request_counts_[0], 30, 5);
  EXPECT_NEAR(request_counts_[1], 30, 5);
}

TEST_F(ReadSchedulingTest, SequentialReadsStayOnThePrimary) {
  for (int count = 0; count < 10; ++count) wait_for_reads(start_reads(1, 0));
  EXPECT_EQ(request_counts_[1], 0);
}

TEST_F(ReadSchedulingTest, SlowPrimaryGetsFewReadsUntilItRecovers) {
  find_member(0).get_host().set_send_rate(kLinkRate / 20);
  wait_for_reads(start_reads(60, 1));
  EXPECT_LE(request_counts_[0], 6);
  find_member(0).get_host().set_send_rate(kLinkRate);
  run_for(1min);
  request_counts_ = {};
  wait_for_reads(start_reads(60, 1));
  EXPECT_NEAR(request_counts_[0], 30, 5);
}

TEST_F(ReadSchedulingTest, AnotherJobPassesTheWaitingReads) {
  const std::vector<PendingRead> reads = start_reads(60, 1);
  file_.handle.capability.job_name = "other";
  wait_for_reads({start_read(100)});
  EXPECT_LT(request_counts_[0] + request_counts_[1], 30);
  wait_for_reads(reads);
}

TEST_F(ReadSchedulingTest, IdenticalUnsentReadsShareARequest) {
  wait_for_reads(start_reads(60, 0));
  EXPECT_LE(request_counts_[0] + request_counts_[1], 5);
}

TEST_F(ReadSchedulingTest, ReadDoesNotShareARequestThatPrecedesIt) {
  HeldMessages& held = proxy_->hold_messages({.type = MessageType::kReplyData});
  const PendingRead old_read = start_read(0);
  wait_until_held(held);
  const Mutation write = write_range(
      get_simulator().run_task(cluster_->add_client().open_file({"/large"}, kTimeout)).value(),
      {0, kPieceSize});
  const PendingRead new_read = start_read(0);
  held.release();
  wait_for_reads({old_read, new_read});
  EXPECT_TRUE((*new_read)->value() == make_content(write.tag, write.range));
}

TEST_F(ReadSchedulingTest, FollowerOutlastsTheTimeoutOfItsLeader) {
  std::vector<PendingRead> reads = start_reads(20, 1);
  const PendingRead leader = start_read(100, 10ms);
  reads.push_back(start_read(100));
  wait_for_reads(reads);
  EXPECT_EQ(get_errno((*leader)->status()), ETIMEDOUT);
  EXPECT_EQ(get_probe_count("client.read_shared"), 1);
}

TEST_F(ReadSchedulingTest, WaitingReadsFollowAFailover) {
  const std::vector<PendingRead> reads = start_reads(60, 1);
  run_for(100ms);
  cluster_->partition_nodes({&find_member(0)});
  wait_for_reads(reads);
}

}  // namespace
}  // namespace ldfs
