#pragma once

#include <cstdint>
#include <string_view>

#include "common/buffer.h"

namespace ldfs {

// Returns the CRC32C of `bytes`, continuing from the CRC32C `previous` of the preceding bytes.
uint32_t compute_crc32c(std::string_view bytes, uint32_t previous = 0);
// Returns the CRC32C of two concatenated strings, from their CRC32Cs and the size of the second.
uint32_t combine_crc32c(uint32_t first, uint32_t second, uint32_t second_size);

// File data with the checksum that accompanies it from the writer to the reader.
struct Payload {
  static constexpr bool kHasFixedLayout = true;

  uint32_t checksum = 0;
  Buffer data;

  bool has_valid_checksum() const { return compute_crc32c(data.view()) == checksum; }
};

// A Payload whose data may be borrowed. It has the same encoding.
struct PayloadView {
  static constexpr bool kHasFixedLayout = true;

  uint32_t checksum = 0;
  BufferView data;
};

// A PayloadView whose data may be in several parts. It has the same encoding.
struct ScatteredPayload {
  static constexpr bool kHasFixedLayout = true;

  uint32_t checksum = 0;
  ScatteredView data;
};

Payload make_payload(Buffer data);
PayloadView make_payload_view(BufferView data);

}  // namespace ldfs
