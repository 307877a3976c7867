#include "simulation/harness/list_calls.h"

namespace ldfs {
namespace {

constexpr auto kInvalidByte = static_cast<char>(check::kInvalidPattern % 256);

// The memory is contiguous if the number of ranges is even, since the client sends such a list
// without a copy.
struct ListCall {
  ListCall(const ClientFile& file, check::OperationKind kind,
           std::span<const ByteRange> file_ranges, Duration timeout) {
    const size_t gap = file_ranges.size() % 2;
    for (const ByteRange& range : file_ranges) memory.append(range.size() + gap, kInvalidByte);
    char* address = memory.data();
    for (const ByteRange& range : file_ranges) {
      ranges.push_back({range.begin, {address, range.size()}});
      address += range.size() + gap;
      // NOLINTNEXTLINE(modernize-make-unique): RecordedCall cannot be moved.
      calls.emplace_back(new RecordedCall(file.client->record_call(
          file.get_layout().inode, {.kind = kind, .range = range, .timeout = timeout})));
    }
  }

  Status finish_calls(const Status& status) {
    Status first_error;
    for (size_t index = 0; index < calls.size(); ++index) {
      const Status result = status.ok() ? errors.find_error(ranges[index]) : status;
      calls[index]->finish(result);
      first_error.Update(result);
    }
    for (const IoRange& range : ranges) check::fill_content(UINT64_MAX, range.offset, range.bytes);
    return first_error;
  }

  std::string memory;
  std::vector<IoRange> ranges;
  RangeErrors errors;
  std::vector<std::unique_ptr<RecordedCall>> calls;
};

}  // namespace

Task<Status> write_list(HistoryRecorder& recorder, ClientFile file, std::vector<ByteRange> ranges,
                        Duration timeout) {
  ListCall list(file, check::OperationKind::kWrite, ranges, timeout);
  for (size_t index = 0; index < ranges.size(); ++index) {
    const uint64_t tag = list.calls[index]->get_operation().tag = recorder.allocate_tag();
    check::fill_content(tag, ranges[index].begin, list.ranges[index].bytes);
    // Some lists have all of their checksums, and some a part of them.
    if (IoRange& range = list.ranges[index]; ranges.size() % 3 == 0 || tag % 4 == 0)
      range.checksum = compute_crc32c({range.bytes.data(), range.bytes.size()});
  }
  co_return list.finish_calls(co_await file.client->get_unrecorded_client().write_list(
      file.handle, list.ranges, {.timeout = timeout, .range_errors = &list.errors}));
}

Task<Status> read_list(ClientFile file, std::vector<ByteRange> ranges, Duration timeout) {
  ListCall list(file, check::OperationKind::kRead, ranges, timeout);
  const StatusOr<uint64_t> end_offset = co_await file.client->get_unrecorded_client().read_list(
      file.handle, list.ranges, {.timeout = timeout, .range_errors = &list.errors});
  for (size_t index = 0; index < ranges.size(); ++index) {
    const IoRange& range = list.ranges[index];
    list.calls[index]->get_operation().content = check::summarize_content(
        range.offset, {range.bytes.data(), range.count_bytes_below(end_offset.value_or(0))});
  }
  co_return list.finish_calls(end_offset.status());
}

}  // namespace ldfs
