#include "client/data/clean_file_reader.h"

#include "client/data/encoded_ranges.h"
#include "client/data/pieces.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr size_t kMaxFileCount = 4096;
constexpr Duration kLookupLifetime = 2s;
constexpr Duration kMaxPollInterval = 1s;

}  // namespace

bool CleanFileReader::fits_window(const Call& call) const {
  if (call.ranges.empty()) return true;
  const PieceList pieces(call.capability.layout, call.ranges, kMaxGroupRequestBytes);
  return pieces.fits_window(get_window_bytes(call));
}

bool CleanFileReader::needs_unavailable_group(const Call& call) {
  const RouteTable& routes = router_.get_routes();
  const auto is_unavailable = [&](GroupId group) {
    const auto outage = routes.find_last_outage(group);
    return !routes.find_primary(group) || (outage && outage->end == TimePoint::max());
  };
  const FileLayout& layout = call.capability.layout;
  for (GroupId group = 0; call.ranges.empty() && group < layout.group_count; ++group) {
    if (is_unavailable(group)) return true;
  }
  for (const IoRange& range : call.ranges) {
    for (uint64_t offset = range.offset; offset < range.get_range().end;
         offset = get_stripe(layout, offset).end) {
      if (is_unavailable(locate_group(layout, offset))) return true;
    }
  }
  return false;
}

// One call in each lifetime asks the groups, because only that shows that they have returned.
bool CleanFileReader::skips_groups(const Call& call) {
  const auto last = last_lookups_.find(call.capability.layout.inode);
  if (last == last_lookups_.end() || !last->second.is_clean || !needs_unavailable_group(call))
    return false;
  if (clock_.now() < last->second.expiry_time) return true;
  last->second.expiry_time = clock_.now() + kLookupLifetime;
  return false;
}

bool CleanFileReader::has_lost_group(const Call& call, const Status& status) {
  if (get_errno(status) == EIO) return has_code_tables();
  if (!status.ok() || call.range_errors == nullptr || call.range_errors->empty()) return false;
  return has_code_tables() && std::ranges::any_of(call.ranges, [&](const IoRange& range) {
           return get_errno(call.range_errors->find_error(range)) == EIO;
         });
}

void CleanFileReader::clear_errors(const Call& call) {
  if (call.range_errors == nullptr) return;
  for (const IoRange& range : call.ranges) call.range_errors->remove_range(range);
}

Task<std::optional<GetEncodingReply>> CleanFileReader::find_clean_encoding(Call call) {
  const InodeId inode = call.capability.layout.inode;
  const StatusOr<GetEncodingReply> reply = co_await requests_.run_call(
      inode, compute_deadline(call),
      [this, request = GetEncodingRequest{call.capability.get_signed_part()}](TimePoint deadline) {
        return managers_.call(request, deadline - clock_.now());
      });
  if (!reply.ok()) {
    last_lookups_.erase(inode);
    co_return std::nullopt;
  }
  if (last_lookups_.size() >= kMaxFileCount) last_lookups_.clear();
  Lookup& last = last_lookups_[inode];
  if (!last.is_clean || !reply->is_clean) last = {reply->is_clean, clock_.now() + kLookupLifetime};
  if (!reply->is_clean) co_return std::nullopt;
  hit_probe<"client.clean_file_read_without_group">();
  co_return *reply;
}

// A read that ends in a hole or past the end of the file needs all groups, for its size query.
Task<GetEncodingReply> CleanFileReader::wait_for_shadow(Call call) {
  const InodeId inode = call.capability.layout.inode;
  const auto is_known_to_be_written = [&] {
    const auto last = last_lookups_.find(inode);
    return last != last_lookups_.end() && !last->second.is_clean &&
           clock_.now() < last->second.expiry_time;
  };
  while (true) {
    if (has_code_tables() && !is_known_to_be_written() &&
        (needs_unavailable_group(call) ||
         (sizes_.is_querying(inode) && needs_unavailable_group({call.capability})))) {
      if (const auto encoding = co_await find_clean_encoding(call)) co_return *encoding;
    }
    co_await sleep_for(
        clock_, std::clamp((clock_.now() - call.start_time) / 2, kPollInterval, kMaxPollInterval));
  }
}

Task<StatusOr<uint64_t>> CleanFileReader::read_ranges(Call call, GetEncodingReply encoding) {
  std::vector<IoRange> ranges;
  uint64_t end_offset = kMaxFileSize;
  for (const IoRange& range : call.ranges) {
    const size_t byte_count = range.count_bytes_below(encoding.size);
    if (byte_count < range.bytes.size()) end_offset = encoding.size;
    if (byte_count != 0) ranges.push_back({range.offset, range.bytes.first(byte_count)});
  }
  if (ranges.empty()) co_return end_offset;
  const PieceList pieces(call.capability.layout, ranges, kMaxGroupRequestBytes);
  const bool has_one_timeout = fits_window(call);
  LDFS_CO_RETURN_IF_ERROR(co_await run_in_window(
      clock_, get_window_bytes(call),
      {pieces.size(), [&](size_t index) { return pieces.count_bytes(index); },
       [&](size_t index) {
         return read_piece(call, encoding.shadow, pieces.get_parts(index),
                           (has_one_timeout ? call.start_time : clock_.now()) + call.timeout);
       }}));
  co_return end_offset;
}

Task<Status> CleanFileReader::read_piece(const Call& call, ShadowReference shadow,
                                         std::span<const IoRange> parts, TimePoint deadline) {
  RangeErrors* const errors = call.range_errors;
  // Otherwise an outage would cost one timeout for each window of the list.
  if (errors != nullptr && !errors->get_timeout_error().ok()) deadline = clock_.now();
  const Status status =
      co_await read_encoded_parts(router_, call.capability, shadow, parts, deadline);
  if (status.ok() || errors == nullptr || get_errno(status) == ENOENT) co_return status;
  for (const IoRange& part : parts) errors->add_part(part, status);
  co_return OkStatus();
}

}  // namespace ldfs
