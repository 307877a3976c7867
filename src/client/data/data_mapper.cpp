#include "client/data/data_mapper.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <ranges>

#include "client/routing/routed_request.h"
#include "protocol/data_map_messages.h"

namespace ldfs {
namespace {

// Of all groups together.
constexpr size_t kMaxRangesPerQuery = 65536;
constexpr uint64_t kWindowGrowthFactor = 16;

// Any 2 * group_count consecutive stripes are in all groups.
std::vector<GroupId> list_groups(const FileLayout& layout, ByteRange range) {
  absl::btree_set<GroupId> groups;
  for (; !range.empty() && groups.size() < layout.group_count;
       range.begin = get_stripe(layout, range.begin).end) {
    groups.insert(locate_group(layout, range.begin));
  }
  return {groups.begin(), groups.end()};
}

struct MapQuery {
  Task<Status> query_primaries(std::vector<GroupId> groups) {
    absl::btree_map<std::optional<ServerId>, std::vector<GroupId>> groups_by_primary;
    for (const GroupId group : groups)
      groups_by_primary[router.get_routes().find_primary(group)].push_back(group);
    std::vector<Task<Status>> tasks;
    for (std::vector<GroupId>& subset : std::views::values(groups_by_primary))
      tasks.push_back(query_primary(std::move(subset)));
    for (const Status& status : co_await wait_for_all(router.get_clock(), std::move(tasks)))
      LDFS_CO_RETURN_IF_ERROR(status);
    co_return OkStatus();
  }

  Task<Status> query_primary(std::vector<GroupId> groups) {
    for (RoutedRequest route(router, groups, deadline);;) {
      LDFS_CO_RETURN_IF_ERROR(co_await route.wait_for_primary());
      if (route.has_moved_group()) break;
      MapDataRequest attempt = request;
      attempt.groups = groups;
      const auto reply = co_await route.send_attempt(std::move(attempt));
      if (reply.ok()) co_return route.describe_error(add_reply(*reply, groups.size()));
      LDFS_CO_RETURN_IF_ERROR(co_await route.prepare_resend(reply.status()));
    }
    co_return co_await query_primaries(std::move(groups));
  }

  Status add_reply(const MapDataReply& reply, size_t group_count) {
    for (const DataMap& map : reply.maps) {
      ranges.insert(ranges.end(), map.ranges.begin(), map.ranges.end());
      end_offset = std::min(end_offset, map.end_offset);
    }
    if (reply.maps.size() == group_count && end_offset > request.range.begin) return OkStatus();
    return make_error(EIO, "the reply has {} maps up to offset {}, expected {} past offset {}",
                      reply.maps.size(), end_offset, group_count, request.range.begin);
  }

  Router& router;
  MapDataRequest request;  // Without groups.
  TimePoint deadline;
  std::vector<ByteRange> ranges;
  uint64_t end_offset = request.range.end;
};

}  // namespace

Task<StatusOr<DataMap>> query_data_map(Router& router, Capability capability, ByteRange range,
                                       TimePoint deadline) {
  std::vector<GroupId> groups = list_groups(capability.layout, range);
  const auto max_range_count = static_cast<uint32_t>(
      std::clamp<size_t>(kMaxRangesPerQuery / groups.size(), 1, kMaxDataMapRanges));
  MapQuery query{router, {std::move(capability), {}, range, max_range_count}, deadline};
  LDFS_CO_RETURN_IF_ERROR(co_await query.query_primaries(std::move(groups)));
  std::ranges::sort(query.ranges, {}, &ByteRange::begin);
  DataMap map{.end_offset = query.end_offset};
  for (const ByteRange& data : query.ranges) {
    if (data.begin < map.end_offset) map.append_range(data.intersect({0, map.end_offset}));
  }
  co_return map;
}

// A near boundary takes one request, and a far one a few rounds for each index page of a group.
Task<StatusOr<uint64_t>> find_boundary(Router& router, Capability capability, ByteRange range,
                                       bool finds_hole, Duration timeout) {
  // Data earlier in the first block counts too.
  uint64_t offset = range.empty() ? range.end : range.begin / kBlockSize * kBlockSize;
  for (uint64_t window_size = capability.layout.stripe_size; offset < range.end;
       window_size =
           std::min(window_size, kMaxFileSize / kWindowGrowthFactor) * kWindowGrowthFactor) {
    const ByteRange window{offset, offset + std::min(range.end - offset, window_size)};
    const StatusOr<DataMap> map =
        co_await query_data_map(router, capability, window, router.get_clock().now() + timeout);
    LDFS_CO_RETURN_IF_ERROR(map.status());
    const uint64_t start = std::max(offset, range.begin);
    offset = map->end_offset;
    const auto found = std::ranges::upper_bound(map->ranges, start, {}, &ByteRange::end);
    const ByteRange data = found == map->ranges.end() ? ByteRange{offset, offset} : *found;
    uint64_t boundary = std::max(start, data.begin);
    if (finds_hole) boundary = data.begin > start ? start : std::max(start, data.end);
    if (boundary < offset) co_return boundary;
  }
  co_return range.end;
}

}  // namespace ldfs
