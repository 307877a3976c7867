#include "common/payload_chunks.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

std::string make_bytes(size_t size) {
  std::string bytes(size, '\0');
  for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>(index % 251);
  return bytes;
}

// Also checks the checksums.
std::vector<uint64_t> list_chunk_sizes(const std::vector<uint64_t>& range_sizes) {
  RangeListBuilder builder;
  for (uint64_t offset = 0; const uint64_t size : range_sizes) {
    offset += 8 * kGiB;
    builder.add_range({offset, offset + size});
  }
  const RangeList ranges = builder.build_list();
  Payload payload = make_payload(Buffer::copy_from(make_bytes(ranges.count_bytes())));
  const std::vector<PayloadChunk> chunks = verify_chunks(ranges, payload).value();
  std::vector<uint64_t> sizes;
  for (uint64_t begin = 0; const PayloadChunk& chunk : chunks) {
    sizes.push_back(chunk.end - begin);
    EXPECT_EQ(chunk.checksum, compute_crc32c(payload.data.view().substr(begin, sizes.back())));
    begin = chunk.end;
  }
  payload.data.span().back() ^= 1;
  EXPECT_FALSE(verify_chunks(ranges, payload));
  return sizes;
}

TEST(PayloadChunksTest, CombinedChecksumEqualsThatOfTheConcatenation) {
  const std::string bytes = make_bytes(17 * kMiB);
  for (const size_t first_size : {0, 1, 4700}) {
    for (const size_t second_size : {0, 1, 255, 256, 47'008, 65'536, 16'843'009}) {
      const std::string_view whole = std::string_view(bytes).substr(0, first_size + second_size);
      EXPECT_EQ(combine_crc32c(compute_crc32c(whole.substr(0, first_size)),
                               compute_crc32c(whole.substr(first_size)), second_size),
                compute_crc32c(whole));
    }
  }
}

TEST(PayloadChunksTest, LargeRangesHaveTheirOwnChunks) {
  using Sizes = std::vector<uint64_t>;
  EXPECT_EQ(list_chunk_sizes({47'008}), Sizes{});
  EXPECT_EQ(list_chunk_sizes({100, 200, 4095}), Sizes{});
  EXPECT_EQ(list_chunk_sizes({47'008, 4096}), (Sizes{47'008, 4096}));
  EXPECT_EQ(list_chunk_sizes({1, 2, 4700, 3, 4}), (Sizes{3, 4700, 7}));
  EXPECT_EQ(list_chunk_sizes({300 * kKiB}), (Sizes{128 * kKiB, 128 * kKiB, 44 * kKiB}));
  EXPECT_EQ(list_chunk_sizes({1, 256 * kKiB}), (Sizes{1, 128 * kKiB, 128 * kKiB}));
  EXPECT_EQ(list_chunk_sizes(Sizes(40, 4000)), (Sizes{128'000, 32'000}));
}

}  // namespace
}  // namespace ldfs
