#include "protocol/stored_structs.h"

#include "protocol/cluster_map.h"

namespace ldfs {
namespace {

constexpr uint32_t kStripeBoundFlag = 1U << 31U;  // In `group_count_and_flags`.

// For elements of two fields.
template <typename To, typename From>
std::vector<To> convert_pairs(const std::vector<From>& pairs) {
  std::vector<To> converted;
  converted.reserve(pairs.size());
  for (const auto& [first, second] : pairs) converted.push_back({first, second});
  return converted;
}

template <typename To, typename From>
To convert_group(const From& group) {
  using ToMember = decltype(To::members)::value_type;
  using ToEpochEnd = decltype(To::epoch_ends)::value_type;
  return {.id = group.id,
          .revision = group.revision,
          .epoch = group.epoch,
          .members = convert_members<ToMember>(group.members),
          .write_epoch = group.write_epoch,
          .write_members = convert_members<ToMember>(group.write_members),
          .epoch_ends = convert_pairs<ToEpochEnd>(group.epoch_ends),
          .holders = group.holders,
          .is_backfill_deferred = group.is_backfill_deferred,
          .is_lost = group.is_lost,
          .first_epoch = group.first_epoch,
          .first_inode = group.first_inode};
}

}  // namespace

StoredFileLayout convert_layout(const FileLayout& layout) {
  return {layout.inode, layout.stripe_size,
          layout.group_count | (layout.has_stripe_bound ? kStripeBoundFlag : 0)};
}

FileLayout convert_layout(const StoredFileLayout& stored) {
  return {stored.inode, stored.stripe_size, stored.group_count_and_flags & ~kStripeBoundFlag,
          (stored.group_count_and_flags & kStripeBoundFlag) != 0};
}

StoredServer convert_to_stored(const ServerEntry& server) {
  return {.id = server.id,
          .revision = server.revision,
          .name = server.name,
          .address = server.address,
          .failure_domain = server.failure_domain,
          .disk_id = server.disk_id};
}

StoredGroup convert_to_stored(const GroupEntry& group) { return convert_group<StoredGroup>(group); }

GroupEntry convert_from_stored(const StoredGroup& group) {
  auto entry = convert_group<GroupEntry>(group);
  entry.failover_epoch = entry.epoch;
  return entry;
}

}  // namespace ldfs
