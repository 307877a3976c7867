#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "client/route_table.h"
#include "protocol/data_messages.h"

namespace ldfs {

// The time at which a write, truncate or list started, and the fences of that time. All of its
// pieces use them, however long they wait in the client.
class CallStart {
 public:
  struct GroupState {
    GroupId group = 0;
    bool is_active = false;  // As in RouteTable.
    Version fence;
    std::optional<Version> bulk_fence;  // It was ordered before get_delay_time().
  };

  // `groups` are those that the call may modify.
  template <typename Groups>
  CallStart(const RouteTable& routes, const Groups& groups, TimePoint now) : time_(now) {
    for (const GroupId group : groups)
      groups_.push_back({group, routes.is_active(group), routes.get_fence(group)});
    if (!std::ranges::is_sorted(groups)) std::ranges::sort(groups_, {}, &GroupState::group);
  }

  TimePoint get_time() const { return time_; }
  // The call is delayed from this time on.
  TimePoint get_delay_time() const { return time_ + kTicketLifetime; }

  GroupState* find_group(GroupId group) {
    auto* const state = std::ranges::lower_bound(groups_, group, {}, &GroupState::group);
    return state != groups_.end() && state->group == group ? state : nullptr;
  }

  // Updates `group` if it was not active, unless the call is delayed.
  void load_missing_fence(const RouteTable& routes, GroupId group, TimePoint now) {
    GroupState& state = *find_group(group);
    if (state.is_active || now >= get_delay_time()) return;
    state.is_active = routes.is_active(group);
    state.fence = routes.get_fence(group);
  }

  void record_bulk_fences(std::span<const GroupVersion> fences) {
    for (const auto& [group, fence] : fences) {
      if (GroupState* state = find_group(group))
        state->bulk_fence = std::max(state->bulk_fence.value_or(fence), fence);
    }
  }

 private:
  TimePoint time_;
  absl::InlinedVector<GroupState, 2> groups_;  // Sorted.
};

}  // namespace ldfs
