// Mutual authentication in three messages, without I/O. See docs/internals/wire-format.md.
//
// Both proofs depend on the credential's secret and on an X25519 agreement between the session's
// key and the cluster's. So a holder of the same credential can neither pass as the acceptor nor
// join the session.
#pragma once

#include <functional>

#include "common/buffer.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"
#include "runtime/runtime.h"

namespace ldfs {

using Nonce = std::array<uint64_t, 2>;

struct HelloMessage {
  static constexpr MessageType kType = MessageType::kHello;

  uint16_t wire_version = kWireFormatVersion;  // The first field in every version.
  Identity identity;
  Key session_public_key{};
  Nonce nonce{};
  std::string client_name;  // Not verified.

  bool is_valid() const { return client_name.size() <= 2 * kMaxNodeNameLength; }
};

struct ChallengeMessage {
  static constexpr MessageType kType = MessageType::kChallenge;

  ClusterId cluster_id = 0;
  Nonce nonce{};
  Key proof{};
};

struct ProofMessage {
  static constexpr MessageType kType = MessageType::kProof;

  Key proof{};
};

Nonce generate_nonce(Random& random);

class ConnectorHandshake {
 public:
  ConnectorHandshake(const Credential& credential, SessionId session_nonce, Random& random,
                     std::string client_name = {});

  const HelloMessage& get_hello() const { return hello_; }
  // Fails with EACCES unless the acceptor holds the cluster key that issued the credential.
  StatusOr<ProofMessage> answer_challenge(const Buffer& challenge_body) const;

 private:
  HelloMessage hello_;
  Key credential_secret_;
  std::optional<Key> shared_secret_;
};

class AcceptorHandshake {
 public:
  using IdentityCheck = std::function<Status(const Identity&)>;

  struct Peer {
    Identity identity;
    SessionId session{};
    std::string name;
  };

  AcceptorHandshake(
      const ClusterKey& cluster_key, Random& random,
      IdentityCheck check_identity = [](const Identity&) { return OkStatus(); });

  bool has_answered_hello() const { return expected_proof_.has_value(); }
  StatusOr<ChallengeMessage> answer_hello(const Buffer& hello_body);
  // Fails with EACCES unless the connector holds the credential of the identity that it claimed.
  // Both methods also return the error of `check_identity`.
  StatusOr<Peer> verify_proof(const Buffer& proof_body) const;

 private:
  ClusterKey cluster_key_;
  IdentityCheck check_identity_;
  Nonce nonce_;
  Peer claimed_peer_;
  std::optional<Key> expected_proof_;
};

}  // namespace ldfs
