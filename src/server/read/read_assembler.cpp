#include "server/read/read_assembler.h"

#include "common/probe.h"
#include "replication/read_buffer.h"
#include "server/encoding/encoded_extents.h"

namespace ldfs {
namespace {

constexpr uint64_t kMaxSlicedReads = 8;
// What a read that takes no slot may cost beyond its size: the chunks at both of its ends.
constexpr uint64_t kUnslicedExtraCost = 272 * kKiB;
constexpr size_t kMaxUnslicedRanges = 256;
// Smaller extents are copied together, since a fragment keeps its whole chunk in memory.
constexpr uint64_t kMinFragmentSize = 4 * kKiB;
// A disk can take half a minute for each attempt to read a bad sector.
constexpr Duration kPeerReadDelay = 3s;

bool is_damaged(const Extent& extent) { return extent.kind == ExtentKind::kDamaged; }

ReadReply make_reply(const RangeList& ranges, RangeContents contents) {
  // A copy gets a new checksum, which would hide damage in unverified bytes.
  if (contents.is_verified && contents.extents.size() * kMinFragmentSize > ranges.count_bytes()) {
    ReadBuffer buffer(ranges);
    buffer.add_stored_extents(contents.extents);
    return buffer.make_reply(contents.file_size);
  }
  ReadReply reply{.file_size = contents.file_size};
  reply.fragments.reserve(contents.extents.size());
  IntervalSet<uint64_t> encoded_ranges;
  auto extent = contents.extents.begin();
  ranges.visit_ranges([&](ByteRange range, uint64_t position) {
    // The offsets of a reply omit the gaps between the ranges.
    const uint64_t gap_bytes = range.begin - ranges.get_bounds().begin - position;
    for (; extent != contents.extents.end() && extent->range.begin < range.end; ++extent) {
      const ByteRange offsets{extent->range.begin - gap_bytes, extent->range.end - gap_bytes};
      if (extent->kind == ExtentKind::kEncoded) {
        encoded_ranges.insert(offsets);
      } else {
        reply.fragments.push_back({offsets.begin, std::move(extent->payload)});
      }
    }
  });
  reply.encoded_ranges = std::move(encoded_ranges.intervals);
  return reply;
}

}  // namespace

ReadAssembler::ReadAssembler(ServerContext& context, GroupTable& groups, Repairer& repairer)
    : context_(context),
      groups_(groups),
      repairer_(repairer),
      sliced_read_slots_(context.runtime.clock, kMaxSlicedReads) {}

Task<StatusOr<ReadReply>> ReadAssembler::read_ranges(GroupId group, InodeId inode,
                                                     const RangeList& ranges, ReadOptions options) {
  if (ranges.size() <= kMaxUnslicedRanges) {
    const ReadLimits limits{
        .max_cost = std::min((ranges.count_bytes() * 3 / 2) + kUnslicedExtraCost,
                             4 * context_.options.read_slice_cost),
        .allows_partial_result = false,
        .allows_read_ahead = options.allows_read_ahead,
        .allows_unverified_data = options.allows_unverified_data};
    StatusOr<RangeContents> contents =
        co_await read_contents(group, inode, ranges, limits, options.shadow_version);
    if (!contents.ok()) co_return contents.status();
    if (!contents->next_offset) co_return make_reply(ranges, *std::move(contents));
  }
  co_return co_await read_in_slices(group, inode, ranges, options.shadow_version);
}

// Writes go on between the slices. Each commit is applied to the buffer too, so the result is the
// state at the end of the read, and neither a write nor the read ever waits for the other.
Task<StatusOr<ReadReply>> ReadAssembler::read_in_slices(GroupId group, InodeId inode,
                                                        const RangeList& ranges,
                                                        Version shadow_version) {
  hit_probe<"server.sliced_read">();
  const Epoch epoch = groups_.get_entry(group).epoch;
  const Semaphore::Permit permit = co_await sliced_read_slots_.acquire(1);
  ReadBuffer buffer(ranges);
  const auto observer = std::make_shared<CommitObserver>([&](const Extent& extent) {
    if (extent.inode == inode) buffer.apply_commit(extent);
  });
  context_.store.observe_commits(group, observer);
  for (ReadLimits limits{.max_cost = context_.options.read_slice_cost};;) {
    // A slice from the cache does not suspend, and one that ends starts the next waiting read.
    co_await sleep_for(context_.runtime.clock, 1us);
    StatusOr<RangeContents> contents =
        co_await read_contents(group, inode, ranges, limits, shadow_version);
    if (!contents.ok()) co_return contents.status();
    // In another epoch, records may also arrive by backfill, which the observer does not see.
    if (groups_.get_entry(group).epoch != epoch) {
      co_return make_refusal(Refusal::kBusy, "the epoch changed during the read");
    }
    buffer.add_stored_extents(contents->extents);
    if (!contents->next_offset) co_return buffer.make_reply(contents->file_size);
    limits.start_offset = *contents->next_offset;
  }
}

Task<StatusOr<RangeContents>> ReadAssembler::read_contents(GroupId group, InodeId inode,
                                                           const RangeList& ranges,
                                                           ReadLimits limits,
                                                           Version shadow_version) {
  const Future<StatusOr<RangeContents>> result(context_.runtime.clock);
  TaskGroup reads;
  reads.spawn(forward_result(context_.store.read(group, inode, ranges, limits), result));
  Timer timer(context_.runtime.clock);
  if (!result.is_ready()) {
    timer.start(kPeerReadDelay, [&] {
      reads.spawn(forward_result(read_from_peers(group, inode, ranges, limits), result));
    });
  }
  StatusOr<RangeContents> contents = co_await result;
  timer.cancel();
  reads.cancel_all();
  if (contents.ok() && std::ranges::any_of(contents->extents, is_damaged)) {
    LDFS_CO_RETURN_IF_ERROR(co_await repair_contents(group, *contents));
  }
  if (contents.ok())
    LDFS_CO_RETURN_IF_ERROR(check_encoded_extents(contents->extents, shadow_version));
  co_return contents;
}

Task<StatusOr<RangeContents>> ReadAssembler::read_from_peers(GroupId group, InodeId inode,
                                                             const RangeList& ranges,
                                                             ReadLimits limits) {
  limits.omits_payload = true;
  for (;; co_await sleep_for(context_.runtime.clock, kPeerReadDelay)) {
    StatusOr<RangeContents> contents = co_await context_.store.read(group, inode, ranges, limits);
    if (!contents.ok()) continue;
    FetchResult fetched = co_await repairer_.fetch_extents(group, contents->extents);
    if (!fetched.missing_parts.empty() || fetched.has_superseded_parts) continue;
    hit_probe<"server.read_from_peers">();
    repairer_.request_scrub(group);
    contents->extents = std::move(fetched.parts);
    co_return contents;
  }
}

Task<Status> ReadAssembler::repair_contents(GroupId group, RangeContents& contents) {
  hit_probe<"server.repair_on_read">();
  std::vector<Extent>& extents = contents.extents;
  RepairResult result = co_await repairer_.repair_extents(group, extents);
  std::erase_if(extents, is_damaged);
  std::ranges::move(result.parts, std::back_inserter(extents));
  std::ranges::sort(extents, {}, &Extent::get_first_key);
  co_return result.status;
}

}  // namespace ldfs
