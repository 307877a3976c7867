// `ldfs scrub`: every server verifies its groups one after another, and all servers at once.
#include <map>
#include <set>

#include "cli/admin/admin_session.h"
#include "cli/commands.h"
#include "cli/json_output.h"
#include "cli/progress_line.h"
#include "common/units.h"
#include "protocol/cell_messages.h"
#include "protocol/control_messages.h"
#include "protocol/data_messages.h"
#include "transport/silence_detector.h"

namespace ldfs::cli {
namespace {

// One group can take hours, so it is silence that ends the wait for a server.
constexpr Duration kGroupTimeout = 24h;
constexpr Duration kSilenceTimeout = 10s;
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryDelay = 500ms;
// Stands for the files of a server that belong to no group.
constexpr GroupId kShardFiles = std::numeric_limits<GroupId>::max();

Task<> close_when_silent(Clock& clock, std::shared_ptr<Connection> connection) {
  co_await wait_for_silence(clock, connection, kSilenceTimeout);
  connection->close();
}

class ClusterScrub {
 public:
  explicit ClusterScrub(AdminSession& session) : session_(session) {}

  Task<> scrub_groups(const RouteDelta& routes, const std::vector<ServerStatus>& servers) {
    merge_code_tables(code_tables_, routes.code_tables);
    // A server without groups may still have a copy of the namespace.
    for (const ServerEntry& server : routes.servers) {
      const auto status = std::ranges::find(servers, server.name, &ServerStatus::name);
      if (status != servers.end() && status->mode != ServerMode::kRemoved &&
          status->state != ServerState::kDown) {
        copies_.try_emplace({server.id, kShardFiles});
      }
      for (const GroupId group : list_owned_groups(code_tables_, server.id))
        copies_.try_emplace({server.id, group});
    }
    for (const GroupRoute& route : routes.groups) unverified_groups_.insert(route.id);
    return scrub_unfinished_copies(routes);
  }

  // Visits the members of the unverified groups, the owners in the unverified sets, and the copies
  // that were left unrepaired.
  Task<> scrub_unfinished_copies(RouteDelta routes) {
    for (const GroupRoute& route : routes.groups) {
      if (!unverified_groups_.contains(route.id)) continue;
      for (const ServerId server : route.servers) copies_[{server, route.id}].is_pending = true;
    }
    merge_code_tables(code_tables_, routes.code_tables);
    for (const std::vector<GroupId>& groups : list_unverified_sets()) {
      for (const GroupId group : groups)
        copies_[{find_cell_owner(code_tables_, group).value_or(0), group}].is_pending = true;
    }
    for (auto& [key, copy] : copies_) copy.is_pending |= copy.is_unrepaired();
    progress_.emplace("scrub");
    // The replies name the holders, which routes omit, and the members that have joined since.
    for (auto pending = take_pending_copies(); !pending.empty(); pending = take_pending_copies()) {
      std::vector<Task<Status>> tasks;
      for (const ServerEntry& server : routes.servers) {
        if (auto groups = pending.extract(server.id)) {
          tasks.push_back(scrub_server(server, std::move(groups.mapped())));
        }
      }
      for (const auto& [server, groups] : pending) {
        for (const GroupId group : groups) {
          copies_[{server, group}].status =
              make_error(EAGAIN, "server {} has registered during the scrub", server);
        }
      }
      co_await wait_for_all(session_.get_clock(), std::move(tasks));
    }
    progress_.reset();
  }

  bool has_data_error() const { return unrecoverable_bytes_ != 0 || mismatched_bytes_ != 0; }

  void print_result(bool is_json) const {
    size_t skipped_copy_count = 0;
    uint64_t checked_bytes = 0;
    std::set<ServerId> failed_servers;
    for (const auto& [key, copy] : copies_) {
      checked_bytes += copy.checked_bytes;
      if (copy.status.ok()) continue;
      ++skipped_copy_count;
      if (failed_servers.insert(key.first).second) {
        fmt::print(stderr, "warning: {}\n", get_message(copy.status));
      }
    }
    if (is_json) {
      print_json({{"checked_bytes", checked_bytes},
                  {"repaired_bytes", repaired_bytes_},
                  {"unrecoverable_bytes", unrecoverable_bytes_},
                  {"mismatched_bytes", mismatched_bytes_},
                  {"skipped_copies", skipped_copy_count}});
      return;
    }
    fmt::print("{} checked, {} repaired, {} unrecoverable, {} mismatched, {} copies skipped\n",
               format_size(checked_bytes), format_size(repaired_bytes_),
               format_size(unrecoverable_bytes_), format_size(mismatched_bytes_),
               skipped_copy_count);
  }

  Status get_result(const GroupCounts& groups) const {
    if (has_data_error()) {
      return make_error(EIO,
                        "{} bytes have no valid copy on a server that answered, and {} bytes "
                        "differ between copies",
                        unrecoverable_bytes_, mismatched_bytes_);
    }
    const auto count =
        std::max<size_t>(unverified_groups_.size(), groups.lost + groups.unavailable);
    if (count != 0) {
      return make_error(EIO, "{} groups have no copy that can be verified; see `ldfs status`",
                        count);
    }
    if (const size_t set_count = list_unverified_sets().size(); set_count != 0) {
      return make_error(EIO,
                        "{} code sets have too few cells that can be verified; see `ldfs status`",
                        set_count);
    }
    const auto unrepaired_count = std::ranges::count_if(
        copies_, [](const auto& entry) { return entry.second.is_unrepaired(); });
    if (unrepaired_count == 0) return OkStatus();
    return make_error(EIO, "{} damaged copies are not repaired yet; see `ldfs status`",
                      unrepaired_count);
  }

 private:
  struct Copy {
    bool is_pending = true;
    bool has_lost_extents = false;  // Until the copy is complete again, or dropped.
    // Of the last visit.
    Status status;
    uint64_t checked_bytes = 0;

    bool is_unrepaired() const {
      return has_lost_extents || get_errno(status) == ENOSPC || get_errno(status) == EIO;
    }
  };

  // Returns the unverified positions of each set that has too many of them to be decoded.
  std::vector<std::vector<GroupId>> list_unverified_sets() const {
    std::vector<std::vector<GroupId>> sets;
    for (const CodeTable& table : code_tables_) {
      for (uint32_t set_index = 0; set_index < table.count_sets(); ++set_index) {
        std::vector<GroupId> groups;
        bool is_empty = false;
        for (uint32_t index = 0; index < table.get_cell_count(); ++index) {
          const GroupId group = CellPosition{table.id, set_index, index}.get_group();
          if (!verified_positions_.contains(group)) groups.push_back(group);
          is_empty |= empty_positions_.contains(group);
        }
        if (groups.size() > kParityCellCount && !is_empty) sets.push_back(std::move(groups));
      }
    }
    return sets;
  }

  std::map<ServerId, std::vector<GroupId>> take_pending_copies() {
    std::map<ServerId, std::vector<GroupId>> groups_by_server;
    for (auto& [key, copy] : copies_) {
      if (std::exchange(copy.is_pending, false)) groups_by_server[key.first].push_back(key.second);
    }
    return groups_by_server;
  }

  Task<Status> scrub_server(ServerEntry server, std::vector<GroupId> groups) {
    const std::shared_ptr<Connection> connection =
        session_.connect(server.address, Destination::make(server.id));
    TaskGroup watchdog;
    watchdog.spawn(close_when_silent(session_.get_clock(), connection));
    for (const GroupId group : groups) {
      StatusOr<ScrubReply> reply;
      std::string subject = "its recovery and root files";
      if (group == kShardFiles) {
        reply = co_await connection->call(ScrubShardFilesRequest{}, kGroupTimeout);
      } else {
        subject = is_cell_group(group)
                      ? fmt::format("code set {}", CellPosition::from_group(group).set_index)
                      : fmt::format("group {}", group);
        reply = co_await connection->call(ScrubRequest{group}, kGroupTimeout);
      }
      copies_[{server.id, group}].status = add_context(
          reply.status(), fmt::format("server {:?} did not scrub {}", server.name, subject));
      if (get_errno(reply.status()) == kUncomparedParityErrno) verified_positions_.insert(group);
      if (reply.ok()) add_reply(server.id, group, *reply);
    }
    co_return OkStatus();
  }

  void add_reply(ServerId server, GroupId group, const ScrubReply& reply) {
    if (reply.is_complete_member) unverified_groups_.erase(group);
    if (is_cell_group(group) && reply.copy_servers == std::vector{server}) {
      verified_positions_.insert(group);
      if (reply.checked_bytes + reply.repaired_bytes == 0) empty_positions_.insert(group);
    }
    for (const ServerId other : reply.copy_servers) copies_.try_emplace({other, group});
    copies_.try_emplace({server, kShardFiles});
    Copy& copy = copies_[{server, group}];
    copy.has_lost_extents = (copy.has_lost_extents || reply.has_lost_extents) &&
                            !reply.is_complete_member &&
                            std::ranges::count(reply.copy_servers, server) > 0;
    copy.checked_bytes = reply.checked_bytes;
    repaired_bytes_ += reply.repaired_bytes;
    unrecoverable_bytes_ += reply.unrecoverable_bytes;
    mismatched_bytes_ += reply.mismatched_bytes;
    progress_bytes_ += reply.checked_bytes;
    progress_->show_bytes(progress_bytes_, 0);
  }

  AdminSession& session_;
  std::optional<ProgressLine> progress_;
  uint64_t progress_bytes_ = 0;
  uint64_t repaired_bytes_ = 0;
  uint64_t unrecoverable_bytes_ = 0;
  uint64_t mismatched_bytes_ = 0;
  std::set<GroupId> unverified_groups_;
  std::vector<CodeTable> code_tables_;
  std::set<GroupId> verified_positions_;
  std::set<GroupId> empty_positions_;  // Their sets have no cells.
  std::map<std::pair<ServerId, GroupId>, Copy> copies_;
};

Task<Status> scrub_cluster(AdminSession& session, bool is_json) {
  // The servers' refusals would read as data without a verifiable copy.
  if (session.get_role() != Role::kAdmin) {
    co_return make_error(EACCES, "only an admin credential may scrub");
  }
  ClusterReport report = co_await session.fetch_report();
  LDFS_CO_RETURN_IF_ERROR(report.error);
  StatusOr<RouteDelta> routes = co_await session.call_manager(GetRoutesRequest{});
  if (!routes.ok()) co_return routes.status();
  ClusterScrub scrub(session);
  co_await scrub.scrub_groups(*routes, report.status.servers);
  // A group that moves can have no complete member at the times of its visits.
  Clock& clock = session.get_clock();
  const TimePoint deadline = clock.now() + kRetryTimeout;
  for (bool is_last_pass = false;;) {
    if (ClusterReport next = co_await session.fetch_report(); next.error.ok()) {
      report = std::move(next);
    }
    if (scrub.get_result(report.status.groups).ok() || scrub.has_data_error() || is_last_pass)
      break;
    co_await sleep_for(clock, kRetryDelay);
    is_last_pass = clock.now() >= deadline;
    routes = co_await session.call_manager(GetRoutesRequest{});
    if (routes.ok()) co_await scrub.scrub_unfinished_copies(*routes);
  }
  scrub.print_result(is_json);
  co_return scrub.get_result(report.status.groups);
}

}  // namespace

void add_scrub_command(Command root) {
  Command scrub = root.add_command(
      "scrub", "Verify all checksums, compare the copies, and repair damaged ones", "ldfs scrub");
  scrub.enable_json();
  scrub.set_action(make_admin_action(scrub_cluster));
}

}  // namespace ldfs::cli
