#include "simulation/harness/history_recorder.h"

#include "common/log.h"
#include "simulator/simulator.h"

namespace ldfs {

Duration HistoryRecorder::take_timestamp() {
  return last_timestamp_ = std::max(events_.now(), last_timestamp_ + 1ns);
}

RecordedCall::RecordedCall(HistoryRecorder& recorder, check::Operation operation,
                           const Duration& total_pause_time)
    : recorder_(recorder),
      index_(recorder.history_.operations.size()),
      total_pause_time_(total_pause_time),
      initial_pause_time_(total_pause_time) {
  operation.start = recorder.take_timestamp();
  recorder.history_.operations.push_back(std::move(operation));
}

RecordedCall::~RecordedCall() {
  if (get_operation().end == check::kNever) get_operation().end = recorder_.take_timestamp();
}

void RecordedCall::finish(const Status& status) {
  check::Operation& operation = get_operation();
  operation.end = recorder_.take_timestamp();
  operation.error = get_errno(status);
  operation.elapsed = operation.end - operation.start - (total_pause_time_ - initial_pause_time_);
  if (Simulator::is_logging()) {
    log_info("call: {} {}", check::describe_operation(operation), get_message(status));
  }
}

}  // namespace ldfs
