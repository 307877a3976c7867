// A server misses the announcement of an unlink, and then asks a peer that has deleted the data.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class MissedDeletionTest : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    const ClientFile opened_file = open_file();
    // Only the capability, as after the expiry of a lease, so that the unlink deletes the file.
    file_ = {opened_file.client, {opened_file.get_capability()}};
    write_range(file_);
    server_ = &find_member(0);
    source_ = &find_member(1);
    run_for(2s);
    // The size query after a hole would get ENOENT from another server, and hide the hole.
    proxy_->add_observer({.type = MessageType::kGetSize, .source = file_.client},
                         [](const ObservedMessage&) { ADD_FAILURE() << "the read found a hole"; });
  }

  // `server_` gets unused inode numbers in place of the file's.
  void unlink_file() {
    proxy_->add_observer({.type = MessageType::kDeleteInodes, .destination = server_},
                         [](ObservedMessage& message) {
                           auto request = message.decode_body<DeleteInodesRequest>();
                           for (auto& [begin, end] : request.inodes.intervals) {
                             begin += UINT32_MAX;
                             end += UINT32_MAX;
                           }
                           message.body = encode_message(request);
                         });
    require_ok(get_simulator().run_task(
        file_.client->unlink_file(kPath, file_.get_layout().inode, kTimeout)));
    run_for(2s);
  }

  // Restarts `server_` on an empty disk, and returns the held scans of its backfill.
  HeldMessages& start_backfill() {
    HeldMessages& scans =
        proxy_->hold_messages({.type = MessageType::kScan, .destination = source_}, SIZE_MAX);
    server_->kill();
    server_->wipe_disk();
    server_->start();
    run_for(1s);
    return scans;
  }

  int get_read_errno() { return get_errno(read_range(file_, kRange, 20s).status()); }

  ClientFile file_;
  ServerNode* server_ = nullptr;
  ServerNode* source_ = nullptr;
};

TEST_F(MissedDeletionTest, BackfillLeavesNoHole) {
  HeldMessages& scans = start_backfill();
  unlink_file();
  scans.release();
  require_ok(cluster_->wait_until_healthy());
  ASSERT_EQ(&find_member(0), server_);

  EXPECT_EQ(get_read_errno(), ENOENT);
}

TEST_F(MissedDeletionTest, RestartedSourceServesNoScanUntilItKnowsTheDeletions) {
  HeldMessages& scans = start_backfill();
  unlink_file();
  source_->kill();
  scans.release();
  wait_for_failover(*source_);
  ASSERT_EQ(&find_member(0), server_);
  HeldMessages& deletions =
      proxy_->hold_messages({.type = MessageType::kDeleteInodes, .destination = source_}, SIZE_MAX);
  source_->start();
  EXPECT_EQ(get_read_errno(), ETIMEDOUT);

  deletions.release();
  EXPECT_EQ(get_read_errno(), ENOENT);
}

TEST_F(MissedDeletionTest, RepairReportsNoDataLoss) {
  for (const auto& [name, image] : server_->get_disk().get_files()) {
    if (name.ends_with(".log")) image->truncate(0);
  }
  unlink_file();
  EXPECT_EQ(get_read_errno(), ENOENT);
  EXPECT_GT(get_probe_count("server.repair_on_read"), 0);
}

}  // namespace
}  // namespace ldfs
