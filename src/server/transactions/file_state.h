#pragma once

#include "common/file_register.h"
#include "protocol/shadow_reference.h"
#include "protocol/transaction_messages.h"
#include "storage/store.h"

namespace ldfs {

// The committed state of one file in one group.
struct FileState {
  FileSize size;                      // As by get_visible_size().
  TransactionNumber transaction = 0;  // The last one that the group has prepared.
  bool is_prepared = false;           // The group has not finished `transaction`.
  Version prepare_version;            // If not `is_prepared`, that of a prepare or an abort.
  TransactionNumber generation = 0;   // The last one that the group has committed.
  uint32_t stripe_bound = 0;          // Valid in the home group.
  Version bound_version;
  ShadowReference shadow;
  Version shadow_version;  // The shadow has the extents below it.

  // Whether the group has no record of the file.
  bool is_unused() const {
    return size.size == 0 && size.newest_tombstone == Version{} && transaction == 0 &&
           bound_version == Version{} && shadow_version == Version{};
  }
};

// The values of FileRegister::kTransaction. With the file's group count in their high bits, a group
// finds the home group without a request that has the layout. Releases before 0.6.0 stored 0 there.
inline constexpr uint64_t kGroupCountFactor = uint64_t{1} << 42U;
inline constexpr uint32_t kMaxStoredGroupCount = 1U << 20U;
constexpr uint64_t encode_prepared(TransactionNumber transaction, uint32_t group_count) {
  return (2 * transaction) +
         (group_count <= kMaxStoredGroupCount ? group_count * kGroupCountFactor : 0);
}
constexpr uint64_t encode_aborted(TransactionNumber transaction, uint32_t group_count) {
  return encode_prepared(transaction, group_count) + 1;
}
constexpr TransactionNumber decode_transaction(uint64_t value) {
  return value % kGroupCountFactor / 2;
}
constexpr uint32_t decode_group_count(uint64_t value) {
  return static_cast<uint32_t>(value / kGroupCountFactor);
}

// These three return nothing if they need a part of the index that is on disk.
std::optional<bool> find_is_prepared(Store& store, GroupId group, InodeId inode);
std::optional<ShadowReference> find_shadow_reference(Store& store, GroupId group, InodeId inode);
std::optional<FileState> find_file_state(Store& store, GroupId group, const FileLayout& layout);
// Loads what these three need, together with the pages of `ranges`.
Task<Status> load_file_pages(Store& store, GroupId group, InodeId inode, RangeList ranges);
// The result is current until the caller next suspends.
Task<StatusOr<FileState>> load_file_state(Store& store, GroupId group, FileLayout layout);

// Fails with Refusal::kCapabilityOutdated unless `capability` may change a group with `shadow`.
// The managers thereby know of each writer that follows an encoding.
Status check_encoding_generation(const Capability& capability, ShadowReference shadow);

// Returns what `group` adds to the file's size. That leaves out the bytes of an interrupted append
// that releases before 0.5.0 stored past the end of the group's stripe.
FileSize get_visible_size(const FileLayout& layout, GroupId group, FileSize stored);

// Returns the outcome of `transaction` according to the home group, in which no coordinator can
// decide it any more. The size is right only if no later transaction has been decided.
TransactionOutcome get_outcome(const Store& store, const FileLayout& layout,
                               const FileState& home_state, TransactionNumber transaction);

// The TransactionOutcome::join_delay of a transaction without a truncate. No write yields to it.
inline constexpr Duration kNoTruncateDelay = Duration::min();

// The write id of the home group's tombstone that decides `transaction`. The applied table thereby
// keeps the decision, and its kind, for those that ask after later transactions or a failover.
inline WriteId make_decision_id(InodeId inode, TransactionNumber transaction, bool is_truncate,
                                uint64_t size) {
  constexpr uint64_t kNoTruncateFlag = uint64_t{1} << 63U;
  return {{inode, is_truncate ? transaction : transaction | kNoTruncateFlag}, size};
}

}  // namespace ldfs
