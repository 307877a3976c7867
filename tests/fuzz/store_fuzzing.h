// The parts that the fuzzers of the storage formats share.
#pragma once

#include "common/codec.h"
#include "storage/snapshot/root_files.h"
#include "unit/storage/store_harness.h"

namespace ldfs {

// A stopped store with a few index pages, applied entries and a pending list.
struct FuzzedStore : StoreHarness {
  FuzzedStore() {
    options.segment_bytes = 32 * kKiB;
    options.max_page_extents = 4;
    open_store();
    for (uint64_t index = 1; index <= 8; ++index) {
      const Extent extent =
          index == 3 ? make_tombstone(1, 15, {1, index})
                     : make_list_extent(1,
                                        make_strided_list({index * 10, (index * 10) + 12}, 17,
                                                          index % 2 == 0 ? 3 : 1),
                                        {1, index});
      store->append({0, 0, {{1, index}, 1}, 0, extent});
    }
    wait_until_durable(8);
    store->commit(0, {1, 7});
    sync_store();
    kill_store();
    storage::RootFiles root_files(process.get_clock(), disk);
    const auto listing = get_checked_value(simulator.run_task(disk.list_files()));
    snapshot = get_checked_value(simulator.run_task(root_files.read_snapshot(listing, options)))
                   .value_or(storage::StoreSnapshot{});
  }

  void write_segment(storage::SegmentPosition position, std::string bytes) {
    bytes.resize(storage::round_up_to_block(bytes.size()));
    disk.get_files()
        .at(storage::format_segment_name(position.segment))
        ->write(position.offset, bytes, Durability::kSynced);
  }

  // Whatever the disk holds, the store refuses it or stays consistent through use and a restart.
  void recover_and_use() {
    auto opened = simulator.run_task(start_opening());
    if (!opened.ok()) return;
    store = *std::move(opened);
    for (const GroupId group : store->list_groups()) {
      store->commit(group, {1, 100});
      LDFS_CHECK(install_extents(group, {make_tombstone(1, 55, {1, 6})}).ok());
      const auto page = simulator.run_task(store->scan(group, get_all_versions(), {}, kMiB));
      for (const Extent& extent : page.value_or(ScanPage{}).extents) {
        LDFS_CHECK(storage::is_valid_extent(extent.inode, extent.range, extent.kind) &&
                   extent.payload.has_valid_checksum());
      }
      const auto contents =
          simulator.run_task(store->read(group, 1, make_strided_list({0, 60}, 70, 3), {}));
      LDFS_CHECK(contents.ok() || get_errno(contents.status()) == EIO);
    }
    simulator.run_for(4s);
    restart_store();
  }

  storage::StoreSnapshot snapshot;
};

}  // namespace ldfs
