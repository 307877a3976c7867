#include "manager/recovery/namespace_copy.h"

#include "common/block_frame.h"

namespace ldfs {

std::optional<NamespaceImage> decode_namespace_copy(const Buffer& contents) {
  std::vector<CopiedChange> changes;
  std::optional<NamespaceImage> image;
  uint64_t offset = 0;
  for (const BlockFrame& block_frame : find_block_frames(contents)) {
    StatusOr<CopyFrame> frame = decode<CopyFrame>(block_frame.body);
    if (block_frame.range.begin != offset || !frame.ok()) break;
    offset = block_frame.range.end;
    std::ranges::move(frame->changes, std::back_inserter(changes));
    if (frame->commit) image = {*frame->commit};
  }
  if (!image) return std::nullopt;
  std::ranges::sort(changes, {}, &CopiedChange::revision);
  for (auto& [revision, change] : changes) {
    if (revision > image->commit.revision) break;
    if (change.value) {
      image->values[change.key] = *std::move(change.value);
    } else {
      image->values.erase(change.key);
    }
  }
  return image;
}

}  // namespace ldfs
