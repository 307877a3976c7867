#include <CLI/CLI.hpp>

#include "simulation/runner/seed_runner.h"
#include "simulation/swarm/balancing_run.h"
#include "simulation/swarm/degradation_run.h"
#include "simulation/swarm/overwrite_run.h"
#include "simulation/swarm/saturation_run.h"
#include "simulation/swarm/scale_run.h"

namespace {

void add_overwrite_options(CLI::App& command, ldfs::OverwriteOptions& options) {
  using enum ldfs::JobPhase;
  const std::map<std::string, ldfs::JobPhase> phases{
      {"open", kOpen}, {"checkpoint", kCheckpoint}, {"overwrite", kOverwrite}};
  command.add_option("--servers", options.server_count)->check(CLI::Range(3, 1024));
  command.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  command.add_option("--ranks", options.rank_count)->check(CLI::PositiveNumber);
  command.add_option("--records-per-rank", options.records_per_rank)->check(CLI::PositiveNumber);
  command.add_option("--link-bytes-per-second", options.link_bytes_per_second)
      ->check(CLI::PositiveNumber);
  command.add_option("--failure-phase", options.failure_phase)
      ->transform(CLI::CheckedTransformer(phases));
}

void add_checkpoint_options(CLI::App& command, ldfs::CheckpointOptions& options) {
  const auto add_option = [&]<typename T>(const char* name, T& value,
                                          std::type_identity_t<T> minimum,
                                          std::type_identity_t<T> maximum) {
    command.add_option(name, value)->check(CLI::Range(minimum, maximum));
  };
  add_option("--servers", options.server_count, 3, 1024);
  add_option("--clients", options.client_count, 1, 4096);
  add_option("--writers", options.writer_count, 1, 65536);
  add_option("--list-length", options.list_length, 1, 1024);
  add_option("--record-size", options.record_size, 2000, 65536);
  add_option("--records-per-second", options.records_per_second, 10, 100000);
  add_option("--seconds", options.checkpoint_seconds, 6, 600);
  add_option("--speed-spread", options.speed_spread, 0, 0.9);
  add_option("--speed-drift", options.speed_drift, 0, 0.25);
  add_option("--slow-server-interval", options.slow_server_interval, 8, 1024);
  add_option("--slow-server-speed", options.slow_server_speed, 0.01, 1);
  add_option("--stalls-per-second", options.stalls_per_second, 0, 5);
  add_option("--disk-stalls-per-second", options.disk_stalls_per_second, 0, 5);
  add_option("--slowdowns-per-second", options.slowdowns_per_second, 0, 5);
  command.add_option("--noise-trace", options.noise_trace_path)->check(CLI::ExistingFile);
  add_option("--capacity-bytes", options.capacity_bytes, 8 * ldfs::kMiB, 1024 * ldfs::kGiB);
  add_option("--manager-cpu-load", options.manager_cpu_load, 0, 0.9);
}

void add_degradation_options(CLI::App& command, ldfs::DegradationOptions& options) {
  using enum ldfs::DegradedPart;
  add_checkpoint_options(command, options.checkpoint);
  const std::map<std::string, ldfs::DegradedPart> parts{
      {"server", kServer},          {"link", kServerLink}, {"client", kClientLink},
      {"clients", kAllClientLinks}, {"rack", kRack},       {"racks", kRackLinks}};
  command.add_option("--part", options.part)->transform(CLI::CheckedTransformer(parts));
  command.add_option("--loss", options.loss_probability)->check(CLI::Range(0.0, 1.0));
  command.add_option("--speed", options.speed_fraction)->check(CLI::Range(0.0001, 1.0));
  command.add_option("--start", options.start_fraction)->check(CLI::Range(0.0, 0.9));
  command.add_option("--racks", options.checkpoint.rack_count)->check(CLI::Range(3, 1024));
  command.add_option("--idle-seconds", options.idle_seconds)->check(CLI::Range(0.0, 600.0));
  command.add_option("--max-ratio", options.max_time_ratio);
  command.add_option("--max-copied", options.max_copied_fraction);
  command.add_flag("--kill", options.kills_server)->excludes("--part");
  command.add_flag("--no-restore", options.skips_restore);
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only on a malformed option definition.
int main(int argc, char** argv) {
  CLI::App app("Runs ldfs clusters under random faults in the deterministic simulator.");
  app.footer("Example: ldfs_simulate --seeds 10000 --jobs 8");
  app.option_defaults()->always_capture_default();
  app.fallthrough();
  ldfs::SeedRunnerOptions options;
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--seeds", options.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "Seeds to run in parallel")
      ->check(CLI::PositiveNumber);
  app.add_option("--repeat-every", options.repeat_interval,
                 "Run each Nth seed twice and compare the traces; 0 for none");
  app.add_flag("--planned-changes", options.needs_planned_changes,
               "Skip the seeds that inject failures");
  app.add_flag("--parity", options.encodes_files, "Use more servers, and encode the files");
  app.add_flag("--verbose", options.is_verbose, "Print logs, faults and calls on virtual time");
  app.add_flag("--probes", options.prints_probes, "Print the total of every probe");

  ldfs::ScaleOptions scale;
  CLI::App& scale_command =
      *app.add_subcommand("scale", "Write and restore a shrunk checkpoint on a large cluster");
  scale_command.add_option("--servers", scale.server_count)->check(CLI::Range(3, 1024));
  scale_command.add_option("--disks-per-server", scale.disks_per_server)->check(CLI::Range(1, 32));
  scale_command.add_option("--racks", scale.rack_count)->check(CLI::Range(3, 1024));
  scale_command.add_option("--clients", scale.client_count)->check(CLI::PositiveNumber);
  scale_command.add_option("--writers-per-client", scale.writers_per_client)
      ->check(CLI::PositiveNumber);
  scale_command.add_option("--records-per-writer", scale.records_per_writer)
      ->check(CLI::PositiveNumber);

  ldfs::OverwriteOptions overwrite;
  CLI::App& overwrite_command = *app.add_subcommand(
      "overwrite", "Truncate, write, overwrite and restore one file while a server fails");
  add_overwrite_options(overwrite_command, overwrite);

  ldfs::CheckpointOptions balancing;
  CLI::App& balancing_command = *app.add_subcommand(
      "balancing", "Write and restore checkpoints on servers of differing, drifting speeds");
  add_checkpoint_options(balancing_command, balancing);
  ldfs::CheckpointOptions saturation = ldfs::make_saturation_defaults();
  add_checkpoint_options(
      *app.add_subcommand("saturation", "Compare runs with and without control on noisy hosts"),
      saturation);
  ldfs::DegradationOptions degradation;
  CLI::App& degradation_command = *app.add_subcommand(
      "degradation", "Write and restore a checkpoint beside a lossy or slow server or link");
  add_degradation_options(degradation_command, degradation);
  CLI11_PARSE(app, argc, argv);

  if (app.get_subcommands().empty()) return ldfs::run_seeds(options) ? EXIT_SUCCESS : EXIT_FAILURE;
  degradation.checkpoint.seed = options.first_seed;
  degradation.checkpoint.is_verbose = options.is_verbose;
  scale.seed = overwrite.seed = balancing.seed = saturation.seed = options.first_seed;
  scale.is_verbose = overwrite.is_verbose = balancing.is_verbose = saturation.is_verbose =
      options.is_verbose;
  const ldfs::Status status = [&] {
    if (degradation_command.parsed()) return ldfs::run_degradation_test(degradation);
    if (scale_command.parsed()) return ldfs::run_scale_test(scale);
    if (overwrite_command.parsed()) return ldfs::run_overwrite_test(overwrite);
    if (balancing_command.parsed()) return ldfs::run_balancing_test(balancing);
    return ldfs::run_saturation_test(saturation);
  }();
  fmt::print("{}\n", status.ok() ? "passed" : "FAILED: " + ldfs::get_message(status));
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
