// Peers that send malformed bytes, stall, or lack the key that their role requires.
#include "protocol/cryptography.h"
#include "transport/handshake.h"
#include "unit/transport/transport_fixture.h"

namespace ldfs {
namespace {

std::string encode_frame(MessageType type, std::string_view body, uint32_t request_id = 0) {
  FrameHeader header{
      static_cast<uint32_t>(body.size()), type, 0, request_id, {}, compute_crc32c(body)};
  header.header_checksum = header.compute_header_checksum();
  return encode(header).append(body);
}

class FaultyPeerTest : public TransportFixture {
 protected:
  std::unique_ptr<Stream> open_stream() {
    auto stream = client_runtime.network.connect(address);
    stream->set_reading_enabled(false);
    return stream;
  }

  void write_bytes(Stream& stream, std::string_view bytes) {
    ASSERT_TRUE(run_until([&] {
      bytes.remove_prefix(stream.write({&bytes, 1}).value_or(bytes.size()));
      return bytes.empty();
    }));
  }

  Frame read_frame(Stream& stream) {
    FrameReader reader;
    std::optional<Frame> frame;
    EXPECT_TRUE(run_until([&] {
      reader.commit_read(stream.read(reader.prepare_read()).value());
      frame = reader.take_frame(kMaxServerFrameSize).value();
      return frame.has_value();
    }));
    return frame.value();
  }

  // Returns the proof that would complete the handshake.
  std::string start_handshake(Stream& stream) {
    write_bytes(stream,
                encode_frame(MessageType::kHello, encode_message(handshake_.get_hello()).view()));
    const ProofMessage proof = handshake_.answer_challenge(read_frame(stream).body).value().proof;
    return encode_frame(MessageType::kProof, encode(proof));
  }

  std::unique_ptr<Stream> open_authenticated_stream() {
    auto stream = open_stream();
    write_bytes(*stream, start_handshake(*stream));
    return stream;
  }

  bool is_rejected(const std::unique_ptr<Stream>& stream, std::string_view bytes) {
    write_bytes(*stream, bytes);
    return run_until([&] { return stream->is_closed_by_peer(); });
  }

  // Longer than run_until() waits, so that it cannot stand in for a rejection.
  void SetUp() override { start_server({.cluster_key = kClusterKey, .handshake_timeout = 1h}); }

  ConnectorHandshake handshake_{make_credential(), {5, 6}, client_runtime.random};
};

INSTANTIATE_TEST_SUITE_P(, FaultyPeerTest, testing::Bool(), get_network_name);

TEST_P(FaultyPeerTest, RejectsInvalidFramesBeforeAuthentication) {
  EXPECT_TRUE(is_rejected(open_stream(), "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"));
  EXPECT_TRUE(is_rejected(open_stream(), encode_frame(HeldRequest::kType, "")));
  EXPECT_TRUE(is_rejected(open_stream(), encode_frame(MessageType::kProof, encode(Key{}))));
  const std::string oversized = encode_frame(MessageType::kHello, std::string(5000, 'x'));
  EXPECT_TRUE(is_rejected(open_stream(), oversized.substr(0, sizeof(FrameHeader))));
  EXPECT_TRUE(accepted.empty());
  EXPECT_EQ(call_echo(connect()), OkStatus());
}

TEST_P(FaultyPeerTest, ClosesSilentConnectionAfterHandshakeTimeout) {
  start_server({.cluster_key = kClusterKey, .handshake_timeout = 10ms});
  EXPECT_TRUE(is_rejected(open_stream(), ""));
}

TEST_P(FaultyPeerTest, RejectsReplayedProof) {
  const std::string proof = start_handshake(*open_stream());
  const auto stream = open_stream();
  start_handshake(*stream);
  EXPECT_TRUE(is_rejected(stream, proof));
  EXPECT_TRUE(accepted.empty());
}

TEST_P(FaultyPeerTest, CredentialSecretAloneDoesNotProveAcceptor) {
  const auto answer_proof_from = [&](const Key& private_key) {
    const HelloMessage& hello = handshake_.get_hello();
    const Key shared_secret = compute_shared_secret(private_key, hello.session_public_key).value();
    ChallengeMessage challenge{{}, hello.max_wire_version, kClusterKey.cluster_id};
    const std::string signed_bytes(encode_message(challenge).view().substr(sizeof(Key)));
    challenge.proof = sign_values(make_credential().secret, "acceptor proof", shared_secret,
                                  Buffer(encode_message(hello)), signed_bytes);
    return get_errno(handshake_.answer_challenge(encode_message(challenge)).status());
  };
  EXPECT_EQ(answer_proof_from(derive_cluster_private_key(kClusterKey)), 0);
  EXPECT_EQ(answer_proof_from(make_credential().secret), EACCES);
}

TEST_P(FaultyPeerTest, DetectsFlippedBitInEveryByte) {
  const std::string frame = encode_frame(HeldRequest::kType, "body");
  for (size_t index = 0; index < frame.size(); ++index) {
    std::string corrupt = frame;
    corrupt[index] ^= 0x10;
    ASSERT_TRUE(is_rejected(open_authenticated_stream(), corrupt));
    EXPECT_EQ(get_errno(server_errors.at(index)), EBADMSG);
  }
  EXPECT_TRUE(held_frames.empty());
}

TEST_P(FaultyPeerTest, StalledFramesBlockNobodyAndCanResume) {
  start_server({.cluster_key = kClusterKey, .request_memory_bytes = 100'000});
  const std::string body(kMiB, 'x');
  const std::string frame = encode_frame(HeldRequest::kType, body);
  std::vector<std::unique_ptr<Stream>> streams(4);
  for (auto& stream : streams) {
    stream = open_authenticated_stream();
    write_bytes(*stream, frame.substr(0, 30'000));
  }
  EXPECT_EQ(call_echo(connect(), 47'008), OkStatus());
  write_bytes(*streams[0], frame.substr(30'000));
  ASSERT_TRUE(run_until([&] { return !held_frames.empty(); }));
  EXPECT_TRUE(held_frames[0].body.view() == body);
}

TEST_P(FaultyPeerTest, StopsReadingClientThatIgnoresReplies) {
  const auto stream = open_authenticated_stream();
  const EchoRequest request{"", {make_filled_buffer(256 * kKiB)}};
  FrameWriter writer;
  for (int index = 1; index <= 1024; ++index)
    writer.append_frame(EchoRequest::kType, index, request);
  const auto other_client = connect();
  for (int round = 0; round < 500; ++round) {
    ASSERT_EQ(writer.write_to(*stream), OkStatus());
    ASSERT_EQ(call_echo(other_client), OkStatus());
  }
  EXPECT_GT(accepted[0]->get_unsent_bytes(), kMiB);
  EXPECT_LT(accepted[0]->get_unsent_bytes(), 2 * kMiB);
}

TEST(CredentialDeathTest, CanBeIssuedFromExitHandler) {
  static const Key expected = issue_credential({1, {2}}, {}).secret;
  const auto verify_secret = [] {
    _exit(issue_credential({1, {2}}, {}).secret == expected ? 0 : 1);
  };
  EXPECT_EXIT((std::atexit(verify_secret), std::exit(2)), testing::ExitedWithCode(0), "");
}

TEST(CapabilityTest, IsBoundToHolderClusterAndContents) {
  const ClusterKey key{1, {2}};
  const Identity holder{.uid = 5};
  const Capability capability = sign_capability(key, holder, {.can_read = true});
  EXPECT_TRUE(verify_capability(key, holder, capability));
  EXPECT_FALSE(verify_capability(key, {.uid = 6}, capability));
  EXPECT_FALSE(verify_capability({1, {3}}, holder, capability));
  Capability writable = capability;
  writable.can_write = true;
  EXPECT_FALSE(verify_capability(key, holder, writable));
}

}  // namespace
}  // namespace ldfs
