// Faults of all links between two of three racks.

#include "simulation/scenarios/lasting_fault_scenario.h"

namespace ldfs {
namespace {

class RackFaultTest : public LastingFaultScenario {
 protected:
  RackFaultTest() {
    set_shape({6, 1, 2});
    options_.rack_count = 3;
  }

  template <typename LinkFault>
  Status write_during_fault(LinkFault fault, Duration timeout) {
    for (const size_t first : {0, 3}) {
      for (const size_t second : {1, 4}) {
        std::invoke(fault, get_network(), get_server(first).get_host(),
                    get_server(second).get_host());
      }
    }
    const ClientFile file = create_file();
    return get_simulator().run_task(
        write_list(cluster_->get_recorder(), file, list_records(file), timeout));
  }
};

TEST_F(RackFaultTest, WritesBypassBrokenLinks) {
  EXPECT_EQ(write_during_fault(&SimulatedNetwork::partition, 3s), OkStatus());
}

TEST_F(RackFaultTest, WritesBypassLinksThatDropLargePackets) {
  EXPECT_EQ(write_during_fault(&SimulatedNetwork::drop_large_packets, 3s), OkStatus());
}

}  // namespace
}  // namespace ldfs
