#include "manager/space_policy.h"

#include <gmock/gmock.h>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

using testing::ElementsAre;

constexpr uint64_t kTiB = 1024 * kGiB;

class SpacePolicyTest : public testing::Test {
 protected:
  void set_capacities(const std::vector<uint64_t>& capacities) {
    view_ = make_view(capacities.size());
    for (ServerId id = 0; id < view_.size(); ++id) {
      view_[id].heartbeat.capacity_bytes = view_[id].heartbeat.available_bytes = capacities[id];
      servers_.push_back({id, view_[id].failure_domain});
    }
  }

  std::vector<uint32_t> update_weights(uint64_t live_bytes) {
    view_[0].heartbeat.groups = {{.live_bytes = live_bytes}};
    assign_weights(servers_, std::vector(servers_), view_);
    std::vector<uint32_t> weights(servers_.size());
    std::ranges::transform(servers_, weights.begin(), &TargetServer::weight);
    return weights;
  }

  ClusterView view_;
  std::vector<TargetServer> servers_;
};

TEST_F(SpacePolicyTest, SharesAreEqualUntilASmallServerWouldFill) {
  set_capacities({4 * kTiB, 4 * kTiB, 2 * kTiB});
  EXPECT_THAT(update_weights(4 * kTiB), ElementsAre(1000, 1000, 1000));
  EXPECT_THAT(update_weights(5 * kTiB), ElementsAre(1000, 1000, 500));
  EXPECT_THAT(update_weights(2 * kTiB), ElementsAre(1000, 1000, 500));
  EXPECT_THAT(update_weights(kTiB / 2), ElementsAre(1000, 1000, 1000));
}

TEST_F(SpacePolicyTest, SimilarCapacitiesKeepEqualShares) {
  set_capacities({100 * kGiB, 97 * kGiB, 94 * kGiB});
  EXPECT_THAT(update_weights(280 * kGiB), ElementsAre(1000, 1000, 1000));
}

TEST_F(SpacePolicyTest, ServerWithUnknownCapacityKeepsItsWeight) {
  set_capacities({10 * kGiB, 10 * kGiB, kGiB});
  EXPECT_THAT(update_weights(0), ElementsAre(1000, 1000, 100));
  view_[2] = {};
  EXPECT_THAT(update_weights(0), ElementsAre(1000, 1000, 100));
}

TEST_F(SpacePolicyTest, FailureDomainStoresAtMostOneCopy) {
  set_capacities({100, 10, 20});
  EXPECT_EQ(compute_writable_bytes(view_, 1), 130);
  EXPECT_EQ(compute_writable_bytes(view_, 2), 30);
  EXPECT_EQ(compute_writable_bytes(view_, 3), 10);
  view_[1].failure_domain = view_[0].failure_domain;
  EXPECT_EQ(compute_writable_bytes(view_, 2), 20);
  EXPECT_EQ(compute_writable_bytes(view_, 3), 0);
}

}  // namespace
}  // namespace ldfs
