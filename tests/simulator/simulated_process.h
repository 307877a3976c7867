#pragma once

#include <deque>

#include "runtime/runtime.h"
#include "simulator/next_release_network.h"
#include "simulator/simulated_clock.h"
#include "simulator/simulated_disk.h"
#include "simulator/simulated_network.h"

namespace ldfs {

// A host with one or more disks that runs one process at a time. Its name is its host name.
class SimulatedProcess {
 public:
  SimulatedProcess(const std::string& name, EventQueue& events, SimulatedNetwork& network,
                   uint64_t seed);
  SimulatedProcess(const SimulatedProcess&) = delete;
  SimulatedProcess& operator=(const SimulatedProcess&) = delete;

  const std::string& get_name() const { return owner_.name; }
  Runtime& get_runtime() { return runtime_; }
  SimulatedClock& get_clock() { return clock_; }
  SeededRandom& get_random() { return random_; }
  SimulatedHost& get_host() { return host_; }
  // For the next program that starts: get_release() or make_next_release().
  void set_release(Release release) { release_ = std::move(release); }
  // Creates the disk on first use.
  SimulatedDisk& get_disk(size_t index = 0);

  // SIGKILL: drops all pending callbacks and resets all connections; unsynced data survives.
  // Destroy the objects of the process next. Those constructed afterwards are the restarted
  // process.
  void kill();
  // As kill(), but peers get no reset, unsynced data is kept, dropped or torn, and the host is
  // unreachable until restore_power().
  void lose_power();
  void restore_power() { host_.restore_power(); }

  // SIGSTOP: callbacks wait, while the kernel still accepts connections and bytes.
  void pause() { owner_.is_paused = true; }
  void resume() { events_.resume_owner(owner_); }
  bool is_paused() const { return owner_.is_paused; }

 private:
  EventQueue& events_;
  EventOwner owner_;
  SeededRandom random_;
  SimulatedClock clock_;
  SimulatedHost host_;
  std::deque<SimulatedDisk> disks_;
  Release release_ = get_release();
  NextReleaseNetwork network_{host_, release_};
  Runtime runtime_{clock_, network_, random_, release_};
};

}  // namespace ldfs
