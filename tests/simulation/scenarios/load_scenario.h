// The fixture of the tests that run under a load of synchronous writers. All times are virtual.
#pragma once

#include "simulation/scenarios/scenario.h"

namespace ldfs {

class LoadScenario : public Scenario {
 protected:
  LoadScenario() {
    options_.server_count = 4;
    options_.server.store.capacity_bytes = 128 * kMiB;
    options_.server.store.segment_bytes = kMiB;
    options_.manager.groups_per_server = 16;
  }

  void start_load(int writer_count = 8, Duration write_interval = 50ms,
                  uint64_t disk_bytes_per_second = kGiB) {
    start_cluster();
    for (const ServerNode& server : cluster_->get_servers()) {
      server.get_disk().get_options().bytes_per_second = disk_bytes_per_second;
    }
    for (int index = 0; index < writer_count; ++index) {
      const ClientFile file = open_file();
      writers_.push_back(file.client->start_task(write_records(file, write_interval)));
    }
    run_for(1s);
  }

  // A write may get ESTALE if the history shows a younger one that its success would have undone.
  // `max_count` limits those that have lasted for kTicketLifetime, or that no write outside their
  // window has overtaken.
  void allow_overtaken_writes(uint64_t max_count = UINT64_MAX) {
    check_options_ = check::CheckOptions{.has_failures = false};
    max_stale_write_count_ = max_count;
  }

  // Requires that no other write failed.
  void stop_writers() {
    is_stopping_ = true;
    for (const PendingResult<Status>& writer : writers_) {
      wait_until("a writer", [&] { return writer->has_value(); });
      require_ok(writer->value_or(OkStatus()));
    }
    EXPECT_LE(count_limited_refusals(), max_stale_write_count_);
  }

  // Also reads every record for the history check.
  void finish_load() {
    stop_writers();
    const ClientFile file = open_file();
    for (uint64_t index = 0; index < std::min(record_count_, range_count_); ++index) {
      require_ok(read_range(file, get_record_range(index)).status());
    }
  }

  uint64_t get_stale_write_count() const { return stale_write_count_; }

  uint64_t count_writes(Duration duration) {
    const uint64_t initial_count = record_count_;
    run_for(duration);
    return record_count_ - initial_count;
  }

  ClusterStatus get_status() {
    const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
    require_ok(status.status());
    return *status;
  }

  int set_mode(const Node& server, ServerMode mode, bool accepts_data_loss = false) {
    const SetServerModeRequest request{server.get_name(), mode, accepts_data_loss};
    return get_errno(get_simulator().run_task(cluster_->call_manager(request)).status());
  }

  ServerNode& get_server(size_t index) { return cluster_->get_servers().at(index); }

  ManagerNode& find_leader() {
    return *std::ranges::find_if(cluster_->get_managers(), [](const ManagerNode& manager) {
      return manager.is_running() && manager.get_metrics().status.is_leader;
    });
  }

  // Returns the difference between the highest and the lowest nonzero count.
  uint32_t compute_spread(uint32_t ServerStatus::* field) {
    std::vector<uint32_t> counts;
    for (const ServerStatus& server : get_status().servers) {
      if (server.*field != 0) counts.push_back(server.*field);
    }
    return std::ranges::max(counts) - std::ranges::min(counts);
  }

  PlacementCounters get_counters() { return find_leader().get_metrics().counters; }

  int64_t longest_write_ms_ = 0;
  // The records cycle through this many ranges.
  uint64_t range_count_ = UINT64_MAX;

 private:
  static ByteRange get_record_range(uint64_t index) {
    return {index * kStripeSize, (index * kStripeSize) + 4000};
  }

  // Also requires that each refused write was overtaken by a younger, acknowledged one.
  uint64_t count_limited_refusals() {
    const auto& operations = cluster_->get_recorder().get_history().operations;
    uint64_t count = 0;
    for (const check::Operation& call : operations) {
      if (call.error != ESTALE) continue;
      const auto has_competitor_after = [&](Duration min_start) {
        return std::ranges::any_of(operations, [&](const check::Operation& other) {
          return other.is_mutation() && other.error == 0 && other.inode == call.inode &&
                 other.range.overlaps(call.range) && other.start >= min_start &&
                 other.start <= call.end;
        });
      };
      EXPECT_TRUE(has_competitor_after(call.start)) << "tag " << call.tag;
      if (call.end - call.start >= kTicketLifetime ||
          !has_competitor_after(call.start + kOvertakingWindow)) {
        ++count;
      }
    }
    return count;
  }

  Task<Status> write_records(ClientFile file, Duration interval) {
    while (!is_stopping_) {
      const Duration start = get_simulator().now();
      const Status status =
          co_await file.client->write_range(file, get_record_range(record_count_++ % range_count_),
                                            cluster_->get_recorder().allocate_tag(), kTimeout);
      if (get_errno(status) == ESTALE && max_stale_write_count_ > 0) {
        ++stale_write_count_;
      } else if (!status.ok()) {
        co_return status;
      }
      longest_write_ms_ = std::max(longest_write_ms_, (get_simulator().now() - start) / 1ms);
      co_await sleep_for(file.client->get_clock(), interval);
    }
    co_return OkStatus();
  }

  std::vector<PendingResult<Status>> writers_;
  uint64_t record_count_ = 0;
  uint64_t stale_write_count_ = 0;
  uint64_t max_stale_write_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace ldfs
