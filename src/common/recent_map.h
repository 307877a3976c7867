#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <utility>

namespace ldfs {

// A map that keeps at least the `kGenerationSize` keys that were set last, and at most twice as
// many.
template <typename Key, typename Value, size_t kGenerationSize>
class RecentMap {
 public:
  void set_value(const Key& key, Value value) {
    if (generations_[0].size() >= kGenerationSize)
      generations_[1] = std::exchange(generations_[0], {});
    generations_[0].insert_or_assign(key, std::move(value));
  }

  // The result is null if there is none, and valid until the next set_value().
  const Value* find_value(const Key& key) const {
    for (const auto& values : generations_) {
      if (const auto found = values.find(key); found != values.end()) return &found->second;
    }
    return nullptr;
  }

 private:
  std::array<absl::flat_hash_map<Key, Value>, 2> generations_;  // The newer one is first.
};

}  // namespace ldfs
