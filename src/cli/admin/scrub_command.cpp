// `ldfs scrub`: every server verifies its groups one after another, and all servers at once.
#include <map>
#include <set>

#include "cli/admin/admin_session.h"
#include "cli/commands.h"
#include "cli/json_output.h"
#include "cli/progress_line.h"
#include "common/units.h"
#include "protocol/control_messages.h"
#include "protocol/data_messages.h"
#include "transport/silence_detector.h"

namespace ldfs::cli {
namespace {

// One group can take hours, so it is silence that ends the wait for a server.
constexpr Duration kGroupTimeout = 24h;
constexpr Duration kSilenceTimeout = 10s;

Task<> close_when_silent(Clock& clock, std::shared_ptr<Connection> connection) {
  co_await wait_for_silence(clock, connection, kSilenceTimeout);
  connection->close();
}

class ClusterScrub {
 public:
  explicit ClusterScrub(AdminSession& session) : session_(session) {}

  Task<> scrub_groups(RouteDelta routes) {
    for (const GroupRoute& route : routes.groups) {
      unverified_groups_.insert(route.id);
      add_copies(route.id, route.servers);
    }
    progress_.emplace("scrub");
    std::vector<Status> results;
    // The replies name the holders, which routes omit, and the members that have joined since.
    while (!pending_groups_.empty()) {
      auto groups_by_server = std::exchange(pending_groups_, {});
      std::vector<Task<Status>> tasks;
      for (const ServerEntry& server : routes.servers) {
        if (auto groups = groups_by_server.extract(server.id)) {
          tasks.push_back(scrub_server(server, std::move(groups.mapped())));
        }
      }
      // These servers have registered during the scrub.
      for (const auto& [server, groups] : groups_by_server) skipped_copy_count_ += groups.size();
      std::ranges::move(co_await wait_for_all(session_.get_clock(), std::move(tasks)),
                        std::back_inserter(results));
    }
    progress_.reset();
    for (const Status& result : results) {
      if (!result.ok()) fmt::print(stderr, "warning: {}\n", get_message(result));
    }
  }

  void print_result(bool is_json) const {
    if (is_json) {
      print_json({{"checked_bytes", totals_.checked_bytes},
                  {"repaired_bytes", totals_.repaired_bytes},
                  {"unrecoverable_bytes", totals_.unrecoverable_bytes},
                  {"mismatched_bytes", totals_.mismatched_bytes},
                  {"skipped_copies", skipped_copy_count_}});
      return;
    }
    fmt::print("{} checked, {} repaired, {} unrecoverable, {} mismatched, {} copies skipped\n",
               format_size(totals_.checked_bytes), format_size(totals_.repaired_bytes),
               format_size(totals_.unrecoverable_bytes), format_size(totals_.mismatched_bytes),
               skipped_copy_count_);
  }

  Status get_result(const GroupCounts& groups) const {
    if (totals_.unrecoverable_bytes != 0 || totals_.mismatched_bytes != 0) {
      return make_error(EIO,
                        "{} bytes have no valid copy on a server that answered, and {} bytes "
                        "differ between copies",
                        totals_.unrecoverable_bytes, totals_.mismatched_bytes);
    }
    const auto count =
        std::max<size_t>(unverified_groups_.size(), groups.lost + groups.unavailable);
    if (count != 0) {
      return make_error(EIO, "{} groups have no copy that can be verified; see `ldfs status`",
                        count);
    }
    if (unrepaired_copy_count_ == 0) return OkStatus();
    return make_error(EIO, "{} damaged copies are not repaired yet; see `ldfs status`",
                      unrepaired_copy_count_);
  }

 private:
  void add_copies(GroupId group, const std::vector<ServerId>& servers) {
    for (const ServerId server : servers) {
      if (known_copies_.emplace(server, group).second) pending_groups_[server].push_back(group);
    }
  }

  // Returns the first error.
  Task<Status> scrub_server(ServerEntry server, std::vector<GroupId> groups) {
    if (groups.empty()) co_return OkStatus();
    const std::shared_ptr<Connection> connection =
        session_.connect(server.address, Destination::make(server.id));
    TaskGroup watchdog;
    watchdog.spawn(close_when_silent(session_.get_clock(), connection));
    Status result;
    for (const GroupId group : groups) {
      const auto reply = co_await connection->call(ScrubRequest{group}, kGroupTimeout);
      if (reply.ok()) {
        add_reply(group, *reply);
        continue;
      }
      ++skipped_copy_count_;
      const int error_number = get_errno(reply.status());
      if (error_number == ENOSPC || error_number == EIO) ++unrepaired_copy_count_;
      result.Update(add_context(
          reply.status(), fmt::format("server {:?} did not scrub group {}", server.name, group)));
    }
    co_return result;
  }

  void add_reply(GroupId group, const ScrubReply& reply) {
    if (reply.is_complete_member) unverified_groups_.erase(group);
    if (reply.has_lost_extents) ++unrepaired_copy_count_;
    add_copies(group, reply.copy_servers);
    totals_.checked_bytes += reply.checked_bytes;
    totals_.repaired_bytes += reply.repaired_bytes;
    totals_.unrecoverable_bytes += reply.unrecoverable_bytes;
    totals_.mismatched_bytes += reply.mismatched_bytes;
    if (progress_) progress_->show_bytes(totals_.checked_bytes, 0);
  }

  AdminSession& session_;
  std::optional<ProgressLine> progress_;
  ScrubReply totals_;
  size_t skipped_copy_count_ = 0;
  size_t unrepaired_copy_count_ = 0;
  std::set<GroupId> unverified_groups_;
  std::set<std::pair<ServerId, GroupId>> known_copies_;
  std::map<ServerId, std::vector<GroupId>> pending_groups_;
};

Task<Status> scrub_cluster(AdminSession& session, bool is_json) {
  // The servers' refusals would read as data without a verifiable copy.
  if (session.get_role() != Role::kAdmin) {
    co_return make_error(EACCES, "only an admin credential may scrub");
  }
  const ClusterReport report = co_await session.fetch_report();
  LDFS_CO_RETURN_IF_ERROR(report.error);
  StatusOr<RouteDelta> routes = co_await session.call_manager(GetRoutesRequest{});
  if (!routes.ok()) co_return routes.status();
  ClusterScrub scrub(session);
  co_await scrub.scrub_groups(*std::move(routes));
  scrub.print_result(is_json);
  const ClusterReport final_report = co_await session.fetch_report();
  co_return scrub.get_result((final_report.error.ok() ? final_report : report).status.groups);
}

}  // namespace

void add_scrub_command(Command root) {
  Command scrub = root.add_command(
      "scrub", "Verify all checksums, compare the copies, and repair damaged ones", "ldfs scrub");
  scrub.enable_json();
  scrub.set_action(make_admin_action(scrub_cluster));
}

}  // namespace ldfs::cli
