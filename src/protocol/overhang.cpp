#include "protocol/overhang.h"

#include "protocol/cryptography.h"

namespace ldfs {

uint64_t get_visible_size(const FileLayout& layout, GroupId group, const FileSize& file_size) {
  const uint64_t size = file_size.size;
  if (size <= file_size.truncated_size || locate_group(layout, size - 1) == group) return size;
  return std::max(get_stripe(layout, size - 1).begin, file_size.truncated_size);
}

OverhangSeal seal_overhang(const ClusterKey& cluster_key, InodeId inode, uint64_t offset,
                           uint64_t nonce, Payload& payload) {
  const Key key = sign_values(cluster_key.key, "overhang", inode, offset, nonce);
  payload = make_payload(apply_keystream(key, payload.data.view()));
  return {nonce, sign_values(cluster_key.key, "sealed overhang", key, payload.data)};
}

Status unseal_overhang(const ClusterKey& cluster_key, InodeId inode, uint64_t offset,
                       const OverhangSeal& seal, Payload& payload) {
  const Key key = sign_values(cluster_key.key, "overhang", inode, offset, seal.nonce);
  if (!are_keys_equal(seal.signature,
                      sign_values(cluster_key.key, "sealed overhang", key, payload.data))) {
    return make_error(EACCES, "the payload is not the overhang at offset {} of inode {}", offset,
                      inode);
  }
  payload = make_payload(apply_keystream(key, payload.data.view()));
  return OkStatus();
}

}  // namespace ldfs
