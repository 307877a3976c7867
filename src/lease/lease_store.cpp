#include "lease/lease_store.h"

#include <absl/strings/numbers.h>

#include "common/probe.h"
#include "namespace/unlinked_files.h"

namespace ldfs {
namespace {

constexpr const char* kTermKey = "leases/term";
constexpr const char* kLeaseKeyPrefix = "leases/lease/";
constexpr uint32_t kPageSize = 1024;
constexpr size_t kMaxCachedKeys = 4096;

std::string make_lease_key(LeaseId lease) {
  return fmt::format("{}{:016x}", kLeaseKeyPrefix, lease);
}

}  // namespace

Transaction::Put make_placeholder_lease() {
  return {make_lease_key(0), encode_stored_value(Duration())};
}

LeaseStore::LeaseStore(Clock& clock, KeyValueStore& store, TermId term)
    : clock_(clock),
      term_(term),
      confirmation_time_(clock.now()),
      batcher_(clock, store, kMaxCachedKeys) {}

Task<StatusOr<std::map<LeaseId, Duration>>> LeaseStore::start_term() {
  LDFS_CO_RETURN_IF_ERROR(co_await batcher_.execute([this](StoreView& view) {
    // The read makes the put conditional, so that a delayed attempt ends no later term.
    LDFS_RETURN_IF_ERROR(view.read_key(kTermKey).status());
    view.put_key(kTermKey, encode_stored_value(term_));
    return OkStatus();
  }));
  const auto pairs = co_await read_numbered_keys(kLeaseKeyPrefix);
  LDFS_CO_RETURN_IF_ERROR(pairs.status());
  std::map<LeaseId, Duration> durations;
  for (const auto& [lease, pair] : *pairs) {
    const StatusOr<Duration> duration = decode_stored_value<Duration>(pair.key, pair.value);
    LDFS_CO_RETURN_IF_ERROR(duration.status());
    durations[lease] = *duration;
  }
  co_return durations;
}

Task<Status> LeaseStore::confirm_term() {
  return run_in_term([](StoreView& /*view*/) { return OkStatus(); });
}

Task<Status> LeaseStore::add_lease(LeaseId lease, Duration duration) {
  return run_in_term([=](StoreView& view) {
    view.put_key(make_lease_key(lease), encode_stored_value(duration));
    return OkStatus();
  });
}

Task<Status> LeaseStore::remove_lease(LeaseId lease) {
  return run_in_term([=](StoreView& view) {
    view.remove_key(make_lease_key(lease));
    return OkStatus();
  });
}

Task<StatusOr<std::vector<InodeId>>> LeaseStore::list_unlinked_files() {
  const auto pairs = co_await read_numbered_keys(get_unlinked_key_prefix());
  LDFS_CO_RETURN_IF_ERROR(pairs.status());
  std::vector<InodeId> inodes;
  for (const auto& [inode, pair] : *pairs) inodes.push_back(inode);
  co_return inodes;
}

Task<StatusOr<InodeSet>> LeaseStore::delete_unlinked_files(std::vector<InodeId> inodes) {
  InodeSet deleted_inodes;
  LDFS_CO_RETURN_IF_ERROR(co_await run_in_term([&](StoreView& view) {
    deleted_inodes = {};
    Status status;  // A cache miss does not end the loop, so that one transaction reads all keys.
    for (const InodeId inode : inodes) {
      const StatusOr<bool> is_deleted = delete_unlinked_file(view, inode);
      status.Update(is_deleted.status());
      if (is_deleted.value_or(false)) deleted_inodes.insert({inode, inode + 1});
    }
    return status;
  }));
  co_return deleted_inodes;
}

Task<Status> LeaseStore::run_in_term(absl::AnyInvocable<Status(StoreView&)> operation) {
  const TimePoint start_time = clock_.now();
  const Status status = co_await batcher_.execute([&](StoreView& view) {
    const auto stored_term = read_stored_value<TermId>(view, kTermKey);
    LDFS_RETURN_IF_ERROR(stored_term.status());
    if (stored_term->value != term_) return make_error(ESTALE, "another manager keeps the leases");
    LDFS_RETURN_IF_ERROR(operation(view));
    // The new revision invalidates each earlier transaction whose outcome is unknown.
    if (!view.get_accesses().writes.empty()) view.put_key(kTermKey, encode_stored_value(term_));
    return OkStatus();
  });
  if (status.ok()) confirmation_time_ = std::max(confirmation_time_, start_time);
  if (get_errno(status) == ESTALE) {
    hit_probe<"lease.term_superseded">();
    is_superseded_ = true;
  }
  co_return status;
}

Task<StatusOr<std::map<uint64_t, KeyValue>>> LeaseStore::read_numbered_keys(std::string prefix) {
  std::map<uint64_t, KeyValue> pairs;
  for (KeyRange range{prefix, prefix + '\xff', kPageSize};;) {
    const StatusOr<KeyRangeContents> page =
        co_await batcher_.execute([&](StoreView& view) { return view.read_range(range); });
    LDFS_CO_RETURN_IF_ERROR(page.status());
    for (const KeyValue& pair : page->entries) {
      uint64_t number = 0;
      if (!absl::SimpleHexAtoi(pair.key.substr(prefix.size()), &number)) {
        co_return make_error(EIO, "etcd key {:?} does not end in a hexadecimal number", pair.key);
      }
      pairs[number] = pair;
    }
    if (page->entries.size() < kPageSize) co_return pairs;
    range.begin = page->entries.back().key + '\0';
  }
}

}  // namespace ldfs
