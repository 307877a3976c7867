#include "simulation/runner/seed_runner.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <memory>
#include <vector>

#include "common/probe.h"
#include "simulation/swarm/swarm_options.h"
#include "simulation/swarm/swarm_run.h"

namespace ldfs {
namespace {

constexpr size_t kMaxProbeCount = 1024;
// It ends an infinite loop. A seed takes about 22 times as long under ThreadSanitizer.
constexpr rlim_t kMaxCpuSecondsPerSeed = __has_feature(thread_sanitizer) ? 600 : 120;

// In memory that the child processes share.
struct Totals {
  std::atomic<uint64_t> event_count;
  std::atomic<uint64_t> call_count;
  std::atomic<uint64_t> failed_call_count;
  std::atomic<uint64_t> virtual_milliseconds;
  std::array<std::atomic<uint64_t>, kMaxProbeCount> probe_counts;  // In the order of their names.
};

std::shared_ptr<Totals> map_shared_totals() {
  void* const memory =
      mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  LDFS_CHECK(memory != MAP_FAILED, "errno={}", errno);
  return {new (memory) Totals(), [](Totals* totals) { munmap(totals, sizeof(Totals)); }};
}

Status run_seed(uint64_t seed, const SeedRunnerOptions& options, Totals& totals) {
  const SwarmResult result = run_swarm_seed(seed, options.encodes_files, options.is_verbose);
  totals.event_count += result.event_count;
  totals.call_count += result.call_count;
  totals.failed_call_count += result.failed_call_count;
  totals.virtual_milliseconds += result.virtual_time / 1ms;
  for (size_t index = 0; const auto& [name, count] : get_probe_counts()) {
    totals.probe_counts.at(index++) += count;
  }
  const bool is_repeated = options.repeat_interval != 0 && seed % options.repeat_interval == 0;
  if (is_repeated &&
      run_swarm_seed(seed, options.encodes_files, false).trace_hash != result.trace_hash) {
    return make_error(EIO, "nondeterminism: a second run had another trace hash");
  }
  return result.status;
}

pid_t start_child(uint64_t seed, const SeedRunnerOptions& options, Totals& totals) {
  std::ignore = std::fflush(stdout);
  const pid_t child = fork();
  LDFS_CHECK(child >= 0, "errno={}", errno);
  if (child != 0) return child;
  const rlimit cpu_limit{kMaxCpuSecondsPerSeed, kMaxCpuSecondsPerSeed + 1};
  setrlimit(RLIMIT_CPU, &cpu_limit);
  const Status status = run_seed(seed, options, totals);
  if (!status.ok()) fmt::print("seed {}: {}\n", seed, get_message(status));
  std::exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

// Returns whether the child's seed passed.
bool wait_for_child(std::map<pid_t, uint64_t>& running_seeds, bool encodes_files) {
  int wait_status = 0;
  const pid_t child = wait(&wait_status);
  LDFS_CHECK(running_seeds.contains(child), "errno={}", errno);
  const uint64_t seed = running_seeds.extract(child).mapped();
  if (WIFSIGNALED(wait_status)) fmt::print("seed {}: {}\n", seed, strsignal(WTERMSIG(wait_status)));
  if (wait_status != 0) {
    fmt::print("FAILED; reproduce with: {} --seed {}{} --verbose\n", program_invocation_name, seed,
               encodes_files ? " --parity" : "");
  }
  return wait_status == 0;
}

void print_probes(const Totals& totals, bool prints_counts) {
  std::vector<std::string> unreached_names;
  for (size_t index = 0; const auto& [name, own_count] : get_probe_counts()) {
    const uint64_t count = totals.probe_counts.at(index++);
    if (prints_counts) fmt::print("{:>12} {}\n", count, name);
    if (count == 0) unreached_names.push_back(name);
  }
  fmt::print("{} probes never reached: {}\n", unreached_names.size(),
             fmt::join(unreached_names, " "));
}

}  // namespace

bool run_seeds(const SeedRunnerOptions& options) {
  const std::shared_ptr<Totals> totals = map_shared_totals();
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t failure_count = 0;
  uint64_t next_seed = options.first_seed;
  for (uint64_t index = 0; index < options.seed_count || !running_seeds.empty();) {
    if (index < options.seed_count && running_seeds.size() < options.job_count) {
      const uint64_t seed = next_seed++;
      if (options.needs_planned_changes &&
          draw_swarm_options(seed).mode != SwarmMode::kPlannedChanges)
        continue;
      ++index;
      running_seeds[start_child(seed, options, *totals)] = seed;
    } else if (!wait_for_child(running_seeds, options.encodes_files)) {
      ++failure_count;
    }
  }
  if (options.seed_count > 1 || options.prints_probes) print_probes(*totals, options.prints_probes);
  fmt::print("{} of {} seeds failed; calls={} failed_calls={} events={} virtual_seconds={}\n",
             failure_count, options.seed_count, totals->call_count.load(),
             totals->failed_call_count.load(), totals->event_count.load(),
             totals->virtual_milliseconds / 1000);
  return failure_count == 0;
}

}  // namespace ldfs
