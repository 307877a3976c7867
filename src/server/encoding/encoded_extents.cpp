#include "server/encoding/encoded_extents.h"

#include "common/probe.h"
#include "parity/shadow_reader.h"
#include "protocol/encoding_messages.h"
#include "protocol/refusal.h"
#include "runtime/future.h"

namespace ldfs {
namespace {

constexpr Duration kShadowReadTimeout = 4s;
constexpr Duration kRetryDelay = 10ms;

bool is_encoded(const Extent& extent) { return extent.kind == ExtentKind::kEncoded; }

}  // namespace

Status check_encoded_extents(std::span<const Extent> extents, Version shadow_version) {
  for (const Extent& extent : extents) {
    if (!is_encoded(extent) || extent.version < shadow_version) continue;
    hit_probe<"server.read_overlapped_release">();
    return make_refusal(Refusal::kBusy, "offset {} has been encoded during the read",
                        extent.range.begin);
  }
  return OkStatus();
}

Task<Status> decode_extents(CellNetwork& network, FileLayout layout, FileState state,
                            std::vector<Extent>& extents) {
  LDFS_CO_RETURN_IF_ERROR(check_encoded_extents(extents, state.shadow_version));
  uint64_t byte_count = 0;
  for (const Extent& extent : extents) byte_count += is_encoded(extent) ? extent.range.size() : 0;
  if (byte_count == 0) co_return OkStatus();

  hit_probe<"server.extents_decoded">();
  Buffer bytes = Buffer::allocate(byte_count);
  std::vector<ShadowRange> ranges;
  uint64_t position = 0;
  uint64_t end_offset = 0;
  for (const Extent& extent : extents) {
    if (!is_encoded(extent)) continue;
    const ByteRange range = extent.range;
    if (range.begin != end_offset || range.begin % layout.stripe_size == 0)
      ranges.push_back({range.begin, bytes.span().subspan(position, 0)});
    std::span<char>& destination = ranges.back().bytes;
    destination = {destination.data(), destination.size() + range.size()};
    position += range.size();
    end_offset = range.end;
  }
  const Status status = co_await read_shadow(
      network, make_shadow(layout, state.shadow, end_offset), std::move(ranges),
      {.deadline = network.get_clock().now() + kShadowReadTimeout});
  // The file may exist, and have a later shadow.
  if (get_errno(status) == ENOENT)
    co_return make_refusal_status(Refusal::kBusy, get_message(status));
  LDFS_CO_RETURN_IF_ERROR(status);
  position = 0;
  for (Extent& extent : extents) {
    if (!is_encoded(extent)) continue;
    extent.kind = ExtentKind::kData;
    extent.payload = make_payload(bytes.slice(position, extent.range.size()));
    position += extent.range.size();
  }
  co_return OkStatus();
}

Task<StatusOr<RangeContents>> read_decoded_extents(Store& store, CellNetwork& network,
                                                   GroupId group, FileLayout layout,
                                                   RangeList ranges, uint64_t start_offset) {
  const TimePoint deadline = network.get_clock().now() + kShadowReadTimeout;
  while (true) {
    const StatusOr<FileState> state = co_await load_file_state(store, group, layout);
    LDFS_CO_RETURN_IF_ERROR(state.status());
    StatusOr<RangeContents> contents = co_await store.read(
        group, layout.inode, ranges, {.start_offset = start_offset, .allows_read_ahead = false});
    LDFS_CO_RETURN_IF_ERROR(contents.status());
    const Status status = co_await decode_extents(network, layout, *state, contents->extents);
    if (status.ok()) co_return contents;
    if (find_refusal(status) != Refusal::kBusy || network.get_clock().now() >= deadline)
      co_return status;
    co_await sleep_for(network.get_clock(), kRetryDelay);
  }
}

}  // namespace ldfs
