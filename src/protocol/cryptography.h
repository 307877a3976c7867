// The primitives under credentials and the handshake: HMAC-SHA256, X25519 and AES-256-CTR.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "protocol/credential.h"

namespace ldfs {

Key compute_hmac(const Key& key, std::string_view message);

// Returns the HMAC of the encoded `values`. Each use has its own `purpose`, so that the result of
// one is never valid for another.
template <typename... Values>
Key sign_values(const Key& key, const std::string& purpose, const Values&... values) {
  std::string message = encode(purpose);
  (Encoder(message).write(values), ...);
  return compute_hmac(key, message);
}

// Takes constant time.
bool are_keys_equal(const Key& left, const Key& right);

Key derive_cluster_private_key(const ClusterKey& cluster_key);
Key compute_public_key(const Key& private_key);
// Empty if `peer_public_key` is a point of low order. Results are cached, so a client pays for one
// key agreement however many connections it opens.
std::optional<Key> compute_shared_secret(const Key& private_key, const Key& peer_public_key);

}  // namespace ldfs
