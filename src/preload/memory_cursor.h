#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <span>

namespace ldfs::preload {

// A position in the stream of bytes that a list of vectors describes.
class MemoryCursor {
 public:
  explicit MemoryCursor(std::span<const iovec> vectors) : vectors_(vectors) {}

  // Consumes up to `max_length` contiguous bytes. The result is empty at the end of the stream.
  std::span<char> take_bytes(size_t max_length) {
    for (; !vectors_.empty() && offset_ == vectors_.front().iov_len; offset_ = 0) {
      vectors_ = vectors_.subspan(1);
    }
    if (vectors_.empty()) return {};
    const auto& [base, size] = vectors_.front();
    const std::span bytes(static_cast<char*>(base) + offset_, std::min(max_length, size - offset_));
    offset_ += bytes.size();
    return bytes;
  }

  // Each of these consumes `length` bytes, or the rest of the stream if that is shorter.
  void skip_bytes(size_t length) {
    visit_bytes(length, [](std::span<char> /*bytes*/) {});
  }
  void gather_bytes(char* output, size_t length) {
    visit_bytes(length, [&](std::span<char> bytes) {
      output = std::copy_n(bytes.data(), bytes.size(), output);
    });
  }
  void scatter_bytes(const char* input, size_t length) {
    visit_bytes(length, [&](std::span<char> bytes) {
      std::copy_n(input, bytes.size(), bytes.data());
      input += bytes.size();
    });
  }

 private:
  template <typename Visitor>
  void visit_bytes(size_t length, Visitor visit) {
    for (std::span<char> bytes = take_bytes(length); !bytes.empty(); bytes = take_bytes(length)) {
      visit(bytes);
      length -= bytes.size();
    }
  }

  std::span<const iovec> vectors_;
  size_t offset_ = 0;  // In the first of `vectors_`.
};

}  // namespace ldfs::preload
