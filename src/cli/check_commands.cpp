// `ldfs check record`, `collect` and `verify`.
#include <nlohmann/json.hpp>
#include <thread>

#include "check/checker.h"
#include "cli/commands.h"
#include "common/log.h"
#include "common/units.h"
#include "recorder/history_loader.h"
#include "recorder/summary.h"
#include "recorder/supervisor.h"

namespace ldfs::cli {
namespace {

constexpr int64_t kMaxRankCount = 1'000'000;

void add_workload_options(Command command, check::WorkloadOptions& workload) {
  std::vector<std::string> names = check::Workload::get_names();
  names.emplace_back(check::kFinalReadWorkload);
  command.add_option("--workload", &workload.name, "The calls to make").set_choices(names);
  command.add_size_option("--size", &workload.checkpoint_size, "Size of the checkpoint");
  command.add_size_option("--record-size", &workload.record_size, "Size of a checkpoint record");
  command.add_option("--list-length", &workload.list_length,
                     "Checkpoint records in one ldfs_run_list(); 0 makes plain calls");
  command.add_option("--rounds", &workload.round_count,
                     "Times that the checkpoint is written; 0 for as many as --duration allows");
  command.add_option("--first-round", &workload.first_round,
                     "Number of the first round; each round shifts the ranks");
}

void add_record_command(Command group) {
  Command command =
      group.add_command("record", "Run clients, and log each of their calls and results",
                        "ldfs check record /check-1 --output logs --duration 5m\n"
                        "ldfs check record /check-1 --output logs --workload final-read");
  auto& options = command.create_arguments<check::RecordOptions>();
  command.add_option("PATH", &options.directory, "A directory in ldfs that only this check uses")
      .set_required();
  command.add_option("--output", &options.log.output_directory, "Local directory for the logs")
      .set_value_name("DIR")
      .set_required();
  command
      .add_option("--collector", &options.log.collector_address,
                  "Address of `ldfs check collect`; needed for clients on several hosts")
      .set_value_name("HOST:PORT");
  command.add_option("--clients", &options.client_count, "Client processes on this host")
      .set_range(1, kMaxRankCount);
  command.add_option("--first-rank", &options.first_rank, "Rank of this host's first client")
      .set_range(0, kMaxRankCount);
  const Option ranks = command
                           .add_option("--ranks", &options.workload.rank_count,
                                       "Clients on all hosts; as --clients if not given")
                           .set_range(1, kMaxRankCount);
  command.add_duration_option("--duration", &options.duration,
                              "How long to run; a workload that has an end fails after this time");
  command.add_duration_option("--timeout", &options.call_timeout, "Timeout of each call");
  add_workload_options(command, options.workload);
  command.set_action([&options, ranks](const GlobalOptions& global_options) {
    if (!ranks.is_given()) options.workload.rank_count = options.client_count;
    if (options.first_rank + options.client_count > options.workload.rank_count) {
      return make_usage_error("--ranks must be at least --first-rank plus --clients");
    }
    if (options.workload.record_size == 0 || options.workload.record_size > kGiB) {
      return make_usage_error("--record-size must be from 1 byte to 1GiB");
    }
    if (options.workload.list_length * options.workload.record_size > check::kMaxListSize) {
      return make_usage_error("--list-length times --record-size must be at most 16MiB");
    }
    if (options.call_timeout < 1ms || options.call_timeout > 24h) {
      return make_usage_error("--timeout must be from 1ms to 24h");
    }
    options.config_path = global_options.config_path;
    set_log_sink(write_to_stderr);
    return check::record_history(options);
  });
}

void add_collect_command(Command group) {
  Command command = group.add_command(
      "collect", "Serve a reference clock to recording clients and keep their logs, until killed",
      "ldfs check collect --listen admin1:7390 --output logs");
  auto& options = command.create_arguments<check::LogOptions>();
  command
      .add_option("--listen", &options.collector_address, "UDP address; it has no authentication")
      .set_value_name("HOST:PORT")
      .set_required();
  command.add_option("--output", &options.output_directory, "Local directory for the logs")
      .set_value_name("DIR")
      .set_required();
  command.set_action([&options](const GlobalOptions&) {
    return check::run_collector(options.collector_address, options.output_directory);
  });
}

void print_json_report(const check::History& history,
                       const std::vector<check::Violation>& violations) {
  const check::HistorySummary summary = check::summarize_history(history);
  nlohmann::ordered_json report{{"calls", history.operations.size()},
                                {"files", history.stripe_sizes.size()},
                                {"writes", summary.acknowledged_write_count},
                                {"written_bytes", summary.written_bytes},
                                {"max_write_ms", summary.max_write_duration / 1ms},
                                {"reads", summary.successful_read_count},
                                {"read_bytes", summary.read_bytes},
                                {"unread_bytes", summary.unread_bytes},
                                {"errors", summary.error_counts},
                                {"overtaken_writes", summary.overtaken_write_count},
                                {"violations", nlohmann::ordered_json::array()}};
  for (const auto& [kind, explanation] : violations) {
    report["violations"].push_back(
        {{"kind", check::get_violation_name(kind)}, {"explanation", explanation}});
  }
  fmt::print("{}\n", report.dump());
}

void print_text_report(const check::History& history,
                       const std::vector<check::Violation>& violations) {
  const check::HistorySummary summary = check::summarize_history(history);
  fmt::print("{} calls on {} files\n", history.operations.size(), history.stripe_sizes.size());
  fmt::print("{} acknowledged writes ({}); no write, failed ones included, took over {} ms\n",
             summary.acknowledged_write_count, format_size(summary.written_bytes),
             summary.max_write_duration / 1ms + 1);
  fmt::print("{} successful reads ({})\n", summary.successful_read_count,
             format_size(summary.read_bytes));
  for (const auto& [name, count] : summary.error_counts) fmt::print("{} with {}\n", count, name);
  if (summary.unread_bytes > 0) {
    fmt::print(
        "{} were not read after the last write; record --workload final-read to check them\n",
        format_size(summary.unread_bytes));
  }
  fmt::print("{}", violations.empty() ? "No violation.\n" : check::describe_violations(violations));
}

void add_verify_command(Command group) {
  Command command =
      group.add_command("verify", "Check the logs of a finished recording against the promises",
                        "ldfs check verify logs");
  auto& directories = command.create_arguments<std::vector<std::string>>();
  auto& options = command.create_arguments<check::CheckOptions>();
  options.thread_count = std::thread::hardware_concurrency();
  command.add_option("DIR", &directories, "Local directories that together have every client's log")
      .set_required();
  command.add_flag("--allow-eio", &options.is_eio_allowed,
                   "Accept EIO from reads, because as many disks failed as there are copies");
  auto& has_no_failures = command.create_arguments<bool>();
  command.add_flag("--no-failures", &has_no_failures,
                   "Report ESTALE, because there were only planned changes, such as a drain");
  auto& max_delay = command.create_arguments<Duration>();
  const Option max_delay_option =
      command.add_duration_option("--max-delay", &max_delay,
                                  "Report a retry that replaced a younger write, because nothing "
                                  "but pauses of clients and the failure of one server "
                                  "at a time delayed a call for longer");
  command.add_duration_option("--timeout-tolerance", &options.timeout_tolerance,
                              "By how much a call may outlast its timeout");
  command.add_duration_option("--lease-duration", &options.lease_duration,
                              "The managers' lease_duration");
  command.enable_json();
  command.set_action([&, max_delay_option](const GlobalOptions& global_options) {
    options.has_failures = !has_no_failures;
    if (max_delay_option.is_given()) options.max_delay = max_delay;
    const auto logs = check::read_logs(directories);
    LDFS_RETURN_IF_ERROR(logs.status());
    const StatusOr<check::History> history = check::merge_logs(*logs);
    LDFS_RETURN_IF_ERROR(history.status());
    if (history->operations.empty()) return make_error(EINVAL, "the logs have no calls");
    const std::vector<check::Violation> violations = check::check_history(*history, options);
    (global_options.is_json ? print_json_report : print_text_report)(*history, violations);
    return violations.empty() ? OkStatus() : make_error(EIO, "the history breaks a promise");
  });
}

}  // namespace

void add_check_commands(Command root) {
  Command group = root.add_command(
      "check", "Record what clients see while nodes fail, and check it against the promises",
      "ldfs check record /check-1 --output logs\nldfs check verify logs");
  add_record_command(group);
  add_collect_command(group);
  add_verify_command(group);
}

}  // namespace ldfs::cli
