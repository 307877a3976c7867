#include "simulation/swarm/dying_caller.h"

namespace ldfs {
namespace {

constexpr Duration kTimeout = 3s;

// `operation` is a write or a truncate.
Task<> run_until_death(ClientFile file, check::Operation operation, Duration lifetime) {
  ClientNode& client = *file.client;
  operation.timeout = kTimeout;
  // Its destruction without a result records the death.
  std::unique_ptr<RecordedCall> call(
      new RecordedCall(client.record_call(file.get_layout().inode, operation)));
  Timer death_timer(client.get_clock());
  death_timer.start(lifetime, [&] { call.reset(); });
  const std::string content = make_content(operation.tag, operation.range);
  const IoOptions options{.timeout = kTimeout, .is_caller_alive = [&] { return call != nullptr; }};
  Client& mount = client.get_unrecorded_client();
  const Status status = co_await (
      operation.is_resize() ? mount.truncate(file.handle, operation.size, options)
                            : mount.write(file.handle, content, operation.range.begin, options));
  if (call) call->finish(status);
}

}  // namespace

Task<> run_dying_callers(SimulatedCluster& cluster, ClientNode& client,
                         const SwarmOptions& options) {
  Simulator& simulator = cluster.get_simulator();
  SeededRandom random(simulator.get_random().generate_uint64());
  const Duration interval = options.workload.burst_interval;
  const Duration end_time = simulator.now() + options.round_duration;
  const auto page = co_await client.get_namespace().read_directory({kTimeout}, {"/"}, "");
  if (!page.ok() || page->entries.empty()) co_return;
  const std::string& name = random.draw_element(page->entries).name;
  if (!name.starts_with("file") || name.starts_with("file-log")) co_return;
  const auto file = co_await client.open_file({name}, kTimeout);
  // The workload's hot range, during its bursts.
  const ByteRange range{options.workload.stripe_size - 50, options.workload.stripe_size + 50};
  while (file.ok() && simulator.now() + interval < end_time) {
    co_await sleep_for(client.get_clock(), interval - simulator.now() % interval + 1ms);
    check::Operation operation{.range = range, .tag = cluster.get_recorder().allocate_tag()};
    if (random.draw_bool(std::min(0.5, 5 * options.workload.truncate_probability))) {
      operation = {.kind = check::OperationKind::kTruncate,
                   .size = random.draw_below(2 * range.end)};
    }
    co_await run_until_death(*file, operation,
                             random.draw_duration(0s, random.draw_choice<Duration>({1ms, 50ms})));
  }
}

}  // namespace ldfs
