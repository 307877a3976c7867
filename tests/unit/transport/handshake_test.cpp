// The handshake between different releases.
#include "transport/handshake.h"

#include <gmock/gmock.h>

#include "unit/transport/transport_fixture.h"

namespace ldfs {
namespace {

using testing::HasSubstr;

MessageBody append_bytes(const MessageBody& body, std::string_view bytes) {
  return MessageBody(Buffer::copy_from(std::string(body.view()).append(bytes)));
}

class HandshakeTest : public TransportFixture {
 protected:
  ConnectorHandshake make_connector(const Release& release) {
    return {make_credential(), {5, 6}, client_runtime.random, "", release};
  }

  StatusOr<uint16_t> negotiate_version(const Release& connector_release) {
    const ConnectorHandshake connector = make_connector(connector_release);
    AcceptorHandshake acceptor = acceptor_;
    const auto challenge = acceptor.answer_hello(encode_message(connector.get_hello()));
    if (!challenge.ok()) return challenge.status();
    const auto answer = connector.answer_challenge(encode_message(*challenge)).value();
    EXPECT_EQ(acceptor.verify_proof(encode_message(answer.proof))->wire_version,
              answer.wire_version);
    return answer.wire_version;
  }

  const Release release_{"0.7.0", 6, 7};
  AcceptorHandshake acceptor_{kClusterKey, server_runtime.random, release_};
};

INSTANTIATE_TEST_SUITE_P(, HandshakeTest, testing::Values(false), get_network_name);

TEST_P(HandshakeTest, SelectsHighestCommonVersion) {
  EXPECT_EQ(negotiate_version({"0.6.0", 5, 6}).value(), 6);
  EXPECT_EQ(negotiate_version({"0.7.0", 6, 7}).value(), 7);
  EXPECT_EQ(negotiate_version({"0.8.0", 7, 8}).value(), 7);
}

TEST_P(HandshakeTest, NamesReleaseToInstall) {
  for (const auto& [status, expected] : {
           std::pair(negotiate_version({"0.5.0", 5, 5}).status(),
                     "0.5.0 (wire version 5) is too old"),
           std::pair(negotiate_version({"0.9.0", 8, 9}).status(),
                     "0.9.0 (wire version 8 or later) is too new"),
           std::pair(negotiate_version({"ignored", 0, 1}).status(),
                     "0.1.0 (wire version 1) is too old"),
       }) {
    EXPECT_EQ(get_errno(status), EPROTONOSUPPORT);
    EXPECT_THAT(get_message(status), HasSubstr(expected));
    EXPECT_THAT(get_message(status), HasSubstr("install ldfs 0.7.0"));
  }
}

TEST_P(HandshakeTest, ProofsCoverVersionsAndUnknownFields) {
  const ConnectorHandshake connector = make_connector(release_);
  const MessageBody hello_body = encode_message(connector.get_hello());
  const auto check_challenge = [&](const MessageBody& body) {
    return get_errno(connector.answer_challenge(body).status());
  };
  const auto check_hello = [&](const MessageBody& body) {
    return check_challenge(encode_message(acceptor_.answer_hello(body).value()));
  };
  EXPECT_EQ(check_hello(hello_body), 0);
  EXPECT_EQ(check_hello(append_bytes(hello_body, "field")), EACCES);
  HelloMessage hello = connector.get_hello();
  hello.max_wire_version = 6;
  EXPECT_EQ(check_hello(encode_message(hello)), EACCES);

  ChallengeMessage challenge = acceptor_.answer_hello(hello_body).value();
  EXPECT_EQ(check_challenge(append_bytes(encode_message(challenge), "field")), EACCES);
  challenge.wire_version = 6;
  EXPECT_EQ(check_challenge(encode_message(challenge)), EACCES);
  challenge.wire_version = 5;
  EXPECT_EQ(check_challenge(encode_message(challenge)), EPROTO);
}

TEST_P(HandshakeTest, RejectsEveryPrefixOfChallenge) {
  const ConnectorHandshake connector = make_connector(release_);
  const MessageBody body =
      encode_message(acceptor_.answer_hello(encode_message(connector.get_hello())).value());
  for (size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(connector.answer_challenge(MessageBody(body.slice(0, size))).ok());
  }
}

TEST(CapabilityTest, SignatureCoversFieldsOfLaterRelease) {
  const ClusterKey key{1, {2}};
  const Identity holder{.uid = 5};
  const Capability signed_capability =
      sign_capability(key, holder, {.received_layout = {.unknown_fields = "field"}});
  const MessageBody body = encode_message(signed_capability);
  const auto verify_body = [&](const MessageBody& received_body) {
    return verify_capability(key, holder, decode<Capability>(received_body).value());
  };
  EXPECT_TRUE(verify_body(body));
  EXPECT_FALSE(verify_body(append_bytes(body, "x")));
  EXPECT_FALSE(verify_body(MessageBody(body.slice(0, body.size() - std::strlen("field")))));
}

}  // namespace
}  // namespace ldfs
