// WriteOrderer's rules for conditional requests: appends, copies of overhangs, and tombstones.
//
// The client repeats a refused append under a new write id. So a refusal rests only on committed
// state that never reverts, and a delayed attempt with the old id is refused too.

#include <ranges>

#include "common/probe.h"
#include "server/write/write_orderer.h"

namespace ldfs {
namespace {

constexpr Duration kUnlimitedAge = 365 * 24h;

// A conditional tombstone cuts no visible byte, so to a late piece it stands only for the tombstone
// that it hides.
TimePoint get_inherited_start_time(const WriteAges& ages, const FileSize& file, TimePoint now) {
  return file.newest_tombstone == Version{} ? now - kUnlimitedAge
                                            : ages.get_start_time(file.newest_tombstone, now);
}

// Returns kMaxFileSize during a truncate, and 0 if `inode` has no uncommitted record.
uint64_t find_uncommitted_end(ReplicatedLog& log, InodeId inode) {
  uint64_t end = 0;
  for (const UncommittedWrite& write : log.get_uncommitted()) {
    const Extent& extent = write.record.extent;
    if (extent.inode == inode) end = std::max(end, extent.range.end);
  }
  return end;
}

// Returns the holes in `range`, or more than kMaxListRanges of them. A damaged extent is no hole.
Task<StatusOr<std::vector<ByteRange>>> find_holes(Store& store, GroupId group, InodeId inode,
                                                  ByteRange range) {
  std::vector<ByteRange> holes;
  for (std::optional offset = range.begin; offset;) {
    if (holes.size() > kMaxListRanges) co_return holes;
    const auto contents = co_await store.read(
        group, inode, range, {.start_offset = *offset, .allows_read_ahead = false});
    LDFS_CO_RETURN_IF_ERROR(contents.status());
    for (const Extent& extent : contents->extents) {
      if (range.begin < extent.range.begin) holes.push_back({range.begin, extent.range.begin});
      range.begin = extent.range.end;
    }
    offset = contents->next_offset;
  }
  if (!range.empty()) holes.push_back(range);
  co_return holes;
}

}  // namespace

TimePoint WriteOrderer::get_tombstone_start_time(InodeId inode) {
  for (const UncommittedWrite& write : std::views::reverse(log_->get_uncommitted())) {
    if (write.attempt.request.is_truncate && write.attempt.target.inode == inode)
      return write.attempt.get_start_time();
  }
  const std::optional<FileSize> file = context_.store.find_file_size(group_, inode);
  if (!file || file->newest_tombstone == Version{}) return TimePoint::min();
  return groups_.get_state(group_).ages.get_start_time(file->newest_tombstone, context_.now());
}

void WriteOrderer::record_running_truncate(const WriteAttempt& attempt) {
  if (!attempt.request.is_truncate || attempt.request.is_conditional) return;
  truncates_.add_truncate(attempt.target.inode, attempt.write_id, attempt.session->id,
                          context_.now());
}

std::optional<bool> WriteOrderer::may_have_running_truncate(InodeId inode) {
  const TimePoint now = context_.now();
  if (truncates_.has_truncate(inode, now)) return true;
  const TimePoint min_start_time = now - RunningTruncates::kMinLifetime;
  if (!takeover_ || takeover_->second <= min_start_time) return false;
  const std::optional<FileSize> file = context_.store.find_file_size(group_, inode);
  if (!file) return std::nullopt;
  const Version tombstone = file->newest_tombstone;
  return tombstone != Version{} && tombstone.epoch < takeover_->first &&
         groups_.get_state(group_).ages.get_start_time(tombstone, now) > min_start_time;
}

std::optional<uint64_t> WriteOrderer::find_hidden_overhang(const WriteAttempt& attempt) {
  if (attempt.request.is_truncate || attempt.request.is_conditional) return std::nullopt;
  // A write past the group's last byte has loaded that part of the index, unless a page ends there.
  std::optional<FileSize> file = context_.store.find_file_size(group_, attempt.target.inode);
  if (!file) return std::nullopt;
  for (const UncommittedWrite& write : log_->get_uncommitted()) {
    const Extent& extent = write.record.extent;
    if (extent.inode != attempt.target.inode) continue;
    file = extent.kind == ExtentKind::kTombstone
               ? FileSize{extent.range.begin, extent.version, extent.range.begin}
               : FileSize{std::max(file->size, extent.range.end), {}, file->truncated_size};
  }
  if (attempt.target.range.end <= file->size) return std::nullopt;
  const uint64_t size = get_visible_size(attempt.request.capability.layout, group_, *file);
  return size < file->size ? std::optional(size) : std::nullopt;
}

WriteOrderer::Outcome WriteOrderer::try_order_at_end(WriteAttempt& attempt,
                                                     SizeCondition condition) {
  const WriteRequest& request = attempt.request;
  const Store& store = context_.store;
  attempt.append_offset.reset();
  const std::optional<FileSize> file = context_.store.find_file_size(group_, attempt.target.inode);
  if (!file) {
    tasks_.spawn(load_index(std::move(attempt)));
    return Outcome::kDone;
  }
  if (has_uncommitted_record(attempt.write_id)) return Outcome::kDeferred;
  const uint64_t end = std::max(file->size, find_uncommitted_end(*log_, attempt.target.inode));

  bool is_refused =
      file->size > condition.max_size || file->newest_tombstone > condition.newest_tombstone;
  if (request.seal && !request.is_truncate)
    return try_renew_overhang(attempt, is_refused || file->size < request.range.end,
                              end == kMaxFileSize);
  // A tombstone may remove an overhang, but must not hide it.
  const auto hides_overhang = [&](uint64_t size) {
    const FileSize state{.size = size, .truncated_size = file->truncated_size};
    return request.is_truncate && get_visible_size(request.capability.layout, group_, state) <
                                      std::min(size, request.range.begin);
  };
  if (!request.is_truncate) {
    const std::optional<Version> version = store.find_applied(group_, attempt.write_id);
    if (version && !locate_appended_record(attempt, *version)) {
      tasks_.spawn(load_index(std::move(attempt)));
      return Outcome::kDone;
    }
    if (answer_resend(attempt)) return Outcome::kDone;
    if (may_have_expired(request)) {
      ++context_.metrics.refused_stale_write_count;
      attempt.send_error(
          make_error(ESTALE, "the outcome of an earlier attempt is no longer known"));
      return Outcome::kDone;
    }
    // Unlike a write, an append does not conflict with its own record once its id is forgotten.
    is_refused = is_refused || request.fence < store.get_expired_version(group_) ||
                 store.has_later_applied(group_, attempt.write_id);
  }
  if (is_refused || hides_overhang(file->size)) {
    if (!request.is_truncate) hit_probe<"server.append_refused">();
    send_reply(attempt, Conflict{});
    return Outcome::kDone;
  }
  if (end > condition.max_size || hides_overhang(end)) return Outcome::kDeferred;

  if (!request.is_truncate) {
    const uint64_t offset = attempt.append_offset.emplace(std::max(end, request.range.begin));
    attempt.target.range = {offset, offset + request.range.size()};
  } else {
    attempt.max_start_time =
        get_inherited_start_time(groups_.get_state(group_).ages, *file, context_.now());
  }
  return try_append_conditionally(attempt);
}

// Only a tombstone changes the bytes of an overhang.
WriteOrderer::Outcome WriteOrderer::try_renew_overhang(WriteAttempt& attempt, bool is_refused,
                                                       bool has_uncommitted_tombstone) {
  if (answer_resend(attempt)) return Outcome::kDone;
  if (is_refused) {
    send_reply(attempt, Conflict{});
    return Outcome::kDone;
  }
  if (has_uncommitted_tombstone) return Outcome::kDeferred;
  WriteRequest& request = attempt.request;
  request.payload = make_payload(request.payload.data.slice(request.range.size() - 1, 1));
  attempt.target.range.begin = request.range.begin = request.range.end - 1;
  return try_append_conditionally(attempt);
}

WriteOrderer::Outcome WriteOrderer::try_order_conditionally(WriteAttempt& attempt,
                                                            bool has_newer_records) {
  const bool is_copy = attempt.request.seal && !attempt.request.is_truncate;
  if (!attempt.request.is_truncate && !attempt.fills_all_holes) {
    // Data below the size that a tombstone has set may be older than that tombstone, the fence.
    const auto file = context_.store.find_file_size(group_, attempt.target.inode);
    if (has_newer_records || !file || file->size > attempt.target.range.begin) {
      tasks_.spawn(reduce_to_holes(std::move(attempt)));
      return Outcome::kDone;
    }
  }
  if (has_newer_records) {
    send_reply(attempt, Conflict{});
    return Outcome::kDone;
  }
  if (is_copy && attempt.fills_all_holes != false)
    attempt.append_offset = attempt.request.range.begin;
  return try_append_conditionally(attempt);
}

// The data in the range of an overhang is another copy, or a write that follows the append. The
// fence of a copy is a tombstone, so the reduced attempt conflicts with any change to its holes.
// Any other conditional piece is refused unless its whole range is a hole.
Task<> WriteOrderer::reduce_to_holes(WriteAttempt attempt) {
  WriteRequest& request = attempt.request;
  const auto holes =
      co_await find_holes(context_.store, group_, attempt.target.inode, request.range);
  if (!request.seal && (!holes.ok() || *holes != std::vector{request.range})) {
    send_reply(attempt, Conflict{});
    co_return;
  }
  if (!holes.ok() || holes->empty()) {
    attempt.append_offset = request.range.begin;
    send_reply(attempt, holes.ok() ? std::nullopt : std::optional(Conflict{}));
    co_return;
  }
  if (request.seal) hit_probe<"server.overhang_merged">();
  RangeListBuilder builder;
  std::string bytes;
  for (const ByteRange hole : std::span(*holes).first(std::min(holes->size(), kMaxListRanges))) {
    builder.add_range(hole);
    bytes += request.payload.data.view().substr(hole.begin - request.range.begin, hole.size());
  }
  const RangeList ranges = builder.build_list();
  attempt.fills_all_holes = ranges.size() == holes->size();
  attempt.target.range = request.range = ranges.get_bounds();
  attempt.target.range_table = request.range_table = ranges.get_table();
  request.payload = make_payload(Buffer::copy_from(bytes));
  waiting_.push_back(std::move(attempt));
  processing_.schedule();
}

// A binary search for the first byte with `version`, among the offsets that the request allows.
bool WriteOrderer::locate_appended_record(WriteAttempt& attempt, Version version) {
  const WriteRequest& request = attempt.request;
  ByteRange offsets{request.range.begin, request.size_condition.value().max_size + 1};
  while (!offsets.empty()) {
    const uint64_t middle = offsets.begin + (offsets.size() / 2);
    const auto versions = context_.store.find_newer_versions(group_, attempt.target.inode,
                                                             {offsets.begin, middle + 1},
                                                             {version.epoch, version.index - 1});
    if (!versions) return false;
    if (std::ranges::count(*versions, version) > 0) {
      attempt.append_offset = offsets.end = middle;
    } else {
      offsets.begin = middle + 1;
    }
  }
  return true;
}

}  // namespace ldfs
