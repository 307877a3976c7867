#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "protocol/cluster_map.h"

namespace ldfs {

// What a client knows about each group: its members, its fence, and whether its primary is active.
class RouteTable {
 public:
  Revision get_revision() const { return revision_; }
  size_t get_group_count() const { return groups_.size(); }
  const std::vector<CodeTable>& get_code_tables() const { return code_tables_; }

  // Empty if the group is unknown, has no members or is lost.
  std::optional<ServerId> find_primary(GroupId group) const;
  std::vector<ServerId> list_primaries() const;
  // Unlike that list, it includes the first members of lost groups.
  size_t get_primary_count() const { return primary_count_; }
  std::span<const ServerId> get_backups(GroupId group) const;
  bool is_lost(GroupId group) const { return get_entry(group).is_lost; }
  bool has_holders(GroupId group) const { return get_entry(group).has_holders; }
  // Whether the primary has sent the group's fence on the current connection.
  bool is_active(GroupId group) const { return get_entry(group).is_active; }
  Version get_fence(GroupId group) const { return get_entry(group).fence; }
  // It ends at TimePoint::max() while it lasts.
  std::optional<Interval<TimePoint>> find_last_outage(GroupId group) const;
  // Rises whenever a group of which `server` is the primary fails over.
  uint32_t get_failover_count(ServerId server) const {
    return server < failover_counts_.size() ? failover_counts_[server] : 0;
  }

  // Takes the newer entries of `delta`, and returns the servers that became a group's primary.
  std::vector<ServerId> apply_delta(const RouteDelta& delta);
  void record_fence(ServerId sender, GroupId group, Version fence, TimePoint now);
  // For a fence that another session of the process has received.
  void raise_fence(GroupId group, Version fence);
  // Starts an outage of the groups whose primary is `server`. A group's next fence ends it.
  void record_outage(ServerId server, TimePoint now, bool includes_active);
  void deactivate_group(GroupId group);
  void deactivate_server(ServerId server);

 private:
  struct Entry {
    Version fence;
    Revision revision = 0;
    Epoch epoch = 0;                                   // A lower bound, from the routes alone.
    std::array<ServerId, kMaxReplicas + 1> members{};  // A moving group has an extra member.
    uint8_t member_count = 0;
    bool is_lost = false;
    bool has_holders = false;
    bool is_active = false;
    bool is_in_outage = false;
  };

  const Entry& get_entry(GroupId group) const;
  std::span<const GroupId> get_led_groups(ServerId server) const;
  void set_members(GroupId group, std::span<const ServerId> members);

  Revision revision_ = 0;
  std::vector<Entry> groups_;
  std::vector<CodeTable> code_tables_;
  absl::flat_hash_map<GroupId, Interval<TimePoint>> last_outages_;
  // By server: the groups of which it is the first member.
  std::vector<std::vector<GroupId>> led_groups_;
  size_t primary_count_ = 0;               // Of the servers that have any.
  std::vector<uint32_t> failover_counts_;  // By server.
};

}  // namespace ldfs
