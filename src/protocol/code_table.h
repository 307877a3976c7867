// The part of the cluster map that places cells.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/shadow_inode.h"
#include "common/status.h"

namespace ldfs {

inline constexpr uint32_t kParityCellCount = 2;
// The codes, indexed by CodeTable::id.
inline constexpr std::array<uint32_t, 2> kDataCellCounts{4, 8};
inline constexpr uint32_t kMaxCellCount = kDataCellCounts.back() + kParityCellCount;
inline constexpr uint32_t kMaxCodeSetCount = 1024;

// Returns the CodeTable::id of a code, or nothing if there is no such code.
std::optional<uint32_t> find_code_id(uint32_t data_cell_count);

// One position of one code set. Its cells are one group of a server's store.
struct CellPosition {
  uint32_t code_id = 0;
  uint32_t set_index = 0;
  uint32_t cell_index = 0;  // The data cells come first.

  static CellPosition from_group(GroupId cell_group);
  GroupId get_group() const;
};

// The code sets of one code. A code set has a server for each cell of a codeword. The first
// encoding creates the table, and the number of sets never changes.
struct CodeTable {
  uint32_t id = 0;
  Revision revision = 0;          // Of the last change.
  std::vector<ServerId> servers;  // The sets, concatenated.
  // The sorted inodes of the shadows whose lost stripes an administrator has given up.
  std::vector<InodeId> abandoned_shadows;

  bool is_valid() const;
  uint32_t get_cell_count() const { return kDataCellCounts[id] + kParityCellCount; }
  uint32_t count_sets() const { return servers.size() / get_cell_count(); }
  // Returns the index of the set that has the stripes of a file's `group`.
  uint32_t locate_set(GroupId group) const { return group % count_sets(); }
  std::span<const ServerId> get_set(uint32_t set_index) const {
    return std::span(servers).subspan(size_t{set_index} * get_cell_count(), get_cell_count());
  }
};

// `tables` is indexed by id. Returns null if the code has no table.
const CodeTable* find_code_table(std::span<const CodeTable> tables, uint32_t data_cell_count);
// Returns nothing if `tables` has no such position.
std::optional<ServerId> find_cell_owner(std::span<const CodeTable> tables, GroupId cell_group);
// Returns the cell groups of the positions that `server` owns.
std::vector<GroupId> list_owned_groups(std::span<const CodeTable> tables, ServerId server);
// Returns the revision of the last change of any table.
Revision get_table_revision(std::span<const CodeTable> tables);
// Takes those of `changed_tables` that are newer.
void merge_code_tables(std::vector<CodeTable>& tables, std::span<const CodeTable> changed_tables);

}  // namespace ldfs
