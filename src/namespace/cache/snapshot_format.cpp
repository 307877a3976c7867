#include "namespace/cache/snapshot_format.h"

#include <optional>
#include <vector>

#include "common/checksum.h"
#include "common/codec.h"
#include "namespace/cache/compression.h"

namespace ldfs {
namespace {

constexpr uint8_t kSnapshotVersion = 1;
constexpr uint32_t kMaxBlockKeyCount = 4096;
constexpr size_t kFullBlockSize = kMiB;
constexpr size_t kMaxBlockSize = 2 * kFullBlockSize;

struct BlockHeader {
  uint32_t body_size = 0;
  uint32_t checksum = 0;  // Of the bodies of this block and all earlier ones.
};

struct BlockBody {
  uint8_t version = kSnapshotVersion;
  std::vector<KeyValue> entries;
  std::optional<NamespacePosition> position;  // Only in the last block.
};

StatusOr<BlockBody> decode_block(std::string_view body) {
  const StatusOr<Buffer> encoding = decompress_bytes(body);
  LDFS_RETURN_IF_ERROR(encoding.status());
  return decode<BlockBody>(*encoding);
}

}  // namespace

StatusOr<std::string> SnapshotEncoder::encode_next_block() {
  auto entries = view_->read_range({next_key_, "", kMaxBlockKeyCount});
  LDFS_RETURN_IF_ERROR(entries.status());
  BlockBody block;
  size_t byte_count = 0;
  for (KeyValue& entry : *entries) {
    if (byte_count >= kFullBlockSize) break;
    byte_count += entry.key.size() + entry.value.size();
    block.entries.push_back(std::move(entry));
  }
  is_finished_ = block.entries.size() == entries->size() && entries->size() < kMaxBlockKeyCount;
  if (is_finished_) {
    block.position = position_;
  } else {
    next_key_ = block.entries.back().key + '\0';
  }
  const std::string body = compress_bytes(encode(block));
  checksum_ = compute_crc32c(body, checksum_);
  return encode(BlockHeader{static_cast<uint32_t>(body.size()), checksum_}) + body;
}

Status SnapshotLoader::add_bytes(std::string_view bytes) {
  if (is_finished_) return OkStatus();
  undecoded_bytes_ += bytes;
  std::string_view remainder = undecoded_bytes_;
  while (!is_finished_ && remainder.size() >= sizeof(BlockHeader)) {
    const BlockHeader header =
        decode<BlockHeader>(remainder.substr(0, sizeof(BlockHeader))).value();
    if (header.body_size > kMaxBlockSize) {
      return make_error(EBADMSG, "block {} of the namespace snapshot has size {}", block_count_,
                        header.body_size);
    }
    if (remainder.size() < sizeof(BlockHeader) + header.body_size) break;
    LDFS_RETURN_IF_ERROR(
        load_block(remainder.substr(sizeof(BlockHeader), header.body_size), header.checksum));
    remainder.remove_prefix(sizeof(BlockHeader) + header.body_size);
  }
  undecoded_bytes_.erase(0, undecoded_bytes_.size() - remainder.size());
  return OkStatus();
}

Status SnapshotLoader::load_block(std::string_view body, uint32_t checksum) {
  const StatusOr<BlockBody> block = decode_block(body);
  if (checksum != compute_crc32c(body, checksum_) || !block.ok() ||
      block->version != kSnapshotVersion) {
    return make_error(EBADMSG,
                      "block {} of the namespace snapshot is not an intact one of version {}",
                      block_count_, kSnapshotVersion);
  }
  if (block_count_ == 0) LDFS_RETURN_IF_ERROR(cache_.clear_contents());
  LDFS_RETURN_IF_ERROR(cache_.apply_changes(block->entries, block->position));
  ++block_count_;
  checksum_ = checksum;
  is_finished_ = block->position.has_value();
  return OkStatus();
}

}  // namespace ldfs
