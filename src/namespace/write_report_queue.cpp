#include "namespace/write_report_queue.h"

#include <utility>
#include <vector>

#include "common/log.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

// Most small files are closed within this time, and their reports then change nothing.
constexpr Duration kRoundDelay = 1s;
constexpr size_t kFilesPerBatch = 256;

}  // namespace

Task<Status> WriteReportQueue::add_report(ReportWritesRequest request) {
  if (!request.timing) co_return make_error(EINVAL, "a report of writes needs a timing");
  if (!next_round_) next_round_ = std::make_shared<Round>(clock_);
  const std::shared_ptr<Round> round = next_round_;
  for (const ReportedWrite& write : std::exchange(request.writes, {})) {
    LastWrite last{.open_change_time = write.open_change_time,
                   .known_update_time = write.known_update_time,
                   .restored_wall_time = write.restored_wall_time,
                   .writer = write.writer};
    if (write.order_age)
      last.min_order_time = compute_min_event_time(*request.timing, *write.order_age);
    if (write.commit_age)
      last.max_commit_time = compute_max_event_time(*request.timing, *write.commit_age);
    round->writes[write.inode].merge_write(last);
  }
  if (tasks_.empty()) tasks_.spawn(run_rounds());
  while (!round->status) co_await round->finished.wait();
  co_return *round->status;
}

Task<> WriteReportQueue::run_rounds() {
  while (next_round_) {
    co_await sleep_for(clock_, kRoundDelay);
    const std::shared_ptr<Round> round = std::exchange(next_round_, nullptr);
    round->status = co_await apply_round(*round);
    round->finished.notify_all();
  }
}

Task<Status> WriteReportQueue::apply_round(const Round& round) {
  for (auto position = round.writes.begin(); position != round.writes.end();) {
    const TimePoint start_time = clock_.now();
    std::vector<Task<Status>> updates;
    for (; position != round.writes.end() && updates.size() < kFilesPerBatch; ++position)
      updates.push_back(apply_write_(position->first, position->second));
    for (const Status& status : co_await wait_for_all(clock_, std::move(updates))) {
      if (get_outcome(status) != RequestOutcome::kFinal) co_return status;
      if (!status.ok() && get_errno(status) != ENOENT)
        log_warning("cannot update a modification time: {}", get_message(status));
    }
    // The clients' requests have the store to themselves for half of the time.
    if (position != round.writes.end()) co_await sleep_for(clock_, clock_.now() - start_time);
  }
  co_return OkStatus();
}

}  // namespace ldfs
