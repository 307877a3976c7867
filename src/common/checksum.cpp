#include "common/checksum.h"

#include <isa-l/crc.h>

#include <array>
#include <climits>
#include <utility>

#include "common/status.h"

namespace ldfs {
namespace {

// A CRC32C is a polynomial whose highest bit is the coefficient of x^0.
constexpr uint32_t kPolynomial = 0x82F6'3B78;
constexpr uint32_t kOne = 1U << 31U;

// Element [n][byte] is the product of x^32 and the polynomial that has only `byte`, as its byte n.
constexpr auto kReductions = [] {
  std::array<std::array<uint32_t, 256>, sizeof(uint32_t)> products{};
  for (uint32_t index = 0; index < products.size(); ++index) {
    for (uint32_t byte = 0; byte < 256; ++byte) {
      uint32_t& product = products[index][byte] = byte << (8 * index);
      for (int count = 0; count < 32; ++count)
        product = (product >> 1U) ^ (kPolynomial & -(product & 1U));
    }
  }
  return products;
}();

// Modulo the polynomial of CRC32C. An integer product of operands that have only every fourth bit
// has no carries into those bits.
constexpr uint32_t multiply_polynomials(uint32_t left, uint32_t right) {
  constexpr uint64_t kMask = 0x1111'1111'1111'1111;
  uint64_t product = 0;
  for (uint32_t shift = 0; shift < 4; ++shift) {
    uint64_t sum = 0;
    for (uint32_t left_shift = 0; left_shift < 4; ++left_shift)
      sum ^= (left & (kMask << left_shift)) * (right & (kMask << ((shift - left_shift) % 4)));
    product |= sum & (kMask << shift);
  }
  product <<= 1U;
  auto remainder = static_cast<uint32_t>(product >> 32U);
  for (uint32_t index = 0; index < kReductions.size(); ++index)
    remainder ^= kReductions[index][(product >> (8 * index)) & 0xFFU];
  return remainder;
}

// Element [n][digit] is the factor by which digit * 256^n further bytes multiply a CRC32C.
constexpr auto kShiftFactors = [] {
  std::array<std::array<uint32_t, 256>, sizeof(uint32_t)> factors{};
  uint32_t step = kOne >> 8U;
  for (auto& row : factors) {
    uint32_t factor = kOne;
    for (uint32_t& element : row)
      element = std::exchange(factor, multiply_polynomials(step, factor));
    step = factor;
  }
  return factors;
}();

}  // namespace

uint32_t compute_crc32c(std::string_view bytes, uint32_t previous) {
  LDFS_CHECK(bytes.size() <= INT_MAX, "size={}", bytes.size());
  if (bytes.empty()) return previous;
  // ISA-L takes a mutable pointer but only reads, and leaves both inversions to the caller.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

uint32_t combine_crc32c(uint32_t first, uint32_t second, uint32_t second_size) {
  for (size_t digit_index = 0; first != 0 && second_size != 0; ++digit_index, second_size >>= 8U)
    first = multiply_polynomials(kShiftFactors[digit_index][second_size & 0xFFU], first);
  return first ^ second;
}

Payload make_payload(Buffer data) {
  const uint32_t checksum = compute_crc32c(data.view());
  return {checksum, std::move(data)};
}

PayloadView make_payload_view(BufferView data) {
  return {compute_crc32c(data.view()), std::move(data)};
}

}  // namespace ldfs
