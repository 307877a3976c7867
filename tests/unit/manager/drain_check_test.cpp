#include <gtest/gtest.h>

#include "manager/server_registry.h"
#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

// Four servers of 100 MiB with two copies of two groups.
struct DrainCheckTest : testing::Test {
  int check_drain(uint64_t group_bytes) {
    PlacementState state;
    state.targets.parameters.replicas = 2;
    for (const GroupId id : {0, 1}) {
      GroupEntry group = make_group({id, id + 2});
      group.id = id;
      state.map.apply_delta({.groups = {group}});
      for (const Member& member : group.members) {
        HeartbeatReply& heartbeat = view[member.server].heartbeat;
        heartbeat.groups = {
            {.group = id, .epoch = 1, .is_complete = true, .live_bytes = group_bytes}};
        heartbeat.capacity_bytes = 100 * kMiB;
        heartbeat.available_bytes = heartbeat.capacity_bytes - group_bytes;
      }
    }
    return get_errno(check_mode_change(state, view, 0, {"server-0", ServerMode::kDraining}));
  }

  ClusterView view = make_view(4);
};

TEST_F(DrainCheckTest, DataMustFitIntoItsFailureDomain) {
  EXPECT_EQ(check_drain(55 * kMiB), 0);
  view[1].failure_domain = view[0].failure_domain;
  view[3].failure_domain = view[2].failure_domain;
  EXPECT_EQ(check_drain(55 * kMiB), EBUSY);
  EXPECT_EQ(check_drain(48 * kMiB), EBUSY);  // Backfill leaves a sixteenth free.
  EXPECT_EQ(check_drain(45 * kMiB), 0);
}

TEST_F(DrainCheckTest, SpaceOfAServerThatIsDownDoesNotCount) {
  view[3].liveness = ServerState::kDown;
  EXPECT_EQ(check_drain(55 * kMiB), EBUSY);
  EXPECT_EQ(check_drain(45 * kMiB), 0);
}

}  // namespace
}  // namespace ldfs
