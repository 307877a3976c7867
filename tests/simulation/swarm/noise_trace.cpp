#include "simulation/swarm/noise_trace.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

#include "common/local_file.h"

namespace ldfs {
namespace {

constexpr size_t kGeneratedSecondCount = 600;
constexpr uint32_t kSlowServerInterval = 8;

// Fitted to the rates of virtual servers with 4 cores. Their iowait includes ordinary disk writes.
NoiseSample convert_to_sample(double stolen_percent, double iowait_percent) {
  return {.speed_fraction = std::pow(std::max(1 - (stolen_percent / 85), 0.05), 1.1),
          .disk_stall_fraction = std::clamp((iowait_percent - 10) / 35, 0.0, 1.0)};
}

double draw_fraction(SeededRandom& random, uint64_t min_percent, uint64_t max_percent) {
  return static_cast<double>(min_percent + random.draw_below(max_percent - min_percent + 1)) / 100;
}

}  // namespace

StatusOr<NoiseTrace> read_noise_trace(const std::filesystem::path& path, uint32_t server_count,
                                      SeededRandom& random) {
  const StatusOr<std::string> text = read_local_file(path);
  LDFS_RETURN_IF_ERROR(text.status());
  const std::vector<std::string> rows =
      absl::StrSplit(*text, absl::ByAnyChar("\r\n"), absl::SkipEmpty());
  NoiseTrace recorded;
  for (size_t index = 1; index < rows.size(); ++index) {
    const std::vector<std::string> fields = absl::StrSplit(rows[index], ',');
    size_t server = 0;
    size_t second = 0;
    double stolen_percent = 0;
    double iowait_percent = 0;
    if (fields.size() < 4 || !absl::SimpleAtoi(fields[0], &server) ||
        !absl::SimpleAtoi(fields[1], &second) || !absl::SimpleAtod(fields[2], &stolen_percent) ||
        !absl::SimpleAtod(fields[3], &iowait_percent)) {
      return make_error(EINVAL, "{}: row {} does not begin with 4 numbers", path.string(),
                        index + 1);
    }
    if (second == 0) recorded.emplace_back();
    if (recorded.empty() || server != recorded.size() - 1 || second != recorded.back().size()) {
      return make_error(EINVAL, "{}: row {} with server {} and second {} is out of order",
                        path.string(), index + 1, server, second);
    }
    recorded.back().push_back(convert_to_sample(stolen_percent, iowait_percent));
  }
  if (recorded.empty()) return make_error(EINVAL, "{} has no samples", path.string());
  for (size_t count = recorded.size(); count > 1; --count) {
    std::swap(recorded[count - 1], recorded[random.draw_below(count)]);
  }
  NoiseTrace trace(server_count);
  for (size_t index = 0; index < server_count; ++index) {
    trace[index] = recorded[index % recorded.size()];
  }
  return trace;
}

NoiseTrace generate_noise_trace(uint32_t server_count, double slowdowns_per_second,
                                SeededRandom& random) {
  const double probability = slowdowns_per_second / server_count;
  NoiseTrace trace(server_count);
  for (uint32_t index = 0; index < server_count; ++index) {
    const double usual_speed = index % kSlowServerInterval == kSlowServerInterval - 1
                                   ? draw_fraction(random, 25, 45)
                                   : draw_fraction(random, 60, 100);
    double slowdown_speed = 0;
    size_t slowdown_end = 0;
    size_t disk_stall_end = 0;
    for (size_t second = 0; second < kGeneratedSecondCount; ++second) {
      if (random.draw_bool(probability)) {
        slowdown_speed = draw_fraction(random, 15, 35);
        slowdown_end = second + 5 + random.draw_below(26);
      }
      if (random.draw_bool(probability)) disk_stall_end = second + 1 + random.draw_below(5);
      const double speed = second < slowdown_end ? slowdown_speed : usual_speed;
      trace[index].push_back(
          {.speed_fraction = speed * draw_fraction(random, 85, 100),
           .disk_stall_fraction =
               second < disk_stall_end ? std::min(draw_fraction(random, 50, 150), 1.0) : 0});
    }
  }
  return trace;
}

}  // namespace ldfs
