#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <optional>

#include "runtime/future.h"
#include "storage/segments/chunk.h"
#include "storage/segments/disk_health.h"
#include "storage/store_options.h"

namespace ldfs::storage {

std::string format_segment_name(SegmentId id);
std::optional<SegmentId> parse_segment_name(const std::string& name);

// How many spare files a new segment must leave. They let a store snapshot a deletion and reclaim
// its space when another program has filled the file system.
enum class RetainedSpares : uint8_t { kNone = 0, kForIndex = 2, kForIndexAndCompaction = 3 };

// The files behind segments: creation, recycling by rename, removal and I/O.
class SegmentFiles {
 public:
  SegmentFiles(Clock& clock, Disk& disk, DiskHealth& health, const StoreOptions& options,
               uint64_t segment_bytes)
      : clock_(clock),
        disk_(disk),
        health_(health),
        options_(options),
        segment_bytes_(segment_bytes) {}

  uint64_t get_next_number() const { return next_number_; }
  void raise_next_number(uint64_t number) { next_number_ = std::max(next_number_, number); }

  // Returns a new id and prepares its file in the background, for as long as that takes.
  SegmentId create_segment(SegmentKind kind, RetainedSpares spares);
  bool is_ready(SegmentId id) const { return !preparing_.contains(id); }
  // Takes over the file of a segment that neither recovery nor any I/O in progress can need.
  void recycle_segment(SegmentId id, uint64_t file_bytes);

  // Waits until the file is ready. The data is durable on success.
  Task<Status> write(SegmentId id, uint64_t offset, std::vector<Buffer> parts);
  // Returns exactly `length` bytes. Those that are unreadable, past the end of the file or in a
  // missing file are zeros.
  Task<StatusOr<Buffer>> read(SegmentId id, uint64_t offset, size_t length);
  Task<Status> sync(SegmentId id);
  // The next access opens the file by its name again.
  void close_file(SegmentId id) { open_files_.erase(id); }

  const SpaceShare& get_space_share() const { return options_.space_share; }
  // The size of the files that belong to no segment.
  uint64_t get_free_file_bytes() const {
    return removing_bytes_ + (free_files_.size() * segment_bytes_);
  }
  // Whether removing free files would return space to the file system, or is doing so.
  bool has_surplus_files() const;
  uint64_t get_file_system_free_bytes() const;
  // The size of the data segments that compaction can get without waiting for space.
  uint64_t get_compaction_space() const;
  // Whether a segment is waiting for the file system to have space.
  bool is_blocked() const { return !blocked_.empty(); }
  Task<> refresh_free_bytes();
  // Creates missing spare files, and removes the free files that have not been needed for a while
  // or, with `is_space_needed`, all of them.
  Task<> adjust_free_files(bool is_space_needed);

 private:
  struct FreeFile {
    SegmentId id = 0;
    TimePoint free_since;
  };

  Task<> prepare_segment(SegmentId id, RetainedSpares spares);
  Task<Status> try_prepare_segment(SegmentId id, RetainedSpares spares);
  Task<Status> reuse_free_file(SegmentId id);
  Task<Status> allocate_file(SegmentId id);
  Task<> remove_oldest_free_file();
  Task<> remove_file(SegmentId id, uint64_t file_bytes);
  // Waits out a resource shortage. Any other error but ENOENT fails the disk.
  Task<StatusOr<std::shared_ptr<File>>> open_existing_file(SegmentId id);
  Task<StatusOr<std::shared_ptr<File>>> open_file(SegmentId id, OpenMode mode);

  Clock& clock_;
  Disk& disk_;
  DiskHealth& health_;
  const StoreOptions& options_;
  uint64_t segment_bytes_;
  uint64_t next_number_ = 1;
  uint64_t file_system_free_bytes_ = 0;
  uint64_t other_file_bytes_ = 0;  // Of the disk's other stores, when the free space was read.
  uint64_t removing_bytes_ = 0;
  // The segments whose last preparation failed, unless space was freed since.
  absl::btree_set<SegmentId> blocked_;
  absl::btree_set<SegmentId> preparing_;
  std::deque<FreeFile> free_files_;  // Oldest first.
  absl::btree_map<SegmentId, std::shared_ptr<File>> open_files_;
  Condition prepared_{clock_};
  TaskGroup tasks_;
};

}  // namespace ldfs::storage
