// Mutual authentication in three messages, without I/O. See docs/internals/wire-format.md.
//
// Both proofs depend on the credential's secret and on an X25519 agreement between the session's
// key and the cluster's. So a holder of the same credential can neither pass as the acceptor nor
// join the session.
#pragma once

#include <functional>

#include "common/codec.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"
#include "runtime/runtime.h"

namespace ldfs {

using Nonce = std::array<uint64_t, 2>;

// The first three fields are the same in every version from 5 on. Up to version 4, Hello started
// with the sender's only version.
struct HelloMessage {
  static constexpr MessageType kType = MessageType::kHello;

  uint16_t max_wire_version = 0;
  uint16_t min_wire_version = 0;
  std::string release_version;
  Identity identity;
  Key session_public_key{};
  Nonce nonce{};
  std::string client_name;  // Not verified.

  bool is_valid() const { return client_name.size() <= 2 * kMaxNodeNameLength; }
};

struct ChallengeMessage {
  static constexpr MessageType kType = MessageType::kChallenge;

  Key proof{};                // Covers all bytes of Hello, and the remaining bytes of this message.
  uint16_t wire_version = 0;  // The highest that both ends support.
  ClusterId cluster_id = 0;
  Nonce nonce{};
};

struct ProofMessage {
  static constexpr MessageType kType = MessageType::kProof;

  Key proof{};
};

Nonce generate_nonce(Random& random);

class ConnectorHandshake {
 public:
  struct Answer {
    ProofMessage proof;
    uint16_t wire_version = 0;
  };

  ConnectorHandshake(const Credential& credential, SessionId session_nonce, Random& random,
                     std::string client_name = {}, const Release& release = get_release());

  const HelloMessage& get_hello() const { return hello_; }
  // Fails with EACCES unless the acceptor holds the cluster key that issued the credential.
  StatusOr<Answer> answer_challenge(const MessageBody& challenge_body) const;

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
    uint16_t wire_version = 0;
  };

  AcceptorHandshake(
      const ClusterKey& cluster_key, Random& random, const Release& release = get_release(),
      IdentityCheck check_identity = [](const Identity&) { return OkStatus(); });

  bool has_answered_hello() const { return expected_proof_.has_value(); }
  // Fails with EPROTONOSUPPORT if the two releases have no wire version in common.
  StatusOr<ChallengeMessage> answer_hello(const MessageBody& hello_body);
  // Fails with EACCES unless the connector holds the credential of the identity that it claimed.
  // Both methods also return the error of `check_identity`.
  StatusOr<Peer> verify_proof(const MessageBody& proof_body) const;

 private:
  ClusterKey cluster_key_;
  const Release* release_;
  IdentityCheck check_identity_;
  Nonce nonce_;
  Peer claimed_peer_;
  std::optional<Key> expected_proof_;
};

}  // namespace ldfs
