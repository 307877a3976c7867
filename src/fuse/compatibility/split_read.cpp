#include "fuse/compatibility/split_read.h"

#include "preload/kernel_io.h"

namespace ldfs {

Task<StatusOr<Buffer>> read_whole_pieces(CallerReader& callers, OpenFile& file, IoRequest request,
                                         SystemCall call,
                                         absl::FunctionRef<EarlyReply*(Buffer)> prepare_reply) {
  const auto [offset, end] = request.range;
  const size_t length = end - offset;
  const uint64_t stripe_size = file.get_capability().layout.stripe_size;
  const uint64_t stripe_end = ((end - 1) / stripe_size + 1) * stripe_size;
  std::optional<ReadRemainder> remainder = file.take_read_remainder(request.thread_id);
  ByteRange call_range = request.range;
  // Before Linux 5.7, /proc does not show a thread's call until its execve() has ended.
  const bool executes = (request.status_flags & kExecuteFlag) != 0;
  if (remainder || (length >= preload::kMinRequestPages && end < stripe_end && !executes)) {
    if (!call.is_identified) call = co_await callers.read_system_call(request.thread_id);
    const ByteRange range =
        co_await callers.find_split_read(request.thread_id, call, request.inode, length);
    if (range.begin <= offset && end <= range.end) call_range = range;
  }
  // The first request of each call drops the remainder, so no other call can get it.
  if (remainder && (call_range.begin == offset || call_range != remainder->call_range ||
                    offset != remainder->offset)) {
    remainder.reset();
  }
  Buffer bytes = remainder ? remainder->bytes : Buffer();
  bool is_at_end = remainder && remainder->is_at_end;
  if (bytes.size() < length && !is_at_end) {
    Buffer buffer = Buffer::allocate(std::min(stripe_end, call_range.end) - offset);
    const size_t kept_count = bytes.view().copy(buffer.data(), bytes.size());
    EarlyReply* const early_reply = buffer.size() == length ? prepare_reply(buffer) : nullptr;
    const StatusOr<size_t> count =
        co_await file.read(buffer.span().subspan(kept_count), offset + kept_count, early_reply);
    LDFS_CO_RETURN_IF_ERROR(count.status());
    bytes = buffer.slice(0, kept_count + *count);
    is_at_end = bytes.size() < buffer.size();
  }
  if (bytes.size() < length) co_return bytes;
  if (end < call_range.end) {
    file.set_read_remainder(
        request.thread_id,
        {call_range, end, bytes.slice(length, bytes.size() - length), is_at_end});
  }
  co_return bytes.slice(0, length);
}

}  // namespace ldfs
