// A deterministic runtime on virtual time. Everything random derives from the seed.
//
//   Simulator simulator(/*seed=*/1);  // Declare it before the objects that use it.
//   SimulatedProcess& process = simulator.add_process("server-0");
//   auto server = std::make_unique<Server>(process.get_runtime(), process.get_disk(), options);
//   const Status status = simulator.run_task(server->start());
//   process.lose_power();
//   server.reset();
//   process.restore_power();
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>

#include "runtime/task.h"
#include "simulator/simulated_key_value_store.h"
#include "simulator/simulated_process.h"

namespace ldfs {

class Simulator {
 public:
  static constexpr Duration kDefaultTimeout = 10min;

  explicit Simulator(uint64_t seed = 1);
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  SimulatedProcess& add_process(const std::string& name);

  Duration now() const { return events_.now(); }
  EventQueue& get_events() { return events_; }
  SeededRandom& get_random() { return random_; }
  SimulatedNetwork& get_network() { return network_; }
  // The state of etcd. A process reaches it through a SimulatedKeyValueStore.
  KeyValueDatabase& get_database() { return database_; }

  void run_for(Duration duration);
  // Evaluates `condition` after each event. Returns false after `timeout` of virtual time.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition,
                               Duration timeout = kDefaultTimeout);

  // Runs events until `task` completes. Aborts after `timeout` of virtual time.
  void run_task(Task<> task, Duration timeout = kDefaultTimeout);
  template <typename T>
  T run_task(Task<T> task, Duration timeout = kDefaultTimeout) {
    TaskResult<T> result;
    run_task(store_result(std::move(task), result), timeout);
    return result.take_result();
  }

  // Prints the log to standard error, with virtual times and process names, until destruction.
  // The environment variable LDFS_SIMULATOR_LOG has the same effect.
  void enable_logging();
  static bool is_logging();

 private:
  template <typename T>
  static Task<> store_result(Task<T> task, TaskResult<T>& result) {
    result.return_value(co_await task);
  }

  EventQueue events_;
  SeededRandom random_;
  SimulatedNetwork network_;
  KeyValueDatabase database_;
  std::deque<SimulatedProcess> processes_;
};

}  // namespace ldfs
