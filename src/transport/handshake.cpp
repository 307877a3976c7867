#include "transport/handshake.h"

#include "protocol/cryptography.h"

namespace ldfs {
namespace {

struct Proofs {
  Key acceptor;
  Key connector;
};

Proofs compute_proofs(const Key& credential_secret, const Key& shared_secret,
                      const HelloMessage& hello, const Nonce& acceptor_nonce) {
  return {sign_values(credential_secret, "acceptor proof", shared_secret, hello, acceptor_nonce),
          sign_values(credential_secret, "connector proof", shared_secret, hello, acceptor_nonce)};
}

}  // namespace

Nonce generate_nonce(Random& random) {
  return {random.generate_uint64(), random.generate_uint64()};
}

ConnectorHandshake::ConnectorHandshake(const Credential& credential, SessionId session_nonce,
                                       Random& random, std::string client_name)
    : hello_{.identity = credential.identity,
             .nonce = generate_nonce(random),
             .client_name = std::move(client_name)},
      credential_secret_(credential.secret) {
  const Key private_key = sign_values(credential.secret, "session private key", session_nonce);
  hello_.session_public_key = compute_public_key(private_key);
  shared_secret_ = compute_shared_secret(private_key, credential.cluster_public_key);
}

StatusOr<ProofMessage> ConnectorHandshake::answer_challenge(const Buffer& challenge_body) const {
  const auto challenge = decode<ChallengeMessage>(challenge_body);
  if (!challenge.ok()) return challenge.status();
  if (challenge->cluster_id != hello_.identity.cluster_id) {
    return make_error(EACCES,
                      "the credential is for cluster {:016x}, but the peer is in cluster {:016x}",
                      hello_.identity.cluster_id, challenge->cluster_id);
  }
  if (shared_secret_) {
    const Proofs proofs =
        compute_proofs(credential_secret_, *shared_secret_, hello_, challenge->nonce);
    if (are_keys_equal(proofs.acceptor, challenge->proof)) return ProofMessage{proofs.connector};
  }
  return make_error(EACCES,
                    "authentication failed: the credential was modified, or was not issued with "
                    "the peer's cluster key");
}

AcceptorHandshake::AcceptorHandshake(const ClusterKey& cluster_key, Random& random,
                                     IdentityCheck check_identity)
    : cluster_key_(cluster_key),
      check_identity_(std::move(check_identity)),
      nonce_(generate_nonce(random)) {}

StatusOr<ChallengeMessage> AcceptorHandshake::answer_hello(const Buffer& hello_body) {
  uint16_t version = 0;
  if (Decoder(hello_body).read(version) && version != kWireFormatVersion) {
    // EACCES is the only error of a handshake that a client of version 1 reports without retries.
    return make_error(version == 1 ? EACCES : EPROTONOSUPPORT,
                      "wire format version {} is not supported: expected {}; install the same "
                      "release of ldfs on all clients, servers and managers",
                      version, kWireFormatVersion);
  }
  const auto hello = decode<HelloMessage>(hello_body);
  if (!hello.ok()) return hello.status();
  // The connector sends requests with its proof, and a refusal after that may be lost in a reset.
  LDFS_RETURN_IF_ERROR(check_identity_(hello->identity));
  const std::optional<Key> shared_secret =
      compute_shared_secret(derive_cluster_private_key(cluster_key_), hello->session_public_key);
  if (!shared_secret) return make_error(EACCES, "authentication failed: invalid session key");

  // A connector of another cluster gets a challenge too, from which it learns the cause.
  const Credential credential = issue_credential(cluster_key_, hello->identity);
  const Key session_digest = sign_values(credential.secret, "session", hello->session_public_key);
  claimed_peer_.identity = credential.identity;
  claimed_peer_.name = hello->client_name;
  std::memcpy(claimed_peer_.session.data(), session_digest.data(), sizeof(SessionId));
  const Proofs proofs = compute_proofs(credential.secret, *shared_secret, *hello, nonce_);
  expected_proof_ = proofs.connector;
  return ChallengeMessage{cluster_key_.cluster_id, nonce_, proofs.acceptor};
}

StatusOr<AcceptorHandshake::Peer> AcceptorHandshake::verify_proof(const Buffer& proof_body) const {
  const auto message = decode<ProofMessage>(proof_body);
  if (!message.ok()) return message.status();
  if (!expected_proof_ || !are_keys_equal(*expected_proof_, message->proof)) {
    return make_error(EACCES, "authentication failed: the proof does not match the credential");
  }
  LDFS_RETURN_IF_ERROR(check_identity_(claimed_peer_.identity));
  return claimed_peer_;
}

}  // namespace ldfs
