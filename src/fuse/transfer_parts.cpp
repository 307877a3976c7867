#include "fuse/transfer_parts.h"

#include <algorithm>
#include <cstdint>

namespace ldfs {

TransferParts divide_transfer(const FileLayout& layout, std::span<const IoRange> ranges,
                              absl::FunctionRef<size_t(GroupId)> get_loop_index) {
  TransferParts parts;
  TransferPart* part = nullptr;
  ByteRange stripe;  // That of the last range of `part`.
  for (const IoRange& range : ranges) {
    const ByteRange whole = range.get_range();
    for (uint64_t begin = whole.begin; begin < whole.end; begin = stripe.end) {
      bool continues_part = begin > whole.begin;
      if (begin < stripe.begin || begin >= stripe.end) {
        stripe.begin = begin - (begin % layout.stripe_size);
        stripe.end = stripe.begin + layout.stripe_size;
        const GroupId group = locate_group(layout, begin);
        if (const size_t index = get_loop_index(group); !part || part->loop_index != index) {
          continues_part = false;
          part = std::ranges::find(parts, index, &TransferPart::loop_index);
          if (part == parts.end()) part = &parts.emplace_back(TransferPart{index});
        }
        part->fences.push_back({group});
      }
      if (!continues_part) part->ranges.push_back({begin});
      IoRange& last = part->ranges.back();
      last = range.slice({last.offset, std::min(whole.end, stripe.end)});
    }
  }
  return parts;
}

}  // namespace ldfs
