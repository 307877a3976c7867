#include "manager/target_table.h"

#include <absl/algorithm/container.h>

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "common/hash.h"

namespace ldfs {
namespace {

using Groups = std::vector<std::vector<ServerId>>;
// The groups that one prefix adds to the previous one. Tiers are balanced in order, on cumulative
// counts, so that each makes up for the remainders of the earlier ones.
using Tier = Interval<GroupId>;
using PairCounts = std::vector<std::vector<int>>;

size_t get_id_limit(const TargetParameters& parameters) { return parameters.servers.back().id + 1; }

// Returns the index of each server's failure domain, by ServerId.
std::vector<size_t> index_domains(const TargetParameters& parameters) {
  std::vector<size_t> domains(get_id_limit(parameters));
  std::map<std::string, size_t> indexes;
  for (const auto& [id, domain, weight] : parameters.servers)
    domains[id] = indexes.try_emplace(domain, indexes.size()).first->second;
  return domains;
}

// Each server's number of roles, to be compared in proportion to the servers' weights.
class WeightedCounts {
 public:
  explicit WeightedCounts(const TargetParameters& parameters)
      : weights_(get_id_limit(parameters), kFullWeight), counts_(weights_.size()) {
    for (const TargetServer& server : parameters.servers) weights_[server.id] = server.weight;
  }

  size_t size() const { return counts_.size(); }
  void add_roles(ServerId server, int difference) { counts_[server] += difference; }
  double get_load(ServerId server, int added_count = 0) const {
    return (counts_[server] + added_count) / weights_[server];
  }
  // Whether moving one role lowers the higher of the two loads.
  bool should_move_role(ServerId donor, ServerId receiver) const {
    return get_load(receiver, 1) < get_load(donor);
  }

 private:
  // Indexed by ServerId.
  std::vector<double> weights_;
  std::vector<int> counts_;
};

// Chooses the servers of each group.
class MemberBalancer {
 public:
  MemberBalancer(Groups& groups, const TargetParameters& parameters)
      : groups_(groups),
        group_size_(std::min<size_t>(parameters.replicas, parameters.count_failure_domains())),
        domains_(index_domains(parameters)),
        member_counts_(parameters),
        pair_counts_(domains_.size(), std::vector<int>(domains_.size())),
        domain_counts_(domains_.size(), std::vector<int>(parameters.count_failure_domains())) {
    for (const TargetServer& server : parameters.servers) servers_.push_back(server.id);
  }

  void balance_tier(Tier tier) {
    tier_groups_.assign(domains_.size(), {});
    for (GroupId group = tier.begin; group < tier.end; ++group) keep_valid_members(group);
    std::vector<GroupId> filled_groups;
    for (GroupId group = tier.begin; group < tier.end; ++group) {
      if (groups_[group].size() < group_size_) filled_groups.push_back(group);
      fill_group(group);
    }
    spread_partners(filled_groups);
    std::vector<ServerId> donors = servers_;
    while (!donors.empty()) {
      const auto donor = std::ranges::max_element(
          donors, {}, [&](ServerId id) { return member_counts_.get_load(id); });
      if (!move_one_member(*donor)) donors.erase(donor);
    }
  }

 private:
  // The resulting load, the groups shared with the other members, and the adjacent groups joined.
  using Cost = std::tuple<double, int, int>;

  // A group shared with a server counts this much more than one shared with its domain.
  static constexpr int kPairWeight = 4;
  static constexpr int kMaxExchangeAttempts = 16;

  void keep_valid_members(GroupId group) {
    for (const ServerId server : std::exchange(groups_[group], {})) {
      if (groups_[group].size() < group_size_ && std::ranges::binary_search(servers_, server) &&
          can_join(group, server)) {
        add_member(group, server);
      }
    }
  }

  void fill_group(GroupId group) {
    while (groups_[group].size() < group_size_) {
      add_member(group, std::ranges::min(servers_, {}, [&](ServerId server) {
                   return std::pair(!can_join(group, server), get_cost(group, server));
                 }));
    }
  }

  // With unequal domains, the least loaded servers are often the same ones, and share many groups.
  // An exchange between `groups`, whose last members are new, keeps the loads and copies no more.
  void spread_partners(const std::vector<GroupId>& groups) {
    uint64_t draw_count = 0;
    for (const GroupId group : groups) {
      const std::vector<ServerId>& servers = groups_[group];
      for (int count = 0;
           count < kMaxExchangeAttempts && pair_counts_[servers.front()][servers.back()] > 1;
           ++count)
        try_exchange_last_members(group, groups[mix_bits(++draw_count) % groups.size()]);
    }
  }

  void try_exchange_last_members(GroupId first_group, GroupId second_group) {
    ServerId first = groups_[first_group].back();
    ServerId second = groups_[second_group].back();
    if (first == second || !can_join(first_group, second, first) ||
        !can_join(second_group, first, second))
      return;
    remove_member(first_group, first);
    remove_member(second_group, second);
    const int old_count =
        count_shared_groups(first_group, first, {}) + count_shared_groups(second_group, second, {});
    const int new_count =
        count_shared_groups(first_group, second, {}) + count_shared_groups(second_group, first, {});
    if (new_count < old_count) std::swap(first, second);
    add_member(first_group, first);
    add_member(second_group, second);
  }

  // Moves one of `donor`'s groups to a server with a lower load, if it can.
  bool move_one_member(ServerId donor) {
    std::optional<std::tuple<Cost, GroupId, ServerId>> best;
    for (const ServerId receiver : servers_) {
      if (!member_counts_.should_move_role(donor, receiver)) continue;
      for (const GroupId group : tier_groups_[donor]) {
        if (!can_join(group, receiver, donor)) continue;
        Cost cost = get_cost(group, receiver, donor);
        std::get<1>(cost) -= count_shared_groups(group, donor, donor);
        const std::tuple move(cost, group, receiver);
        if (!best || move < *best) best = move;
      }
    }
    if (!best) return false;
    const auto [cost, group, receiver] = *best;
    remove_member(group, donor);
    add_member(group, receiver);
    return true;
  }

  bool can_join(GroupId group, ServerId server, std::optional<ServerId> replaced = {}) const {
    return std::ranges::none_of(groups_[group], [&](ServerId member) {
      return member != replaced && domains_[member] == domains_[server];
    });
  }

  // The partners of a failed server, or of a failed domain's servers, are the only sources of the
  // rebuild, so they should be many and have equal shares.
  int count_shared_groups(GroupId group, ServerId server, std::optional<ServerId> replaced) const {
    int count = 0;
    for (const ServerId member : groups_[group]) {
      if (member == replaced) continue;
      count += (kPairWeight * pair_counts_[member][server]) +
               domain_counts_[member][domains_[server]] + domain_counts_[server][domains_[member]];
    }
    return count;
  }

  Cost get_cost(GroupId group, ServerId server, std::optional<ServerId> replaced = {}) const {
    const auto count_in = [&](GroupId other) {
      return other < groups_.size() && absl::c_linear_search(groups_[other], server) ? 1 : 0;
    };
    return {member_counts_.get_load(server, 1), count_shared_groups(group, server, replaced),
            count_in(group - 1) + count_in(group + 1)};
  }

  void add_member(GroupId group, ServerId server) {
    update_counts(group, server, 1);
    groups_[group].push_back(server);
    tier_groups_[server].push_back(group);
  }

  void remove_member(GroupId group, ServerId server) {
    std::erase(groups_[group], server);
    std::erase(tier_groups_[server], group);
    update_counts(group, server, -1);
  }

  void update_counts(GroupId group, ServerId server, int difference) {
    member_counts_.add_roles(server, difference);
    for (const ServerId partner : groups_[group]) {
      pair_counts_[server][partner] += difference;
      pair_counts_[partner][server] += difference;
      domain_counts_[server][domains_[partner]] += difference;
      domain_counts_[partner][domains_[server]] += difference;
    }
  }

  Groups& groups_;
  size_t group_size_;
  std::vector<ServerId> servers_;
  // Indexed by ServerId.
  std::vector<size_t> domains_;
  WeightedCounts member_counts_;
  PairCounts pair_counts_;
  PairCounts domain_counts_;  // The partners of each server in each domain, once for each group.
  std::vector<std::vector<GroupId>> tier_groups_;
};

// Chooses which of a group's servers comes first. A group with unchanged servers prefers to keep
// it.
class PrimaryBalancer {
 public:
  // Construct it before `groups` changes.
  PrimaryBalancer(Groups& groups, const TargetParameters& parameters)
      : groups_(groups),
        previous_groups_(groups),
        primary_counts_(parameters),
        domains_(index_domains(parameters)),
        backup_counts_(parameters.count_failure_domains(), std::vector<int>(domains_.size())) {}

  void balance_tier(Tier tier) {
    tier_groups_.assign(primary_counts_.size(), {});
    for (GroupId group = tier.begin; group < tier.end; ++group) {
      assigned_count_ = group + 1;
      const std::vector<ServerId>& previous = previous_groups_[group];
      const bool is_unchanged = std::ranges::is_permutation(groups_[group], previous);
      assign_primary(group, std::ranges::min(groups_[group], {}, [&](ServerId server) {
                       return std::tuple(leads_adjacent_group(group, server),
                                         is_unchanged && server != previous.front(),
                                         count_groups_with_same_backups(group, server),
                                         primary_counts_.get_load(server, 1));
                     }));
    }
    // Equal counts matter more than different neighbours, so each round ends with them.
    for (int round = 0; round < kRoundCount; ++round) {
      separate_adjacent_groups(tier);
      equalize_counts(false);
      equalize_counts(true);
    }
  }

 private:
  static constexpr int kRoundCount = 4;

  void separate_adjacent_groups(Tier tier) {
    for (GroupId group = tier.begin; group < tier.end; ++group) {
      const auto found = std::ranges::find_if(
          groups_[group], [&](ServerId server) { return !leads_adjacent_group(group, server); });
      if (found != groups_[group].end()) replace_primary(group, *found);
    }
  }

  void equalize_counts(bool allows_adjacent_groups) {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (ServerId server = 0; server < primary_counts_.size(); ++server) {
        has_changed |= shift_one_role(server, allows_adjacent_groups);
      }
    }
  }

  // Searches breadth-first for a chain of groups along which one role of `donor` can pass to a
  // server with a lower load. The counts of the servers in between stay the same.
  bool shift_one_role(ServerId donor, bool allows_adjacent_groups) {
    std::vector<bool> is_visited(primary_counts_.size());
    std::vector<GroupId> incoming_groups(primary_counts_.size());
    std::vector<ServerId> queue{donor};
    is_visited[donor] = true;
    for (size_t index = 0; index < queue.size(); ++index) {
      if (primary_counts_.should_move_role(donor, queue[index])) {
        reassign_chain(donor, queue[index], incoming_groups);
        return true;
      }
      for (const GroupId group : tier_groups_[queue[index]]) {
        for (const ServerId backup : groups_[group]) {
          if (is_visited[backup]) continue;
          if (!allows_adjacent_groups && leads_adjacent_group(group, backup)) continue;
          is_visited[backup] = true;
          incoming_groups[backup] = group;
          queue.push_back(backup);
        }
      }
    }
    return false;
  }

  void reassign_chain(ServerId donor, ServerId receiver, const std::vector<GroupId>& chain) {
    while (receiver != donor) {
      const GroupId group = chain[receiver];
      const ServerId previous_primary = groups_[group].front();
      replace_primary(group, receiver);
      receiver = previous_primary;
    }
  }

  bool leads_adjacent_group(GroupId group, ServerId server) const {
    return (group > 0 && groups_[group - 1].front() == server) ||
           (group + 1 < assigned_count_ && groups_[group + 1].front() == server);
  }

  int count_groups_with_same_backups(GroupId group, ServerId primary) const {
    int count = 0;
    for (const ServerId backup : groups_[group]) count += backup_counts_[domains_[primary]][backup];
    return count;
  }

  void replace_primary(GroupId group, ServerId server) {
    update_counts(group, -1);
    std::erase(tier_groups_[groups_[group].front()], group);
    assign_primary(group, server);
  }

  void assign_primary(GroupId group, ServerId server) {
    std::iter_swap(groups_[group].begin(), std::ranges::find(groups_[group], server));
    tier_groups_[server].push_back(group);
    update_counts(group, 1);
  }

  void update_counts(GroupId group, int difference) {
    const ServerId primary = groups_[group].front();
    primary_counts_.add_roles(primary, difference);
    for (const ServerId backup : groups_[group]) {
      if (backup != primary) backup_counts_[domains_[primary]][backup] += difference;
    }
  }

  Groups& groups_;
  Groups previous_groups_;
  GroupId assigned_count_ = 0;
  // Indexed by ServerId.
  WeightedCounts primary_counts_;
  std::vector<size_t> domains_;
  // For each domain, the groups that each server would take over from its primaries.
  PairCounts backup_counts_;
  std::vector<std::vector<GroupId>> tier_groups_;
};

}  // namespace

size_t TargetParameters::count_failure_domains() const {
  std::set<std::string_view> domains;
  for (const TargetServer& server : servers) domains.insert(server.failure_domain);
  return domains.size();
}

TargetTable balance_targets(TargetTable table, const TargetParameters& parameters) {
  table.parameters = parameters;
  const auto group_count = static_cast<uint32_t>(
      std::min<size_t>(kMaxGroupCount, parameters.servers.size() * parameters.groups_per_server));
  if (group_count > table.groups.size()) {
    table.group_counts.push_back(group_count);
    table.groups.resize(group_count);
  }
  MemberBalancer members(table.groups, parameters);
  PrimaryBalancer primaries(table.groups, parameters);
  Tier tier;
  for (const uint32_t end : table.group_counts) {
    tier = {tier.end, end};
    members.balance_tier(tier);
    primaries.balance_tier(tier);
  }
  return table;
}

}  // namespace ldfs
