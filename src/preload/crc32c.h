#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace ldfs::preload {

// Returns compute_crc32c() of `bytes`, or nothing if the processor has no CRC32C instruction. This
// library cannot use ISA-L: it would replace the version that the application loads.
std::optional<uint32_t> try_compute_crc32c(std::string_view bytes);

}  // namespace ldfs::preload
