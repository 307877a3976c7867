#include "manager/journal/frame_cache.h"

#include <absl/strings/numbers.h>

#include <memory>
#include <string>

namespace ldfs {
namespace {

// Above every key of the namespace. The prefix itself is the key that marks a partial cache.
constexpr std::string_view kFrameKeyPrefix = "\xff";
constexpr uint32_t kPageFrameCount = 32;

std::string make_frame_key(uint64_t end_offset) {
  return fmt::format("{}{:016x}", kFrameKeyPrefix, end_offset);
}

class ViewWithoutFrames : public NamespaceReader {
 public:
  explicit ViewWithoutFrames(std::unique_ptr<NamespaceReader> view) : view_(std::move(view)) {}

  StatusOr<VersionedValue> read_key(std::string_view key) const override {
    return view_->read_key(key);
  }
  StatusOr<std::vector<KeyValue>> read_range(const KeyRange& range) const override {
    return view_->read_range(
        {range.begin, range.end.empty() ? std::string(kFrameKeyPrefix) : range.end, range.limit});
  }

 private:
  std::unique_ptr<NamespaceReader> view_;
};

}  // namespace

Status FrameCache::apply_frame(NamespaceFrame frame) {
  if (get_position() != frame.contents.predecessor) {
    return make_error(ERANGE, "the namespace frame at offset {} does not continue the cache",
                      frame.contents.predecessor.offset);
  }
  if (!end_offsets_) LDFS_RETURN_IF_ERROR(load_end_offsets());
  absl::btree_set<uint64_t>& end_offsets = end_offsets_.value();
  const NamespacePosition position = frame.get_position();
  std::vector<KeyValue>& changes = frame.contents.changes;
  while (!end_offsets.empty() && *end_offsets.begin() <= frame.contents.retained_offset) {
    changes.push_back({make_frame_key(end_offsets.extract(end_offsets.begin()).value())});
  }
  changes.push_back(
      {make_frame_key(position.offset), std::string(frame.bytes.view()), position.revision});
  end_offsets.insert(position.offset);
  return cache_.apply_changes(changes, position);
}

Status FrameCache::load_end_offsets() {
  absl::btree_set<uint64_t> end_offsets;
  for (uint64_t offset = 0;;) {
    const auto page = cache_.read_range({make_frame_key(offset + 1), "", kPageFrameCount});
    LDFS_RETURN_IF_ERROR(page.status());
    if (page->empty()) break;
    for (const KeyValue& pair : *page) {
      if (!absl::SimpleHexAtoi(pair.key.substr(kFrameKeyPrefix.size()), &offset)) {
        return make_error(EIO, "cache key {:?} is not that of a namespace frame", pair.key);
      }
      end_offsets.insert(offset);
    }
  }
  end_offsets_ = std::move(end_offsets);
  return OkStatus();
}

StatusOr<std::vector<Buffer>> FrameCache::read_frames(uint64_t offset, uint64_t max_bytes) const {
  std::vector<Buffer> frames;
  uint64_t end_offset = offset;
  for (bool has_more = true; has_more;) {
    const auto page = cache_.read_range({make_frame_key(end_offset + 1), "", kPageFrameCount});
    LDFS_RETURN_IF_ERROR(page.status());
    has_more = !page->empty();
    for (const KeyValue& pair : *page) {
      has_more = end_offset - offset < max_bytes &&
                 pair.key == make_frame_key(end_offset + pair.value.size());
      if (!has_more) break;
      frames.push_back(Buffer::copy_from(pair.value));
      end_offset += pair.value.size();
    }
  }
  if (frames.empty()) return make_error(ERANGE, "no retained frame starts at offset {}", offset);
  return frames;
}

StatusOr<NamespaceFrame> FrameCache::read_last_frame() const {
  const StatusOr<VersionedValue> frame =
      cache_.read_key(make_frame_key(get_position().value_or(NamespacePosition{}).offset));
  LDFS_RETURN_IF_ERROR(frame.status());
  if (frame->revision == 0) return make_error(ERANGE, "the cache has no frame");
  return decode_frame(Buffer::copy_from(frame->value));
}

std::shared_ptr<SnapshotEncoder> FrameCache::start_snapshot() {
  return std::make_shared<SnapshotEncoder>(std::make_unique<ViewWithoutFrames>(cache_.open_view()),
                                           get_position().value());
}

Task<StatusOr<std::string>> FrameCache::encode_next_block(
    std::shared_ptr<SnapshotEncoder> encoder) {
  return cache_.read_in_background(
      [encoder = std::move(encoder)] { return encoder->encode_next_block(); });
}

bool FrameCache::is_partial() const {
  const StatusOr<VersionedValue> mark = cache_.read_key(kFrameKeyPrefix);
  return mark.ok() && mark->revision != 0;
}

Status FrameCache::set_partial(bool is_partial) {
  const KeyValue mark{std::string(kFrameKeyPrefix), "", is_partial ? kInitialNamespaceRevision : 0};
  return cache_.apply_changes({&mark, 1}, get_position());
}

bool continues_position(const std::vector<Buffer>& frames, const NamespacePosition& position) {
  const StatusOr<NamespaceFrame> frame = decode_frame(frames.front());
  return frame.ok() && frame->contents.predecessor == position;
}

}  // namespace ldfs
