// The fixture of the tests whose faults last until new files have been written and read. A fault
// that heals within the timeout of a call does not show whether the cluster bypasses it.
#pragma once

#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {

struct ClusterShape {
  uint32_t host_count = 0;
  uint32_t disk_count = 0;
  uint32_t replicas = 0;

  friend std::ostream& operator<<(std::ostream& stream, const ClusterShape& shape) {
    return stream << shape.host_count << "Hosts" << shape.disk_count << "Disks" << shape.replicas
                  << "Copies";
  }
};

class LastingFaultScenario : public Scenario {
 protected:
  static constexpr Duration kCallTimeout = 15s;

  void set_shape(ClusterShape shape) {
    options_.server_count = shape.host_count;
    options_.topology.disk_count = shape.disk_count;
    options_.manager.replicas = shape.replicas;
    options_.manager.groups_per_server = 8;
  }

  void SetUp() override {
    start_cluster();
    get_network().get_options().has_retransmission_backoff = true;
    file_ = open_file();
    require_ok(get_simulator().run_task(write_and_read(file_, list_records(file_))));
    run_for(2s);
  }

  ServerNode& get_server(size_t index) { return cluster_->get_servers().at(index); }

  void break_link(const Node& first, const Node& second) {
    get_network().partition(first.get_host(), second.get_host());
  }

  void break_server_links(size_t index) {
    for (const ServerNode& other : cluster_->get_servers()) {
      if (&other != &get_server(index)) break_link(get_server(index), other);
    }
  }

  // One in each group. Some fit into one packet.
  static std::vector<ByteRange> list_records(const ClientFile& file) {
    std::vector<ByteRange> ranges;
    ranges.reserve(file.get_layout().group_count);
    for (uint64_t stripe = 0; stripe < file.get_layout().group_count; ++stripe) {
      ranges.push_back(
          {stripe * kStripeSize, (stripe * kStripeSize) + (stripe % 3 == 0 ? 100 : 4000)});
    }
    return ranges;
  }

  Task<Status> write_and_read(ClientFile file, std::vector<ByteRange> ranges) {
    LDFS_CO_RETURN_IF_ERROR(
        co_await write_list(cluster_->get_recorder(), file, ranges, kCallTimeout));
    co_return co_await read_list(file, ranges, kCallTimeout);
  }

  ClientFile create_file() {
    const auto file = get_simulator().run_task(
        file_.client->create_file(fmt::format("/new-{}", ++file_count_), kStripeSize, kTimeout));
    require_ok(file.status());
    return *file;
  }

  // Writes several files at once, and again after the first exclusions have expired.
  void run_checkpoints() {
    for (int round = 0; round < 2; ++round) {
      std::vector<ClientFile> files(8);
      std::ranges::generate(files, [this] { return create_file(); });
      std::vector<Mutation> calls;
      calls.reserve(files.size());
      for (const ClientFile& file : files) {
        calls.push_back(
            {.result = file.client->start_task(write_and_read(file, list_records(file)))});
      }
      for (const Mutation& call : calls) {
        wait_for_result(call);
        require_ok(**call.result);
      }
      run_for(6s);
    }
  }

  // One call at a time, so that at most one link stalls.
  void run_single_calls() {
    const ClientFile file = create_file();
    for (const ByteRange range : list_records(file)) {
      require_ok(get_simulator().run_task(write_and_read(file, {range})));
    }
  }

  void heal_network() {
    get_network().heal_all();
    require_ok(cluster_->wait_until_healthy());
    EXPECT_TRUE(are_replicas_equal());
  }

  ClientFile file_;
  int file_count_ = 0;
};

}  // namespace ldfs
