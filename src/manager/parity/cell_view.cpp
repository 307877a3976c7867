#include "manager/parity/cell_view.h"

namespace ldfs {

CellView::CellView(const ClusterView& view) : view_(view) {
  for (ServerId server = 0; server < view.size(); ++server) {
    for (const CellGroupReport& report : view[server].heartbeat.cells.groups)
      holders_[report.group].push_back({server, &report});
  }
}

const CellGroupReport* CellView::find_report(GroupId group, ServerId server) const {
  const std::span<const Holder> holders = get_holders(group);
  const auto holder = std::ranges::find(holders, server, &Holder::server);
  return holder != holders.end() && view_[server].is_answering() ? holder->report : nullptr;
}

std::span<const CellView::Holder> CellView::get_holders(GroupId group) const {
  const auto found = holders_.find(group);
  if (found == holders_.end()) return {};
  return found->second;
}

uint64_t CellView::estimate_position_bytes(const CodeTable& table, uint32_t set_index) const {
  uint64_t bytes = 0;
  for (uint32_t index = 0; index < table.get_cell_count(); ++index) {
    for (const Holder& holder : get_holders(CellPosition{table.id, set_index, index}.get_group())) {
      if (view_[holder.server].is_answering()) bytes = std::max(bytes, holder.report->live_bytes);
    }
  }
  return bytes;
}

bool CellView::is_set_empty(const CodeTable& table, uint32_t set_index) const {
  return estimate_position_bytes(table, set_index) == 0 &&
         count_incomplete_positions(table, set_index) < table.get_cell_count();
}

uint32_t CellView::count_incomplete_positions(const CodeTable& table, uint32_t set_index,
                                              std::optional<ServerId> excluded_server) const {
  uint32_t count = 0;
  for (uint32_t index = 0; const ServerId owner : table.get_set(set_index)) {
    const CellGroupReport* report =
        find_report(CellPosition{table.id, set_index, index++}.get_group(), owner);
    if (owner == excluded_server || report == nullptr || report->state != CellState::kComplete)
      ++count;
  }
  return count;
}

bool CellView::is_gone(ServerId server) const {
  return view_[server].mode == ServerMode::kRemoved && view_[server].liveness == ServerState::kDown;
}

bool CellView::is_set_lost(const CodeTable& table, uint32_t set_index) const {
  uint32_t count = 0;
  for (uint32_t index = 0; const ServerId owner : table.get_set(set_index)) {
    const CellGroupReport* report =
        find_report(CellPosition{table.id, set_index, index++}.get_group(), owner);
    const CellState state = report == nullptr ? CellState::kUnknown : report->state;
    if (state == CellState::kLost) return true;
    if (is_gone(owner) || state >= CellState::kIncomplete) ++count;
  }
  return count > kParityCellCount;
}

}  // namespace ldfs
