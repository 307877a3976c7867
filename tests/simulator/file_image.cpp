#include "simulator/file_image.h"

namespace ldfs {
namespace {

constexpr size_t kSectorSize = 512;

const Buffer& get_zero_block() {
  static const Buffer block = Buffer::copy_from(std::string(kBlockSize, '\0'));
  return block;
}

Buffer mix_sectors(const Buffer& first, const Buffer& second, SeededRandom& random) {
  Buffer mixed = Buffer::allocate(kBlockSize);
  for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    const Buffer& source = random.draw_bool() ? first : second;
    std::copy_n(source.data() + offset, kSectorSize, mixed.data() + offset);
  }
  return mixed;
}

}  // namespace

std::vector<uint64_t> FileImage::list_nonzero_blocks() const {
  std::vector<uint64_t> offsets;
  for (const auto& [offset, block] : blocks_) offsets.push_back(offset);
  return offsets;
}

Buffer FileImage::read(uint64_t offset, size_t length) const {
  if (offset >= size_) return {};
  Buffer result = Buffer::allocate_aligned(std::min(length, size_ - offset));
  for (size_t position = 0; position < result.size(); position += kBlockSize) {
    std::copy_n(get_block(offset + position).data(), std::min(kBlockSize, result.size() - position),
                result.data() + position);
  }
  return result;
}

void FileImage::write(uint64_t offset, std::string_view data, Durability durability) {
  const uint64_t end = offset + data.size();
  ++write_count_;
  const Buffer copy = Buffer::copy_from(data);
  for (uint64_t position = offset; position < end; position += kBlockSize) {
    if (durability == Durability::kUnsynced) {
      undo_log_.push_back({write_count_, position, get_block(position)});
    }
    set_block(position, copy.slice(position - offset, kBlockSize));
    bad_blocks_.erase(position);
  }
  extend(end);
  if (durability == Durability::kSynced) {
    durable_size_ = std::max(durable_size_, end);
    std::erase_if(undo_log_, [&](const UndoEntry& entry) {
      return offset <= entry.offset && entry.offset < end;
    });
  }
}

void FileImage::finish_sync(const SyncPoint& point) {
  durable_size_ = std::min(size_, std::max(durable_size_, point.size));
  std::erase_if(undo_log_,
                [&](const UndoEntry& entry) { return entry.write_number <= point.write_count; });
}

void FileImage::lose_unsynced_data(SeededRandom& random, double keep_probability) {
  for (; !undo_log_.empty(); undo_log_.pop_back()) {
    if (random.draw_bool(keep_probability)) continue;
    const auto& [write_number, offset, previous_block] = undo_log_.back();
    const bool is_torn = random.draw_bool(keep_probability);
    set_block(offset,
              is_torn ? mix_sectors(previous_block, get_block(offset), random) : previous_block);
  }
  truncate(random.draw_bool(keep_probability) ? size_ : durable_size_);
}

void FileImage::flip_bit(uint64_t offset, uint32_t bit_index) {
  LDFS_CHECK(offset < size_, "offset={} size={}", offset, size_);
  const uint64_t block_offset = offset - (offset % kBlockSize);
  Buffer block = Buffer::copy_from(get_block(block_offset).view());
  char& byte = block.data()[offset - block_offset];
  byte = static_cast<char>(static_cast<uint8_t>(byte) ^ (1U << bit_index));
  set_block(block_offset, std::move(block));
}

void FileImage::truncate(uint64_t size) {
  size_ = durable_size_ = size;
  blocks_.erase(blocks_.lower_bound(size), blocks_.end());
  if (const size_t tail_size = size % kBlockSize; tail_size != 0) {
    Buffer block = Buffer::copy_from(get_block(size - tail_size).view());
    std::ranges::fill(block.span().subspan(tail_size), '\0');
    set_block(size - tail_size, std::move(block));
  }
}

bool FileImage::has_bad_block(ByteRange range) const {
  const auto found = bad_blocks_.lower_bound(range.begin);
  return found != bad_blocks_.end() && *found < range.end;
}

Buffer FileImage::get_block(uint64_t offset) const {
  const auto block = blocks_.find(offset);
  return block == blocks_.end() ? get_zero_block() : block->second;
}

void FileImage::set_block(uint64_t offset, Buffer block) {
  if (block == get_zero_block()) {
    blocks_.erase(offset);
  } else {
    blocks_[offset] = std::move(block);
  }
}

}  // namespace ldfs
