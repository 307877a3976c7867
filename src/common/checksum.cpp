#include "common/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "common/status.h"

namespace ldfs {

uint32_t compute_crc32c(std::string_view bytes, uint32_t previous) {
  LDFS_CHECK(bytes.size() <= INT_MAX, "size={}", bytes.size());
  if (bytes.empty()) return previous;
  // ISA-L takes a mutable pointer but only reads, and leaves both inversions to the caller.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~previous);
}

Payload make_payload(Buffer data) {
  const uint32_t checksum = compute_crc32c(data.view());
  return {checksum, std::move(data)};
}

PayloadView make_payload_view(BufferView data) {
  return {compute_crc32c(data.view()), std::move(data)};
}

}  // namespace ldfs
