#include "runtime/thread_scaler.h"

namespace ldfs {
namespace {

constexpr Duration kMergeInterval = 200ms;
constexpr Duration kSplitInterval = 40ms;
// Below this total load, a busy thread means that a job has started, and not a larger batch.
constexpr double kIdleLoad = 0.1;
constexpr Duration kIdleSplitInterval = 2ms;

// The work that joins a busier thread gets about a fifth cheaper.
double estimate_merged_load(double left, double right) {
  return std::max(left, right) + (0.8 * std::min(left, right));
}

}  // namespace

ThreadScaler::LoadMeter::LoadMeter(ThreadedLoopGroup& group, TimePoint now)
    : group_(group), start_time_(now), busy_times_(group.size()) {}

std::vector<double> ThreadScaler::LoadMeter::take_loads(TimePoint now) {
  const std::chrono::duration<double> elapsed_time = now - std::exchange(start_time_, now);
  std::vector<double> loads(group_.size());
  for (size_t index = 0; index < loads.size(); ++index) {
    const Duration busy_time = group_.get_loop(index).get_busy_time();
    loads[index] = (busy_time - std::exchange(busy_times_[index], busy_time)) / elapsed_time;
  }
  return loads;
}

ThreadScaler::ThreadScaler(ThreadedLoopGroup& group, Thresholds thresholds)
    : group_(group),
      thresholds_(thresholds),
      clock_(group.get_runtime(0).clock),
      split_meter_(group, clock_.now()),
      merge_meter_(group, clock_.now()),
      check_(clock_, [this] { check_loads(); }),
      timer_(clock_) {
  // While the main thread runs all loops, this replaces the timer, so an idle process has none.
  group_.set_main_thread_observer([this] {
    if (split_meter_.get_elapsed_time(clock_.now()) >= get_split_interval()) check_.schedule();
  });
  timer_.start(kMergeInterval, [this] { check_loads(); });
}

ThreadScaler::~ThreadScaler() { group_.set_main_thread_observer(nullptr); }

Duration ThreadScaler::get_split_interval() const {
  return is_idle_ ? kIdleSplitInterval : kSplitInterval;
}

void ThreadScaler::check_loads() {
  const TimePoint now = clock_.now();
  if (split_meter_.get_elapsed_time(now) >= get_split_interval()) split_threads(now);
  if (merge_meter_.get_elapsed_time(now) >= kMergeInterval) merge_threads(now);
  if (group_.get_loop_count(0) == group_.size()) {
    timer_.cancel();
  } else {
    timer_.start(kSplitInterval, [this] { check_loads(); });
  }
}

void ThreadScaler::split_threads(TimePoint now) {
  const std::vector<double> loads = split_meter_.take_loads(now);
  for (size_t index = 0; index < loads.size(); ++index) {
    if (group_.get_loop_count(index) <= 1 || loads[index] < thresholds_.split_load) continue;
    group_.split_thread(index);
    merge_meter_.take_loads(now);
    is_idle_ = false;
  }
}

// Each thread joins the first one that has enough idle time for it.
void ThreadScaler::merge_threads(TimePoint now) {
  std::vector<double> loads = merge_meter_.take_loads(now);
  for (size_t source = 1; source < loads.size(); ++source) {
    if (group_.get_loop_count(source) == 0) continue;
    for (size_t target = 0; target < source; ++target) {
      const double merged_load = estimate_merged_load(loads[target], loads[source]);
      if (group_.get_loop_count(target) == 0 || merged_load > thresholds_.max_merged_load) continue;
      group_.merge_thread(source, target);
      loads[target] = merged_load;
      break;
    }
  }
  is_idle_ = group_.get_loop_count(0) == group_.size() && loads[0] < kIdleLoad;
}

}  // namespace ldfs
