#include "namespace/cache/namespace_overlay.h"

#include <absl/strings/string_view.h>

#include <algorithm>

namespace ldfs {
namespace {

constexpr size_t kMaxSparseCapacity = 8192;

}  // namespace

StatusOr<VersionedValue> NamespaceOverlay::read_key(std::string_view key) const {
  const auto found = writes_.find(absl::string_view(key.data(), key.size()));
  if (found == writes_.end()) return base_.read_key(key);
  const Write& write = found->second;
  return write.value ? VersionedValue{*write.value, write.revision} : VersionedValue{};
}

std::vector<const NamespaceOverlay::WriteMap::value_type*> NamespaceOverlay::select_writes(
    auto predicate) const {
  std::vector<const WriteMap::value_type*> selected;
  for (const WriteMap::value_type& entry : writes_) {
    if (predicate(entry.first, entry.second)) selected.push_back(&entry);
  }
  std::ranges::sort(selected, {}, &WriteMap::value_type::first);
  return selected;
}

StatusOr<std::vector<KeyValue>> NamespaceOverlay::read_range(const KeyRange& range) const {
  if (!range.end.empty() && range.begin >= range.end) return std::vector<KeyValue>();
  const auto writes = select_writes([&](const std::string& key, const Write& /*write*/) {
    return key >= range.begin && (range.end.empty() || key < range.end);
  });
  KeyRange base_range = range;
  for (const auto* entry : writes) base_range.limit += entry->second.value ? 0 : 1;
  StatusOr<std::vector<KeyValue>> stored = base_.read_range(base_range);
  if (!stored.ok() || writes.empty()) return stored;

  std::vector<KeyValue> entries;
  auto next_stored = stored->begin();
  auto next_write = writes.begin();
  while (entries.size() < range.limit &&
         (next_stored != stored->end() || next_write != writes.end())) {
    const bool has_stored = next_stored != stored->end();
    if (next_write == writes.end() || (has_stored && next_stored->key < (*next_write)->first)) {
      entries.push_back(std::move(*next_stored++));
      continue;
    }
    const auto& [key, write] = **next_write++;
    if (has_stored && next_stored->key == key) ++next_stored;
    if (write.value) entries.push_back({key, *write.value, write.revision});
  }
  return entries;
}

void NamespaceOverlay::add_writes(WriteSet writes, Revision revision) {
  last_revision_ = revision;
  while (!writes.empty()) {
    auto node = writes.extract(writes.begin());
    const size_t key_size = node.key().size();
    Write& write = writes_[std::move(node.key())];
    const auto get_size = [&] { return key_size + (write.value ? write.value->size() : 0); };
    if (write.revision > taken_revision_) new_bytes_ -= get_size();
    write = {std::move(node.mapped()), revision};
    new_bytes_ += get_size();
  }
}

std::vector<KeyValue> NamespaceOverlay::take_new_changes() {
  const auto writes = select_writes([&](const std::string& /*key*/, const Write& write) {
    return write.revision > taken_revision_;
  });
  std::vector<KeyValue> changes;
  changes.reserve(writes.size() + 2);  // A cache adds the key of the frame, and removes one.
  for (const auto* entry : writes) {
    const auto& [key, write] = *entry;
    changes.push_back({key, write.value.value_or(""), write.value ? write.revision : 0});
  }
  taken_revision_ = last_revision_;
  new_bytes_ = 0;
  return changes;
}

void NamespaceOverlay::remove_writes_through(Revision revision) {
  absl::erase_if(writes_, [=](const auto& entry) { return entry.second.revision <= revision; });
  // Each round visits the whole table, which one large transaction may have grown.
  if (writes_.capacity() > kMaxSparseCapacity && writes_.size() < writes_.capacity() / 16) {
    writes_.rehash(0);
  }
}

}  // namespace ldfs
