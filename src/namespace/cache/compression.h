// The compressed form of frames and snapshot blocks: a 32-bit uncompressed size, and an LZ4 block.
#pragma once

#include <string>
#include <string_view>

#include "common/buffer.h"
#include "common/status.h"

namespace ldfs {

std::string compress_bytes(std::string_view bytes);
// Fails with EBADMSG unless `compressed` has that form.
StatusOr<Buffer> decompress_bytes(std::string_view compressed);

}  // namespace ldfs
