#include "manager/epoch_rules.h"

#include <absl/algorithm/container.h>

#include "common/status.h"
#include "replication/epoch_history.h"

namespace ldfs {
namespace {

bool contains_disk(const std::vector<Member>& members, const Member& expected) {
  return std::ranges::any_of(members, [&](const Member& member) {
    return member.server == expected.server && member.disk_id == expected.disk_id;
  });
}

// A restarted server cannot prove that its disk is current, but one of all remaining disks is.
bool covers_remaining_disks(const std::vector<Member>& members, const std::vector<Member>& senders,
                            const ClusterView& view) {
  return std::ranges::all_of(members, [&](const Member& member) {
    return contains_disk(senders, member) || view[member.server].has_lost_disk(member);
  });
}

// Whether the servers that answer have reported all data of `group` between them.
bool has_reported_copy(const GroupEntry& group, const ClusterView& view) {
  VersionSet missing;
  missing.insert({{group.first_epoch, 0}, {group.write_epoch, 0}});
  for (const ServerId server : list_copy_servers(group)) {
    const GroupReport* report = view[server].find_report(group);
    if (report != nullptr) missing = missing.intersect(report->missing_versions);
  }
  return missing.subtract(get_empty_versions(group)).empty();
}

// Whether `group.write_epoch` can end without its members. The group stays with them while
// no successor could become complete, since empty servers may only have unmounted disks.
bool can_end_empty(const GroupEntry& group, const ClusterView& view) {
  return group.awaits_copy && has_reported_copy(group, view);
}

uint64_t get_end_index(const SealResult& result) {
  return std::max(result.commit_index, result.last_index);
}

void start_next_epoch(GroupEntry& group, const std::vector<Member>& members) {
  LDFS_CHECK(!members.empty() && members.size() <= kMaxReplicas + 1,
             "group {} would have {} members", group.id, members.size());
  for (const Member& member : members) {
    LDFS_CHECK(std::ranges::count(members, member.server, &Member::server) == 1,
               "group {} would have server {} twice", group.id, member.server);
  }
  group.holders = list_copy_servers(group);
  std::erase_if(group.holders, [&](ServerId server) { return contains_server(members, server); });
  ++group.epoch;
  group.members = members;
  group.is_backfill_deferred = false;
  group.is_lost = false;
  group.awaits_copy = false;
  group.unsealed_primaries.clear();
}

}  // namespace

bool can_join_epoch(const GroupEntry& group, const ClusterView& view, ServerId server) {
  return view[server].mode == ServerMode::kActive ||
         (view[server].mode == ServerMode::kDraining &&
          absl::c_linear_search(list_copy_servers(group), server));
}

bool is_epoch_sealed(const GroupEntry& group, const std::vector<Member>& senders,
                     const ClusterView& view) {
  // No process serves the epoch of a manager recovery; it stands for the last writable one.
  const bool is_unserved = !group.members.empty() && group.members.front().boot_id == 0;
  return std::ranges::find_first_of(senders, is_unserved ? group.write_members : group.members) !=
             senders.end() ||
         covers_remaining_disks(group.members, senders, view);
}

bool are_all_epochs_sealed(const GroupEntry& group, const std::vector<Member>& senders,
                           const ClusterView& view) {
  return is_epoch_sealed(group, senders, view) &&
         covers_remaining_disks(group.unsealed_primaries, senders, view);
}

std::vector<Member> list_unsealed_primaries(const GroupEntry& group,
                                            const std::vector<Member>& senders,
                                            const ClusterView& view) {
  std::vector<Member> primaries = group.unsealed_primaries;
  if (!is_epoch_sealed(group, senders, view) && !contains_disk(primaries, group.members.front())) {
    primaries.push_back(group.members.front());
  }
  std::erase_if(primaries, [&](const Member& primary) { return contains_disk(senders, primary); });
  return primaries;
}

bool can_fix_end_index(const GroupEntry& group, const std::vector<Member>& senders,
                       const ClusterView& view) {
  const std::vector<Member>& members = group.write_members;
  if (members.empty() || can_end_empty(group, view) ||
      std::ranges::find_first_of(senders, members) != senders.end()) {
    return true;
  }
  return covers_remaining_disks(members, senders, view) &&
         std::ranges::any_of(senders,
                             [&](const Member& sender) { return contains_disk(members, sender); });
}

bool may_rebuild_from_holders(const GroupEntry& group, const ClusterView& view) {
  const auto may_report_later = [&](ServerId id) {
    const ServerView& server = view[id];
    if (!server.is_answering()) return server.mode != ServerMode::kRemoved;
    // Setting `is_lost` raises `group.revision`, which must not clear it again.
    return !group.is_lost && server.heartbeat.map_revision < group.revision;
  };
  return can_end_empty(group, view) ||
         (group.awaits_copy && std::ranges::any_of(group.holders, may_report_later));
}

// A restarted member proves nothing, since its disk may be old.
bool is_write_epoch_empty(const GroupEntry& group, const std::vector<SealAnswer>& answers) {
  return group.awaits_copy || std::ranges::any_of(answers, [&](const SealAnswer& answer) {
           return absl::c_linear_search(group.write_members, answer.sender) &&
                  get_end_index(answer.result) == 0;
         });
}

TailCopy choose_tail(const GroupEntry& group, const std::vector<SealAnswer>& answers) {
  TailCopy tail{.group = group};
  bool has_source = false;
  for (const auto& [sender, result] : answers) {
    tail.age_bounds.insert(tail.age_bounds.end(), result.age_bounds.begin(),
                           result.age_bounds.end());
    tail.conflict_retention = std::max(tail.conflict_retention, result.conflict_retention);
    if (!contains_disk(group.write_members, sender)) continue;
    tail.commit_index = std::max(tail.commit_index, result.commit_index);
    if (!has_source || get_end_index(result) > tail.end_index) {
      has_source = true;
      tail.end_index = get_end_index(result);
      tail.source = sender.server;
    }
  }
  LDFS_CHECK(tail.commit_index <= tail.end_index, "group {} would discard a committed record",
             group.id);
  return tail;
}

uint64_t find_min_end_index(const TailCopy& tail, const std::vector<SealAnswer>& answers) {
  const std::vector<Member>& members = tail.group.write_members;
  const std::vector<Member> senders = list_senders(answers);
  if (absl::c_linear_search(senders, members.front())) return tail.commit_index;
  // A sealed backup still acknowledges its records, so the primary's process must have ended.
  if (!contains_disk(senders, members.front())) return tail.end_index;
  uint64_t end_index = tail.end_index;
  for (const auto& [sender, result] : answers) {
    if (absl::c_linear_search(members, sender))
      end_index = std::min(end_index, result.durable_index);
  }
  return std::max(end_index, tail.commit_index);
}

std::vector<Member> list_read_only_candidates(const GroupEntry& group,
                                              const std::vector<SealAnswer>& answers,
                                              const ClusterView& view) {
  const bool has_all_answers =
      covers_remaining_disks(group.write_members, list_senders(answers), view);
  const uint64_t end_index = choose_tail(group, answers).end_index;
  std::vector<Member> candidates;
  for (const auto& [sender, result] : answers) {
    if (!result.is_complete || !contains_disk(group.write_members, sender) ||
        !can_join_epoch(group, view, sender.server)) {
      continue;
    }
    if (group.awaits_copy || absl::c_linear_search(group.write_members, sender) ||
        absl::c_linear_search(group.members, sender) ||
        (has_all_answers && get_end_index(result) == end_index)) {
      candidates.push_back(sender);
    }
  }
  return candidates;
}

std::vector<Member> list_senders(const std::vector<SealAnswer>& answers) {
  std::vector<Member> senders(answers.size());
  std::ranges::transform(answers, senders.begin(), &SealAnswer::sender);
  return senders;
}

GroupEntry make_read_only_successor(GroupEntry group, const std::vector<Member>& members) {
  start_next_epoch(group, members);
  return group;
}

GroupEntry make_writable_successor(GroupEntry group, const std::vector<Member>& members,
                                   uint64_t end_index) {
  LDFS_CHECK(group.epoch_ends.empty() || group.epoch_ends.back().epoch < group.write_epoch,
             "epoch {} of group {} has an end index already", group.write_epoch, group.id);
  if (group.write_epoch != 0) group.epoch_ends.push_back({group.write_epoch, end_index});
  start_next_epoch(group, members);
  group.write_epoch = group.epoch;
  group.write_members = members;
  return group;
}

}  // namespace ldfs
