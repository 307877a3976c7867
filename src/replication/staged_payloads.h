#pragma once

#include <list>
#include <map>
#include <optional>

#include "common/checksum.h"
#include "common/types.h"

namespace ldfs {

// Payloads that clients have sent to this backup ahead of the primary's order. The primary can
// supply any of them, so the oldest are evicted when memory is short.
class StagedPayloads {
 public:
  explicit StagedPayloads(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  void insert(const WriteId& write_id, Payload payload);
  std::optional<Payload> take(const WriteId& write_id);

 private:
  using Entries = std::list<std::pair<WriteId, Payload>>;

  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  Entries entries_;  // In arrival order.
  std::map<WriteId, Entries::iterator> positions_;
};

}  // namespace ldfs
