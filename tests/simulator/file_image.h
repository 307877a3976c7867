#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <vector>

#include "runtime/disk.h"
#include "simulator/seeded_random.h"

namespace ldfs {

// The sparse contents of one file, with an undo log of the writes that are not durable. A copy
// shares the blocks, which are immutable.
class FileImage {
 public:
  uint64_t get_size() const { return size_; }
  // The offsets of the blocks that hold a byte other than zero.
  std::vector<uint64_t> list_nonzero_blocks() const;
  // `offset` is a multiple of kBlockSize. The result is short at the end of the file.
  Buffer read(uint64_t offset, size_t length) const;
  void write(uint64_t offset, std::string_view data, Durability durability);
  void extend(uint64_t size) { size_ = std::max(size_, size); }

  // A sync covers only what had completed when it started.
  struct SyncPoint {
    uint64_t write_count = 0;
    uint64_t size = 0;
  };
  SyncPoint start_sync() const { return {write_count_, size_}; }
  void finish_sync(const SyncPoint& point);
  // Keeps each unsynced block with `keep_probability`, and drops or tears the others.
  void lose_unsynced_data(SeededRandom& random, double keep_probability);

  // Durable damage.
  void flip_bit(uint64_t offset, uint32_t bit_index = 0);
  void truncate(uint64_t size);
  // Reads of the block that contains `offset` fail until it is written again.
  void add_bad_block(uint64_t offset) { bad_blocks_.insert(offset - (offset % kBlockSize)); }
  bool has_bad_block(ByteRange range) const;

 private:
  struct UndoEntry {
    uint64_t write_number = 0;
    uint64_t offset = 0;
    Buffer previous_block;
  };

  Buffer get_block(uint64_t offset) const;
  void set_block(uint64_t offset, Buffer block);

  uint64_t size_ = 0;
  uint64_t durable_size_ = 0;
  uint64_t write_count_ = 0;
  absl::btree_map<uint64_t, Buffer> blocks_;  // By offset. An absent block is all zeros.
  absl::btree_set<uint64_t> bad_blocks_;      // Their offsets.
  std::vector<UndoEntry> undo_log_;
};

}  // namespace ldfs
