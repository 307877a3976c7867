#include "agent/preload_window.h"

#include <absl/cleanup/cleanup.h>
#include <linux/futex.h>

#include <atomic>
#include <cstring>
#include <utility>

namespace ldfs {

preload::WindowControl& PreloadWindow::get_control() const {
  return preload::get_window_control(slot_);
}

std::shared_ptr<CallStart> PreloadWindow::get_call_start(const AgentFile& file) {
  const uint64_t call_number = get_control().call_number;
  // A process may reuse a number for a file that has more groups.
  if (std::exchange(call_number_, call_number) != call_number || !call_start_ ||
      call_start_->find_group(file.get_layout().group_count - 1) == nullptr) {
    call_start_ = file.record_call_start();
    if (get_control().is_split_call != 0) call_start_->allow_overlaps();
  }
  return call_start_;
}

// The kernel clears the owner of a robust mutex before anyone can observe that the thread is dead.
// After a failure the call is lost, so its other pieces stop too.
bool PreloadWindow::is_caller_alive() const {
  const std::atomic_ref futex_word(get_control().owner_mutex.__data.__lock);
  return (futex_word.load() & FUTEX_TID_MASK) != 0 && state_.first_error.ok() &&
         (!is_waiting_caller_alive_ || is_waiting_caller_alive_());
}

bool PreloadWindow::should_reply() const {
  return state_.running.none() ||
         (state_.first_error.ok() && state_.finished.count() >= min_finished_count_);
}

Task<StatusOr<preload::WindowProgress>> PreloadWindow::advance(std::shared_ptr<AgentFile> file,
                                                               const preload::WindowStep& step,
                                                               LivenessCheck is_caller_alive) {
  if (is_waiting_caller_alive_) co_return make_error(EBUSY, "slot {} is in use", step.slot_index);
  is_waiting_caller_alive_ = std::move(is_caller_alive);
  min_finished_count_ = step.min_finished_count;
  bool is_call_running = false;
  const absl::Cleanup finish_request = [&] {
    is_waiting_caller_alive_ = nullptr;
    if (is_call_running) return;
    transfers_.cancel_all();
    state_ = {};
    get_control().written_end_offset = 0;
  };
  state_.first_error.Update(start_transfers(file, step));
  while (!should_reply()) co_await finished_condition_.wait();

  const FileLayout& layout = file->get_layout();
  const preload::WindowProgress progress{.finished = std::exchange(state_.finished, {}),
                                         .stripe_size = layout.stripe_size,
                                         .error_number = get_errno(state_.first_error)};
  if (const uint64_t end_offset = std::exchange(state_.written_end_offset, 0); end_offset > 0) {
    get_control().written_end_offset = std::max(get_control().written_end_offset, end_offset);
    co_await file->publish_end_offset(end_offset);
  }
  is_call_running = progress.error_number == 0;
  co_return progress;
}

Status PreloadWindow::start_transfers(const std::shared_ptr<AgentFile>& file,
                                      const preload::WindowStep& step) {
  for (size_t index = 0; index < preload::kMaxWindowTransfers && state_.first_error.ok(); ++index) {
    if (!step.started[index]) continue;
    preload::WindowTransfer transfer;
    std::memcpy(&transfer, &get_control().transfers[index], sizeof(transfer));
    if (state_.running[index] || transfer.position > preload::kWindowSize ||
        transfer.range_count > preload::kMaxTransferRanges - state_.running_range_count) {
      return make_error(EINVAL, "transfer {} is running, or exceeds the window", index);
    }
    StatusOr<PreloadList> list = parse_preload_list(
        std::span(slot_, preload::kWindowSize).subspan(transfer.position), transfer.range_count);
    LDFS_RETURN_IF_ERROR(list.status());
    state_.running.set(index);
    state_.running_range_count += transfer.range_count;
    transfers_.spawn(run_transfer(file, step.operation, index, *std::move(list)));
  }
  return OkStatus();
}

Task<> PreloadWindow::run_transfer(std::shared_ptr<AgentFile> file, preload::Operation operation,
                                   size_t index, PreloadList list) {
  const std::shared_ptr<CallStart> start =
      operation == preload::Operation::kWrite ? get_call_start(*file) : nullptr;
  const StatusOr<PreloadListResult> result =
      co_await run_preload_list(*file, operation, list,
                                {.is_caller_alive = [this] { return is_caller_alive(); },
                                 .is_bulk = true,
                                 .call_start = start.get()});
  state_.first_error.Update(result.status());
  if (result.ok()) {
    state_.written_end_offset = std::max(state_.written_end_offset, result->written_end_offset);
  }
  state_.running.reset(index);
  state_.running_range_count -= list.ranges.size();
  state_.finished.set(index);
  if (should_reply()) finished_condition_.notify_all();
}

}  // namespace ldfs
