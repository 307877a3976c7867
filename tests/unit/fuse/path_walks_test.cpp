#include "fuse/path_walks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "simulator/simulator.h"

namespace ldfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PathWalksTest : public testing::Test {
 protected:
  static constexpr pid_t kThreadId = 5;

  void record_entry(const Location& location, InodeId inode, uint32_t mode) {
    walks_.record_entry({kThreadId}, location, inode, mode);
  }
  // Returns each segment as "BASE PATH INODE".
  std::vector<std::string> take_path(InodeId inode, pid_t thread_id = kThreadId) {
    std::vector<std::string> texts;
    for (const auto& [location, target] : walks_.take_path({thread_id}, inode))
      texts.push_back(fmt::format("{} {} {}", location.base, location.path, target));
    return texts;
  }

  Simulator simulator_{1};
  PathWalks walks_{simulator_.add_process("mount").get_clock()};
};

TEST_F(PathWalksTest, PathIncludesTheDirectoriesOfItsThread) {
  record_entry({"other", 1}, 4, S_IFREG);
  record_entry({"step", 1}, 5, S_IFDIR);
  record_entry({"file", 5}, 6, S_IFREG);
  EXPECT_THAT(take_path(6), ElementsAre("1 step/file 6"));
  EXPECT_THAT(take_path(6), IsEmpty());
}

TEST_F(PathWalksTest, PathIncludesTheComponentsBeforeALinkAndAParentComponent) {
  record_entry({"link", 1}, 4, S_IFLNK);
  record_entry({"step", 1}, 5, S_IFDIR);
  record_entry({"child", 5}, 7, S_IFDIR);
  record_entry({"file", 5}, 6, S_IFREG);
  EXPECT_THAT(take_path(6), ElementsAre("1 link 4", "1 step 5", "5 child 7", "5 file 6"));
}

TEST_F(PathWalksTest, RepeatedLookupKeepsTheEarlierComponents) {
  record_entry({"step", 1}, 4, S_IFDIR);
  record_entry({"step", 1}, 5, S_IFDIR);
  walks_.record_failed_lookup(kThreadId, {"file", 5});
  record_entry({"file", 5}, 7, S_IFREG);
  record_entry({"file", 5}, 6, S_IFREG);
  EXPECT_THAT(take_path(6), ElementsAre("1 step/file 6"));
}

TEST_F(PathWalksTest, PathExcludesFinishedAndFailedWalks) {
  record_entry({"finished", 1}, 4, S_IFDIR);
  walks_.finish_walk(kThreadId);
  record_entry({"first", 4}, 6, S_IFREG);
  EXPECT_THAT(take_path(6), ElementsAre("4 first 6"));
  record_entry({"step", 1}, 5, S_IFDIR);
  walks_.record_failed_lookup(kThreadId, {"missing", 5});
  record_entry({"second", 1}, 7, S_IFREG);
  EXPECT_THAT(take_path(7), ElementsAre("1 second 7"));
}

TEST_F(PathWalksTest, PathHasOnlyItsLastSegments) {
  for (InodeId inode = 100; inode < 2000; ++inode)
    record_entry({std::to_string(inode), 1}, inode, S_IFDIR);
  record_entry({"file", 1}, 6, S_IFREG);
  const std::vector<std::string> path = take_path(6);
  ASSERT_EQ(path.size(), PathWalks::kMaxSegmentCount);
  EXPECT_EQ(path.back(), "1 file 6");
}

TEST_F(PathWalksTest, LookupFromAnotherPidNamespaceReplacesNoNameOfAnotherFile) {
  walks_.record_entry({0}, {"file", 1}, 5, S_IFREG);
  walks_.record_entry({0}, {"other", 1}, 6, S_IFREG);
  EXPECT_THAT(take_path(5, /*thread_id=*/0), ElementsAre("1 file 5"));
}

TEST_F(PathWalksTest, LookupFromAnotherPidNamespaceReplacesNoNameOfAnotherUser) {
  walks_.record_entry({.uid = 0}, {"file", 1}, 5, S_IFREG);
  walks_.record_entry({.uid = 1000}, {"link", 2}, 5, S_IFREG);
  EXPECT_THAT(take_path(5, /*thread_id=*/0), ElementsAre("1 file 5"));
}

}  // namespace
}  // namespace ldfs
