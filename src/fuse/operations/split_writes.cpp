#include "fuse/operations/split_writes.h"

#include <algorithm>
#include <memory>
#include <span>
#include <utility>

#include "preload/kernel_io.h"

namespace ldfs {
namespace {

// The kernel sends a call's requests one at a time. The pieces of this many bytes run in parallel.
constexpr uint64_t kWriteAheadLength = 8 * kMiB;
// The caller's memory is read this much further, so that no request waits for such a read.
constexpr uint64_t kPrefetchLength = 2 * kMiB;
constexpr uint64_t kMinPartLength = kMiB;
// A request of a write() has 256 pages unless it is the last, and the next one follows at once.
constexpr uint64_t kMinFullRequestLength = (255 * preload::kPageSize) + 1;
constexpr Duration kMaxRequestInterval = 1s;

uint64_t round_down_to_stripe(const OpenFile& file, uint64_t offset) {
  return offset - offset % file.get_capability().layout.stripe_size;
}

// Returns the range of `call` if it has other requests than that for `range`, or else an empty one.
ByteRange find_split_range(pid_t thread_id, const std::optional<CallerWrite>& call, InodeId inode,
                           ByteRange range) {
  if (!call || call->count_bytes() <= range.size()) return {};
  const std::optional<uint64_t> offset =
      call->uses_file_offset ? read_file_offset(thread_id, call->descriptor, inode) : call->offset;
  if (!offset) return {};
  const uint64_t end = *offset + find_call_length(thread_id, *call, *offset).value_or(0);
  return *offset <= range.begin && range.end <= end ? ByteRange{*offset, end} : ByteRange{};
}

LivenessCheck make_liveness_check(FuseRequest& request) {
  return [&request] { return request.is_caller_alive(); };
}

// Returns the end of the part of `call_range` from `offset` on. A call of up to one stripe is one
// part, whose pieces the client orders.
uint64_t find_part_end(const OpenFile& file, ByteRange call_range, uint64_t offset) {
  const uint64_t end = offset + std::max<uint64_t>(kMinPartLength, file.get_layout().stripe_size);
  return call_range.end <= end ? call_range.end : round_down_to_stripe(file, end);
}

// Starts to read the unsubmitted parts of `split` up to `end` or beyond from the caller's memory.
void start_part_reads(FileSystem& file_system, pid_t thread_id, const OpenFile& file,
                      SplitWrite& split, uint64_t end) {
  const ByteRange call_range = split.call_range;
  uint64_t offset =
      split.next_parts.empty() ? split.stream->get_submitted_end() : split.next_parts.back().end;
  while (offset < std::min(end, call_range.end)) {
    const uint64_t part_end = find_part_end(file, call_range, offset);
    split.next_parts.push_back({part_end, Future<Buffer>(file_system.get_clock())});
    const ByteRange range{offset - call_range.begin, part_end - call_range.begin};
    file_system.spawn_operation(
        forward_result(file_system.get_callers().read_data(thread_id, split.vectors, range),
                       split.next_parts.back().bytes));
    offset = part_end;
  }
}

// Submits the bytes of `split` up to `end` or beyond, from the caller's memory. Stops where that is
// unreadable, or differs from the request's `data`.
Task<> submit_callers_bytes(FileSystem& file_system, pid_t thread_id, const OpenFile& file,
                            SplitWrite& split, IoRange data, uint64_t end) {
  WriteStream& stream = *split.stream;
  // Only a later request uses the bytes past `end`. It shows that the call has lasted during their
  // read.
  start_part_reads(file_system, thread_id, file, split,
                   end + (stream.can_run_between_requests() ? kPrefetchLength : 0));
  while (stream.get_submitted_end() < std::min(end, split.call_range.end)) {
    const SplitWrite::PartRead part = std::move(split.next_parts.front());
    split.next_parts.pop_front();
    Buffer bytes = co_await part.bytes;
    const std::span<char> known_bytes =
        data.bytes.subspan(data.count_bytes_below(stream.get_submitted_end()));
    const std::string_view prefix(known_bytes.data(), std::min(known_bytes.size(), bytes.size()));
    if (bytes.size() != part.end - stream.get_submitted_end() ||
        !bytes.view().starts_with(prefix)) {
      split.next_parts.clear();
      co_return;
    }
    stream.submit_part(std::move(bytes), split.call_range.size() > file.get_layout().stripe_size);
  }
}

// Returns the call that has sent the request for `data` at `offset`, unless it has no other.
Task<std::optional<SplitWrite>> find_split_write(FileSystem& file_system, pid_t thread_id,
                                                 OpenFile& file, uint64_t offset, Buffer data,
                                                 std::optional<CallerWrite> call,
                                                 LivenessCheck is_call_running) {
  std::optional<SplitWrite> split = file.take_split_write(thread_id);
  const bool may_continue = split && split->next_offset == offset &&
                            file_system.get_clock().now() < split->continuation_deadline &&
                            split->stream->matches_submitted_bytes(offset, data.view());
  if (may_continue && split->stream->is_call_known_to_run()) co_return split;
  if (!call && (split || data.size() >= preload::kMinRequestPages))
    call = co_await file_system.get_callers().read_write_call(thread_id, offset);
  const ByteRange call_range =
      find_split_range(thread_id, call, file.get_layout().inode, {offset, offset + data.size()});
  if (may_continue && !split->stream->can_run_between_requests() && !call_range.empty() &&
      call_range.begin < offset) {
    co_return SplitWrite{std::move(split->stream), offset, call->vectors, call_range};
  }
  std::optional<uint64_t> call_number;
  const bool may_be_split = data.size() > (preload::kMinRequestPages - 1) * preload::kPageSize;
  if (!call && (may_be_split || (may_continue && split->call_number)))
    call_number = co_await file_system.get_callers().count_finished_writes(thread_id);
  if (may_continue && call_number && call_number == split->call_number &&
      (split->is_synchronous ||
       !co_await file_system.get_callers().may_write_asynchronously(thread_id))) {
    split->is_synchronous = true;
    co_return split;
  }
  // Those parts must not replace this request's bytes. They have no acknowledged byte.
  if (split) (co_await split->stream->wait_until_durable(kMaxFileSize)).IgnoreError();
  if (call_number && may_be_split) {
    SplitWrite new_split{
        .stream = std::make_unique<WriteStream>(file_system.get_clock(), file, offset, nullptr),
        .call_range = {offset, offset},
        .call_number = call_number};
    new_split.may_be_splice = co_await file_system.get_callers().may_splice(thread_id);
    co_return new_split;
  }
  if (!call || call_range.empty()) co_return std::nullopt;
  co_return SplitWrite{std::make_unique<WriteStream>(file_system.get_clock(), file, offset,
                                                     std::move(is_call_running)),
                       offset, call->vectors, call_range};
}

// Submits the pending bytes of `call` below `end`.
void submit_pending_bytes(AnnouncedWrite& call, uint64_t end) {
  WriteStream& stream = *call.split.stream;
  if (end <= stream.get_submitted_end()) return;
  Buffer part = Buffer::allocate(end - stream.get_submitted_end());
  for (size_t position = 0; Buffer & bytes : call.pending_bytes) {
    const size_t count = bytes.view().copy(part.data() + position, part.size() - position);
    bytes = bytes.slice(count, bytes.size() - count);
    position += count;
  }
  std::erase_if(call.pending_bytes, [](const Buffer& bytes) { return bytes.empty(); });
  const bool is_bulk = part.size() < call.announcement.length;
  stream.submit_part(std::move(part), is_bulk);
}

// Whether the request for `data` at `offset` is the next one of `call`. A signal handler can write
// between the announcement and the call, and after a call that the kernel has ended early.
bool is_next_request(const AnnouncedWrite& call, uint64_t offset, std::string_view data) {
  if (data.size() > call.remaining_length || call.has_ended()) return false;
  if (call.split.stream) return offset == call.split.next_offset;
  const preload::WriteAnnouncement& announcement = call.announcement;
  const size_t prefix_length = std::min<size_t>(announcement.prefix.size(), announcement.length);
  return data.size() >= announcement.min_request_length &&
         data.starts_with(std::string_view(announcement.prefix.data(), prefix_length));
}

// Waits until all bytes of `call` that the kernel has counted are durable. Only a call whose thread
// has died may end without that.
Task<Status> store_counted_bytes(FuseRequest& request, AnnouncedWrite& call) {
  WriteStream* const stream = call.split.stream.get();
  if (!stream || call.has_ended()) co_return OkStatus();
  stream->set_waiting_caller(make_liveness_check(request));
  submit_pending_bytes(call, call.split.next_offset);
  LDFS_CHECK(call.pending_bytes.empty());
  co_return co_await stream->wait_until_durable(call.split.next_offset);
}

std::optional<AnnouncedWrite> extract_announced_write(OpenFile& file, pid_t thread_id) {
  const auto entry = file.get_announced_writes().extract(thread_id);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

}  // namespace

std::optional<uint64_t> find_call_length(pid_t thread_id, const CallerWrite& call,
                                         uint64_t offset) {
  const std::optional<uint64_t> size_limit = read_file_size_limit(thread_id);
  if (!size_limit) return std::nullopt;
  return std::min<uint64_t>(
      {call.count_bytes(), preload::kMaxCallLength, *size_limit - std::min(*size_limit, offset)});
}

Task<Buffer> complete_data(FileSystem& file_system, pid_t thread_id, const CallerWrite& call,
                           Buffer data, ByteRange range) {
  if (range.size() <= data.size()) co_return data;
  const Buffer bytes = co_await file_system.get_callers().read_data(thread_id, call.vectors, range);
  const bool is_valid = bytes.size() == range.size() && bytes.view().starts_with(data.view());
  co_return is_valid ? bytes : data;
}

Task<Status> write_whole_pieces(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                                uint64_t offset, Buffer data, std::optional<CallerWrite> call,
                                LivenessCheck is_call_running) {
  const pid_t thread_id = request.get_thread_id();
  const uint64_t end = offset + data.size();
  std::optional<SplitWrite> split = co_await find_split_write(
      file_system, thread_id, file, offset, data, std::move(call), std::move(is_call_running));
  if (!split) {
    co_return co_await file.write(data.view(), offset,
                                  {.is_caller_alive = make_liveness_check(request)},
                                  request.prepare_written_reply(data.size()));
  }
  WriteStream& stream = *split->stream;
  stream.set_waiting_caller(make_liveness_check(request));
  if (stream.can_run_between_requests() || stream.get_submitted_end() < end) {
    co_await submit_callers_bytes(file_system, thread_id, file, *split,
                                  make_write_range(data.view(), offset),
                                  offset + kWriteAheadLength);
  }
  if (const uint64_t begin = stream.get_submitted_end(); begin < end)
    stream.submit_part(data.slice(begin - offset, end - begin), split->call_range.begin < offset);
  LDFS_CO_RETURN_IF_ERROR(co_await stream.wait_until_durable(end));
  stream.set_waiting_caller(nullptr);
  stream.release_parts(end);
  split->next_offset = end;
  if (split->may_be_splice) {
    split->continuation_deadline = data.size() < kMinFullRequestLength
                                       ? TimePoint::min()
                                       : file_system.get_clock().now() + kMaxRequestInterval;
  }
  if (end < split->call_range.end || split->call_number)
    file.set_split_write(thread_id, *std::move(split));
  co_return OkStatus();
}

Task<bool> record_write_announcement(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                                     preload::WriteAnnouncement announcement) {
  const pid_t thread_id = request.get_thread_id();
  // The threads of other pid namespaces share the id 0, so their requests cannot be matched.
  if (thread_id == 0) co_return false;
  // After a failure, the interrupted call gets the description's write error.
  if (std::optional<AnnouncedWrite> interrupted = extract_announced_write(file, thread_id))
    (co_await store_counted_bytes(request, *interrupted)).IgnoreError();
  const bool is_traceable =
      (co_await file_system.get_callers().read_system_call(thread_id)).is_identified;
  LivenessCheck is_call_running = file_system.get_preload_regions().make_call_check(announcement);
  if (is_traceable && !is_call_running) co_return false;
  file.get_announced_writes()[thread_id] = {.announcement = announcement,
                                            .is_call_running = std::move(is_call_running),
                                            .is_traceable = is_traceable,
                                            .remaining_length = announcement.length};
  co_return !is_traceable;
}

Task<StatusOr<std::optional<AnnouncedWrite>>> take_announced_write(FuseRequest& request,
                                                                   OpenFile& file, uint64_t offset,
                                                                   std::string_view data) {
  std::optional<AnnouncedWrite> call = extract_announced_write(file, request.get_thread_id());
  if (!call || is_next_request(*call, offset, data)) co_return call;
  LDFS_CO_RETURN_IF_ERROR(co_await store_counted_bytes(request, *call));
  co_return std::nullopt;
}

Task<Status> write_announced_data(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                                  uint64_t offset, Buffer data, AnnouncedWrite call) {
  if (!call.split.stream) {
    call.split.stream =
        std::make_unique<WriteStream>(file_system.get_clock(), file, offset, call.is_call_running);
  }
  WriteStream& stream = *call.split.stream;
  const auto record_outcome = [&](const Status& status) {
    file.get_announced_writes()[request.get_thread_id()] = {
        .has_failed = true,
        .lost_length = offset - std::min(offset, stream.get_durable_end()),
        .error_number = get_errno(status)};
  };
  record_outcome(OkStatus());  // This entry remains if the request is cancelled.
  const uint64_t end = call.split.next_offset = offset + data.size();
  call.remaining_length -= data.size();
  call.pending_bytes.push_back(std::move(data));
  const bool is_last = call.remaining_length == 0;
  stream.set_waiting_caller(make_liveness_check(request));
  // As in find_part_end(), a call of up to one stripe is one part.
  if (is_last || call.announcement.length > file.get_layout().stripe_size)
    submit_pending_bytes(call, is_last ? end : round_down_to_stripe(file, end));
  const Status status =
      co_await stream.wait_until_durable(is_last ? end : end - std::min(end, kWriteAheadLength));
  stream.set_waiting_caller(nullptr);
  stream.release_parts(end);
  if (!status.ok()) {
    record_outcome(status);
  } else if (is_last) {
    file.get_announced_writes().erase(request.get_thread_id());
  } else {
    file.get_announced_writes()[request.get_thread_id()] = std::move(call);
  }
  co_return status;
}

Task<StatusOr<preload::WriteResult>> finish_announced_write(FuseRequest& request, OpenFile& file) {
  std::optional<AnnouncedWrite> call = extract_announced_write(file, request.get_thread_id());
  if (call && call->split.stream) {
    const Status status = co_await store_counted_bytes(request, *call);
    co_return preload::WriteResult{call->split.next_offset - call->split.stream->get_durable_end(),
                                   get_errno(status)};
  }
  if (call && call->has_failed)
    co_return preload::WriteResult{call->lost_length, call->error_number};
  // No request has arrived, or a signal handler's write has removed the call's state.
  LDFS_CO_RETURN_IF_ERROR(file.get_write_error());
  co_return preload::WriteResult{};
}

}  // namespace ldfs
