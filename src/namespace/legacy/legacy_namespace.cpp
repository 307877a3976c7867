#include "namespace/legacy/legacy_namespace.h"

#include <absl/strings/numbers.h>

#include <map>

#include "common/log.h"
#include "namespace/directory_heights.h"
#include "namespace/entries.h"
#include "namespace/legacy/legacy_format.h"
#include "namespace/records.h"
#include "namespace/unlinked_files.h"
#include "runtime/range_cursor.h"

namespace ldfs {
namespace {

constexpr size_t kKeyNumberDigits = 16;
constexpr std::string_view kRootEntryKey = "namespace/entry/0000000000000000//";

struct KeyFamily {
  std::string_view prefix;
  uint32_t page_size = 512;
};

// The values of the families with small pages have up to 512 KiB.
constexpr std::array kRemovedFamilies{KeyFamily{"namespace/changes/", 16},
                                      KeyFamily{legacy::kSessionKeyPrefix, 64},
                                      KeyFamily{legacy::kRemovedLogsKeyPrefix, 64},
                                      KeyFamily{legacy::kEntryKeyPrefix},
                                      KeyFamily{legacy::kTimesKeyPrefix},
                                      KeyFamily{"namespace/name/"},
                                      KeyFamily{"namespace/heights/"},
                                      KeyFamily{"namespace/inode_block/"},
                                      KeyFamily{"namespace/skipped_inodes"},
                                      KeyFamily{"namespace/copy_guard"}};

StatusOr<InodeId> parse_key_inode(const std::string& key, std::string_view prefix) {
  InodeId inode = 0;
  if (absl::SimpleHexAtoi(key.substr(prefix.size(), kKeyNumberDigits), &inode)) return inode;
  return make_error(EIO, "etcd key {:?} has no inode number", key);
}

StatusOr<legacy::StoredAttributes> decode_attributes(const KeyValue& pair) {
  std::string value = pair.value;
  if (value.starts_with(legacy::kTimedEntryVersion)) {
    value.front() = kEtcdValueVersion;
  } else {
    value += encode(Duration{});
  }
  return decode_stored_value<legacy::StoredAttributes>(pair.key, value);
}

class LegacyConverter {
 public:
  Status convert_key(const KeyValue& pair) {
    if (pair.key.starts_with(legacy::kEntryKeyPrefix)) return convert_entry(pair);
    if (pair.key.starts_with(legacy::kTimesKeyPrefix)) {
      return convert_directory_key<DirectoryTimes>(pair, legacy::kTimesKeyPrefix, KeyKind::kTimes);
    }
    if (pair.key.starts_with(legacy::kRemovedLogsKeyPrefix)) {
      return convert_directory_key<NumberList>(pair, legacy::kRemovedLogsKeyPrefix,
                                               KeyKind::kRemovedLogs);
    }
    const StatusOr<InodeId> counter = decode_stored_value<InodeId>(pair.key, pair.value);
    if (counter.ok()) counters_.next_inode = std::max(counters_.next_inode, *counter);
    return counter.status();
  }

  // Call it after the last key.
  void add_derived_keys() {
    for (Transaction::Put& put : encode_heights(directory_parents_)) add_change(std::move(put));
    if (counters_.next_inode == 0) return;
    add_change({std::string(kCountersKey), encode_record(counters_)});
  }

  std::vector<KeyValue> take_changes() { return std::exchange(changes_, {}); }
  uint64_t get_entry_count() const { return counters_.entry_count; }

 private:
  void add_change(Transaction::Put put) {
    changes_.push_back({std::move(put.key), std::move(put.value), kInitialNamespaceRevision});
  }

  Status convert_entry(const KeyValue& pair) {
    const StatusOr<InodeId> parent = parse_key_inode(pair.key, legacy::kEntryKeyPrefix);
    LDFS_RETURN_IF_ERROR(parent.status());
    const StatusOr<legacy::StoredAttributes> stored = decode_attributes(pair);
    LDFS_RETURN_IF_ERROR(stored.status());
    const size_t name_offset = legacy::kEntryKeyPrefix.size() + kKeyNumberDigits + 1;
    const InodeId inode = stored->layout.inode;
    InodeRecord record{{.layout = convert_layout(stored->layout),
                        .mode = stored->mode & ~legacy::kPendingRemovalFlag,
                        .uid = stored->uid,
                        .gid = stored->gid,
                        .access_time = stored->access_time,
                        .modification_time = stored->modification_time,
                        .change_time = stored->change_time,
                        .link_target = stored->link_target,
                        .modification_update_time = stored->modification_update_time},
                       {*parent, pair.key.substr(std::min(name_offset, pair.key.size()))}};
    if (*parent != 0) {
      add_change({make_entry_key(record.first_link),
                  encode_record(EntryRecord{inode, stored->mode & S_IFMT})});
      ++counters_.entry_count;
      counters_.byte_count += compute_entry_size(record.first_link, record.attributes);
      if (S_ISDIR(stored->mode)) directory_parents_[inode] = *parent;
    } else if (inode != kRootInode) {
      record.first_link = {};
      add_change(encode_unlinked_file({inode, stored->access_time}));
    }
    add_change({make_key(KeyKind::kInode, inode), encode_record(record)});
    counters_.next_inode = std::max(counters_.next_inode, inode + 1);
    return OkStatus();
  }

  template <typename Record>
  Status convert_directory_key(const KeyValue& pair, std::string_view prefix, KeyKind kind) {
    const StatusOr<InodeId> directory = parse_key_inode(pair.key, prefix);
    LDFS_RETURN_IF_ERROR(directory.status());
    const StatusOr<Record> record = decode_stored_value<Record>(pair.key, pair.value);
    if (record.ok()) add_change({make_key(kind, *directory), encode_record(*record)});
    return record.status();
  }

  std::vector<KeyValue> changes_;
  std::map<InodeId, InodeId> directory_parents_;
  NamespaceCounters counters_;
};

}  // namespace

// A namespace with any entry has one of these keys, and the removal takes them last.
Task<StatusOr<bool>> has_legacy_namespace(KeyValueStore& store) {
  const auto result = co_await store.execute(
      {.reads = {{std::string(legacy::kInodeCounterKey)}, {std::string(kRootEntryKey)}}});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  co_return !result->reads[0].empty() || !result->reads[1].empty();
}

Task<Status> import_legacy_namespace(KeyValueStore& store, NamespaceCache& cache) {
  LegacyConverter converter;
  bool is_cleared = false;
  for (const std::string_view prefix : legacy::kConvertedKeyPrefixes) {
    const uint32_t page_size = prefix == legacy::kRemovedLogsKeyPrefix ? 64 : 2048;
    for (RangeCursor cursor(prefix, page_size); !cursor.is_finished();) {
      const auto page = co_await store.execute(
          {.comparisons = {{std::string(legacy::kMigratedKey), 0}}, .reads = {cursor.get_read()}});
      LDFS_CO_RETURN_IF_ERROR(page.status());
      if (!page->succeeded) co_return make_error(ESTALE, "the namespace has left etcd");
      if (!std::exchange(is_cleared, true)) LDFS_CO_RETURN_IF_ERROR(cache.clear_contents());
      cursor.advance(page->reads[0]);
      for (const KeyValue& pair : page->reads[0]) {
        LDFS_CO_RETURN_IF_ERROR(converter.convert_key(pair));
      }
      LDFS_CO_RETURN_IF_ERROR(cache.apply_changes(converter.take_changes(), std::nullopt));
    }
  }
  converter.add_derived_keys();
  LDFS_CO_RETURN_IF_ERROR(cache.apply_changes(converter.take_changes(), NamespacePosition{}));
  if (converter.get_entry_count() != 0) {
    log_info("converted {} entries of the namespace in etcd", converter.get_entry_count());
  }
  co_return co_await cache.sync();
}

Task<Status> remove_legacy_namespace(KeyValueStore& store) {
  LDFS_CO_RETURN_IF_ERROR(
      (co_await store.execute({.puts = {{std::string(legacy::kMigratedKey), ""}}})).status());
  for (const auto& [prefix, page_size] : kRemovedFamilies) {
    for (RangeCursor cursor(prefix, page_size); !cursor.is_finished();) {
      const auto page = co_await store.execute({.reads = {cursor.get_read()}});
      LDFS_CO_RETURN_IF_ERROR(page.status());
      cursor.advance(page->reads[0]);
      Transaction removal;
      for (const KeyValue& pair : page->reads[0]) {
        if (pair.key != kRootEntryKey) removal.removals.push_back(pair.key);
      }
      if (removal.removals.empty()) continue;
      LDFS_CO_RETURN_IF_ERROR((co_await store.execute(std::move(removal))).status());
    }
  }
  co_return (co_await store.execute(
                 {.removals = {std::string(legacy::kInodeCounterKey), std::string(kRootEntryKey)}}))
      .status();
}

}  // namespace ldfs
