#include "manager/recovery/namespace_rebuilder.h"

#include <charconv>

#include "lease/lease_store.h"
#include "manager/deletion_log.h"
#include "namespace/directory_heights.h"
#include "namespace/path_resolver.h"
#include "namespace/unlinked_files.h"

namespace ldfs {
namespace {

// Exceeds the inode numbers that the managers can have allocated without a trace on any server.
constexpr InodeId kInodeMargin = InodeId{1} << 28;

struct Entry {
  EntryName name;
  StoredAttributes attributes;
};

EntryName parse_entry_key(std::string_view key) {
  key.remove_prefix(kEntryKeyPrefix.size());
  EntryName name{.name = std::string(key.substr(key.find('/') + 1))};
  std::from_chars(key.data(), key.data() + key.size(), name.parent, 16);
  return name;
}

class NamespaceRebuilder {
 public:
  NamespaceRebuilder(const RecoveryState& journals, Duration now)
      : journals_(journals),
        now_(now),
        deleted_inodes_(journals.deleted_inodes),
        revoked_credential_ids_(journals.revoked_credential_ids) {}

  // Frees each value as it is converted, which halves the peak memory.
  Status load_copy(CopiedValues values) {
    has_copy_ = true;
    while (!values.empty()) {
      const auto node = values.extract(values.begin());
      if (const auto& value = node.mapped().value)
        LDFS_RETURN_IF_ERROR(load_key(node.key(), *value));
    }
    return OkStatus();
  }

  RebuiltNamespace build_contents() && {
    for (const auto& [inode, file] : journals_.files) {
      // The data of the root's inode is the ExpiryMarker.
      if (inode == kRootInode || deleted_inodes_.contains_value(inode)) continue;
      const Duration time = file.change_time;
      entries_.try_emplace(inode, Entry{.attributes = {file.layout, S_IFREG | S_IRUSR | S_IWUSR,
                                                       file.uid, file.gid, time, time, time}});
    }
    if (!entries_.empty()) next_inode_ = std::max(next_inode_, entries_.rbegin()->first);
    if (!deleted_inodes_.empty()) {
      next_inode_ = std::max(next_inode_, deleted_inodes_.intervals.back().end);
    }
    next_inode_ += kInodeMargin;
    result_.boundary_inode = next_inode_++;
    delete_unknown_inodes();
    adopt_orphans();
    write_keys();
    result_.contents.push_back(make_placeholder_lease(longest_lease_.duration));
    return std::move(result_);
  }

 private:
  Status load_key(const std::string& key, const std::string& value) {
    if (key == kInodeCounterKey) {
      const StatusOr<InodeId> counter = decode_stored_value<InodeId>(key, value);
      LDFS_RETURN_IF_ERROR(counter.status());
      next_inode_ = *counter;
    } else if (key.starts_with(kEntryKeyPrefix)) {
      const auto attributes = decode_stored_value<StoredAttributes>(key, value);
      LDFS_RETURN_IF_ERROR(attributes.status());
      // A directory or link has no data, so it returns even if it was deleted after the copy.
      if (!S_ISREG(attributes->mode) || !deleted_inodes_.contains_value(attributes->layout.inode)) {
        entries_[attributes->layout.inode] = {parse_entry_key(key), *attributes};
      }
    } else if (key == kRevokedCredentialsKey) {
      const auto ids = decode_stored_value<std::vector<uint64_t>>(key, value);
      LDFS_RETURN_IF_ERROR(ids.status());
      revoked_credential_ids_.insert(ids->begin(), ids->end());
    } else if (key == kLongestLeaseKey) {
      const auto longest_lease = decode_stored_value<LongestLease>(key, value);
      LDFS_RETURN_IF_ERROR(longest_lease.status());
      longest_lease_ = *longest_lease;
      result_.contents.push_back({key, value});
    } else if (key.starts_with(kTimesKeyPrefix) || key.starts_with(kSessionKeyPrefix) ||
               key.starts_with(kRemovedLogsKeyPrefix)) {
      result_.contents.push_back({key, value});
    }
    return OkStatus();
  }

  // A client may still hold a capability for such an inode, and must not write to a file without a
  // name. Without a copy, an unknown inode may also be one with data that predates the journals.
  void delete_unknown_inodes() {
    InodeSet live_inodes;
    for (const auto& [inode, entry] : entries_) live_inodes.insert({inode, inode + 1});
    const InodeId first_inode = has_copy_ ? kRootInode + 1 : result_.boundary_inode;
    deleted_inodes_.insert_all(InodeSet{{{first_inode, next_inode_}}}.subtract(live_inodes));
  }

  void adopt_orphans() {
    std::vector<InodeId> orphans;
    for (const auto& [inode, entry] : entries_) {
      // The leader deletes an unlinked file unless a client reports it as open in the grace period.
      if (inode == kRootInode || is_unlinked_name(entry.name)) continue;
      if (entry.name.parent == kRootInode || entries_.contains(entry.name.parent)) {
        ++result_.named_count;
      } else {
        orphans.push_back(inode);
      }
    }
    if (orphans.empty()) return;
    result_.found_count = orphans.size();
    const InodeId directory = prepare_found_directory();
    const std::map<std::string, InodeId> children = list_children(directory);
    for (const InodeId inode : orphans) {
      EntryName& name = entries_.at(inode).name;
      name = {directory, fmt::format("{}", inode)};
      while (children.contains(name.name)) name.name += '_';
    }
  }

  // The owner of the directory could remove all of its entries, so only one of uid 0 is reused.
  InodeId prepare_found_directory() {
    std::map<std::string, InodeId> children = list_children(kRootInode);
    for (int suffix = 0;; ++suffix) {
      const EntryName name{kRootInode,
                           suffix == 0 ? "lost+found" : fmt::format("lost+found.{}", suffix)};
      const auto [position, is_new] = children.try_emplace(name.name, next_inode_);
      Entry& entry = entries_[position->second];
      if (is_new) entry = {name, {{next_inode_++}, kInitialRootMode, 0, 0, now_, now_, now_}};
      result_.found_directory = "/" + name.name;
      if (S_ISDIR(entry.attributes.mode) && entry.attributes.uid == 0) return position->second;
    }
  }

  std::map<std::string, InodeId> list_children(InodeId directory) const {
    std::map<std::string, InodeId> children;
    for (const auto& [inode, entry] : entries_) {
      if (entry.name.parent == directory) children[entry.name.name] = inode;
    }
    return children;
  }

  void write_keys() {
    std::vector<Transaction::Put>& contents = result_.contents;
    std::map<InodeId, InodeId> directory_parents;
    while (!entries_.empty()) {
      const auto node = entries_.extract(entries_.begin());
      const auto& [name, attributes] = node.mapped();
      contents.push_back({make_entry_key(name), encode_stored_value(attributes)});
      if (node.key() == kRootInode) continue;
      contents.push_back({make_name_key(node.key()), encode_stored_value(name)});
      if (S_ISDIR(attributes.mode)) directory_parents[node.key()] = name.parent;
    }
    std::ranges::move(encode_heights(directory_parents), std::back_inserter(contents));
    contents.push_back({std::string(kInodeCounterKey), encode_stored_value(next_inode_)});
    std::ranges::move(encode_deleted_inodes(deleted_inodes_), std::back_inserter(contents));
    const std::vector ids(revoked_credential_ids_.begin(), revoked_credential_ids_.end());
    contents.push_back({std::string(kRevokedCredentialsKey), encode_stored_value(ids)});
  }

  const RecoveryState& journals_;
  bool has_copy_ = false;
  Duration now_;
  LongestLease longest_lease_;
  InodeSet deleted_inodes_;
  std::set<uint64_t> revoked_credential_ids_;
  absl::btree_map<InodeId, Entry> entries_;
  InodeId next_inode_ = kRootInode + 1;
  RebuiltNamespace result_;
};

}  // namespace

StatusOr<RebuiltNamespace> rebuild_namespace(std::optional<CopiedValues> values,
                                             const RecoveryState& journals, Duration now) {
  NamespaceRebuilder rebuilder(journals, now);
  if (values) LDFS_RETURN_IF_ERROR(rebuilder.load_copy(*std::move(values)));
  return std::move(rebuilder).build_contents();
}

}  // namespace ldfs
