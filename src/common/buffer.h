#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "common/buffer_pool.h"

namespace ldfs {

// The alignment of memory, offsets and lengths that O_DIRECT needs.
inline constexpr size_t kBlockSize = 4096;

// Owns its bytes by reference counting. Copies and slices share the storage, so fill a buffer
// before sharing it. The last reference may be dropped on any thread.
class Buffer {
 public:
  Buffer() = default;

  // The contents are uninitialized. A buffer of over 8 KiB is aligned as by allocate_aligned(), so
  // its address modulo kBlockSize is the same in every run.
  static Buffer allocate(size_t size);
  // As allocate(), at an address that is a multiple of kBlockSize.
  static Buffer allocate_aligned(size_t size);
  static Buffer copy_from(std::string_view bytes);

  char* data() { return data_.get(); }
  const char* data() const { return data_.get(); }
  size_t size() const { return data_ ? size_ : 0; }
  bool empty() const { return size() == 0; }
  std::string_view view() const { return {data(), size()}; }
  std::span<char> span() { return {data(), size()}; }

  Buffer slice(size_t offset, size_t length) const;

  bool operator==(const Buffer& other) const { return view() == other.view(); }

 private:
  friend class BufferView;

  Buffer(std::shared_ptr<char> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

// Read-only bytes that may be borrowed. It can be encoded and sent, but does not convert to a
// Buffer, so no code that keeps a Buffer can get borrowed memory.
class BufferView {
 public:
  BufferView() = default;
  // Keeps the storage of `buffer` alive.
  explicit BufferView(Buffer buffer) : data_(std::move(buffer.data_)), size_(buffer.size_) {}
  // The caller keeps `bytes` valid for as long as any copy of the result is read.
  static BufferView borrow(std::string_view bytes);

  size_t size() const { return data_ ? size_ : 0; }
  bool empty() const { return size() == 0; }
  std::string_view view() const { return {data_.get(), size()}; }
  bool is_borrowed() const { return data_.use_count() == 0; }
  std::optional<BlockLoan> try_lend() const { return BlockLoan::try_start(data_); }

  // Releases the storage if no byte remains.
  void remove_prefix(size_t length);

 private:
  std::shared_ptr<const char> data_;
  size_t size_ = 0;
};

// A sequence of views, which is encoded as their concatenation.
class ScatteredView {
 public:
  void reserve_parts(size_t part_count) { parts_.reserve(part_count); }
  void append(BufferView part) {
    size_ += part.size();
    parts_.push_back(std::move(part));
  }

  size_t size() const { return size_; }  // In bytes.
  std::span<const BufferView> get_parts() const { return parts_; }

 private:
  absl::InlinedVector<BufferView, 1> parts_;
  size_t size_ = 0;
};

// Returns the zeros that extend `size` bytes to a multiple of kBlockSize.
Buffer get_block_padding(size_t size);
size_t get_total_size(std::span<const Buffer> buffers);
// `output` must have space for get_total_size(buffers) bytes.
void concatenate_buffers(std::span<const Buffer> buffers, char* output);

}  // namespace ldfs
