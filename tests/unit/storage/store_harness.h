// A store on a simulated disk, with blocking wrappers for its asynchronous methods.
#pragma once

#include "runtime/future.h"
#include "simulator/simulator.h"
#include "storage/store.h"

namespace ldfs {

inline const VersionSet& get_all_versions() {
  static const VersionSet versions{{{{}, {std::numeric_limits<Epoch>::max(), 0}}}};
  return versions;
}

// Each byte depends on `inode`, `version` and its offset, so any slice can be verified.
inline Extent make_data_extent(InodeId inode, ByteRange range, Version version) {
  const uint64_t seed =
      SeededRandom((inode << 48U) ^ (uint64_t{version.epoch} << 32U) ^ version.index)
          .generate_uint64();
  std::vector<uint64_t> words((range.size() / 8) + 2);
  for (size_t index = 0; index < words.size(); ++index) {
    words[index] = seed * (((range.begin / 8) + index) * 2 + 1);
  }
  const char* bytes = reinterpret_cast<const char*>(words.data()) + (range.begin % 8);
  return {inode, range, version, ExtentKind::kData,
          make_payload(Buffer::copy_from({bytes, range.size()}))};
}

inline Extent make_list_extent(InodeId inode, const RangeList& ranges, Version version) {
  std::string bytes;
  ranges.visit_ranges([&](ByteRange range, uint64_t /*position*/) {
    bytes += make_data_extent(inode, range, version).payload.data.view();
  });
  return {inode,
          ranges.get_bounds(),
          version,
          ExtentKind::kData,
          make_payload(Buffer::copy_from(bytes)),
          ranges.get_table()};
}

// Returns `count` ranges like `first`, each `stride` bytes after the previous one.
inline RangeList make_strided_list(ByteRange first, uint64_t stride, uint64_t count) {
  RangeListBuilder builder;
  for (uint64_t shift = 0; shift < count * stride; shift += stride) {
    builder.add_range({first.begin + shift, first.end + shift});
  }
  return builder.build_list();
}

inline Extent make_tombstone(InodeId inode, uint64_t size, Version version) {
  return {inode, {size, kMaxFileSize}, version, ExtentKind::kTombstone};
}

inline bool has_expected_payload(const Extent& extent) {
  const Payload expected =
      make_list_extent(extent.inode, extent.get_ranges(), extent.version).payload;
  return extent.kind == ExtentKind::kData && extent.payload.data == expected.data &&
         extent.payload.checksum == expected.checksum;
}

template <typename T>
T get_checked_value(StatusOr<T> result) {
  LDFS_CHECK(result.ok(), "{}", get_message(result.status()));
  return *std::move(result);
}

struct StoreHarness {
  explicit StoreHarness(uint64_t seed = 1) : simulator(seed) {}

  Task<StatusOr<std::unique_ptr<Store>>> start_opening() {
    durable_sequence = 0;
    failure = OkStatus();
    return Store::open(process.get_runtime(), disk, options,
                       {.on_durable = [this](uint64_t sequence) { durable_sequence = sequence; },
                        .on_failure = [this](Status status) { failure = std::move(status); }});
  }
  void open_store() { store = get_checked_value(simulator.run_task(start_opening())); }
  void kill_store() {
    process.kill();
    store.reset();
  }
  void lose_power() {
    process.lose_power();
    store.reset();
    process.restore_power();
  }
  void restart_store() {
    lose_power();
    open_store();
  }

  void sync_store() { LDFS_CHECK(simulator.run_task(store->sync()).ok()); }
  void wait_until_durable(uint64_t sequence) {
    LDFS_CHECK(simulator.run_until([&] { return durable_sequence >= sequence; }));
  }
  // Returns false if the store is full, as a server would report it.
  bool wait_for_space(uint64_t cost) {
    LDFS_CHECK(simulator.run_until([&] {
      return store->get_space().available_bytes >= cost || !store->get_space().is_reclaiming;
    }));
    return store->get_space().available_bytes >= cost;
  }

  RangeContents read_range(GroupId group, InodeId inode, const RangeList& ranges,
                           ReadLimits limits = {}) {
    RangeContents contents;
    while (true) {
      const RangeContents part =
          get_checked_value(simulator.run_task(store->read(group, inode, ranges, limits)));
      contents.extents.insert(contents.extents.end(), part.extents.begin(), part.extents.end());
      contents.file_size = part.file_size;
      if (!part.next_offset) return contents;
      limits.start_offset = *part.next_offset;
    }
  }
  std::vector<Extent> scan_group(GroupId group, uint64_t page_bytes = kMiB) {
    std::vector<Extent> extents;
    for (std::optional<ScanCursor> cursor = ScanCursor{}; cursor;) {
      const ScanPage page = get_checked_value(
          simulator.run_task(store->scan(group, get_all_versions(), *cursor, page_bytes)));
      extents.insert(extents.end(), page.extents.begin(), page.extents.end());
      cursor = page.next_cursor;
    }
    return extents;
  }
  Status install_extents(GroupId group, std::vector<Extent> extents) {
    return simulator.run_task(store->install(group, std::move(extents), 0));
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("server");
  SimulatedDisk& disk = process.get_disk();
  StoreOptions options{.cluster_id = 1, .server_name = "server", .capacity_bytes = 64 * kMiB};
  uint64_t durable_sequence = 0;
  Status failure;
  std::unique_ptr<Store> store;
};

}  // namespace ldfs
