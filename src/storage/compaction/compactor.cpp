#include "storage/compaction/compactor.h"

#include "common/log.h"
#include "common/probe.h"

namespace ldfs::storage {
namespace {

// The search for live entries yields to the event loop after this many pages.
constexpr size_t kPagesPerSlice = 256;
// Each snapshot pads its pages to a block, so moving them one at a time would free no space.
constexpr size_t kPagesPerMove = 32;
// The rounds that may ignore a pause of index compaction; see journal/index-compaction.md.
constexpr size_t kMaxIndexRetries = 8;

}  // namespace

Compactor::Compactor(StoreContext& context, GroupMap& groups)
    : context_(context),
      groups_(groups),
      relocator_(context),
      last_write_time_(context.clock.now()) {
  tasks_.spawn(run_rounds());
}

void Compactor::check_segments() {
  if (needs_selection()) check_requested_.notify_all();
}

void Compactor::salvage_segment(SegmentId id) {
  context_.segments.mark_damaged(id);
  check_requested_.notify_all();
}

void Compactor::note_write() { last_write_time_ = context_.clock.now(); }

void Compactor::request_space() {
  is_space_requested_ = true;
  check_segments();
}

bool Compactor::is_idle() const {
  return context_.clock.now() - last_write_time_ >= 2 * context_.options.snapshot_interval;
}

CompactionLevel Compactor::get_level() const {
  // Copying gains nothing while the log only waits for a snapshot to free whole segments.
  const uint64_t available_bytes =
      context_.segments.get_available_bytes() + context_.segments.get_unreferenced_bytes();
  if (available_bytes < context_.limits.critical_space_bytes) return CompactionLevel::kCritical;
  if (is_space_requested_ || (context_.has_dropped_group && is_idle()))
    return CompactionLevel::kAfterDrop;
  if (available_bytes <
      std::max(context_.limits.low_space_bytes, context_.limits.placement_space_bytes))
    return CompactionLevel::kLowSpace;
  return is_idle() ? CompactionLevel::kIdle : CompactionLevel::kNone;
}

// A round that waited for space would keep its victims, and stop the compaction of the index. A
// quarter is for padding.
uint64_t Compactor::get_payload_limit() const {
  return std::min(context_.files.get_compaction_space() / 4 * 3, kMaxSegmentSize);
}

bool Compactor::is_index_paused() const {
  return context_.schedule.get_durable_generation() < min_index_generation_;
}

bool Compactor::needs_selection() const {
  const CompactionLevel level = get_level();
  return level > selection_level_ || get_payload_limit() > selection_payload_limit_ ||
         (level != CompactionLevel::kNone &&
          (context_.segments.get_change_count() != selection_change_count_ ||
           (was_index_paused_ && !is_index_paused())));
}

SegmentSet Compactor::select_next_victims(CompactionLevel level) {
  const uint64_t round_bytes = context_.limits.compaction_round_bytes;
  SegmentSet victims = select_victims(context_.segments, round_bytes, level, !is_index_paused(),
                                      get_payload_limit());
  if (!victims.empty() || !is_index_paused() || level != CompactionLevel::kCritical ||
      index_retry_count_ >= kMaxIndexRetries) {
    return victims;
  }
  // A full store starts no snapshot that would end the pause. A small round can make as much
  // garbage in directory blocks as it frees, so a retry takes what the disk has room for: a third
  // each for the two copies of the pages and for the directory blocks. Where that is little, the
  // retries grow, as far as the file system allows.
  ++index_retry_count_;
  const uint64_t retry_bytes =
      std::max({round_bytes, context_.segments.get_unallocated_bytes() / 3,
                std::min(index_retry_count_ * round_bytes, get_payload_limit() / 3)});
  return select_victims(context_.segments, retry_bytes, level, true, get_payload_limit());
}

Task<> Compactor::run_rounds() {
  while (context_.health.get_status().ok()) {
    const CompactionLevel level = get_level();
    const SegmentSet victims = select_next_victims(level);
    is_compacting_ = !victims.empty();
    if (victims.empty()) {
      if (level >= CompactionLevel::kAfterDrop) {
        is_space_requested_ = false;
        if (std::exchange(context_.has_dropped_group, false)) context_.schedule.mark_dirty();
      }
      selection_level_ = level;
      selection_payload_limit_ = get_payload_limit();
      selection_change_count_ = context_.segments.get_change_count();
      was_index_paused_ = is_index_paused();
      co_await check_requested_.wait();
      if (!is_index_paused()) index_retry_count_ = 0;
      continue;
    }
    hit_probe<"storage.compaction_round">();
    const size_t segment_count = context_.segments.get_segments().size();
    if (const Status status = co_await evacuate_segments(victims); !status.ok()) {
      log_warning("compaction failed: {}", get_message(status));
      co_await sleep_for(context_.clock, kResourceRetryDelay);
    }
    context_.schedule.request_snapshot();
    co_await context_.schedule.flush_mutations();
    if (!std::ranges::all_of(
            victims, [](SegmentId id) { return get_segment_kind(id) == SegmentKind::kIndex; })) {
      index_retry_count_ = 0;
    } else if (context_.segments.get_segments().size() >= segment_count) {
      min_index_generation_ = context_.schedule.get_durable_generation() + 1;
    }
  }
}

Task<Status> Compactor::evacuate_segments(SegmentSet victims) {
  for (const SegmentId id : victims) {
    context_.segments.add_read_pin(id);
    context_.segments.seal_segment(id);
  }
  Status status;
  for (auto& [id, group] : groups_) {
    group.get_applied().evacuate_segments(victims);
    group.get_index().get_directory().evacuate_segments(victims);
    status.Update(co_await evacuate_index(group.get_index(), victims));
  }
  status.Update(co_await relocator_.finish_copying());
  mark_moved_pages_dirty();
  for (const SegmentId id : victims) context_.segments.remove_read_pin(id);
  co_return status;
}

Task<Status> Compactor::evacuate_index(ExtentIndex& index, const SegmentSet& victims) {
  size_t page_count = 0;
  for (IndexKey key; key < kEndKey;) {
    if (++page_count % kPagesPerSlice == 0) co_await sleep_for(context_.clock, 1us);
    const auto [page, page_keys] = index.find_page(key);
    if (!page) break;
    if (!page->uses_any(victims)) {
      key = page_keys.end;
      continue;
    }
    if (!page->contents) {
      // The cache cannot evict `moved_pages_`.
      if (moved_pages_.empty()) co_await context_.page_cache.wait_for_memory();
      LDFS_CO_RETURN_IF_ERROR(co_await index.load_pages({make_key_range(key)}));
      continue;
    }
    key = evacuate_page(index, page, {key, page_keys.end}, victims);
    if (relocator_.is_batch_full()) LDFS_CO_RETURN_IF_ERROR(co_await relocator_.copy_batch());
  }
  co_return OkStatus();
}

IndexKey Compactor::evacuate_page(ExtentIndex& index, const PagePointer& page, const KeyRange& keys,
                                  const SegmentSet& victims) {
  if (page->descriptor.blob.uses_any(victims)) moved_pages_.emplace_back(&index, page);
  if (moved_pages_.size() >= kPagesPerMove) mark_moved_pages_dirty();
  for (const IndexEntry& entry : page->contents->find_entries(keys)) {
    if (!victims.contains(entry.chunk.segment)) continue;
    relocator_.add_entry(index, entry);
    if (relocator_.is_batch_full()) return entry.get_keys().end;
  }
  return keys.end;
}

void Compactor::mark_moved_pages_dirty() {
  for (const auto& [index, page] : std::exchange(moved_pages_, {})) {
    if (!page->is_removed) index->mark_dirty(page);
  }
}

}  // namespace ldfs::storage
