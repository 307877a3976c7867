#include "simulator/simulator.h"

#include <cstdlib>

#include "common/log.h"

namespace ldfs {
namespace {

// A log sink is a plain function, so its context is process-wide.
const EventQueue* logged_events = nullptr;

void write_with_virtual_time(LogLevel /*level*/, std::string_view message) {
  const EventOwner* const owner = logged_events->get_current_owner();
  fmt::print(stderr, "{:11.6f} {:<10} {}\n",
             std::chrono::duration<double>(logged_events->now()).count(),
             owner != nullptr ? owner->name : "-", message);
}

}  // namespace

Simulator::Simulator(uint64_t seed)
    : random_(seed),
      network_(events_, random_.generate_uint64()),
      database_(events_, random_.generate_uint64()) {
  if (secure_getenv("LDFS_SIMULATOR_LOG") != nullptr) enable_logging();
}

Simulator::~Simulator() {
  events_.discard_events();
  if (logged_events == &events_) {
    set_log_sink(nullptr);
    logged_events = nullptr;
  }
}

SimulatedProcess& Simulator::add_process(const std::string& name) {
  return processes_.emplace_back(name, events_, network_, random_.generate_uint64());
}

void Simulator::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool Simulator::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = now() + timeout;
  while (!condition()) {
    if (!events_.run_next_event(deadline)) return condition();
  }
  return true;
}

void Simulator::run_task(Task<> task, Duration timeout) {
  TaskGroup group;
  group.spawn(std::move(task));
  const bool is_complete = run_until([&] { return group.empty(); }, timeout);
  LDFS_CHECK(is_complete, "the task is still suspended after {} ms of virtual time", timeout / 1ms);
}

bool Simulator::is_logging() { return logged_events != nullptr; }

void Simulator::enable_logging() {
  logged_events = &events_;
  set_log_sink(write_with_virtual_time);
}

}  // namespace ldfs
