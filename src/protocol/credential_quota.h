#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

namespace ldfs {

// Divides `capacity` units of a resource among credentials. Each may hold up to 3/4 of what the
// others leave. So one credential that all nodes share can use most of it, and none can use all.
class CredentialQuota {
 public:
  explicit CredentialQuota(uint64_t capacity) : capacity_(capacity) {}

  uint64_t get_count(uint64_t credential_id) const {
    const auto found = counts_.find(credential_id);
    return found == counts_.end() ? 0 : found->second;
  }

  bool can_acquire(uint64_t credential_id) const {
    const uint64_t count = get_count(credential_id);
    return is_within_share(count + 1, total_count_ - count);
  }
  uint64_t get_remaining_count(uint64_t credential_id) const {
    const uint64_t count = get_count(credential_id);
    return can_acquire(credential_id) ? get_share(capacity_ - (total_count_ - count)) - count : 0;
  }
  // For a unit that get_remaining_count() has admitted, in a race with others, and whose effect
  // cannot be undone. Half of what the share leaves stays free.
  bool can_exceed_share(uint64_t credential_id) const {
    if (total_count_ >= capacity_) return false;
    const uint64_t free_count = capacity_ - total_count_;
    const uint64_t available_count = free_count + get_count(credential_id);
    return 2 * (free_count - 1) >= available_count - get_share(available_count);
  }
  // For a unit that the credential claims to have held before. Unlike can_acquire(), the result
  // does not depend on the order in which the credentials return.
  bool can_reclaim(uint64_t credential_id) const {
    return is_within_share(get_count(credential_id) + 1, 0);
  }

  void acquire(uint64_t credential_id) {
    ++counts_[credential_id];
    ++total_count_;
  }
  void release(uint64_t credential_id, uint64_t count = 1) {
    total_count_ -= count;
    if ((counts_[credential_id] -= count) == 0) counts_.erase(credential_id);
  }

 private:
  static uint64_t get_share(uint64_t count) { return (count / 4 * 3) + (count % 4 * 3 / 4); }
  bool is_within_share(uint64_t count, uint64_t other_count) const {
    return other_count <= capacity_ && count <= get_share(capacity_ - other_count);
  }

  uint64_t capacity_;
  uint64_t total_count_ = 0;
  absl::flat_hash_map<uint64_t, uint64_t> counts_;
};

}  // namespace ldfs
