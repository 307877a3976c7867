// One server's durable state: the logs, extent indexes and applied tables of its groups.
//
// For each group the store holds:
// - Pending records: appended, but not known to be committed. They are invisible to reads and free
//   no space. Their payloads stay in memory, also after recovery.
// - Extents: the committed data. For each byte the highest version wins, in any order of arrival.
// - The coverage: the versions v such that, for each byte of record v, either the extents include
//   that byte at v, or a committed record with a higher version exists in the cluster. The coverage
//   never overstates: a store that loses metadata, at recovery or later, shrinks it. Lost payload
//   leaves the coverage as it is and makes the extent kDamaged.
//
// A mutation takes effect in memory at once. It is durable after a later sync(), and without one
// within about a second. Recovery never yields coverage without the extents that it stands for.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/data_map.h"
#include "common/file_usage.h"
#include "common/interval_set.h"
#include "common/record.h"
#include "runtime/disk.h"
#include "runtime/future.h"
#include "runtime/runtime.h"
#include "storage/store_options.h"

namespace ldfs {

struct StoreSpace {
  // The configured capacity, lowered to what the file system can provide.
  uint64_t capacity_bytes = 0;
  // Includes garbage; excludes preallocated free space.
  uint64_t used_bytes = 0;
  // What new data may still take, in units of get_record_cost(). Excludes a reserve for tombstones,
  // tail copies, metadata and compaction.
  uint64_t available_bytes = 0;
  // The garbage that compaction frees when an install() lacks space.
  uint64_t reclaimable_bytes = 0;
  // Whether deletion or compaction under way will raise `available_bytes`.
  bool is_reclaiming = false;
  // As `available_bytes`, for system inodes. They may also take half of the tombstones' reserve.
  uint64_t system_bytes = 0;
  // What the records of transactions that free no space may take. It excludes all of that reserve.
  uint64_t transaction_bytes = 0;
  // Garbage that is no longer in `used_bytes`, and that the next snapshot makes available.
  uint64_t released_bytes = 0;
};

// Bounds the memory and the event loop time of one Store::read().
struct ReadLimits {
  // The read ignores the bytes below this offset.
  uint64_t start_offset = 0;
  // Each distinct chunk costs its size and 1,664 bytes, and each extent 384 bytes.
  uint64_t max_cost = 2 * kMiB;
  // If false, a read that would have a `next_offset` returns no extents.
  bool allows_partial_result = true;
  bool allows_read_ahead = true;
  // Reads only the index, and returns each extent as kDamaged. EAGAIN unless a read of one stalls.
  bool omits_payload = false;
  // An extent that is a whole chunk may be returned unverified; see RangeContents::is_verified.
  bool allows_unverified_data = false;
  // The extents have no payload, and are kDamaged only if that is known already.
  bool reads_index_only = false;
};

struct RangeContents {
  // The extents other than tombstones, clipped to the ranges and sorted. The gaps are holes.
  std::vector<Extent> extents;
  FileSize file_size;
  // If set, the read ended early, and says nothing about the bytes from this offset on.
  std::optional<uint64_t> next_offset;
  // If false, a payload may differ from its checksum, and may then hold bytes of any other file.
  // It must keep that checksum.
  bool is_verified = true;
};

struct ScanPage {
  // Of all kinds. A file's tombstones are whole, and on the page that has their `range.begin`.
  std::vector<Extent> extents;
  std::optional<ScanCursor> next_cursor;  // Empty on the last page.
};

// An upper bound on the amount by which a record lowers StoreSpace::available_bytes.
constexpr uint64_t get_record_cost(uint64_t payload_size) {
  // The gap before a large payload, which lets the disk take it from the receive buffer. Both ends
  // of a replication link compute this cost, so it covers every rule.
  uint64_t gap_bytes = 0;
  for (const ZeroCopyRule rule : {kSectorZeroCopyRule, kPageZeroCopyRule}) {
    if (payload_size >= rule.min_part_size) gap_bytes = rule.alignment;
  }
  return payload_size + (payload_size / 896) + 256 + gap_bytes;
}

// What the store sets aside for the index entries of a list, until a snapshot has written them.
inline uint64_t get_index_cost(const RangeTable& range_table) {
  return 16 * range_table.count_rows();
}

inline uint64_t get_record_cost(uint64_t payload_size, const RangeTable& range_table) {
  if (range_table.empty()) return get_record_cost(payload_size);
  // Each large range has its own chunk, and so have the small ones between two large ones.
  const uint64_t chunk_count =
      std::min<uint64_t>(range_table.count_rows(), 2 * (payload_size / kMinSeparateRangeSize));
  return get_record_cost(payload_size) + (chunk_count * get_record_cost(0)) +
         get_record_cost(range_table.size()) + get_index_cost(range_table);
}

inline uint64_t get_record_cost(const Extent& extent) {
  return get_record_cost(extent.get_data_size(), extent.range_table);
}

// Receives the extent of a record, with its payload, as it is committed. It must not call the
// store.
using CommitObserver = absl::AnyInvocable<void(const Extent&)>;

class Store {
 public:
  // Handlers run from the event loop, never inside a call to the store.
  struct Handlers {
    // All records up to this result of append() are durable.
    absl::AnyInvocable<void(uint64_t sequence)> on_durable;
    // A write or sync failed, or the disk is dead or emptied. Nothing becomes durable afterwards.
    absl::AnyInvocable<void(Status)> on_failure;
    // A snapshot is about to end the replay of all records so far. It waits for the result.
    absl::AnyInvocable<Future<bool>()> on_snapshot;
  };

  // Recovers `disk`, or formats it if it is empty. Fails without changing it if it belongs to
  // another cluster or server, or has an unknown format version.
  static Task<StatusOr<std::unique_ptr<Store>>> open(Runtime runtime, Disk& disk,
                                                     StoreOptions options, Handlers handlers);

  // Equivalent to a crash of the process.
  virtual ~Store() = default;

  virtual DiskId get_disk_id() const = 0;
  // The data directory, for other files than the store's, with the error handling of CheckedDisk.
  virtual Disk& get_disk() = 0;
  // Whether the disk has not answered a probe for 15 s. This ends with its answer.
  virtual bool is_disk_stalled() const = 0;
  // Takes constant time.
  virtual StoreSpace get_space() const = 0;
  // The memory of the loaded index pages.
  virtual uint64_t get_page_memory_bytes() const = 0;
  // The highest cluster map revision that this server has seen.
  virtual Revision get_map_revision() const = 0;
  virtual void set_map_revision(Revision revision) = 0;
  // Makes all earlier mutations durable.
  virtual Task<Status> sync() = 0;
  // As sync(), but fails with ENOSPC once writes have waited for space for 600 ms.
  virtual Task<Status> try_sync() = 0;
  // As try_sync(), but only for the pending records of `group` up to `last_version`. It starts no
  // write.
  virtual Task<Status> sync_pending(GroupId group, Version last_version) = 0;

  // Adds a pending record, starts to write it, and returns an increasing sequence number. The
  // caller has verified its checksum and accounted for its space; it may dip into the reserve. Its
  // version is not pending already. A group's pending records may have gaps and span several
  // epochs. The write may start up to `max_delay` later, so that more records share it.
  // `times` become durable with the record.
  virtual uint64_t append(Record record, Duration max_delay, const MeasuredTimes& times) = 0;
  uint64_t append(Record record, Duration max_delay = 0s) {
    return append(std::move(record), max_delay, {});
  }
  // Keeps the `max_receive_time` of `bounds`, which are from other servers, from the next snapshot
  // on.
  virtual void add_time_bounds(GroupId group, const std::vector<StoredTimes>& bounds) = 0;
  // Returns the times of the group's newest records and of some older ones, in version order. An
  // entry whose start follows its receipt is only a bound on the receipts up to its version.
  virtual std::vector<StoredTimes> list_record_times(GroupId group) const = 0;
  // Notes that the clock of an earlier boot would read at least `time` now. Returns whether that
  // changes the results of list_record_times().
  virtual bool record_clock_reading(ClockId clock_id, Duration time) = 0;
  // The result of the last append(), also across a restart if that record has survived.
  virtual uint64_t get_last_sequence() const = 0;
  // A second call returns nothing.
  virtual std::vector<ReplayedWrite> take_replayed_writes() = 0;
  // Whether the reserve can take records of this total cost when `available_bytes` is 0.
  virtual bool has_reserve(uint64_t cost) const = 0;
  // The result is null if there is none, and valid until the next mutation.
  virtual const Record* find_pending(GroupId group, Version version) const = 0;
  virtual bool has_durable_pending(GroupId group, Version version) const = 0;
  // In version order; valid until the next mutation.
  virtual std::vector<const Record*> list_pending(GroupId group) const = 0;
  // Moves the pending records of `version.epoch` up to `version.index`, which are durable, into the
  // extents, the applied table and the coverage. Record (e, i) covers [(e, i), (e, i + 1)), and
  // (e, 1) also covers (e, 0). Recovery does the same for each surviving Record::commit_index.
  virtual void commit(GroupId group, Version version) = 0;
  // Reports the commits of `group` for as long as `observer` exists.
  virtual void observe_commits(GroupId group, std::weak_ptr<CommitObserver> observer) = 0;
  // The highest index of `epoch` that commit() or recovery has shown to be committed, even if the
  // record is missing. Defined until the epoch is closed; drop_group() does not reset it.
  virtual uint64_t get_commit_index(GroupId group, Epoch epoch) const = 0;
  // The ranges that commits have added to the index since the store was opened.
  virtual uint64_t get_committed_range_count() const = 0;
  // Commits the durable pending records of `epoch` up to `end_index` and discards its other pending
  // records. If the coverage then has indexes 1 to `end_index`, it gains [(epoch, 0), (epoch + 1,
  // 0)). Without `end_index`, only discards. Writes nothing if it changes nothing.
  virtual void close_epoch(GroupId group, Epoch epoch, std::optional<uint64_t> end_index) = 0;

  // Returns the versions above `fence` of the extents, tombstones included, that overlap `ranges`.
  // Returns nothing if that needs a part of the index that is on disk: call load_index(), and
  // retry. For a range that ends at kMaxFileSize it returns only the highest version of the data,
  // or that of a tombstone in the same page of the index if that page is on disk.
  virtual std::optional<std::vector<Version>> find_newer_versions(GroupId group, InodeId inode,
                                                                  const RangeList& ranges,
                                                                  Version fence) = 0;
  // Returns the versions of tombstones among those, in order. find_newer_versions() has succeeded
  // with the same arguments, since the last suspension.
  virtual std::vector<Version> list_newer_tombstones(GroupId group, InodeId inode,
                                                     const RangeList& ranges, Version fence) = 0;
  virtual Task<Status> load_index(GroupId group, InodeId inode, const RangeList& ranges) = 0;
  // Returns the contents of `ranges`, or of their first part, at one instant during the call.
  // Payloads are verified against the stored checksums; an extent that fails becomes kDamaged.
  // A record may come back as several extents. This and get_file_size() fail with EIO if
  // get_loss_count() rises during the call.
  virtual Task<StatusOr<RangeContents>> read(GroupId group, InodeId inode, RangeList ranges,
                                             ReadLimits limits) = 0;
  virtual Task<StatusOr<FileSize>> get_file_size(GroupId group, InodeId inode) = 0;
  // Returns nothing if that needs a part of the index that is on disk, which get_file_size() loads.
  virtual std::optional<FileSize> find_file_size(GroupId group, InodeId inode) = 0;
  // As get_file_size(), for all of `inodes` at one instant. Their pages stay loaded until the
  // caller next suspends, and so do those of `ranges` of the first inode.
  virtual Task<StatusOr<std::vector<FileSize>>> get_file_sizes(GroupId group,
                                                               std::vector<InodeId> inodes,
                                                               const RangeList& ranges) = 0;
  // Returns the map of a non-empty first part of `range` at one instant during the call, in units
  // of kBlockSize. Damaged extents count as data. It reads no payload, and fails as read() does.
  virtual Task<StatusOr<DataMap>> map_data(GroupId group, InodeId inode, ByteRange range,
                                           size_t max_range_count) = 0;
  // The file's bytes that are no holes, or kMaxFileSize if counting them needs the entries of more
  // than `max_scan_count` index pages. The second returns nothing if a page must be loaded.
  virtual Task<StatusOr<uint64_t>> count_file_bytes(GroupId group, InodeId inode,
                                                    size_t max_scan_count) = 0;
  virtual std::optional<uint64_t> find_file_bytes(GroupId group, InodeId inode,
                                                  size_t max_scan_count) = 0;
  // Returns up to `max_count` files from `first_inode` on. The pages together have each file that
  // a record from `min_version` on has changed, and perhaps others, but no system inode. Unless
  // `min_version` is below that of the previous call, it visits only changed parts of the index.
  virtual Task<StatusOr<ChangedFiles>> list_changed_files(GroupId group, Version min_version,
                                                          InodeId first_inode,
                                                          size_t max_count) = 0;

  // The applied table holds the write ids of committed records. An entry is dropped when its
  // session's low-water mark passes it, and expires after an hour, when the table is full, when all
  // tables exceed a quarter of the memory budget, or after
  // StoreOptions::low_space_applied_entry_lifetime.
  virtual std::optional<Version> find_applied(GroupId group, const WriteId& write_id) const = 0;
  // Returns the lowest request number, from that of `write_id` on, that the session has an entry
  // for.
  virtual std::optional<uint64_t> find_next_applied(GroupId group,
                                                    const WriteId& write_id) const = 0;
  // The highest version whose entry has expired.
  virtual Version get_expired_version(GroupId group) const = 0;
  // At most 100,000 entries, which is the limit of a group's table.
  virtual std::vector<AppliedWrite> list_applied(GroupId group) const = 0;
  virtual void merge_applied(GroupId group, std::vector<AppliedWrite> writes,
                             Version expired_version) = 0;

  virtual const VersionSet& get_coverage(GroupId group) const = 0;
  // Increases whenever the coverage of `group` shrinks, or would have if it had not been empty: the
  // extents installed before then may be gone.
  virtual uint64_t get_loss_count(GroupId group) const = 0;
  virtual void add_coverage(GroupId group, const VersionSet& versions) = 0;
  // Returns extents from `cursor` on whose version is in `versions`, verified as by read() but
  // never from a cache. A page ends once its cost, as in ReadLimits, reaches `max_cost`, and may be
  // empty.
  virtual Task<StatusOr<ScanPage>> scan(GroupId group, VersionSet versions, ScanCursor cursor,
                                        uint64_t max_cost) = 0;
  // Reads what a restart needs for `group` and scan() does not read: the root files, the names and
  // sizes of the segments, and all copies of the group's directory and applied blocks. Starts to
  // rewrite what is damaged, and returns its size. Without `group`, it reads no group's blocks.
  virtual Task<StatusOr<uint64_t>> verify_metadata(std::optional<GroupId> group) = 0;
  // Waits until the repairs by verify_metadata(), scan() and install() are durable. Fails with
  // ENOSPC if they wait for space.
  virtual Task<Status> sync_repairs() = 0;
  // Merges committed extents from another server. At equal versions kData replaces kDamaged, and
  // kEncoded both; an extent that changes nothing takes no space. Fails with ENOSPC if they would
  // leave less than `retained_bytes` available, after up to 500 ms for a compaction that is under
  // way.
  virtual Task<Status> install(GroupId group, std::vector<Extent> extents,
                               uint64_t retained_bytes) = 0;
  // Whether `group` has an extent that is known to be kDamaged. Cheap.
  virtual bool has_damage(GroupId group) const = 0;

  // Makes the extents kEncoded that are older than their file's FileRegister::kShadow. It visits
  // the files whose register has been written since the last call, or all files.
  virtual Task<Status> free_encoded_payloads(GroupId group, bool includes_all_files) = 0;
  // Whether some byte of the file has data of a lower version. It fails as read() does.
  virtual Task<StatusOr<bool>> has_extent_below(GroupId group, InodeId inode, Version version) = 0;

  // The groups that have extents, coverage or pending records.
  virtual std::vector<GroupId> list_groups() const = 0;
  // The payload bytes of the group's extents.
  virtual uint64_t get_live_bytes(GroupId group) const = 0;
  // Deletes the group's extents, applied table and coverage, and keeps its pending records.
  virtual void drop_group(GroupId group) = 0;
  // Deletes the extents and registers of `inodes` in all groups; scan() may return some until the
  // next sync(). Until the store is reopened, later commits and installs add no extent to them.
  virtual void delete_inodes(const InodeSet& inodes) = 0;
  virtual const InodeSet& get_deleted_inodes() const = 0;
  bool is_deleted(InodeId inode) const { return get_deleted_inodes().contains_value(inode); }
};

}  // namespace ldfs
