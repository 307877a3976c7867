#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "bench/job.h"
#include "cli/commands.h"
#include "cli/installation.h"
#include "cli/progress_line.h"
#include "common/local_file.h"

namespace ldfs::cli {
namespace {

constexpr uint32_t kMaxRanks = 1'000'000;
constexpr uint64_t kMaxRecordSize = 256 * kMiB;
constexpr uint32_t kMaxListLength = 1'000'000;
constexpr uint64_t kMaxListSize = 2 * kGiB;

struct JobArguments {
  bench::Job job;
  std::string pattern{bench::kPatternNames[0]};
  std::string ranks;
  uint32_t start_unix_seconds = 0;
  Duration zipf_duration = 10s;
  Duration time_limit{};
  bool logs_progress = false;
};

StatusOr<Interval<uint32_t>> parse_rank_range(const std::string& text, uint32_t rank_count) {
  if (text.empty()) return Interval<uint32_t>{0, rank_count};
  const std::vector<std::string> bounds = absl::StrSplit(text, absl::MaxSplits('-', 1));
  uint32_t first = 0;
  uint32_t last = 0;
  if (absl::SimpleAtoi(bounds.front(), &first) && absl::SimpleAtoi(bounds.back(), &last) &&
      first <= last && last < rank_count) {
    return Interval<uint32_t>{first, last + 1};
  }
  return make_usage_error(
      fmt::format("--ranks {:?}: expected FIRST-LAST within 0-{}", text, rank_count - 1));
}

Status check_job(const bench::Job& job) {
  const bench::Workload& workload = job.workload;
  if (workload.record_size == 0 || workload.record_size > kMaxRecordSize) {
    return make_usage_error("--record-size must be from 1 to 256MiB");
  }
  if (workload.size < workload.record_size) {
    return make_usage_error(fmt::format("--size {} is less than one record of {} bytes",
                                        workload.size, workload.record_size));
  }
  if (job.concurrent_reader_count > 0 && workload.pattern != bench::Pattern::kZipf) {
    return make_usage_error("--readers in a checkpoint requires --pattern zipf");
  }
  if (job.list_length > 0 && workload.pattern == bench::Pattern::kZipf) {
    return make_usage_error("--list-length cannot be used with --pattern zipf");
  }
  if (job.list_length * workload.record_size > kMaxListSize) {
    return make_usage_error("--list-length times --record-size must be at most 2GiB");
  }
  return OkStatus();
}

Status report_result(const bench::Result& result, const GlobalOptions& options) {
  fmt::print("{}\n", options.is_json ? format_result_json(result) : format_result_text(result));
  return check_result(result);
}

Status run_benchmark(const JobArguments& arguments, const GlobalOptions& options) {
  bench::Job job = arguments.job;
  job.workload.pattern = static_cast<bench::Pattern>(
      std::ranges::find(bench::kPatternNames, arguments.pattern) - bench::kPatternNames.begin());
  job.start_time = std::chrono::system_clock::from_time_t(arguments.start_unix_seconds);
  if (job.workload.pattern == bench::Pattern::kZipf) job.time_limit = arguments.zipf_duration;
  if (arguments.time_limit > 0s) job.time_limit = arguments.time_limit;
  LDFS_RETURN_IF_ERROR(check_job(job));
  const auto ranks =
      parse_rank_range(arguments.ranks, job.workload.rank_count + job.concurrent_reader_count);
  if (!ranks.ok()) return ranks.status();
  job.local_ranks = *ranks;
  if (job.mount_points.empty()) {
    const auto config = load_client_config(options.config_path);
    if (!config.ok()) return config.status();
    job.config = *config;
    job.config_path = resolve_client_config_path(options.config_path);
  }
  if (job.library_path.empty()) {
    const auto prefix = get_installation_prefix();
    if (!prefix.ok()) return prefix.status();
    job.library_path = *prefix / "lib/libldfs.so.0";
  }
  TimePoint log_time;
  std::optional<ProgressLine> progress(job.is_checkpoint ? "checkpoint" : "restore");
  const auto result = run_job(job, [&](uint64_t done_bytes, uint64_t total_bytes) {
    progress->show_bytes(done_bytes, total_bytes);
    if (const TimePoint now = std::chrono::steady_clock::now();
        arguments.logs_progress && now >= log_time) {
      log_time = now + 500ms;
      fmt::print(stderr, "progress {}\n", done_bytes);
    }
  });
  progress.reset();
  return result.ok() ? report_result(*result, options) : result.status();
}

Status merge_results(const std::vector<std::string>& paths, bool is_partial,
                     const GlobalOptions& options) {
  std::optional<bench::Result> total;
  for (const std::string& path : paths) {
    const auto text = read_local_file(path);
    if (!text.ok()) return text.status();
    const auto part = bench::parse_result_json(*text);
    LDFS_RETURN_IF_ERROR(
        add_context(part.ok() && total ? merge_result(*total, *part) : part.status(),
                    fmt::format("{:?}", path)));
    if (!total) total = *part;
  }
  if (!is_partial && total->records_by_rank.size() != total->rank_count) {
    return make_error(EINVAL, "the results cover {} of the job's {} ranks",
                      total->records_by_rank.size(), total->rank_count);
  }
  return report_result(*total, options);
}

void add_job_options(Command command, bool is_checkpoint) {
  auto& arguments = command.create_arguments<JobArguments>();
  bench::Job& job = arguments.job;
  job.is_checkpoint = is_checkpoint;
  command.add_option("PATH", &job.path, "The file in the cluster").set_required();
  command
      .add_option(is_checkpoint ? "--writers" : "--readers", &job.workload.rank_count,
                  "Ranks on all hosts together; each is a client with one call in flight")
      .set_required()
      .set_range(1, kMaxRanks);
  command.add_size_option("--size", &job.workload.size, "Total size, rounded down to whole records")
      .set_required();
  command.add_size_option("--record-size", &job.workload.record_size, "Size of one record");
  command
      .add_option("--list-length", &job.list_length,
                  "Records in one list call, with a process for each rank: ldfs_run_list(), or "
                  "with --posix under `ldfs run` the list call of MPI-IO; 0 makes plain calls")
      .set_range(0, kMaxListLength);
  command
      .add_option("--library", &job.library_path,
                  "The libldfs.so for --list-length, instead of this installation's")
      .set_value_name("FILE");
  command.add_option("--seed", &job.workload.seed, "Determines the data");
  command.add_option("--pattern", &arguments.pattern, "Assignment of records to ranks")
      .set_choices({bench::kPatternNames.begin(), bench::kPatternNames.end()});
  const Option duration = command.add_duration_option("--duration", &arguments.zipf_duration,
                                                      "Run time of --pattern zipf");
  command.add_duration_option("--time-limit", &arguments.time_limit,
                              "Start no call after this time; 0s is no limit");
  if (is_checkpoint) {
    command
        .add_option("--readers", &job.concurrent_reader_count,
                    "Further ranks that read and compare meanwhile, with --pattern zipf")
        .set_range(0, kMaxRanks);
    command.add_flag("--presize", &job.presizes, "Set the file's size before the measurement");
  }
  command
      .add_option("--posix", &job.mount_points,
                  "Use system calls on PATH under this directory, with a process for each rank; "
                  "repeat it to spread the ranks over several mounts")
      .set_value_name("DIR");
  command.add_option("--ranks", &arguments.ranks, "Run only these ranks on this host")
      .set_value_name("FIRST-LAST");
  command.add_option("--start-at", &arguments.start_unix_seconds, "Wait until this time")
      .set_value_name("UNIX_SECONDS");
  command.add_option("--processes", &job.process_count,
                     "Processes on this host; 0 derives it from the cores and the open-file limit");
  command.add_flag("--log-progress", &arguments.logs_progress,
                   "Print \"progress BYTES\" on standard error twice a second");
  command.enable_json();
  command.set_action([&arguments, duration](const GlobalOptions& options) {
    if (duration.is_given() && arguments.pattern != "zipf") {
      return make_usage_error("--duration requires --pattern zipf");
    }
    return run_benchmark(arguments, options);
  });
}

}  // namespace

void add_bench_commands(Command root) {
  const std::string checkpoint_example = "ldfs bench checkpoint /state --writers 256 --size 4GiB";
  Command bench =
      root.add_command("bench", "Measure a checkpoint or a restore", checkpoint_example);
  add_job_options(bench.add_command("checkpoint", "Write one shared file from many clients",
                                    checkpoint_example),
                  /*is_checkpoint=*/true);
  add_job_options(bench.add_command("restore", "Read a checkpoint back and compare every byte",
                                    "ldfs bench restore /state --readers 100 --size 4GiB"),
                  /*is_checkpoint=*/false);

  Command merge = bench.add_command("merge", "Combine the --json results of one job's hosts",
                                    "ldfs bench merge host-0.json host-1.json");
  auto& paths = merge.create_arguments<std::vector<std::string>>();
  merge.add_option("FILE", &paths, "One result for each --ranks range").set_required();
  auto& is_partial = merge.create_arguments<bool>();
  merge.add_flag("--partial", &is_partial, "Accept results that do not cover all ranks");
  merge.enable_json();
  merge.set_action(
      [&](const GlobalOptions& options) { return merge_results(paths, is_partial, options); });
}

}  // namespace ldfs::cli
