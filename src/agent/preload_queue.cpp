#include "agent/preload_queue.h"

#include <absl/cleanup/cleanup.h>

#include <cstring>
#include <span>
#include <utility>

namespace ldfs {

using preload::CallKind;
using preload::Operation;

bool PreloadQueue::is_plain_call(const preload::QueueStep& step) {
  return step.kind == CallKind::kSingle && step.starts_call != 0 && step.is_append == 0 &&
         step.submitted == preload::TransferSet(1);
}

bool PreloadQueue::is_caller_alive(CallKind kind) const {
  return liveness_.is_alive() && (kind != CallKind::kConcurrent || get_control().has_owner());
}

void PreloadQueue::record_status(const Status& status) {
  if (status.ok()) return;
  state_.first_error.Update(status);
  liveness_.set_failed(true);
}

bool PreloadQueue::should_reply() const {
  return state_.running.none() ||
         (state_.first_error.ok() && state_.completed.count() >= min_completion_count_);
}

Task<StatusOr<preload::QueueProgress>> PreloadQueue::run_step(std::shared_ptr<AgentFile> file,
                                                              const preload::QueueStep& step,
                                                              LivenessCheck is_caller_alive,
                                                              EarlyReply* early_reply) {
  if (liveness_.has_waiting_caller() || (step.starts_call != 0 && state_.running.any()))
    co_return make_error(EBUSY, "slot {} is in use", step.slot_index);
  liveness_.set_waiting_caller(std::move(is_caller_alive));
  // Only a concurrent call shows between two steps that its caller is alive.
  min_completion_count_ = step.kind == CallKind::kConcurrent ? step.min_completion_count : SIZE_MAX;
  bool is_call_running = false;
  const absl::Cleanup finish_step = [&] {
    if (!is_call_running) {
      transfers_.cancel_all();
      state_ = {};
      liveness_.set_failed(false);
    }
    liveness_.set_waiting_caller(nullptr);
  };
  const FileLayout& layout = file->get_layout();
  // A store would take the cache line from the process.
  if (get_control().layout.inode != layout.inode)
    get_control().layout = {layout.inode, layout.stripe_size, layout.group_count};
  std::optional<Transfer> plain_transfer;
  record_status(start_transfers(*file, step, [&](Transfer transfer) {
    if (is_plain_call(step)) {
      plain_transfer = std::move(transfer);
    } else {
      transfers_.spawn(run_transfer(file, std::move(transfer)));
    }
  }));
  if (step.is_last_submission != 0) file->finish_submissions(step.operation == Operation::kWrite);
  if (plain_transfer) {
    plain_transfer->early_reply = early_reply;
    co_await run_transfer(file, *std::move(plain_transfer));
  }
  while (!should_reply()) co_await reply_signal_.emplace(clock_);

  const preload::QueueProgress progress{.completed = std::exchange(state_.completed, {}),
                                        .error_number = get_errno(state_.first_error)};
  if (const uint64_t end_offset = std::exchange(state_.written_end_offset, 0); end_offset > 0)
    co_await file->publish_end_offset(end_offset);
  is_call_running = progress.error_number == 0;
  co_return progress;
}

Status PreloadQueue::start_transfers(AgentFile& file, const preload::QueueStep& step,
                                     absl::FunctionRef<void(Transfer)> start_transfer) {
  const bool is_write = step.operation == Operation::kWrite;
  const bool is_append = is_write && step.is_append != 0;
  if (step.starts_call != 0) {
    const bool is_split = is_write && !is_append && step.kind != CallKind::kSingle;
    state_.split_call =
        is_split ? file.record_call_start(/*may_overlap=*/step.kind == CallKind::kSequential)
                 : nullptr;
    call_inode_ = step.inode;
  }
  // The start has the groups of that file.
  if (step.submitted.any() && step.inode != call_inode_)
    return make_error(EINVAL, "the call has not started on inode {}", step.inode);
  preload::TransferSet remaining = step.submitted;
  for (size_t index = 0; remaining.any() && state_.first_error.ok(); ++index) {
    if (!remaining[index]) continue;
    remaining.reset(index);
    StatusOr<std::vector<IoRange>> ranges = parse_submission(index);
    LDFS_RETURN_IF_ERROR(ranges.status());
    state_.running.set(index);
    state_.running_range_count += ranges->size();
    start_transfer({index, step.operation, step.kind, is_append, *std::move(ranges)});
  }
  return OkStatus();
}

// The process can change its memory at any time, so each field is read from it once.
StatusOr<std::vector<IoRange>> PreloadQueue::parse_submission(size_t index) const {
  preload::Submission submission;
  std::memcpy(&submission, &get_control().submissions[index], sizeof(submission));
  const size_t table_size = size_t{submission.range_count} * sizeof(preload::QueuedRange);
  if (state_.running[index] || submission.range_count == 0 ||
      submission.range_count > preload::kMaxQueuedRanges - state_.running_range_count ||
      submission.position + table_size > preload::kQueueCapacity) {
    return make_error(EINVAL, "transfer {} is running or empty, or exceeds the queue", index);
  }
  const char* const table = slot_ + submission.position;
  std::span memory =
      std::span(slot_, preload::kQueueCapacity).subspan(submission.position + table_size);
  std::vector<IoRange> ranges;
  ranges.reserve(submission.range_count);
  for (size_t position = 0; position < table_size; position += sizeof(preload::QueuedRange)) {
    preload::QueuedRange range;
    std::memcpy(&range, table + position, sizeof(range));
    if (range.length == 0 || range.length > memory.size())
      return make_error(EINVAL, "range {} is empty, or exceeds the queue", ranges.size());
    ranges.push_back({range.offset, memory.first(range.length)});
    if (submission.has_checksums != 0) ranges.back().checksum = range.checksum;
    memory = memory.subspan(range.length);
  }
  return ranges;
}

Task<> PreloadQueue::run_transfer(std::shared_ptr<AgentFile> file, Transfer transfer) {
  IoOptions options{
      .is_caller_alive = [this, kind = transfer.kind] { return is_caller_alive(kind); },
      .is_bulk = transfer.kind == CallKind::kConcurrent};
  if (transfer.operation == Operation::kWrite) {
    record_status(co_await write_ranges(*file, transfer, std::move(options)));
  } else {
    uint64_t& shared_end_offset = get_control().read_end_offsets[transfer.index];
    // An early reply needs this value. A store would take the cache line from the process.
    if (shared_end_offset != kMaxFileSize) shared_end_offset = kMaxFileSize;
    const auto end_offset =
        co_await file->read_list(transfer.ranges, std::move(options), transfer.early_reply);
    record_status(end_offset.status());
    if (end_offset.value_or(0) != kMaxFileSize) shared_end_offset = end_offset.value_or(0);
  }
  state_.running.reset(transfer.index);
  state_.running_range_count -= transfer.ranges.size();
  state_.completed.set(transfer.index);
  if (reply_signal_ && should_reply()) reply_signal_->set_value(true);
}

Task<Status> PreloadQueue::write_ranges(AgentFile& file, const Transfer& transfer,
                                        IoOptions options) {
  uint64_t end_offset = 0;
  if (transfer.is_append) {
    const std::span<char> last_bytes = transfer.ranges.back().bytes;
    const std::string_view data(transfer.ranges.front().bytes.data(),
                                last_bytes.data() + last_bytes.size());
    const StatusOr<uint64_t> result =
        co_await file.append(data, std::move(options.is_caller_alive));
    LDFS_CO_RETURN_IF_ERROR(result.status());
    get_control().appended_end_offset = end_offset = *result;
  } else {
    LDFS_CO_RETURN_IF_ERROR(co_await file.write_list(
        transfer.ranges, std::move(options), state_.split_call.get(), transfer.early_reply));
    for (const IoRange& range : transfer.ranges)
      end_offset = std::max(end_offset, range.get_range().end);
  }
  state_.written_end_offset = std::max(state_.written_end_offset, end_offset);
  co_return OkStatus();
}

}  // namespace ldfs
