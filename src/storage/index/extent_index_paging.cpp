// The methods of ExtentIndex that move pages between memory and disk.
#include "common/probe.h"
#include "storage/index/extent_index.h"

namespace ldfs::storage {

ExtentIndex::ExtentIndex(StoreContext& context, LossHandler on_loss)
    : context_(context), on_loss_(std::move(on_loss)) {
  tasks_.spawn(merge_buffered_updates());
}

Task<Status> ExtentIndex::load_pages(std::vector<KeyRange> key_ranges) {
  const uint64_t initial_error_count = load_error_count_;
  while (load_error_count_ == initial_error_count) {
    std::vector<PagePointer> pinned_pages;
    for (const KeyRange& keys : key_ranges) {
      visit_pages(keys, [&](const PagePointer& page, const KeyRange& /*page_keys*/) {
        if (pinned_pages.empty() || pinned_pages.back() != page) pinned_pages.push_back(page);
      });
    }
    bool is_loaded = true;
    for (const PagePointer& page : pinned_pages) {
      if (page->contents) continue;
      is_loaded = false;
      if (!page->is_loading && !page->is_removed) tasks_.spawn(load_page(page));
    }
    if (is_loaded) co_return OkStatus();
    for (const PagePointer& page : pinned_pages) {
      while (page->is_loading) co_await load_finished_.wait();
    }
  }
  co_return last_load_error_;
}

Task<Status> ExtentIndex::load_pages_within_budget(std::vector<KeyRange> key_ranges) {
  const Semaphore::Permit permit =
      co_await context_.page_cache.acquire_load_permit(key_ranges.size());
  co_return co_await load_pages(std::move(key_ranges));
}

Task<Status> ExtentIndex::verify_page(IndexKey key) {
  LDFS_CO_RETURN_IF_ERROR(co_await load_pages({make_key_range(key)}));
  const PagePointer page = find_page(key).first;
  if (!page || page->is_dirty() || page->min_flushed_bytes > context_.blobs.get_flushed_bytes()) {
    co_return OkStatus();
  }
  const auto stored =
      co_await context_.blobs.read_blob(page->descriptor.blob, BlobCheck::kAllCopies);
  if (stored.ok() && stored->has_damaged_copy && !page->is_removed) mark_dirty(page);
  co_return stored.status();
}

void ExtentIndex::write_dirty_pages(size_t max_count) {
  for (; max_count > 0 && !dirty_keys_.empty(); --max_count) {
    IndexPage& page = *pages_.at(*dirty_keys_.begin());
    dirty_keys_.erase(dirty_keys_.begin());
    page.descriptor.max_version = page.contents->compute_max_version();
    if (page.descriptor.max_version >= min_tracked_version_)
      written_keys_.insert(page.descriptor.first_key);
    page.descriptor.usage = compute_page_usage(*page.contents);
    page.descriptor.blob = context_.blobs.write_blob(page.contents->encode_page());
    page.min_flushed_bytes = context_.blobs.get_written_bytes();
  }
}

IndexSnapshot ExtentIndex::take_snapshot() {
  write_dirty_pages(dirty_keys_.size());
  IndexSnapshot snapshot{.directory = directory_.take_snapshot(pages_)};
  for (const IndexKey& key : addition_keys_)
    std::ranges::copy(pages_.at(key)->additions, std::back_inserter(snapshot.updates.entries));
  for (const IndexKey& key : buffered_keys_) {
    const IndexUpdates& updates = *pages_.at(key)->updates;
    std::ranges::copy(updates.entries, std::back_inserter(snapshot.updates.entries));
    std::ranges::copy(updates.tombstones, std::back_inserter(snapshot.updates.tombstones));
    snapshot.updates.deleted_inodes.insert_all(updates.deleted_inodes);
  }
  return snapshot;
}

Task<StatusOr<bool>> ExtentIndex::restore(IndexSnapshot snapshot) {
  auto directory = co_await directory_.restore(std::move(snapshot.directory));
  if (!directory.ok()) co_return directory.status();
  for (PageDescriptor& descriptor : directory->descriptors) {
    context_.blobs.retain_blob(descriptor.blob);
    live_bytes_ += descriptor.usage.live_bytes - descriptor.usage.count_encoded_bytes();
    damaged_bytes_ += descriptor.usage.damaged_bytes;
    descriptor.usage.visit_segments(
        [&](SegmentId id, uint64_t size) { context_.segments.add_live_bytes(id, size); });
    const IndexKey key = descriptor.first_key;
    pages_.emplace_hint(pages_.end(), key, std::make_shared<IndexPage>(std::move(descriptor)));
  }
  if (!pages_.empty() && !pages_.contains(IndexKey{})) add_page({}, {});

  for (const Tombstone& tombstone : snapshot.updates.tombstones) insert_tombstone(tombstone);
  insert_entries(snapshot.updates.entries);
  for (const auto& inodes : snapshot.updates.deleted_inodes.intervals)
    delete_inodes(inodes, SIZE_MAX);
  co_return directory->is_complete;
}

Task<Status> ExtentIndex::load_buffered_pages() {
  constexpr size_t kMaxConcurrentLoads = 8;
  std::vector<KeyRange> key_ranges;
  auto next = buffered_keys_.lower_bound(sweep_key_);
  for (; next != buffered_keys_.end() && key_ranges.size() < kMaxConcurrentLoads; ++next) {
    key_ranges.push_back(make_key_range(*next));
  }
  sweep_key_ = next == buffered_keys_.end() ? IndexKey{} : *next;
  return load_pages(std::move(key_ranges));
}

Task<> ExtentIndex::merge_buffered_updates() {
  while (true) {
    while (buffered_keys_.empty()) co_await updates_buffered_.wait();
    co_await context_.page_cache.wait_for_memory();
    const Status status = co_await load_buffered_pages();
    if (!status.ok()) co_await sleep_for(context_.clock, kResourceRetryDelay);
  }
}

Task<> ExtentIndex::load_page(PagePointer page) {
  page->is_loading = true;
  const auto stored =
      co_await context_.blobs.read_blob(page->descriptor.blob, BlobCheck::kFirstValidCopy);
  page->is_loading = false;
  load_finished_.notify_all();
  if (!stored.ok()) {
    ++load_error_count_;
    last_load_error_ = stored.status();
  } else if (!page->is_removed) {
    finish_loading(page, *stored);
  }
}

void ExtentIndex::finish_loading(const PagePointer& page, const BlobContents& stored) {
  const PageDescriptor& descriptor = page->descriptor;
  std::optional<PageContents> decoded = PageContents::decode_page(
      stored.bytes.value_or(Buffer()), find_page(descriptor.first_key).second);
  bool is_changed = stored.has_damaged_copy;
  if (!decoded || compute_page_usage(*decoded) != descriptor.usage) {
    release_usage(descriptor.usage);
    on_loss_(descriptor.max_version);
    decoded.emplace();
    is_changed = true;
  }
  page->contents = std::make_unique<PageContents>(*std::move(decoded));
  context_.page_cache.touch_page(page);

  if (const std::unique_ptr<IndexUpdates> updates = std::move(page->updates)) {
    context_.buffered_page_count -= buffered_keys_.erase(descriptor.first_key);
    context_.buffered_entry_count -= updates->entries.size();
    PageContents& contents = *page->contents;
    for (const Tombstone& tombstone : updates->tombstones) {
      is_changed |= contents.insert_tombstone(tombstone, descriptor.first_key, make_releaser());
    }
    is_changed |= contents.insert_entries(updates->entries, make_releaser());
    for (const auto& inodes : updates->deleted_inodes.intervals) {
      is_changed |= contents.delete_inodes(inodes, make_releaser());
    }
  }
  if (is_changed) rebalance_page(page);
}

}  // namespace ldfs::storage
