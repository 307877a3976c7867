// The message from clients to storage servers behind SEEK_DATA and SEEK_HOLE. Its errors are those
// of data_messages.h.
#pragma once

#include <vector>

#include "common/data_map.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"

namespace ldfs {

inline constexpr uint32_t kMaxDataMapRanges = 256;

struct MapDataReply {
  // In the order of the request's `groups`. Each ends after `range.begin`.
  std::vector<DataMap> maps;
};

// Each map has all data in its part of `range` that was acknowledged before the request. Fails as a
// whole if it fails for one group.
struct MapDataRequest {
  static constexpr MessageType kType = MessageType::kMapData;
  using Reply = MapDataReply;

  Capability capability;  // For reading or writing.
  std::vector<GroupId> groups;
  ByteRange range;
  uint32_t max_range_count = 1;  // For each group.
  Duration timeout{};

  bool is_valid() const {
    return range.begin < range.end && range.end <= kMaxFileSize && max_range_count > 0 &&
           max_range_count <= kMaxDataMapRanges;
  }
};

}  // namespace ldfs
