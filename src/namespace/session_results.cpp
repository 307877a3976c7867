#include "namespace/session_results.h"

#include "common/probe.h"

namespace ldfs {
namespace {

constexpr uint32_t kSessionPageSize = 128;

// Returns the page of sessions after `start_after`, and removes those up to `expired_revision`.
StatusOr<KeyRangeContents> expire_page(StoreView& view, const std::string& start_after,
                                       Revision expired_revision) {
  auto page = view.read_range({start_after + '\0', std::string(kSessionKeyEnd), kSessionPageSize});
  LDFS_RETURN_IF_ERROR(page.status());
  for (const KeyValue& session : page->entries) {
    if (session.revision > expired_revision) continue;
    const StatusOr<VersionedValue> current = view.read_key(session.key);
    if (current.ok() && current->revision <= expired_revision) view.remove_key(session.key);
  }
  return page;
}

// Returns the store's revision at the end.
Task<StatusOr<Revision>> expire_all_pages(TransactionBatcher& batcher, Revision expired_revision) {
  std::string start_after(kSessionKeyPrefix);
  while (true) {
    const StatusOr<KeyRangeContents> page = co_await batcher.execute(
        [&](StoreView& view) { return expire_page(view, start_after, expired_revision); });
    LDFS_CO_RETURN_IF_ERROR(page.status());
    if (page->entries.size() < kSessionPageSize) co_return page->revision;
    start_after = page->entries.back().key;
  }
}

}  // namespace

StatusOr<StoredResult> store_first_result(StoreView& view, const SessionId& session,
                                          const MutationId& id, StoredResult result) {
  if (id.request_number - id.low_water_mark >= kMaxPendingMutations) {
    return make_error(EINVAL, "request number {} is not within {} of low-water mark {}",
                      id.request_number, kMaxPendingMutations, id.low_water_mark);
  }
  const std::string key = make_session_key(session);
  auto stored = read_stored_value<SessionRecord>(view, key);
  LDFS_RETURN_IF_ERROR(stored.status());
  SessionRecord& record = stored->value;
  record.low_water_mark = std::max(record.low_water_mark, id.low_water_mark);
  if (id.request_number < record.low_water_mark) {
    return make_error(ESTALE, "the client has abandoned request {}", id.request_number);
  }
  const auto first =
      std::ranges::find(record.results, id.request_number, &StoredResult::request_number);
  if (first != record.results.end()) {
    hit_probe<"namespace.duplicate_request">();
    view.discard_writes();
    return *first;
  }
  std::erase_if(record.results, [&](const StoredResult& earlier) {
    return earlier.request_number < record.low_water_mark;
  });
  record.results.push_back(result);
  view.put_key(key, encode_stored_value(record));
  return result;
}

// Age is measured in revisions observed on the monotonic clock, so wall clock steps have no effect.
Task<> expire_sessions(Clock& clock, TransactionBatcher& batcher, Duration retention,
                       std::function<bool()> is_leader) {
  Revision expired_revision = 0;
  while (true) {
    co_await sleep_for(clock, retention);
    // A follower only learns the revision, for the case that it leads next time.
    const StatusOr<Revision> revision =
        co_await expire_all_pages(batcher, is_leader() ? expired_revision : 0);
    expired_revision = revision.value_or(expired_revision);
  }
}

}  // namespace ldfs
