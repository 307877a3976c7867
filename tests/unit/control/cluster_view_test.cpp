#include "control/cluster_view.h"

#include <gtest/gtest.h>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

// Server 0 is complete. Holder 1 has epoch 1, and substitute 2 has epochs 2 and 3.
struct CopyCountTest : testing::Test {
  CopyCountTest() {
    group.epoch = group.write_epoch = 3;
    group.holders = {1};
    set_report(view[0], group, true);
    set_report(view[1], group, false).missing_versions.insert({{2, 0}, {3, 0}});
    set_report(view[2], group, false).missing_versions.insert({{1, 0}, {2, 0}});
  }

  GroupReport& get_report(ServerId server) { return view[server].heartbeat.groups.front(); }

  ClusterView view = make_view(3);
  GroupEntry group = make_group({0, 2});
};

TEST_F(CopyCountTest, HolderAndSubstituteTogetherAreOneCopy) {
  EXPECT_EQ(count_copies(group, view, true), 2);
  get_report(2).is_unsynced = true;
  EXPECT_EQ(count_copies(group, view, true), 1);
  EXPECT_EQ(count_copies(group, view, false), 2);
  get_report(2).missing_versions.insert({{2, 0}, {2, 1}});
  EXPECT_EQ(count_copies(group, view, false), 1);
  view[0].is_stalled = true;
  EXPECT_EQ(count_copies(group, view, false), 0);
}

TEST_F(CopyCountTest, CopyWithoutThePrimaryNeedsBothOtherParts) {
  view[0].liveness = ServerState::kDown;
  EXPECT_TRUE(has_copy_without(group, view, 0));
  for (const ServerId server : {1, 2}) {
    EXPECT_FALSE(has_copy_without(group, view, server));
    for (const auto flag : {&GroupReport::has_damage, &GroupReport::is_unsynced}) {
      get_report(server).*flag = true;
      EXPECT_FALSE(has_copy_without(group, view, 0));
      get_report(server).*flag = false;
    }
  }
}

TEST_F(CopyCountTest, RunningRemovedServerIsNoCopy) {
  view[2].mode = ServerMode::kRemoved;
  EXPECT_FALSE(has_copy_without(group, view, 0));
}

TEST_F(CopyCountTest, HolderDoesNotCoverTheCurrentEpoch) {
  get_report(1).missing_versions = {};
  get_report(2).missing_versions.insert({{3, 0}, {3, 5}});
  EXPECT_FALSE(has_copy_without(group, view, 0));
  get_report(2).missing_versions = {};
  EXPECT_TRUE(has_copy_without(group, view, 0));
  ++view[2].heartbeat.sender.disk_id;
  EXPECT_FALSE(has_copy_without(group, view, 0));
}

}  // namespace
}  // namespace ldfs
