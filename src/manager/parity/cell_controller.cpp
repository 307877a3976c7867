#include "manager/parity/cell_controller.h"

#include "common/log.h"
#include "common/probe.h"
#include "manager/space_policy.h"

namespace ldfs {
namespace {

constexpr Duration kRoundInterval = 250ms;

bool can_take_cells(const ServerView& server) {
  return server.mode == ServerMode::kActive && server.is_answering() &&
         !server.heartbeat.is_stopping && !server.heartbeat.is_full;
}

}  // namespace

CodePlanner CellController::make_planner() const {
  return {view_, context_.get_replicas(), state_.targets.parameters.servers};
}

Task<StatusOr<uint32_t>> CellController::prepare_code(uint64_t size) {
  // The namespace journal and its mirror would be on only two disks.
  if (context_.get_replicas() < kParityCellCount) {
    co_return make_error(EOPNOTSUPP, "parity needs replicas = {} or more, but the cluster has {}",
                         kParityCellCount, context_.get_replicas());
  }
  CodePlanner planner = make_planner();
  const StatusOr<uint32_t> code_id = planner.select_code();
  LDFS_CO_RETURN_IF_ERROR(code_id.status());
  const uint32_t data_cell_count = kDataCellCounts.at(*code_id);
  const auto find_table = [&] {
    return find_code_table(state_.map.get_code_tables(), data_cell_count);
  };
  if (find_table() == nullptr) {
    CodeTable table = planner.create_table(*code_id);
    if (table.servers.empty())
      co_return make_error(EOPNOTSUPP, "parity needs the disks of a host in one failure domain");
    const Status status = co_await context_.store.commit({.code_table = std::move(table)});
    if (find_table() == nullptr) co_return make_status(EAGAIN, get_message(status));
  }
  start_rounds();
  co_await context_.monitor.poll_all_servers();
  LDFS_CO_RETURN_IF_ERROR(check_servers(*find_table(), size));
  co_await record_placement();
  co_return data_cell_count;
}

Status CellController::check_servers(const CodeTable& table, uint64_t size) const {
  const uint64_t position_bytes = size / kDataCellCounts.at(table.id) / table.count_sets();
  std::map<ServerId, uint64_t> needed_bytes;
  for (const ServerId server : table.servers) needed_bytes[server] += position_bytes;
  for (const auto& [id, bytes] : needed_bytes) {
    const ServerView& server = view_[id];
    if (!server.is_answering()) {
      return make_error(EAGAIN,
                        "an encoding needs server {:?}, which is down; start it, or run `ldfs "
                        "server remove {}`",
                        server.name, server.name);
    }
    if (bytes > compute_backfill_space(server)) {
      return make_error(ENOSPC,
                        "not enough space: the cells need {} bytes on server {:?}, which has {} "
                        "above its reserve",
                        bytes, server.name, compute_backfill_space(server));
    }
  }
  return OkStatus();
}

Task<std::shared_ptr<void>> CellController::lock_tables() {
  const auto is_due = [](const auto& entry) { return entry.second.is_due; };
  while (is_changing_table_ || std::ranges::any_of(moves_, is_due))
    co_await sleep_for(clock_, kRoundInterval / 4);
  co_return table_lock_;
}

void CellController::set_shadows(std::vector<Shadow> shadows) {
  std::ranges::sort(shadows, {}, &Shadow::get_inode);
  if (shadows_.list_id != 0 && shadows == shadows_.shadows) return start_rounds();
  // A cluster that never encodes draws no random number.
  shadows_ = {.list_id = 1, .shadows = std::move(shadows)};
  if (!shadows_.shadows.empty()) shadows_.list_id = context_.runtime.random.generate_uint64() | 2U;
  start_rounds();
  round_due_.notify_all();
}

StatusOr<uint32_t> CellController::plan_data_loss(std::vector<CodeTable>& changed_tables) const {
  const CellView cells(view_);
  uint32_t total_count = 0;
  for (CodeTable table : state_.map.get_code_tables()) {
    if (shadows_.list_id == 0) return make_error(EAGAIN, "the leader is listing the encoded files");
    uint32_t count = 0;
    for (uint32_t set_index = 0; set_index < table.count_sets(); ++set_index) {
      if (cells.is_set_lost(table, set_index)) ++count;
    }
    table.abandoned_shadows.clear();
    for (const Shadow& shadow : shadows_.shadows) {
      if (find_code_id(shadow.data_cell_count) == table.id)
        table.abandoned_shadows.push_back(shadow.get_inode());
    }
    if (count == 0 || table.abandoned_shadows.empty()) continue;
    total_count += count;
    changed_tables.push_back(std::move(table));
  }
  return total_count;
}

void CellController::start_rounds() {
  if (rounds_.empty() && shadows_.list_id != 0 && !state_.map.get_code_tables().empty())
    rounds_.spawn(run_rounds());
}

Task<> CellController::run_rounds() {
  while (true) {
    co_await round_due_.wait_for(kRoundInterval);
    if (!state_.is_current()) continue;
    bool may_balance = true;
    for (ServerId server = 0; server < view_.size(); ++server) {
      if (view_[server].liveness == ServerState::kDown)
        down_times_.try_emplace(server, clock_.now());
      if (view_[server].is_answering()) down_times_.erase(server);
      may_balance &= view_[server].mode != ServerMode::kActive || view_[server].is_answering();
    }
    const std::pair revisions(get_table_revision(state_.map.get_code_tables()),
                              state_.targets.revision);
    may_balance &= revisions != balanced_revisions_;
    std::optional<CodeTable> changed_table;
    {
      const CellView cells(view_);
      for (const CodeTable& table : state_.map.get_code_tables()) {
        plan_moves(table, cells, may_balance);
        if (!changed_table) changed_table = finish_moves(table, cells);
      }
      send_requests(cells);
    }
    if (may_balance && moves_.empty()) balanced_revisions_ = revisions;
    if (!changed_table || table_lock_.use_count() > 1) continue;
    hit_probe<"manager.cell_position_moved">();
    is_changing_table_ = true;
    const Status status = co_await context_.store.commit({.code_table = std::move(changed_table)});
    if (!status.ok()) log_warning("cannot store a code table: {}", get_message(status));
    is_changing_table_ = false;
  }
}

bool CellController::must_leave(ServerId owner, bool is_urgent, bool is_empty) const {
  if (view_[owner].mode != ServerMode::kActive) return true;
  const auto down_time = down_times_.find(owner);
  const ManagerOptions& options = context_.options;
  return down_time != down_times_.end() &&
         clock_.now() - down_time->second >=
             (is_urgent || is_empty ? options.backfill_grace_period : options.cell_grace_period);
}

void CellController::plan_moves(const CodeTable& table, const CellView& cells, bool may_balance) {
  CodePlanner planner = make_planner();
  planner.load_table(table);
  for (ServerId server = 0; server < view_.size(); ++server) {
    if (!can_take_cells(view_[server])) planner.exclude_server(server);
  }
  std::erase_if(moves_, [&](const auto& entry) {
    const auto& [group, move] = entry;
    if (CellPosition::from_group(group).code_id != table.id) return false;
    const ServerId owner =
        find_cell_owner(state_.map.get_code_tables(), group).value_or(move.target);
    if (owner == move.target || !can_take_cells(view_[move.target])) return true;
    planner.record_move(owner, move.target);
    return false;
  });
  for (uint32_t set_index = 0; set_index < table.count_sets(); ++set_index)
    plan_set(table, set_index, cells, planner, may_balance);
}

// A target fits both the present owners and the other targets, since moves finish in any order.
void CellController::plan_set(const CodeTable& table, uint32_t set_index, const CellView& cells,
                              CodePlanner& planner, bool may_balance) {
  const auto get_group = [&](uint32_t index) {
    return CellPosition{table.id, set_index, index}.get_group();
  };
  const std::span<const ServerId> owners = table.get_set(set_index);
  const bool is_urgent = cells.count_incomplete_positions(table, set_index) >= kParityCellCount;
  const bool is_empty = cells.is_set_empty(table, set_index);
  std::vector<ServerId> set(owners.begin(), owners.end());
  std::vector<uint32_t> leaving_indexes;
  for (uint32_t index = 0; index < owners.size(); ++index) {
    const ServerId owner = owners[index];
    const bool is_leaving =
        must_leave(owner, is_urgent, is_empty) || !planner.can_replace(owners, index, owner);
    const auto move = moves_.find(get_group(index));
    if (move == moves_.end()) {
      if (is_leaving) leaving_indexes.push_back(index);
    } else if (is_leaving || move->second.is_optional || !view_[owner].is_answering()) {
      set.push_back(move->second.target);
    } else {
      moves_.erase(move);  // The owner has returned.
    }
  }
  const auto start_move = [&](uint32_t index, bool is_optional) {
    const std::optional<ServerId> target = planner.select_replacement(set, index, is_optional);
    if (!target) return;
    moves_[get_group(index)] = {*target, is_optional};
    planner.record_move(owners[index], *target);
    set.push_back(*target);
  };
  for (const uint32_t index : leaving_indexes) start_move(index, /*is_optional=*/false);
  if (!may_balance || !leaving_indexes.empty()) return;
  // The first index rotates, so that a new server gets its share of the parity.
  for (uint32_t count = 0; count < owners.size() && set.size() == owners.size(); ++count)
    start_move((set_index + count) % owners.size(), /*is_optional=*/true);
}

bool CellController::is_complete(const CellView& cells, GroupId group, ServerId server) const {
  const CellGroupReport* report = cells.find_report(group, server);
  return report != nullptr && report->state == CellState::kComplete && report->is_current &&
         view_[server].heartbeat.cells.list_id == shadows_.list_id;
}

std::optional<CodeTable> CellController::finish_moves(CodeTable table, const CellView& cells) {
  // A former leader's change can still commit during an encoding. It then costs one cell of a set.
  std::optional<uint32_t> changed_set;
  for (auto& [group, move] : moves_) {
    if (const CellGroupReport* report = cells.find_report(group, move.target)) {
      move.is_due = report->state == CellState::kComplete ||
                    (move.is_due && report->state <= CellState::kIncomplete);
    }
    const CellPosition position = CellPosition::from_group(group);
    if (position.code_id != table.id || position.set_index == changed_set) continue;
    ServerId& owner =
        table.servers[(position.set_index * table.get_cell_count()) + position.cell_index];
    // Only a running owner can answer that a cell is lost.
    if (!cells.is_gone(owner) && !is_complete(cells, group, move.target)) continue;
    owner = move.target;
    changed_set = position.set_index;
  }
  if (!changed_set) return std::nullopt;
  return table;
}

std::optional<ServerId> CellController::find_source(const CellView& cells, GroupId group,
                                                    ServerId target) const {
  std::optional<ServerId> source;
  uint64_t source_bytes = 0;
  for (const auto& [server, report] : cells.get_holders(group)) {
    if (server == target || !view_[server].is_answering() || report->live_bytes <= source_bytes)
      continue;
    source = server;
    source_bytes = report->live_bytes;
  }
  return source;
}

void CellController::send_requests(const CellView& cells) {
  const std::span<const CodeTable> tables = state_.map.get_code_tables();
  const Revision table_revision = get_table_revision(tables);
  std::vector requests(view_.size(), MoveCellsRequest{shadows_.list_id, table_revision});
  for (const auto& [group, move] : moves_)
    requests[move.target].copies.push_back({group, find_source(cells, group, move.target)});
  for (ServerId server = 0; server < view_.size(); ++server) {
    for (const CellGroupReport& report : view_[server].heartbeat.cells.groups) {
      const GroupId group = report.group;
      const std::optional<ServerId> owner = find_cell_owner(tables, group);
      if (owner == server) {
        if (report.state == CellState::kComplete) continue;
        if (const auto source = find_source(cells, group, server))
          requests[server].copies.push_back({group, source});
      } else if (owner && !moves_.contains(group) && is_complete(cells, group, *owner) &&
                 // From this revision on, the owner refuses a delayed request to drop the position.
                 view_[*owner].heartbeat.map_revision >= table_revision) {
        requests[server].dropped_groups.push_back(group);
      }
    }
  }
  for (ServerId server = 0; server < view_.size(); ++server) {
    if (view_[server].is_answering() && !recipients_[server].is_sending)
      calls_.spawn(update_server(server, std::move(requests[server])));
  }
}

Task<> CellController::update_server(ServerId server, MoveCellsRequest request) {
  Recipient& recipient = recipients_[server];
  const BootId boot_id = view_[server].heartbeat.sender.boot_id;
  const bool lacks_list = view_[server].heartbeat.cells.list_id != shadows_.list_id;
  if (!lacks_list && recipient.boot_id == boot_id && recipient.list_id == request.list_id &&
      recipient.copies == request.copies && request.dropped_groups.empty()) {
    co_return;
  }
  recipient = {.is_sending = true};
  const bool has_list = !lacks_list || (co_await context_.monitor.call(server, shadows_)).ok();
  const bool is_accepted = has_list && (co_await context_.monitor.call(server, request)).ok();
  recipient = is_accepted ? Recipient{false, boot_id, request.list_id, std::move(request.copies)}
                          : Recipient{};
}

}  // namespace ldfs
