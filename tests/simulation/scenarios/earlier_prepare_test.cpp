// Prepares that release 0.5.0 has left unfinished. Their registers lack the file's group count.

#include "protocol/transaction_messages.h"
#include "server/transactions/file_state.h"
#include "simulation/scenarios/scenario.h"
#include "transport/channel.h"

namespace ldfs {
namespace {

class EarlierPrepareTest : public Scenario {
 protected:
  void prepare_group(const ClientFile& file, GroupId group, const FileLayout& layout) {
    const ClusterMap map = cluster_->load_map();
    const ServerEntry& primary = map.get_servers()[map.get_groups()[group].members.front().server];
    Channel channel(file.client->get_process().get_runtime(), get_node_address(primary.name),
                    cluster_->issue_credential(Role::kServer, 0));
    const PrepareFileRequest request{{group, layout, /*may_forward=*/false, kTimeout}, 1};
    require_ok(get_simulator().run_task(channel.call(request, kTimeout)).status());
  }

  // Prepares a transaction that has no coordinator. Returns the errno of a read of the second
  // stripe, after the cluster has become read-only a minute later.
  int read_after_prepare(bool stores_group_count) {
    options_.server_count = 2;
    start_cluster();
    const ClientFile file = open_file();
    FileLayout layout = file.get_layout();
    const ByteRange range{kStripeSize, kStripeSize + 100};
    write_range(file, range);
    const GroupId group = locate_group(layout, range.begin);
    prepare_group(file, locate_home_group(layout), layout);
    if (!stores_group_count) layout.group_count = kMaxStoredGroupCount + 1;  // It is stored as 0.
    prepare_group(file, group, layout);
    run_for(1min);
    cluster_->get_servers().front().kill();
    return get_errno(read_range(file, range, 10s).status());
  }
};

TEST_F(EarlierPrepareTest, PrepareWithAGroupCountEndsInTheBackground) {
  EXPECT_EQ(read_after_prepare(/*stores_group_count=*/true), 0);
}

// N813. The read should succeed too.
TEST_F(EarlierPrepareTest, KnownFailurePrepareWithoutAGroupCountStays) {
  EXPECT_EQ(read_after_prepare(/*stores_group_count=*/false), ETIMEDOUT);
}

}  // namespace
}  // namespace ldfs
