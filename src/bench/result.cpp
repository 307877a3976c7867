#include "bench/result.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "common/units.h"

namespace ldfs::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Result, job, rank_count, start_unix_ns, end_unix_ns, bytes,
                                   compared_records, wrong_bytes, errors, first_error,
                                   max_latency_ns, latency_histogram_ns, records_by_rank,
                                   bytes_by_unix_second)

namespace {

struct Summary {
  double seconds = 0;
  double mib_per_second = 0;
  double mid_run_mib_per_second = 0;
  double records_per_second = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double max_ms = 0;
  uint64_t records = 0;
  uint64_t min_rank_records = UINT64_MAX;
  uint64_t max_rank_records = 0;
};

double compute_percentile_ms(const Result& result, uint64_t percentage) {
  uint64_t call_count = 0;
  for (const auto& [upper_bound, count] : result.latency_histogram_ns) call_count += count;
  uint64_t latency_ns = 0;
  uint64_t cumulative_count = 0;
  for (const auto& [upper_bound, count] : result.latency_histogram_ns) {
    latency_ns = std::min(upper_bound, result.max_latency_ns);
    cumulative_count += count;
    if (cumulative_count * 100 >= call_count * percentage) break;
  }
  return static_cast<double>(latency_ns) / 1e6;
}

// Returns the part of `unix_second` that lies in the run, in seconds from the run's start.
Interval<double> clip_second(const Result& result, uint64_t unix_second) {
  const auto clip_time = [&](uint64_t second) {
    const uint64_t time_ns =
        std::clamp(second * kSecondNs, result.start_unix_ns, result.end_unix_ns);
    return static_cast<double>(time_ns - result.start_unix_ns) / kSecondNs;
  };
  return {clip_time(unix_second), clip_time(unix_second + 1)};
}

// Returns the seconds from the start until `fraction` of the bytes were done.
double compute_time_of_fraction(const Result& result, double fraction) {
  double remaining_size = fraction * static_cast<double>(result.bytes);
  for (const auto& [second, size] : result.bytes_by_unix_second) {
    if (remaining_size <= static_cast<double>(size)) {
      const Interval<double> period = clip_second(result, second);
      return std::lerp(period.begin, period.end, remaining_size / static_cast<double>(size));
    }
    remaining_size -= static_cast<double>(size);
  }
  return 0;
}

// Has an element for each second of the clock that the run touches.
std::vector<int64_t> compute_rate_series(const Result& result) {
  std::vector<int64_t> rates;
  for (uint64_t second = result.start_unix_ns / kSecondNs;
       result.end_unix_ns > result.start_unix_ns && second * kSecondNs < result.end_unix_ns &&
       rates.size() < kMaxSeriesLength;
       ++second) {
    const auto entry = result.bytes_by_unix_second.find(second);
    const uint64_t size = entry == result.bytes_by_unix_second.end() ? 0 : entry->second;
    const Interval<double> period = clip_second(result, second);
    rates.push_back(std::llround(static_cast<double>(size) / kMiB / (period.end - period.begin)));
  }
  return rates;
}

Summary summarize_result(const Result& result) {
  Summary summary;
  for (const auto& [rank, count] : result.records_by_rank) {
    summary.records += count;
    summary.min_rank_records = std::min(summary.min_rank_records, count);
    summary.max_rank_records = std::max(summary.max_rank_records, count);
  }
  summary.min_rank_records = std::min(summary.min_rank_records, summary.max_rank_records);
  if (result.end_unix_ns > result.start_unix_ns) {
    summary.seconds = static_cast<double>(result.end_unix_ns - result.start_unix_ns) / 1e9;
    summary.mib_per_second = static_cast<double>(result.bytes) / kMiB / summary.seconds;
    summary.records_per_second = static_cast<double>(summary.records) / summary.seconds;
    const double mid_run_seconds =
        compute_time_of_fraction(result, 0.75) - compute_time_of_fraction(result, 0.25);
    if (mid_run_seconds > 0) {
      summary.mid_run_mib_per_second =
          static_cast<double>(result.bytes) / 2 / kMiB / mid_run_seconds;
    }
  }
  summary.p50_ms = compute_percentile_ms(result, 50);
  summary.p99_ms = compute_percentile_ms(result, 99);
  summary.max_ms = compute_percentile_ms(result, 100);
  return summary;
}

}  // namespace

Status merge_result(Result& total, const Result& part) {
  if (total.job != part.job) {
    return make_error(EINVAL, "the result is of job {:?}, expected {:?}", part.job, total.job);
  }
  for (const auto& entry : part.records_by_rank) {
    if (!total.records_by_rank.insert(entry).second) {
      return make_error(EINVAL, "rank {} is in more than one result", entry.first);
    }
  }
  for (const auto& [upper_bound, count] : part.latency_histogram_ns) {
    total.latency_histogram_ns[upper_bound] += count;
  }
  for (const auto& [second, size] : part.bytes_by_unix_second) {
    total.bytes_by_unix_second[second] += size;
  }
  total.start_unix_ns = std::min(total.start_unix_ns, part.start_unix_ns);
  total.last_open_unix_ns = std::max(total.last_open_unix_ns, part.last_open_unix_ns);
  total.last_call_unix_ns = std::max(total.last_call_unix_ns, part.last_call_unix_ns);
  total.end_unix_ns = std::max(total.end_unix_ns, part.end_unix_ns);
  total.max_latency_ns = std::max(total.max_latency_ns, part.max_latency_ns);
  total.bytes += part.bytes;
  total.compared_records += part.compared_records;
  total.wrong_bytes += part.wrong_bytes;
  total.allocation_cpu_ns += part.allocation_cpu_ns;
  total.errors += part.errors;
  if (total.first_error.empty()) total.first_error = part.first_error;
  return OkStatus();
}

Status check_result(const Result& result) {
  if (result.errors == 0 && result.wrong_bytes == 0) return OkStatus();
  return make_error(EIO, "{} errors and {} wrong bytes; the first: {}", result.errors,
                    result.wrong_bytes, result.first_error);
}

std::string format_result_text(const Result& result) {
  const Summary summary = summarize_result(result);
  std::string text = fmt::format(
      "{}\n"
      "  time         {:.3f} s for {}\n"
      "  throughput   {:.1f} MiB/s, {:.0f} records/s\n"
      "  latency      p50 {:.2f} ms, p99 {:.2f} ms, max {:.2f} ms\n"
      "  records      {}, from {} to {} per rank\n",
      result.job, summary.seconds, format_size(result.bytes), summary.mib_per_second,
      summary.records_per_second, summary.p50_ms, summary.p99_ms, summary.max_ms, summary.records,
      summary.min_rank_records, summary.max_rank_records);
  if (result.compared_records > 0) {
    text += fmt::format("  wrong bytes  {} in {} records read\n", result.wrong_bytes,
                        result.compared_records);
  }
  return text + fmt::format("  errors       {}", result.errors);
}

std::string format_result_json(const Result& result) {
  const Summary summary = summarize_result(result);
  nlohmann::ordered_json object{{"seconds", summary.seconds},
                                {"mib_per_second", summary.mib_per_second},
                                {"mid_run_mib_per_second", summary.mid_run_mib_per_second},
                                {"mib_per_second_series", compute_rate_series(result)},
                                {"records_per_second", summary.records_per_second},
                                {"p50_ms", summary.p50_ms},
                                {"p99_ms", summary.p99_ms},
                                {"max_ms", summary.max_ms},
                                {"records", summary.records},
                                {"min_rank_records", summary.min_rank_records},
                                {"max_rank_records", summary.max_rank_records},
                                {"last_open_unix_ns", result.last_open_unix_ns},
                                {"last_call_unix_ns", result.last_call_unix_ns},
                                {"allocation_cpu_ns", result.allocation_cpu_ns}};
  object.update(nlohmann::json(result));
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

StatusOr<Result> parse_result_json(const std::string& text) {
  try {
    const nlohmann::json object = nlohmann::json::parse(text);
    auto result = object.get<Result>();
    // Release 0.4.0 lacks these fields.
    result.last_open_unix_ns = object.value("last_open_unix_ns", uint64_t{0});
    result.last_call_unix_ns = object.value("last_call_unix_ns", uint64_t{0});
    result.allocation_cpu_ns = object.value("allocation_cpu_ns", uint64_t{0});
    return result;
  } catch (const nlohmann::json::exception& error) {
    return make_error(EINVAL, "not the --json output of a benchmark: {}", error.what());
  }
}

}  // namespace ldfs::bench
