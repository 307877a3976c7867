#include "capi/handles.h"
#include "capi/list_batches.h"
#include "client/data/pieces.h"

namespace ldfs::capi {
namespace {

// Runs the operations of one list, and keeps the error of the first that failed.
class ListRunner {
 public:
  ListRunner(ClientState& state, std::span<ldfs_io> list)
      : state_(state), list_(list), timeout_(state.timeout), job_([this] { return run_list(); }) {}

  SharedLoop::Job& get_job() { return job_; }
  const Status& get_status() const { return first_error_; }

 private:
  Clock& get_clock() const { return state_.event_loop->get_runtime().clock; }

  Task<> run_list() {
    CallStart start = state_.client.record_call_start();
    std::vector<size_t> valid_indexes;
    for (size_t index = 0; index < list_.size(); ++index) {
      if (const Status status = validate_operation(list_[index]); status.ok()) {
        valid_indexes.push_back(index);
      } else {
        record_result(index, status);
      }
    }
    const ListBatches batches(list_, valid_indexes);
    if (batches.size() > 1 && has_overlapping_writes(list_, valid_indexes)) start.allow_overlaps();
    is_bulk_ = batches.size() > kMaxLonePieces;
    const auto count_bytes = [&](size_t batch_index) {
      uint64_t byte_count = 0;
      for (const size_t index : batches.get_indexes(batch_index)) byte_count += list_[index].length;
      return byte_count;
    };
    const auto start_batch = [&](size_t index) {
      return run_batch(batches.get_indexes(index), start);
    };
    (co_await run_in_window(get_clock(), ClientOptions().call_window_bytes,
                            {batches.size(), count_bytes, start_batch}))
        .IgnoreError();
  }

  // Always succeeds, so that the remaining batches run.
  Task<Status> run_batch(std::span<const size_t> indexes, CallStart& start) {
    const ldfs_io& first = list_[indexes.front()];
    if (first.operation == LDFS_READ)
      state_.client.get_namespace().get_access_times().record_read(first.file->access_time_reader);
    // Otherwise an outage would cost one timeout for each window of the list.
    IoOptions options{
        .timeout = has_timed_out_ ? 0s : timeout_, .is_bulk = is_bulk_, .call_start = &start};
    if (indexes.size() == 1) {
      record_result(indexes.front(),
                    co_await first.file->lock_loss.run_call(
                        start_time_, options,
                        std::bind_front(&ListRunner::run_operation, this, std::cref(first))));
      co_return OkStatus();
    }
    std::vector<IoRange> ranges;
    ranges.reserve(indexes.size());
    for (const size_t index : indexes) {
      const ldfs_io& io = list_[index];
      ranges.push_back({io.offset, {static_cast<char*>(io.buffer), io.length}});
    }
    RangeErrors errors;
    options.range_errors = &errors;
    const StatusOr<uint64_t> end_offset = co_await first.file->lock_loss.run_call(
        start_time_, options,
        std::bind_front(&ListRunner::run_ranges, this, std::cref(first), std::span(ranges)));
    const auto get_result = [&](const IoRange& range) -> StatusOr<size_t> {
      LDFS_RETURN_IF_ERROR(end_offset.status());
      if (const Status error = errors.find_error(range); !error.ok()) {
        return add_context(
            error, fmt::format("cannot {} {} bytes at offset {} of {:?}",
                               first.operation == LDFS_WRITE ? "write" : "read", range.bytes.size(),
                               range.offset, first.file->file.path));
      }
      return range.count_bytes_below(*end_offset);
    };
    auto range = ranges.begin();
    for (const size_t index : indexes) record_result(index, get_result(*range++));
    co_return OkStatus();
  }

  void record_result(size_t index, const StatusOr<size_t>& size) {
    list_[index].result = size.ok() ? static_cast<ssize_t>(*size) : -get_errno(size.status());
    has_timed_out_ = has_timed_out_ || list_[index].result == -ETIMEDOUT;
    if (!size.ok() && index < first_error_index_) {
      first_error_index_ = index;
      first_error_ = add_context(size.status(), fmt::format("list[{}]", index));
    }
  }

  Status validate_operation(const ldfs_io& io) const {
    const auto file_state = get_state(io.file);
    LDFS_RETURN_IF_ERROR(file_state.status());
    if (file_state->get() != &state_) return make_error(EBADF, "file belongs to another client");
    if (!io.buffer && io.length > 0) return make_error(EINVAL, "buffer must not be NULL");
    if (io.operation == LDFS_WRITE && io.file->file.appends) {
      return make_error(EINVAL, "a list cannot write to a file that is open with O_APPEND");
    }
    if (io.operation == LDFS_READ || io.operation == LDFS_WRITE) return OkStatus();
    return make_error(EINVAL, "operation is {}, expected LDFS_READ or LDFS_WRITE", io.operation);
  }

  Task<StatusOr<size_t>> run_operation(const ldfs_io& io, const IoOptions& options) {
    char* const data = static_cast<char*>(io.buffer);
    if (io.operation == LDFS_READ) {
      co_return co_await state_.client.read(io.file->file, {data, io.length}, io.offset, options);
    }
    LDFS_CO_RETURN_IF_ERROR(co_await run_change(
        state_.client, *io.file,
        state_.client.write(io.file->file, {data, io.length}, io.offset, options)));
    co_return io.length;
  }

  // Applies the file and operation of `io` to `ranges`, with the result of Client::read_list().
  Task<StatusOr<uint64_t>> run_ranges(const ldfs_io& io, std::span<const IoRange> ranges,
                                      const IoOptions& options) {
    if (io.operation == LDFS_READ) {
      co_return co_await state_.client.read_list(io.file->file, ranges, options);
    }
    LDFS_CO_RETURN_IF_ERROR(co_await run_change(
        state_.client, *io.file, state_.client.write_list(io.file->file, ranges, options)));
    co_return kMaxFileSize;
  }

  ClientState& state_;
  std::span<ldfs_io> list_;
  Duration timeout_;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  bool is_bulk_ = false;
  bool has_timed_out_ = false;
  Status first_error_;
  size_t first_error_index_ = SIZE_MAX;
  SharedLoop::Job job_;
};

}  // namespace
}  // namespace ldfs::capi

struct ldfs_request : ldfs::capi::Handle {
  ldfs::capi::ListRunner runner;
};

namespace ldfs::capi {
extern "C" {

int ldfs_run_list(ldfs_client* client, ldfs_io* list, size_t count) {
  if (!list && count > 0) return report_null_argument("list");
  const auto state = get_state(client);
  if (!state.ok()) return report_status(state.status());
  ListRunner runner(**state, {list, count});
  (*state)->loop.run_job(runner.get_job());
  return report_status(runner.get_status());
}

int ldfs_submit(ldfs_client* client, ldfs_io* list, size_t count, ldfs_request** request) {
  if ((!list && count > 0) || !request) return report_null_argument("list and request");
  *request = nullptr;
  const auto state = get_state(client);
  if (!state.ok()) return report_status(state.status());
  std::unique_ptr<ldfs_request> started(new ldfs_request{{*state}, {**state, {list, count}}});
  const Status status = (*state)->loop.start_job(started->runner.get_job());
  if (status.ok()) *request = started.release();
  return report_status(status);
}

int ldfs_is_complete(ldfs_request* request) {
  const auto state = get_state(request);
  if (!state.ok()) return report_status(state.status());
  return (*state)->loop.is_complete(request->runner.get_job()) ? 1 : 0;
}

int ldfs_wait(ldfs_request* request) {
  // In a child, the job's condition variable may have a waiter that does not exist.
  const std::unique_ptr<ldfs_request> owner(request && request->is_inherited() ? nullptr : request);
  const auto state = get_state(request);
  if (!state.ok()) return report_status(state.status());
  (*state)->loop.wait_for_job(request->runner.get_job());
  return report_status(request->runner.get_status());
}

}  // extern "C"
}  // namespace ldfs::capi
