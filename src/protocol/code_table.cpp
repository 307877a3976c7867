#include "protocol/code_table.h"

namespace ldfs {
namespace {

constexpr uint32_t kGroupsPerSet = 16;
constexpr uint32_t kGroupsPerCode = kGroupsPerSet * kMaxCodeSetCount;

}  // namespace

std::optional<uint32_t> find_code_id(uint32_t data_cell_count) {
  for (uint32_t id = 0; id < kDataCellCounts.size(); ++id) {
    if (kDataCellCounts[id] == data_cell_count) return id;
  }
  return std::nullopt;
}

CellPosition CellPosition::from_group(GroupId cell_group) {
  const uint32_t number = cell_group - kFirstCellGroup;
  return {number / kGroupsPerCode, number % kGroupsPerCode / kGroupsPerSet, number % kGroupsPerSet};
}

GroupId CellPosition::get_group() const {
  return kFirstCellGroup + (code_id * kGroupsPerCode) + (set_index * kGroupsPerSet) + cell_index;
}

bool CodeTable::is_valid() const {
  return id < kDataCellCounts.size() && servers.size() % get_cell_count() == 0 &&
         count_sets() <= kMaxCodeSetCount;
}

const CodeTable* find_code_table(std::span<const CodeTable> tables, uint32_t data_cell_count) {
  const std::optional<uint32_t> id = find_code_id(data_cell_count);
  return id && *id < tables.size() && !tables[*id].servers.empty() ? &tables[*id] : nullptr;
}

std::optional<ServerId> find_cell_owner(std::span<const CodeTable> tables, GroupId cell_group) {
  const CellPosition position = CellPosition::from_group(cell_group);
  if (!is_cell_group(cell_group) || position.code_id >= tables.size()) return std::nullopt;
  const CodeTable& table = tables[position.code_id];
  if (position.set_index >= table.count_sets() || position.cell_index >= table.get_cell_count())
    return std::nullopt;
  return table.get_set(position.set_index)[position.cell_index];
}

std::vector<GroupId> list_owned_groups(std::span<const CodeTable> tables, ServerId server) {
  std::vector<GroupId> groups;
  for (const CodeTable& table : tables) {
    const uint32_t cell_count = table.get_cell_count();
    for (uint32_t index = 0; index < table.servers.size(); ++index) {
      if (table.servers[index] == server)
        groups.push_back(
            CellPosition{table.id, index / cell_count, index % cell_count}.get_group());
    }
  }
  return groups;
}

Revision get_table_revision(std::span<const CodeTable> tables) {
  Revision revision = 0;
  for (const CodeTable& table : tables) revision = std::max(revision, table.revision);
  return revision;
}

void merge_code_tables(std::vector<CodeTable>& tables, std::span<const CodeTable> changed_tables) {
  for (const CodeTable& table : changed_tables) {
    while (tables.size() <= table.id)
      tables.push_back({.id = static_cast<uint32_t>(tables.size())});
    if (table.revision > tables[table.id].revision) tables[table.id] = table;
  }
}

}  // namespace ldfs
