#include "storage/index/encoded_files.h"

#include "common/file_register.h"
#include "common/probe.h"
#include "storage/index/index_queries.h"

namespace ldfs::storage {
namespace {

// Loads the pages of `keys` that `is_relevant` accepts, one at a time, and passes each to `visit`
// until that returns false. `visit` may modify the index.
Task<Status> visit_loaded_pages(
    Clock& clock, ExtentIndex& index, KeyRange keys,
    absl::FunctionRef<bool(const IndexPage&)> is_relevant,
    absl::FunctionRef<bool(const PageContents&, const KeyRange&)> visit) {
  while (!keys.empty() && !index.empty()) {
    const auto [page, page_keys] = index.find_page(keys.begin);
    if (is_relevant(*page)) {
      if (!page->contents) {
        LDFS_CO_RETURN_IF_ERROR(
            co_await index.load_pages_within_budget({make_key_range(keys.begin)}));
        continue;
      }
      if (!visit(*page->contents, keys.intersect(page_keys))) break;
      co_await sleep_for(clock, 1us);  // Lets requests run.
    }
    keys.begin = page_keys.end;
  }
  co_return OkStatus();
}

bool accept_page(const IndexPage& /*page*/) { return true; }

bool may_have_payload(const IndexPage& page) {
  const PageUsage& usage = page.descriptor.usage;
  return page.is_dirty() || page.updates || !page.additions.empty() || usage.damaged_bytes != 0 ||
         usage.live_bytes != usage.count_encoded_bytes();
}

Task<Status> free_file_payload(Clock& clock, ExtentIndex& index, InodeId inode) {
  const StatusOr<FileSize> shadow_register =
      co_await load_file_size(index, make_register_inode(inode, FileRegister::kShadow), {});
  LDFS_CO_RETURN_IF_ERROR(shadow_register.status());
  co_return co_await visit_loaded_pages(
      clock, index, make_key_range(inode, {0, kMaxFileSize}), may_have_payload,
      [&](const PageContents& contents, const KeyRange& keys) {
        std::vector<IndexEntry> entries;
        for (const IndexEntry& entry : contents.find_entries(keys)) {
          if (entry.version < shadow_register->newest_tombstone && !entry.is_encoded())
            entries.push_back(make_encoded_entry(entry));
        }
        if (!entries.empty()) hit_probe<"storage.encoded_payload_freed">();
        index.insert_entries(entries);
        return true;
      });
}

}  // namespace

Task<Status> free_encoded_payloads(Clock& clock, ExtentIndex& index, bool includes_all_files) {
  absl::btree_set<InodeId> files = index.take_newly_encoded_files();
  if (includes_all_files) {
    LDFS_CO_RETURN_IF_ERROR(co_await visit_loaded_pages(
        clock, index, {{kFirstRegisterInode, 0}, kEndKey}, accept_page,
        [&](const PageContents& contents, const KeyRange& keys) {
          for (const auto& [key, version] : contents.find_tombstones(keys)) {
            if (is_shadow_register(key.inode)) files.insert(get_file_inode(key.inode));
          }
          return true;
        }));
  }
  for (const InodeId inode : files)
    LDFS_CO_RETURN_IF_ERROR(co_await free_file_payload(clock, index, inode));
  co_return OkStatus();
}

Task<StatusOr<bool>> has_extent_below(Clock& clock, ExtentIndex& index, InodeId inode,
                                      Version version) {
  bool is_found = false;
  LDFS_CO_RETURN_IF_ERROR(co_await visit_loaded_pages(
      clock, index, make_key_range(inode, {0, kMaxFileSize}), accept_page,
      [&](const PageContents& contents, const KeyRange& keys) {
        is_found = std::ranges::any_of(contents.find_entries(keys), [&](const IndexEntry& entry) {
          return entry.version < version;
        });
        return !is_found;
      }));
  co_return is_found;
}

}  // namespace ldfs::storage
