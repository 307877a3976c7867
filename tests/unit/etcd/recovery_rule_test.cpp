#include "etcd/recovery_rule.h"

#include <gmock/gmock.h>

namespace ldfs::etcd {
namespace {

using testing::HasSubstr;

LauncherReport make_report(std::string name, LogPosition position = {}) {
  return {.name = std::move(name), .log = {position}, .manager_names = {"a", "b", "c"}};
}

// Returns the source's name or the error message.
std::string describe_choice(const std::vector<LauncherReport>& reports) {
  const StatusOr<std::string> source = choose_recovery_source(reports);
  return source.value_or(get_message(source.status()));
}

TEST(RecoveryRuleTest, PrefersTheHigherTermToTheLongerLog) {
  EXPECT_EQ(describe_choice(
                {make_report("a", {2, 90}), make_report("b", {3, 11}), make_report("c", {3, 10})}),
            "b");
}

TEST(RecoveryRuleTest, ForcedStartsRaiseNoRankUntilTheServersAcceptThem) {
  std::vector reports{make_report("a", {3000, 12}), make_report("b", {2, 11}), make_report("c")};
  reports[0].origin = {.start_id = 2, .ballot = 5, .is_confirmed = false, .confirmed_end = {2, 10}};
  reports[1].origin = {.start_id = 1, .ballot = 5};
  EXPECT_EQ(describe_choice(reports), "b");
  reports[0].origin = {.start_id = 2, .ballot = 4};
  EXPECT_EQ(describe_choice(reports), "b");
  reports[0].origin.ballot = 6;
  EXPECT_EQ(describe_choice(reports), "a");
}

TEST(RecoveryRuleTest, TheLongestLogOfAClusterWinsBeforeItHasRecordedTheBallot) {
  std::vector reports{make_report("a", {9, 20}), make_report("b", {9, 21}), make_report("c")};
  reports[0].origin = {.start_id = 1, .ballot = 6};
  reports[1].origin = {.start_id = 1, .ballot = 5, .is_confirmed = false, .confirmed_end = {2, 10}};
  EXPECT_EQ(describe_choice(reports), "b");
}

TEST(RecoveryRuleTest, AnAbsentManagerMayRunAnotherCluster) {
  std::vector reports{make_report("a"), make_report("b")};
  reports[0].removed_names = reports[1].removed_names = {"c"};
  EXPECT_FALSE(is_only_cluster(reports));
  reports.push_back(make_report("c"));
  reports[2].origin.start_id = 1;
  EXPECT_TRUE(is_only_cluster(reports));
  reports[2].phase = Phase::kRunning;
  EXPECT_FALSE(is_only_cluster(reports));
}

TEST(RecoveryRuleTest, ARunningClusterYieldsOnlyToNewerIntactData) {
  std::vector reports{make_report("a"), make_report("b", {2, 11})};
  reports[0].phase = Phase::kRunning;
  reports[0].origin = {.start_id = 2, .ballot = 5, .is_confirmed = false, .confirmed_end = {2, 11}};
  reports[1].origin = {.start_id = 1, .ballot = 5};
  EXPECT_TRUE(check_not_outranked(reports, "a").ok());
  reports[1].log.end = {2, 12};
  EXPECT_FALSE(check_not_outranked(reports, "a").ok());
  reports[1].is_damaged = true;
  EXPECT_TRUE(check_not_outranked(reports, "a").ok());
}

TEST(RecoveryRuleTest, BreaksATieEquallyInEveryOrder) {
  std::vector reports{make_report("a"), make_report("b", {3, 10}), make_report("c", {3, 10})};
  do {
    EXPECT_EQ(describe_choice(reports), "b");
  } while (std::ranges::next_permutation(reports, {}, &LauncherReport::name).found);
}

TEST(RecoveryRuleTest, SkipsADamagedManagerOnlyIfAnotherHasItsCommittedWrites) {
  std::vector reports{make_report("a", {2, 9}), make_report("b", {2, 7}), make_report("c", {2, 6})};
  reports[0].is_damaged = true;
  reports[0].log.committed_write = {2, 7};
  EXPECT_EQ(describe_choice(reports), "b");
  reports[1].is_damaged = true;
  EXPECT_THAT(describe_choice(reports), HasSubstr("the data of a is damaged"));
  reports[2].log.end = {2, 7};
  EXPECT_EQ(describe_choice(reports), "c");
  reports[2].is_damaged = true;
  EXPECT_THAT(describe_choice(reports), HasSubstr("ldfs manager recover"));
}

TEST(RecoveryRuleTest, SkipsAFullManagerOnlyIfAnotherHasAllItsWrites) {
  std::vector reports{make_report("a", {2, 9}), make_report("b", {2, 7}), make_report("c", {2, 6})};
  reports[0].is_full = true;
  reports[0].log.last_write = {2, 8};
  EXPECT_EQ(describe_choice(reports), "a");
  reports[0].log.last_write = {2, 7};
  EXPECT_EQ(describe_choice(reports), "b");
  reports[1].phase = Phase::kRunning;
  reports[1].origin = {.start_id = 2, .is_confirmed = false, .confirmed_end = {2, 7}};
  EXPECT_TRUE(check_not_outranked(reports, "b").ok());
}

TEST(RecoveryRuleTest, WaitsForAnAbsentManagerUntilAllOthersMarkItRemoved) {
  std::vector reports{make_report("a", {2, 9}), make_report("b", {2, 8})};
  reports[0].removed_names = {"c"};
  EXPECT_THAT(describe_choice(reports), HasSubstr("ldfs manager remove c"));
  reports[1].removed_names = {"c"};
  EXPECT_EQ(describe_choice(reports), "a");
}

// N274. "b" is new, and "a" should start the cluster.
TEST(RecoveryRuleTest, KnownFailureReplacementWaitsForAnotherRemovedManager) {
  std::vector reports{make_report("a", {2, 9}), make_report("b")};
  reports[0].removed_names = {"b", "c"};
  EXPECT_THAT(describe_choice(reports), HasSubstr("ldfs manager remove c"));
}

TEST(RecoveryRuleTest, WaitsWhileAnyMemberRuns) {
  std::vector reports{make_report("a", {2, 9}), make_report("b"), make_report("c")};
  reports[2].phase = Phase::kJoining;
  EXPECT_THAT(describe_choice(reports), HasSubstr("of c runs"));
}

TEST(RecoveryRuleTest, CreatesAClusterOnlyIfEveryManagerMayBootstrap) {
  std::vector reports{make_report("a"), make_report("b"), make_report("c")};
  reports[0].may_bootstrap = reports[1].may_bootstrap = true;
  EXPECT_THAT(describe_choice(reports), HasSubstr("no manager has any data"));
  reports[2].may_bootstrap = true;
  EXPECT_EQ(describe_choice(reports), "a");
}

TEST(RecoveryRuleTest, AMemberKeepsRunningUntilARecoveryIsPossible) {
  std::vector reports{make_report("a")};
  reports[0].phase = Phase::kRunning;
  reports[0].removed_names = {"b"};
  EXPECT_FALSE(should_stop_for_recovery(reports));
  reports[0].removed_names = {"b", "c"};
  EXPECT_TRUE(should_stop_for_recovery(reports));
}

TEST(RecoveryRuleTest, RefusesDifferentManagerLists) {
  std::vector reports{make_report("a", {2, 9}), make_report("b"), make_report("c")};
  reports[1].manager_names = {"b"};
  EXPECT_THAT(describe_choice(reports), HasSubstr("different list"));
  EXPECT_FALSE(check_may_join(reports).ok());
}

TEST(RecoveryRuleTest, AManagerJoinsOnlyThroughOneThatListsItsAddress) {
  std::vector reports{make_report("a"), make_report("b"), make_report("c")};
  reports[1].phase = reports[2].phase = Phase::kRunning;
  reports[1].peer_addresses = {"new-a", "new-c"};
  reports[2].peer_addresses = {"previous-a", "b"};
  EXPECT_FALSE(check_address_is_listed(reports, "b", "previous-a").ok());
  EXPECT_TRUE(check_address_is_listed(reports, "b", "new-a").ok());
}

TEST(RecoveryRuleTest, ARemovedManagerJoinsOnlyAfterItsMarksAreCleared) {
  std::vector reports{make_report("a"), make_report("b"), make_report("c")};
  EXPECT_TRUE(check_may_join(reports).ok());
  reports[2].removed_names = {"a"};
  EXPECT_FALSE(check_may_join(reports).ok());
}

}  // namespace
}  // namespace ldfs::etcd
