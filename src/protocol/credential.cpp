#include "protocol/credential.h"

#include "common/checksum.h"
#include "protocol/cryptography.h"

namespace ldfs {

JobId Capability::compute_job_id() const {
  return (uint64_t{opener_uid} << 32) | (job_name.empty() ? 0 : compute_crc32c(job_name));
}

Credential issue_credential(const ClusterKey& cluster_key, Identity identity) {
  identity.cluster_id = cluster_key.cluster_id;
  // Issued credentials depend on this list of fields.
  const auto& [cluster_id, credential_id, role, uid, gids, expiry_time] = identity;
  Key secret =
      sign_values(cluster_key.key, "credential", cluster_id, credential_id, role, uid, gids);
  if (expiry_time) secret = sign_values(secret, "expiry", *expiry_time);
  return {std::move(identity), secret, compute_public_key(derive_cluster_private_key(cluster_key))};
}

Capability sign_capability(const ClusterKey& cluster_key, const Identity& holder,
                           Capability capability) {
  capability.signature = {};
  std::string signed_bytes;
  Encoder<std::string, Format::kWire>(signed_bytes).write_fields(capability.get_signed_part());
  capability.signature =
      sign_values(cluster_key.key, "capability", cluster_key.cluster_id, holder, signed_bytes);
  return capability;
}

bool verify_capability(const ClusterKey& cluster_key, const Identity& holder,
                       const Capability& capability) {
  return are_keys_equal(capability.signature,
                        sign_capability(cluster_key, holder, capability).signature);
}

}  // namespace ldfs
