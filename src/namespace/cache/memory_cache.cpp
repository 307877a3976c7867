#include "namespace/cache/memory_cache.h"

#include <ranges>
#include <utility>

#include "runtime/future.h"

namespace ldfs {
namespace {

using KeyMap = MemoryCacheContents::KeyMap;

VersionedValue find_value(const KeyMap& keys, std::string_view key) {
  const auto found = keys.find(key);
  return found == keys.end() ? VersionedValue{} : found->second;
}

std::vector<KeyValue> select_range(const KeyMap& keys, const KeyRange& range) {
  std::vector<KeyValue> entries;
  for (const auto& [key, contents] :
       std::ranges::subrange(keys.lower_bound(range.begin), keys.end())) {
    if (entries.size() == range.limit || (!range.end.empty() && key >= range.end)) break;
    entries.push_back({key, contents.value, contents.revision});
  }
  return entries;
}

// Returns the change that reverts `change`.
KeyValue apply_change(MemoryCacheContents& contents, const KeyValue& change) {
  VersionedValue previous = find_value(contents.keys, change.key);
  if (previous.revision != 0) contents.byte_count -= change.key.size() + previous.value.size();
  if (change.revision == 0) {
    contents.keys.erase(change.key);
  } else {
    contents.keys[change.key] = {change.value, change.revision};
    contents.byte_count += change.key.size() + change.value.size();
  }
  return {change.key, std::move(previous.value), previous.revision};
}

Status make_damage_error() { return make_error(EIO, "the namespace cache is damaged"); }

}  // namespace

void MemoryCacheContents::simulate_power_loss(uint64_t random_number) {
  const size_t kept_count = random_number % (unsynced_calls.size() + 1);
  for (; unsynced_calls.size() > kept_count; unsynced_calls.pop_back()) {
    for (const KeyValue& change : std::views::reverse(unsynced_calls.back().changes)) {
      apply_change(*this, change);
    }
    position = unsynced_calls.back().position;
  }
  synced_call_count += kept_count;
  unsynced_calls.clear();
}

class MemoryCache::View : public NamespaceReader {
 public:
  explicit View(const MemoryCache& cache)
      : cache_(cache), clear_count_(cache.clear_count_), keys_(cache.contents_.keys) {}

  StatusOr<VersionedValue> read_key(std::string_view key) const override {
    LDFS_RETURN_IF_ERROR(check_validity());
    return find_value(keys_, key);
  }

  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override {
    LDFS_RETURN_IF_ERROR(check_validity());
    return select_range(keys_, range);
  }

 private:
  Status check_validity() const {
    if (cache_.contents_.is_damaged) return make_damage_error();
    if (cache_.clear_count_ == clear_count_) return OkStatus();
    return make_error(ESTALE, "the namespace cache has been cleared");
  }

  const MemoryCache& cache_;
  uint64_t clear_count_;
  KeyMap keys_;
};

StatusOr<VersionedValue> MemoryCache::read_key(std::string_view key) const {
  if (contents_.is_damaged) return make_damage_error();
  return find_value(contents_.keys, key);
}

StatusOr<std::vector<KeyValue>> MemoryCache::read_range(const KeyRange& range) const {
  if (contents_.is_damaged) return make_damage_error();
  return select_range(contents_.keys, range);
}

Status MemoryCache::apply_changes(std::span<const KeyValue> changes,
                                  std::optional<NamespacePosition> position) {
  MemoryCacheContents::UndoRecord& undo = contents_.unsynced_calls.emplace_back();
  for (const KeyValue& change : changes) undo.changes.push_back(apply_change(contents_, change));
  undo.position = std::exchange(contents_.position, position);
  return OkStatus();
}

Task<Status> MemoryCache::sync() {
  const uint64_t call_count = contents_.synced_call_count + contents_.unsynced_calls.size();
  co_await sleep_for(clock_, sync_latency_);
  while (contents_.synced_call_count < call_count && !contents_.unsynced_calls.empty()) {
    contents_.unsynced_calls.pop_front();
    ++contents_.synced_call_count;
  }
  co_return OkStatus();
}

Status MemoryCache::clear_contents() {
  contents_ = {.synced_call_count = contents_.synced_call_count + contents_.unsynced_calls.size()};
  ++clear_count_;
  return OkStatus();
}

bool MemoryCache::try_read_concurrently(
    absl::FunctionRef<void(const NamespaceReader&)> read) const {
  read(*this);
  return !contents_.is_damaged;
}

std::unique_ptr<NamespaceReader> MemoryCache::open_view() { return std::make_unique<View>(*this); }

}  // namespace ldfs
