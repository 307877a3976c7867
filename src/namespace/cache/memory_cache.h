#pragma once

#include <deque>
#include <map>

#include "namespace/cache/namespace_cache.h"
#include "runtime/clock.h"

namespace ldfs {

// What survives the process of a MemoryCache. A copy of it is a backup of the manager's disk.
struct MemoryCacheContents {
  using KeyMap = std::map<std::string, VersionedValue, std::less<>>;
  // Reverts one call of apply_changes().
  struct UndoRecord {
    std::vector<KeyValue> changes;
    std::optional<NamespacePosition> position;
  };

  // Keeps the first `random_number` modulo (n + 1) of the n calls that are not synced.
  void simulate_power_loss(uint64_t random_number);

  KeyMap keys;
  std::optional<NamespacePosition> position;
  std::deque<UndoRecord> unsynced_calls;
  uint64_t synced_call_count = 0;
  uint64_t byte_count = 0;
  bool is_damaged = false;  // Reads fail until the cache is cleared.
};

// The deterministic implementation, for the simulator.
class MemoryCache : public NamespaceCache {
 public:
  // `contents` outlives the cache.
  MemoryCache(Clock& clock, MemoryCacheContents& contents, Duration sync_latency = 200us)
      : clock_(clock), contents_(contents), sync_latency_(sync_latency) {}

  StatusOr<VersionedValue> read_key(std::string_view key) const override;
  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override;
  std::optional<NamespacePosition> get_position() const override { return contents_.position; }
  Status apply_changes(std::span<const KeyValue> changes,
                       std::optional<NamespacePosition> position) override;
  Task<Status> sync() override;
  Status clear_contents() override;
  bool try_read_concurrently(absl::FunctionRef<void(const NamespaceReader&)> read) const override;
  std::unique_ptr<NamespaceReader> open_view() override;
  Task<StatusOr<std::string>> read_in_background(
      absl::AnyInvocable<StatusOr<std::string>()> read) override {
    co_return read();
  }
  uint64_t estimate_size() const override { return contents_.byte_count; }

 private:
  class View;

  Clock& clock_;
  MemoryCacheContents& contents_;
  Duration sync_latency_;
  uint64_t clear_count_ = 0;
};

}  // namespace ldfs
