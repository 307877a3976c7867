#include "manager/recovery/namespace_repair.h"

#include "common/log.h"
#include "manager/deletion_log.h"
#include "namespace/directory_heights.h"
#include "namespace/entries.h"
#include "namespace/etcd_format.h"
#include "namespace/extended_attributes.h"
#include "namespace/file_encodings.h"
#include "namespace/inode_allocator.h"
#include "namespace/links.h"
#include "namespace/path_resolver.h"
#include "namespace/unlinked_files.h"
#include "namespace/usage/accounts.h"
#include "namespace/usage/usage_progress.h"

namespace ldfs {
namespace {

constexpr const char* kPlanKey = "recovery/plan";
constexpr const char* kLostChangesKey = "recovery/lost_changes";
constexpr uint32_t kPageSize = 1024;
constexpr size_t kRemovedPageCount = 32;  // In one transaction.

struct RepairPlan {
  InodeId boundary_inode = 0;
  uint64_t file_page_count = 0;
  std::vector<ServerId> omitted_servers;
};

Task<StatusOr<std::optional<RepairPlan>>> read_plan(KeyValueStore& store) {
  const auto result = co_await store.execute({.reads = {{kPlanKey}}});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  if (result->reads[0].empty()) co_return std::nullopt;
  co_return decode_stored_value<RepairPlan>(kPlanKey, result->reads[0][0].value);
}

// Holds a vector of StoredFiles.
std::string make_file_page_key(uint64_t index) {
  return fmt::format("recovery/files/{:016x}", index);
}

Status link_inode(NamespaceView& view, InodeId inode, InodeRecord record) {
  view.put_key(make_key(KeyKind::kInode, inode), encode_record(record));
  record.attributes.layout.inode = inode;
  return add_entry(view, record.first_link, record.attributes);
}

Status remove_file(NamespaceView& view, InodeRecord record) {
  const InodeId inode = record.attributes.layout.inode;
  view.remove_key(make_key(KeyKind::kUnlinkedFile, inode));
  LDFS_RETURN_IF_ERROR(remove_replacement_key(view, inode));
  StatusOr<std::vector<EntryName>> links = std::vector<EntryName>();
  if (record.attributes.extra_link_count != 0) links = list_extra_links(view, inode);
  LDFS_RETURN_IF_ERROR(links.status());
  if (record.first_link.parent != 0) links->push_back(record.first_link);
  for (const EntryName& link : *links) LDFS_RETURN_IF_ERROR(remove_link(view, link, record));
  LDFS_RETURN_IF_ERROR(remove_file_encoding(view, inode));
  return remove_inode_record(view, record);
}

Task<Status> repair_file_encodings(KeyValueStore& store, NamespaceStore& names) {
  const auto marker = co_await store.execute({.reads = {{kLostChangesKey}}});
  if (!marker.ok() || marker->reads[0].empty()) co_return marker.status();
  uint64_t clean_count = 0;
  for (InodeId last_inode = 0;;) {
    const auto files =
        co_await names.execute([&](NamespaceView& view) -> StatusOr<std::vector<EncodedFile>> {
          auto page = list_encoded_files(view, last_inode, kPageSize);
          LDFS_RETURN_IF_ERROR(page.status());
          for (const EncodedFile& file : *page) repair_file_encoding(view, file);
          return page;
        });
    LDFS_CO_RETURN_IF_ERROR(files.status());
    if (files->empty()) break;
    last_inode = files->back().layout.inode;
    for (const EncodedFile& file : *files) clean_count += file.encoding.is_clean ? 1 : 0;
  }
  if (clean_count != 0) {
    log_warning(
        "the recovered namespace lacks changes, so {} encoded files survive only one lost disk; "
        "run `ldfs encode` for them again",
        clean_count);
  }
  co_return (co_await store.execute({.removals = {kLostChangesKey}})).status();
}

// The result of one transaction.
struct RepairedPage {
  InodeSet live_inodes;
  std::string last_key;  // Empty after the last page of the scan.
  bool has_original_name = false;
  uint64_t found_count = 0;
  std::string found_directory;
};

class NamespaceRepairer {
 public:
  NamespaceRepairer(KeyValueStore& store, NamespaceStore& names, RepairPlan plan, Duration now)
      : store_(store), names_(names), plan_(std::move(plan)), now_(now), deletions_(store) {}

  Task<Status> run() {
    LDFS_CO_RETURN_IF_ERROR(co_await deletions_.read_deletions());
    LDFS_CO_RETURN_IF_ERROR(co_await names_.execute([this](NamespaceView& view) {
      discard_usage_progress(view);
      skip_encoding_generations(view, plan_.boundary_inode / kRecoveryInodeMargin);
      const StatusOr<InodeId> next_inode = read_next_inode(view);
      if (!next_inode.ok() || *next_inode > plan_.boundary_inode) return next_inode.status();
      return skip_inodes(view, plan_.boundary_inode + 1 - *next_inode);
    }));
    do {
      LDFS_CO_RETURN_IF_ERROR(co_await repair_page(
          [this](NamespaceView& view, RepairedPage& page) { return scan_inodes(view, page); }));
    } while (!total_.last_key.empty());
    for (uint64_t index = 0; index < plan_.file_page_count; ++index) {
      LDFS_CO_RETURN_IF_ERROR(co_await adopt_file_page(index));
    }
    if (total_.found_count != 0) {
      log_warning("the recovery has put {} files without a name into {}", total_.found_count,
                  total_.found_directory);
    }
    // A client may still hold a capability for an unknown inode, and must not write to a file
    // without a name. If all names are lost, it may also be one with data that predates the
    // servers' recovery journals.
    if (total_.has_original_name) {
      const InodeSet unknown_inodes =
          InodeSet{{{kRootInode + 1, plan_.boundary_inode}}}.subtract(total_.live_inodes);
      LDFS_CO_RETURN_IF_ERROR(co_await deletions_.add_intervals(unknown_inodes));
    }
    co_return co_await remove_plan();
  }

 private:
  Task<Status> repair_page(absl::FunctionRef<Status(NamespaceView&, RepairedPage&)> repair) {
    RepairedPage page;
    LDFS_CO_RETURN_IF_ERROR(co_await names_.execute([&](NamespaceView& view) {
      page = {};
      Status status = repair(view, page);
      if (status.ok()) status = charge_written_inodes(view);
      if (!status.ok()) view.discard_writes();
      return status;
    }));
    total_.live_inodes.insert_all(page.live_inodes);
    total_.last_key = std::move(page.last_key);
    total_.has_original_name |= page.has_original_name;
    total_.found_count += page.found_count;
    if (page.found_count != 0) total_.found_directory = std::move(page.found_directory);
    co_return OkStatus();
  }

  Status scan_inodes(NamespaceView& view, RepairedPage& page) const {
    const auto pairs =
        view.read_range(make_kind_range(KeyKind::kInode, kPageSize, total_.last_key));
    LDFS_RETURN_IF_ERROR(pairs.status());
    if (pairs->size() == kPageSize) page.last_key = pairs->back().key;
    for (const KeyValue& pair : *pairs) {
      StatusOr<InodeRecord> record = decode_record<InodeRecord>(pair.key, pair.value);
      LDFS_RETURN_IF_ERROR(record.status());
      LDFS_RETURN_IF_ERROR(
          repair_inode(view, parse_key_number(pair.key), *std::move(record), page));
    }
    return OkStatus();
  }

  Status repair_inode(NamespaceView& view, InodeId inode, InodeRecord record,
                      RepairedPage& page) const {
    const EntryName& link = record.first_link;
    // A directory or symbolic link has no data, so it returns even if it was deleted.
    if (record.attributes.is_regular_file() && deletions_.get_inodes().contains_value(inode)) {
      return remove_file(view, std::move(record));
    }
    page.live_inodes.insert({inode, inode + 1});
    page.has_original_name |= std::max(inode, link.parent) < plan_.boundary_inode;
    if (link.parent <= kRootInode) return OkStatus();
    // Frames can follow a copy of an earlier release that lacks its last changes.
    const StatusOr<VersionedValue> parent = view.read_key(make_key(KeyKind::kInode, link.parent));
    if (!parent.ok() || parent->revision != 0) return parent.status();
    LDFS_RETURN_IF_ERROR(remove_entry(view, link, record.attributes));
    return adopt_inode(view, inode, std::move(record), page);
  }

  Task<Status> adopt_file_page(uint64_t index) {
    const std::string key = make_file_page_key(index);
    const auto result = co_await store_.execute({.reads = {{key}}});
    LDFS_CO_RETURN_IF_ERROR(result.status());
    if (result->reads[0].empty()) co_return OkStatus();  // An interrupted repair has applied it.
    const auto files = decode_stored_value<std::vector<StoredFile>>(key, result->reads[0][0].value);
    LDFS_CO_RETURN_IF_ERROR(files.status());
    co_return co_await repair_page([&](NamespaceView& view, RepairedPage& page) {
      for (const StoredFile& file : *files) LDFS_RETURN_IF_ERROR(adopt_file(view, file, page));
      return OkStatus();
    });
  }

  Status adopt_file(NamespaceView& view, const StoredFile& file, RepairedPage& page) const {
    const InodeId inode = file.layout.inode;
    if (total_.live_inodes.contains_value(inode) || deletions_.get_inodes().contains_value(inode)) {
      return OkStatus();
    }
    const auto deletion = view.read_key(make_key(KeyKind::kDeletionRecord, inode));
    if (!deletion.ok() || deletion->revision != 0) return deletion.status();
    page.live_inodes.insert({inode, inode + 1});
    const Duration time = file.change_time;
    return adopt_inode(view, inode,
                       {{convert_layout(file.layout), S_IFREG | S_IRUSR | S_IWUSR, file.uid,
                         file.gid, time, time, time}},
                       page);
  }

  Status adopt_inode(NamespaceView& view, InodeId inode, InodeRecord record,
                     RepairedPage& page) const {
    const StatusOr<InodeId> directory = prepare_found_directory(view, page);
    LDFS_RETURN_IF_ERROR(directory.status());
    for (record.first_link = {*directory, fmt::format("{}", inode)};;
         record.first_link.name += '_') {
      const StatusOr<VersionedValue> entry = view.read_key(make_entry_key(record.first_link));
      LDFS_RETURN_IF_ERROR(entry.status());
      if (entry->revision == 0) break;
    }
    LDFS_RETURN_IF_ERROR(link_inode(view, inode, record));
    ++page.found_count;
    if (!record.attributes.is_directory()) return OkStatus();
    const StatusOr<size_t> height = read_height(view, inode);
    LDFS_RETURN_IF_ERROR(height.status());
    return update_heights(view, *directory, std::nullopt, *height);
  }

  // The owner of the directory could remove all of its entries, so only one of uid 0 is reused.
  StatusOr<InodeId> prepare_found_directory(NamespaceView& view, RepairedPage& page) const {
    for (int suffix = 0;; ++suffix) {
      const EntryName name{kRootInode,
                           suffix == 0 ? "lost+found" : fmt::format("lost+found.{}", suffix)};
      page.found_directory = "/" + name.name;
      const auto entry = read_record<EntryRecord>(view, make_entry_key(name));
      LDFS_RETURN_IF_ERROR(entry.status());
      if (!entry->exists()) {
        StatusOr<InodeId> inode = allocate_inode(view);
        LDFS_RETURN_IF_ERROR(inode.status());
        LDFS_RETURN_IF_ERROR(
            link_inode(view, *inode, {{{}, kInitialRootMode, 0, 0, now_, now_, now_}, name}));
        return inode;
      }
      const InodeId inode = entry->value.inode;
      const auto record = read_record<InodeRecord>(view, make_key(KeyKind::kInode, inode));
      LDFS_RETURN_IF_ERROR(record.status());
      const Attributes& attributes = record->value.attributes;
      if (attributes.is_directory() && attributes.uid == 0) return inode;
    }
  }

  Task<Status> remove_plan() {
    for (uint64_t index = 0; index < plan_.file_page_count;) {
      Transaction removal;
      while (index < plan_.file_page_count && removal.removals.size() < kRemovedPageCount) {
        removal.removals.push_back(make_file_page_key(index++));
      }
      LDFS_CO_RETURN_IF_ERROR((co_await store_.execute(std::move(removal))).status());
    }
    co_return (co_await store_.execute({.removals = {kPlanKey}})).status();
  }

  KeyValueStore& store_;
  NamespaceStore& names_;
  RepairPlan plan_;
  Duration now_;
  DeletionLog deletions_;
  RepairedPage total_;
};

}  // namespace

std::vector<Transaction::Put> encode_namespace_repair(const RecoveryState& journals,
                                                      InodeId boundary_inode,
                                                      std::vector<ServerId> omitted_servers) {
  std::vector<Transaction::Put> puts;
  // The data of the root's inode is the ExpiryMarker.
  for (auto next = journals.files.upper_bound(kRootInode); next != journals.files.end();) {
    std::vector<StoredFile> files;
    for (; next != journals.files.end() && files.size() < kPageSize; ++next) {
      files.push_back(next->second);
    }
    puts.push_back({make_file_page_key(puts.size()), encode_stored_value(files)});
  }
  puts.push_back({kPlanKey, encode_stored_value(RepairPlan{boundary_inode, puts.size(),
                                                           std::move(omitted_servers)})});
  return puts;
}

Task<StatusOr<std::vector<ServerId>>> read_omitted_servers(KeyValueStore& store) {
  const auto plan = co_await read_plan(store);
  LDFS_CO_RETURN_IF_ERROR(plan.status());
  co_return plan->value_or(RepairPlan{}).omitted_servers;
}

Task<StatusOr<bool>> has_pending_repair(KeyValueStore& store) {
  const auto plan = co_await read_plan(store);
  LDFS_CO_RETURN_IF_ERROR(plan.status());
  co_return plan->has_value();
}

Task<Status> record_lost_changes(KeyValueStore& store) {
  co_return (co_await store.execute({.puts = {{kLostChangesKey, ""}}})).status();
}

Task<Status> repair_namespace(Clock& clock, KeyValueStore& store, NamespaceStore& names) {
  LDFS_CO_RETURN_IF_ERROR(co_await repair_file_encodings(store, names));
  const auto plan = co_await read_plan(store);
  if (!plan.ok() || !plan->has_value()) co_return plan.status();
  NamespaceRepairer repairer(store, names, plan->value(), clock.get_wall_time().time_since_epoch());
  co_return co_await repairer.run();
}

}  // namespace ldfs
