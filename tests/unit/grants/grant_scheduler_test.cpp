#include "server/grants/grant_scheduler.h"

#include <gtest/gtest.h>

#include <map>

namespace ldfs {
namespace {

constexpr uint64_t kRecordSize = 47'008;

// Clients that always have more to send, and a server with one queue and a fixed latency.
class GrantSchedulerTest : public testing::Test {
 protected:
  void add_clients(size_t count) {
    while (count-- > 0) {
      finished_counts_.push_back(0);
      request_grant(finished_counts_.size() - 1);
    }
  }

  // Returns the share of the server's capacity that was used.
  double run_for(Duration duration) {
    busy_time_ = longest_queue_ = {};
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1ms) {
      while (!events_.empty() && events_.begin()->first <= now_) {
        events_.extract(events_.begin()).mapped()();
      }
      scheduler_.issue_grants(0, now_);
    }
    return std::chrono::duration<double>(busy_time_) / duration;
  }

  GrantScheduler scheduler_;
  TimePoint now_{1s};
  Duration record_time_ = 400us;
  Duration server_latency_ = 2ms;
  size_t late_client_count_ = 0;
  size_t stopped_client_count_ = 0;
  Duration longest_queue_{};
  std::vector<uint64_t> finished_counts_;

 private:
  void request_grant(size_t client) {
    const auto on_grant = [this, client](size_t, const GrantScheduler::Batch& batch) {
      if (client < stopped_client_count_) return;
      events_.emplace(now_ + (client < late_client_count_ ? 200ms : 10ms),
                      [=, this] { receive_batch(client, batch); });
    };
    scheduler_.add_request({178, 178 * kRecordSize}, on_grant, now_);
  }

  void receive_batch(size_t client, GrantScheduler::Batch batch) {
    while (batch.piece_count > 0) {
      const GrantScheduler::Piece piece = scheduler_.start_piece(batch, now_);
      queue_end_time_ = std::max(queue_end_time_, now_) + record_time_;
      longest_queue_ = std::max(longest_queue_, queue_end_time_ - now_);
      events_.emplace(queue_end_time_ + server_latency_, [=, this] {
        scheduler_.finish_piece(piece, now_);
        busy_time_ += record_time_;
        ++finished_counts_[client];
      });
    }
    request_grant(client);
  }

  std::multimap<TimePoint, Callback> events_;
  TimePoint queue_end_time_;
  Duration busy_time_{};
};

TEST_F(GrantSchedulerTest, QueueStaysShortAndClientsGetEqualShares) {
  add_clients(100);
  run_for(1s);
  EXPECT_GT(run_for(20s), 0.98);
  EXPECT_LT(longest_queue_, 80ms);
  EXPECT_LT(std::ranges::max(finished_counts_), std::ranges::min(finished_counts_) * 3 / 2);
}

TEST_F(GrantSchedulerTest, WindowFollowsTheServersSpeed) {
  add_clients(100);
  run_for(1s);
  record_time_ *= 4;
  run_for(2s);
  EXPECT_GT(run_for(2s), 0.98);
  EXPECT_LT(longest_queue_, 100ms);
  record_time_ /= 80;
  run_for(1s);
  EXPECT_GT(run_for(1s), 0.98);
}

TEST_F(GrantSchedulerTest, SlowDiskStaysBusy) {
  server_latency_ = 300ms;
  add_clients(100);
  run_for(15s);
  EXPECT_GT(run_for(5s), 0.95);
}

TEST_F(GrantSchedulerTest, LateClientsDoNotIdleTheServer) {
  late_client_count_ = 20;
  add_clients(100);
  run_for(2s);
  EXPECT_GT(run_for(5s), 0.9);
}

TEST_F(GrantSchedulerTest, StoppedClientsHoldNoGrantForLong) {
  stopped_client_count_ = 20;
  add_clients(30);
  run_for(200ms);
  EXPECT_GT(finished_counts_[20], 0);
  run_for(1s);
  EXPECT_GT(run_for(1s), 0.98);
}

TEST_F(GrantSchedulerTest, BacklogCountsTheWaitingBytes) {
  EXPECT_EQ(scheduler_.get_backlog(now_).total_time, 0s);
  add_clients(100);
  run_for(1s);
  const Backlog backlog = scheduler_.get_backlog(now_);
  EXPECT_EQ(backlog.total_time, 1s);
  EXPECT_GT(backlog.waiting_bytes, kRecordSize * 178 * 90);
  EXPECT_NEAR(static_cast<double>(backlog.byte_microseconds) / backlog.waiting_bytes, 1e6, 1e5);
}

}  // namespace
}  // namespace ldfs
