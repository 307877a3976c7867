#pragma once

#include <set>
#include <string>

#include "simulation/harness/message_proxy.h"
#include "simulation/swarm/disk_faults.h"
#include "simulation/swarm/swarm_options.h"

namespace ldfs {

// Injects a random subset of the fault types. Each fault ends after a random time. It also restarts
// the servers that exit, as a service manager does.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, const SwarmOptions& options);

  // Schedules the faults of one round.
  void start_round();
  void end_faults();
  // Runs the simulation until all data has all of its copies again.
  Status repair_disks();
  bool has_damaged_disk() const { return disk_faults_.has_damage(); }
  // Fails if a server has exited without a fault as the cause.
  const Status& get_exit_status() const { return unexpected_exit_; }
  MessageProxy& get_proxy() { return proxy_; }

 private:
  // A fault that does not apply to the type of `node` selects another node.
  using Fault = void (FaultInjector::*)(Node& node);

  void schedule_fault(Duration delay, Node& node);
  void schedule_message_trigger(Duration delay);
  void schedule_undo(Callback undo);
  void supervise_servers();
  void hold_changes_randomly();
  Node& draw_node();
  ServerNode& select_server(Node& preferred);
  void partition_nodes(const std::vector<const Node*>& nodes);
  void limit_link_rate(Node& node, uint64_t bytes_per_second);
  uint64_t draw_congested_rate();

  void kill_node(Node& node);
  void cut_power(Node& node);
  void cut_all_power(Node& node);
  void pause_node(Node& node);
  void stop_server(Node& node);
  void stop_server_once(Node& node);
  void step_wall_clock(Node& node);

  void isolate_node(Node& node);
  void partition_node(Node& node);
  void split_network(Node& node);
  void isolate_server_with_client(Node& node);
  void delay_packets(Node& node);
  void slow_down_node(Node& node);
  void slow_down_link(Node& node);
  void congest_server(Node& node);
  void congest_link(Node& node);
  void queue_client_packets(Node& node);
  void delay_retransmissions(Node& node);
  void break_link(Node& node);
  void hold_flows(Node& node);
  void hold_writes(Node& node);
  void hold_flow(const NetworkFlow& flow);
  void cut_batches(Node& node);
  void cut_write(const NetworkFlow& flow, size_t byte_count);
  void reset_flows(Node& node);

  void fail_disk_writes(Node& node);
  void fail_disk_reads(Node& node);
  void slow_down_disk(Node& node);
  void fill_file_system(Node& node);
  void flip_bits(Node& node);
  void damage_disk(Node& node);
  void wipe_any_disk(Node& node);

  void stop_etcd(Node& node);
  void lose_transactions(Node& node);
  void hold_transactions(Node& node);

  void add_server(Node& node);
  void drain_server(Node& node);
  void replace_server(Node& node);
  Task<> set_server_mode(std::string name, ServerMode mode);

  SimulatedCluster& cluster_;
  const SwarmOptions& options_;
  Simulator& simulator_;
  SimulatedNetwork& network_;
  SeededRandom random_;
  MessageProxy proxy_;
  DiskFaults disk_faults_;
  std::vector<Fault> enabled_faults_;  // Repetitions are weights.
  Duration max_fault_duration_;
  Duration round_end_{};
  Duration slow_operation_end_{};  // Operations that started on a slow disk outlast that fault.
  double write_hold_probability_ = 0;
  double cut_probability_ = 0;
  bool has_stopped_server_ = false;  // In this round.
  uint64_t next_undo_id_ = 0;
  std::map<uint64_t, Callback> pending_undos_;
  // Since the last exit of each server.
  std::set<std::string> stopped_server_names_;
  std::set<std::string> filled_server_names_;
  Status unexpected_exit_;
  TaskGroup admin_tasks_;
};

}  // namespace ldfs
