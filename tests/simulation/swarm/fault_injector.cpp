#include "simulation/swarm/fault_injector.h"

#include "common/probe.h"
#include "simulation/harness/epoch_log.h"
#include "simulation/harness/retry_observer.h"

namespace ldfs {
namespace {

constexpr Duration kSupervisionInterval = 500ms;
constexpr std::array kSlowRates{64 * kKiB, 256 * kKiB, 2 * kMiB};  // In bytes per second.

// A fault right after one of these messages interrupts a protocol step that is seldom in progress.
constexpr std::array kTriggerTypes{
    MessageType::kWrite,         MessageType::kAppend,        MessageType::kAcknowledge,
    MessageType::kConfirmEpochs, MessageType::kSeal,          MessageType::kPrepare,
    MessageType::kFetchTail,     MessageType::kUpdateMap,     MessageType::kScan,
    MessageType::kFetchRange,    MessageType::kDeleteInodes,  MessageType::kRegisterServer,
    MessageType::kRemoveEntry,   MessageType::kRename,        MessageType::kRequestGrant,
    MessageType::kResize,        MessageType::kConfirmResize, MessageType::kPrepareFile,
    MessageType::kFinishFile,    MessageType::kStageAppend,   MessageType::kRaiseStripeBound};
// With SwarmOptions::encodes_files, half of the triggers are these, and they are held at random.
constexpr std::array kEncodingTypes{
    MessageType::kGetEncodingFence, MessageType::kEncodeStripes, MessageType::kStoreCell,
    MessageType::kCommitStripes,    MessageType::kCommitCells,   MessageType::kReleaseCopies,
    MessageType::kRenewCapability,  MessageType::kGetShadowUse,  MessageType::kReadCells};
// The messages that change a file, and their replies, are also held at random.
constexpr std::array kHeldTypes{MessageType::kWrite,         MessageType::kAppendRecord,
                                MessageType::kStageAppend,   MessageType::kResize,
                                MessageType::kConfirmResize, MessageType::kPrepareFile,
                                MessageType::kFinishFile,    MessageType::kGetOutcome};

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, const SwarmOptions& options)
    : cluster_(cluster),
      options_(options),
      simulator_(cluster.get_simulator()),
      network_(simulator_.get_network()),
      random_(simulator_.get_random().generate_uint64()),
      proxy_(network_),
      disk_faults_(cluster, random_,
                   options.mode == SwarmMode::kDataLoss ? 0 : options.cluster.manager.replicas - 1),
      max_fault_duration_(random_.draw_choice<Duration>({300ms, 3s, 8s})) {
  using Self = FaultInjector;
  constexpr std::array kMajorFaults{
      &Self::kill_node,      &Self::cut_power,      &Self::pause_node,
      &Self::split_network,  &Self::partition_node, &Self::hold_flows,
      &Self::damage_disk,    &Self::hold_writes,    &Self::isolate_server_with_client,
      &Self::slow_down_node, &Self::cut_batches};
  constexpr std::array kMinorFaults{
      &Self::cut_all_power,     &Self::stop_server,     &Self::step_wall_clock,
      &Self::isolate_node,      &Self::delay_packets,   &Self::reset_flows,
      &Self::fail_disk_writes,  &Self::fail_disk_reads, &Self::slow_down_disk,
      &Self::flip_bits,         &Self::stop_etcd,       &Self::lose_transactions,
      &Self::hold_transactions, &Self::add_server,      &Self::fill_file_system,
      &Self::slow_down_link,    &Self::break_link};
  enabled_faults_.push_back(random_.draw_element(kMajorFaults));
  for (const Fault fault : kMajorFaults) {
    enabled_faults_.insert(enabled_faults_.end(), random_.draw_choice({0U, 1U, 5U}), fault);
  }
  for (const Fault fault : kMinorFaults) {
    if (random_.draw_bool(0.4)) enabled_faults_.push_back(fault);
  }
  if (options.mode == SwarmMode::kDataLoss) {
    enabled_faults_.insert(enabled_faults_.end(), 5, &Self::wipe_any_disk);
  }
  // Never both, which could leave fewer servers than replicas.
  if (random_.draw_bool()) {
    enabled_faults_.push_back(random_.draw_choice({&Self::drain_server, &Self::replace_server}));
  }
  if (options.mode == SwarmMode::kPlannedChanges) {
    enabled_faults_ = {&Self::add_server, &Self::drain_server, &Self::stop_server_once,
                       &Self::step_wall_clock};
    for (const Fault fault : {&Self::congest_server, &Self::congest_link,
                              &Self::delay_retransmissions, &Self::queue_client_packets}) {
      enabled_faults_.insert(enabled_faults_.end(), random_.draw_choice({0U, 0U, 2U}), fault);
    }
  }
  log_epoch_changes(proxy_);
  observe_retries(proxy_, cluster.get_recorder());
  hold_changes_randomly();
  proxy_.set_write_observer([this](const NetworkFlow& flow, size_t byte_count, size_t frame_count) {
    const bool is_batch = frame_count > 1;
    if (cut_probability_ == 0 || (!is_batch && byte_count < kKiB)) return;
    if (!random_.draw_bool(cut_probability_ * (is_batch ? 1 : 0.2))) return;
    if (is_batch) hit_probe<"fault.batch_cut">();
    cut_write(flow, byte_count);
  });
  network_.get_options() = options.network;
  for (const ServerNode& server : cluster.get_servers())
    server.get_disk().get_options() = options.disk;
  supervise_servers();
}

void FaultInjector::hold_changes_randomly() {
  std::vector<MessageType> types(kHeldTypes.begin(), kHeldTypes.end());
  if (options_.encodes_files)
    types.insert(types.end(), kEncodingTypes.begin(), kEncodingTypes.end());
  for (const bool is_reply : {false, true}) {
    for (const MessageType type : types) {
      proxy_.add_observer({type, is_reply}, [this](const ObservedMessage& message) {
        if (random_.draw_bool(write_hold_probability_)) hold_flow(message.flow);
      });
    }
  }
}

void FaultInjector::start_round() {
  round_end_ = simulator_.now() + options_.round_duration;
  has_stopped_server_ = false;
  for (const ServerNode& server : cluster_.get_servers()) disk_faults_.save_snapshot(server);
  const Duration burst_duration = 4 * (options_.network.max_latency + options_.disk.max_latency);
  for (uint32_t index = 0; index < options_.faults_per_round; ++index) {
    Duration delay = random_.draw_duration(0s, options_.round_duration);
    if (random_.draw_bool(0.8)) {
      delay -= (simulator_.now() + delay) % options_.workload.burst_interval;
      delay += random_.draw_duration(0s, burst_duration);
    }
    schedule_fault(delay, draw_node());
    if (random_.draw_bool()) schedule_message_trigger(delay);
  }
}

void FaultInjector::end_faults() {
  round_end_ = simulator_.now();
  log_info("ending all faults");
  for (auto& [id, undo] : std::exchange(pending_undos_, {})) undo();
}

Status FaultInjector::repair_disks() {
  simulator_.run_for(std::max(slow_operation_end_ - simulator_.now(), Duration::zero()));
  return disk_faults_.repair_disks();
}

void FaultInjector::schedule_fault(Duration delay, Node& node) {
  if (simulator_.now() + delay >= round_end_) return;
  simulator_.get_events().schedule(delay, [this, &node] {
    if (random_.draw_bool(0.3)) disk_faults_.save_snapshot(select_server(node));
    (this->*random_.draw_element(enabled_faults_))(node);
  });
}

void FaultInjector::schedule_message_trigger(Duration delay) {
  const MessageType type = options_.encodes_files && random_.draw_bool()
                               ? random_.draw_element(kEncodingTypes)
                               : random_.draw_element(kTriggerTypes);
  proxy_.add_observer(
      {.type = type, .is_reply = random_.draw_bool(0.3)},
      [this, armed = Interval<Duration>{simulator_.now() + delay, round_end_}](
          const ObservedMessage& message) mutable {
        if (simulator_.now() < armed.begin || simulator_.now() >= armed.end) return;
        armed = {};
        hit_probe<"fault.message_trigger">();
        if (random_.draw_bool(0.25) && options_.mode != SwarmMode::kPlannedChanges) {
          hold_flow(message.flow);
          return;
        }
        const NetworkFlow flow = random_.draw_bool() ? message.flow : message.flow.get_reverse();
        const Duration max_delay = options_.network.max_latency + options_.disk.max_latency;
        for (Node* node : cluster_.get_nodes()) {
          if (&node->get_host() != &flow.get_source()) continue;
          schedule_fault(random_.draw_duration(0s, 2 * max_delay), *node);
        }
      });
}

void FaultInjector::schedule_undo(Callback undo) {
  const uint64_t id = next_undo_id_++;
  pending_undos_[id] = std::move(undo);
  const Duration max_delay =
      random_.draw_bool(0.35) ? random_.draw_choice<Duration>({10ms, 200ms}) : max_fault_duration_;
  simulator_.get_events().schedule(random_.draw_duration(0s, max_delay), [this, id] {
    if (auto entry = pending_undos_.extract(id)) entry.mapped()();
  });
}

void FaultInjector::supervise_servers() {
  for (ServerNode& server : cluster_.get_servers()) {
    // A process outlives the failure of one of its disks, until an administrator restarts it.
    if (server.is_running() && server.get_metrics().failed_disk_count > 0 &&
        (simulator_.now() >= round_end_ || random_.draw_bool(0.1))) {
      server.restart();
    }
    if (!server.get_exit_status()) continue;
    const Status status = *server.get_exit_status();
    // The last sync of a planned stop fails on a full file system.
    const bool was_stopped = stopped_server_names_.erase(server.get_name()) != 0;
    const bool was_filled = filled_server_names_.contains(server.get_name());
    if (server.get_disk().get_options().capacity == options_.disk.capacity)
      filled_server_names_.erase(server.get_name());
    const bool has_full_disk = was_stopped && was_filled && get_errno(status) == ENOSPC;
    if (!status.ok() && !is_injected_error(status) && !has_full_disk) {
      unexpected_exit_.Update(add_context(status, server.get_name() + " exited"));
    }
    server.start();
  }
  simulator_.get_events().schedule(kSupervisionInterval, [this] { supervise_servers(); });
}

Node& FaultInjector::draw_node() {
  if (random_.draw_bool(0.4)) return random_.draw_element(cluster_.get_servers());
  return *random_.draw_element(cluster_.get_nodes());
}

ServerNode& FaultInjector::select_server(Node& preferred) {
  auto* const server = dynamic_cast<ServerNode*>(&preferred);
  return server != nullptr ? *server : random_.draw_element(cluster_.get_servers());
}

void FaultInjector::kill_node(Node& node) {
  node.kill();
  schedule_undo([&node] { node.start(); });
}

void FaultInjector::cut_power(Node& node) {
  node.lose_power();
  schedule_undo([&node] { node.start(); });
}

void FaultInjector::cut_all_power(Node& /*node*/) {
  for (ServerNode& server : cluster_.get_servers()) cut_power(server);
  for (ManagerNode& manager : cluster_.get_managers()) cut_power(manager);
}

void FaultInjector::pause_node(Node& node) {
  node.pause();
  schedule_undo([&node] { node.resume(); });
}

void FaultInjector::stop_server(Node& node) {
  ServerNode& server = select_server(node);
  log_info("stopping {}", server.get_name());
  stopped_server_names_.insert(server.get_name());
  server.request_stop();
}

// A second server could have the only complete copy of a group, and its stop would be an outage.
void FaultInjector::stop_server_once(Node& node) {
  if (options_.cluster.manager.replicas > 1 && !std::exchange(has_stopped_server_, true))
    stop_server(node);
}

void FaultInjector::step_wall_clock(Node& node) {
  node.get_clock().step_wall_time(random_.draw_duration(0h, 20h) - 10h);
}

void FaultInjector::isolate_node(Node& node) {
  log_info("isolating {}", node.get_name());
  network_.isolate(node.get_host());
  schedule_undo([this, &node] {
    log_info("reconnecting {}", node.get_name());
    network_.heal(node.get_host());
  });
}

// Drops each direction between `node` and each other node independently.
void FaultInjector::partition_node(Node& node) {
  for (const Node* other : cluster_.get_nodes()) {
    for (const auto& [source, destination] :
         {std::pair<const Node*, const Node*>(&node, other), {other, &node}}) {
      if (other == &node || !random_.draw_bool(0.3)) continue;
      log_info("partitioning {} -> {}", source->get_name(), destination->get_name());
      network_.partition_one_way(source->get_host(), destination->get_host());
    }
  }
  schedule_undo([this, &node] {
    log_info("reconnecting {}", node.get_name());
    network_.heal(node.get_host());
  });
}

void FaultInjector::split_network(Node& /*node*/) {
  std::vector<const Node*> nodes;
  for (const Node* node : cluster_.get_nodes()) {
    if (random_.draw_bool()) nodes.push_back(node);
  }
  partition_nodes(nodes);
}

// The client keeps reading from a primary that the others replace.
void FaultInjector::isolate_server_with_client(Node& node) {
  partition_nodes({&select_server(node), &random_.draw_element(cluster_.get_clients())});
}

void FaultInjector::partition_nodes(const std::vector<const Node*>& nodes) {
  cluster_.partition_nodes(nodes);
  schedule_undo([this] {
    log_info("ending all partitions");
    network_.heal_all();
  });
}

void FaultInjector::delay_packets(Node& node) {
  log_info("delaying the packets of {}", node.get_name());
  node.get_host().set_extra_latency(random_.draw_choice<Duration>({5ms, 50ms, 400ms}));
  schedule_undo([&node] { node.get_host().set_extra_latency(0s); });
}

void FaultInjector::slow_down_node(Node& node) {
  const ServerNode& server = select_server(node);
  const uint64_t rate = random_.draw_element(kSlowRates);
  log_info("slowing down {} to {} bytes/s", server.get_name(), rate);
  if (random_.draw_bool()) server.get_host().set_receive_rate(rate);
  if (random_.draw_bool()) server.get_host().set_send_rate(rate);
  if (random_.draw_bool()) server.get_disk().get_options().bytes_per_second = 8 * rate;
  schedule_undo([this, &server] {
    server.get_host().set_receive_rate(0);
    server.get_host().set_send_rate(0);
    server.get_disk().get_options().bytes_per_second = options_.disk.bytes_per_second;
  });
}

void FaultInjector::slow_down_link(Node& node) {
  limit_link_rate(node, random_.draw_element(kSlowRates));
}

void FaultInjector::limit_link_rate(Node& node, uint64_t bytes_per_second) {
  const ServerNode& server = random_.draw_element(cluster_.get_servers());
  log_info("slowing down {} -> {}", node.get_name(), server.get_name());
  network_.set_link_rate(node.get_host(), server.get_host(), bytes_per_second);
  schedule_undo([&, this] { network_.set_link_rate(node.get_host(), server.get_host(), 0); });
}

// The largest calls of all workers together then take from a fraction of a second to seconds.
uint64_t FaultInjector::draw_congested_rate() {
  const WorkloadOptions& workload = options_.workload;
  const uint64_t burst_bytes =
      workload.max_file_size * workload.client_count * workload.workers_per_client;
  return std::max(kSlowRates.front(), burst_bytes * random_.draw_choice({1U, 2U, 8U}));
}

void FaultInjector::congest_server(Node& node) {
  SimulatedHost& host = select_server(node).get_host();
  const uint64_t rate = draw_congested_rate();
  log_info("congesting {} at {} bytes/s", host.get_name(), rate);
  if (random_.draw_bool(0.7)) host.set_receive_rate(rate);
  if (random_.draw_bool(0.7)) host.set_send_rate(rate);
  schedule_undo([&host] {
    host.set_receive_rate(0);
    host.set_send_rate(0);
  });
}

void FaultInjector::congest_link(Node& node) { limit_link_rate(node, draw_congested_rate()); }

// Each direction alone outlasts a ticket.
void FaultInjector::queue_client_packets(Node& /*node*/) {
  ClientNode& client = random_.draw_element(cluster_.get_clients());
  log_info("queueing the packets of {}", client.get_name());
  client.get_host().set_extra_latency(700ms);
  schedule_undo([&client] { client.get_host().set_extra_latency(0s); });
}

// A full queue has dropped a packet, and perhaps its first two retransmissions.
void FaultInjector::delay_retransmissions(Node& node) {
  for (const NetworkFlow& outgoing : select_server(node).get_host().list_flows()) {
    for (const NetworkFlow& flow : {outgoing, outgoing.get_reverse()}) {
      if (!random_.draw_bool(flow.get_undelivered_size() > 0 ? 0.5 : 0.05)) continue;
      const auto delay = random_.draw_choice<Duration>({200ms, 200ms, 600ms, 1400ms});
      log_info("delaying flow {} for {} ms: {} -> {}", flow.get_id(), delay / 1ms,
               flow.get_source().get_name(), flow.get_destination().get_name());
      flow.hold();
      simulator_.get_events().schedule(delay, [flow] { flow.release(); });
    }
  }
}

void FaultInjector::break_link(Node& node) {
  const ServerNode& server = random_.draw_element(cluster_.get_servers());
  log_info("partitioning {} from {}", node.get_name(), server.get_name());
  network_.partition(node.get_host(), server.get_host());
  schedule_undo([&, this] { network_.heal(node.get_host(), server.get_host()); });
}

void FaultInjector::hold_flows(Node& node) {
  for (const NetworkFlow& outgoing : node.get_host().list_flows()) {
    for (const NetworkFlow& flow : {outgoing, outgoing.get_reverse()}) {
      if (random_.draw_bool(flow.get_undelivered_size() > 0 ? 0.8 : 0.15)) hold_flow(flow);
    }
  }
}

void FaultInjector::hold_writes(Node& /*node*/) {
  write_hold_probability_ = random_.draw_choice({0.03, 0.2});
  schedule_undo([this] { write_hold_probability_ = 0; });
}

// If the sender sees a reset, it resends on a new connection, and the release replays old messages.
void FaultInjector::hold_flow(const NetworkFlow& flow) {
  log_info("holding flow {}: {} -> {}", flow.get_id(), flow.get_source().get_name(),
           flow.get_destination().get_name());
  flow.hold();
  if (random_.draw_bool()) flow.get_reverse().reset();
  schedule_undo([this, flow] {
    log_info("releasing flow {}", flow.get_id());
    flow.release_bytes();
    simulator_.get_events().schedule(random_.draw_duration(0s, 50ms), [flow] { flow.release(); });
  });
}

void FaultInjector::cut_batches(Node& /*node*/) {
  cut_probability_ = random_.draw_choice({0.02, 0.1, 0.3});
  schedule_undo([this] { cut_probability_ = 0; });
}

// Delivers a random prefix of the flow's last `byte_count` bytes. The rest is lost or comes late.
void FaultInjector::cut_write(const NetworkFlow& flow, size_t byte_count) {
  const uint64_t end_offset = flow.get_sent_offset() - random_.draw_between(1, byte_count);
  log_info("cutting flow {} at offset {}", flow.get_id(), end_offset);
  const Duration latency = random_.draw_duration(0s, options_.network.max_latency);
  simulator_.get_events().schedule(latency, [flow, end_offset] { flow.release_bytes(end_offset); });
  if (random_.draw_bool(0.3)) {
    hold_flow(flow);
    return;
  }
  flow.hold();
  if (random_.draw_bool()) flow.get_reverse().reset();
  simulator_.get_events().schedule(latency + random_.draw_duration(0s, 2ms), [flow] {
    flow.reset();
    flow.release();
  });
}

void FaultInjector::reset_flows(Node& node) {
  log_info("resetting connections of {}", node.get_name());
  for (const NetworkFlow& flow : node.get_host().list_flows()) {
    if (random_.draw_bool()) (random_.draw_bool() ? flow : flow.get_reverse()).reset();
  }
}

// Loses only unsynced data, so it does not count against the budget.
void FaultInjector::fail_disk_writes(Node& node) {
  SimulatedDiskOptions& disk = select_server(node).get_disk().get_options();
  double& probability =
      random_.draw_bool() ? disk.write_error_probability : disk.sync_error_probability;
  probability = random_.draw_choice({0.05, 1.0});
  schedule_undo([&probability] { probability = 0; });
}

void FaultInjector::fail_disk_reads(Node& node) {
  const ServerNode* const server = disk_faults_.select_server(select_server(node));
  if (server == nullptr) return;
  log_info("failing disk reads of {}", server->get_name());
  double& probability = server->get_disk().get_options().read_error_probability;
  probability = random_.draw_choice({0.05, 1.0});
  schedule_undo([&probability] { probability = 0; });
}

void FaultInjector::slow_down_disk(Node& node) {
  const ServerNode& server = select_server(node);
  log_info("slowing down the disk of {}", server.get_name());
  Duration& max_latency = server.get_disk().get_options().max_latency;
  max_latency = random_.draw_choice<Duration>({50ms, 3s});
  schedule_undo([this, &max_latency] {
    slow_operation_end_ = std::max(slow_operation_end_, simulator_.now() + max_latency);
    max_latency = options_.disk.max_latency;
  });
}

// Another user of the file system takes all of its free space.
void FaultInjector::fill_file_system(Node& node) {
  const ServerNode& server = select_server(node);
  log_info("filling the file system of {}", server.get_name());
  filled_server_names_.insert(server.get_name());
  SimulatedDisk& disk = server.get_disk();
  disk.get_options().capacity = disk.get_used_bytes();
  schedule_undo([this, &disk] { disk.get_options().capacity = options_.disk.capacity; });
}

void FaultInjector::flip_bits(Node& node) {
  if (const ServerNode* server = disk_faults_.select_server(select_server(node))) {
    disk_faults_.flip_bits(*server);
  }
}

void FaultInjector::damage_disk(Node& node) {
  ServerNode* const server = disk_faults_.select_server(select_server(node));
  if (server == nullptr) return;
  (this->*random_.draw_choice({&FaultInjector::kill_node, &FaultInjector::cut_power}))(*server);
  disk_faults_.damage_stopped_disk(*server);
}

void FaultInjector::wipe_any_disk(Node& node) {
  ServerNode& server = select_server(node);
  cut_power(server);
  server.wipe_disk();
}

void FaultInjector::stop_etcd(Node& /*node*/) {
  log_info("stopping etcd");
  bool& is_available = simulator_.get_database().get_options().is_available;
  is_available = false;
  schedule_undo([&is_available] { is_available = true; });
}

void FaultInjector::lose_transactions(Node& /*node*/) {
  log_info("losing etcd requests and replies");
  double& probability = simulator_.get_database().get_options().unknown_outcome_probability;
  probability = random_.draw_choice({0.05, 0.5});
  schedule_undo([&probability] { probability = 0; });
}

void FaultInjector::hold_transactions(Node& /*node*/) {
  ManagerNode& manager = random_.draw_element(cluster_.get_managers());
  log_info("holding the modifying transactions of {}", manager.get_name());
  manager.get_store().set_fault_selector([](const Transaction& transaction) {
    return transaction.puts.empty() ? TransactionFault::kNone : TransactionFault::kHold;
  });
  schedule_undo([&store = manager.get_store()] {
    store.set_fault_selector(nullptr);
    store.release_transactions();
  });
}

void FaultInjector::add_server(Node& /*node*/) {
  if (cluster_.get_servers().size() >= options_.cluster.server_count + 2) return;
  hit_probe<"fault.added_server">();
  cluster_.add_server().get_disk().get_options() = options_.disk;
}

void FaultInjector::drain_server(Node& node) {
  const std::string& name = select_server(node).get_name();
  admin_tasks_.spawn(set_server_mode(name, ServerMode::kDraining));
  if (random_.draw_bool()) {
    schedule_undo([this, name] { admin_tasks_.spawn(set_server_mode(name, ServerMode::kActive)); });
  }
}

// The removed server counts as a lost disk, and later turns up again.
void FaultInjector::replace_server(Node& node) {
  ServerNode* const server = disk_faults_.select_server(select_server(node));
  if (server == nullptr || cluster_.get_servers().size() > options_.cluster.server_count) return;
  cut_power(*server);
  add_server(node);
  admin_tasks_.spawn(set_server_mode(server->get_name(), ServerMode::kRemoved));
}

Task<> FaultInjector::set_server_mode(std::string name, ServerMode mode) {
  const auto reply = co_await cluster_.call_manager(SetServerModeRequest{name, mode}, 1s);
  if (!reply.ok()) co_return;
  hit_probe<"fault.changed_server_mode">();
  constexpr std::array kModeNames{"active", "draining", "removed"};
  log_info("{} is {}", name, kModeNames.at(static_cast<size_t>(mode)));
}

}  // namespace ldfs
