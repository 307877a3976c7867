#include "ordering/resize_rules.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

TEST(ResizeRulesTest, SelectsTheSizeThatIncludesTheMostConfirmedCalls) {
  constexpr uint64_t kOldSize = 100;
  struct Case {
    ResizeKind kind;
    std::vector<uint64_t> proposed_sizes;
    absl::btree_set<uint64_t> confirmed_sizes;
    std::optional<uint64_t> expected_size;
  };
  using enum ResizeKind;
  const std::vector<Case> cases{
      {kTruncate, {0, 50}, {}, std::nullopt},
      {kTruncate, {0, 50}, {50}, 50},
      {kTruncate, {0, 50}, {0}, 0},
      {kTruncate, {200, 300}, {200, 300}, 200},
      {kTruncate, {100, 100}, {}, 100},
      {kTruncate, {100, 200}, {}, std::nullopt},
      {kTruncate, {100, 200}, {200}, 200},
      {kTruncate, {100, 200}, {100}, 100},
      {kTruncate, {0, 100}, {}, 100},
      {kTruncate, {50}, {0}, std::nullopt},
      {kExtend, {200, 300}, {}, std::nullopt},
      {kExtend, {300, 200}, {200}, 200},
      {kExtend, {300, 200}, {200, 300}, 300},
      {kExtend, {50, 200}, {50}, 100},
      {kAppend, {110, 120, 130}, {120, 130}, std::nullopt},
      {kAppend, {110, 120, 130}, {110, 130}, 110},
      {kAppend, {110, 120, 130}, {110, 120, 130}, 130},
  };
  for (const Case& each : cases) {
    EXPECT_EQ(select_new_size(each.kind, kOldSize, each.proposed_sizes, each.confirmed_sizes),
              each.expected_size)
        << "case " << &each - cases.data();
  }
}

}  // namespace
}  // namespace ldfs
