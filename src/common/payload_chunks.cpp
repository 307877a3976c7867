#include "common/payload_chunks.h"

namespace ldfs {

std::vector<PayloadChunk> split_payload(const RangeList& ranges, std::string_view bytes) {
  std::vector<PayloadChunk> chunks;
  uint64_t begin = 0;
  const auto finish_chunk = [&](uint64_t end) {
    if (end == begin || end - begin == bytes.size()) return;
    if (chunks.empty()) chunks.reserve((bytes.size() / std::max(end, kMinSeparateRangeSize)) + 2);
    chunks.push_back(
        {static_cast<uint32_t>(end), compute_crc32c(bytes.substr(begin, end - begin))});
    begin = end;
  };
  ranges.visit_positions({0, bytes.size()}, [&](ByteRange range, uint64_t position) {
    const uint64_t end = position + range.size();
    const bool is_separate = range.size() >= kMinSeparateRangeSize;
    if (is_separate || end - begin > kMaxPayloadChunkSize) finish_chunk(position);
    if (!is_separate) return;
    while (end - begin > kMaxPayloadChunkSize) finish_chunk(begin + kMaxPayloadChunkSize);
    finish_chunk(end);
  });
  finish_chunk(bytes.size());
  return chunks;
}

std::optional<std::vector<PayloadChunk>> verify_chunks(const RangeList& ranges,
                                                       const Payload& payload) {
  if (payload.data.size() != ranges.count_bytes()) return std::nullopt;
  std::vector<PayloadChunk> chunks = split_payload(ranges, payload.data.view());
  uint32_t checksum = chunks.empty() ? compute_crc32c(payload.data.view()) : 0;
  uint32_t begin = 0;
  for (const PayloadChunk& chunk : chunks) {
    checksum = combine_crc32c(checksum, chunk.checksum, chunk.end - begin);
    begin = chunk.end;
  }
  if (checksum != payload.checksum) return std::nullopt;
  return chunks;
}

}  // namespace ldfs
