#include "server/grants/grant_window.h"

#include <gtest/gtest.h>

#include <map>
#include <numeric>

namespace ldfs {
namespace {

constexpr uint64_t kRecordSize = 47'008;

// Clients that always have more to send, and a server with one queue and a fixed latency.
class GrantWindowTest : public testing::Test {
 protected:
  void add_clients(size_t count, JobId job = 0) {
    while (count-- > 0) {
      finished_counts_.push_back(0);
      jobs_.push_back(job);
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
      if (blocked_job_) window_.record_blocked_request(*blocked_job_, 0, now_);
      window_.issue_grants(0, now_);
    }
    return std::chrono::duration<double>(busy_time_) / duration;
  }

  GrantWindow window_;
  TimePoint now_{1s};
  Duration record_time_ = 400us;
  Duration server_latency_ = 2ms;
  Duration network_time_{};  // Of a record, in a queue that precedes its arrival.
  Duration min_delay_ = 10ms;
  Duration delay_spread_{};
  size_t late_client_count_ = 0;
  size_t stopped_client_count_ = 0;
  std::optional<JobId> blocked_job_;
  Duration longest_queue_{};
  std::vector<uint64_t> finished_counts_;

 private:
  void request_grant(size_t client) {
    const auto on_grant = [this, client](size_t, const GrantWindow::Batch& batch) {
      if (client < stopped_client_count_) return;
      const TimePoint first_time = std::max(network_end_time_, now_) + network_time_;
      network_end_time_ = first_time + (batch.piece_count - 1) * network_time_;
      longest_queue_ = std::max(longest_queue_, network_end_time_ - now_);
      const Duration delay =
          client < late_client_count_ ? 200ms : min_delay_ + delay_spread_ * (client % 11) / 10;
      events_.emplace(first_time + delay, [=, this] { receive_piece(client, batch); });
    };
    window_.add_request({178, 178 * kRecordSize, false, jobs_[client]}, on_grant, now_);
  }

  void receive_piece(size_t client, GrantWindow::Batch batch) {
    const GrantWindow::Piece piece = window_.start_piece(batch, now_);
    queue_end_time_ = std::max(queue_end_time_, now_) + record_time_;
    longest_queue_ = std::max(longest_queue_, queue_end_time_ - now_);
    events_.emplace(queue_end_time_ + server_latency_, [=, this] {
      window_.finish_piece(piece, now_);
      busy_time_ += record_time_;
      ++finished_counts_[client];
    });
    if (batch.piece_count == 0) {
      request_grant(client);
    } else {
      events_.emplace(now_ + network_time_, [=, this] { receive_piece(client, batch); });
    }
  }

  std::multimap<TimePoint, Callback> events_;
  std::vector<JobId> jobs_;  // By client.
  TimePoint network_end_time_;
  TimePoint queue_end_time_;
  Duration busy_time_{};
};

TEST_F(GrantWindowTest, QueueStaysShortAndClientsGetEqualShares) {
  add_clients(100);
  run_for(1s);
  EXPECT_GT(run_for(20s), 0.98);
  EXPECT_LT(longest_queue_, 130ms);
  EXPECT_LT(std::ranges::max(finished_counts_), std::ranges::min(finished_counts_) * 3 / 2);
}

TEST_F(GrantWindowTest, WindowFollowsTheServersSpeed) {
  add_clients(100);
  run_for(1s);
  record_time_ *= 4;
  run_for(2s);
  EXPECT_GT(run_for(2s), 0.98);
  EXPECT_LT(longest_queue_, 400ms);
  record_time_ /= 80;
  run_for(1s);
  EXPECT_GT(run_for(1s), 0.98);
}

TEST_F(GrantWindowTest, QueueIsShortAfterTheServerSlowsDown) {
  add_clients(100);
  run_for(1s);
  record_time_ *= 4;
  run_for(2s);
  run_for(2s);  // Restarts the measurement of longest_queue_.
  EXPECT_LT(longest_queue_, 200ms);
}

// K59. The queue should be about 100 ms long.
TEST_F(GrantWindowTest, KnownFailureQueueIsLongAfterTheServerSlowsToFourMegabytesASecond) {
  add_clients(100);
  run_for(1s);
  record_time_ = 12ms;
  run_for(5s);
  run_for(2s);  // Restarts the measurement of longest_queue_.
  EXPECT_GT(longest_queue_, 200ms);
}

TEST_F(GrantWindowTest, SlowDiskStaysBusy) {
  server_latency_ = 300ms;
  add_clients(100);
  run_for(15s);
  EXPECT_GT(run_for(5s), 0.95);
}

TEST_F(GrantWindowTest, LateClientsDoNotIdleTheServer) {
  late_client_count_ = 20;
  add_clients(100);
  run_for(2s);
  EXPECT_GT(run_for(5s), 0.9);
}

TEST_F(GrantWindowTest, ClientsThatAreAllLateDoNotIdleTheServer) {
  min_delay_ = 150ms;
  add_clients(100);
  run_for(2s);
  EXPECT_GT(run_for(10s), 0.95);
}

TEST_F(GrantWindowTest, ClientsWithUnequalDelaysDoNotIdleTheServer) {
  min_delay_ = 50ms;
  delay_spread_ = 100ms;
  add_clients(100);
  run_for(2s);
  EXPECT_GT(run_for(10s), 0.95);
}

TEST_F(GrantWindowTest, QueueInTheServersNetworkStaysShort) {
  network_time_ = 1ms;
  record_time_ = 10us;
  add_clients(500);
  run_for(1s);
  EXPECT_GT(run_for(10s) * (network_time_ / record_time_), 0.95);
  EXPECT_LT(longest_queue_, 200ms);
}

TEST_F(GrantWindowTest, StoppedClientsHoldNoGrantForLong) {
  stopped_client_count_ = 20;
  add_clients(30);
  run_for(400ms);
  EXPECT_GT(finished_counts_[20], 0);
  run_for(1s);
  EXPECT_GT(run_for(1s), 0.98);
}

TEST_F(GrantWindowTest, GrantCoversLaterPiecesWithoutReservingThem) {
  GrantWindow window(4 * kMiB);
  std::vector<GrantWindow::Batch> batches;
  for (int count = 0; count < 100; ++count) {
    window.add_request(
        {1, kRecordSize}, [&](size_t, const auto& batch) { batches.push_back(batch); }, now_);
  }
  window.issue_grants(0, now_);
  ASSERT_EQ(batches.size(), 100);
  EXPECT_EQ(batches.front().piece_count, 1);
  EXPECT_EQ(batches.front().extra_count, 16);

  // Once they have arrived they fill the window.
  for (GrantWindow::Batch& batch : batches) {
    while (batch.has_pieces()) window.start_piece(batch, now_);
  }
  window.add_request({1, kRecordSize}, [](size_t, const auto&) { ADD_FAILURE(); }, now_);
  window.issue_grants(0, now_);
}

TEST_F(GrantWindowTest, JobsGetEqualSharesWhateverTheirClientCounts) {
  add_clients(100);
  add_clients(4, /*job=*/1);
  run_for(1s);
  std::ranges::fill(finished_counts_, 0);
  EXPECT_GT(run_for(10s), 0.98);
  const auto count_records = [&](auto begin, auto end) { return std::reduce(begin, end, 0.0); };
  EXPECT_NEAR(count_records(finished_counts_.begin() + 100, finished_counts_.end()) /
                  count_records(finished_counts_.begin(), finished_counts_.end()),
              0.5, 0.05);
}

TEST_F(GrantWindowTest, QueueIsShorterOnlyBesideAnotherBlockedJob) {
  min_delay_ = 1ms;
  add_clients(100);
  run_for(2s);
  for (const JobId job : {0, 1}) {
    blocked_job_ = job;
    run_for(1s);
    EXPECT_GT(run_for(5s), job == 0 ? 0.98 : 0.8);
    EXPECT_EQ(longest_queue_ < 20ms, job == 1) << longest_queue_ / 1ms;
  }
  blocked_job_.reset();
  run_for(2s);
  EXPECT_GT(run_for(1s), 0.98);
}

TEST_F(GrantWindowTest, BlockedJobCostsASlowDiskLittleOfItsRate) {
  server_latency_ = 40ms;
  blocked_job_ = 1;
  add_clients(100);
  run_for(5s);
  EXPECT_GT(run_for(20s), 0.8);
}

TEST_F(GrantWindowTest, BacklogCountsTheWaitingBytes) {
  EXPECT_EQ(window_.get_backlog(now_).total_time, 0s);
  add_clients(100);
  run_for(1s);
  const Backlog backlog = window_.get_backlog(now_);
  EXPECT_EQ(backlog.total_time, 1s);
  EXPECT_GT(backlog.waiting_bytes, kRecordSize * 178 * 90);
  EXPECT_NEAR(static_cast<double>(backlog.byte_microseconds) / backlog.waiting_bytes, 1e6, 1e5);
}

}  // namespace
}  // namespace ldfs
