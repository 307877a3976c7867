// 32,000 ranks submit their lists at once to servers that need seconds for them. All times are
// virtual.
#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr uint64_t kClientCount = 500;
constexpr uint64_t kRankCount = 32'000;
constexpr uint64_t kListLength = 3;
constexpr uint64_t kRecordSize = 128;
constexpr uint64_t kServerCount = 4;

class ManyRanksTest : public Scenario {
 protected:
  ManyRanksTest() {
    options_.server_count = kServerCount;
    options_.server.store = {.capacity_bytes = kGiB, .segment_bytes = 4 * kMiB};
    options_.manager.groups_per_server = 16;
    start_cluster();
    while (files_.size() < kClientCount) files_.push_back(open_file());
    for (const ServerNode& server : cluster_->get_servers()) {
      server.get_host().set_receive_rate(5 * kMiB);
      server.get_disk().get_options().bytes_per_second = 12 * kMiB;
    }
  }

  // A server holds a write's bytes from its arrival until its reply.
  void observe_writes() {
    proxy_->add_observer({MessageType::kWrite}, [this](const ObservedMessage& message) {
      const uint32_t piece_count = message.decode_body<WriteRequest>().piece_count;
      piece_counts_[{message.flow.get_reverse().get_id(), message.request_id}] = piece_count;
      const int64_t count = unanswered_counts_[message.flow.get_destination().get_name()] +=
          piece_count;
      max_unanswered_count_ = std::max(max_unanswered_count_, count);
    });
    proxy_->add_observer({MessageType::kWrite, true}, [this](const ObservedMessage& message) {
      unanswered_counts_[message.flow.get_source().get_name()] -=
          piece_counts_.at({message.flow.get_id(), message.request_id});
    });
  }

  void start_lists() {
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      const ClientFile& file = files_[rank % kClientCount];
      std::vector<ByteRange> ranges;
      for (uint64_t record = rank; record < kRankCount * kListLength; record += kRankCount) {
        ranges.push_back({record * kRecordSize, (record + 1) * kRecordSize});
      }
      lists_.push_back(file.client->start_task(
          write_list(cluster_->get_recorder(), file, std::move(ranges), kTimeout)));
    }
  }

  bool are_lists_done() {
    while (!lists_.empty() && lists_.back()->has_value()) {
      require_ok(lists_.back()->value_or(OkStatus()));
      lists_.pop_back();
    }
    return lists_.empty();
  }

  std::vector<ClientFile> files_;
  std::vector<PendingResult<Status>> lists_;
  std::map<std::string, int64_t> unanswered_counts_;  // Of pieces, by server.
  // By the id of the reply's flow and the request id.
  std::map<std::pair<uint64_t, uint64_t>, uint32_t> piece_counts_;
  int64_t max_unanswered_count_ = 0;
};

TEST_F(ManyRanksTest, ServersHoldFewWritesAndAnotherJobIsServed) {
  constexpr uint64_t kFileSize = kRankCount * kListLength * kRecordSize;
  const ClientFile other_job = open_file();
  observe_writes();
  const Duration start_time = get_simulator().now();
  start_lists();
  Duration max_small_write_time{};
  for (uint64_t offset = kFileSize; !are_lists_done(); offset += kStripeSize) {
    run_for(20ms);
    const Duration write_time = get_simulator().now();
    write_range(other_job, {offset, offset + kBlockSize});
    max_small_write_time = std::max(max_small_write_time, get_simulator().now() - write_time);
  }
  // The servers' limits take 1.2 s for the payload, and about 2 s with the headers of the combined
  // requests. Resends would take much longer.
  const Duration total_time = get_simulator().now() - start_time;
  ASSERT_GT(total_time, 1500ms);
  EXPECT_LT(total_time, 3s);
  // Of 24,000: a first window of 2,400, and one for each client without a grant.
  EXPECT_LT(max_unanswered_count_, 4000);
  EXPECT_LT(max_small_write_time, 500ms);
  require_ok(read_range(other_job, {0, kFileSize}).status());
}

}  // namespace
}  // namespace ldfs
