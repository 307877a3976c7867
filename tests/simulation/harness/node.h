#pragma once

#include "simulator/simulator.h"

namespace ldfs {

// A simulated process that runs one production component. An action that does not apply to the
// node's current state does nothing. None may be called from the node's own callbacks, except
// pause().
class Node {
 public:
  Node(Simulator& simulator, const std::string& name)
      : simulator_(simulator), process_(simulator.add_process(name)) {}
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  virtual ~Node() = default;

  const std::string& get_name() const { return process_.get_name(); }
  SimulatedProcess& get_process() const { return process_; }
  SimulatedHost& get_host() const { return process_.get_host(); }
  SimulatedClock& get_clock() const { return process_.get_clock(); }
  bool is_running() const { return is_running_; }

  // Also restores the power.
  void start();
  void kill();
  void restart();
  void lose_power();
  uint32_t get_power_loss_count() const { return power_loss_count_; }
  void pause();
  void resume();
  // From now on, each start changes between this release and the next one.
  void alternate_releases(bool starts_with_next) { is_next_start_upgraded_ = starts_with_next; }

 protected:
  virtual void start_program() = 0;
  virtual void destroy_program() = 0;

  Simulator& simulator_;
  SimulatedProcess& process_;
  Duration total_pause_time_{};  // Of the pauses that have ended.

 private:
  bool is_running_ = false;
  Duration pause_start_{};
  uint32_t power_loss_count_ = 0;
  std::optional<bool> is_next_start_upgraded_;
};

}  // namespace ldfs
