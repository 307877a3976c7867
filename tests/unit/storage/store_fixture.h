#pragma once

#include <gmock/gmock.h>

#include "unit/storage/store_harness.h"

namespace ldfs {

// Writes the records of one group and one epoch.
class StoreFixture : public testing::Test, public StoreHarness {
 public:
  static constexpr GroupId kGroup = 3;
  static constexpr InodeId kInode = 7;
  static constexpr uint64_t kRecordSize = 47'008;

  static ByteRange get_record_range(uint64_t record_number, uint64_t size = kRecordSize) {
    return {record_number * size, (record_number + 1) * size};
  }

  uint64_t append_extent(Extent extent, Duration max_delay = 0s) {
    const uint64_t index = extent.version.index;
    last_sequence = store->append(
        {kGroup, store->get_commit_index(kGroup, 1), {{1, 1}, index}, index, std::move(extent)},
        max_delay);
    return last_sequence;
  }
  uint64_t append_data(InodeId inode, ByteRange range) {
    return append_extent(make_data_extent(inode, range, {1, ++last_index}));
  }
  void commit_all() {
    wait_until_durable(last_sequence);
    store->commit(kGroup, {1, last_index});
  }
  void write_data(InodeId inode, ByteRange range) {
    append_data(inode, range);
    commit_all();
  }
  // Keeps up to 16 records in flight. Returns false if the store is full.
  bool append_when_space_allows(InodeId inode, ByteRange range) {
    const uint64_t cost = get_record_cost(range.size());
    if (last_index % 16 == 0 || store->get_space().available_bytes < cost) commit_all();
    if (!wait_for_space(cost)) return false;
    append_data(inode, range);
    return true;
  }
  // Returns the number of bytes written before the store was full.
  uint64_t write_file(InodeId inode, uint64_t size, uint64_t record_size = kRecordSize) {
    uint64_t offset = 0;
    while (offset < size) {
      const uint64_t end = std::min(offset + record_size, size);
      if (!append_when_space_allows(inode, {offset, end})) break;
      offset = end;
    }
    commit_all();
    return offset;
  }
  void delete_file(InodeId inode) { store->delete_inodes({{{inode, inode + 1}}}); }
  void reopen_store() {
    restart_store();
    last_sequence = 0;
  }

  // Returns the number of bytes of `range` that read back as written.
  uint64_t count_intact_bytes(InodeId inode, ByteRange range) {
    uint64_t count = 0;
    for (uint64_t offset = range.begin; offset < range.end; offset += kMaxStripeSize) {
      const ByteRange part = range.intersect({offset, offset + kMaxStripeSize});
      for (const Extent& extent : read_range(kGroup, inode, part).extents) {
        EXPECT_TRUE(extent.kind == ExtentKind::kDamaged || has_expected_payload(extent));
        count += extent.payload.data.size();
      }
    }
    return count;
  }
  bool has_full_coverage() const {
    return store->get_coverage(kGroup).contains({{1, 0}, {1, last_index + 1}});
  }

  // Changes with each snapshot.
  uint32_t compute_snapshot_checksum() const {
    const FileImage& image = get_first_file("checkpoint-");
    return compute_crc32c(image.read(0, image.get_size()).view());
  }

  // Returns the sorted names of the files that contain `text`.
  std::vector<std::string> list_files(std::string_view text) const {
    std::vector<std::string> names;
    for (const auto& [name, image] : disk.get_files()) {
      if (name.find(text) != std::string::npos) names.push_back(name);
    }
    return names;
  }
  FileImage& get_first_file(std::string_view text) const {
    return *disk.get_files().at(list_files(text).at(0));
  }

  uint64_t last_index = 0;
  uint64_t last_sequence = 0;
};

}  // namespace ldfs
