#include "manager/journal/system_files.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "common/probe.h"
#include "common/system_inode.h"
#include "protocol/journal_messages.h"

namespace ldfs {
namespace {

constexpr uint64_t kSegmentBytes = kMaxStripeSize;
constexpr uint64_t kReadBytes = kMiB;
// A write waits this long for the mirror, or as long as it has taken otherwise.
constexpr Duration kMinMirrorTimeout = 400ms;
// From the lowest bit of an inode: the candidates for one segment, the segments of one file, and
// the file's number.
constexpr unsigned kCandidateBits = 20;
constexpr unsigned kSegmentBits = 15;
constexpr uint64_t kMaxSystemFileSize = kSegmentBytes << kSegmentBits;

FileLayout find_segment_layout(const SystemFile& file, uint64_t offset) {
  FileLayout layout{.inode = get_system_inodes({file.number, file.number}).begin +
                             ((offset / kSegmentBytes) << kCandidateBits),
                    .stripe_size = kSegmentBytes,
                    .group_count = file.group + 1,
                    .has_stripe_bound = true};
  while (locate_home_group(layout) != file.group) ++layout.inode;
  return layout;
}

SystemFile get_mirror_file(const SystemFile& file) {
  const SystemFileMirror& mirror = file.mirror.value();
  return {file.number + 1, mirror.group, mirror.first_epoch};
}

// Returns how many members of `mirror` are active, and in no failure domain of `group`.
size_t count_further_members(const GroupEntry& mirror, const GroupEntry& group,
                             const ClusterView& view) {
  return std::ranges::count_if(mirror.write_members, [&](const Member& member) {
    const ServerView& server = view[member.server];
    return server.mode == ServerMode::kActive &&
           std::ranges::none_of(group.write_members, [&](const Member& other) {
             return view[other.server].failure_domain == server.failure_domain;
           });
  });
}

ClientOptions make_client_options(const ManagerOptions& options) {
  std::vector<std::string> addresses;
  for (const auto& [name, address] : options.manager_addresses) {
    addresses.insert(name == options.name ? addresses.begin() : addresses.end(), address);
  }
  // With a client's role, the connections would count against the servers' limit on clients.
  return {{std::move(addresses), issue_credential(options.cluster_key, {.role = Role::kServer})}};
}

// For each byte the highest version wins, as in a store. Returns the bytes up to the first gap.
Buffer merge_extents(std::vector<Extent> extents, ByteRange range) {
  std::erase_if(extents, [&](const Extent& extent) {
    return extent.kind != ExtentKind::kData || !extent.has_valid_payload() ||
           !extent.range.overlaps(range);
  });
  std::ranges::sort(extents, {}, &Extent::version);
  Buffer bytes = Buffer::allocate(range.size());
  IntervalSet<uint64_t> present_ranges;
  for (const Extent& extent : extents) {
    const ByteRange part = extent.range.intersect(range);
    std::ranges::copy(
        extent.payload.data.view().substr(part.begin - extent.range.begin, part.size()),
        bytes.data() + (part.begin - range.begin));
    present_ranges.insert(part);
  }
  if (!present_ranges.contains_value(range.begin)) return {};
  return bytes.slice(0, present_ranges.intervals.front().size());
}

}  // namespace

Interval<InodeId> get_system_inodes(Interval<uint32_t> numbers) {
  constexpr unsigned kShift = kCandidateBits + kSegmentBits;
  return {kFirstSystemInode + (InodeId{numbers.begin} << kShift),
          kFirstSystemInode + (InodeId{numbers.end} << kShift)};
}

bool is_file_lost(const SystemFile& file, const ClusterMap& map) {
  if (file.group >= map.get_groups().size()) return true;
  const GroupEntry& group = map.get_groups()[file.group];
  return group.is_lost || group.first_epoch != file.first_epoch;
}

bool is_group_usable(const GroupEntry& group, const ClusterView& view) {
  const auto is_running = [&](const Member& member) {
    return view[member.server].is_running(member) && !view[member.server].is_stalled;
  };
  return group.is_writable() && !group.is_lost && std::ranges::all_of(group.members, is_running) &&
         view[group.members.front().server].is_complete(group);
}

bool lacks_space(const GroupEntry& group, const ClusterView& view, uint64_t byte_count) {
  return std::ranges::any_of(group.members, [&](const Member& member) {
    const HeartbeatReply& heartbeat = view[member.server].heartbeat;
    return heartbeat.is_full || heartbeat.available_bytes < byte_count;
  });
}

bool has_slow_member(const GroupEntry& group, const ClusterView& view) {
  return std::ranges::any_of(group.members, [&](const Member& member) {
    return view[member.server].is_slow || view[member.server].is_stalled;
  });
}

bool has_damage(const GroupEntry& group, const ClusterView& view) {
  return std::ranges::any_of(group.members, [&](const Member& member) {
    const GroupReport* report = view[member.server].find_report(group);
    return report != nullptr && report->has_unrepairable_damage;
  });
}

std::optional<GroupId> choose_system_group(const ManagerContext& context,
                                           std::optional<GroupId> avoided_group,
                                           uint64_t byte_count) {
  const ClusterView& view = context.monitor.get_view();
  const std::vector<GroupEntry>& groups = context.get_state().map.get_groups();
  const auto compute_cost = [&](const GroupEntry& group) {
    const auto count_members = [&](auto predicate) {
      return std::ranges::count_if(group.members, predicate, &Member::server);
    };
    return std::tuple(
        lacks_space(group, view, byte_count), has_damage(group, view), has_slow_member(group, view),
        group.awaits_copy, !group.holders.empty(), count_members([&](ServerId id) {
          return avoided_group && contains_server(groups[*avoided_group].members, id);
        }),
        count_members([&](ServerId id) {
          return view[id].get_state() != ServerState::kUp || view[id].silent_round_count != 0 ||
                 view[id].mode != ServerMode::kActive;
        }),
        group.id == avoided_group);
  };
  std::optional<GroupId> best_group;
  for (size_t step = 1; step <= groups.size(); ++step) {
    const GroupEntry& group =
        groups[(avoided_group.value_or(0) + groups.size() - step) % groups.size()];
    if (is_group_usable(group, view) &&
        (!best_group || compute_cost(group) < compute_cost(groups[*best_group]))) {
      best_group = group.id;
    }
  }
  return best_group;
}

bool lacks_mirror(const SystemFile& file, const ManagerContext& context) {
  const ClusterMap& map = context.get_state().map;
  return !file.mirror || file.mirror->is_partial || is_file_lost(file, map) ||
         is_file_lost(get_mirror_file(file), map) ||
         count_further_members(map.get_groups()[file.mirror->group], map.get_groups()[file.group],
                               context.monitor.get_view()) == 0;
}

std::optional<SystemFileMirror> choose_mirror(const ManagerContext& context, GroupId group,
                                              std::optional<GroupId> avoided_group,
                                              uint64_t byte_count) {
  const ClusterView& view = context.monitor.get_view();
  const std::vector<GroupEntry>& groups = context.get_state().map.get_groups();
  std::optional<SystemFileMirror> mirror;
  std::pair<size_t, size_t> lowest_cost;
  for (size_t step = 1; step < groups.size(); ++step) {
    const GroupEntry& candidate = groups[(group + groups.size() - step) % groups.size()];
    const size_t avoided_count =
        std::ranges::count_if(candidate.members, [&](const Member& member) {
          return avoided_group && contains_server(groups[*avoided_group].members, member.server) &&
                 !contains_server(groups[group].members, member.server);
        });
    // Each further server can delay a write.
    const std::pair cost(avoided_count, count_further_members(candidate, groups[group], view));
    if (cost.second != 0 && (!mirror || cost < lowest_cost) && is_group_usable(candidate, view) &&
        !lacks_space(candidate, view, 2 * byte_count) && !has_damage(candidate, view) &&
        !has_slow_member(candidate, view) && candidate.holders.empty()) {
      mirror = {candidate.id, candidate.first_epoch};
      lowest_cost = cost;
    }
  }
  return mirror;
}

SystemFileWriter::SystemFileWriter(const ManagerContext& context)
    : context_(context),
      client_options_(make_client_options(context.options)),
      client_(context.runtime, client_options_) {}

Task<Status> SystemFileWriter::write_bytes(SystemFile& file, uint64_t offset,
                                           std::string_view bytes, Duration timeout) {
  if (file.mirror) {
    const GroupEntry& group = context_.get_state().map.get_groups()[file.mirror->group];
    const ClusterView& view = context_.monitor.get_view();
    file.mirror->is_partial |= lacks_space(group, view) || has_slow_member(group, view);
  }
  if (!file.mirror || file.mirror->is_partial) {
    co_return co_await write_copy(file, offset, bytes, timeout);
  }
  Clock& clock = context_.runtime.clock;
  const TimePoint start_time = clock.now();
  const Future<Status> mirror_status(clock);
  TaskGroup mirror_write;
  mirror_write.spawn(
      forward_result(write_copy(get_mirror_file(file), offset, bytes, timeout), mirror_status));
  LDFS_CO_RETURN_IF_ERROR(co_await write_copy(file, offset, bytes, timeout));
  Timer timer(clock);
  timer.start(std::max(kMinMirrorTimeout, clock.now() - start_time),
              [&] { mirror_status.set_value(make_error(ETIMEDOUT, "the mirror is slow")); });
  if (!(co_await mirror_status).ok()) {
    hit_probe<"namespace.mirror_dropped">();
    file.mirror->is_partial = true;
  }
  co_return OkStatus();
}

FileHandle SystemFileWriter::open_segment(const SystemFile& file, uint64_t offset) const {
  return {sign_capability(context_.options.cluster_key, client_options_.config.credential.identity,
                          {.layout = find_segment_layout(file, offset),
                           .can_read = true,
                           .can_write = true,
                           .manager_ballot = context_.get_state().lineage.history.ballot})};
}

Task<bool> SystemFileWriter::has_bytes(SystemFile file, uint64_t offset, std::string_view bytes,
                                       Duration timeout) {
  const uint64_t segment_offset = offset % kSegmentBytes;
  if (segment_offset + bytes.size() > kSegmentBytes || is_file_lost(file, context_.get_state().map))
    co_return false;
  const FileHandle segment = open_segment(file, offset);
  std::string stored(bytes.size(), 0);
  const StatusOr<size_t> count = co_await client_.read(segment, stored, segment_offset, {timeout});
  co_return count.value_or(0) == bytes.size() && stored == bytes;
}

Task<Status> SystemFileWriter::write_copy(SystemFile file, uint64_t offset, std::string_view bytes,
                                          Duration timeout) {
  if (offset + bytes.size() > kMaxSystemFileSize) {
    co_return make_error(EFBIG, "a system file has at most {} bytes", kMaxSystemFileSize);
  }
  while (!bytes.empty()) {
    const FileHandle segment = open_segment(file, offset);
    const uint64_t segment_offset = offset % kSegmentBytes;
    const std::string_view part =
        bytes.substr(0, std::min(kSystemWriteBytes, kSegmentBytes - segment_offset));
    LDFS_CO_RETURN_IF_ERROR(co_await client_.prepare_file(segment.capability, /*is_created=*/true,
                                                          client_.get_clock().now() + timeout));
    LDFS_CO_RETURN_IF_ERROR(co_await client_.write(segment, part, segment_offset, {timeout}));
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
  co_return OkStatus();
}

namespace {

Task<StatusOr<SystemFileBytes>> read_copy(ManagerContext& context, SystemFile file, uint64_t offset,
                                          std::span<const ServerId> omitted_servers) {
  const ClusterMap& map = context.get_state().map;
  if (file.group >= map.get_groups().size()) co_return SystemFileBytes{};
  const GroupEntry group = map.get_groups()[file.group];
  const uint64_t begin = offset % kSegmentBytes;
  const ReadSystemFileRequest request{file.group,
                                      find_segment_layout(file, offset).inode,
                                      {begin, std::min(begin + kReadBytes, kSegmentBytes)}};
  std::vector<ServerId> called_servers;
  std::vector<Task<StatusOr<ReadSystemFileReply>>> calls;
  std::set<std::string> silent_domains;
  bool has_silent_member = false;
  const auto add_silent_server = [&](ServerId id) {
    const ServerView& server = context.monitor.get_view()[id];
    if (server.mode == ServerMode::kRemoved) return;
    silent_domains.insert(server.failure_domain);
    has_silent_member |=
        contains_server(group.write_members, id) && std::ranges::count(omitted_servers, id) == 0;
  };
  for (const ServerId id : list_copy_servers(group)) {
    if (context.monitor.get_view()[id].is_answering()) {
      called_servers.push_back(id);
      calls.push_back(context.monitor.call(id, request));
    } else {
      add_silent_server(id);
    }
  }
  auto replies = co_await wait_for_all(context.runtime.clock, std::move(calls));
  std::vector<Extent> extents;
  bool has_complete_copy = false;
  bool has_restarted_copy = false;
  for (size_t index = 0; index < replies.size(); ++index) {
    if (!replies[index].ok()) {
      add_silent_server(called_servers[index]);
      continue;
    }
    if (replies[index]->complete_epoch >= group.write_epoch) {
      (replies[index]->has_restarted ? has_restarted_copy : has_complete_copy) = true;
    }
    std::ranges::move(replies[index]->extents, std::back_inserter(extents));
  }
  // A server that has restarted may have an old disk, which only the other members can show.
  const bool may_be_rolled_back = !has_complete_copy;
  has_complete_copy |= has_restarted_copy && !has_silent_member;
  if (!has_complete_copy &&
      list_copy_servers(map.get_groups()[file.group]) != list_copy_servers(group)) {
    co_return make_error(EAGAIN, "group {} has moved during the read", file.group);
  }
  const bool is_end_certain = has_complete_copy && extents.empty() && !is_file_lost(file, map);
  co_return SystemFileBytes{.bytes = merge_extents(std::move(extents), request.range),
                            .is_end_certain = is_end_certain,
                            .silent_domain_count = silent_domains.size(),
                            .may_be_rolled_back = may_be_rolled_back,
                            .has_silent_member = has_silent_member};
}

}  // namespace

Task<StatusOr<SystemFileBytes>> read_system_file(ManagerContext& context, SystemFile file,
                                                 uint64_t offset,
                                                 std::span<const ServerId> omitted_servers,
                                                 bool is_recovery) {
  StatusOr<SystemFileBytes> part = co_await read_copy(context, file, offset, omitted_servers);
  if (!part.ok() || !part->bytes.empty() || !file.mirror) co_return part;
  part->may_be_rolled_back |= is_recovery;
  if (part->is_end_certain && !part->may_be_rolled_back) co_return part;
  StatusOr<SystemFileBytes> mirrored =
      co_await read_copy(context, get_mirror_file(file), offset, omitted_servers);
  LDFS_CO_RETURN_IF_ERROR(mirrored.status());
  if (!mirrored->bytes.empty()) {
    hit_probe<"namespace.mirror_read">();
    co_return mirrored;
  }
  // The mirror may lack acknowledged bytes, so its end says nothing about that of the file.
  if (!mirrored->is_end_certain) {
    part->silent_domain_count = std::max(part->silent_domain_count, mirrored->silent_domain_count);
    part->awaits_mirror = part->may_be_rolled_back && mirrored->has_silent_member;
  }
  part->ends_with_whole_mirror = mirrored->is_end_certain && !file.mirror->is_partial;
  co_return part;
}

}  // namespace ldfs
