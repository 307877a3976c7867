#include "manager/epoch_changer.h"

#include <absl/algorithm/container.h>
#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "common/probe.h"
#include "replication/epoch_history.h"

namespace ldfs {

EpochChanger::EpochChanger(Clock& clock, PlacementStore& store, ServerMonitor& monitor,
                           NamespaceService& namespace_service, const ManagerOptions& options)
    : clock_(clock),
      store_(store),
      monitor_(monitor),
      namespace_service_(namespace_service),
      probe_timeout_(options.failure_timeout),
      spare_timeout_(2 * options.failure_timeout),
      send_call_(clock, [this] { send_batches(); }) {}

void EpochChanger::abandon_stalled_servers() {
  for (auto& [server, abandon] : abandon_callbacks_) {
    if (monitor_.get_view()[server].is_stalled) abandon();
  }
}

template <typename Request>
Task<StatusOr<typename Request::Reply>> EpochChanger::call_server(ServerId server,
                                                                  Request request) {
  const Future<StatusOr<typename Request::Reply>> reply(clock_);
  const auto position = abandon_callbacks_.emplace(abandon_callbacks_.end(), server, [&reply] {
    reply.set_value(make_error(EHOSTDOWN, "the server has stalled"));
  });
  const absl::Cleanup cleanup = [&] { abandon_callbacks_.erase(position); };
  TaskGroup call;
  call.spawn(forward_result(monitor_.call(server, std::move(request)), reply));
  co_return co_await reply;
}

Task<EpochChanger::Outcome> EpochChanger::change_epoch(PlanningContext context, EpochPlan plan) {
  std::vector<ServerId> trusted_servers = list_servers(plan.members);
  for (const Member& member : plan.servers_to_seal) trusted_servers.push_back(member.server);
  std::erase_if(trusted_servers, [&](ServerId id) { return context.view[id].is_stalled; });
  // Only a successor in etcd ends a seal, and the leader's last renewal may precede a loss of the
  // quorum.
  if (!plan.is_failover && context.group.epoch != 0) {
    const Status status = co_await store_.refresh();
    if (!status.ok()) co_return Outcome{.status = status, .has_sent_seals = false};
  }
  // A working group is sealed only for new members that are likely to prepare quickly.
  for (const Member& member : plan.members) {
    if (plan.is_failover || context.group.epoch == 0) break;
    if (contains_server(context.group.members, member.server)) continue;
    const Status status = co_await probe_member(context, plan, member.server);
    if (!status.ok())
      co_return Outcome{
          add_context(status, context.view[member.server].name), {member.server}, false};
  }
  Change change{
      .context = context, .plan = std::move(plan), .trusted_servers = std::move(trusted_servers)};
  co_await seal_primary(change);
  Status status = co_await seal_epoch(change);
  if (status.ok() && change.plan.only_marks_empty) {
    status = co_await mark_empty_epoch(change);
  } else if (status.ok()) {
    status = co_await (change.plan.members.empty() ? start_read_only_epoch(change)
                                                   : start_writable_epoch(change));
  }
  co_return Outcome{status, std::move(change.failed_servers)};
}

// A seal of no groups only waits for the disk and for the links to the members. The balancer has
// seen the disks of its substitutes work, and that of a slow server, which might fail the probe.
Task<Status> EpochChanger::probe_member(const PlanningContext& context, const EpochPlan& plan,
                                        ServerId server) {
  SealRequest request{.needs_sync = !context.assignment.is_substitute(server) &&
                                    context.view[server].relative_capacity >= 1};
  for (const Member& member : context.group.members) {
    // A member that is neither sealed nor planned sends it nothing, and may be hard to reach.
    if (context.view[member.server].is_healthy() &&
        (contains_server(plan.members, member.server) ||
         contains_server(plan.servers_to_seal, member.server))) {
      request.probed_peers.push_back(member.server);
    }
  }
  const auto reply = co_await run_with_timeout(
      clock_, call_server(server, std::move(request)), probe_timeout_,
      make_error(ETIMEDOUT, "no disk sync or no answer from a member in {} ms",
                 probe_timeout_ / 1ms));
  co_return reply.status();
}

Future<EpochChanger::Answer<SealResult>> EpochChanger::request_seal(const Change& change,
                                                                    ServerId server) {
  auto& batch = seal_batches_[server];
  if (batch.answers.empty()) batch.request.needs_sync = false;
  if (change.plan.members.empty()) batch.request.needs_sync = true;
  batch.request.groups.push_back(change.context.group);
  send_call_.schedule();
  return batch.answers.emplace_back(clock_);
}

// A plan leaves out a primary whose tail would be slow to copy. Its seal still makes the change a
// handover, and stops it from ordering records that would be discarded. The other members are
// sealed afterwards, so that the group keeps working while this request waits in a queue.
Task<> EpochChanger::seal_primary(Change& change) {
  const GroupEntry& group = change.context.group;
  if (group.members.empty()) co_return;
  const Member& primary = group.members.front();
  const ServerView& view = change.context.view[primary.server];
  if (!view.is_running(primary) || view.is_stalled ||
      absl::c_linear_search(change.plan.servers_to_seal, primary)) {
    co_return;
  }
  const Answer<SealResult> answer = co_await request_seal(change, primary.server);
  change.is_handover = answer && answer->first == primary;
}

Task<Status> EpochChanger::commit_successor(const Change& change, GroupEntry successor) {
  if (change.is_handover) {
    hit_probe<"manager.handover">();
  } else {
    successor.failover_epoch = successor.epoch;
  }
  const GroupEntry& group = change.context.group;
  const Version last_version{group.write_epoch,
                             find_end_index(successor, group.write_epoch)
                                 .value_or(choose_tail(group, change.seals).end_index)};
  return store_.commit({.group = std::move(successor), .last_version = last_version});
}

Task<Status> EpochChanger::seal_epoch(Change& change) {
  const GroupEntry& group = change.context.group;
  std::vector<Future<Answer<SealResult>>> answers;
  answers.reserve(change.plan.servers_to_seal.size());
  for (const Member& member : change.plan.servers_to_seal) {
    answers.push_back(request_seal(change, member.server));
  }
  for (size_t index = 0; index < answers.size(); ++index) {
    const Answer<SealResult> answer = co_await answers[index];
    // Another process than the planned one has not received the deleted inodes.
    if (!answer || answer->first != change.plan.servers_to_seal[index]) {
      change.failed_servers.push_back(change.plan.servers_to_seal[index].server);
    } else if (answer->second.is_superseded) {
      hit_probe<"manager.seal_superseded">();
      LDFS_CO_RETURN_IF_ERROR(co_await store_.refresh());
      co_return make_error(ESTALE, "epoch {} already has a successor", group.epoch);
    } else {
      change.seals.push_back({answer->first, answer->second});
      change.is_handover |= !group.members.empty() && answer->first == group.members.front();
    }
  }
  if (change.plan.members.empty() ||
      are_all_epochs_sealed(group, list_senders(change.seals), change.context.view)) {
    co_return OkStatus();
  }
  co_return make_error(EHOSTDOWN, "too few members sealed epoch {}", group.epoch);
}

Task<Status> EpochChanger::mark_empty_epoch(const Change& change) {
  GroupEntry group = change.context.group;
  if (!is_write_epoch_empty(group, change.seals)) co_return OkStatus();
  hit_probe<"manager.stopped_epoch_marked_empty">();
  group.awaits_copy = true;
  Task<Status> commit = store_.commit({.group = std::move(group)});
  co_return co_await std::move(commit);
}

Task<Status> EpochChanger::start_read_only_epoch(Change& change) {
  const GroupEntry& group = change.context.group;
  std::vector<Member> members = list_read_only_candidates(group, change.seals, change.context.view);
  if (members.empty()) {
    co_return make_error(EHOSTDOWN, "no member of epoch {} is complete and provably current",
                         group.write_epoch);
  }
  // A second member can end the epoch if the first fails. It must confirm each read, so it is left
  // out after a read-only epoch, whose link may have stalled.
  const size_t max_count = group.is_writable() && change.context.replicas > 2 ? 2 : 1;
  members.resize(std::min(members.size(), max_count));
  hit_probe<"manager.read_only_epoch">();
  GroupEntry successor = make_read_only_successor(group, members);
  successor.unsealed_primaries =
      list_unsealed_primaries(group, list_senders(change.seals), change.context.view);
  successor.awaits_copy = is_write_epoch_empty(group, change.seals);
  if (!successor.unsealed_primaries.empty()) hit_probe<"manager.unsealed_primary">();
  co_return co_await commit_successor(change, std::move(successor));
}

Task<Status> EpochChanger::start_writable_epoch(Change& change) {
  const GroupEntry& group = change.context.group;
  if (!change.plan.discards_data &&
      !can_fix_end_index(group, list_senders(change.seals), change.context.view)) {
    co_return make_error(EHOSTDOWN, "too few members of epoch {} answered", group.write_epoch);
  }
  StatusOr<GroupEntry> successor = co_await prepare_members(change);
  if (!successor.ok()) co_return successor.status();
  if (change.plan.discards_data) {
    // After the seal, so that the discarded epochs have no data of an inode above the boundary.
    const StatusOr<InodeId> boundary = co_await namespace_service_.allocate_inode_boundary();
    if (!boundary.ok()) co_return boundary.status();
    hit_probe<"manager.data_loss_accepted">();
    log_warning("group {} discards its data of inodes below {}", group.id, *boundary);
    successor->first_epoch = successor->epoch;
    successor->first_inode = *boundary;
  }
  co_return co_await commit_successor(change, *std::move(successor));
}

Task<StatusOr<GroupEntry>> EpochChanger::prepare_members(Change& change) {
  TailCopy tail = choose_tail(change.context.group, change.seals);
  if (change.plan.discards_tail) {
    hit_probe<"manager.tail_discarded">();
    tail.end_index = find_min_end_index(tail, change.seals);
  }
  const uint64_t released_index =
      store_.get_state().released.get_min_end_index(tail.group.id, tail.group.write_epoch);
  if (tail.end_index < released_index) {
    hit_probe<"manager.sealed_disks_are_old">();
    log_warning("the remaining disks of group {} are old: they lack records ({}, {}] of epoch {}",
                tail.group.id, tail.end_index, released_index, tail.group.write_epoch);
    tail.commit_index = tail.end_index = released_index;  // So no member is complete.
  }
  LDFS_CO_RETURN_IF_ERROR(check_evictions(change, tail));
  std::vector<Future<Answer<PrepareResult>>> answers;
  for (const Member& member : change.plan.members) {
    const bool is_empty = tail.commit_index == tail.end_index;
    auto& batch = prepare_batches_[{member.server, is_empty ? member.server : tail.source}];
    batch.request.tails.push_back(tail);
    answers.push_back(batch.answers.emplace_back(clock_));
  }
  send_call_.schedule();
  // A failover does not probe its spares, and no primary notices the hung disk of an idle server.
  // The retry has no such timeout, since all disks may be slow.
  Timer spare_timer(clock_);
  if (change.plan.is_failover && !change.plan.is_retry) {
    spare_timer.start(spare_timeout_, [&] { fail_pending_spares(change, answers); });
  }
  // The members wait for the source of the tail without knowing that it is evicted.
  const auto position = abandon_callbacks_.emplace(abandon_callbacks_.end(), tail.source, [&] {
    if (!absl::c_linear_search(change.trusted_servers, tail.source)) return;
    for (const auto& answer : answers) answer.set_value(std::nullopt);
  });
  const absl::Cleanup cleanup = [&] { abandon_callbacks_.erase(position); };
  std::vector<Member> members;  // The complete ones first.
  std::vector<Member> incomplete;
  for (size_t index = 0; index < answers.size(); ++index) {
    const Member& member = change.plan.members[index];
    const Answer<PrepareResult> answer = co_await answers[index];
    if (!answer || answer->first != member || !answer->second.is_prepared) {
      hit_probe<"manager.prepare_failed">();
      LDFS_CO_RETURN_IF_ERROR(check_evictions(change, tail));
      change.failed_servers.push_back(member.server);
      co_return make_error(EHOSTDOWN, "server {:?} did not copy records ({}, {}] of epoch {}",
                           change.context.view[member.server].name, tail.commit_index,
                           tail.end_index, tail.group.write_epoch);
    }
    (answer->second.is_complete ? members : incomplete).push_back(member);
  }
  const bool is_deferred = (change.plan.defers_backfill && !incomplete.empty()) ||
                           should_defer_backfill(change.context, members, incomplete);
  const bool awaits_copy =
      (members.empty() || change.context.keeps_idle_epochs_empty) && !change.plan.discards_data;
  members.insert(members.end(), incomplete.begin(), incomplete.end());
  GroupEntry successor = make_writable_successor(tail.group, members, tail.end_index);
  successor.is_backfill_deferred = is_deferred;
  successor.awaits_copy = awaits_copy;
  // Backfill tries the holders in this order. A member that has just failed comes last.
  const auto failed_holders = std::ranges::partition(
      successor.holders, [&](ServerId holder) { return change.context.view[holder].is_healthy(); });
  std::ranges::partition(failed_holders, [&](ServerId holder) {
    return !contains_server(tail.group.members, holder);
  });
  co_return successor;
}

Status EpochChanger::check_evictions(Change& change, const TailCopy& tail) {
  for (const ServerId id : change.trusted_servers) {
    const ServerView& server = change.context.view[id];
    if (!server.is_stalled || (id != tail.source && !contains_server(change.plan.members, id))) {
      continue;
    }
    hit_probe<"manager.change_abandoned">();
    change.failed_servers.push_back(id);
    return make_error(EHOSTDOWN, "server {:?} was evicted meanwhile", server.name);
  }
  return OkStatus();
}

void EpochChanger::fail_pending_spares(const Change& change,
                                       std::span<const Future<Answer<PrepareResult>>> answers) {
  for (size_t index = 0; index < answers.size(); ++index) {
    const ServerId server = change.plan.members[index].server;
    const bool is_spare = !contains_server(change.context.group.write_members, server);
    if (!is_spare || answers[index].is_ready()) continue;
    hit_probe<"manager.spare_timed_out">();
    answers[index].set_value(std::nullopt);
  }
}

void EpochChanger::send_batches() {
  for (auto& [server, batch] : std::exchange(seal_batches_, {})) {
    tasks_.spawn(send_batch(server, std::move(batch)));
  }
  for (auto& [servers, batch] : std::exchange(prepare_batches_, {})) {
    tasks_.spawn(send_batch(servers.first, std::move(batch)));
  }
}

template <typename Request, typename Result>
Task<> EpochChanger::send_batch(ServerId server, Batch<Request, Result> batch) {
  const auto reply = co_await call_server(server, std::move(batch.request));
  const bool is_valid = reply.ok() && reply->results.size() == batch.answers.size();
  for (size_t index = 0; index < batch.answers.size(); ++index) {
    batch.answers[index].set_value(is_valid ? Answer<Result>({reply->sender, reply->results[index]})
                                            : std::nullopt);
  }
}

}  // namespace ldfs
