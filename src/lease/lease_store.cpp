#include "lease/lease_store.h"

#include <absl/strings/numbers.h>

#include "common/probe.h"
#include "namespace/etcd_format.h"
#include "protocol/stored_structs.h"

namespace ldfs {
namespace {

constexpr const char* kTermKey = "leases/term";
constexpr const char* kBallotKey = "leases/ballot";
constexpr const char* kDeletionBatchKey = "leases/deleting";
constexpr const char* kBlockKeyPrefix = "leases/block/";
// The same blocks, with only the leases that may have locks.
constexpr const char* kLockingKeyPrefix = "leases/locking/";
// The same blocks, with only the leases that have a silence, and that as their duration.
constexpr const char* kSilenceKeyPrefix = "leases/silence/";
constexpr uint32_t kPageSize = 1024;
constexpr size_t kMaxCachedKeys = 4096;

constexpr unsigned kBlockShift = 52;
constexpr uint64_t kLeasesPerBlock = 64;

struct StoredLease {
  LeaseId id = 0;
  Duration duration{};
};
using LeaseBlock = std::vector<StoredLease>;

std::string make_block_key(const char* prefix, LeaseId lease) {
  return fmt::format("{}{:016x}", prefix, lease >> kBlockShift);
}

// Removes the lease if `duration` is empty.
Status write_lease(StoreView& view, const char* prefix, LeaseId lease,
                   std::optional<Duration> duration) {
  const std::string key = make_block_key(prefix, lease);
  auto block = read_stored_value<LeaseBlock>(view, key);
  LDFS_RETURN_IF_ERROR(block.status());
  std::erase_if(block->value, [&](const StoredLease& stored) { return stored.id == lease; });
  if (duration) block->value.push_back({lease, *duration});
  if (block->value.empty()) {
    view.remove_key(key);
  } else {
    view.put_key(key, encode_stored_value(block->value));
  }
  return OkStatus();
}

}  // namespace

Transaction::Put make_placeholder_lease(Duration duration) {
  return {make_block_key(kBlockKeyPrefix, kPlaceholderLease),
          encode_stored_value(LeaseBlock{{kPlaceholderLease, duration}})};
}

LeaseStore::LeaseStore(Clock& clock, KeyValueStore& store, TermId term)
    : clock_(clock),
      term_(term),
      confirmation_time_(clock.now()),
      batcher_(clock, store, kMaxCachedKeys) {}

Task<StatusOr<std::map<LeaseId, LeaseRecord>>> LeaseStore::start_term(Ballot ballot,
                                                                      Duration lease_duration) {
  bool is_new_run = false;
  LDFS_CO_RETURN_IF_ERROR(co_await batcher_.execute([&](StoreView& view) {
    const auto longest_lease = read_stored_value<LongestLease>(view, std::string(kLongestLeaseKey));
    const auto batch = read_stored_value<std::vector<StoredInodeRange>>(view, kDeletionBatchKey);
    const auto stored_ballot = read_stored_value<Ballot>(view, kBallotKey);
    // The read makes the put conditional, so that a delayed attempt ends no later term.
    const auto previous_term = view.read_key(kTermKey);
    LDFS_RETURN_IF_ERROR(previous_term.status());
    LDFS_RETURN_IF_ERROR(stored_ballot.status());
    LDFS_RETURN_IF_ERROR(longest_lease.status());
    LDFS_RETURN_IF_ERROR(batch.status());
    longest_lease_ = longest_lease->value;
    deletion_batch_ = {};
    for (const auto& [begin, end] : batch->value) deletion_batch_.insert({begin, end});
    view.put_key(kTermKey, encode_stored_value(term_));
    // A new cluster has had no lease, and a recovery has stored kPlaceholderLease.
    const bool is_first_term = previous_term->revision == 0;
    if (is_first_term) view.put_key(kBallotKey, encode_stored_value(ballot));
    is_new_run = !is_first_term && stored_ballot->value != ballot;
    return OkStatus();
  }));
  if (is_new_run) LDFS_CO_RETURN_IF_ERROR(co_await start_run(ballot, lease_duration));
  const auto durations = co_await read_leases(kBlockKeyPrefix);
  LDFS_CO_RETURN_IF_ERROR(durations.status());
  const auto locking_leases = co_await read_leases(kLockingKeyPrefix);
  LDFS_CO_RETURN_IF_ERROR(locking_leases.status());
  auto silences = co_await read_leases(kSilenceKeyPrefix);
  LDFS_CO_RETURN_IF_ERROR(silences.status());
  std::map<LeaseId, LeaseRecord> records;
  for (const auto& [lease, duration] : *durations) {
    records[lease] = {duration, lease == kPlaceholderLease || locking_leases->contains(lease),
                      (*silences)[lease]};
  }
  co_return records;
}

// The store may be an older copy. Its silent leases may have been renewed since.
Task<Status> LeaseStore::start_run(Ballot ballot, Duration lease_duration) {
  hit_probe<"lease.run_started">();
  const auto blocks = co_await read_numbered_keys(kSilenceKeyPrefix);
  LDFS_CO_RETURN_IF_ERROR(blocks.status());
  std::vector<Task<Status>> removals;
  for (const auto& [number, block] : *blocks) {
    removals.push_back(run_in_term([key = block.key](StoreView& view) {
      view.remove_key(key);
      return OkStatus();
    }));
  }
  for (const Status& status : co_await wait_for_all(clock_, std::move(removals)))
    LDFS_CO_RETURN_IF_ERROR(status);
  auto durations = co_await read_leases(kBlockKeyPrefix);
  LDFS_CO_RETURN_IF_ERROR(durations.status());
  const Duration duration =
      std::max({lease_duration, longest_lease_.duration, (*durations)[kRestartLease]});
  co_return co_await run_in_term([&](StoreView& view) {
    LDFS_RETURN_IF_ERROR(write_lease(view, kBlockKeyPrefix, kRestartLease, duration));
    view.put_key(kBallotKey, encode_stored_value(ballot));
    return OkStatus();
  });
}

Task<StatusOr<std::map<LeaseId, Duration>>> LeaseStore::read_leases(const char* prefix) {
  const auto pairs = co_await read_numbered_keys(prefix);
  LDFS_CO_RETURN_IF_ERROR(pairs.status());
  std::map<LeaseId, Duration> durations;
  for (const auto& [number, pair] : *pairs) {
    const StatusOr<LeaseBlock> block = decode_stored_value<LeaseBlock>(pair.key, pair.value);
    LDFS_CO_RETURN_IF_ERROR(block.status());
    for (const auto& [lease, duration] : *block) durations[lease] = duration;
  }
  co_return durations;
}

Task<Status> LeaseStore::confirm_term() {
  return run_in_term([](StoreView& /*view*/) { return OkStatus(); });
}

Task<Status> LeaseStore::store_longest_lease(LongestLease longest_lease) {
  LDFS_CO_RETURN_IF_ERROR(co_await run_in_term([&](StoreView& view) {
    view.put_key(std::string(kLongestLeaseKey), encode_stored_value(longest_lease));
    return OkStatus();
  }));
  longest_lease_ = longest_lease;
  co_return OkStatus();
}

LeaseId LeaseStore::generate_lease_id(Random& random) {
  const uint64_t block_number = generated_id_count_++ / kLeasesPerBlock;
  return (block_number << kBlockShift) | (random.generate_uint64() >> (64 - kBlockShift)) | 1U;
}

Task<Status> LeaseStore::store_lease(LeaseId lease, LeaseRecord record) {
  return run_in_term([=](StoreView& view) {
    Status status = write_lease(view, kBlockKeyPrefix, lease, record.duration);
    if (record.may_have_locks) {
      status.Update(write_lease(view, kLockingKeyPrefix, lease, record.duration));
    }
    if (!status.ok()) view.discard_writes();
    return status;
  });
}

Task<Status> LeaseStore::store_silence(LeaseId lease, std::function<Duration()> get_silence) {
  return run_in_term([lease, get_silence = std::move(get_silence)](StoreView& view) {
    const Duration silence = get_silence();
    return write_lease(view, kSilenceKeyPrefix, lease,
                       silence > 0s ? std::optional(silence) : std::nullopt);
  });
}

Task<Status> LeaseStore::remove_lease(LeaseId lease) {
  return run_in_term([=](StoreView& view) {
    Status status = write_lease(view, kBlockKeyPrefix, lease, std::nullopt);
    status.Update(write_lease(view, kLockingKeyPrefix, lease, std::nullopt));
    status.Update(write_lease(view, kSilenceKeyPrefix, lease, std::nullopt));
    if (!status.ok()) view.discard_writes();
    return status;
  });
}

Task<Status> LeaseStore::store_deletion_batch(InodeSet inodes) {
  std::vector<StoredInodeRange> ranges;
  ranges.reserve(inodes.intervals.size());
  for (const auto& [begin, end] : inodes.intervals) ranges.push_back({begin, end});
  LDFS_CO_RETURN_IF_ERROR(co_await run_in_term([&](StoreView& view) {
    view.put_key(kDeletionBatchKey, encode_stored_value(ranges));
    return OkStatus();
  }));
  deletion_batch_ = std::move(inodes);
  co_return OkStatus();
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
