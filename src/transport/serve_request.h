#pragma once

#include "common/codec.h"
#include "runtime/task.h"
#include "transport/frame.h"

namespace ldfs {

// Decoding also verifies the checksum of a range table, so the sender should repeat the request.
inline Status make_decode_refusal(const Status& decode_error) {
  return make_refusal_status(Refusal::kCorruptPayload, get_message(decode_error));
}

template <typename Request>
StatusOr<Request> decode_request(const Frame& frame) {
  StatusOr<Request> request = decode<Request>(frame.body);
  if (request.ok()) return request;
  return make_decode_refusal(request.status());
}

// Decodes `frame`, awaits `handle(request)`, and sends its reply or error on `connection`. The
// frame keeps its memory reservation until then. `handle` runs before the first suspension.
template <typename Request, typename Peer, typename Handler>
Task<> serve_request(std::shared_ptr<Peer> connection, Frame frame, Handler handle) {
  StatusOr<Request> request = decode_request<Request>(frame);
  if (!request.ok()) {
    connection->send_error(frame.request_id, request.status());
  } else if (const auto reply = co_await handle(*std::move(request)); reply.ok()) {
    connection->send_reply(frame.request_id, *reply);
  } else {
    connection->send_error(frame.request_id, reply.status());
  }
}

}  // namespace ldfs
