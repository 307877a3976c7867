#include "server/read/extent_lookup.h"

#include "runtime/future.h"

namespace ldfs {
namespace {

struct Lookup {
  ServerContext& context;
  GroupId group = 0;
  std::span<const Extent> targets;
  StoredExtentVisitor visit;
  std::vector<FileSize> file_sizes;
};

// `ranges` are those of the targets at `indexes`.
Task<Status> read_batch(Lookup& lookup, Interval<size_t> indexes, RangeList ranges) {
  const std::span<const Extent> targets = lookup.targets;
  size_t first = indexes.begin;
  for (ReadLimits limits;; co_await sleep_for(lookup.context.runtime.clock, 1us)) {
    const StatusOr<RangeContents> contents =
        co_await lookup.context.store.read(lookup.group, targets[first].inode, ranges, limits);
    if (!contents.ok()) co_return contents.status();
    for (const Extent& stored : contents->extents) {
      while (targets[first].range.end <= stored.range.begin) ++first;
      for (size_t index = first; index < indexes.end && targets[index].range.overlaps(stored.range);
           ++index) {
        lookup.visit(index, clip_extent(stored, targets[index].range));
      }
    }
    if (!contents->next_offset) {
      std::fill_n(&lookup.file_sizes[indexes.begin], indexes.size(), contents->file_size);
      co_return OkStatus();
    }
    limits.start_offset = *contents->next_offset;
  }
}

}  // namespace

Task<StatusOr<std::vector<FileSize>>> visit_stored_extents(ServerContext& context, GroupId group,
                                                           std::span<const Extent> targets,
                                                           StoredExtentVisitor visit) {
  Lookup lookup{context, group, targets, std::move(visit), std::vector<FileSize>(targets.size())};
  std::vector<Task<Status>> reads;
  for (size_t next = 0; next < targets.size();) {
    const size_t first = next;
    RangeListBuilder builder;
    for (; next < targets.size() && targets[next].inode == targets[first].inode &&
           !targets[next].range.empty() && builder.can_add(targets[next].range);
         ++next) {
      builder.add_range(targets[next].range);
    }
    if (next == first) co_return make_error(EINVAL, "extent {} has an invalid range", first);
    reads.push_back(read_batch(lookup, {first, next}, builder.build_list()));
  }
  for (const Status& status : co_await wait_for_all(context.runtime.clock, std::move(reads))) {
    LDFS_CO_RETURN_IF_ERROR(status);
  }
  co_return std::move(lookup.file_sizes);
}

std::vector<Extent> subtract_parts(std::span<const Extent> extents, std::span<const Extent> parts) {
  std::vector<Extent> remainder;
  auto part = parts.begin();
  for (Extent extent : extents) {
    for (; part != parts.end() && part->inode == extent.inode && extent.range.contains(part->range);
         ++part) {
      if (extent.range.begin < part->range.begin) {
        remainder.push_back(clip_extent(extent, {0, part->range.begin}));
      }
      extent.range.begin = part->range.end;
    }
    if (!extent.range.empty()) remainder.push_back(std::move(extent));
  }
  return remainder;
}

}  // namespace ldfs
