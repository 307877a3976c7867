#include "simulator/simulated_process.h"

namespace ldfs {

SimulatedProcess::SimulatedProcess(const std::string& name, EventQueue& events,
                                   SimulatedNetwork& network, uint64_t seed)
    : events_(events),
      owner_{name},
      random_(seed),
      clock_(events, owner_, random_),
      host_(network, owner_) {
  get_disk();
}

SimulatedDisk& SimulatedProcess::get_disk(size_t index) {
  while (disks_.size() <= index) disks_.emplace_back(events_, clock_, random_.generate_uint64());
  return disks_[index];
}

void SimulatedProcess::kill() {
  host_.close_sockets();
  for (SimulatedDisk& disk : disks_) disk.abandon_operations();
  ++owner_.incarnation;
  resume();
}

void SimulatedProcess::lose_power() {
  host_.lose_power();
  kill();
  for (SimulatedDisk& disk : disks_) disk.lose_power();
}

}  // namespace ldfs
