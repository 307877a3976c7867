#include "client/data/encoded_ranges.h"

#include "parity/shadow_reader.h"
#include "protocol/encoding_messages.h"

namespace ldfs {

Task<Status> read_encoded_parts(Router& router, const Capability& capability,
                                ShadowReference shadow, std::span<const IoRange> parts,
                                TimePoint deadline) {
  std::vector<ShadowRange> ranges;
  ranges.reserve(parts.size());
  for (const IoRange& part : parts) ranges.push_back({part.offset, part.bytes});
  return read_shadow(router.get_cell_network(),
                     make_shadow(capability.layout, shadow, parts.back().get_range().end),
                     std::move(ranges),
                     {&capability, deadline, router.get_options().accepts_unverified_reads});
}

StatusOr<std::vector<IoRange>> select_encoded_parts(std::span<const IoRange> parts,
                                                    std::span<const ByteRange> encoded_ranges) {
  std::vector<IoRange> selected;
  // The offsets of a reply omit the gaps between the parts.
  ByteRange part_offsets{parts.front().offset, parts.front().get_range().end};
  uint64_t min_offset = part_offsets.begin;
  for (ByteRange range : encoded_ranges) {
    if (range.empty() || range.begin < std::exchange(min_offset, range.end)) parts = {};
    while (!parts.empty() && !range.empty()) {
      if (const ByteRange overlap = range.intersect(part_offsets); !overlap.empty()) {
        const uint64_t position = overlap.begin - part_offsets.begin;
        selected.push_back({parts.front().offset + position,
                            parts.front().bytes.subspan(position, overlap.size())});
        range.begin = overlap.end;
      } else if (parts = parts.subspan(1); !parts.empty()) {
        part_offsets = {part_offsets.end, part_offsets.end + parts.front().bytes.size()};
      }
    }
    if (parts.empty()) {
      return make_refusal(Refusal::kCorruptPayload, "the reply's encoded range [{}, {}) is invalid",
                          range.begin, range.end);
    }
  }
  return selected;
}

}  // namespace ldfs
