#include "transport/handshake_driver.h"

namespace ldfs {

Status HandshakeDriver::handle_frame(const Frame& frame, FrameWriter& output) {
  const auto* connector = std::get_if<ConnectorHandshake>(&side_);
  auto* acceptor = std::get_if<AcceptorHandshake>(&side_);
  if (connector && frame.type == ChallengeMessage::kType) {
    const auto answer = connector->answer_challenge(frame.body);
    if (!answer.ok()) return answer.status();
    output.append_frame(ProofMessage::kType, 0, answer->proof);
    connector_ = {.identity = connector->get_hello().identity,
                  .wire_version = answer->wire_version};
  } else if (acceptor && frame.type == HelloMessage::kType && !acceptor->has_answered_hello()) {
    const auto challenge = acceptor->answer_hello(frame.body);
    if (!challenge.ok()) return challenge.status();
    output.append_frame(ChallengeMessage::kType, 0, *challenge);
  } else if (acceptor && frame.type == ProofMessage::kType) {
    auto peer = acceptor->verify_proof(frame.body);
    if (!peer.ok()) return peer.status();
    connector_ = *std::move(peer);
  } else {
    return make_error(EPROTO, "unexpected message type {} during the handshake",
                      static_cast<int>(frame.type));
  }
  return OkStatus();
}

}  // namespace ldfs
