#include "fuse/recent_replies.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace ldfs {
namespace {

class RecentRepliesTest : public testing::Test {
 protected:
  static constexpr pid_t kThreadId = 5;
  static constexpr Duration kMaxAge = 1s;

  TimePoint advance_time() {
    simulator_.run_for(1ms);
    return clock_.now();
  }
  void add_lookup(InodeId inode, TimePoint request_time) {
    replies_.add_reply(
        request_, {{.attributes = {.layout = {.inode = inode}}}, request_time, advance_time()});
  }
  // Returns 0 if no reply is valid.
  InodeId find_inode(TimePoint call_start_time, pid_t thread_id = kThreadId) {
    const auto* entry = replies_.find_reply(request_, thread_id, call_start_time);
    return entry ? entry->reply.attributes.layout.inode : 0;
  }
  bool try_share_lookup(TimePoint call_start_time, pid_t thread_id = kThreadId) {
    return replies_.share_lookup(request_, thread_id, call_start_time).has_value();
  }

  Simulator simulator_{1};
  Clock& clock_ = simulator_.add_process("mount").get_clock();
  RecentReplies replies_{clock_, kMaxAge};
  const LookupRequest request_{User{1000, {10}}, {"file", 1}};
  const TimePoint start_time_ = advance_time();
};

TEST_F(RecentRepliesTest, ReplyIsValidOnlyForCallsThatStartedBeforeItsRequest) {
  const TimePoint request_time = advance_time();
  add_lookup(7, request_time);
  EXPECT_EQ(find_inode(start_time_), 7);
  EXPECT_EQ(find_inode(request_time), 0);
  EXPECT_EQ(find_inode(TimePoint::max()), 0);
}

TEST_F(RecentRepliesTest, ReplyIsInvalidIfItsRequestPrecedesPreviousReplyOfThread) {
  add_lookup(7, advance_time());
  replies_.record_reply_time(kThreadId, advance_time());
  replies_.record_reply_time(kThreadId, start_time_);
  EXPECT_EQ(find_inode(start_time_), 0);
  EXPECT_EQ(find_inode(start_time_, kThreadId + 1), 7);
  add_lookup(8, advance_time());
  EXPECT_EQ(find_inode(start_time_), 8);
}

TEST_F(RecentRepliesTest, ReplyIsValidOnlyForEqualRequest) {
  add_lookup(7, advance_time());
  for (const LookupRequest& other :
       {LookupRequest{User{1001, {10}}, request_.location},
        LookupRequest{User{1000, {10, 11}}, request_.location},
        LookupRequest{request_.user, {"file", 2}}, LookupRequest{request_.user, {"other", 1}}}) {
    EXPECT_EQ(replies_.find_reply(other, kThreadId, start_time_), nullptr);
  }
}

TEST_F(RecentRepliesTest, ReplyToEarlierRequestReplacesNoOther) {
  const TimePoint earlier_time = advance_time();
  add_lookup(8, advance_time());
  add_lookup(7, earlier_time);
  EXPECT_EQ(find_inode(start_time_), 8);
}

TEST_F(RecentRepliesTest, ReplyExpiresBeforeReplyTimeOfThreadIsRemoved) {
  add_lookup(7, advance_time());
  replies_.record_reply_time(kThreadId, advance_time());
  while (clock_.now() < start_time_ + 3 * kMaxAge) {
    replies_.record_reply_time(kThreadId + 1, advance_time());
    ASSERT_EQ(find_inode(start_time_), 0);
  }
  EXPECT_EQ(find_inode(start_time_, kThreadId + 2), 0);
}

TEST_F(RecentRepliesTest, LookupIsNotSharedIfItsRequestPrecedesChangeOfName) {
  const TimePoint request_time = advance_time();
  replies_.invalidate_lookups(request_.location, advance_time());
  add_lookup(7, request_time);
  EXPECT_FALSE(try_share_lookup(start_time_));
  add_lookup(8, advance_time());
  replies_.invalidate_lookups({"other", 1}, advance_time());
  replies_.invalidate_lookups({"file", 2}, advance_time());
  EXPECT_TRUE(try_share_lookup(start_time_));
}

TEST_F(RecentRepliesTest, RepeatedCallSharesNoLookup) {
  replies_.record_failure(kThreadId, ESTALE);
  replies_.record_failure(kThreadId + 1, ENOENT);
  simulator_.run_for(3 * kMaxAge);
  const TimePoint next_call_time = advance_time();
  add_lookup(7, advance_time());
  EXPECT_FALSE(try_share_lookup(start_time_));
  EXPECT_TRUE(try_share_lookup(start_time_, kThreadId + 1));
  EXPECT_TRUE(try_share_lookup(next_call_time));
}

TEST_F(RecentRepliesTest, EstaleInvalidatesOnlyTheLookupThatCausedIt) {
  add_lookup(7, advance_time());
  ASSERT_TRUE(try_share_lookup(start_time_));
  ASSERT_TRUE(try_share_lookup(start_time_, kThreadId + 1));
  replies_.record_failure(kThreadId, ESTALE);
  EXPECT_FALSE(try_share_lookup(start_time_, kThreadId + 2));
  add_lookup(8, advance_time());
  replies_.record_failure(kThreadId + 1, ESTALE);
  EXPECT_TRUE(try_share_lookup(start_time_, kThreadId + 2));
}

TEST_F(RecentRepliesTest, OnlyLastLookupOfThreadNeedsVerification) {
  add_lookup(7, advance_time());
  ASSERT_TRUE(try_share_lookup(start_time_));
  ASSERT_TRUE(try_share_lookup(start_time_, kThreadId + 1));
  replies_.record_reply_time(kThreadId + 1, advance_time());
  replies_.record_failure(kThreadId, ENODATA);
  EXPECT_FALSE(replies_.take_shared_lookup(kThreadId + 1));
  EXPECT_TRUE(replies_.take_shared_lookup(kThreadId));
  EXPECT_FALSE(replies_.take_shared_lookup(kThreadId));
}

}  // namespace
}  // namespace ldfs
