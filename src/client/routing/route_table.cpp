#include "client/routing/route_table.h"

#include <algorithm>
#include <utility>

namespace ldfs {

const RouteTable::Entry& RouteTable::get_entry(GroupId group) const {
  static constexpr Entry kUnknownGroup;
  return group < groups_.size() ? groups_[group] : kUnknownGroup;
}

std::optional<ServerId> RouteTable::find_primary(GroupId group) const {
  const Entry& entry = get_entry(group);
  if (entry.member_count == 0 || entry.is_lost) return std::nullopt;
  return entry.members.front();
}

std::span<const GroupId> RouteTable::get_led_groups(ServerId server) const {
  if (server >= led_groups_.size()) return {};
  return led_groups_[server];
}

void RouteTable::set_members(GroupId group, std::span<const ServerId> members) {
  Entry& entry = groups_[group];
  if (entry.member_count != 0) {
    std::erase(led_groups_[entry.members.front()], group);
    if (led_groups_[entry.members.front()].empty()) --primary_count_;
  }
  entry.member_count = std::min(members.size(), entry.members.size());
  std::copy_n(members.begin(), entry.member_count, entry.members.begin());
  if (members.empty()) return;
  if (members.front() >= led_groups_.size()) led_groups_.resize(size_t{members.front()} + 1);
  if (led_groups_[members.front()].empty()) ++primary_count_;
  led_groups_[members.front()].push_back(group);
}

std::vector<ServerId> RouteTable::list_primaries() const {
  std::vector<ServerId> primaries;
  for (ServerId server = 0; server < led_groups_.size(); ++server) {
    const auto is_served = [this](GroupId group) { return !is_lost(group); };
    if (std::ranges::any_of(led_groups_[server], is_served)) primaries.push_back(server);
  }
  return primaries;
}

std::span<const ServerId> RouteTable::get_backups(GroupId group) const {
  const Entry& entry = get_entry(group);
  if (entry.member_count == 0) return {};
  return std::span(entry.members).subspan(1, entry.member_count - 1);
}

std::vector<ServerId> RouteTable::apply_delta(const RouteDelta& delta) {
  revision_ = std::max(revision_, delta.revision);
  merge_code_tables(code_tables_, delta.code_tables);
  groups_.reserve(delta.groups.size());
  std::vector<ServerId> new_primaries;
  for (const GroupRoute& route : delta.groups) {
    if (route.id >= groups_.size()) groups_.resize(size_t{route.id} + 1);
    Entry& entry = groups_[route.id];
    if (route.revision <= entry.revision) continue;
    const std::optional<ServerId> old_primary = find_primary(route.id);
    entry.revision = route.revision;
    entry.fence = std::max(entry.fence, Version{route.write_epoch, 0});
    if (old_primary && route.failover_epoch > entry.epoch) {
      failover_counts_.resize(std::max(failover_counts_.size(), size_t{*old_primary} + 1));
      ++failover_counts_[*old_primary];
    }
    entry.epoch = std::max(route.write_epoch, route.failover_epoch);
    entry.is_lost = route.is_lost;
    entry.has_holders = route.has_holders;
    set_members(route.id, route.servers);
    if (const auto primary = find_primary(route.id); primary != old_primary) {
      entry.is_active = false;
      if (primary) new_primaries.push_back(*primary);
    }
  }
  return new_primaries;
}

void RouteTable::record_fence(ServerId sender, GroupId group, Version fence, TimePoint now) {
  if (group >= groups_.size()) return;
  Entry& entry = groups_[group];
  entry.fence = std::max(entry.fence, fence);
  if (find_primary(group) != sender) return;
  entry.is_active = true;
  if (std::exchange(entry.is_in_outage, false)) last_outages_[group].end = now;
}

void RouteTable::raise_fence(GroupId group, Version fence) {
  if (group < groups_.size()) groups_[group].fence = std::max(groups_[group].fence, fence);
}

void RouteTable::record_outage(ServerId server, TimePoint now, bool includes_active) {
  for (const GroupId group : get_led_groups(server)) {
    Entry& entry = groups_[group];
    if (entry.is_active && !includes_active) continue;
    if (!std::exchange(entry.is_in_outage, true)) last_outages_[group] = {now, TimePoint::max()};
  }
}

std::optional<Interval<TimePoint>> RouteTable::find_last_outage(GroupId group) const {
  const auto found = last_outages_.find(group);
  if (found == last_outages_.end()) return std::nullopt;
  return found->second;
}

void RouteTable::deactivate_group(GroupId group) { groups_.at(group).is_active = false; }

void RouteTable::deactivate_server(ServerId server) {
  for (const GroupId group : get_led_groups(server)) groups_[group].is_active = false;
}

}  // namespace ldfs
