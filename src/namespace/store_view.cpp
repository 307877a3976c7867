#include "namespace/store_view.h"

#include "protocol/request_outcome.h"

namespace ldfs {

StatusOr<VersionedValue> StoreView::read_key(const std::string& key) {
  accesses_.keys.insert(key);
  for (const WriteSet* writes : {&std::as_const(accesses_.writes), &batch_writes_}) {
    const auto written = writes->find(key);
    if (written == writes->end()) continue;
    if (writes == &batch_writes_) accesses_.has_uncommitted_read = true;
    const std::optional<std::string>& value = written->second;
    return value ? VersionedValue{*value, kUncommittedRevision} : VersionedValue{};
  }
  const auto cached = cache_.keys.find(key);
  if (cached == cache_.keys.end()) return record_cache_miss();
  accesses_.stored_keys.insert(key);
  accesses_.oldest_round = std::min(accesses_.oldest_round, cached->second.round);
  return cached->second.contents;
}

StatusOr<KeyRangeContents> StoreView::read_range(const KeyRange& range, Revision min_revision) {
  accesses_.ranges.insert(range);
  const auto cached = cache_.ranges.find(range);
  if (cached == cache_.ranges.end() || cached->second.revision < min_revision) {
    return record_cache_miss();
  }
  return cached->second;
}

void StoreView::put_key(const std::string& key, std::string value) {
  accesses_.writes[key] = std::move(value);
}

void StoreView::remove_key(const std::string& key) { accesses_.writes[key].reset(); }

Status StoreView::record_cache_miss() {
  accesses_.is_incomplete = true;
  return make_outcome_error(RequestOutcome::kUnknown, "the key is not cached");
}

}  // namespace ldfs
