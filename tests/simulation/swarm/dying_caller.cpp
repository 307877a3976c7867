#include "simulation/swarm/dying_caller.h"

namespace ldfs {
namespace {

constexpr Duration kTimeout = 3s;

Task<> write_until_death(ClientFile file, ByteRange range, uint64_t tag, Duration lifetime) {
  ClientNode& client = *file.client;
  // Its destruction without a result records the death.
  std::unique_ptr<RecordedCall> call(new RecordedCall(client.record_call(
      file.get_layout().inode,
      {.kind = check::OperationKind::kWrite, .range = range, .tag = tag, .timeout = kTimeout})));
  Timer death_timer(client.get_clock());
  death_timer.start(lifetime, [&] { call.reset(); });
  const std::string content = make_content(tag, range);
  const Status status = co_await client.get_unrecorded_client().write(
      file.handle, content, range.begin,
      {.timeout = kTimeout, .is_caller_alive = [&] { return call != nullptr; }});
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
    co_await write_until_death(*file, range, cluster.get_recorder().allocate_tag(),
                               random.draw_duration(0s, random.draw_choice<Duration>({1ms, 50ms})));
  }
}

}  // namespace ldfs
