#include "server/cells/cell_store.h"

#include "common/probe.h"

namespace ldfs {
namespace {

// Cells never change, so all have one version.
constexpr Version kCellVersion{1, 1};
// Smaller extents are copied together, since each keeps its whole chunk in memory.
constexpr uint64_t kMinSharedExtentSize = 4 * kKiB;
constexpr size_t kLookupsPerYield = 1024;

uint64_t count_data_bytes(const RangeContents& contents) {
  uint64_t byte_count = 0;
  for (const Extent& extent : contents.extents) byte_count += extent.get_data_size();
  return byte_count;
}

}  // namespace

bool CellStore::is_owner(GroupId group) const {
  return find_cell_owner(groups_.get_map().get_code_tables(), group) == context_.self.server &&
         locate_shard(group, context_.self.get_shard_count()) == context_.shard_index;
}

Status CellStore::check_not_deleted(const Shadow& shadow) const {
  if (!store_.is_deleted(shadow.layout.inode) && !store_.is_deleted(shadow.get_inode()))
    return OkStatus();
  return make_error(ENOENT, "shadow {} of inode {} is deleted", shadow.generation,
                    shadow.layout.inode);
}

std::vector<GroupId> CellStore::list_file_groups(GroupId group, const Shadow& shadow) const {
  const CellPosition position = CellPosition::from_group(group);
  const CodeTable* table =
      find_code_table(groups_.get_map().get_code_tables(), shadow.data_cell_count);
  std::vector<GroupId> file_groups;
  if (table == nullptr || table->id != position.code_id) return file_groups;
  for (uint64_t id = position.set_index; id < shadow.layout.group_count; id += table->count_sets())
    file_groups.push_back(id);
  return file_groups;
}

Task<StatusOr<std::vector<Payload>>> CellStore::read_ranges(GroupId group, Shadow shadow,
                                                            RangeList ranges, ReadLimits limits) {
  const uint64_t byte_count = ranges.count_bytes();
  limits.max_cost = (byte_count * 3 / 2) + context_.options.read_slice_cost;
  // A copy gets a new checksum, which would hide damage in unverified bytes.
  const bool is_copied = ranges.size() * kMinSharedExtentSize > byte_count;
  limits.allows_unverified_data &= !is_copied;
  std::vector<Payload> parts;
  uint64_t found_bytes = 0;
  for (std::optional<uint64_t> offset = 0; offset;) {
    limits.start_offset = *offset;
    StatusOr<RangeContents> contents =
        co_await store_.read(group, shadow.get_inode(), ranges, limits);
    LDFS_CO_RETURN_IF_ERROR(contents.status());
    offset = contents->next_offset;
    found_bytes += count_data_bytes(*contents);
    if (!contents->is_verified || (!is_copied && !offset)) {
      for (Extent& extent : contents->extents) parts.push_back(std::move(extent.payload));
      continue;
    }
    Buffer copy = Buffer::allocate(count_data_bytes(*contents));
    char* output = copy.data();
    for (const Extent& extent : contents->extents)
      output = std::ranges::copy(extent.payload.data.view(), output).out;
    if (!copy.empty()) parts.push_back(make_payload(std::move(copy)));
  }
  LDFS_CO_RETURN_IF_ERROR(check_not_deleted(shadow));
  if (found_bytes == byte_count) co_return parts;
  hit_probe<"server.cell_missing">();
  co_return make_error(ENODATA, "{} bytes of the cells are missing or damaged",
                       byte_count - found_bytes);
}

Task<Status> CellStore::install_cell(GroupId group, Shadow shadow, uint64_t stripe_index,
                                     Payload cell, uint64_t retained_bytes) {
  LDFS_CO_RETURN_IF_ERROR(check_not_deleted(shadow));
  const InodeId inode = shadow.get_inode();
  std::vector<Extent> extents{{inode, shadow.get_cell_range(stripe_index), kCellVersion,
                               ExtentKind::kData, std::move(cell)}};
  const Status status = co_await store_.install(
      group, std::move(extents), std::max(retained_bytes, context_.credit_pool.granted_bytes));
  // The deletion of the file may have passed this group before the cell arrived there.
  if (store_.is_deleted(shadow.layout.inode)) store_.delete_inodes({{{inode, inode + 1}}});
  co_return status.ok() ? check_not_deleted(shadow) : status;
}

Task<StatusOr<std::vector<uint64_t>>> CellStore::list_missing_stripes(GroupId group, Shadow shadow,
                                                                      GroupId file_group) {
  std::vector<uint64_t> missing_indexes;
  size_t lookup_count = 0;
  for (const uint64_t index : list_group_stripes(shadow, file_group)) {
    if (++lookup_count % kLookupsPerYield == 0) co_await sleep_for(context_.runtime.clock, 1us);
    const ByteRange range = shadow.get_cell_range(index);
    const StatusOr<RangeContents> contents = co_await store_.read(
        group, shadow.get_inode(), range,
        {.max_cost = UINT64_MAX, .allows_partial_result = false, .reads_index_only = true});
    LDFS_CO_RETURN_IF_ERROR(contents.status());
    if (count_data_bytes(*contents) != range.size()) missing_indexes.push_back(index);
  }
  LDFS_CO_RETURN_IF_ERROR(check_not_deleted(shadow));
  co_return missing_indexes;
}

Task<> CellStore::drop_group(GroupId group, std::vector<Shadow> shadows,
                             absl::AnyInvocable<bool()> is_allowed) {
  uint64_t listed_bytes = 0;
  for (const Shadow& shadow : shadows) {
    listed_bytes +=
        (co_await store_.count_file_bytes(group, shadow.get_inode(), SIZE_MAX)).value_or(0);
  }
  if (store_.get_live_bytes(group) > listed_bytes || is_owner(group) || !is_allowed()) co_return;
  hit_probe<"server.cell_group_dropped">();
  store_.drop_group(group);
}

}  // namespace ldfs
