#include "manager/deletion_log.h"

#include <span>

#include "common/codec.h"
#include "namespace/deletion_record.h"
#include "namespace/etcd_format.h"
#include "runtime/range_cursor.h"

namespace ldfs {
namespace {

// Every change of the intervals is conditional on this key and rewrites it.
constexpr const char* kGuardKey = "placement/deletion_guard";
constexpr const char* kIntervalPrefix = "placement/deleted/";
constexpr uint32_t kReadPageSize = 4096;
// A record takes up to three operations: its removal, and the put and the removal of an interval.
constexpr size_t kMaxFoldedRecordCount = (kMaxTransactionOperations - 1) / 3;

std::string make_interval_key(InodeId begin) {
  return fmt::format("{}{:016x}", kIntervalPrefix, begin);
}

Transaction::Put encode_interval(Interval<InodeId> interval) {
  return {make_interval_key(interval.begin),
          encode(StoredInodeRange{interval.begin, interval.end})};
}

// Visits only the stored intervals that overlap or touch `added`.
void add_interval_changes(const InodeSet& stored, const InodeSet& added, Transaction& transaction) {
  InodeSet neighbors;
  for (const auto& [begin, end] : added.intervals) {
    neighbors.insert_all(stored.select_overlapping({begin - 1, end + 1}, stored.intervals.size()));
  }
  InodeSet updated = neighbors;
  updated.insert_all(added);
  for (const Interval<InodeId>& interval : updated.intervals) {
    if (!neighbors.contains(interval)) transaction.puts.push_back(encode_interval(interval));
  }
  for (const auto& [begin, end] : neighbors.intervals) {
    if (updated.contains_value(begin - 1)) transaction.removals.push_back(make_interval_key(begin));
  }
}

}  // namespace

std::vector<Transaction::Put> encode_deleted_inodes(const InodeSet& inodes) {
  std::vector<Transaction::Put> puts{{kGuardKey, ""}};
  std::ranges::transform(inodes.intervals, std::back_inserter(puts), encode_interval);
  return puts;
}

// Records come first: one that another manager folds meanwhile then shows among the intervals.
Task<Status> DeletionLog::read_deletions() {
  records_.clear();
  InodeSet inodes;
  LDFS_CO_RETURN_IF_ERROR(co_await visit_keys(kDeletionRecordPrefix, [&](const KeyValue& pair) {
    const StatusOr<InodeId> inode = parse_deletion_record_key(pair.key);
    if (inode.ok()) inodes.insert({records_.emplace_back(*inode), *inode + 1});
    return inode.status();
  }));
  add_inodes(inodes);
  co_return co_await read_intervals();
}

Task<Status> DeletionLog::fold_records() {
  const size_t count = std::min(records_.size(), kMaxFoldedRecordCount);
  InodeSet added;
  std::vector<std::string> keys;
  for (const InodeId inode : std::span(records_).last(count)) {
    added.insert({inode, inode + 1});
    keys.push_back(make_deletion_record_key(inode));
  }
  LDFS_CO_RETURN_IF_ERROR(co_await commit_intervals(added, std::move(keys)));
  records_.resize(records_.size() - count);
  co_return OkStatus();
}

Task<Status> DeletionLog::add_intervals(InodeSet inodes) {
  LDFS_CO_RETURN_IF_ERROR(co_await read_intervals());
  // An interval between the stored ones touches at most two of them.
  inodes = inodes.subtract(stored_);
  for (std::span remainder(inodes.intervals); !remainder.empty();) {
    const auto batch = remainder.first(std::min(remainder.size(), kMaxFoldedRecordCount));
    const InodeSet added{{batch.begin(), batch.end()}};
    LDFS_CO_RETURN_IF_ERROR(co_await commit_intervals(added, {}));
    add_inodes(added);
    remainder = remainder.subspan(batch.size());
  }
  co_return OkStatus();
}

Task<Status> DeletionLog::commit_intervals(const InodeSet& added,
                                           std::vector<std::string> removed_records) {
  Transaction transaction{.comparisons = {{kGuardKey, guard_revision_}},
                          .puts = {{kGuardKey, ""}},
                          .removals = std::move(removed_records)};
  add_interval_changes(stored_, added, transaction);
  const StatusOr<TransactionResult> result = co_await store_.execute(std::move(transaction));
  if (!result.ok()) co_return result.status();
  if (!result->succeeded) co_return make_error(ESTALE, "another manager changed {}", kGuardKey);
  stored_.insert_all(added);
  guard_revision_ = result->revision;
  co_return OkStatus();
}

Task<Status> DeletionLog::visit_keys(std::string_view prefix,
                                     absl::FunctionRef<Status(const KeyValue&)> visit) {
  for (RangeCursor cursor(prefix, kReadPageSize); !cursor.is_finished();) {
    const auto page = co_await store_.execute({.reads = {cursor.get_read()}});
    LDFS_CO_RETURN_IF_ERROR(page.status());
    for (const KeyValue& pair : page->reads[0]) LDFS_CO_RETURN_IF_ERROR(visit(pair));
    cursor.advance(page->reads[0]);
  }
  co_return OkStatus();
}

// The pages are one snapshot if the guard key is the same before and after them.
Task<Status> DeletionLog::read_intervals() {
  while (true) {
    const StatusOr<TransactionResult> guard = co_await store_.execute({.reads = {{kGuardKey}}});
    if (!guard.ok()) co_return guard.status();
    const Revision revision = guard->reads[0].empty() ? 0 : guard->reads[0][0].revision;
    if (revision == guard_revision_) co_return OkStatus();
    InodeSet stored;
    LDFS_CO_RETURN_IF_ERROR(co_await visit_keys(kIntervalPrefix, [&](const KeyValue& pair) {
      const auto interval = decode<StoredInodeRange>(pair.value);
      if (interval.ok()) stored.insert({interval->begin, interval->end});
      return add_context(interval.status(), pair.key);
    }));
    add_inodes(stored);
    stored_ = std::move(stored);
    guard_revision_ = revision;
  }
}

void DeletionLog::add_inodes(const InodeSet& inodes) {
  const InodeSet added = inodes.subtract(inodes_);
  inodes_.insert_all(added);
  new_inodes_.insert_all(added);
}

}  // namespace ldfs
