#include "transport/handshake.h"

#include "protocol/cryptography.h"

namespace ldfs {
namespace {

struct Proofs {
  Key acceptor;
  Key connector;
};

Proofs compute_proofs(const Key& credential_secret, const Key& shared_secret,
                      const Buffer& hello_body, const Buffer& challenge_body) {
  const Buffer challenge = challenge_body.slice(sizeof(Key), challenge_body.size() - sizeof(Key));
  return {sign_values(credential_secret, "acceptor proof", shared_secret, hello_body, challenge),
          sign_values(credential_secret, "connector proof", shared_secret, hello_body, challenge)};
}

// Reads only the fields of Hello that every version has.
StatusOr<Release> decode_connector_release(const MessageBody& hello_body) {
  constexpr uint16_t kFirstNegotiatedVersion = 5;
  constexpr size_t kMaxReleaseVersionLength = 64;
  Decoder decoder(hello_body);
  Release release;
  if (decoder.read(release.max_wire_version)) {
    if (const uint16_t version = release.max_wire_version; version < kFirstNegotiatedVersion) {
      return Release{fmt::format("0.{}.0", version), version, version};
    }
    if (decoder.read(release.min_wire_version) && decoder.read(release.version) &&
        release.version.size() <= kMaxReleaseVersionLength) {
      return release;
    }
  }
  return make_error(EBADMSG, "the Hello message does not start with a range of wire versions");
}

StatusOr<uint16_t> negotiate_wire_version(const Release& acceptor, const Release& connector) {
  const uint16_t version = std::min(acceptor.max_wire_version, connector.max_wire_version);
  if (version < acceptor.min_wire_version) {
    return make_error(EPROTONOSUPPORT,
                      "ldfs {0} (wire version {1}) is too old for a node with ldfs {2} (wire "
                      "version {3} or later); install ldfs {2} on the connecting host",
                      connector.version, connector.max_wire_version, acceptor.version,
                      acceptor.min_wire_version);
  }
  if (version < connector.min_wire_version) {
    return make_error(EPROTONOSUPPORT,
                      "ldfs {0} (wire version {1} or later) is too new for a node with ldfs {2} "
                      "(wire version {3}); install ldfs {2} on the connecting host, or upgrade "
                      "the servers and managers first",
                      connector.version, connector.min_wire_version, acceptor.version,
                      acceptor.max_wire_version);
  }
  return version;
}

}  // namespace

Nonce generate_nonce(Random& random) {
  return {random.generate_uint64(), random.generate_uint64()};
}

ConnectorHandshake::ConnectorHandshake(const Credential& credential, SessionId session_nonce,
                                       Random& random, std::string client_name,
                                       const Release& release)
    : hello_{.max_wire_version = release.max_wire_version,
             .min_wire_version = release.min_wire_version,
             .release_version = release.version,
             .identity = credential.identity,
             .nonce = generate_nonce(random),
             .client_name = std::move(client_name)},
      credential_secret_(credential.secret) {
  const Key private_key = sign_values(credential.secret, "session private key", session_nonce);
  hello_.session_public_key = compute_public_key(private_key);
  shared_secret_ = compute_shared_secret(private_key, credential.cluster_public_key);
}

StatusOr<ConnectorHandshake::Answer> ConnectorHandshake::answer_challenge(
    const MessageBody& challenge_body) const {
  const auto challenge = decode<ChallengeMessage>(challenge_body);
  if (!challenge.ok()) return challenge.status();
  if (challenge->wire_version < hello_.min_wire_version ||
      challenge->wire_version > hello_.max_wire_version) {
    return make_error(EPROTO, "the peer selected wire version {}, which is not in [{}, {}]",
                      challenge->wire_version, hello_.min_wire_version, hello_.max_wire_version);
  }
  if (challenge->cluster_id != hello_.identity.cluster_id) {
    return make_error(EACCES,
                      "the credential is for cluster {:016x}, but the peer is in cluster {:016x}",
                      hello_.identity.cluster_id, challenge->cluster_id);
  }
  if (shared_secret_) {
    const Proofs proofs =
        compute_proofs(credential_secret_, *shared_secret_, encode_message(hello_), challenge_body);
    if (are_keys_equal(proofs.acceptor, challenge->proof)) {
      return Answer{{proofs.connector}, challenge->wire_version};
    }
  }
  return make_error(EACCES,
                    "authentication failed: the credential was modified, or was not issued with "
                    "the peer's cluster key");
}

AcceptorHandshake::AcceptorHandshake(const ClusterKey& cluster_key, Random& random,
                                     const Release& release, IdentityCheck check_identity)
    : cluster_key_(cluster_key),
      release_(&release),
      check_identity_(std::move(check_identity)),
      nonce_(generate_nonce(random)) {}

StatusOr<ChallengeMessage> AcceptorHandshake::answer_hello(const MessageBody& hello_body) {
  const StatusOr<Release> connector_release = decode_connector_release(hello_body);
  if (!connector_release.ok()) return connector_release.status();
  const StatusOr<uint16_t> wire_version = negotiate_wire_version(*release_, *connector_release);
  if (!wire_version.ok()) return wire_version.status();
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
  claimed_peer_.wire_version = *wire_version;
  ChallengeMessage challenge{{}, *wire_version, cluster_key_.cluster_id, nonce_};
  const Proofs proofs =
      compute_proofs(credential.secret, *shared_secret, hello_body, encode_message(challenge));
  expected_proof_ = proofs.connector;
  challenge.proof = proofs.acceptor;
  return challenge;
}

StatusOr<AcceptorHandshake::Peer> AcceptorHandshake::verify_proof(
    const MessageBody& proof_body) const {
  const auto message = decode<ProofMessage>(proof_body);
  if (!message.ok()) return message.status();
  if (!expected_proof_ || !are_keys_equal(*expected_proof_, message->proof)) {
    return make_error(EACCES, "authentication failed: the proof does not match the credential");
  }
  LDFS_RETURN_IF_ERROR(check_identity_(claimed_peer_.identity));
  return claimed_peer_;
}

}  // namespace ldfs
