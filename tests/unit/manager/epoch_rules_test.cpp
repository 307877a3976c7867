#include "manager/epoch_rules.h"

#include <gtest/gtest.h>

#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

SealAnswer make_answer(const Member& sender, uint64_t commit_index, uint64_t last_index) {
  return {sender, {.commit_index = commit_index, .last_index = last_index, .is_complete = true}};
}

struct EpochRulesTest : testing::Test {
  ClusterView view = make_view(3);
  GroupEntry group = make_group({0, 1});
};

TEST_F(EpochRulesTest, OneMemberWithItsBootIdSuffices) {
  EXPECT_TRUE(is_epoch_sealed(group, {make_member(1)}, view));
  EXPECT_TRUE(can_fix_end_index(group, {make_member(1)}, view));
  EXPECT_FALSE(is_epoch_sealed(group, {make_member(2)}, view));
}

TEST_F(EpochRulesTest, RestartedMemberNeedsEveryDiskThatIsNotLost) {
  const Member restarted = restart_server(view[0]);
  view[1].liveness = ServerState::kDown;
  EXPECT_FALSE(is_epoch_sealed(group, {restarted}, view));
  EXPECT_FALSE(can_fix_end_index(group, {restarted}, view));

  view[1].mode = ServerMode::kRemoved;
  EXPECT_TRUE(can_fix_end_index(group, {restarted}, view));

  const Member returned = restart_server(view[1]);
  EXPECT_FALSE(can_fix_end_index(group, {restarted}, view));
  EXPECT_TRUE(can_fix_end_index(group, {restarted, returned}, view));
}

TEST_F(EpochRulesTest, EmptyDisksFixNoEndIndex) {
  const std::vector senders{wipe_server(view[0]), wipe_server(view[1])};
  EXPECT_FALSE(can_fix_end_index(group, senders, view));
}

TEST_F(EpochRulesTest, OnlyAProcessOfTheEpochProvesThatRecordsAreUncommitted) {
  const auto find_end_index = [&](const Member& primary, const Member& backup) {
    const std::vector<SealAnswer> answers{
        {primary, {.commit_index = 5, .last_index = 6, .durable_index = 6}},
        {backup, {.commit_index = 4, .last_index = 9, .durable_index = 7}}};
    return find_min_end_index(choose_tail(group, answers), answers);
  };
  const Member restarted_primary = restart_server(view[0]);
  EXPECT_EQ(find_end_index(make_member(0), make_member(1)), 5);
  EXPECT_EQ(find_end_index(restarted_primary, make_member(1)), 7);
  EXPECT_EQ(find_end_index(restarted_primary, restart_server(view[1])), 9);
  // The primary may still run on its original disk.
  EXPECT_EQ(find_end_index(wipe_server(view[0]), make_member(1)), 9);
}

TEST_F(EpochRulesTest, TailRunsFromHighestCommitToLongestLog) {
  const TailCopy tail =
      choose_tail(group, {make_answer(make_member(0), 7, 8), make_answer(make_member(1), 5, 9),
                          make_answer(wipe_server(view[0]), 20, 30)});
  EXPECT_EQ(std::tuple(tail.commit_index, tail.end_index, tail.source), std::tuple(7, 9, 1));
}

TEST_F(EpochRulesTest, EndIndexIsNeverBelowACommitIndex) {
  const TailCopy tail =
      choose_tail(group, {make_answer(make_member(0), 3, 4), make_answer(make_member(1), 6, 0)});
  EXPECT_EQ(std::pair(tail.commit_index, tail.end_index), std::pair(6UL, 6UL));
}

TEST_F(EpochRulesTest, ReadOnlyMemberMustBeProvablyCurrent) {
  const SealAnswer shorter = make_answer(restart_server(view[0]), 1, 1);
  SealAnswer longer = make_answer(restart_server(view[1]), 1, 2);
  EXPECT_EQ(list_read_only_candidates(group, {shorter}, view), std::vector<Member>{});
  EXPECT_EQ(list_read_only_candidates(group, {shorter, longer}, view), std::vector{longer.sender});
  longer.result.is_complete = false;
  EXPECT_EQ(list_read_only_candidates(group, {shorter, longer}, view), std::vector<Member>{});
}

TEST_F(EpochRulesTest, OnlyARunningMemberWithoutRecordsProvesAnEpochEmpty) {
  EXPECT_TRUE(is_write_epoch_empty(group, {make_answer(make_member(1), 0, 0)}));
  EXPECT_FALSE(is_write_epoch_empty(group, {make_answer(make_member(1), 0, 1)}));
  EXPECT_FALSE(is_write_epoch_empty(group, {make_answer(make_member(2), 0, 0)}));
  EXPECT_FALSE(is_write_epoch_empty(group, {make_answer(restart_server(view[1]), 0, 0)}));
}

TEST_F(EpochRulesTest, ReadOnlyEpochLeavesTheEndIndexOpen) {
  const GroupEntry read_only = make_read_only_successor(group, {make_member(1)});
  EXPECT_FALSE(read_only.is_writable());
  EXPECT_EQ(read_only.write_members, group.members);
  EXPECT_TRUE(read_only.epoch_ends.empty());
  EXPECT_FALSE(is_epoch_sealed(read_only, {make_member(0)}, view));

  const GroupEntry writable =
      make_writable_successor(read_only, {make_member(1), make_member(2)}, 9);
  EXPECT_EQ(writable.write_epoch, 3);
  EXPECT_EQ(writable.epoch_ends, (std::vector<Version>{{1, 9}}));
  EXPECT_EQ(writable.holders, std::vector<ServerId>{0});
}

}  // namespace
}  // namespace ldfs
