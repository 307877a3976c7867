#include "storage/snapshot/snapshot_writer.h"

#include "common/codec.h"
#include "storage/packed_rows.h"

namespace ldfs::storage {
namespace {

// Leaves out the last two dirty pages, which are the most likely to change again.
size_t count_writable_pages(const GroupStore& group) {
  return subtract_saturating(group.get_index().get_dirty_page_count(), 2);
}

// Yields to the event loop, and bounds the memory of the blobs that are not flushed yet.
Task<Status> finish_slice(StoreContext& context) {
  constexpr uint64_t kMaxUnflushedBytes = 4 * kMiB;
  if (context.blobs.get_written_bytes() - context.blobs.get_flushed_bytes() >= kMaxUnflushedBytes) {
    co_return co_await context.blobs.flush();
  }
  co_await sleep_for(context.clock, 1us);
  co_return OkStatus();
}

Task<> write_pages_in_slices(StoreContext& context, GroupStore& group, size_t pages_per_slice) {
  for (size_t remaining_count = count_writable_pages(group); remaining_count > 0;) {
    const size_t count = std::min(remaining_count, pages_per_slice);
    group.get_index().write_dirty_pages(count);
    remaining_count -= count;
    if (!(co_await finish_slice(context)).ok()) break;
  }
}

Task<> write_applied_incrementally(StoreContext& context, GroupMap& groups) {
  constexpr size_t kBlocksPerSlice = 16;
  for (auto& [id, group] : groups) {
    while (group.get_applied().write_dirty_blocks(kBlocksPerSlice) == kBlocksPerSlice) {
      if (!(co_await finish_slice(context)).ok()) co_return;
    }
  }
}

// A snapshot holds the buffered entries uncompressed, in each of its copies.
Task<> merge_excess_updates(StoreContext& context, GroupMap& groups) {
  constexpr size_t kMaxSnapshotEntries = 131'072;
  for (auto& [id, group] : groups) {
    ExtentIndex& index = group.get_index();
    for (size_t count = index.get_buffered_page_count();
         count > 0 && context.buffered_entry_count > kMaxSnapshotEntries; --count) {
      if (!(co_await index.load_buffered_pages()).ok()) co_return;
      // A dirty page cannot be unloaded.
      if (context.page_cache.is_overloaded()) co_await write_pages_in_slices(context, group, 8);
    }
  }
}

// The additions of a page that no longer changes would stay in every snapshot, and in memory.
void retire_additions(StoreContext& context, GroupMap& groups) {
  constexpr uint64_t kMaxIdleGenerations = 4;
  const uint64_t min_generation =
      context.page_cache.take_clean_page_request()
          ? UINT64_MAX
          : subtract_saturating(context.schedule.get_next_generation(), kMaxIdleGenerations);
  for (auto& [id, group] : groups) group.get_index().retire_additions(min_generation);
}

// Encodes most dirty pages ahead of the snapshot, which blocks the event loop. Random writes dirty
// pages again meanwhile, so each further pass takes larger slices.
Task<> write_pages_incrementally(StoreContext& context, GroupMap& groups) {
  constexpr size_t kMaxSnapshotPages = 256;
  for (const size_t pages_per_slice : {8, 64, 256}) {
    for (auto& [id, group] : groups) {
      co_await write_pages_in_slices(context, group, pages_per_slice);
    }
    size_t page_count = 0;
    for (const auto& [id, group] : groups) page_count += count_writable_pages(group);
    if (page_count <= kMaxSnapshotPages) break;
  }
}

struct EncodedSnapshot {
  Buffer envelope;
  std::vector<SegmentId> unreferenced_segments;
};

EncodedSnapshot take_snapshot(StoreContext& context, GroupMap& groups, const LogWriter& log) {
  StoreSnapshot snapshot{.identity = context.identity,
                         .map_revision = context.map_revision,
                         .replay_position = log.get_replay_position(),
                         .last_sequence = log.get_last_sequence(),
                         .has_dropped_group = context.has_dropped_group};
  for (auto& [id, group] : groups) {
    GroupSnapshot stored = group.take_snapshot(id);
    if (!group.empty() || !stored.commit_versions.empty() || !stored.applied.blobs.empty() ||
        stored.applied.expired_version != Version{}) {
      snapshot.groups.push_back(std::move(stored));
    }
    if (const VersionSet& coverage = group.get_coverage(); !coverage.empty())
      context.record_times.add_closed_epochs(id, coverage.intervals.back().end.epoch);
  }
  context.record_times.take_snapshot(snapshot);
  context.committed_index_cost = 0;
  std::vector<SegmentId> unreferenced_segments;
  RowPacker<3> packer;
  for (const auto& [id, segment] : context.segments.get_segments()) {
    if (segment.is_unreferenced()) {
      unreferenced_segments.push_back(id);
    } else {
      packer.add_row({id, segment.size, segment.written_bytes});
    }
  }
  snapshot.packed_segments = packer.get_bytes();
  snapshot.open_index_segments = context.blobs.get_open_segments();
  snapshot.next_segment_number = context.files.get_next_number();
  snapshot.generation = context.schedule.start_generation();
  return {encode_envelope(encode(snapshot)), std::move(unreferenced_segments)};
}

}  // namespace

Task<> run_snapshots(StoreContext& context, GroupMap& groups, const LogWriter& log,
                     RootFiles& root_files, absl::AnyInvocable<Future<bool>()>& on_snapshot) {
  while (true) {
    co_await context.schedule.wait_for_request();
    co_await merge_excess_updates(context, groups);
    co_await write_applied_incrementally(context, groups);
    retire_additions(context, groups);
    co_await write_pages_incrementally(context, groups);
    const EncodedSnapshot snapshot = take_snapshot(context, groups, log);
    const auto permission = on_snapshot ? std::optional(on_snapshot()) : std::nullopt;
    if (!(co_await context.blobs.flush()).ok()) break;
    if (permission) co_await *permission;
    if (!(co_await root_files.write_snapshot(context.health, snapshot.envelope)).ok()) break;
    for (const SegmentId id : snapshot.unreferenced_segments) context.segments.free_segment(id);
    context.schedule.finish_generation();
    context.segments.report_change();
  }
}

}  // namespace ldfs::storage
