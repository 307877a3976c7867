#include "common/system_inode.h"
#include "manager/deletion_log.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

using DeletionScaleTest = Scenario;

TEST_F(DeletionScaleTest, NewLeaderFailsOverBeforeItHasReadTheDeletedInodes) {
  start_cluster();
  const ClientFile file = open_file();
  InodeSet inodes;
  constexpr InodeId kFirstInode = InodeId{1} << 30;
  for (InodeId inode = kFirstInode; inode < kFirstInode + 1'000'000; inode += 2) {
    inodes.insert({inode, inode + 1});
  }
  KeyValueDatabase& database = get_simulator().get_database();
  for (const Transaction::Put& put : encode_deleted_inodes(inodes)) {
    database.apply_transaction({.puts = {put}});
  }
  database.get_options().key_visit_time = 1us;

  ServerNode& primary = find_member(0);
  primary.kill();
  cluster_->get_managers().front().restart();
  size_t sent_interval_count = 0;
  proxy_->add_observer({MessageType::kDeleteInodes}, [&](const ObservedMessage& message) {
    sent_interval_count +=
        std::ranges::count_if(message.decode_body<DeleteInodesRequest>().inodes.intervals,
                              std::not_fn(is_system_inode), &Interval<InodeId>::begin);
  });
  write_range(file);
  EXPECT_EQ(sent_interval_count, 0);

  primary.start();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(sent_interval_count, options_.server_count * inodes.intervals.size());
  // Reading each page up to the end of the range would visit a key 61 times on average.
  EXPECT_LT(database.get_visited_key_count(), 20 * inodes.intervals.size());
}

}  // namespace
}  // namespace ldfs
