#pragma once

#include "protocol/shadow.h"
#include "server/group_table.h"

namespace ldfs {

// The cells in a shard's store. A `group` is that of a CellPosition, and each shadow is valid.
class CellStore {
 public:
  CellStore(ServerContext& context, const GroupTable& groups)
      : context_(context), store_(context.store), groups_(groups) {}

  bool is_owner(GroupId group) const;
  // Fails with ENOENT if the shadow or its file is deleted.
  Status check_not_deleted(const Shadow& shadow) const;
  // Returns the groups of the file whose stripes have a cell in `group`.
  std::vector<GroupId> list_file_groups(GroupId group, const Shadow& shadow) const;

  // Returns the bytes of `ranges`, or ENODATA.
  Task<StatusOr<std::vector<Payload>>> read_ranges(GroupId group, Shadow shadow, RangeList ranges,
                                                   ReadLimits limits);
  // The cell is durable after the next Store::sync(), unless the group's loss count rises.
  Task<Status> install_cell(GroupId group, Shadow shadow, uint64_t stripe_index, Payload cell,
                            uint64_t retained_bytes);
  // Returns the stripes of `file_group` whose cells are missing or known to be damaged.
  Task<StatusOr<std::vector<uint64_t>>> list_missing_stripes(GroupId group, Shadow shadow,
                                                             GroupId file_group);
  // Drops `group` unless it has cells of a shadow that `shadows` lacks, or `is_allowed` fails.
  Task<> drop_group(GroupId group, std::vector<Shadow> shadows,
                    absl::AnyInvocable<bool()> is_allowed);

 private:
  ServerContext& context_;
  Store& store_;
  const GroupTable& groups_;
};

}  // namespace ldfs
