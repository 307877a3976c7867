// WriteOrderer's rules for WriteRequest::accepts_equal_bytes.
//
// Such a piece changes no byte above its fence, so it needs no ticket, however late it arrives. It
// appends a record even if it changes nothing, because the pieces of failed calls must conflict.

#include "common/probe.h"
#include "server/encoding/encoded_extents.h"
#include "server/replication/repairer.h"
#include "server/write/write_orderer.h"

namespace ldfs {
namespace {

// Compares ascending ranges of a file with the payload of a piece.
class PayloadComparator {
 public:
  explicit PayloadComparator(const WriteAttempt& attempt)
      : ranges_(attempt.target.get_ranges()),
        parts_(attempt.request.compared_ranges),
        payload_(attempt.request.payload.data.view()) {}

  // It names the `compared_ranges` in which some extent has not matched.
  Conflict make_conflict() const {
    return {.differing_ranges = {differing_parts_.begin(), differing_parts_.end()}};
  }
  void record_mismatch(ByteRange range) {
    record_mismatches(range, [](ByteRange /*part*/) { return false; });
  }

  // Whether `extent` is data that equals the payload wherever they overlap.
  bool matches_extent(const Extent& extent) {
    if (extent.kind != ExtentKind::kData) {
      record_mismatch(extent.range);
      return false;
    }
    bool is_equal = true;
    extent.get_ranges().visit_ranges([&](ByteRange range, uint64_t position) {
      is_equal &= matches_range(range, extent.payload.data.view().substr(position));
    });
    return is_equal;
  }

 private:
  void record_mismatches(ByteRange range, absl::FunctionRef<bool(ByteRange)> is_equal) {
    for (auto part = std::ranges::upper_bound(parts_, range.begin, {}, &ByteRange::end);
         part != parts_.end() && part->begin < range.end; ++part) {
      if (!is_equal(part->intersect(range))) differing_parts_.insert(part - parts_.begin());
    }
  }

  bool matches_range(ByteRange range, std::string_view bytes) {
    bool matches = true;
    for (; index_ < ranges_.size(); payload_.remove_prefix(ranges_[index_++].size())) {
      const ByteRange own_range = ranges_[index_];
      const auto is_equal = [&](ByteRange part) {
        return payload_.substr(part.begin - own_range.begin, part.size()) ==
               bytes.substr(part.begin - range.begin, part.size());
      };
      const ByteRange overlap = own_range.intersect(range);
      if (!overlap.empty() && !is_equal(overlap)) {
        matches = false;
        record_mismatches(overlap, is_equal);
      }
      if (own_range.end > range.end) break;
    }
    return matches;
  }

  RangeList ranges_;
  std::span<const ByteRange> parts_;
  std::set<uint32_t> differing_parts_;
  size_t index_ = 0;
  std::string_view payload_;  // From the range at `index_` on.
};

}  // namespace

WriteOrderer::Outcome WriteOrderer::try_order_if_equal(WriteAttempt& attempt,
                                                       std::vector<Version> newer_versions) {
  for (const UncommittedWrite& write : log_->get_uncommitted()) {
    const Extent& extent = write.record.extent;
    if (extent.version <= attempt.request.fence || !write.attempt.target.overlaps(attempt.target) ||
        !attempt.equal_versions.insert(extent.version).second) {
      continue;
    }
    if (PayloadComparator comparator(attempt); !comparator.matches_extent(extent)) {
      send_reply(attempt, comparator.make_conflict());
      return Outcome::kDone;
    }
  }
  // To other delayed pieces, the record stands for the younger calls whose records it replaces.
  const WriteAges& ages = groups_.get_state(group_).ages;
  const TimePoint now = context_.now();
  for (const Version version : newer_versions)
    attempt.min_start_time = std::max(attempt.min_start_time, ages.get_start_time(version, now));
  std::erase_if(newer_versions,
                [&](Version version) { return attempt.equal_versions.contains(version); });
  if (newer_versions.empty()) return try_append(attempt, nullptr);
  tasks_.spawn(compare_stored_bytes(std::move(attempt), std::ranges::max(newer_versions)));
  return Outcome::kDone;
}

// Fails with Refusal::kBusy if a later repair may succeed. Other damage counts as different bytes.
Task<StatusOr<RangeContents>> WriteOrderer::read_compared_extents(const WriteAttempt& attempt,
                                                                  uint64_t offset) {
  const auto read_extents = [&] {
    return read_decoded_extents(context_.store, owner_.get_cell_network(), group_,
                                attempt.request.capability.layout, attempt.target.get_ranges(),
                                offset);
  };
  StatusOr<RangeContents> contents = co_await read_extents();
  const auto needs_repair = [&](const Extent& extent) {
    return extent.kind == ExtentKind::kDamaged && extent.version > attempt.request.fence;
  };
  if (!contents.ok() || std::ranges::none_of(contents->extents, needs_repair)) co_return contents;
  hit_probe<"server.compared_extent_damaged">();
  const RepairResult repair =
      co_await owner_.get_repairer().repair_extents(group_, contents->extents);
  if (find_refusal(repair.status) == Refusal::kBusy) co_return repair.status;
  co_return co_await read_extents();
}

// The records up to `max_version` are committed. The reads may miss a part of a later one.
Task<> WriteOrderer::compare_stored_bytes(WriteAttempt attempt, Version max_version) {
  PayloadComparator comparator(attempt);
  std::set<Version> equal_versions;
  bool is_equal = true;
  for (std::optional offset = attempt.target.range.begin; offset;) {
    const auto contents = co_await read_compared_extents(attempt, *offset);
    if (find_refusal(contents.status()) == Refusal::kBusy)
      co_return attempt.send_error(contents.status());
    is_equal &= contents.ok();
    if (!contents.ok()) break;
    for (const Extent& extent : contents->extents) {
      if (extent.version <= attempt.request.fence ||
          attempt.equal_versions.contains(extent.version))
        continue;
      is_equal &= comparator.matches_extent(extent);
      equal_versions.insert(extent.version);
    }
    if (!is_equal && attempt.request.compared_ranges.empty()) break;
    offset = contents->next_offset;
    if (offset) co_await sleep_for(context_.runtime.clock, 1us);  // Lets other requests run.
  }
  const auto has_uncompared_record = [&](const RangeList& ranges) {
    const auto versions = find_newer_versions(attempt.target.inode, ranges, attempt.request.fence);
    return !versions || !std::ranges::all_of(*versions, [&](Version version) {
      return version > max_version || attempt.equal_versions.contains(version);
    });
  };
  // Without an extent, the conflict is a tombstone, or a compared record has replaced it meanwhile.
  if (is_equal && equal_versions.empty() && has_uncompared_record(attempt.target.get_ranges())) {
    is_equal = false;
    for (const ByteRange part : attempt.request.compared_ranges) {
      if (has_uncompared_record(part)) comparator.record_mismatch(part);
    }
  }
  if (!is_equal) {
    send_reply(attempt, comparator.make_conflict());
    co_return;
  }
  attempt.equal_versions.insert(equal_versions.begin(), equal_versions.upper_bound(max_version));
  waiting_.push_back(std::move(attempt));
  processing_.schedule();
}

}  // namespace ldfs
