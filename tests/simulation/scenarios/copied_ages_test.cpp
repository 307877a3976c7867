// Conflicts on a primary that has only copied the ages of the conflicting records.

#include "protocol/peer_messages.h"
#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

// A's write is late, and its client sends nothing until the roles have moved.
class CopiedAgesTest : public LoadScenario {
 protected:
  void SetUp() override {
    start_cluster();
    file_a_ = open_file();
    file_b_ = open_file();
  }

  // The neighbors' records make the bounds that come with an epoch change too loose for the write.
  Mutation start_paused_write(bool is_overtaken) {
    write_range(file_b_, kNeighborRange);
    last_write_ = write_range(file_b_);
    HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
    const Mutation a = start_write(file_a_);
    wait_until_held(attempt);
    file_a_.client->pause();
    attempt.reset_senders();
    run_for(2 * kOvertakingWindow);
    if (is_overtaken) last_write_ = write_range(file_b_);
    write_range(file_b_, kNeighborRange);
    run_for(2s);
    return a;
  }

  void restart_primary_with_slow_copy() {
    const auto has_records = [](const ObservedMessage& message) {
      return !message.decode_body<FetchAgesReply>().records.empty();
    };
    ServerNode& primary = find_member(0);
    HeldMessages& replies = proxy_->hold_messages(
        {.type = MessageType::kFetchAges, .is_reply = true, .predicate = has_records}, SIZE_MAX);
    primary.restart();
    wait_until_held(replies);
    run_for(1s);
    replies.release();
    wait_until("the primary's return", [&] { return &find_member(0) == &primary; });
  }

  ClientFile file_a_;
  ClientFile file_b_;
  Mutation last_write_;
};

TEST_F(CopiedAgesTest, SlowCopyFailsNoOverwrite) {
  const Mutation a = start_paused_write(/*is_overtaken=*/false);
  restart_primary_with_slow_copy();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_TRUE(is_stored(a));
}

TEST_F(CopiedAgesTest, SlowCopyHidesNoYoungerWrite) {
  const Mutation a = start_paused_write(/*is_overtaken=*/true);
  restart_primary_with_slow_copy();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), ESTALE);
  EXPECT_TRUE(is_stored(last_write_));
}

TEST_F(CopiedAgesTest, AgesAreCopiedFromAFormerMember) {
  const Mutation a = start_paused_write(/*is_overtaken=*/false);
  const std::vector<Member> old_members = load_group().members;
  const auto has_old_member = [&] {
    const std::vector<Member> members = load_group().members;
    return std::ranges::find_first_of(members, old_members) != members.end();
  };
  // No copy succeeds while a process that has measured the ages is a member.
  bool fails_copies = true;
  proxy_->add_observer(
      {.type = MessageType::kFetchAges, .is_reply = true}, [&](ObservedMessage& message) {
        if (fails_copies)
          message.body = MessageBody(Buffer::copy_from(std::string(message.body.size(), '\xff')));
      });
  const std::array servers{&find_member(0), &find_member(1)};
  for (const ServerNode* server : servers) ASSERT_EQ(set_mode(*server, ServerMode::kDraining), 0);
  wait_until("two new members", [&] { return !has_old_member(); });
  fails_copies = false;
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_TRUE(is_stored(a));
}

// N879: each has joined from the other, and has left again before its own copy.
TEST_F(CopiedAgesTest, CopyEndsIfFormerMembersNameEachOtherAsSources) {
  const Mutation a = start_paused_write(/*is_overtaken=*/false);
  const std::vector<Member> old_members = load_group().members;
  int reply_count = 0;
  proxy_->add_observer(
      {.type = MessageType::kFetchAges, .is_reply = true}, [&](ObservedMessage& message) {
        auto reply = message.decode_body<FetchAgesReply>();
        ++reply_count;
        const auto sender = std::ranges::find(old_members, reply.boot_id, &Member::boot_id);
        if (reply.records.empty() || sender == old_members.end()) return;
        // The frame must keep its size, so the first neighbor's record makes room for the list.
        reply.records.erase(reply.records.begin());
        reply.pending_sources = {old_members[sender == old_members.begin() ? 1 : 0]};
        std::string body(encode_message(reply).view());
        body.resize(message.body.size());
        message.body = MessageBody(Buffer::copy_from(body));
      });
  const std::array servers{&find_member(0), &find_member(1)};
  for (const ServerNode* server : servers) ASSERT_EQ(set_mode(*server, ServerMode::kDraining), 0);
  wait_until("two new members", [&] {
    const std::vector<Member> members = load_group().members;
    return std::ranges::find_first_of(members, old_members) == members.end();
  });
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_TRUE(is_stored(a));
  require_ok(cluster_->wait_until_healthy());
  run_for(10s);
  reply_count = 0;
  run_for(1s);
  EXPECT_EQ(reply_count, 0);
}

// A truncate waits only for 1 s for the tombstones of the groups other than the file's home group.
TEST_F(CopiedAgesTest, SlowlyReplicatedTombstoneFailsNoWriteAfterItsTruncate) {
  const ServerNode& coordinator = find_member(0);
  ByteRange range = kRange;
  while (&find_member(0) == &coordinator) {
    range = {range.begin + kStripeSize, range.end + kStripeSize};
    group_ = locate_group(file_a_.get_layout(), range.begin);
  }
  write_range(file_a_, range);
  HeldMessages& finish = proxy_->hold_messages(
      {.type = MessageType::kFinishFile, .destination = &find_member(0)}, SIZE_MAX);
  ASSERT_EQ(wait_for_result(start_truncate(file_b_, 0, kTimeout)), 0);
  HeldMessages& attempt =
      proxy_->hold_messages({.type = MessageType::kWrite, .source = file_a_.client});
  const Mutation a = start_write(file_a_, range);
  wait_until_held(attempt);
  run_for(2 * kOvertakingWindow);
  // As if the tombstone had spent all of its age in a queue.
  bool has_tombstone = false;
  proxy_->add_observer({.type = MessageType::kAppend}, [&](ObservedMessage& message) {
    auto append = message.decode_body<Append>();
    if (append.record.group != group_ || !append.start_origin) return;
    has_tombstone = true;
    append.age = 0s;
    message.body = encode_message(append);
  });
  finish.release();
  wait_until("the tombstone", [&] { return has_tombstone; });
  run_for(20ms);
  find_member(0).kill();
  EXPECT_EQ(wait_for_result(a), 0);
}

}  // namespace
}  // namespace ldfs
