#include "manager/parity/cell_status.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

#include <set>

#include "manager/parity/cell_view.h"
#include "manager/parity/code_planner.h"
#include "manager/space_policy.h"

namespace ldfs {
namespace {

constexpr size_t kMaxListedFileCount = 8;

// Calls `visit(table, set_index, position_bytes)` for each set that may have cells.
template <typename Visitor>
void visit_used_sets(const PlacementState& state, const CellView& cells, Visitor visit) {
  for (const CodeTable& table : state.map.get_code_tables()) {
    for (uint32_t set_index = 0; set_index < table.count_sets(); ++set_index) {
      if (!cells.is_set_empty(table, set_index))
        visit(table, set_index, cells.estimate_position_bytes(table, set_index));
    }
  }
}

struct SetCounts {
  uint32_t degraded_count = 0;
  uint32_t unavailable_count = 0;
  uint32_t out_of_space_count = 0;
  uint32_t misplaced_count = 0;
  std::set<InodeId> lost_files;
};

// Counts the position on each server that has it. Returns whether one of them lacks space.
bool add_position(const ClusterView& view, const CellView& cells, GroupId group, ServerId owner,
                  uint64_t position_bytes, ClusterStatus& status) {
  bool is_out_of_space = false;
  ++status.servers[owner].cell_position_count;
  for (const auto& [server, report] : cells.get_holders(group)) {
    if (!view[server].is_answering()) continue;
    if (server != owner) ++status.servers[server].cell_position_count;
    is_out_of_space |= report->state == CellState::kOutOfSpace;
    if (report->state >= CellState::kIncomplete)
      status.backfill_remaining_bytes += position_bytes - report->live_bytes;
  }
  return is_out_of_space;
}

SetCounts add_sets(const PlacementState& state, const ClusterView& view, ClusterStatus& status) {
  const CellView cells(view);
  const CodePlanner planner(view, state.targets.parameters.replicas, {});
  SetCounts counts;
  visit_used_sets(state, cells, [&](const CodeTable& table, uint32_t set_index, uint64_t bytes) {
    uint32_t absent_count = 0;
    bool is_lost = false;
    bool is_out_of_space = false;
    for (uint32_t index = 0; const ServerId owner : table.get_set(set_index)) {
      const GroupId group = CellPosition{table.id, set_index, index++}.get_group();
      is_out_of_space |= add_position(view, cells, group, owner, bytes, status);
      const CellGroupReport* report = cells.find_report(group, owner);
      const CellState cell_state = report == nullptr ? CellState::kUnknown : report->state;
      if (!view[owner].is_answering() || cell_state >= CellState::kIncomplete) ++absent_count;
      if (cell_state != CellState::kLost) continue;
      is_lost = true;
      if (counts.lost_files.size() < kMaxListedFileCount)
        counts.lost_files.insert(report->lost_file);
    }
    if (is_out_of_space) ++counts.out_of_space_count;
    if (!planner.is_set_spread(table.get_set(set_index))) ++counts.misplaced_count;
    if (absent_count > kParityCellCount || is_lost) {
      ++counts.unavailable_count;
    } else if (cells.count_incomplete_positions(table, set_index) != 0) {
      ++counts.degraded_count;
    }
  });
  return counts;
}

struct LeavingCells {
  uint64_t bytes = 0;
  std::set<ServerId> targets;   // The servers that the placement rules allow for some of them.
  uint32_t max_cell_count = 0;  // Of the sets that include the drained server.
};

LeavingCells find_leaving_cells(const PlacementState& state, const ClusterView& view,
                                const CodePlanner& planner,
                                const std::set<ServerId>& leaving_servers,
                                ServerId drained_server) {
  LeavingCells cells;
  const auto add_set = [&](const CodeTable& table, uint32_t set_index, uint64_t position_bytes) {
    const std::span<const ServerId> owners = table.get_set(set_index);
    if (absl::c_linear_search(owners, drained_server))
      cells.max_cell_count = std::max(cells.max_cell_count, table.get_cell_count());
    for (size_t index = 0; index < owners.size(); ++index) {
      if (!leaving_servers.contains(owners[index])) continue;
      cells.bytes += position_bytes;
      for (ServerId id = 0; id < view.size(); ++id) {
        if (planner.can_replace(owners, index, id)) cells.targets.insert(id);
      }
    }
  };
  visit_used_sets(state, CellView(view), add_set);
  return cells;
}

}  // namespace

void add_cell_status(const PlacementState& state, const ClusterView& view, Duration grace_period,
                     ClusterStatus& status) {
  if (state.map.get_code_tables().empty()) return;
  const SetCounts counts = add_sets(state, view, status);
  if (!state.is_current()) return;
  if (counts.unavailable_count != 0) {
    status.health = Health::kUnavailable;
    status.problems.push_back(
        {fmt::format(
             "{} code sets lack more than {} cells, so parts of encoded files are unreadable{}{}",
             counts.unavailable_count, kParityCellCount,
             counts.lost_files.empty() ? "" : ", among them the inodes ",
             fmt::join(counts.lost_files, ", ")),
         "start the servers that are down on their previous disks; or delete the files whose reads "
         "fail; or give the stripes up with `ldfs server accept-data-loss`"});
  }
  if (counts.degraded_count != 0) {
    status.health = std::max(status.health, Health::kDegraded);
    status.problems.push_back(
        {fmt::format("{} code sets of encoded files lack cells, or are not audited yet",
                     counts.degraded_count),
         fmt::format(
             "none needed if another host can take them: the rebuild starts when the absent "
             "server returns or is removed, or after {} s",
             grace_period / 1s)});
  }
  if (counts.misplaced_count != 0) {
    status.health = std::max(status.health, Health::kDegraded);
    status.problems.push_back(
        {fmt::format("{} code sets of encoded files have too many cells on one host or in one "
                     "failure domain",
                     counts.misplaced_count),
         "none needed if another host can take them; otherwise add a server in another failure "
         "domain"});
  }
  if (counts.out_of_space_count != 0) {
    status.problems.push_back(
        {fmt::format("the rebuild or move of {} code sets lacks space", counts.out_of_space_count),
         "delete files (`ldfs rm`) or add servers"});
  }
}

Status check_cell_drain(const PlacementState& state, const ClusterView& view, ServerId server) {
  if (state.map.get_code_tables().empty()) return OkStatus();
  CodePlanner planner(view, state.targets.parameters.replicas, {});
  std::vector<ServerId> targets;
  std::set<ServerId> leaving_servers;
  for (ServerId id = 0; id < view.size(); ++id) {
    if (id == server || view[id].mode != ServerMode::kActive) leaving_servers.insert(id);
    if (leaving_servers.contains(id) || !view[id].is_answering()) {
      planner.exclude_server(id);
    } else {
      targets.push_back(id);
    }
  }
  const LeavingCells cells = find_leaving_cells(state, view, planner, leaving_servers, server);
  if (cells.max_cell_count == 0) return OkStatus();
  if (planner.count_placeable_cells() < cells.max_cell_count) {
    return make_error(EBUSY,
                      "encoded files need {} cells on separate hosts, and without server {:?} the "
                      "running servers can take {}; start or add a server first",
                      cells.max_cell_count, view[server].name, planner.count_placeable_cells());
  }
  uint64_t free_bytes = 0;
  uint64_t free_cell_bytes = 0;
  for (const ServerId id : targets) {
    free_bytes += compute_backfill_space(view[id]);
    if (cells.targets.contains(id)) free_cell_bytes += compute_backfill_space(view[id]);
  }
  uint64_t copy_bytes = 0;
  for (const ServerId id : leaving_servers) {
    if (view[id].is_answering()) copy_bytes += view[id].get_live_bytes();
  }
  free_cell_bytes = std::min(free_cell_bytes, free_bytes - std::min(free_bytes, copy_bytes));
  if (cells.bytes <= free_cell_bytes) return OkStatus();
  return make_error(EBUSY,
                    "draining server {:?} needs space for {} bytes of cells; the running servers "
                    "that may take them can store {} besides its copies",
                    view[server].name, cells.bytes, free_cell_bytes);
}

Status check_cell_removal(const PlacementState& state, const ClusterView& view, ServerId server) {
  if (state.map.get_code_tables().empty()) return OkStatus();
  const CellView cells(view);
  uint32_t owned_count = 0;
  uint32_t lost_count = 0;
  visit_used_sets(
      state, cells, [&](const CodeTable& table, uint32_t set_index, uint64_t /*bytes*/) {
        if (!absl::c_linear_search(table.get_set(set_index), server)) return;
        ++owned_count;
        if (cells.count_incomplete_positions(table, set_index, server) > kParityCellCount)
          ++lost_count;
      });
  const std::string& name = view[server].name;
  if (lost_count != 0) {
    return make_error(
        EBUSY,
        "{1} code sets may need the cells of server {0:?}; start the servers that are "
        "down and run `ldfs server drain {0}`, or pass --accept-data-loss",
        name, lost_count);
  }
  if (owned_count == 0 || !view[server].is_answering()) return OkStatus();
  return make_error(EBUSY, "server {0:?} is running and has cells; run `ldfs server drain {0}`",
                    name);
}

}  // namespace ldfs
