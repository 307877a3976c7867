#include "manager/deletion_log.h"

#include <span>

#include "common/codec.h"
#include "namespace/deletion_record.h"
#include "namespace/etcd_format.h"

namespace ldfs {
namespace {

// Every change of the intervals is conditional on this key and rewrites it.
constexpr const char* kGuardKey = "placement/deletion_guard";
constexpr const char* kIntervalPrefix = "placement/deleted/";
constexpr const char* kIntervalEnd = "placement/deleted0";
constexpr uint32_t kReadPageSize = 4096;
// A record takes up to three operations: its removal, and the put and the removal of an interval.
constexpr size_t kMaxFoldedRecordCount = (kMaxTransactionOperations - 1) / 3;

std::string make_interval_key(InodeId begin) {
  return fmt::format("{}{:016x}", kIntervalPrefix, begin);
}

const Interval<InodeId>* find_interval(const InodeSet& inodes, InodeId begin) {
  const auto found =
      std::ranges::lower_bound(inodes.intervals, begin, {}, &Interval<InodeId>::begin);
  return found != inodes.intervals.end() && found->begin == begin ? &*found : nullptr;
}

void add_interval_changes(const InodeSet& stored, const InodeSet& updated,
                          Transaction& transaction) {
  for (const Interval<InodeId>& interval : updated.intervals) {
    if (stored.contains(interval)) continue;
    transaction.puts.push_back({make_interval_key(interval.begin),
                                encode(StoredInodeRange{interval.begin, interval.end})});
  }
  for (const Interval<InodeId>& interval : stored.intervals) {
    if (find_interval(updated, interval.begin) != nullptr) continue;
    transaction.removals.push_back(make_interval_key(interval.begin));
  }
}

}  // namespace

// Records come first: one that another manager folds meanwhile then shows among the intervals.
Task<Status> DeletionLog::read_deletions() {
  const auto pairs =
      co_await read_range(std::string(kDeletionRecordPrefix), std::string(kDeletionRecordEnd));
  if (!pairs.ok()) co_return pairs.status();
  records_.clear();
  for (const KeyValue& pair : *pairs) {
    const StatusOr<InodeId> inode = parse_deletion_record_key(pair.key);
    if (!inode.ok()) co_return inode.status();
    records_.push_back(*inode);
    add_inodes({*inode, *inode + 1});
  }
  co_return co_await read_intervals();
}

Task<Status> DeletionLog::fold_records() {
  const size_t count = std::min(records_.size(), kMaxFoldedRecordCount);
  Transaction transaction{.comparisons = {{kGuardKey, guard_revision_}}, .puts = {{kGuardKey, ""}}};
  InodeSet updated = stored_;
  for (const InodeId inode : std::span(records_).last(count)) {
    updated.insert({inode, inode + 1});
    transaction.removals.push_back(make_deletion_record_key(inode));
  }
  add_interval_changes(stored_, updated, transaction);
  const StatusOr<TransactionResult> result = co_await store_.execute(std::move(transaction));
  if (!result.ok()) co_return result.status();
  if (!result->succeeded) co_return make_error(ESTALE, "another manager changed {}", kGuardKey);
  records_.resize(records_.size() - count);
  stored_ = std::move(updated);
  guard_revision_ = result->revision;
  co_return OkStatus();
}

Task<StatusOr<std::vector<KeyValue>>> DeletionLog::read_range(std::string key,
                                                              std::string end_key) {
  std::vector<KeyValue> pairs;
  while (true) {
    StatusOr<TransactionResult> page =
        co_await store_.execute({.reads = {{key, end_key, kReadPageSize}}});
    if (!page.ok()) co_return page.status();
    std::ranges::move(page->reads[0], std::back_inserter(pairs));
    if (page->reads[0].size() < kReadPageSize) co_return pairs;
    key = pairs.back().key + '\0';
  }
}

// The pages are one snapshot if the guard key is the same before and after them.
Task<Status> DeletionLog::read_intervals() {
  while (true) {
    const StatusOr<TransactionResult> guard = co_await store_.execute({.reads = {{kGuardKey}}});
    if (!guard.ok()) co_return guard.status();
    const Revision revision = guard->reads[0].empty() ? 0 : guard->reads[0][0].revision;
    if (revision == guard_revision_) co_return OkStatus();
    const auto pairs = co_await read_range(kIntervalPrefix, kIntervalEnd);
    if (!pairs.ok()) co_return pairs.status();
    InodeSet stored;
    for (const KeyValue& pair : *pairs) {
      const auto interval = decode<StoredInodeRange>(pair.value);
      if (!interval.ok()) co_return add_context(interval.status(), pair.key);
      stored.insert({interval->begin, interval->end});
      add_inodes({interval->begin, interval->end});
    }
    stored_ = std::move(stored);
    guard_revision_ = revision;
  }
}

void DeletionLog::add_inodes(Interval<InodeId> interval) {
  if (inodes_.contains(interval)) return;
  inodes_.insert(interval);
  new_inodes_.insert(interval);
}

}  // namespace ldfs
