#include "replication/staged_payloads.h"

namespace ldfs {
namespace {

constexpr uint64_t kUncopiedCapacityDivisor = 16;

uint64_t get_memory_size(const Payload& payload) {
  constexpr uint64_t kEntryOverheadBytes = 512;
  return payload.data.size() + kEntryOverheadBytes;
}

}  // namespace

void StagedPayloads::insert(const WriteId& write_id, Payload payload) {
  take(write_id);
  // A slice can keep a receive buffer of several times its size, which only a short queue may do.
  if (used_bytes_ > capacity_bytes_ / kUncopiedCapacityDivisor)
    payload.data = Buffer::copy_from(payload.data.view());
  used_bytes_ += get_memory_size(payload);
  positions_[write_id] = entries_.emplace(entries_.end(), write_id, std::move(payload));
  while (used_bytes_ > capacity_bytes_) take(entries_.front().first);
}

std::optional<Payload> StagedPayloads::take(const WriteId& write_id) {
  const auto node = positions_.extract(write_id);
  if (node.empty()) return std::nullopt;
  Payload payload = std::move(node.mapped()->second);
  entries_.erase(node.mapped());
  used_bytes_ -= get_memory_size(payload);
  return payload;
}

}  // namespace ldfs
