// Holds each single fault until checkpoints to new files have been written and restored.

#include "common/checksum.h"
#include "simulation/scenarios/lasting_fault_scenario.h"

namespace ldfs {
namespace {

enum class Peers : uint8_t { kOneServer, kAllServers, kManagers, kClients, kAllButManagers, kAll };
enum class Direction : uint8_t { kBoth, kIncoming, kOutgoing };

struct LinkFault {
  Peers peers{};
  Direction direction{};
  bool passes_small_packets = false;
};

struct SingleFault : NamedVariant {
  // Injects the fault at server 0, or at the managers.
  std::function<void(SimulatedCluster&)> inject;
};

std::vector<const Node*> list_peers(SimulatedCluster& cluster, Peers peers) {
  if (peers == Peers::kOneServer) return {&cluster.get_servers().at(1)};
  std::vector<const Node*> nodes;
  const auto add_nodes = [&](const auto& candidates, bool is_included) {
    for (const Node& node : candidates) {
      if (is_included || peers == Peers::kAll) nodes.push_back(&node);
    }
  };
  add_nodes(cluster.get_servers(), peers == Peers::kAllServers || peers == Peers::kAllButManagers);
  add_nodes(cluster.get_clients(), peers == Peers::kClients || peers == Peers::kAllButManagers);
  add_nodes(cluster.get_managers(), peers == Peers::kManagers);
  std::erase(nodes, &cluster.get_servers().front());
  return nodes;
}

void break_links(LinkFault fault, SimulatedCluster& cluster) {
  SimulatedNetwork& network = cluster.get_simulator().get_network();
  const auto break_direction = [&](const Node& source, const Node& destination) {
    if (fault.passes_small_packets) {
      network.drop_large_packets(source.get_host(), destination.get_host());
    } else {
      network.partition_one_way(source.get_host(), destination.get_host());
    }
  };
  const Node& server = cluster.get_servers().front();
  for (const Node* peer : list_peers(cluster, fault.peers)) {
    if (fault.direction != Direction::kIncoming) break_direction(server, *peer);
    if (fault.direction != Direction::kOutgoing) break_direction(*peer, server);
  }
}

ManagerNode& find_leader(SimulatedCluster& cluster) {
  return *std::ranges::find_if(cluster.get_managers(), [](const ManagerNode& manager) {
    return manager.get_metrics().status.is_leader;
  });
}

std::vector<SingleFault> list_faults() {
  const auto get_server = [](SimulatedCluster& cluster) -> ServerNode& {
    return cluster.get_servers().front();
  };
  std::vector<SingleFault> faults{
      {{"KilledServer"}, [=](auto& cluster) { get_server(cluster).kill(); }},
      {{"PausedServer"}, [=](auto& cluster) { get_server(cluster).pause(); }},
      {{"PowerLoss"}, [=](auto& cluster) { get_server(cluster).lose_power(); }},
      {{"HungDisk"},
       [=](auto& cluster) {
         SimulatedDiskOptions& disk = get_server(cluster).get_disk().get_options();
         disk.min_latency = disk.max_latency = 1h;
       }},
      {{"FailingDiskWrites"},
       [=](auto& cluster) {
         get_server(cluster).get_disk().get_options().write_error_probability = 1;
       }},
      {{"FailingDiskReads"},
       [=](auto& cluster) {
         get_server(cluster).get_disk().get_options().read_error_probability = 1;
       }},
      {{"KilledLeader"}, [](auto& cluster) { find_leader(cluster).kill(); }},
      {{"PausedLeader"}, [](auto& cluster) { find_leader(cluster).pause(); }},
  };
  for (const auto& [peers, peers_name] : {std::pair(Peers::kOneServer, "OneServer"),
                                          {Peers::kAllServers, "AllServers"},
                                          {Peers::kManagers, "Managers"},
                                          {Peers::kClients, "Clients"},
                                          {Peers::kAllButManagers, "AllButManagers"},
                                          {Peers::kAll, "All"}}) {
    for (const auto& [direction, direction_name] : {std::pair(Direction::kBoth, "With"),
                                                    {Direction::kIncoming, "From"},
                                                    {Direction::kOutgoing, "To"}}) {
      for (const bool passes_small_packets : {false, true}) {
        faults.push_back(
            {{fmt::format("No{}Packets{}{}", passes_small_packets ? "Large" : "", direction_name,
                          peers_name)},
             std::bind_front(break_links, LinkFault{peers, direction, passes_small_packets})});
      }
    }
  }
  return faults;
}

class SingleFaultTest : public testing::WithParamInterface<SingleFault>,
                        public LastingFaultScenario {
 protected:
  // Eight consecutive seeds combine each fault with each shape.
  SingleFaultTest() {
    constexpr std::array<ClusterShape, 8> kShapes{
        {{3, 1, 2}, {4, 2, 3}, {3, 4, 2}, {4, 1, 3}, {8, 2, 2}, {4, 4, 3}, {4, 3, 2}, {5, 3, 3}}};
    set_shape(kShapes[(compute_crc32c(GetParam().name) + options_.seed) % kShapes.size()]);
    options_.manager_count = 3;
  }
};

INSTANTIATE_TEST_SUITE_P(, SingleFaultTest, testing::ValuesIn(list_faults()),
                         testing::PrintToStringParamName());

TEST_P(SingleFaultTest, CheckpointsAreWrittenAndRestored) {
  GetParam().inject(*cluster_);
  run_checkpoints();
  EXPECT_EQ(get_simulator().run_task(read_list(file_, list_records(file_), kCallTimeout)),
            OkStatus());
}

}  // namespace
}  // namespace ldfs
