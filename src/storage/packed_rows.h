// A compact encoding of integer tables: each value is the difference from the same column of the
// previous row, as a zigzag LEB128 varint.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace ldfs::storage {

template <size_t kColumnCount>
using Row = std::array<uint64_t, kColumnCount>;

template <size_t kColumnCount>
class RowPacker {
 public:
  void add_row(const Row<kColumnCount>& row) {
    constexpr size_t kMaxVarintSize = 10;
    std::array<char, kColumnCount * kMaxVarintSize> encoded{};
    size_t size = 0;
    for (size_t column = 0; column < kColumnCount; ++column) {
      const uint64_t delta = row[column] - previous_[column];
      uint64_t zigzag = (delta << 1U) ^ (0 - (delta >> 63U));
      for (; zigzag >= 0x80; zigzag >>= 7U) encoded[size++] = static_cast<char>(zigzag | 0x80U);
      encoded[size++] = static_cast<char>(zigzag);
    }
    bytes_.append(encoded.data(), size);
    previous_ = row;
  }

  const std::string& get_bytes() const { return bytes_; }

 private:
  Row<kColumnCount> previous_{};
  std::string bytes_;
};

// Calls `visit_row` for each complete row. Returns false if `bytes` is malformed.
template <size_t kColumnCount, typename Visitor>
bool unpack_rows(std::string_view bytes, Visitor visit_row) {
  Row<kColumnCount> row{};
  size_t offset = 0;
  while (offset < bytes.size()) {
    for (uint64_t& value : row) {
      uint64_t zigzag = 0;
      uint64_t byte = 0x80;
      for (unsigned shift = 0; byte >= 0x80; shift += 7) {
        if (offset == bytes.size() || shift >= 64) return false;
        byte = static_cast<uint8_t>(bytes[offset++]);
        zigzag |= (byte & 0x7FU) << shift;
      }
      value += (zigzag >> 1U) ^ (0 - (zigzag & 1U));
    }
    visit_row(row);
  }
  return true;
}

}  // namespace ldfs::storage
