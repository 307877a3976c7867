#include "fuse/split_read.h"

#include "preload/kernel_io.h"

namespace ldfs {
namespace {

// For all calls of the mount together.
constexpr size_t kMaxReservedLength = 512 * kMiB;

// Returns null if `length` exceeds what is left. The reservation lasts while the result exists.
std::shared_ptr<void> reserve_memory(size_t length) {
  static size_t reserved_length = 0;  // A process has one mount, and its main loop serves reads.
  if (length > kMaxReservedLength - reserved_length) return nullptr;
  reserved_length += length;
  return {&reserved_length, [length](size_t* total) { *total -= length; }};
}

// Makes `remainder` reach `end`, or the end of the file.
Task<Status> extend_remainder(OpenFile& file, ReadRemainder& remainder, uint64_t end) {
  Buffer buffer = Buffer::allocate(end - remainder.offset);
  const size_t kept_count = remainder.bytes.view().copy(buffer.data(), remainder.bytes.size());
  const StatusOr<size_t> count =
      co_await file.read(buffer.span().subspan(kept_count), remainder.offset + kept_count);
  LDFS_CO_RETURN_IF_ERROR(count.status());
  remainder.bytes = buffer.slice(0, kept_count + *count);
  remainder.is_at_end = remainder.bytes.size() < buffer.size();
  co_return OkStatus();
}

}  // namespace

Task<StatusOr<Buffer>> read_whole_pieces(CallerReader& callers, OpenFile& file, IoRequest request,
                                         SystemCall call) {
  const auto [offset, end] = request.range;
  const size_t length = end - offset;
  const uint64_t stripe_size = file.get_capability().layout.stripe_size;
  const uint64_t stripe_end = ((end - 1) / stripe_size + 1) * stripe_size;
  std::optional<ReadRemainder> remainder = file.take_read_remainder(request.thread_id);
  ByteRange call_range = request.range;
  if (remainder || length >= preload::kMinRequestPages) {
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
  ReadRemainder rest = std::move(remainder).value_or(ReadRemainder{call_range, offset});
  if (rest.bytes.size() < length && !rest.is_at_end) {
    LDFS_CO_RETURN_IF_ERROR(
        co_await extend_remainder(file, rest, std::min(stripe_end, call_range.end)));
  }
  // The kernel reports only the error of a call's first request.
  if (offset == call_range.begin && stripe_end < call_range.end && !rest.is_at_end) {
    rest.reservation = reserve_memory(call_range.end - offset);
    if (rest.reservation)
      LDFS_CO_RETURN_IF_ERROR(co_await extend_remainder(file, rest, call_range.end));
  }
  const Buffer bytes = rest.bytes;
  if (bytes.size() < length) co_return bytes;
  if (end < call_range.end) {
    rest.offset = end;
    rest.bytes = bytes.slice(length, bytes.size() - length);
    file.set_read_remainder(request.thread_id, std::move(rest));
  }
  co_return bytes.slice(0, length);
}

}  // namespace ldfs
