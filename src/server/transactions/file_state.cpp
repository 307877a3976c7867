#include "server/transactions/file_state.h"

#include "common/probe.h"
#include "protocol/refusal.h"

namespace ldfs {
namespace {

std::optional<FileSize> find_register(Store& store, GroupId group, InodeId inode,
                                      FileRegister file_register) {
  return store.find_file_size(group, make_register_inode(inode, file_register));
}

bool is_prepared(const FileSize& transaction, const FileSize& generation) {
  const uint64_t value = decode_register_value(transaction);
  return value % 2 == 0 && decode_transaction(value) > decode_register_value(generation);
}

}  // namespace

std::optional<bool> find_is_prepared(Store& store, GroupId group, InodeId inode) {
  const auto transaction = find_register(store, group, inode, FileRegister::kTransaction);
  if (!transaction) return std::nullopt;
  if (transaction->newest_tombstone == Version{}) return false;
  const auto generation = find_register(store, group, inode, FileRegister::kGeneration);
  if (!generation) return std::nullopt;
  return is_prepared(*transaction, *generation);
}

std::optional<ShadowReference> find_shadow_reference(Store& store, GroupId group, InodeId inode) {
  const auto shadow = find_register(store, group, inode, FileRegister::kShadow);
  if (!shadow) return std::nullopt;
  return decode_shadow_reference(decode_register_value(*shadow));
}

std::optional<FileState> find_file_state(Store& store, GroupId group, const FileLayout& layout) {
  const auto size = store.find_file_size(group, layout.inode);
  const auto transaction = find_register(store, group, layout.inode, FileRegister::kTransaction);
  const auto generation = find_register(store, group, layout.inode, FileRegister::kGeneration);
  const auto bound = find_register(store, group, layout.inode, FileRegister::kStripeBound);
  const auto shadow = find_register(store, group, layout.inode, FileRegister::kShadow);
  if (!size || !transaction || !generation || !bound || !shadow) return std::nullopt;
  return FileState{
      .size = get_visible_size(layout, group, *size),
      .transaction = decode_transaction(decode_register_value(*transaction)),
      .is_prepared = is_prepared(*transaction, *generation),
      .prepare_version = transaction->newest_tombstone,
      .generation = decode_register_value(*generation),
      .stripe_bound = std::max(compute_stripe_bound(layout, 0),
                               static_cast<uint32_t>(decode_register_value(*bound))),
      .bound_version = bound->newest_tombstone,
      .shadow = decode_shadow_reference(decode_register_value(*shadow)),
      .shadow_version = shadow->newest_tombstone,
  };
}

// The file and its registers are in different pages, and a small cache would evict one of them
// while it loads the other.
Task<Status> load_file_pages(Store& store, GroupId group, InodeId inode, RangeList ranges) {
  std::vector<InodeId> inodes{inode};
  for (InodeId index = 0; index < kRegistersPerFile; ++index)
    inodes.push_back(make_register_inode(inode) + index);
  co_return (co_await store.get_file_sizes(group, std::move(inodes), ranges)).status();
}

Task<StatusOr<FileState>> load_file_state(Store& store, GroupId group, FileLayout layout) {
  while (true) {
    if (const auto state = find_file_state(store, group, layout)) co_return *state;
    LDFS_CO_RETURN_IF_ERROR(co_await load_file_pages(store, group, layout.inode, ByteRange{}));
  }
}

Status check_encoding_generation(const Capability& capability, ShadowReference shadow) {
  if (capability.encoding_generation >= shadow.generation) return OkStatus();
  hit_probe<"server.capability_outdated">();
  return make_refusal(Refusal::kCapabilityOutdated,
                      "the capability has encoding generation {}, expected at least {}",
                      capability.encoding_generation, shadow.generation);
}

FileSize get_visible_size(const FileLayout& layout, GroupId group, FileSize stored) {
  if (stored.size > stored.truncated_size && locate_group(layout, stored.size - 1) != group)
    stored.size = std::max(get_stripe(layout, stored.size - 1).begin, stored.truncated_size);
  return stored;
}

// Only a decision writes a tombstone in the home group.
TransactionOutcome get_outcome(const Store& store, const FileLayout& layout,
                               const FileState& home_state, TransactionNumber transaction) {
  const bool is_committed = home_state.is_prepared && home_state.transaction == transaction
                                ? home_state.size.newest_tombstone > home_state.prepare_version
                                : home_state.generation == transaction;
  if (!is_committed) return {transaction};
  TransactionOutcome outcome{transaction, home_state.size.truncated_size};
  const WriteId id = make_decision_id(layout.inode, transaction, /*is_truncate=*/false, 0);
  if (store.find_next_applied(locate_home_group(layout), id)) outcome.join_delay = kNoTruncateDelay;
  return outcome;
}

}  // namespace ldfs
