#include "protocol/cryptography.h"

#include <absl/container/flat_hash_map.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <atomic>
#include <mutex>

namespace ldfs {
namespace {

constexpr size_t kMaxCachedSecrets = 28'000;
constexpr size_t kContextCount = 32;
constexpr Key kBasePoint{9};

struct OpenSslDeleter {
  void operator()(EVP_CIPHER_CTX* context) const { EVP_CIPHER_CTX_free(context); }
  void operator()(EVP_MAC* mac) const { EVP_MAC_free(mac); }
  void operator()(EVP_MAC_CTX* context) const { EVP_MAC_CTX_free(context); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(EVP_PKEY_CTX* context) const { EVP_PKEY_CTX_free(context); }
};

template <typename T>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter>;

OpenSslPointer<EVP_MAC_CTX> create_hmac_context() {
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

// These two have OpenSSL objects and results that are expensive to create.
class HmacContext {
 public:
  Key compute_hmac(const Key& key, std::string_view message) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(message.data());
    // Without a key, OpenSSL continues from the digests of the previous one.
    const bool is_new_key = !key_ || !are_keys_equal(*key_, key);
    key_ = key;
    Key result{};
    size_t size = 0;
    LDFS_CHECK(EVP_MAC_init(hmac_.get(), is_new_key ? key.data() : nullptr,
                            is_new_key ? key.size() : 0, nullptr) == 1 &&
               EVP_MAC_update(hmac_.get(), bytes, message.size()) == 1 &&
               EVP_MAC_final(hmac_.get(), result.data(), &size, result.size()) == 1);
    return result;
  }

 private:
  OpenSslPointer<EVP_MAC_CTX> hmac_ = create_hmac_context();
  std::optional<Key> key_;
};

class AgreementContext {
 public:
  std::optional<Key> compute_shared_secret(const Key& private_key, const Key& point) {
    if (secrets_.size() >= kMaxCachedSecrets) secrets_.clear();
    const auto [entry, is_new] = secrets_.try_emplace({private_key, point});
    if (is_new) entry->second = compute_x25519(private_key, point);
    return entry->second;
  }

 private:
  // An import costs as much as a key agreement, and a server always imports the same key.
  void import_private_key(const Key& private_key) {
    if (agreement_ && are_keys_equal(imported_key_, private_key)) return;
    imported_key_ = private_key;
    const OpenSslPointer<EVP_PKEY> key(EVP_PKEY_new_raw_private_key(
        EVP_PKEY_X25519, nullptr, private_key.data(), private_key.size()));
    LDFS_CHECK(key, "OpenSSL does not provide X25519");
    agreement_.reset(EVP_PKEY_CTX_new(key.get(), nullptr));
    LDFS_CHECK(agreement_ && EVP_PKEY_derive_init(agreement_.get()) == 1);
  }

  std::optional<Key> compute_x25519(const Key& private_key, const Key& point) {
    import_private_key(private_key);
    const OpenSslPointer<EVP_PKEY> peer(
        EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, point.data(), point.size()));
    Key result{};
    size_t size = result.size();
    if (!peer || EVP_PKEY_derive_set_peer(agreement_.get(), peer.get()) != 1 ||
        EVP_PKEY_derive(agreement_.get(), result.data(), &size) != 1) {
      return std::nullopt;
    }
    return result;
  }

  Key imported_key_{};
  OpenSslPointer<EVP_PKEY_CTX> agreement_;
  absl::flat_hash_map<std::pair<Key, Key>, std::optional<Key>> secrets_;
};

// Calls `use` with one of the process's contexts, or with a temporary one if all are locked, since
// their owners may not exist after fork(). They are not thread-local and never destroyed, because
// applications write files from exit handlers, which run after thread-local destructors.
template <typename Context>
auto use_context(size_t first_index, auto use) {
  struct alignas(64) Slot {
    std::mutex mutex;
    std::optional<Context> context;
  };
  static auto* const pool = [] {
    // A client's thread may still be in a handshake while the application exits.
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
    return new std::array<Slot, kContextCount>();
  }();
  for (size_t count = 0; count < kContextCount; ++count) {
    auto& [mutex, context] = (*pool)[(first_index + count) % kContextCount];
    if (const std::unique_lock lock{mutex, std::try_to_lock})
      return use(context ? *context : context.emplace());
  }
  Context temporary;
  return use(temporary);
}

}  // namespace

Key compute_hmac(const Key& key, std::string_view message) {
  // A context that stays with one thread stays in the cache of one core.
  static std::atomic<size_t> thread_count = 0;
  thread_local const size_t thread_index = thread_count++;
  return use_context<HmacContext>(
      thread_index, [&](HmacContext& context) { return context.compute_hmac(key, message); });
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
  return use_context<AgreementContext>(/*first_index=*/0, [&](AgreementContext& context) {
    return context.compute_shared_secret(private_key, peer_public_key);
  });
}

}  // namespace ldfs
