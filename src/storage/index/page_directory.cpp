#include "storage/index/page_directory.h"

#include "common/codec.h"

namespace ldfs::storage {
namespace {

// A block is split when it has twice this many descriptors.
constexpr ptrdiff_t kBlockDescriptorCount = 32;

bool are_sorted_within(const std::vector<PageDescriptor>& descriptors, KeyRange keys) {
  return std::ranges::all_of(descriptors, [&](const PageDescriptor& descriptor) {
    const KeyRange first_key = make_key_range(descriptor.first_key);
    const bool is_valid = descriptor.first_key.offset <= kMaxFileSize && keys.contains(first_key);
    keys.begin = first_key.end;
    return is_valid;
  });
}

}  // namespace

Task<StatusOr<PageDirectory::Contents>> PageDirectory::restore(std::vector<DirectoryBlock> blocks) {
  std::vector<Task<StatusOr<BlobContents>>> reads;
  for (const DirectoryBlock& block : blocks) {
    context_.blobs.retain_blob(block.blob);
    blocks_[block.first_key] = block.blob;
    reads.push_back(context_.blobs.read_blob(block.blob, BlobCheck::kAllCopies));
  }
  const auto results = co_await wait_for_all(context_.clock, std::move(reads));
  Contents contents;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const StatusOr<BlobContents>& result = results[index];
    if (!result.ok()) co_return result.status();
    auto descriptors = decode<std::vector<PageDescriptor>>(result->bytes.value_or(Buffer()));
    const KeyRange keys{blocks[index].first_key,
                        index + 1 < blocks.size() ? blocks[index + 1].first_key : kEndKey};
    const bool is_valid = descriptors.ok() && are_sorted_within(*descriptors, keys);
    if (result->has_damaged_copy || !is_valid) invalidate_block(keys.begin);
    if (is_valid) {
      std::ranges::move(*descriptors, std::back_inserter(contents.descriptors));
    } else {
      contents.is_complete = false;
    }
  }
  co_return contents;
}

void PageDirectory::invalidate_block(IndexKey key) {
  context_.blobs.release_blob(std::prev(blocks_.upper_bound(key))->second);
  context_.schedule.mark_dirty();
}

std::vector<Blob> PageDirectory::list_blobs() const {
  std::vector<Blob> blobs;
  for (const auto& [key, blob] : blocks_) {
    if (!blob.empty()) blobs.push_back(blob);
  }
  return blobs;
}

void PageDirectory::evacuate_segments(const SegmentSet& segments) {
  for (const auto& [key, blob] : blocks_) {
    if (blob.uses_any(segments)) invalidate_block(key);
  }
}

std::vector<DirectoryBlock> PageDirectory::take_snapshot(const PageMap& pages) {
  for (auto next = blocks_.begin(); next != blocks_.end();) {
    const auto block = next++;
    if (!block->second.empty()) continue;
    write_blocks({block->first, next == blocks_.end() ? kEndKey : next->first}, pages);
    if (block->second.empty() && block != blocks_.begin()) blocks_.erase(block);
  }
  std::vector<DirectoryBlock> snapshot;
  for (const auto& [key, blob] : blocks_) {
    if (!blob.empty()) snapshot.push_back({key, blob});
  }
  return snapshot;
}

void PageDirectory::write_blocks(const KeyRange& keys, const PageMap& pages) {
  auto next = pages.lower_bound(keys.begin);
  ptrdiff_t remaining_count = std::distance(next, pages.lower_bound(keys.end));
  for (bool is_first = true; remaining_count > 0; is_first = false) {
    const IndexKey key = is_first ? keys.begin : next->first;
    const ptrdiff_t count =
        remaining_count < 2 * kBlockDescriptorCount ? remaining_count : kBlockDescriptorCount;
    std::vector<PageDescriptor> descriptors;
    for (; std::ssize(descriptors) < count; ++next) descriptors.push_back(next->second->descriptor);
    blocks_[key] = context_.blobs.write_blob(encode(descriptors));
    remaining_count -= count;
  }
}

}  // namespace ldfs::storage
