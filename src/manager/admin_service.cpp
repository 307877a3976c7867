#include "manager/admin_service.h"

#include <absl/algorithm/container.h>

#include <set>

#include "protocol/request_outcome.h"

namespace ldfs {

Task<StatusOr<EmptyReply>> AdminService::handle_request(SetServerModeRequest request) {
  LDFS_CO_RETURN_IF_ERROR((co_await registry_.set_server_mode(std::move(request))).status());
  // A recovery takes the modes from the record. They must also change while no server can store it.
  co_await update_running_servers();
  co_return EmptyReply{};
}

Task<StatusOr<RevokeCredentialReply>> AdminService::handle_request(
    RevokeCredentialRequest request) {
  StatusOr<RevokeCredentialReply> reply = co_await revocations_.handle_request(request);
  // The servers then refuse older data. A revocation must also work while none can store it.
  if (!reply.ok()) co_return reply;
  co_await update_running_servers();
  std::set<std::string_view> domains;
  for (const ServerView& server : context_.monitor.get_view()) {
    if (server.mode != ServerMode::kRemoved &&
        !absl::c_linear_search(reply->unreached_servers, server.name)) {
      domains.insert(server.failure_domain);
    }
  }
  if (domains.size() >= context_.get_replicas()) co_return reply;
  co_return make_error(
      EBUSY,
      "the credential is refused from now on, but servers in only {} of {} failure "
      "domains have stored that, so `ldfs manager recover` could undo it; start "
      "the servers or free space in their file systems, and repeat the command",
      domains.size(), context_.get_replicas());
}

Task<> AdminService::update_running_servers() {
  if (!role_.is_serving()) co_return;
  co_await record_on_running_servers(context_);
}

Task<StatusOr<AcceptDataLossReply>> AdminService::handle_request(AcceptDataLossRequest request) {
  LDFS_CO_RETURN_IF_ERROR(co_await context_.store.refresh());
  co_await context_.monitor.poll_all_servers();
  LeaderServices* leader = role_.find_leader_services();
  if (leader == nullptr)
    co_return make_outcome_error(RequestOutcome::kUnknown, "manager {:?} is not the leader",
                                 context_.options.name);
  const TimePoint deadline = context_.runtime.clock.now() + context_.options.request_timeout;
  std::vector<GroupEntry> lost_groups = context_.get_state().map.get_groups();
  std::erase_if(lost_groups, [&](const GroupEntry& group) {
    return !is_data_lost(group, context_.monitor.get_view());
  });
  const size_t remaining_count = std::erase_if(lost_groups, [&](const GroupEntry& group) {
    return !request.server_names.empty() && !is_lost_with_servers(group, request.server_names);
  });
  for (const GroupEntry& group : lost_groups) {
    for (const Member& member : group.write_members) {
      if (!context_.history_guard.is_disk_registering(member)) continue;
      co_return make_error(EBUSY,
                           "server {:?} is starting on a disk of group {}; see `ldfs status`",
                           context_.monitor.get_view()[member.server].name, group.id);
    }
  }
  std::vector<CodeTable> code_tables;
  const StatusOr<uint32_t> code_set_count = leader->cells.plan_data_loss(code_tables);
  if (!code_set_count.ok())
    co_return make_outcome_status(RequestOutcome::kNotApplied,
                                  get_message(code_set_count.status()));
  for (const GroupEntry& group : lost_groups)
    leader->controller.accept_data_loss(group.id, deadline);
  for (CodeTable& table : code_tables) {
    const Status status = co_await context_.store.commit({.code_table = std::move(table)});
    if (!status.ok()) co_return make_outcome_status(RequestOutcome::kUnknown, get_message(status));
  }
  for (const GroupEntry& group : lost_groups) {
    while (context_.get_state().map.get_groups()[group.id].first_epoch == group.first_epoch) {
      if (context_.runtime.clock.now() >= deadline) {
        co_return make_error(EBUSY, "group {} did not restart; see `ldfs status`", group.id);
      }
      co_await sleep_for(context_.runtime.clock, context_.options.heartbeat_interval);
    }
  }
  co_return AcceptDataLossReply{static_cast<uint32_t>(lost_groups.size()),
                                static_cast<uint32_t>(remaining_count), *code_set_count};
}

// Returns whether the servers `names`, with the removed ones, explain the loss of `group`. Each
// record was on `replicas` disks, so otherwise a further disk is missing, and may be unmounted.
bool AdminService::is_lost_with_servers(const GroupEntry& group,
                                        const std::vector<std::string>& names) const {
  const ClusterView& view = context_.monitor.get_view();
  const auto is_named = [&](ServerId id) { return absl::c_linear_search(names, view[id].name); };
  const auto is_removed = [&](ServerId id) {
    return is_named(id) || view[id].mode == ServerMode::kRemoved;
  };
  const auto may_be_unmounted = [&](const Member& member) {
    return view[member.server].has_lost_disk(member) && !is_removed(member.server);
  };
  const std::vector<ServerId> servers = list_copy_servers(group);
  return absl::c_any_of(servers, is_named) &&
         absl::c_count_if(servers, is_removed) >= context_.get_replicas() &&
         absl::c_none_of(group.write_members, may_be_unmounted);
}

}  // namespace ldfs
