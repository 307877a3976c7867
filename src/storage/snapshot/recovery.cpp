#include "storage/snapshot/recovery.h"

#include "common/probe.h"
#include "storage/log/log_reader.h"
#include "storage/packed_rows.h"

namespace ldfs::storage {
namespace {

class Recovery {
 public:
  Recovery(StoreContext& context, GroupMap& groups, StoreSnapshot snapshot,
           std::vector<ReplayedWrite>& replayed_writes)
      : context_(context),
        groups_(groups),
        replayed_writes_(replayed_writes),
        snapshot_(std::move(snapshot)),
        last_sequence_(snapshot_.last_sequence) {}

  Task<StatusOr<uint64_t>> run(std::vector<FileEntry> listing) {
    restore_segments(listing);
    LDFS_CO_RETURN_IF_ERROR(co_await restore_groups());
    for (const auto& [id, file_bytes] : file_sizes_) {
      if (is_in_log_tail(id)) LDFS_CO_RETURN_IF_ERROR(co_await replay_segment(id, file_bytes));
    }
    LDFS_CO_RETURN_IF_ERROR(
        co_await load_pending_records(RecordKind::kList, &Recovery::load_ranges));
    for (auto& [id, group] : groups_) {
      for (const auto& [epoch, index] : commit_indexes_[id]) group.commit({epoch, index});
    }
    for (const RecordKind kind : {RecordKind::kData, RecordKind::kList}) {
      LDFS_CO_RETURN_IF_ERROR(co_await load_pending_records(kind, &Recovery::load_payload));
    }
    if (context_.segments.has_dangling_reference()) {
      co_return make_error(EBADMSG, "snapshot {} references a segment that it does not list",
                           snapshot_.generation);
    }
    context_.blobs.resume_segments(snapshot_.open_index_segments);
    co_return last_sequence_;
  }

 private:
  GroupStore& get_group(GroupId id) { return groups_.try_emplace(id, context_).first->second; }

  bool is_in_log_tail(SegmentId id) const {
    return get_segment_kind(id) == SegmentKind::kLog && id >= snapshot_.replay_position.segment;
  }

  void restore_segments(const std::vector<FileEntry>& listing) {
    context_.files.raise_next_number(snapshot_.next_segment_number);
    for (const FileEntry& file : listing) {
      if (const std::optional<SegmentId> id = parse_segment_name(file.name)) {
        file_sizes_[*id] = std::min(file.size, kMaxSegmentSize);
        context_.files.raise_next_number(get_segment_number(*id) + 1);
      }
    }
    unpack_rows<3>(snapshot_.packed_segments, [&](const Row<3>& row) {
      const auto [id, size, written_bytes] = row;
      const auto file = file_sizes_.find(id);
      const uint64_t file_bytes = file == file_sizes_.end() ? 0 : file->second;
      restore_segment(id, std::min(file_bytes, size), written_bytes);
    });
    for (const auto& [id, file_bytes] : file_sizes_) {
      if (context_.segments.contains(id)) continue;
      if (is_in_log_tail(id)) {
        restore_segment(id, file_bytes, 0);
      } else {
        context_.files.recycle_segment(id, file_bytes);
      }
    }
  }

  // A power loss may undo the preallocation of the unwritten part, which is not damage.
  void restore_segment(SegmentId id, uint64_t file_bytes, uint64_t written_bytes) {
    const uint64_t size = std::max(round_up_to_block(file_bytes), written_bytes);
    if (file_bytes < size) hit_probe<"storage.segment_missing_or_short">();
    context_.segments.restore_segment(id, size, written_bytes, file_bytes < size);
  }

  Task<Status> restore_groups() {
    std::vector<Task<Status>> restores;
    for (GroupSnapshot& snapshot : snapshot_.groups) {
      for (const Version& version : snapshot.commit_versions) {
        raise_commit_index(snapshot.group, version);
      }
      for (const PendingSnapshot& stored : snapshot.pending) {
        PendingRecord& pending = restore_record(stored.header);
        for (const RecordChunk& part : stored.parts) add_part(pending, part);
      }
      GroupStore& group = get_group(snapshot.group);
      restores.push_back(group.restore(std::move(snapshot)));
    }
    return run_concurrently(context_.clock, std::move(restores));
  }

  Task<Status> replay_segment(SegmentId id, uint64_t file_bytes) {
    // A process crash leaves writes that are visible but not durable.
    LDFS_CO_RETURN_IF_ERROR(co_await context_.files.sync(id));
    const SegmentPosition start = std::max(snapshot_.replay_position, SegmentPosition{id, 0});
    const StatusOr<uint64_t> end = co_await read_log_segment(
        context_.files, context_.identity.log_secret, start, file_bytes,
        [this](const LogEntry& entry, bool is_intact) { replay_entry(entry, is_intact); });
    if (!end.ok()) co_return end.status();
    const Segment segment = context_.segments.get_segment(id);
    context_.segments.restore_segment(id, segment.size, round_up_to_block(*end),
                                      segment.is_damaged);
    co_return OkStatus();
  }

  void replay_entry(const LogEntry& entry, bool is_intact) {
    const RecordHeader& header = entry.record;
    GroupStore& group = get_group(header.group);
    if (header.sequence <= snapshot_.last_sequence) {
      const PendingRecord* pending = group.find_pending(header.version);
      if (pending == nullptr || pending->header.sequence != header.sequence) return;
    } else {
      context_.record_times.add_record(header.group, header.version, entry.times);
    }
    last_sequence_ = std::max(last_sequence_, header.sequence);
    if (header.write_id.session != SessionId{})
      replayed_writes_.push_back(
          {header.sequence, header.inode, entry.times, header.group, header.version.epoch});
    PendingRecord& pending = restore_record(header);
    if (is_intact) add_part(pending, entry.part);
    context_.schedule.mark_dirty();
  }

  // A version that was discarded and appended again is in the log twice, with the same contents. It
  // becomes one record, with the intact parts of both.
  PendingRecord& restore_record(const RecordHeader& header) {
    GroupStore& group = get_group(header.group);
    raise_commit_index(header.group, {header.version.epoch, header.commit_index});
    if (PendingRecord* existing = group.find_pending(header.version)) {
      const RecordHeader& other = existing->header;
      if (other.inode == header.inode && other.range == header.range && other.kind == header.kind &&
          other.payload_checksum == header.payload_checksum) {
        return *existing;
      }
      group.discard_pending(header.version);
    }
    const auto pending = std::make_shared<PendingRecord>(make_record(header), header);
    pending->is_durable = true;
    group.add_pending(pending);
    return *pending;
  }

  void add_part(PendingRecord& pending, const RecordChunk& part) {
    if (part.chunk.size == 0 || part.chunk.segment == 0 ||
        part.get_body_range().end > pending.header.get_body_size()) {
      return;
    }
    context_.segments.add_write_pin(part.chunk.segment);
    pending.parts.insert(
        std::ranges::upper_bound(pending.parts, part.body_offset, {}, &RecordChunk::body_offset),
        part);
  }

  void raise_commit_index(GroupId group, Version version) {
    uint64_t& index = commit_indexes_[group][version.epoch];
    index = std::max(index, version.index);
  }

  Task<Status> load_pending_records(RecordKind kind,
                                    Task<Status> (Recovery::*load)(GroupStore&, PendingRecord&)) {
    std::vector<Task<Status>> loads;
    for (auto& [id, group] : groups_) {
      for (PendingRecord* pending : group.list_pending()) {
        if (pending->header.kind == kind) loads.push_back((this->*load)(group, *pending));
      }
    }
    return run_concurrently(context_.clock, std::move(loads));
  }

  // Without its ranges a list is as unusable as a record without its header, so it is discarded.
  Task<Status> load_ranges(GroupStore& group, PendingRecord& pending) {
    const RecordHeader& header = pending.header;
    const StatusOr<ChunkBytes> bytes = co_await read_section(pending, header.range);
    if (!bytes.ok()) co_return bytes.status();
    if (const auto ranges =
            unpack_ranges(bytes->value_or(Buffer()).view(), header.get_payload_size())) {
      pending.record.extent.range = ranges->get_bounds();
      pending.record.extent.range_table = ranges->get_table();
    } else {
      hit_probe<"storage.list_without_ranges_dropped">();
      group.discard_pending(header.version);
    }
    co_return OkStatus();
  }

  // Discards `pending`, which is not known to be committed, unless its whole payload is intact.
  Task<Status> load_payload(GroupStore& group, PendingRecord& pending) {
    Extent& extent = pending.record.extent;
    const StatusOr<ChunkBytes> bytes =
        co_await read_section(pending, {0, pending.header.get_payload_size()});
    if (!bytes.ok()) co_return bytes.status();
    extent.payload.data = bytes->value_or(Buffer());
    if (!extent.has_valid_payload()) {
      hit_probe<"storage.torn_record_dropped">();
      group.discard_pending(extent.version);
    }
    co_return OkStatus();
  }

  // Returns `section` of the body if all of it is intact. Drops those of its parts that are not.
  Task<StatusOr<ChunkBytes>> read_section(PendingRecord& pending, ByteRange section) {
    std::vector<Chunk> chunks;
    for (const RecordChunk& part : pending.parts) {
      chunks.push_back(section.contains(part.get_body_range()) ? part.chunk : Chunk{});
    }
    const auto results = co_await context_.reader.read_chunks(std::move(chunks));
    if (!results.ok()) co_return results.status();

    Buffer data = Buffer::allocate(section.size());
    uint64_t intact_end = section.begin;
    auto result = results->begin();
    for (const RecordChunk& part : std::exchange(pending.parts, {})) {
      const ChunkBytes& bytes = *result++;
      if (bytes && part.body_offset <= intact_end) {
        std::copy_n(bytes->data(), bytes->size(), data.data() + (part.body_offset - section.begin));
        intact_end = std::max(intact_end, part.get_body_range().end);
      } else if (section.contains(part.get_body_range())) {
        context_.segments.remove_write_pin(part.chunk.segment);
        continue;
      }
      pending.parts.push_back(part);
    }
    co_return intact_end == section.end ? ChunkBytes(std::move(data)) : std::nullopt;
  }

  StoreContext& context_;
  GroupMap& groups_;
  std::vector<ReplayedWrite>& replayed_writes_;
  StoreSnapshot snapshot_;
  uint64_t last_sequence_;
  std::map<SegmentId, uint64_t> file_sizes_;
  // The highest commit index that the snapshot or any record shows.
  std::map<GroupId, std::map<Epoch, uint64_t>> commit_indexes_;
};

}  // namespace

Task<StatusOr<uint64_t>> recover_state(StoreContext& context, GroupMap& groups,
                                       StoreSnapshot snapshot, std::vector<FileEntry> listing,
                                       std::vector<ReplayedWrite>& replayed_writes) {
  Recovery recovery(context, groups, std::move(snapshot), replayed_writes);
  co_return co_await recovery.run(std::move(listing));
}

}  // namespace ldfs::storage
