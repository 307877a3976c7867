#include "simulator/simulated_process.h"

namespace ldfs {

SimulatedProcess::SimulatedProcess(const std::string& name, EventQueue& events,
                                   SimulatedNetwork& network, uint64_t seed)
    : events_(events),
      owner_{name},
      random_(seed),
      clock_(events, owner_, random_),
      host_(network, owner_),
      disk_(events, clock_, random_.generate_uint64()) {}

void SimulatedProcess::kill() {
  host_.close_sockets();
  disk_.abandon_operations();
  ++owner_.incarnation;
  resume();
}

void SimulatedProcess::lose_power() {
  host_.lose_power();
  kill();
  disk_.lose_power();
}

}  // namespace ldfs
