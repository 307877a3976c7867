// The commit notices of a list that waits in queues, and of a series of single writes. All times
// are virtual.
#include "protocol/peer_messages.h"
#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class CommitNoticeTest : public Scenario {
 protected:
  static constexpr ByteRange kFileRange{0, 256 * kStripeSize};

  CommitNoticeTest() {
    options_.server.store = {.capacity_bytes = kGiB, .segment_bytes = 4 * kMiB};
    options_.server.min_grant_window_bytes = 64 * kKiB;
    options_.server.min_replication_window_bytes = 4 * kKiB;
  }

  void write_slow_list() {
    const ClientFile file = open_file();
    for (ServerNode& server : cluster_->get_servers()) server.get_host().set_receive_rate(kMiB);
    std::vector<ByteRange> ranges;
    for (uint64_t offset = 0; offset < kFileRange.end; offset += kStripeSize) {
      ranges.push_back({offset, offset + kStripeSize});
    }
    require_ok(get_simulator().run_task(
        write_list(cluster_->get_recorder(), file, std::move(ranges), kTimeout)));
  }
};

TEST_F(CommitNoticeTest, DelayedNoticesArriveWithoutFurtherRecords) {
  options_.server_count = 8;
  start_cluster();
  const auto last_records = std::make_shared<std::map<GroupId, Version>>();
  const auto last_commits = std::make_shared<std::map<GroupId, Version>>();
  proxy_->add_observer({.type = MessageType::kAppend}, [=](const ObservedMessage& message) {
    const Record record = message.decode_body<Append>().record;
    (*last_records)[record.group] = record.extent.version;
  });
  proxy_->add_observer({.type = MessageType::kCommit}, [=](const ObservedMessage& message) {
    const auto commit = message.decode_body<Commit>();
    if (last_records->contains(commit.group)) (*last_commits)[commit.group] = commit.version;
  });
  write_slow_list();
  EXPECT_GT(get_probe_count("server.commit_notice_delayed"), 0);
  run_for(101ms);
  EXPECT_TRUE(*last_commits == *last_records);
}

TEST_F(CommitNoticeTest, WithoutSpareTheBackupAloneServesTheWholeList) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& primary = find_member(0);
  write_slow_list();
  run_for(10ms);
  primary.lose_power();
  require_ok(read_range(open_file(), kFileRange).status());
  EXPECT_EQ(get_probe_count("server.commit_notice_delayed"), 0);
}

TEST_F(CommitNoticeTest, NoticeOfASingleWriteLeavesWithTheNextRecord) {
  options_.server_count = 8;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  run_for(1s);  // The namespace journal may share the link.
  for (int count = 0; count < 3; ++count) write_range(file);
  const auto times = std::make_shared<std::map<MessageType, std::vector<Duration>>>();
  for (const MessageType type : {MessageType::kAppend, MessageType::kCommit}) {
    proxy_->add_observer({.type = type}, [=, this](const ObservedMessage& message) {
      const GroupId group = type == MessageType::kAppend
                                ? message.decode_body<Append>().record.group
                                : message.decode_body<Commit>().group;
      if (group == group_) (*times)[type].push_back(get_simulator().now());
    });
  }
  run_for(5ms);
  EXPECT_TRUE(times->empty());
  write_range(file);
  EXPECT_EQ((*times)[MessageType::kCommit], (*times)[MessageType::kAppend]);
  run_for(25ms);
  EXPECT_EQ((*times)[MessageType::kCommit].size(), 2);
}

TEST_F(CommitNoticeTest, NoticeOfALoneWriteDoesNotWait) {
  options_.server_count = 8;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  run_for(1s);
  const uint64_t delay_count = get_probe_count("server.commit_notice_delayed");
  write_range(file);
  EXPECT_EQ(get_probe_count("server.commit_notice_delayed"), delay_count);
}

TEST_F(CommitNoticeTest, WithoutSpareTheBackupAloneServesASeriesOfWrites) {
  options_.server_count = 2;
  start_cluster();
  const ClientFile file = open_file();
  for (int count = 0; count < 5; ++count) write_range(file);
  run_for(5ms);
  find_member(0).lose_power();
  require_ok(read_range(open_file()).status());
  EXPECT_EQ(get_probe_count("server.commit_notice_delayed"), 0);
}

}  // namespace
}  // namespace ldfs
