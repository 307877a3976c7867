#include "manager/recovery/namespace_copy.h"

#include "common/block_frame.h"

namespace ldfs {

bool NamespaceCopyDecoder::add_page(std::string_view page) {
  undecoded_bytes_ += page;
  for (const BlockFrame& block_frame :
       find_block_frames(Buffer::copy_from(undecoded_bytes_), decoded_size_)) {
    StatusOr<CopyFrame> frame = decode<CopyFrame>(block_frame.body);
    if (block_frame.range.begin != decoded_size_ || !frame.ok()) return false;
    // Only the end of a truncated file lacks the padding.
    if (block_frame.range.end > get_offset()) break;
    undecoded_bytes_.erase(0, block_frame.range.size());
    decoded_size_ = block_frame.range.end;
    add_frame(*std::move(frame));
  }
  return true;
}

// Change log keys are not in revision order, so the highest revision of each key wins.
void NamespaceCopyDecoder::add_frame(CopyFrame frame) {
  std::ranges::move(frame.changes, std::back_inserter(uncommitted_changes_));
  // Before the first commit there is no image to preserve.
  if (has_image_ && !frame.commit) return;
  for (auto& [revision, change] : std::exchange(uncommitted_changes_, {})) {
    CopiedValue& value = image_.values[std::move(change.key)];
    if (revision >= value.revision) value = {revision, std::move(change.value)};
  }
  if (!frame.commit) return;
  if (frame.commit->servers.empty()) frame.commit->servers = std::move(image_.commit.servers);
  image_.commit = *std::move(frame.commit);
  has_image_ = true;
}

}  // namespace ldfs
