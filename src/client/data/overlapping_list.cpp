#include "client/data/overlapping_list.h"

#include "client/data/range_runs.h"
#include "protocol/layout.h"

namespace ldfs {
namespace {

struct GroupRanges {
  std::vector<IoRange> ranges;  // In list order.
  uint64_t byte_count = 0;
};

std::vector<GroupRanges> split_by_group(const FileLayout& layout, std::span<const IoRange> ranges) {
  std::vector<GroupRanges> groups;
  absl::flat_hash_map<GroupId, size_t> indexes;
  for (const IoRange& range : ranges) {
    for (ByteRange remainder = range.get_range(); !remainder.empty();) {
      const ByteRange piece = get_first_piece(layout, remainder);
      const auto [entry, is_new] =
          indexes.try_emplace(locate_group(layout, piece.begin), groups.size());
      GroupRanges& group = is_new ? groups.emplace_back() : groups[entry->second];
      group.ranges.push_back(range.slice(piece));
      group.byte_count += piece.size();
      remainder.begin = piece.end;
    }
  }
  return groups;
}

Task<Status> write_runs(Router& router, Writer& writer, const Capability& capability,
                        std::span<const IoRange> ranges, IoOptions options) {
  RunDeadline deadline(router.get_clock(), options.timeout, router.get_options().call_window_bytes);
  for (RangeRuns runs(ranges); !runs.empty();) {
    const std::span<const IoRange> run = runs.take_run();
    options.timeout = deadline.start_run(run);
    LDFS_CO_RETURN_IF_ERROR(co_await writer.write(capability, run, options));
  }
  co_return OkStatus();
}

}  // namespace

Task<Status> write_overlapping_list(Router& router, Writer& writer, const Capability& capability,
                                    std::span<const IoRange> ranges, IoOptions options) {
  std::optional<CallStart> start;
  if (options.call_start == nullptr)
    options.call_start = &start.emplace(writer.record_call_start());
  options.call_start->allow_overlaps();
  const std::vector<GroupRanges> groups = split_by_group(capability.layout, ranges);
  co_return co_await run_in_window(
      router.get_clock(), router.get_options().call_window_bytes,
      {groups.size(), [&](size_t index) { return groups[index].byte_count; },
       [&](size_t index) {
         return write_runs(router, writer, capability, groups[index].ranges, options);
       }});
}

}  // namespace ldfs
