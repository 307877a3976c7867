#include "protocol/cryptography.h"

#include <absl/container/flat_hash_map.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

namespace ldfs {
namespace {

constexpr size_t kMaxCachedSecrets = 28'000;
constexpr Key kBasePoint{9};

struct OpenSslDeleter {
  void operator()(EVP_MAC* mac) const { EVP_MAC_free(mac); }
  void operator()(EVP_MAC_CTX* context) const { EVP_MAC_CTX_free(context); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(EVP_PKEY_CTX* context) const { EVP_PKEY_CTX_free(context); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

OpenSslPointer<EVP_MAC_CTX> create_hmac_context() {
  // A client's thread may still be in a handshake while the application exits.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  const OpenSslPointer<EVP_MAC> mac(EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr));
  LDFS_CHECK(mac, "OpenSSL does not provide HMAC");
  OpenSslPointer<EVP_MAC_CTX> context(EVP_MAC_CTX_new(mac.get()));
  std::string digest_name = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  LDFS_CHECK(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

// An import costs as much as a key agreement, and a server always imports the same key.
EVP_PKEY* import_private_key(const Key& private_key) {
  thread_local Key last_key;
  thread_local OpenSslPointer<EVP_PKEY> imported;
  if (!imported || !are_keys_equal(last_key, private_key)) {
    last_key = private_key;
    imported.reset(EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, private_key.data(),
                                                private_key.size()));
    LDFS_CHECK(imported, "OpenSSL does not provide X25519");
  }
  return imported.get();
}

std::optional<Key> compute_x25519(const Key& private_key, const Key& point) {
  const OpenSslPointer<EVP_PKEY_CTX> context(
      EVP_PKEY_CTX_new(import_private_key(private_key), nullptr));
  const OpenSslPointer<EVP_PKEY> peer(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, point.data(), point.size()));
  LDFS_CHECK(context && peer && EVP_PKEY_derive_init(context.get()) == 1);
  Key result{};
  size_t size = result.size();
  if (EVP_PKEY_derive_set_peer(context.get(), peer.get()) != 1 ||
      EVP_PKEY_derive(context.get(), result.data(), &size) != 1) {
    return std::nullopt;
  }
  return result;
}

}  // namespace

Key compute_hmac(const Key& key, std::string_view message) {
  thread_local const OpenSslPointer<EVP_MAC_CTX> context = create_hmac_context();
  const auto* bytes = reinterpret_cast<const uint8_t*>(message.data());
  Key result{};
  size_t size = 0;
  LDFS_CHECK(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
             EVP_MAC_update(context.get(), bytes, message.size()) == 1 &&
             EVP_MAC_final(context.get(), result.data(), &size, result.size()) == 1);
  return result;
}

bool are_keys_equal(const Key& left, const Key& right) {
  return CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Key derive_cluster_private_key(const ClusterKey& cluster_key) {
  return sign_values(cluster_key.key, "cluster private key");
}

Key compute_public_key(const Key& private_key) {
  return compute_shared_secret(private_key, kBasePoint).value();
}

std::optional<Key> compute_shared_secret(const Key& private_key, const Key& peer_public_key) {
  static thread_local absl::flat_hash_map<std::pair<Key, Key>, std::optional<Key>> cache;
  if (cache.size() >= kMaxCachedSecrets) cache.clear();
  const auto [entry, is_new] = cache.try_emplace({private_key, peer_public_key});
  if (is_new) entry->second = compute_x25519(private_key, peer_public_key);
  return entry->second;
}

}  // namespace ldfs
