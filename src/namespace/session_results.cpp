#include "namespace/session_results.h"

#include "common/probe.h"
#include "runtime/future.h"

namespace ldfs {
namespace {

// One transaction removes this many sessions, with up to kMaxPendingMutations results each.
constexpr uint32_t kSessionPageSize = 32;
static_assert(kMaxPendingMutations == 256, "a slot's index is one byte of its key");

std::string make_session_key(const SessionId& session) {
  std::string key = make_key(KeyKind::kSession, session[0]);
  append_key_number(key, session[1]);
  return key;
}

std::string make_result_key(std::string session_key, uint64_t request_number) {
  session_key.front() = static_cast<char>(KeyKind::kResult);
  session_key += static_cast<char>(request_number % kMaxPendingMutations);
  return session_key;
}

struct ExpiredPage {
  std::string last_key;  // Empty after the last page.
  Revision revision = 0;
};

// Of the sessions after `start_after`, removes a page's that are at most at `expired_revision`.
StatusOr<ExpiredPage> expire_page(NamespaceView& view, const std::string& start_after,
                                  Revision expired_revision) {
  const auto page =
      view.read_range(make_kind_range(KeyKind::kSession, kSessionPageSize, start_after));
  LDFS_RETURN_IF_ERROR(page.status());
  for (const KeyValue& session : *page) {
    if (session.revision > expired_revision) continue;
    const auto results = view.read_range(
        {make_result_key(session.key, 0),
         make_result_key(session.key, kMaxPendingMutations - 1) + '\0', kMaxPendingMutations});
    LDFS_RETURN_IF_ERROR(results.status());
    for (const KeyValue& result : *results) view.remove_key(result.key);
    view.remove_key(session.key);
  }
  return ExpiredPage{page->size() < kSessionPageSize ? "" : page->back().key,
                     view.get_revision() - 1};
}

// Returns the namespace's revision at the end.
Task<StatusOr<Revision>> expire_all_pages(NamespaceStore& store, Revision expired_revision) {
  for (std::string start_after;;) {
    const StatusOr<ExpiredPage> page = co_await store.execute(
        [&](NamespaceView& view) { return expire_page(view, start_after, expired_revision); });
    LDFS_CO_RETURN_IF_ERROR(page.status());
    if (page->last_key.empty()) co_return page->revision;
    start_after = page->last_key;
  }
}

}  // namespace

StatusOr<std::optional<StoredResult>> store_first_result(NamespaceView& view,
                                                         const SessionId& session,
                                                         const MutationId& id,
                                                         const StoredResult& result) {
  if (id.request_number - id.low_water_mark >= kMaxPendingMutations) {
    return make_error(EINVAL, "request number {} is not within {} of low-water mark {}",
                      id.request_number, kMaxPendingMutations, id.low_water_mark);
  }
  std::string session_key = make_session_key(session);
  const auto stored = read_record<SessionRecord>(view, session_key);
  LDFS_RETURN_IF_ERROR(stored.status());
  const uint64_t low_water_mark = std::max(stored->value.low_water_mark, id.low_water_mark);
  const uint64_t end_number = stored->value.end_number;
  if (id.request_number < low_water_mark) {
    return make_error(ESTALE, "the client has abandoned request {}", id.request_number);
  }
  // Any other request in this slot is below the low-water mark.
  std::string result_key = make_result_key(session_key, id.request_number);
  if (id.request_number < end_number) {
    auto first = read_record<StoredResult>(view, result_key);
    LDFS_RETURN_IF_ERROR(first.status());
    if (first->exists() && first->value.request_number == id.request_number) {
      hit_probe<"namespace.duplicate_request">();
      view.discard_writes();
      return std::move(first->value);
    }
  }
  view.put_key(
      std::move(session_key),
      encode_record(SessionRecord{low_water_mark, std::max(end_number, id.request_number + 1)}));
  view.put_key(std::move(result_key), encode_record(result));
  return std::nullopt;
}

// Age is measured in revisions observed on the monotonic clock, so wall clock steps have no effect.
Task<> expire_sessions(Clock& clock, NamespaceStore& store, Duration retention,
                       std::function<bool()> is_leader) {
  Revision expired_revision = 0;
  while (true) {
    co_await sleep_for(clock, retention);
    if (!is_leader()) continue;
    const StatusOr<Revision> revision = co_await expire_all_pages(store, expired_revision);
    expired_revision = revision.value_or(expired_revision);
  }
}

}  // namespace ldfs
