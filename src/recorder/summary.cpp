#include "recorder/summary.h"

#include "check/result_check.h"
#include "check/size_check.h"
#include "common/interval_set.h"

namespace ldfs::check {
namespace {

struct FileCoverage {
  Duration last_mutation_start{};
  std::vector<ByteRange> written_ranges;
  std::vector<ByteRange> read_ranges;
};

IntervalSet<uint64_t> merge_ranges(std::vector<ByteRange> ranges) {
  std::ranges::sort(ranges, {}, &ByteRange::begin);  // Makes each insertion an append.
  IntervalSet<uint64_t> merged;
  for (const ByteRange range : ranges) merged.insert(range);
  return merged;
}

uint64_t count_unread_bytes(const History& history) {
  std::map<InodeId, FileCoverage> files;
  for (const Operation& operation : history.operations) {
    if (!operation.is_mutation()) continue;
    FileCoverage& file = files[operation.inode];
    file.last_mutation_start = std::max(file.last_mutation_start, operation.start);
    if (operation.kind == OperationKind::kWrite) file.written_ranges.push_back(operation.range);
  }
  for (const Operation& operation : history.operations) {
    FileCoverage& file = files[operation.inode];
    if (operation.error != 0 || operation.start <= file.last_mutation_start) continue;
    if (operation.kind == OperationKind::kRead) file.read_ranges.push_back(operation.range);
    if (const auto size = get_size_limit(operation))
      file.read_ranges.push_back({*size, kMaxFileSize});
  }
  for (const InodeId inode : find_unlinked_inodes(history)) files.erase(inode);

  uint64_t byte_count = 0;
  for (auto& [inode, file] : files) {
    const auto unread = merge_ranges(std::move(file.written_ranges))
                            .subtract(merge_ranges(std::move(file.read_ranges)));
    for (const ByteRange range : unread.intervals) byte_count += range.size();
  }
  return byte_count;
}

}  // namespace

HistorySummary summarize_history(const History& history) {
  HistorySummary summary{.unread_bytes = count_unread_bytes(history)};
  for (const Operation& operation : history.operations) {
    if (operation.kind == OperationKind::kWrite && operation.error != kNoResult) {
      // Without a later clock sample, a call that returned has no bound on its end.
      const Duration duration =
          operation.end == kNever ? operation.elapsed : operation.end - operation.start;
      summary.max_write_duration = std::max(summary.max_write_duration, duration);
    }
    if (operation.error != 0) {
      ++summary.error_counts[get_error_name(operation.error)];
      if (operation.kind == OperationKind::kWrite && operation.error == ESTALE &&
          is_overtaken(history, operation)) {
        ++summary.overtaken_write_count;
      }
    } else if (operation.kind == OperationKind::kWrite) {
      ++summary.acknowledged_write_count;
      summary.written_bytes += operation.range.size();
    } else if (operation.kind == OperationKind::kRead) {
      ++summary.successful_read_count;
      summary.read_bytes += operation.get_content_end() - operation.range.begin;
    }
  }
  return summary;
}

}  // namespace ldfs::check
