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

  // Empty if the group is unknown, has no members or is lost.
  std::optional<ServerId> find_primary(GroupId group) const;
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

  Revision revision_ = 0;
  std::vector<Entry> groups_;
  absl::flat_hash_map<GroupId, Interval<TimePoint>> last_outages_;
  std::vector<uint32_t> failover_counts_;  // By server.
};

}  // namespace ldfs
