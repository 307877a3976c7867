#include "cli/tree/file_parts.h"

#include <algorithm>
#include <array>
#include <vector>

#include "common/buffer.h"

namespace ldfs::cli {
namespace {

StatusOr<Buffer> read_part(TreeFile& file, ByteRange range) {
  Buffer data = Buffer::allocate_aligned(range.size());
  const StatusOr<size_t> count = file.read(range.begin, data.span());
  LDFS_RETURN_IF_ERROR(count.status());
  if (*count < data.size()) return make_error(EIO, "the file was truncated during the copy");
  return data;
}

std::vector<ByteRange> find_nonzero_ranges(std::string_view data, uint64_t offset) {
  static constexpr std::array<char, kBlockSize> kZeros{};
  std::vector<ByteRange> ranges;
  for (size_t index = 0; index < data.size(); index += kBlockSize) {
    const std::string_view block = data.substr(index, kBlockSize);
    if (block == std::string_view(kZeros.data(), block.size())) continue;
    const uint64_t begin = offset + index;
    if (ranges.empty() || ranges.back().end != begin) ranges.push_back({begin, begin});
    ranges.back().end += block.size();
  }
  return ranges;
}

}  // namespace

Status copy_part(TreeFile& source, TreeFile& target, ByteRange range) {
  const StatusOr<Buffer> data = read_part(source, range);
  LDFS_RETURN_IF_ERROR(data.status());
  const std::vector<ByteRange> ranges = find_nonzero_ranges(data->view(), range.begin);
  return ranges.empty() ? OkStatus() : target.write(range.begin, data->view(), ranges);
}

Status compare_part(TreeFile& source, TreeFile& target, ByteRange range) {
  const StatusOr<Buffer> expected = read_part(source, range);
  LDFS_RETURN_IF_ERROR(expected.status());
  const StatusOr<Buffer> actual = read_part(target, range);
  LDFS_RETURN_IF_ERROR(add_context(actual.status(), "cannot verify the copy"));
  if (*expected == *actual) return OkStatus();
  const std::string_view bytes = expected->view();
  const auto index = std::ranges::mismatch(bytes, actual->view()).in1 - bytes.begin();
  return make_error(EBADMSG, "the copy differs at offset {}", range.begin + index);
}

}  // namespace ldfs::cli
