#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "protocol/namespace_messages.h"

namespace ldfs {

// The InodeTokens that a client has received or used most recently. Only a client with a user
// credential gets any, and it needs them only below a directory that its user cannot list.
class InodeTokenCache {
 public:
  void add_token(const Attributes& attributes) {
    if (attributes.token != 0) store_token(attributes.layout.inode, attributes.token);
  }

  // No token is evicted while `is_in_use` returns true for its inode.
  void set_use_predicate(std::function<bool(InodeId)> is_in_use) {
    is_in_use_ = std::move(is_in_use);
  }

  void attach_token(Location& location) {
    for (const auto* generation : {&recent_tokens_, &older_tokens_, &retained_tokens_}) {
      const auto found = generation->find(location.base);
      if (found == generation->end()) continue;
      location.base_token = found->second;
      store_token(location.base, location.base_token);
      return;
    }
  }

 private:
  // The most that a hash map of 2^20 slots holds without growing.
  static constexpr size_t kGenerationSize = size_t{7} << 17U;

  void store_token(InodeId inode, InodeToken token) {
    recent_tokens_[inode] = token;
    if (recent_tokens_.size() < kGenerationSize) return;
    absl::erase_if(retained_tokens_,
                   [this](const auto& entry) { return !is_in_use_(entry.first); });
    for (const auto& entry : older_tokens_) {
      if (is_in_use_(entry.first)) retained_tokens_.insert(entry);
    }
    older_tokens_ = std::exchange(recent_tokens_, {});
  }

  absl::flat_hash_map<InodeId, InodeToken> recent_tokens_;
  absl::flat_hash_map<InodeId, InodeToken> older_tokens_;
  absl::flat_hash_map<InodeId, InodeToken> retained_tokens_;
  std::function<bool(InodeId)> is_in_use_ = [](InodeId) { return false; };
};

}  // namespace ldfs
