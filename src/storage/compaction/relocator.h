#pragma once

#include "storage/extents/extent_writer.h"
#include "storage/extents/read_cost.h"
#include "storage/index/extent_index.h"

namespace ldfs::storage {

// Copies the payload of index entries to data segments, and points the entries at the copies. It
// works in batches of bounded memory and event loop time.
class Relocator {
 public:
  explicit Relocator(StoreContext& context)
      : context_(context), writer_(context, RetainedSpares::kForIndex) {}

  // The caller pins the segment of `entry` until finish_copying() has ended.
  void add_entry(ExtentIndex& index, const IndexEntry& entry);
  // If true, call copy_batch() before adding more.
  bool is_batch_full() const;
  Task<Status> copy_batch();
  Task<Status> finish_copying();

 private:
  struct Relocation {
    ExtentIndex* index = nullptr;
    std::vector<IndexEntry> old_entries;  // Ascending.
    std::vector<IndexEntry> new_entries;  // For the same keys.
  };

  Task<Status> copy_payload(Relocation& relocation);
  Task<Status> replace_copied_entries();

  StoreContext& context_;
  ExtentWriter writer_;
  std::vector<Relocation> batch_;
  ReadCost batch_cost_;
  // These wait for a flush of `writer_`.
  std::vector<Relocation> copied_;
  uint64_t unflushed_cost_ = 0;
};

}  // namespace ldfs::storage
