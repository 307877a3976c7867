#include "replication/read_buffer.h"

#include "common/probe.h"

namespace ldfs {

ReadBuffer::ReadBuffer(RangeList ranges)
    : ranges_(std::move(ranges)), data_(Buffer::allocate(ranges_.count_bytes())) {
  std::ranges::fill(data_.span(), '\0');
  positions_.reserve(ranges_.size());
  ranges_.visit_ranges([&](ByteRange /*range*/, uint64_t position) {
    positions_.push_back(static_cast<uint32_t>(position));
  });
}

template <typename Visitor>
void ReadBuffer::visit_overlaps(ByteRange range, size_t& index, Visitor visit) const {
  index = ranges_.find_first_ending_after(range.begin, index);
  for (size_t next = index; next < ranges_.size() && ranges_[next].begin < range.end; ++next) {
    const ByteRange overlap = range.intersect(ranges_[next]);
    visit(positions_[next] + (overlap.begin - ranges_[next].begin), overlap);
  }
}

void ReadBuffer::add_stored_extents(std::span<const Extent> extents) {
  size_t index = 0;
  for (const Extent& extent : extents) {
    visit_overlaps(extent.range, index, [&](size_t position, ByteRange range) {
      if (extent.kind == ExtentKind::kEncoded) {
        encoded_positions_.insert({position, position + range.size()});
        return;
      }
      const char* input = extent.payload.data.data() + (range.begin - extent.range.begin);
      if (is_committed_.empty()) {
        std::copy_n(input, range.size(), data_.data() + position);
        data_size_ = position + range.size();
        return;
      }
      for (size_t offset = 0; offset < range.size(); ++offset) {
        if (is_committed_[position + offset]) continue;
        data_.data()[position + offset] = input[offset];
        data_size_ = std::max(data_size_, position + offset + 1);
      }
    });
  }
}

void ReadBuffer::apply_commit(const Extent& extent) {
  const bool is_tombstone = extent.kind == ExtentKind::kTombstone;
  if (is_tombstone) {
    committed_size_ = {extent.range.begin, extent.version, extent.range.begin};
  } else {
    committed_size_.size = std::max(committed_size_.size, extent.range.end);
  }
  if (!extent.range.overlaps(ranges_.get_bounds())) return;

  hit_probe<"server.commit_during_sliced_read">();
  is_committed_.resize(data_.size());
  size_t index = 0;
  extent.get_ranges().visit_ranges([&](ByteRange written, uint64_t payload_position) {
    visit_overlaps(written, index, [&](size_t position, ByteRange range) {
      std::fill_n(is_committed_.begin() + static_cast<ptrdiff_t>(position), range.size(), true);
      if (is_tombstone) {
        std::fill_n(data_.data() + position, range.size(), '\0');
        data_size_ = std::min(data_size_, position);
      } else {
        std::copy_n(extent.payload.data.data() + payload_position + (range.begin - written.begin),
                    range.size(), data_.data() + position);
        data_size_ = std::max(data_size_, position + range.size());
      }
    });
  });
}

std::vector<ByteRange> ReadBuffer::list_encoded_ranges() const {
  const uint64_t offset = ranges_.get_bounds().begin;
  IntervalSet<uint64_t> ranges;
  for (auto [begin, end] : encoded_positions_.intervals) {
    for (uint64_t position = begin; position < end && !is_committed_.empty(); ++position) {
      if (is_committed_[position])
        ranges.insert({offset + std::exchange(begin, position + 1), offset + position});
    }
    ranges.insert({offset + begin, offset + end});
  }
  return std::move(ranges.intervals);
}

ReadReply ReadBuffer::make_reply(FileSize file_size) const {
  if (committed_size_.newest_tombstone != Version{}) file_size = committed_size_;
  file_size.size = std::max(file_size.size, committed_size_.size);
  ReadReply reply{.file_size = file_size, .encoded_ranges = list_encoded_ranges()};
  if (data_size_ == 0) return reply;
  // A slice would hold more memory than the reply is charged for.
  const Buffer data =
      data_size_ == data_.size() ? data_ : Buffer::copy_from(data_.view().substr(0, data_size_));
  reply.fragments.push_back({ranges_.get_bounds().begin, make_payload(data)});
  return reply;
}

}  // namespace ldfs
