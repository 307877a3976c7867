// The commit notices of a list that waits in queues. All times are virtual.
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

}  // namespace
}  // namespace ldfs
