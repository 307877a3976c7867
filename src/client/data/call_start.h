#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "client/routing/route_table.h"
#include "protocol/data_messages.h"

namespace ldfs {

// The time at which a write or list started, and the fences of that time. All of its
// pieces use them, however long they wait in the client.
class CallStart {
 public:
  struct GroupState {
    GroupId group = 0;
    // As in RouteTable.
    bool is_active = false;
    Version fence;
    std::optional<Version> bulk_fence;  // It was ordered before the call started.
  };

  // `groups` are those that the call may modify.
  template <typename Groups>
  CallStart(const RouteTable& routes, const Groups& groups, TimePoint now,
            uint64_t next_request_number)
      : time_(now), first_request_number_(next_request_number) {
    for (const GroupId group : groups)
      groups_.push_back({group, routes.is_active(group), routes.get_fence(group)});
    if (!std::ranges::is_sorted(groups)) std::ranges::sort(groups_, {}, &GroupState::group);
  }

  // Times and fences hold for every session of the process, but request numbers do not.
  CallStart copy_for_other_session() const {
    CallStart copy = *this;
    copy.first_request_number_ = 0;
    copy.own_pieces_.clear();
    return copy;
  }

  TimePoint get_time() const { return time_; }
  // The session's requests with lower numbers are those of earlier calls.
  uint64_t get_first_request_number() const { return first_request_number_; }

  GroupState* find_group(GroupId group) {
    auto* const state = std::ranges::lower_bound(groups_, group, {}, &GroupState::group);
    return state != groups_.end() && state->group == group ? state : nullptr;
  }

  // Updates `group` if it was not active or the call overlaps itself, as load_fence() does.
  void load_missing_fence(const RouteTable& routes, GroupId group, TimePoint now) {
    if (!find_group(group)->is_active || has_overlaps_) load_fence(routes, group, now);
  }
  // Does nothing after kOvertakingWindow, because the fence would cover younger calls.
  void load_fence(const RouteTable& routes, GroupId group, TimePoint now) {
    if (now >= time_ + kOvertakingWindow) return;
    GroupState& state = *find_group(group);
    state.is_active = routes.is_active(group);
    state.fence = routes.get_fence(group);
  }

  void record_bulk_fences(std::span<const GroupVersion> fences) {
    for (const auto& [group, fence] : fences) {
      if (GroupState* state = find_group(group))
        state->bulk_fence = std::max(state->bulk_fence.value_or(fence), fence);
    }
  }

  // For a list that writes some bytes twice. Its pieces must not take each other for younger calls.
  void allow_overlaps() { has_overlaps_ = true; }
  bool has_overlaps() const { return has_overlaps_; }
  // Call it before the first attempt of `piece`, and with its `version` after the last.
  void record_piece(const WriteRequestView& piece, Version version = {}) {
    if (!has_overlaps_) return;
    own_pieces_[get_group_key(piece)].insert_or_assign(
        piece.request_number, std::pair(RangeList(piece.range, piece.range_table), version));
  }
  // For WriteRequest::own_pieces.
  std::vector<OwnPiece> list_own_pieces(const WriteRequestView& piece) {
    std::vector<OwnPiece> pieces;
    for (const auto& [number, other] : std::views::reverse(own_pieces_[get_group_key(piece)])) {
      if (pieces.size() == kMaxOwnPieces) break;
      if (number != piece.request_number && other.first.overlaps({piece.range, piece.range_table}))
        pieces.push_back({number, other.second});
    }
    return pieces;
  }

 private:
  static std::pair<InodeId, GroupId> get_group_key(const WriteRequestView& piece) {
    return {piece.capability.layout.inode, piece.group};
  }

  TimePoint time_;
  uint64_t first_request_number_;
  bool has_overlaps_ = false;
  std::map<std::pair<InodeId, GroupId>, std::map<uint64_t, std::pair<RangeList, Version>>>
      own_pieces_;
  absl::InlinedVector<GroupState, 2> groups_;  // Sorted.
};

}  // namespace ldfs
