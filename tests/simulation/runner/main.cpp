#include <CLI/CLI.hpp>

#include "simulation/runner/seed_runner.h"
#include "simulation/swarm/scale_run.h"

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
  app.add_flag("--verbose", options.is_verbose, "Print logs, faults and calls on virtual time");
  app.add_flag("--probes", options.prints_probes, "Print the total of every probe");

  ldfs::ScaleOptions scale;
  CLI::App& scale_command =
      *app.add_subcommand("scale", "Write and restore a shrunk checkpoint on a large cluster");
  scale_command.add_option("--servers", scale.server_count)->check(CLI::Range(3, 1024));
  scale_command.add_option("--clients", scale.client_count)->check(CLI::PositiveNumber);
  scale_command.add_option("--writers-per-client", scale.writers_per_client)
      ->check(CLI::PositiveNumber);
  scale_command.add_option("--records-per-writer", scale.records_per_writer)
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  if (!scale_command.parsed()) return ldfs::run_seeds(options) ? EXIT_SUCCESS : EXIT_FAILURE;
  scale.seed = options.first_seed;
  scale.is_verbose = options.is_verbose;
  const ldfs::Status status = ldfs::run_scale_test(scale);
  fmt::print("{}\n", status.ok() ? "passed" : "FAILED: " + ldfs::get_message(status));
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
