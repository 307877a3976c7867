// A reference model of one group's extents, in which a file is a short array of equal cells.
#pragma once

#include <map>
#include <set>

#include "common/record.h"

namespace ldfs {

inline constexpr uint64_t kCellCount = 120;

struct Cell {
  Version version;  // Zero for a hole.
  bool is_data = false;

  bool operator==(const Cell&) const = default;
};

// The last cell stands for all higher offsets, which only tombstones reach.
using FileModel = std::array<Cell, kCellCount + 1>;

struct GroupModel {
  uint64_t cell_size = 1;
  std::map<InodeId, FileModel> files;

  std::vector<std::reference_wrapper<Cell>> get_cells(InodeId inode, const RangeList& ranges) {
    std::vector<std::reference_wrapper<Cell>> cells;
    FileModel& file = files[inode];
    ranges.visit_ranges([&](ByteRange range, uint64_t /*position*/) {
      cells.insert(cells.end(), file.begin() + (range.begin / cell_size),
                   file.begin() + std::min(range.end / cell_size, kCellCount + 1));
    });
    return cells;
  }

  // An extent counts for the cells whose last byte it has.
  void apply_extent(const Extent& extent) {
    for (Cell& cell : get_cells(extent.inode, extent.get_ranges())) {
      if (cell.version < extent.version) {
        cell = {extent.version, extent.kind != ExtentKind::kTombstone};
      }
    }
  }

  bool includes_extent(const Extent& extent) {
    return std::ranges::all_of(get_cells(extent.inode, extent.get_ranges()),
                               [&](const Cell& cell) { return cell.version >= extent.version; });
  }

  FileSize get_file_size(InodeId inode) {
    const FileModel& cells = files[inode];
    uint64_t count = kCellCount;
    while (count > 0 && cells.at(count - 1) == cells.back()) --count;
    return {count * cell_size, cells.back().version};
  }

  uint64_t count_data_bytes(InodeId inode, const RangeList& ranges) {
    return cell_size * std::ranges::count_if(get_cells(inode, ranges), &Cell::is_data);
  }

  std::vector<Version> find_newer_versions(InodeId inode, const RangeList& ranges, Version fence) {
    std::set<Version> versions;
    for (const Cell& cell : get_cells(inode, ranges)) {
      if (cell.version > fence) versions.insert(cell.version);
    }
    return {versions.begin(), versions.end()};
  }
};

}  // namespace ldfs
