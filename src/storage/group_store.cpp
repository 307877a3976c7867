#include "storage/group_store.h"

#include "common/log.h"
#include "common/probe.h"

namespace ldfs::storage {

GroupStore::GroupStore(StoreContext& context)
    : context_(context),
      applied_(context),
      index_(context, [this](Version max_version) { handle_metadata_loss(max_version); }) {}

void GroupStore::add_pending(std::shared_ptr<PendingRecord> pending) {
  const Version version = pending->record.extent.version;
  pending->index_cost = get_index_cost(pending->record.extent.range_table);
  context_.pending_index_cost += pending->index_cost;
  const bool is_inserted = pending_.emplace(version, std::move(pending)).second;
  LDFS_CHECK(is_inserted, "version ({}, {}) is already pending", version.epoch, version.index);
  ++context_.pending_record_count;
}

PendingRecord* GroupStore::find_pending(Version version) const {
  const auto found = pending_.find(version);
  return found == pending_.end() ? nullptr : found->second.get();
}

std::vector<PendingRecord*> GroupStore::list_pending() const {
  std::vector<PendingRecord*> records;
  records.reserve(pending_.size());
  for (const auto& [version, pending] : pending_) records.push_back(pending.get());
  return records;
}

void GroupStore::discard_pending(Version version) { erase_pending(pending_.find(version)); }

void GroupStore::commit(Version version) {
  if (version.index > get_commit_index(version.epoch)) {
    commit_indexes_[version.epoch] = version.index;
    context_.schedule.mark_dirty();
  }
  commit_pending(version);
}

void GroupStore::observe_commits(std::weak_ptr<CommitObserver> observer) {
  std::erase_if(observers_, [](const auto& other) { return other.expired(); });
  observers_.push_back(std::move(observer));
}

uint64_t GroupStore::get_commit_index(Epoch epoch) const {
  const auto found = commit_indexes_.find(epoch);
  return found == commit_indexes_.end() ? 0 : found->second;
}

void GroupStore::close_epoch(Epoch epoch, std::optional<uint64_t> end_index) {
  if (end_index) {
    commit_pending({epoch, *end_index});
    // The tail commits after the outage, although it belongs to the epoch before it.
    applied_.restart_early_expiry();
    if (coverage_.contains({{epoch, 1}, {epoch, *end_index + 1}})) {
      add_coverage({{epoch, 0}, {epoch + 1, 0}});
    }
  }
  auto next = pending_.lower_bound({epoch, 0});
  while (next != pending_.end() && next->first.epoch == epoch) next = erase_pending(next);
  if (commit_indexes_.erase(epoch) > 0) context_.schedule.mark_dirty();
}

void GroupStore::add_coverage(const Interval<Version>& versions) {
  if (coverage_.contains(versions)) return;
  coverage_.insert(versions);
  context_.schedule.mark_dirty();
}

void GroupStore::drop_committed_state() {
  index_.clear();
  applied_.clear();
  coverage_ = {};
  ++drop_count_;
  context_.schedule.mark_dirty();
}

GroupSnapshot GroupStore::take_snapshot(GroupId group) {
  GroupSnapshot snapshot{.group = group,
                         .coverage = coverage_,
                         .index = index_.take_snapshot(),
                         .applied = applied_.take_snapshot()};
  for (const auto& [epoch, index] : commit_indexes_) {
    snapshot.commit_versions.push_back({epoch, index});
  }
  for (const auto& [version, pending] : pending_) {
    snapshot.pending.push_back({pending->header, {pending->parts.begin(), pending->parts.end()}});
  }
  return snapshot;
}

Task<StatusOr<uint64_t>> GroupStore::verify_blocks() {
  const auto list_blobs = [this] {
    std::vector<Blob> blobs = applied_.list_blobs();
    std::ranges::move(index_.get_directory().list_blobs(), std::back_inserter(blobs));
    return blobs;
  };
  std::vector<Blob> blobs = list_blobs();
  std::erase_if(blobs, [&](const Blob& blob) { return !context_.blobs.is_flushed(blob); });
  absl::btree_set<SegmentPosition> invalid_positions;
  for (const Blob& blob : blobs) {
    const auto contents = co_await context_.blobs.read_blob(blob, BlobCheck::kAllCopies);
    LDFS_CO_RETURN_IF_ERROR(contents.status());
    if (contents->has_damaged_copy) invalid_positions.insert(blob.get_position());
  }
  // A blob that was released meanwhile is not damaged, but gone.
  SegmentSet segments;
  uint64_t damaged_bytes = 0;
  for (const Blob& blob : list_blobs()) {
    if (!invalid_positions.contains(blob.get_position())) continue;
    segments.insert(blob.get_position().segment);
    for (const Chunk& chunk : blob.copies[0]) damaged_bytes += chunk.size;
  }
  applied_.evacuate_segments(segments);
  index_.get_directory().evacuate_segments(segments);
  co_return damaged_bytes;
}

Task<Status> GroupStore::restore(GroupSnapshot snapshot) {
  coverage_ = std::move(snapshot.coverage);
  for (const Version& version : snapshot.commit_versions) {
    commit_indexes_[version.epoch] = version.index;
  }
  const StatusOr<bool> has_index = co_await index_.restore(std::move(snapshot.index));
  LDFS_CO_RETURN_IF_ERROR(has_index.status());
  const StatusOr<bool> has_applied = co_await applied_.restore(std::move(snapshot.applied));
  LDFS_CO_RETURN_IF_ERROR(has_applied.status());
  if (!*has_index || !*has_applied) handle_metadata_loss({std::numeric_limits<Epoch>::max(), 0});
  co_return OkStatus();
}

void GroupStore::commit_pending(Version last_version) {
  auto next = pending_.lower_bound({last_version.epoch, 0});
  while (next != pending_.end() && next->first <= last_version) {
    const auto [epoch, index] = next->first;
    const PendingRecord& pending = *next->second;
    if (!pending.is_durable) {
      ++next;
      continue;
    }
    insert_extents(pending);
    notify_observers(pending.record.extent);
    if (pending.record.write_id.session != SessionId{})
      applied_.insert_write({pending.record.write_id, next->first}, pending.record.low_water_mark);
    add_coverage({{epoch, index == 1 ? 0 : index}, {epoch, index + 1}});
    next = erase_pending(next);
  }
}

void GroupStore::insert_extents(const PendingRecord& pending) {
  const Extent& extent = pending.record.extent;
  if (extent.kind == ExtentKind::kTombstone) {
    index_.insert_tombstone({{extent.inode, extent.range.begin}, extent.version});
    return;
  }
  const RangeList ranges = extent.get_ranges();
  const uint64_t payload_size = pending.header.get_payload_size();
  absl::InlinedVector<IndexEntry, 1> entries;
  entries.reserve(ranges.size() + pending.parts.size() - 1);
  uint64_t intact_size = 0;
  for (const RecordChunk& part : pending.parts) {
    const ByteRange positions = part.get_body_range();
    if (positions.end > payload_size) continue;
    ranges.visit_positions(positions, [&](ByteRange range, uint64_t position) {
      entries.push_back({extent.inode, range, extent.version, part.chunk,
                         static_cast<uint32_t>(position - positions.begin)});
    });
    if (positions.begin <= intact_size) intact_size = std::max(intact_size, positions.end);
  }
  // The damaged entries take only the gaps between the parts.
  if (intact_size < payload_size) {
    hit_probe<"storage.committed_record_damaged">();
    ranges.visit_positions(
        {intact_size, payload_size}, [&](ByteRange range, uint64_t /*position*/) {
          entries.push_back(make_damaged_entry({extent.inode, range, extent.version}));
        });
  }
  context_.committed_range_count += entries.size();
  index_.insert_entries(entries);
}

void GroupStore::notify_observers(const Extent& extent) {
  std::erase_if(observers_, [&](const std::weak_ptr<CommitObserver>& weak_observer) {
    const std::shared_ptr<CommitObserver> observer = weak_observer.lock();
    if (observer) (*observer)(extent);
    return !observer;
  });
}

GroupStore::PendingMap::iterator GroupStore::erase_pending(PendingMap::iterator position) {
  PendingRecord& pending = *position->second;
  pending.is_discarded = true;
  --context_.pending_record_count;
  context_.pending_index_cost -= pending.index_cost;
  context_.committed_index_cost += pending.index_cost;
  for (const RecordChunk& part : pending.parts) {
    context_.segments.remove_write_pin(part.chunk.segment);
  }
  context_.schedule.mark_dirty();
  return pending_.erase(position);
}

void GroupStore::handle_metadata_loss(Version max_version) {
  hit_probe<"storage.metadata_lost">();
  log_error("both copies of a metadata blob are damaged; its group needs a backfill");
  coverage_.erase({{}, {max_version.epoch, max_version.index + 1}});
  ++metadata_loss_count_;
  context_.schedule.mark_dirty();
}

}  // namespace ldfs::storage
