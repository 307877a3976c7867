// The mutations of ExtentIndex. Loading and writing of pages is in extent_index_paging.cpp.
#include "storage/index/extent_index.h"

#include <absl/container/inlined_vector.h>

#include "common/file_register.h"
#include "common/probe.h"

namespace ldfs::storage {

void ExtentIndex::insert_entries(std::span<const IndexEntry> entries) {
  while (!entries.empty()) {
    const IndexEntry& first = entries.front();
    if (context_.deleted_inodes.contains_value(first.inode)) {
      entries = entries.subspan(1);
      continue;
    }
    if (pages_.empty()) add_page({}, {});
    const auto [page, page_keys] = find_page(first.get_keys().begin);
    const KeyRange run_keys = page_keys.intersect(make_key_range(first.inode, {0, kMaxFileSize}));
    size_t count = 0;
    while (count < entries.size() && run_keys.contains(entries[count].get_keys())) ++count;
    if (count == 0) {
      modify_pages(first.get_keys(), [&](IndexPage& each_page, const KeyRange& keys) {
        return insert_into_page(each_page, {{first.clip(keys)}});
      });
    } else if (insert_into_page(*page, entries.first(count))) {
      rebalance_page(page);
    }
    entries = entries.subspan(std::max<size_t>(count, 1));
  }
}

bool ExtentIndex::insert_into_page(IndexPage& page, std::span<const IndexEntry> entries) {
  retain_entries(entries);
  Version& max_version = page.descriptor.max_version;
  for (const IndexEntry& entry : entries) max_version = std::max(max_version, entry.version);
  if (page.contents && page.contents->try_add_entries(entries))
    return !try_record_additions(page, entries);
  if (page.contents) return page.contents->insert_entries(entries, make_releaser());
  std::ranges::copy(entries, std::back_inserter(get_updates(page).entries));
  context_.buffered_entry_count += entries.size();
  return false;
}

bool ExtentIndex::try_record_additions(IndexPage& page, std::span<const IndexEntry> entries) {
  // Each snapshot repeats the additions, so more of them cost more than they save.
  constexpr size_t kItemsPerAddition = 16;
  const size_t item_count = page.contents->get_item_count();
  if (page.is_dirty() || item_count >= context_.options.max_page_extents ||
      page.additions.size() + entries.size() > (item_count / kItemsPerAddition) + 1 ||
      context_.index_addition_count + entries.size() > context_.limits.max_index_additions) {
    return false;
  }
  hit_probe<"storage.page_extended_in_snapshot">();
  if (page.additions.empty()) addition_keys_.insert(page.descriptor.first_key);
  page.additions.insert(page.additions.end(), entries.begin(), entries.end());
  page.addition_generation = context_.schedule.get_next_generation();
  context_.index_addition_count += entries.size();
  context_.schedule.mark_dirty();
  context_.page_cache.touch_page(pages_.at(page.descriptor.first_key));
  return true;
}

void ExtentIndex::clear_additions(IndexPage& page) {
  if (page.additions.empty()) return;
  context_.index_addition_count -= std::exchange(page.additions, {}).size();
  addition_keys_.erase(page.descriptor.first_key);
}

void ExtentIndex::retire_additions(uint64_t min_generation) {
  for (const IndexKey& key : std::vector(addition_keys_.begin(), addition_keys_.end())) {
    if (const PagePointer& page = pages_.at(key); page->addition_generation < min_generation)
      mark_dirty(page);
  }
}

void ExtentIndex::insert_tombstone(const Tombstone& tombstone) {
  if (context_.deleted_inodes.contains_value(get_file_inode(tombstone.key.inode))) return;
  if (is_shadow_register(tombstone.key.inode))
    newly_encoded_files_.insert(get_file_inode(tombstone.key.inode));
  if (pages_.empty()) add_page({}, {});
  modify_pages(tombstone.get_keys(), [&](IndexPage& page, const KeyRange& keys) {
    PageDescriptor& descriptor = page.descriptor;
    if (tombstone.key < descriptor.first_key && keys.end <= tombstone.get_keys().end &&
        descriptor.max_version < tombstone.version) {
      remove_page(page);  // The preceding page has the tombstone already.
      return false;
    }
    descriptor.max_version = std::max(descriptor.max_version, tombstone.version);
    if (page.contents) {
      return page.contents->insert_tombstone(tombstone, descriptor.first_key, make_releaser());
    }
    get_updates(page).tombstones.push_back(tombstone);
    return false;
  });
}

size_t ExtentIndex::delete_inodes(Interval<InodeId> inodes, size_t max_page_count) {
  const KeyRange deleted_keys{{inodes.begin, 0}, {inodes.end, 0}};
  size_t page_count = 0;
  for (auto next = pages_.upper_bound(deleted_keys.begin);
       next != pages_.end() && get_page_keys(next).end <= deleted_keys.end;
       next = pages_.upper_bound(deleted_keys.begin)) {
    remove_page(*PagePointer(next->second));
    if (++page_count == max_page_count) return page_count;
  }
  modify_pages(deleted_keys, [&](IndexPage& page, const KeyRange& /*keys*/) {
    if (page.contents) return page.contents->delete_inodes(inodes, make_releaser());
    get_updates(page).deleted_inodes.insert(inodes);
    return false;
  });
  return page_count;
}

void ExtentIndex::clear() {
  modify_pages({{}, kEndKey}, [&](IndexPage& page, const KeyRange& /*keys*/) {
    remove_page(page);
    return false;
  });
}

void ExtentIndex::replace_entry(const Chunk& old_chunk, const IndexEntry& replacement) {
  modify_pages(replacement.get_keys(), [&](IndexPage& page, const KeyRange& keys) {
    absl::InlinedVector<IndexEntry, 1> parts;
    for (const IndexEntry& entry :
         page.contents->find_entries(replacement.get_keys().intersect(keys))) {
      if (entry.chunk == old_chunk) parts.push_back(replacement.clip(entry.get_keys()));
    }
    if (parts.empty()) return false;
    retain_entries(parts);
    page.contents->overwrite_ranges(parts, make_releaser());
    return true;
  });
}

void ExtentIndex::visit_pages(const KeyRange& keys, PageVisitor visit) {
  if (pages_.empty() || keys.empty()) return;
  for (auto next = std::prev(pages_.upper_bound(keys.begin));
       next != pages_.end() && next->first < keys.end; ++next) {
    if (next->second->contents) context_.page_cache.touch_page(next->second);
    visit(next->second, get_page_keys(next));
  }
}

std::pair<PagePointer, KeyRange> ExtentIndex::find_page(IndexKey key) const {
  if (pages_.empty()) return {nullptr, {{}, kEndKey}};
  const auto position = std::prev(pages_.upper_bound(key));
  return {position->second, get_page_keys(position)};
}

std::pair<PagePointer, KeyRange> ExtentIndex::use_page(IndexKey key) {
  std::pair<PagePointer, KeyRange> result = find_page(key);
  if (result.first->contents) context_.page_cache.touch_page(result.first);
  return result;
}

void ExtentIndex::mark_dirty(const PagePointer& page) {
  context_.page_cache.touch_page(page);
  if (!dirty_keys_.insert(page->descriptor.first_key).second) return;
  clear_additions(*page);
  context_.blobs.release_blob(page->descriptor.blob);
  directory_.invalidate_block(page->descriptor.first_key);
}

KeyRange ExtentIndex::get_page_keys(PageMap::const_iterator position) const {
  const auto next = std::next(position);
  return {position->first, next == pages_.end() ? kEndKey : next->first};
}

void ExtentIndex::retain_entries(std::span<const IndexEntry> entries) {
  for (auto next = entries.begin(); next != entries.end();) {
    const SegmentId segment = next->chunk.segment;
    uint64_t size = 0;
    for (; next != entries.end() && next->chunk.segment == segment; ++next) {
      if (!next->is_encoded())
        (next->is_damaged ? damaged_bytes_ : live_bytes_) += next->range.size();
      size += next->range.size();
    }
    context_.segments.add_live_bytes(segment, size);
  }
}

void ExtentIndex::release_entry(const IndexEntry& entry) {
  if (entry.is_encoded()) return;
  (entry.is_damaged ? damaged_bytes_ : live_bytes_) -= entry.range.size();
  context_.segments.remove_live_bytes(entry.chunk.segment, entry.range.size());
}

void ExtentIndex::release_usage(const PageUsage& usage) {
  live_bytes_ -= usage.live_bytes - usage.count_encoded_bytes();
  damaged_bytes_ -= usage.damaged_bytes;
  usage.visit_segments(
      [&](SegmentId id, uint64_t size) { context_.segments.remove_live_bytes(id, size); });
}

void ExtentIndex::modify_pages(
    const KeyRange& keys, absl::FunctionRef<bool(IndexPage& page, const KeyRange& keys)> modify) {
  for (IndexKey key = keys.begin; key < keys.end && !pages_.empty();) {
    const auto [page, page_keys] = find_page(key);
    if (modify(*page, {key, page_keys.end})) rebalance_page(page);
    key = page_keys.end;
  }
}

IndexUpdates& ExtentIndex::get_updates(IndexPage& page) {
  context_.schedule.mark_dirty();
  if (!page.updates) {
    hit_probe<"storage.update_buffered">();
    page.updates = std::make_unique<IndexUpdates>();
    buffered_keys_.insert(page.descriptor.first_key);
    ++context_.buffered_page_count;
    updates_buffered_.notify_all();
  }
  return *page.updates;
}

PagePointer ExtentIndex::add_page(IndexKey first_key, PageContents contents) {
  auto page = std::make_shared<IndexPage>();
  page->descriptor = {.first_key = first_key, .max_version = contents.compute_max_version()};
  page->contents = std::make_unique<PageContents>(std::move(contents));
  const bool is_inserted = pages_.emplace(first_key, page).second;
  LDFS_CHECK(is_inserted, "inode={} offset={}", first_key.inode, first_key.offset);
  mark_dirty(page);
  return page;
}

void ExtentIndex::remove_page(IndexPage& page) {
  if (page.is_dirty()) {
    std::ranges::for_each(page.contents->get_entries(), make_releaser());
  } else {
    release_usage(page.descriptor.usage);
    std::ranges::for_each(page.additions, make_releaser());
    clear_additions(page);
  }
  if (page.updates) {
    std::ranges::for_each(page.updates->entries, make_releaser());
    context_.buffered_entry_count -= page.updates->entries.size();
  }
  const IndexKey key = page.descriptor.first_key;
  page.is_removed = true;
  context_.blobs.release_blob(page.descriptor.blob);
  context_.page_cache.remove_page(page);
  directory_.invalidate_block(key);
  dirty_keys_.erase(key);
  written_keys_.erase(key);
  context_.buffered_page_count -= buffered_keys_.erase(key);
  pages_.erase(key);
}

void ExtentIndex::rebalance_page(const PagePointer& page) {
  mark_dirty(page);
  const size_t item_count = page->contents->get_item_count();
  if (item_count >= context_.options.max_page_extents) {
    split_page(page);
  } else if (item_count <= context_.options.max_page_extents / 4) {
    merge_page(page);
  }
}

void ExtentIndex::split_page(const PagePointer& page) {
  // Extents arrive roughly in key order, so the lower page gets few more.
  const size_t lower_count = size_t{context_.options.max_page_extents} * 5 / 8;
  for (std::vector<PagePointer> pages = {page}; !pages.empty();) {
    const size_t item_count = pages.back()->contents->get_item_count();
    if (item_count < context_.options.max_page_extents) {
      context_.page_cache.touch_page(pages.back());
      pages.pop_back();
      continue;
    }
    PageContents& contents = *pages.back()->contents;
    const IndexKey key = contents.find_split_key(std::max(lower_count, item_count / 2));
    pages.push_back(add_page(key, contents.split_at(key)));
  }
}

void ExtentIndex::merge_page(const PagePointer& page) {
  const IndexKey key = page->descriptor.first_key;
  if (key != IndexKey{}) {
    const PagePointer previous = std::prev(pages_.find(key))->second;
    if (page->contents->has_items_from(key)) {
      if (!previous->contents ||
          previous->contents->get_item_count() > context_.options.max_page_extents / 2) {
        return;
      }
      hit_probe<"storage.pages_merged">();
      previous->contents->append_page(std::exchange(*page->contents, {}), key);
      previous->descriptor.max_version = previous->contents->compute_max_version();
      mark_dirty(previous);
    }
    remove_page(*page);
  }
  const PagePointer first_page = pages_.begin()->second;
  if (pages_.size() == 1 && first_page->contents && first_page->contents->get_item_count() == 0) {
    remove_page(*first_page);
  }
}

}  // namespace ldfs::storage
