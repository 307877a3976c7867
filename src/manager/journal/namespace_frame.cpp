#include "manager/journal/namespace_frame.h"

#include <string>

#include "common/checksum.h"
#include "common/codec.h"
#include "namespace/cache/compression.h"

namespace ldfs {
namespace {

struct FrameHeader {
  uint32_t body_size = 0;
  uint32_t checksum = 0;  // Of the body.
};

}  // namespace

NamespaceFrame encode_frame(FrameContents contents) {
  const std::string body = compress_bytes(encode(contents));
  const std::string header =
      encode(FrameHeader{static_cast<uint32_t>(body.size()), compute_crc32c(body)});
  Buffer bytes = Buffer::allocate(header.size() + body.size());
  std::ranges::copy(body, std::ranges::copy(header, bytes.data()).out);
  return {std::move(contents), std::move(bytes)};
}

StatusOr<NamespaceFrame> decode_frame(const Buffer& bytes) {
  const auto header =
      decode<FrameHeader>(bytes.slice(0, std::min(bytes.size(), sizeof(FrameHeader))));
  if (!header.ok() || bytes.size() - sizeof(FrameHeader) < header->body_size) {
    return make_error(ENODATA, "a namespace frame ends after {} bytes", bytes.size());
  }
  const Buffer body = bytes.slice(sizeof(FrameHeader), header->body_size);
  if (compute_crc32c(body.view()) != header->checksum) {
    return make_error(EBADMSG, "a namespace frame does not match its checksum");
  }
  const StatusOr<Buffer> encoding = decompress_bytes(body.view());
  LDFS_RETURN_IF_ERROR(encoding.status());
  StatusOr<FrameContents> contents = decode<FrameContents>(*encoding);
  LDFS_RETURN_IF_ERROR(contents.status());
  return NamespaceFrame{*std::move(contents), bytes.slice(0, sizeof(FrameHeader) + body.size())};
}

}  // namespace ldfs
