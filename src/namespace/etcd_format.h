// The values that the leases and the revoked credentials have in etcd; see
// docs/internals/etcd-format.md. A value is the format version followed by the encoding of one
// struct. No such struct is part of the wire format, and changing one needs a new format version.
#pragma once

#include <string>
#include <string_view>

#include "common/codec.h"
#include "namespace/store_view.h"
#include "protocol/stored_structs.h"

namespace ldfs {

inline constexpr char kEtcdValueVersion = 1;

inline constexpr std::string_view kRevokedCredentialsKey = "credentials/revoked";
inline constexpr std::string_view kLongestLeaseKey = "leases/longest";

template <typename T>
std::string encode_stored_value(const T& value) {
  return kEtcdValueVersion + encode(value);
}

template <typename T>
StatusOr<T> decode_stored_value(const std::string& key, std::string_view bytes) {
  if (bytes.starts_with(kEtcdValueVersion)) {
    if (StatusOr<T> value = decode<T>(bytes.substr(1)); value.ok()) return value;
  }
  return make_error(EIO, "the value of etcd key {:?} is not in format version {:d}", key,
                    kEtcdValueVersion);
}

template <typename T>
struct StoredValue {
  T value{};
  Revision revision = 0;

  bool exists() const { return revision != 0; }
};

template <typename T>
StatusOr<StoredValue<T>> read_stored_value(StoreView& view, const std::string& key) {
  const StatusOr<VersionedValue> contents = view.read_key(key);
  LDFS_RETURN_IF_ERROR(contents.status());
  if (contents->revision == 0) return StoredValue<T>{};
  StatusOr<T> value = decode_stored_value<T>(key, contents->value);
  LDFS_RETURN_IF_ERROR(value.status());
  return StoredValue<T>{*std::move(value), contents->revision};
}

}  // namespace ldfs
