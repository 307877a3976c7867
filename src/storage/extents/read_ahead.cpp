#include "storage/extents/read_ahead.h"

namespace ldfs::storage {
namespace {

// Bounds the time that a read spends on a file of tiny extents.
constexpr size_t kMaxRunEntries = 256;

// Finds runs of contiguous entries in one page. A run is normally a stripe, which lies in a few
// places in the log.
class RunFinder {
 public:
  RunFinder(std::span<const IndexEntry> entries, uint64_t max_bytes)
      : entries_(entries), max_bytes_(max_bytes) {}

  Interval<size_t> extend_forward(Interval<size_t> run) const {
    while (has_room(run) && is_contiguous(run.end)) ++run.end;
    return run;
  }
  Interval<size_t> extend_backward(Interval<size_t> run) const {
    while (has_room(run) && is_contiguous(run.begin)) --run.begin;
    return run;
  }
  // Whether the entry at `index` starts where the previous one ends.
  bool is_contiguous(size_t index) const {
    return index > 0 && index < entries_.size() &&
           entries_[index - 1].get_keys().end == entries_[index].get_keys().begin;
  }

 private:
  bool has_room(Interval<size_t> run) const {
    return run.size() < kMaxRunEntries &&
           entries_[run.end - 1].range.end - entries_[run.begin].range.begin < max_bytes_;
  }

  std::span<const IndexEntry> entries_;
  uint64_t max_bytes_;
};

}  // namespace

void start_read_ahead(ChunkCache& cache, const ExtentIndex& index,
                      std::span<const IndexEntry> requested) {
  if (!cache.should_read_ahead(requested.front().chunk)) return;
  const KeyRange keys{requested.front().get_keys().begin, requested.back().get_keys().end};
  const PageContents& page = *index.find_page(keys.begin).first->contents;
  const std::span<const IndexEntry> entries = page.get_entries();
  const std::span<const IndexEntry> found = page.find_entries(keys);
  const auto first = static_cast<size_t>(found.data() - entries.data());
  const size_t last = first + found.size();

  const uint64_t max_bytes =
      std::clamp(32 * (keys.end.offset - keys.begin.offset), 64 * kKiB, kMiB);
  const RunFinder finder(entries, max_bytes);
  const Interval<size_t> run = finder.extend_backward(finder.extend_forward({first, last}));
  cache.prefetch_chunks(entries.subspan(last, run.end - last), PrefetchKind::kSameRun);
  cache.prefetch_chunks(entries.subspan(run.begin, first - run.begin), PrefetchKind::kSameRun);
  if (run.end == entries.size() || entries[run.end].inode != keys.begin.inode ||
      entries[run.end].chunk.size > max_bytes) {
    return;
  }
  const Interval<size_t> next_run = finder.extend_forward({run.end, run.end + 1});
  cache.prefetch_chunks(entries.subspan(next_run.begin, next_run.size()), PrefetchKind::kNextRun);
}

}  // namespace ldfs::storage
