#include "fuse/operations/split_writes.h"

#include <algorithm>
#include <string>
#include <utility>

#include "preload/kernel_io.h"

namespace ldfs {
namespace {

// The kernel sends a call's requests one at a time. The pieces of this many bytes run in parallel.
constexpr uint64_t kWriteAheadLength = 8 * kMiB;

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
  // The kernel shortens a call at both limits.
  const uint64_t end = std::min(*offset + std::min(call->count_bytes(), preload::kMaxCallLength),
                                read_file_size_limit(thread_id));
  return *offset <= range.begin && range.end <= end ? ByteRange{*offset, end} : ByteRange{};
}

IoOptions make_options(FuseRequest& request, CallStart* start) {
  return {.is_caller_alive = [&request] { return request.is_caller_alive(); }, .call_start = start};
}

// Whether the request for `data` at `offset` follows the part of the call that `split` describes.
bool is_continuation(const SplitWrite& split, uint64_t offset, std::string_view data) {
  return split.next_offset == offset &&
         data.starts_with(split.remainder.view().substr(0, data.size()));
}

}  // namespace

Task<Buffer> complete_data(FileSystem& file_system, pid_t thread_id, const CallerWrite& call,
                           Buffer data, ByteRange range) {
  if (range.size() <= data.size()) co_return data;
  const Buffer bytes = co_await file_system.get_callers().read_data(thread_id, call.vectors, range);
  const bool is_valid = bytes.size() == range.size() && bytes.view().starts_with(data.view());
  co_return is_valid ? bytes : data;
}

// All requests of a call count from the first, so that none replaces a newer write.
Task<Status> write_whole_pieces(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                                uint64_t offset, Buffer data, std::optional<CallerWrite> call) {
  const pid_t thread_id = request.get_thread_id();
  const uint64_t end = offset + data.size();
  std::optional<SplitWrite> split = file.take_split_write(thread_id);
  if (!call && (split || data.size() >= preload::kMinRequestPages))
    call = co_await file_system.get_callers().read_write_call(thread_id, offset);
  const ByteRange call_range =
      find_split_range(thread_id, call, file.get_capability().layout.inode, {offset, end});
  if (!call || call_range.empty())
    co_return co_await file.write(data.view(), offset, make_options(request, nullptr));

  const bool is_later_request =
      split && call_range.begin < offset && is_continuation(*split, offset, data.view());
  if (!is_later_request) split = SplitWrite{file.record_call_start(), offset};
  if (const size_t written_count = split->remainder.size(); written_count < data.size()) {
    data = data.slice(written_count, data.size() - written_count);
    offset += written_count;
    const uint64_t batch_end = call_range.end <= offset + kWriteAheadLength
                                   ? call_range.end
                                   : round_down_to_stripe(file, offset + kWriteAheadLength);
    data = co_await complete_data(file_system, thread_id, *call, data,
                                  {offset - call_range.begin, batch_end - call_range.begin});
    IoOptions options = make_options(request, split->start.get());
    options.is_bulk = is_later_request;
    LDFS_CO_RETURN_IF_ERROR(co_await file.write(data.view(), offset, std::move(options)));
  } else {
    data = split->remainder;
  }
  if (end < call_range.end) {
    file.set_split_write(thread_id,
                         {split->start, end, data.slice(end - offset, offset + data.size() - end)});
  }
  co_return OkStatus();
}

Task<bool> record_write_announcement(FileSystem& file_system, pid_t thread_id, OpenFile& file,
                                     preload::WriteAnnouncement announcement) {
  // The threads of other pid namespaces share the id 0, so their requests cannot be matched.
  if (thread_id == 0 ||
      (co_await file_system.get_callers().read_system_call(thread_id)).is_identified) {
    co_return false;
  }
  file.get_announced_writes()[thread_id] = {.announcement = announcement,
                                            .remaining_length = announcement.length};
  co_return true;
}

std::optional<AnnouncedWrite> take_announced_write(OpenFile& file, pid_t thread_id, uint64_t offset,
                                                   std::string_view data) {
  const auto entry = file.get_announced_writes().extract(thread_id);
  if (!entry) return std::nullopt;
  const AnnouncedWrite& call = entry.mapped();
  // A signal handler can write between the announcement and the call.
  const auto& prefix = call.announcement.prefix;
  const size_t prefix_length = std::min<size_t>(prefix.size(), call.announcement.length);
  const bool is_next_request =
      call.start ? offset == call.pending_offset + call.pending_bytes.size()
                 : data.starts_with(std::string_view(prefix.data(), prefix_length));
  if (!is_next_request || data.size() > call.remaining_length) return std::nullopt;
  return std::move(entry.mapped());
}

Task<Status> write_announced_data(FuseRequest& request, OpenFile& file, uint64_t offset,
                                  Buffer data, AnnouncedWrite call) {
  const bool is_later_request = call.start != nullptr;
  if (!is_later_request) {
    call.start = file.record_call_start();
    call.pending_offset = offset;
  }
  // This entry remains if the write fails or is cancelled.
  file.get_announced_writes()[request.get_thread_id()] = {.lost_length = call.pending_bytes.size()};
  call.pending_bytes += data.view();
  call.remaining_length -= data.size();
  const uint64_t end = offset + data.size();
  const uint64_t write_end = call.remaining_length == 0 ? end : round_down_to_stripe(file, end);
  if (write_end > call.pending_offset) {
    const size_t length = write_end - call.pending_offset;
    IoOptions options = make_options(request, call.start.get());
    options.is_bulk = is_later_request;
    const Status status =
        co_await file.write(std::string_view(call.pending_bytes).substr(0, length),
                            call.pending_offset, std::move(options));
    file.get_announced_writes()[request.get_thread_id()].error_number = get_errno(status);
    LDFS_CO_RETURN_IF_ERROR(status);
    call.pending_bytes.erase(0, length);
    call.pending_offset = write_end;
  }
  if (call.remaining_length == 0) {
    file.get_announced_writes().erase(request.get_thread_id());
  } else {
    file.get_announced_writes()[request.get_thread_id()] = std::move(call);
  }
  co_return OkStatus();
}

Task<StatusOr<preload::WriteResult>> finish_announced_write(FuseRequest& request, OpenFile& file) {
  const auto entry = file.get_announced_writes().extract(request.get_thread_id());
  if (!entry)
    co_return make_error(EIO, "thread {} has announced no write", request.get_thread_id());
  const AnnouncedWrite& call = entry.mapped();
  if (call.pending_bytes.empty())
    co_return preload::WriteResult{call.lost_length, call.error_number};
  const Status status = co_await file.write(call.pending_bytes, call.pending_offset,
                                            make_options(request, call.start.get()));
  co_return preload::WriteResult{status.ok() ? 0 : call.pending_bytes.size(), get_errno(status)};
}

}  // namespace ldfs
